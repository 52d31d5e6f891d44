//! Work in the outside world, which a turn records and a handler later performs.

use std::any::Any;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use roost_api::json_text::to_json;
use serde::Serialize;

use crate::awaited::{self, Misreading};
use crate::limits::{DEFAULT_EFFECT_TIMEOUT, EFFECT_TIMEOUT, RESULT_BYTES};
use crate::runtime::EffectLimits;
use crate::shape::describe::Described;
use crate::{Failure, lossless, outcome};

/// The arguments of a piece of outside work. Its handler is set on the [`App`](crate::App).
pub trait Effect: Described + Send + 'static {
    const NAME: &'static str;
    /// After its handler has returned this many errors, the effect's callback hears that it failed.
    /// With no callback it is kept for an operator. A panic or a crash uses up no attempt.
    const MAX_ATTEMPTS: u32 = DEFAULT_MAX_ATTEMPTS;
    /// An attempt that has no result after this long is dropped, and counts as an error. 15 minutes at most.
    const TIMEOUT: Duration = DEFAULT_EFFECT_TIMEOUT;
    /// Each node runs at most this many attempts at once for a tenant. The others wait, oldest first.
    const MAX_AT_ONCE: u32 = u32::MAX;
    /// Each node begins at most this many in any second for a tenant, evenly spaced.
    const MAX_PER_SECOND: u32 = u32::MAX;
    type Output: Serialize;
}

pub const DEFAULT_MAX_ATTEMPTS: u32 = 10;

pub const VALID_TIMEOUT: &str = "a timeout of 1 ms to 15 minutes";

pub fn is_valid_timeout(timeout: Duration) -> bool {
    (Duration::from_millis(1)..=EFFECT_TIMEOUT).contains(&timeout)
}

/// Why an attempt failed. It is tried again later, under the same key.
pub type EffectError = Box<dyn std::error::Error + Send + Sync>;

pub type Attempt = BoxFuture<'static, Result<Bytes, Failure>>;
type Handler = dyn Fn(String, Bytes, bool) -> Attempt + Send + Sync;

#[derive(Default)]
pub(crate) struct EffectHandlers(BTreeMap<&'static str, (Arc<Handler>, Duration, EffectLimits)>);

impl EffectHandlers {
    pub fn insert<E: Effect, F>(&mut self, handler: impl Fn(String, E) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<E::Output, EffectError>> + Send + 'static,
    {
        let untyped = move |key, args: Bytes, is_awaited| {
            let attempt = serde_json::from_slice(&args).map(|effect| handler(key, effect));
            let attempt = attempt.map_err(|error| Failure::BadArguments(error.to_string()));
            async move {
                let output = attempt?.await;
                let output = output.map_err(|error| Failure::effect_failed(error.to_string()))?;
                encode_output(&output, is_awaited)
            }
            .boxed()
        };
        let limit = |most| {
            assert!(most > 0, "the effect `{}` has a limit of 0, so it would never run", E::NAME);
            NonZeroU32::new(most).filter(|_| most < u32::MAX)
        };
        let (at_once, per_second) = (limit(E::MAX_AT_ONCE), limit(E::MAX_PER_SECOND));
        let limits = EffectLimits { at_once, per_second };
        self.insert_untyped(E::NAME, E::TIMEOUT, limits, Arc::new(untyped));
    }

    pub fn insert_untyped(
        &mut self,
        name: &'static str,
        timeout: Duration,
        limits: EffectLimits,
        handler: Arc<Handler>,
    ) {
        assert!(is_valid_timeout(timeout), "the effect `{name}` needs {VALID_TIMEOUT}");
        let earlier = self.0.insert(name, (handler, timeout, limits));
        assert!(earlier.is_none(), "two effects are named `{name}`");
    }

    pub fn timeout(&self, name: &str) -> Duration {
        self.0.get(name).map_or(DEFAULT_EFFECT_TIMEOUT, |&(_, timeout, _)| timeout)
    }

    pub fn limits(&self, name: &str) -> EffectLimits {
        self.0.get(name).map(|&(.., limits)| limits).unwrap_or_default()
    }

    pub fn attempt(&self, name: &str, key: String, args: Bytes, is_awaited: bool) -> Attempt {
        let missing = || Failure::BadArguments(format!("the effect `{name}` has no handler"));
        let handler = self.0.get(name).map(|(handler, ..)| Arc::clone(handler)).ok_or_else(missing);
        let caught =
            AssertUnwindSafe(async move { handler?(key, args, is_awaited).await }).catch_unwind();
        let panicked = |panic: Box<_>| Err(Failure::Panicked(panic_message(&*panic)));
        caught
            .map(move |ended| ended.unwrap_or_else(panicked).map_err(Failure::within_limits))
            .boxed()
    }
}

/// The output is stored and passed to a method, so it has the limit of any other result.
pub fn encode_output(output: &impl Serialize, is_awaited: bool) -> Result<Bytes, Failure> {
    if !is_awaited {
        // Nothing that is wrong with an unread output is a reason to do the work again.
        return Ok(to_json(&()));
    }
    // This uses up no attempt: the work is done, so its callback must not hear that it failed.
    lossless::check_outcome(output).map_err(Failure::Panicked)?;
    match to_json(&outcome::exact(output)) {
        json if json.len() <= RESULT_BYTES => match awaited::check(output, &json) {
            Err(loss @ Misreading::Lossy(_)) => Err(Failure::Panicked(loss.to_string())),
            // It is kept and listed with its callback, so the work need not be done again.
            Ok(()) | Err(Misreading::Unreadable(_)) => Ok(json),
        },
        _ => Err(Failure::effect_failed(format!(
            "an effect may return at most {RESULT_BYTES} bytes"
        ))),
    }
}

pub fn panic_message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("the handler panicked").to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, serde::Deserialize, schemars::JsonSchema)]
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
            let attempt =
                handlers.attempt("download", "key".into(), to_json(&Download(bytes)), true);
            attempt.now_or_never().expect("it waits for nothing").is_ok()
        };
        assert!(succeeds(RESULT_BYTES - 2));
        assert!(!succeeds(RESULT_BYTES));
    }

    #[test]
    fn a_long_error_is_cut() {
        let mut handlers = EffectHandlers::default();
        handlers.insert(|_key, Download(bytes)| async move { Err("x".repeat(bytes).into()) });
        let attempt =
            handlers.attempt("download", "key".into(), to_json(&Download(RESULT_BYTES)), true);
        let error = attempt.now_or_never().expect("it waits for nothing").unwrap_err();
        assert_eq!(error.to_string().len(), crate::limits::ERROR_BYTES);
    }
}
