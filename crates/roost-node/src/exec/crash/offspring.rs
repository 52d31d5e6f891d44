//! Finds the handler behind a thread that the app has started itself.
//!
//! Such a thread inherits none of its parent's memory of its work. But the kernel gives it its parent's
//! name, so each handler's threads have a name of their own.

#![expect(unsafe_code, reason = "the safe ways to read a thread's name allocate")]

use std::ffi::CStr;
use std::sync::OnceLock;

use crate::exec::blocks::Work;

const NAME: &str = "handler";
/// As many as can have runtimes of their own.
const MAX_HANDLERS: usize = 128;

static HANDLERS: [OnceLock<&(dyn Work + Sync)>; MAX_HANDLERS] =
    [const { OnceLock::new() }; MAX_HANDLERS];

/// A name for threads. If one of that name crashes, and names no work itself, `work` is blamed.
pub fn name_for_threads_of(work: Option<&'static (dyn Work + Sync)>) -> String {
    let number = work.and_then(|work| HANDLERS.iter().position(|it| it.set(work).is_ok()));
    number.map_or_else(|| NAME.into(), |number| format!("{NAME}{number}"))
}

/// A signal handler may call this.
pub(super) fn work_by_name() -> Option<&'static dyn Work> {
    let mut name = [0_u8; 16];
    // SAFETY: the kernel writes at most 16 bytes.
    unsafe { libc::prctl(libc::PR_GET_NAME, name.as_mut_ptr()) };
    let name = CStr::from_bytes_until_nul(&name).ok()?.to_str().ok()?;
    let number: usize = name.strip_prefix(NAME)?.parse().ok()?;
    Some(*HANDLERS.get(number)?.get()?)
}
