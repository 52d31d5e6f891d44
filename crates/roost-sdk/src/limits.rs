//! What one turn may use. A turn that passes a limit stops there and changes nothing.

use crate::Failure;

/// Rows, timers, messages and effects together.
pub const WRITE_BYTES: usize = 4 << 20;
pub const READ_BYTES: usize = 32 << 20;
/// The result, as JSON.
pub const RESULT_BYTES: usize = 8 << 20;
/// One table key or timer name.
pub const KEY_BYTES: usize = 4 << 10;

/// Ends the turn if `used` is over `limit`. Unwinding spares every storage call a `Result`, and
/// `resume_unwind` skips the panic hook, since a large request is no bug.
pub(crate) fn enforce(used: usize, limit: usize, what: &str) {
    if used > limit {
        let detail = format!("{what} at most {limit} bytes");
        std::panic::resume_unwind(Box::new(Failure::TooLarge(detail)));
    }
}
