//! When each waiter was last woken, by the waker's own clock.
//!
//! A waker may be ahead of the shared clock. The thread that it wakes must not begin before that.

use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicI64};

use roost_dilation::Nanos;

const FUTEX_BITS: u32 = 12;
const DESCRIPTORS: usize = 1 << 16;

static FUTEXES: [Stamp; 1 << FUTEX_BITS] = [const { Stamp(AtomicI64::new(0)) }; _];
static POLLS: [Stamp; DESCRIPTORS] = [const { Stamp(AtomicI64::new(0)) }; _];
/// For each descriptor, the `epoll` that it was last added to.
static POLL_OF: [AtomicI32; DESCRIPTORS] = [const { AtomicI32::new(0) }; _];

pub struct Stamp(AtomicI64);

impl Stamp {
    /// Two futexes may share one, which moves a wake-up by no more than a thread's lead.
    pub fn of_futex(address: usize) -> &'static Self {
        &FUTEXES[address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - FUTEX_BITS)]
    }

    pub fn of_poll(poll: c_int) -> &'static Self {
        &POLLS[poll as usize % DESCRIPTORS]
    }

    pub fn of_poll_that_watches(fd: c_int) -> &'static Self {
        Self::of_poll(POLL_OF[fd as usize % DESCRIPTORS].load(Relaxed))
    }

    pub fn set(&self, time: Nanos) {
        self.0.store(time, Relaxed);
    }

    pub fn since(&self, time: Nanos) -> Option<Nanos> {
        Some(self.0.load(Relaxed)).filter(|&stamp| stamp >= time)
    }
}

pub fn note_watched(fd: c_int, poll: c_int) {
    POLL_OF[fd as usize % DESCRIPTORS].store(poll, Relaxed);
}
