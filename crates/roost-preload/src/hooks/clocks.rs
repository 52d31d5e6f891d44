//! Clocks, sleeps and timers. All monotonic clocks read alike.

use std::ffi::{c_int, c_long};

use libc::{clockid_t, itimerspec, timespec};
use roost_dilation::Nanos;

use crate::kernel::{self, to_nanos, to_timespec};
use crate::pending::Event;
use crate::process::Process;
use crate::thread::{Lead, Thread};

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(id: clockid_t, time: *mut timespec) -> c_int {
    let reading = emulated_reading(id).map_or_else(|| kernel::read_clock(id), Ok);
    // SAFETY: it is the caller's.
    let written = reading.map(|reading| unsafe { time.write(to_timespec(reading)) });
    kernel::report(written.map(|()| 0)) as c_int
}

fn emulated_reading(id: clockid_t) -> Option<Nanos> {
    let process = Process::get()?;
    let time = match id {
        libc::CLOCK_MONOTONIC
        | libc::CLOCK_MONOTONIC_RAW
        | libc::CLOCK_BOOTTIME
        | libc::CLOCK_REALTIME => Thread::with(|thread| thread.keep_pace(Lead::Elsewhere))
            .unwrap_or_else(|| process.shared_time()),
        // The allocator reads these with its locks held, so they never sleep.
        libc::CLOCK_MONOTONIC_COARSE | libc::CLOCK_REALTIME_COARSE => process.shared_time(),
        libc::CLOCK_THREAD_CPUTIME_ID if process.is_charged => Thread::with(|thread| {
            thread.charge();
            thread.account.charged.get()
        })?,
        libc::CLOCK_PROCESS_CPUTIME_ID if process.is_charged => {
            Thread::with(Thread::charge);
            process.charged()
        }
        _ => return None,
    };
    Some(time + process.offset_of(id))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    id: clockid_t,
    flags: c_int,
    time: *const timespec,
    left: *mut timespec,
) -> c_int {
    let slept = Thread::with(|thread| {
        let now = thread.keep_pace(Lead::BeforeWait);
        let origin =
            if flags & libc::TIMER_ABSTIME == 0 { now } else { -thread.process.offset_of(id) };
        // SAFETY: it is the caller's.
        thread.sleep_until(origin + to_nanos(unsafe { *time }));
        Ok(0)
    });
    let arguments = [id.into(), flags.into(), time as c_long, left as c_long];
    // SAFETY: they are the caller's.
    let real = || unsafe { kernel::call(libc::SYS_clock_nanosleep, arguments) };
    slept.unwrap_or_else(real).err().unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(span: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: they are the caller's.
    match unsafe { clock_nanosleep(libc::CLOCK_MONOTONIC, 0, span, left) } {
        0 => 0,
        errno => kernel::report(Err(errno)) as c_int,
    }
}

/// An emulated timer is an `eventfd`, which is rung when it is due. Setting it again does not clear
/// an earlier ring, which is the same to an edge-triggered `epoll`.
#[unsafe(no_mangle)]
extern "C" fn timerfd_create(id: clockid_t, flags: c_int) -> c_int {
    let (number, first) = match Process::get() {
        None => (libc::SYS_timerfd_create, id),
        Some(_) if id == libc::CLOCK_REALTIME => kernel::refuse("a timer on the time of day"),
        Some(_) => (libc::SYS_eventfd2, 0),
    };
    // SAFETY: neither takes a pointer, and they have the same flags.
    kernel::report(unsafe { kernel::call(number, [first.into(), flags.into()]) }) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn timerfd_settime(
    fd: c_int,
    flags: c_int,
    new: *const itimerspec,
    old: *mut itimerspec,
) -> c_int {
    let set = Thread::with(|thread| {
        // SAFETY: they are the caller's, and `old` may be null.
        let itimerspec { it_value, it_interval } = unsafe {
            old.as_mut().into_iter().for_each(|old| *old = std::mem::zeroed());
            *new
        };
        if to_nanos(it_interval) != 0 {
            kernel::refuse("a timer that repeats");
        }
        thread.pending.cancel(Event::Timer(fd));
        let now = thread.keep_pace(Lead::Elsewhere);
        let origin = if flags & libc::TFD_TIMER_ABSTIME == 0 { now } else { 0 };
        if to_nanos(it_value) != 0 {
            thread.pending.add(origin + to_nanos(it_value), Event::Timer(fd));
        }
        Ok(0)
    });
    let arguments = [fd.into(), flags.into(), new as c_long, old as c_long];
    // SAFETY: they are the caller's.
    let real = || unsafe { kernel::call(libc::SYS_timerfd_settime, arguments) };
    kernel::report(set.unwrap_or_else(real)) as c_int
}
