//! One process whose machine is slow.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU32};

use crate::{MILLI, Nanos};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowness {
    /// Work takes this many times its processor time.
    stretch: i64,
    /// No thread runs for this long at the start of each period.
    pause: Nanos,
    period: Nanos,
}

impl Slowness {
    /// Each thread gets a quarter of a core, as beside three that spin.
    pub const STARVED: Self = Self { stretch: 4, pause: 0, period: 1 };
    pub const PAUSED: Self = Self { stretch: 1, pause: 50 * MILLI, period: 200 * MILLI };

    /// When work is done that would otherwise have run for `cost` until `end`.
    pub fn delay(self, cost: Nanos, end: Nanos) -> Nanos {
        let end = end + cost * (self.stretch - 1);
        end + (self.pause - end % self.period).max(0)
    }
}

#[repr(C)]
pub struct Handicap {
    /// Zero for none.
    pid: AtomicU32,
    slowness: [AtomicI64; 3],
}

impl Handicap {
    pub fn impose(&self, pid: u32, Slowness { stretch, pause, period }: Slowness) {
        let values = [stretch, pause, period];
        self.slowness.iter().zip(values).for_each(|(shared, it)| shared.store(it, Relaxed));
        self.pid.store(pid, Release);
    }

    pub fn lift(&self) {
        self.pid.store(0, Release);
    }

    pub fn of(&self, pid: u32) -> Option<Slowness> {
        (self.pid.load(Acquire) == pid).then(|| {
            let [stretch, pause, period] = self.slowness.each_ref().map(|it| it.load(Relaxed));
            Slowness { stretch, pause, period }
        })
    }
}
