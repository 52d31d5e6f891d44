//! Lets one thread go ahead of the others where cores are short.
//!
//! Every write waits for the driver several times, and nothing can share its work. On a full machine it
//! stood in line for over a third of its time, partly behind the refusals that its delay had caused.

#![expect(unsafe_code, reason = "rustix has no flags of scheduling")]

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::gettid;

/// Where a core is wanted by both, such a thread gets nine tenths of it.
const NICENESS: i32 = -10;

/// Its thread is an ordinary one again once this is dropped.
pub struct Precedence(Pid);

impl Precedence {
    /// For the calling thread. `None` if the operator has chosen a niceness, or if the process has
    /// neither `CAP_SYS_NICE` nor an `RLIMIT_NICE` of 30.
    pub fn take() -> Option<Self> {
        getpriority_process(None).ok().filter(|&own| own == 0)?;
        setpriority_process(None, NICENESS).ok()?;
        let not_inherited = libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK;
        // SAFETY: The call only reads its parameter, which outlives it.
        unsafe {
            libc::sched_setscheduler(0, not_inherited, &libc::sched_param { sched_priority: 0 })
        };
        Some(Self(gettid()))
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        let _ = setpriority_process(Some(self.0), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_to_no_other_thread_and_ends_when_dropped() {
        let own = || getpriority_process(None).unwrap();
        let (before, precedence) = (own(), Precedence::take());
        assert_eq!(own(), if precedence.is_some() { NICENESS } else { before });
        assert_eq!(std::thread::spawn(own).join().unwrap(), before);
        std::thread::spawn(|| drop(precedence)).join().unwrap();
        assert_eq!(own(), before);
    }
}
