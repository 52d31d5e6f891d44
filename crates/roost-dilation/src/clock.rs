//! The emulated clock. Its pace can change, and it never jumps. One process sets it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use crate::{MILLI, Nanos};

/// A reader would have to stall for this many changes of pace to see one that is being written.
const PACES: usize = 1024;

/// How the clock runs from one real moment on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    pub real_start: Nanos,
    pub start: Nanos,
    /// Real time for each unit of emulated time.
    pub slowdown: f64,
    /// The emulated time that a thread is charged for each unit of real processor time.
    pub charge: f64,
}

impl Pace {
    pub fn time_at(&self, real: Nanos) -> Nanos {
        self.start + self.emulated(real - self.real_start)
    }

    pub fn emulated(&self, real_span: Nanos) -> Nanos {
        (real_span as f64 / self.slowdown) as Nanos
    }

    /// Rounded up, so that a wait of this length is never short.
    pub fn real(&self, span: Nanos) -> Nanos {
        ((span as f64 + 1.0) * self.slowdown).ceil() as Nanos
    }
}

#[repr(C)]
pub struct Clock {
    /// How many paces have followed the first.
    latest: AtomicUsize,
    wall_offset: AtomicI64,
    paces: [SharedPace; PACES],
}

#[repr(C)]
struct SharedPace {
    real_start: AtomicI64,
    start: AtomicI64,
    slowdown: AtomicU64,
    charge: AtomicU64,
}

impl Clock {
    /// A pace is published this long before it begins, in real time, so that nobody has read the
    /// clock past that moment by the old one.
    pub const NOTICE: Nanos = 100 * MILLI;

    /// Starts the clock at the real time, charging nothing.
    pub(crate) fn start(&self, real: Nanos, wall: Nanos, slowdown: f64) {
        self.wall_offset.store(wall - real, Relaxed);
        self.publish(0, Pace { real_start: real, start: real, slowdown, charge: 0.0 });
    }

    /// The time of day, since 1970, less this clock.
    pub fn wall_offset(&self) -> Nanos {
        self.wall_offset.load(Relaxed)
    }

    pub fn time_at(&self, real: Nanos) -> Nanos {
        self.pace_at(real).time_at(real)
    }

    pub fn pace_at(&self, real: Nanos) -> Pace {
        let latest = self.latest.load(Acquire);
        let has_begun = |nth: &usize| self.paces[nth % PACES].real_start.load(Relaxed) <= real;
        let oldest = latest.saturating_sub(PACES / 2);
        self.pace((oldest..=latest).rev().find(has_begun).unwrap_or(oldest))
    }

    /// Takes effect [`Self::NOTICE`] after `real`, which must be now.
    pub fn set_pace(&self, real: Nanos, slowdown: f64, charge: f64) {
        let real_start = real + Self::NOTICE;
        let pace = Pace { real_start, start: self.time_at(real_start), slowdown, charge };
        self.publish(self.latest.load(Relaxed) + 1, pace);
    }

    fn pace(&self, nth: usize) -> Pace {
        let shared = &self.paces[nth % PACES];
        Pace {
            real_start: shared.real_start.load(Relaxed),
            start: shared.start.load(Relaxed),
            slowdown: f64::from_bits(shared.slowdown.load(Relaxed)),
            charge: f64::from_bits(shared.charge.load(Relaxed)),
        }
    }

    fn publish(&self, nth: usize, pace: Pace) {
        let shared = &self.paces[nth % PACES];
        shared.real_start.store(pace.real_start, Relaxed);
        shared.start.store(pace.start, Relaxed);
        shared.slowdown.store(pace.slowdown.to_bits(), Relaxed);
        shared.charge.store(pace.charge.to_bits(), Relaxed);
        self.latest.store(nth, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SECOND, World};

    #[test]
    fn the_clock_runs_at_each_pace_in_turn_and_never_jumps() {
        let clock = &World::create(&tempfile::tempfile().unwrap(), 10.0).unwrap().clock;
        let (mut real, mut slowdown) = (clock.pace(0).real_start, 10.0);
        for next in (0..3 * PACES).map(|nth| (1 + nth * 37 % 200) as f64) {
            let (before, changes) = (clock.time_at(real), real + Clock::NOTICE);
            clock.set_pace(real, next, 0.5);
            let [at_change, after] = [changes, changes + SECOND].map(|it| clock.time_at(it));
            assert_eq!(clock.time_at(real), before);
            assert!(((at_change - before) as f64 - Clock::NOTICE as f64 / slowdown).abs() <= 1.0);
            assert!(((after - at_change) as f64 - SECOND as f64 / next).abs() <= 1.0);
            (real, slowdown) = (changes + SECOND, next);
        }
    }
}
