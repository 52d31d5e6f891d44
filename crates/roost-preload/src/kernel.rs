//! The real calls. Whatever this library asks of the kernel goes through here, and not through a
//! function that it has replaced.

use std::ffi::{CStr, c_int, c_long, c_void};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use libc::{clockid_t, timespec};
use roost_dilation::{Nanos, SECOND};

/// A call's result, or its `errno`.
pub type Outcome = Result<c_long, c_int>;

/// Later than any deadline that matters, and safe to add to.
pub const NEVER: Nanos = Nanos::MAX / 4;

type Syscall = unsafe extern "C" fn(c_long, ...) -> c_long;
type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

/// Takes no lock, since a lock would call the hooks.
fn in_libc(name: &CStr, found: &AtomicPtr<c_void>) -> *mut c_void {
    if found.load(Relaxed).is_null() {
        // SAFETY: the name ends with a zero.
        found.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }, Relaxed);
    }
    found.load(Relaxed)
}

/// # Safety
/// The arguments must be valid for the call. Those left out are zero.
pub unsafe fn call<const N: usize>(number: c_long, given: [c_long; N]) -> Outcome {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    let [a, b, c, d, e, f] = std::array::from_fn(|nth| given.get(nth).copied().unwrap_or(0));
    // SAFETY: every libc has this function, with this type. The caller vouches for the rest.
    unsafe {
        let real = std::mem::transmute::<*mut c_void, Syscall>(in_libc(c"syscall", &FOUND));
        match real(number, a, b, c, d, e, f) {
            -1 => Err(*libc::__errno_location()),
            result => Ok(result),
        }
    }
}

pub fn read_clock(id: clockid_t) -> Result<Nanos, c_int> {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    let mut time = to_timespec(0);
    // SAFETY: every libc has this function, with this type, and it only writes to `time`.
    unsafe {
        let real = in_libc(c"clock_gettime", &FOUND);
        match std::mem::transmute::<*mut c_void, ClockGettime>(real)(id, &mut time) {
            0 => Ok(to_nanos(time)),
            _ => Err(*libc::__errno_location()),
        }
    }
}

/// As libc reports it: -1, with the reason in `errno`.
pub fn report(outcome: Outcome) -> c_long {
    outcome.unwrap_or_else(|errno| {
        // SAFETY: it is this thread's own.
        unsafe { *libc::__errno_location() = errno };
        -1
    })
}

pub fn now() -> Nanos {
    read_clock(libc::CLOCK_MONOTONIC).expect("Linux has this clock")
}

pub fn thread_time() -> Nanos {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock")
}

/// A signal may cut it short.
pub fn sleep(span: Nanos) {
    let span = to_timespec(span);
    // SAFETY: it only reads `span`.
    let _ = unsafe { call(libc::SYS_nanosleep, [&raw const span as c_long]) };
}

/// The calling thread's id and name.
pub fn thread_label() -> (u32, [u8; 16]) {
    let mut name = [0; 16];
    // SAFETY: a name takes 16 bytes at most.
    unsafe {
        libc::prctl(libc::PR_GET_NAME, name.as_mut_ptr());
        (libc::gettid() as u32, name)
    }
}

pub fn ring_eventfd(fd: c_int) {
    let one = 1_u64;
    // SAFETY: it only reads `one`.
    let _ = unsafe { call(libc::SYS_write, [fd.into(), &raw const one as c_long, 8]) };
}

pub fn to_nanos(time: timespec) -> Nanos {
    time.tv_sec.saturating_mul(SECOND).saturating_add(time.tv_nsec).min(NEVER)
}

pub fn to_timespec(time: Nanos) -> timespec {
    timespec { tv_sec: time / SECOND, tv_nsec: time % SECOND }
}

/// Ends the process, since a figure from a run that was not emulated faithfully would mislead.
pub fn refuse(what: &str) -> ! {
    eprintln!("roost-preload cannot emulate {what}");
    std::process::abort()
}
