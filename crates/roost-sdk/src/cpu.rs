//! The processor time that a thread has used, with that of the work which it has waited for.
//!
//! A long migration runs on a thread of its own while a turn waits. Without its time, that turn would cost its
//! tenant nothing, and its node would take the wait for a lack of cores.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

thread_local!(static WAITED_FOR: Cell<Duration> = const { Cell::new(Duration::ZERO) });

pub fn thread_time() -> Duration {
    let own = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    own.expect("CPU time is not negative") + WAITED_FOR.get()
}

/// Another thread has used this much while this one waited for it.
pub(crate) fn take_on(cpu: Duration) {
    WAITED_FOR.set(WAITED_FOR.get() + cpu);
}
