//! A thread with a core of its own gives way to nobody. If it lowered its priority, it would starve
//! on the few real cores that all nodes share.

use std::ffi::{c_int, c_long};

use crate::kernel;
use crate::process::Process;

#[unsafe(no_mangle)]
unsafe extern "C" fn sched_setscheduler(
    thread: libc::pid_t,
    class: c_int,
    parameters: *const libc::sched_param,
) -> c_int {
    if Process::get().is_some() {
        return 0;
    }
    let arguments = [thread.into(), class.into(), parameters as c_long];
    // SAFETY: they are the caller's.
    kernel::report(unsafe { kernel::call(libc::SYS_sched_setscheduler, arguments) }) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn nice(step: c_int) -> c_int {
    let step = if Process::get().is_some() { 0 } else { step };
    // SAFETY: neither takes a pointer.
    unsafe {
        let niceness = libc::getpriority(libc::PRIO_PROCESS, 0) + step;
        if libc::setpriority(libc::PRIO_PROCESS, 0, niceness) == 0 { niceness } else { -1 }
    }
}

/// Locks yield while they spin. On a shared core that would send the thread to the back of a long queue.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> c_int {
    if Process::get().is_some() {
        return 0;
    }
    // SAFETY: it takes no pointer.
    kernel::report(unsafe { kernel::call(libc::SYS_sched_yield, []) }) as c_int
}
