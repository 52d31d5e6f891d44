//! A disk whose syncs take a fixed time, and which does not keep the write-ahead log.
//!
//! At full size the nodes log a gigabyte a second, and a log is read only after a restart.

use std::ffi::{c_int, c_long, c_void};

use crate::kernel::{self, Outcome};
use crate::pending::Event;
use crate::ring;
use crate::thread::{Lead, Thread};

/// In a node's data folder.
const LOG_FOLDER: &str = "log";

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: c_int, bytes: *const c_void, length: usize, at: i64) -> isize {
    let is_dilated = Thread::with(|thread| thread.keep_pace(Lead::AtInputOrOutput)).is_some();
    // Finding out stands in for the cost of a write to the log. Any other write is made, and pays its own.
    if is_dilated && is_in_log(fd) {
        return length as isize;
    }
    Thread::with(Thread::waive);
    let arguments = [fd.into(), bytes as c_long, length as c_long, at];
    // SAFETY: they are the caller's.
    kernel::report(unsafe { kernel::call(libc::SYS_pwrite64, arguments) }) as isize
}

fn is_in_log(fd: c_int) -> bool {
    let path = std::fs::read_link(format!("/proc/self/fd/{fd}"));
    path.is_ok_and(|path| path.parent().is_some_and(|folder| folder.ends_with(LOG_FOLDER)))
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    sync_by(libc::SYS_fsync, fd)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    sync_by(libc::SYS_fdatasync, fd)
}

fn sync_by(number: c_long, fd: c_int) -> c_int {
    let synced = Thread::with(|thread| {
        let due = thread.keep_pace(Lead::BeforeWait) + thread.sync_time();
        thread.sleep_until(due);
        Ok(0)
    });
    // SAFETY: neither takes a pointer.
    kernel::report(synced.unwrap_or_else(|| unsafe { kernel::call(number, [fd.into()]) })) as c_int
}

pub unsafe fn set_up_ring(arguments: [c_long; 6]) -> Option<Outcome> {
    // SAFETY: they are the caller's, and the second is the parameters.
    Thread::with(|_| unsafe {
        let fd = kernel::call(libc::SYS_io_uring_setup, arguments)?;
        ring::note_new(fd as c_int, &*(arguments[1] as *const ring::Parameters));
        Ok(fd)
    })
}

/// A caller that waits for its writes gets them at once.
pub fn enter_ring([fd, submitted, awaited, ..]: [c_long; 6]) -> Option<Outcome> {
    let (fd, submitted) = (fd as c_int, submitted as u32);
    let held = Thread::with(|thread| {
        ring::divert_writes(fd);
        (awaited as u32 == 0).then(|| {
            // Those that are held are still in the queue, so the caller has counted them again.
            let fresh =
                (submitted as usize).saturating_sub(thread.pending.count_of(Event::Write(fd)));
            let due = thread.keep_pace(Lead::Elsewhere) + thread.sync_time();
            (0..fresh).for_each(|_| thread.pending.add(due, Event::Write(fd)));
            Ok(submitted.into())
        })
    });
    held.flatten()
}
