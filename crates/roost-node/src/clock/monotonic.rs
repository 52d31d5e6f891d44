//! A monotonic clock that is never slewed, and keeps running while the machine is suspended.
//!
//! Leases rest on it, and Linux has no such clock. `CLOCK_MONOTONIC_RAW` stops in a suspend, so a
//! lease could outlive its successor's election. `CLOCK_BOOTTIME` is slewed, by up to a twelfth
//! under chrony's defaults, so two machines could differ by more than leases allow. This clock is
//! `CLOCK_BOOTTIME` less all slewing so far, which is measured once a millisecond at most. So a
//! reading usually costs one call.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};

use parking_lot::Mutex;
use rustix::time::ClockId;

/// The fastest slew moves the clock by a tenth of this between two measurements.
const MEASURE_EVERY_NANOS: u64 = 1_000_000;

/// A measurement that took longer was interrupted, and a change that is smaller is noise.
const PRECISION_NANOS: u64 = 20_000;

/// All in nanoseconds. A reading that does not measure writes nothing, so threads do not slow each
/// other. A measurement stores `floor`, `slew` and `measure_at` in that order, and a reading loads
/// them in the reverse order.
pub struct Monotonic {
    /// No reading under an earlier `slew` was higher. A new measurement may take a little back,
    /// and the clock then stands here for that long.
    floor: AtomicU64,
    /// How far slewing has put `CLOCK_BOOTTIME` ahead.
    slew: AtomicI64,
    /// On `CLOCK_BOOTTIME`. No reading is made from a time past this.
    measure_at: AtomicU64,
    measuring: Mutex<()>,
}

impl Monotonic {
    pub const fn new() -> Self {
        Self {
            floor: AtomicU64::new(0),
            slew: AtomicI64::new(0),
            measure_at: AtomicU64::new(0),
            measuring: Mutex::new(()),
        }
    }

    pub fn read(&self, mut kernel: impl FnMut(ClockId) -> u64) -> u64 {
        let mut boottime = kernel(ClockId::Boottime);
        while boottime >= self.measure_at.load(Acquire) {
            let _turn = self.measuring.lock();
            let expired = self.measure_at.load(Relaxed);
            if boottime >= expired {
                self.floor.store(self.reading_at(expired), Release);
                self.measure_slew(&mut kernel);
                boottime = kernel(ClockId::Boottime);
                self.measure_at.store(boottime + MEASURE_EVERY_NANOS, Release);
            }
        }
        self.reading_at(boottime)
    }

    fn reading_at(&self, boottime: u64) -> u64 {
        boottime.saturating_sub_signed(self.slew.load(Acquire)).max(self.floor.load(Acquire))
    }

    /// What `CLOCK_BOOTTIME` will show at `reading`, unless it is slewed meanwhile.
    pub fn boottime_at(&self, reading: u64) -> u64 {
        reading.saturating_add_signed(self.slew.load(Relaxed))
    }

    /// `CLOCK_MONOTONIC` is slewed like `CLOCK_BOOTTIME`, and stops in a suspend like the raw clock.
    fn measure_slew(&self, kernel: &mut impl FnMut(ClockId) -> u64) {
        let mut measure = || {
            let [before, raw, after] =
                [ClockId::Monotonic, ClockId::MonotonicRaw, ClockId::Monotonic].map(&mut *kernel);
            (after - before, before.midpoint(after).wrapping_sub(raw).cast_signed())
        };
        let mut best = measure();
        for _ in 0..3 {
            if best.0 > PRECISION_NANOS {
                best = best.min(measure());
            }
        }
        if best.1.abs_diff(self.slew.load(Relaxed)) > PRECISION_NANOS {
            self.slew.store(best.1, Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[derive(Default)]
    struct Kernel {
        raw: u64,
        slewed: u64,
        suspended: u64,
        calls: u64,
    }

    impl Kernel {
        fn run(&mut self, nanos: u64, slew_ppm: i64) {
            self.raw += nanos;
            self.slewed += nanos.saturating_add_signed(nanos as i64 * slew_ppm / 1_000_000);
        }

        fn get(&mut self, clock: ClockId) -> u64 {
            self.calls += 1;
            match clock {
                ClockId::MonotonicRaw => self.raw,
                ClockId::Monotonic => self.slewed,
                _ => self.slewed + self.suspended,
            }
        }
    }

    #[test]
    fn a_slew_at_chronys_limit_neither_stretches_nor_shrinks_a_lease() {
        for slew_ppm in [-83_333, 83_333] {
            let (clock, mut kernel, mut last) = (Monotonic::new(), Kernel::default(), 0);
            for _ in 0..90_000 {
                kernel.run(MS / 100, slew_ppm);
                let reading = clock.read(|id| kernel.get(id));
                assert!(reading >= last && reading.abs_diff(kernel.raw) < MS / 5);
                last = reading;
            }
            assert!(kernel.calls < 95_000, "{} calls for 90,000 readings", kernel.calls);
        }
    }

    #[test]
    fn the_first_reading_after_a_suspend_includes_it() {
        let (clock, mut kernel) = (Monotonic::new(), Kernel::default());
        kernel.run(5 * MS, 0);
        let before = clock.read(|id| kernel.get(id));
        kernel.suspended = 3000 * MS;
        assert_eq!(clock.read(|id| kernel.get(id)), before + 3000 * MS);
    }

    #[test]
    fn a_thread_that_is_interrupted_while_it_measures_reads_the_true_time() {
        for interrupted_call in 0..5 {
            let (clock, mut kernel) = (Monotonic::new(), Kernel::default());
            let reading = clock.read(|id| {
                kernel.run(if kernel.calls == interrupted_call { 200 * MS } else { 0 }, 0);
                kernel.get(id)
            });
            assert_eq!(reading, kernel.raw);
        }
    }
}
