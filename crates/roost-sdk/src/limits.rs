//! What one turn may use. A turn that passes a limit stops there and changes nothing.

use crate::Failure;

/// Rows, timers, messages and effects together.
pub const WRITE_BYTES: usize = 4 << 20;
/// Timers set or cancelled, and effects, together. Each takes its node time, however small it is.
pub const TASKS: usize = 4096;
pub const READ_BYTES: usize = 32 << 20;
/// The result, as JSON.
pub const RESULT_BYTES: usize = 8 << 20;
/// One table key or timer name.
pub const KEY_BYTES: usize = 4 << 10;

/// An object's id.
pub const ID_BYTES: usize = 256;
pub const IDEMPOTENCY_KEY_BYTES: usize = 256;

/// A restore from a backup raises an object's version by at least this much.
pub const RESTORE_GAP: u64 = 1 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an id has 1 to {ID_BYTES} bytes of text and no control characters")]
pub struct InvalidId;

/// Whether an object can have this id. A message to any other is never delivered.
pub fn is_valid_id(id: &str) -> bool {
    (1..=ID_BYTES).contains(&id.len()) && !id.bytes().any(|byte| byte.is_ascii_control())
}

/// Ends the turn if `used` bytes are over `limit`.
pub(crate) fn enforce(used: usize, limit: usize, what: &str) {
    if used > limit {
        end_turn(format!("{what} at most {limit} bytes"));
    }
}

pub(crate) fn enforce_tasks(count: usize) {
    if count > TASKS {
        end_turn(format!("a turn may set, cancel or run at most {TASKS} timers and effects"));
    }
}

/// Unwinding spares every storage call a `Result`, and `resume_unwind` skips the panic hook, since a
/// large request is no bug.
fn end_turn(detail: String) -> ! {
    std::panic::resume_unwind(Box::new(Failure::TooLarge(detail)))
}
