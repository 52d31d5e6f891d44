//! What one turn may use. A turn that passes a limit stops there and changes nothing.

use std::time::Duration;

use serde::de::IgnoredAny;

use crate::json_parts;
use crate::runtime::{Call, Failure};

/// Rows, timers, messages and effects together.
pub const WRITE_BYTES: usize = 4 << 20;
/// Timers set or cancelled, and effects, together. Each takes its node time, however small it is.
pub const TASKS: usize = 4096;
pub const READ_BYTES: usize = 32 << 20;
/// The result, as JSON.
pub const RESULT_BYTES: usize = 8 << 20;
/// One table key or timer name.
pub const KEY_BYTES: usize = 4 << 10;

/// One broadcast event, and all those of a turn.
pub const EVENT_BYTES: usize = 4 << 10;
pub const BROADCAST_BYTES: usize = 64 << 10;
/// The arguments of a method that has `on_leave`.
pub const VISITOR_BYTES: usize = 1 << 10;

/// The text of a refusal, a panic or an effect's error. A longer one is cut, and fails nothing.
pub const ERROR_BYTES: usize = 64 << 10;
/// A longer lifetime of idempotency keys counts as this: a thousand years.
pub const KEY_LIFETIME: Duration = Duration::from_hours(1000 * 365 * 24);

/// The longest `Effect::TIMEOUT`.
pub const EFFECT_TIMEOUT: Duration = Duration::from_mins(15);
pub const DEFAULT_EFFECT_TIMEOUT: Duration = Duration::from_secs(10);

/// An object's id.
pub const ID_BYTES: usize = 256;
pub const IDEMPOTENCY_KEY_BYTES: usize = 256;

/// How many restores `Turn::lives` looks back over.
pub const EARLIER_LIVES: usize = 3;

/// A restore from a backup raises an object's version by at least this much.
pub const RESTORE_GAP: u64 = 1 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an id has 1 to {ID_BYTES} bytes of text and no control characters")]
pub struct InvalidId;

/// Whether an object can have this id.
pub fn is_valid_id(id: &str) -> bool {
    (1..=ID_BYTES).contains(&id.len()) && !id.bytes().any(|byte| byte.is_ascii_control())
}

/// # Panics
/// If no object could be of a class with this name, which is one part of `tenant/class/id`.
#[doc(hidden)]
pub fn assert_valid_class_name(name: &str) {
    assert!(
        is_valid_id(name) && !name.contains('/'),
        "{name:?} cannot name a class: a name has 1 to {ID_BYTES} bytes, no `/` and no control \
         characters"
    );
}

/// The start of `text`, with `…` for whatever does not fit in `limit` bytes.
#[doc(hidden)]
pub fn shorten(text: String, limit: usize) -> String {
    const MARK: &str = "…";
    match text.len() <= limit {
        true => text,
        false => [&text[..text.floor_char_boundary(limit - MARK.len())], MARK].concat(),
    }
}

impl Failure {
    /// Every failure of tenant code passes this on its way to the host, which may store it, more
    /// than once, and must be able to send what it stores.
    #[must_use]
    pub fn within_limits(self) -> Self {
        let cut = |text| shorten(text, ERROR_BYTES);
        match self {
            Self::Refused { code, detail } => {
                Self::Refused { code: cut(code), detail: cut(detail) }
            }
            Self::NoSuchMethod => Self::NoSuchMethod,
            Self::BadArguments(text) => Self::BadArguments(cut(text)),
            Self::Forbidden(text) => Self::Forbidden(cut(text)),
            Self::TooLarge(text) => Self::TooLarge(cut(text)),
            Self::Panicked(text) => Self::Panicked(cut(text)),
        }
    }
}

impl Call {
    /// This call of a callback, with its error cut to today's limit. `None` if that changes nothing.
    pub fn with_error_within_limits(&self) -> Option<Self> {
        let members = json_parts::members(str::from_utf8(&self.args).ok()?)?;
        let ((_, outcome), context) = members.split_last().filter(|it| it.0.0 == "outcome")?;
        let failure = serde_json::from_str::<Result<IgnoredAny, Failure>>(outcome).ok()?.err()?;
        let short = Some(failure.clone().within_limits()).filter(|short| *short != failure)?;
        let outcome = ("outcome".to_owned(), serde_json::to_string(&Err::<(), _>(short)).ok()?);
        let context = context.iter().map(|(name, json)| (name.clone(), json.to_string()));
        let args = json_parts::object(context.chain([outcome])).into();
        Some(Self { method: self.method.clone(), args })
    }
}

/// Ends the turn if `used` bytes are over `limit`.
#[inline]
#[doc(hidden)]
pub fn enforce(used: usize, limit: usize, what: &str) {
    if used > limit {
        end_as_too_large(limit, what);
    }
}

#[cold]
fn end_as_too_large(limit: usize, what: &str) -> ! {
    end_turn(Failure::TooLarge(format!("{what} at most {limit} bytes")))
}

#[doc(hidden)]
pub fn enforce_tasks(count: usize) {
    if count > TASKS {
        let rule = format!("a turn may set, cancel or run at most {TASKS} timers and effects");
        end_turn(Failure::TooLarge(rule));
    }
}

/// Unwinding spares every storage call a `Result`, and `resume_unwind` skips the panic hook, since a
/// bad request is no bug.
#[doc(hidden)]
pub fn end_turn(failure: Failure) -> ! {
    std::panic::resume_unwind(Box::new(failure))
}
