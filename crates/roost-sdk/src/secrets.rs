//! A tenant's secrets, as its effects and edge handlers see them.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::thread::LocalKey;

use crate::Failure;

/// A shorter value would be found in too many other texts.
const SHORTEST_HIDDEN: usize = 4;

thread_local! {
    /// Those of the handler that this thread is running.
    static CURRENT: RefCell<Option<Secrets>> = const { RefCell::new(None) };
    /// Those of the method that it is running, which cannot read them but may have been passed one.
    static HIDDEN: RefCell<Option<Hidden>> = const { RefCell::new(None) };
}

/// The value that `roost secret set` has given the name, for the tenant whose handler is running.
///
/// Call it in the body of an effect's or an edge handler. A method has no secrets, since what it
/// stores is in exports, and neither has a task that a handler has spawned.
pub fn secret(name: &str) -> Result<String, NoSecret> {
    CURRENT.with_borrow(|current| {
        let value = current.as_ref().ok_or(NoSecret::OutsideHandler)?.0.get(name);
        value.cloned().ok_or_else(|| NoSecret::Unset(name.into()))
    })
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoSecret {
    #[error("the secret `{0}` is not set; `roost secret set` sets it")]
    Unset(String),
    #[error("only an effect or a route has secrets")]
    OutsideHandler,
}

/// By name. A host, or a test of a handler, runs the handler within them.
#[derive(Clone, Default)]
pub struct Secrets(Arc<BTreeMap<String, String>>);

/// What a host hides in all that a method logs.
#[doc(hidden)]
pub enum Hidden {
    Known(Secrets),
    /// Any text might hold one.
    Unknown,
}

impl Hidden {
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        with_value(&HIDDEN, self, work)
    }
}

fn with_value<V, T>(
    slot: &'static LocalKey<RefCell<Option<V>>>,
    value: V,
    work: impl FnOnce() -> T,
) -> T {
    struct PutBack<V: 'static>(&'static LocalKey<RefCell<Option<V>>>, Option<V>);

    impl<V> Drop for PutBack<V> {
        fn drop(&mut self) {
            self.0.set(self.1.take());
        }
    }

    let _outer = PutBack(slot, slot.replace(Some(value)));
    work()
}

impl From<BTreeMap<String, String>> for Secrets {
    fn from(values: BTreeMap<String, String>) -> Self {
        Self(values.into())
    }
}

impl Secrets {
    /// Those of the running handler, if there is one.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        with_value(&CURRENT, self.clone(), work)
    }

    /// Hides those of the handler or the method that this thread is running.
    #[doc(hidden)]
    pub fn hide_current_in(text: String) -> String {
        let text = Self::current().unwrap_or_default().hide_in(text);
        HIDDEN.with_borrow(|hidden| match hidden {
            None => text,
            Some(Hidden::Known(secrets)) => secrets.hide_in(text),
            Some(Hidden::Unknown) => "[left out until this node has read the app's secrets]".into(),
        })
    }

    pub async fn around<F: Future>(self, handler: F) -> F::Output {
        let mut handler = pin!(handler);
        poll_fn(|cx| self.during(|| handler.as_mut().poll(cx))).await
    }

    /// Puts each secret's name in place of its value, as it is or as a JSON string has it. `console`
    /// writes an object as JSON. It cannot find a value that has been encoded in another way.
    pub fn hide_in(&self, text: String) -> String {
        let mut all = Vec::from_iter(self.0.iter().filter(|it| it.1.len() >= SHORTEST_HIDDEN));
        // One value may hold another.
        all.sort_by_key(|(_, value)| Reverse(value.len()));
        all.into_iter().fold(text, |text, (name, value)| {
            let (mark, quoted) = (format!("[{name}]"), serde_json::json!(value).to_string());
            let escaped = &quoted[1..quoted.len() - 1];
            let text = if escaped == value { text } else { text.replace(escaped, &mark) };
            text.replace(value, &mark)
        })
    }

    /// A failure's text is logged, and is stored with its work.
    pub fn hide_in_failure(&self, failure: Failure) -> Failure {
        map_text(failure, |text| self.hide_in(text))
    }

    #[doc(hidden)]
    pub fn hide_current_in_failure(failure: Failure) -> Failure {
        map_text(failure, Self::hide_current_in)
    }
}

fn map_text(mut failure: Failure, change: impl FnOnce(String) -> String) -> Failure {
    match &mut failure {
        Failure::NoSuchMethod => {}
        Failure::Refused { detail: text, .. }
        | Failure::BadArguments(text)
        | Failure::Forbidden(text)
        | Failure::TooLarge(text)
        | Failure::Panicked(text) => *text = change(std::mem::take(text)),
    }
    failure
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secrets(values: &[(&str, &str)]) -> Secrets {
        BTreeMap::from_iter(values.iter().map(|&(name, it)| (name.into(), it.into()))).into()
    }

    #[test]
    fn handlers_that_share_a_thread_each_see_their_own_and_leave_none_behind() {
        let read_twice = |value| {
            secrets(&[("KEY", value)]).around(async {
                let first = secret("KEY");
                let mut has_waited = false;
                poll_fn(|cx| {
                    cx.waker().wake_by_ref();
                    let is_over = std::mem::replace(&mut has_waited, true);
                    if is_over { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
                })
                .await;
                [first, secret("KEY")].map(Result::unwrap)
            })
        };
        let both = futures_util::future::join(read_twice("ann's"), read_twice("bob's"));
        let (ann, bob) = futures_executor::block_on(both);
        assert_eq!([ann, bob], [["ann's"; 2], ["bob's"; 2]]);

        let panics = || secrets(&[("KEY", "value")]).during(|| panic!("a bug"));
        assert!(std::panic::catch_unwind(panics).is_err());
        assert_eq!(secret("KEY"), Err(NoSecret::OutsideHandler));
    }

    #[test]
    fn a_key_of_several_lines_is_hidden_in_json_too() {
        let key = "BEGIN\n\"a\\b\"\nEND";
        let line = format!("{} {key}", serde_json::json!({"key": key}));
        assert_eq!(secrets(&[("PEM", key)]).hide_in(line), r#"{"key":"[PEM]"} [PEM]"#);
    }

    #[test]
    fn a_value_that_holds_another_is_hidden_whole() {
        let secrets = secrets(&[("A", "sk_1"), ("B", "sk_1_live"), ("C", "a")]);
        assert_eq!(secrets.hide_in("bad sk_1_live and sk_1".into()), "bad [B] and [A]");
    }
}
