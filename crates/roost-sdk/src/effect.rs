//! Work in the outside world, which a turn records and a handler later performs.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::app::panic_message;
use crate::call::to_json;
use crate::limits::RESULT_BYTES;

/// The arguments of a piece of outside work. Its handler is set on the [`App`](crate::App).
pub trait Effect: Serialize + DeserializeOwned + Send + 'static {
    const NAME: &'static str;
    /// After this many failed attempts the effect is marked failed, and its callback hears of it.
    const MAX_ATTEMPTS: u32 = 10;
    type Output: Serialize;
}

/// Why an attempt failed. It is tried again later, under the same key.
pub type EffectError = Box<dyn std::error::Error + Send + Sync>;

type Attempt = BoxFuture<'static, Result<Bytes, String>>;
type Handler =
    dyn Fn(String, Bytes) -> BoxFuture<'static, Result<Bytes, EffectError>> + Send + Sync;

#[derive(Default)]
pub(crate) struct EffectHandlers(BTreeMap<&'static str, Arc<Handler>>);

impl EffectHandlers {
    pub fn insert<E: Effect, F>(&mut self, handler: impl Fn(String, E) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<E::Output, EffectError>> + Send + 'static,
    {
        let untyped = move |key, args: Bytes| {
            let attempt = serde_json::from_slice(&args).map(|effect| handler(key, effect));
            async move { encode_output(&attempt?.await?) }.boxed()
        };
        let earlier = self.0.insert(E::NAME, Arc::new(untyped));
        assert!(earlier.is_none(), "two effects are named `{}`", E::NAME);
    }

    pub fn attempt(&self, name: &str, key: String, args: Bytes) -> Attempt {
        let missing = || format!("the effect `{name}` has no handler");
        let handler = self.0.get(name).cloned().ok_or_else(missing);
        let attempt = async move { handler?(key, args).await.map_err(|error| error.to_string()) };
        let caught = AssertUnwindSafe(attempt).catch_unwind();
        caught.map(|ended| ended.unwrap_or_else(|panic| Err(panic_message(&*panic)))).boxed()
    }
}

/// The output is stored and passed to a method, so it has the limit of any other result.
fn encode_output(output: &impl Serialize) -> Result<Bytes, EffectError> {
    match to_json(output) {
        json if json.len() <= RESULT_BYTES => Ok(json),
        _ => Err(format!("an effect may return at most {RESULT_BYTES} bytes").into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, serde::Deserialize)]
    struct Download(usize);

    impl Effect for Download {
        const NAME: &'static str = "download";
        type Output = String;
    }

    #[test]
    fn an_output_too_large_to_store_fails_its_attempt() {
        let mut handlers = EffectHandlers::default();
        handlers.insert(|_key, Download(bytes)| async move { Ok("x".repeat(bytes)) });
        let succeeds = |bytes| {
            let attempt = handlers.attempt("download", "key".into(), to_json(&Download(bytes)));
            attempt.now_or_never().expect("it waits for nothing").is_ok()
        };
        assert!(succeeds(RESULT_BYTES - 2));
        assert!(!succeeds(RESULT_BYTES));
    }
}
