//! When each waiter was last woken, by the waker's own clock.
//!
//! A waker may be ahead of the shared clock. The thread that it wakes must not begin before that.

use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU64};

use roost_dilation::Nanos;

const FUTEX_BITS: u32 = 12;
const DESCRIPTORS: usize = 1 << 16;

static FUTEXES: [Stamp; 1 << FUTEX_BITS] = [const { Stamp(AtomicI64::new(0)) }; _];
static POLLS: [Poll; DESCRIPTORS] =
    [const { Poll { stamp: Stamp(AtomicI64::new(0)), token: AtomicU64::new(0) } }; _];
/// For each descriptor, the `epoll` that it was last added to, and its token there.
static WATCHED: [(AtomicI32, AtomicU64); DESCRIPTORS] =
    [const { (AtomicI32::new(0), AtomicU64::new(0)) }; _];

struct Poll {
    stamp: Stamp,
    /// That of the descriptor that was rung.
    token: AtomicU64,
}

pub struct Stamp(AtomicI64);

impl Stamp {
    /// Two futexes may share one, which moves a wake-up by no more than a thread's lead.
    pub fn of_futex(address: usize) -> &'static Self {
        &FUTEXES[address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - FUTEX_BITS)]
    }

    /// `None` if the event is not a ring by this process. An old ring says nothing of a socket's time.
    pub fn of_event(poll: c_int, token: u64) -> Option<&'static Self> {
        let poll = &POLLS[poll as usize % DESCRIPTORS];
        (poll.token.load(Relaxed) == token).then_some(&poll.stamp)
    }

    pub fn set(&self, time: Nanos) {
        self.0.store(time, Relaxed);
    }

    pub fn since(&self, time: Nanos) -> Option<Nanos> {
        Some(self.0.load(Relaxed)).filter(|&stamp| stamp >= time)
    }
}

pub fn note_watched(fd: c_int, poll: c_int, token: u64) {
    let watched = &WATCHED[fd as usize % DESCRIPTORS];
    watched.0.store(poll, Relaxed);
    watched.1.store(token, Relaxed);
}

pub fn note_rung(fd: c_int, time: Nanos) {
    let (poll, token) = &WATCHED[fd as usize % DESCRIPTORS];
    let poll = &POLLS[poll.load(Relaxed) as usize % DESCRIPTORS];
    poll.token.store(token.load(Relaxed), Relaxed);
    poll.stamp.set(time);
}
