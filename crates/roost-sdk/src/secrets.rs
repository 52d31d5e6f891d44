//! A tenant's secrets, as its effects and edge handlers see them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::thread::LocalKey;

use crate::Failure;
use crate::secret_forms::Masks;

/// As many as a tenant may have at once.
const MAX_FORMER: usize = 128;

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
        let value = current.as_ref().ok_or(NoSecret::OutsideHandler)?.0.values.get(name);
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
pub struct Secrets(Arc<Contents>);

#[derive(Default)]
struct Contents {
    values: BTreeMap<String, String>,
    /// Those that have been replaced or removed, latest first. They are only hidden.
    former: Vec<(String, String)>,
    masks: OnceLock<Masks>,
}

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
        Self(Contents { values, ..Contents::default() }.into())
    }
}

impl Secrets {
    /// Those of the running handler, if there is one.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    #[doc(hidden)]
    pub fn values(&self) -> &BTreeMap<String, String> {
        &self.0.values
    }

    /// The secrets after a change. The values that are gone stay hidden, since they may still work.
    #[doc(hidden)]
    pub fn changed_to(&self, values: BTreeMap<String, String>) -> Self {
        let gone = self.present_and_former().filter(|&(name, it)| values.get(name) != Some(it));
        let former = gone.take(MAX_FORMER).map(|(name, it)| (name.clone(), it.clone())).collect();
        Self(Contents { values, former, masks: OnceLock::new() }.into())
    }

    fn present_and_former(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.values.iter().chain(self.0.former.iter().map(|(name, value)| (name, value)))
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        with_value(&CURRENT, self.clone(), work)
    }

    /// Hides those of the handler or the method that this thread is running.
    #[doc(hidden)]
    pub fn hide_current_in(text: String) -> String {
        match HIDDEN.with_borrow(|it| matches!(it, Some(Hidden::Unknown))) {
            true => "[left out until this node has read the app's secrets]".into(),
            false => Self::hide_known_in(text),
        }
    }

    /// The same for a text that cannot be left out. It may be called as a thread ends.
    #[doc(hidden)]
    pub fn hide_known_in(text: String) -> String {
        let of_handler = CURRENT.try_with(|it| it.borrow().clone());
        let of_method = HIDDEN.try_with(|it| match &*it.borrow() {
            Some(Hidden::Known(secrets)) => Some(secrets.clone()),
            _ => None,
        });
        [of_handler, of_method].iter().flatten().flatten().fold(text, |text, it| it.hide_in(text))
    }

    pub async fn around<F: Future>(self, handler: F) -> F::Output {
        let mut handler = pin!(handler);
        poll_fn(|cx| self.during(|| handler.as_mut().poll(cx))).await
    }

    /// Puts each secret's name in place of its value, as it is or in a common encoding.
    pub fn hide_in(&self, text: String) -> String {
        self.0.masks.get_or_init(|| Masks::of(self.present_and_former())).apply(text)
    }

    /// A failure's text is logged, and is stored with its work.
    pub fn hide_in_failure(&self, failure: Failure) -> Failure {
        map_text(failure, |text| self.hide_in(text))
    }

    /// For one that no code awaits, so its code may change too.
    #[doc(hidden)]
    pub fn hide_current_in_failure(mut failure: Failure) -> Failure {
        if let Failure::Refused { code, .. } = &mut failure {
            *code = Self::hide_known_in(std::mem::take(code));
        }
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
    fn a_value_that_is_gone_is_still_hidden_but_cannot_be_read() {
        let first = secrets(&[("KEY", "sk_1"), ("OLD", "pk_1")]);
        let now = ["sk_2", "sk_3"]
            .iter()
            .fold(first, |all, &it| all.changed_to([("KEY".into(), it.into())].into()));
        assert_eq!(now.hide_in("sk_1 sk_2 sk_3 pk_1".into()), "[KEY] [KEY] [KEY] [OLD]");
        assert_eq!(now.during(|| secret("OLD")), Err(NoSecret::Unset("OLD".into())));
    }

    #[test]
    fn the_code_of_a_refusal_that_is_kept_shows_no_secret() {
        let hide = || Secrets::hide_current_in_failure(Failure::refused("bad_sk_1", "no"));
        let kept = Hidden::Known(secrets(&[("KEY", "sk_1")])).during(hide);
        assert_eq!(kept, Failure::refused("bad_[KEY]", "no"));
    }

    #[test]
    fn a_value_that_holds_another_is_hidden_whole() {
        let secrets = secrets(&[("A", "sk_1"), ("B", "sk_1_live"), ("C", "a")]);
        assert_eq!(secrets.hide_in("bad sk_1_live and sk_1".into()), "bad [B] and [A]");
    }
}
