//! Waits for other threads and for descriptors, and the calls that end them.

use std::ffi::{c_int, c_long, c_void};

use libc::{epoll_event, pthread_cond_t, pthread_mutex_t, timespec};
use roost_dilation::{MILLI, Nanos, SECOND};

use crate::kernel::{self, NEVER, Outcome, to_nanos, to_timespec};
use crate::process::Process;
use crate::stamps::{self, Stamp};
use crate::thread::{Lead, Thread, Waited};

/// Rust's locks, channels and parked threads all wait by this.
pub unsafe fn futex(arguments: [c_long; 6]) -> Option<Outcome> {
    let [word, operation, value, limit, ..] = arguments;
    let (operation, stamp) = (operation as c_int, Stamp::of_futex(word as usize));
    let is_relative = match operation & libc::FUTEX_CMD_MASK {
        libc::FUTEX_WAIT => true,
        libc::FUTEX_WAIT_BITSET => false,
        libc::FUTEX_WAKE => {
            Thread::with(|thread| stamp.set(thread.keep_pace(Lead::Elsewhere)));
            return None;
        }
        _ => return None,
    };
    Thread::with(|thread| {
        let now = thread.keep_pace(Lead::BeforeWait);
        let origin = match operation & libc::FUTEX_CLOCK_REALTIME {
            _ if is_relative => now,
            0 => 0,
            _ => -thread.process.offset_of(libc::CLOCK_REALTIME),
        };
        // SAFETY: it is the caller's, or null.
        let limit = unsafe { (limit as *const timespec).as_ref() };
        let wait = c_long::from(libc::FUTEX_WAIT | operation & libc::FUTEX_PRIVATE_FLAG);
        let attempt = |span| {
            // SAFETY: the word is the caller's.
            let call = |span| unsafe { kernel::call(libc::SYS_futex, [word, wait, value, span]) };
            match with_timeout(span, call) {
                Err(libc::ETIMEDOUT) => Waited::TimedOut,
                Err(libc::EAGAIN) => Waited::AtOnce(Err(libc::EAGAIN)),
                outcome => Waited::Woken(outcome, Some(stamp)),
            }
        };
        let due = limit.map_or(NEVER, |&limit| origin + to_nanos(limit));
        let outcome = thread.wait(due, attempt).unwrap_or(Err(libc::ETIMEDOUT));
        thread.account.parked.add((thread.process.shared_time() - now).max(0));
        outcome
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    poll: c_int,
    events: *mut epoll_event,
    room: c_int,
    millis: c_int,
) -> c_int {
    let limit = (millis >= 0).then(|| Nanos::from(millis) * MILLI);
    let look = |span| {
        let arguments = |span| [poll.into(), events as c_long, room.into(), span];
        // SAFETY: the events are the caller's.
        with_timeout(span, |span| unsafe { kernel::call(libc::SYS_epoll_pwait2, arguments(span)) })
    };
    let waited = Thread::with(|thread| {
        let now =
            thread.keep_pace(if millis == 0 { Lead::AtInputOrOutput } else { Lead::BeforeWait });
        // A thread that finds work at once has not been idle, and needs no time to wake.
        let found = look(Some(0));
        if found != Ok(0) || millis == 0 {
            return found;
        }
        let attempt = |span| match look(span) {
            Ok(0) => Waited::TimedOut,
            // SAFETY: the kernel has just written it.
            Ok(1) => Waited::Woken(Ok(1), Stamp::of_event(poll, unsafe { (*events).u64 })),
            outcome => Waited::Woken(outcome, None),
        };
        thread.wait(limit.map_or(NEVER, |limit| now + limit), attempt).unwrap_or(Ok(0))
    });
    kernel::report(waited.unwrap_or_else(|| look(limit))) as c_int
}

fn with_timeout(span: Option<Nanos>, call: impl FnOnce(c_long) -> Outcome) -> Outcome {
    let span = span.map(to_timespec);
    call(span.as_ref().map_or(0, |span| std::ptr::from_ref(span) as c_long))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_ctl(
    poll: c_int,
    change: c_int,
    fd: c_int,
    event: *mut epoll_event,
) -> c_int {
    // SAFETY: it is the caller's, or null.
    if let Some(event) = unsafe { event.as_ref() } {
        stamps::note_watched(fd, poll, event.u64);
    }
    let arguments = [poll.into(), change.into(), fd.into(), event as c_long];
    // SAFETY: they are the caller's.
    kernel::report(unsafe { kernel::call(libc::SYS_epoll_ctl, arguments) }) as c_int
}

/// Eight bytes are taken to ring an `eventfd`, which is how an event loop is woken.
#[unsafe(no_mangle)]
unsafe extern "C" fn write(fd: c_int, bytes: *const c_void, length: usize) -> isize {
    Thread::with(|thread| match length {
        8 => stamps::note_rung(fd, thread.keep_pace(Lead::Elsewhere)),
        _ => _ = thread.keep_pace(Lead::AtInputOrOutput),
    });
    let arguments = [fd.into(), bytes as c_long, length as c_long];
    // SAFETY: they are the caller's.
    kernel::report(unsafe { kernel::call(libc::SYS_write, arguments) }) as isize
}

unsafe extern "C" {
    fn pthread_cond_clockwait(
        condition: *mut pthread_cond_t,
        mutex: *mut pthread_mutex_t,
        clock: libc::clockid_t,
        due: *const timespec,
    ) -> c_int;
}

/// The allocator's background thread waits by this.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    condition: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    due: *const timespec,
) -> c_int {
    /// The condition does not show which clock it has, but no machine has been up for this long.
    const THIRTY_YEARS: Nanos = 30 * 365 * 86_400 * SECOND;
    // SAFETY: it is the caller's.
    let due = to_nanos(unsafe { *due });
    let clock = if due > THIRTY_YEARS { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC };
    // SAFETY: they are the caller's.
    let wait =
        |clock, due| unsafe { pthread_cond_clockwait(condition, mutex, clock, &to_timespec(due)) };
    let Some(process) = Process::get() else { return wait(clock, due) };
    let attempt = |span: Option<Nanos>| {
        // Waiting again could miss a signal, so a wait that was cut up wakes early, as any may.
        let outcome = wait(libc::CLOCK_MONOTONIC, kernel::now() + span.unwrap_or(SECOND));
        let is_early = process.shared_time() < due - process.offset_of(clock);
        Waited::Woken(if outcome == libc::ETIMEDOUT && is_early { 0 } else { outcome }, None)
    };
    let waited = Thread::with(|thread| {
        thread.charge();
        thread.wait(due - process.offset_of(clock), attempt)
    });
    waited.flatten().unwrap_or(0)
}
