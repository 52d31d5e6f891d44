//! A machine's two clocks, as functions of true time.

use std::time::Duration;

use roost_core::time::{Instant, Now, Timestamp};

/// The wall time at which every simulation starts.
const EPOCH_MS: u64 = 1_800_000_000_000;
const MILLION: u128 = 1_000_000;

/// Two clocks this far off, in opposite directions, are still within 10% of each other.
pub const MAX_DRIFT_PPM: i32 = 47_000;

#[derive(Default)]
pub struct Clock {
    /// The monotonic clock showed `base` at true time `based_at`, and has drifted evenly since.
    base: Instant,
    based_at: Duration,
    drift_ppm: i32,
    pub wall_offset_ms: i64,
}

impl Clock {
    pub fn read(&self, time: Duration) -> Now {
        let elapsed = (time - self.based_at).as_nanos() * self.rate() / MILLION;
        let wall = (EPOCH_MS + time.as_millis() as u64).saturating_add_signed(self.wall_offset_ms);
        Now { instant: Instant(self.base.0 + elapsed as u64), wall: Timestamp(wall) }
    }

    /// The first true time at which the monotonic clock shows `instant`.
    pub fn time_of(&self, instant: Instant) -> Duration {
        let elapsed = ((instant - self.base).as_nanos() * MILLION).div_ceil(self.rate());
        self.based_at + Duration::from_nanos_u128(elapsed)
    }

    /// Starts the monotonic clock of a new incarnation.
    pub fn reset(&mut self, time: Duration, instant: Instant) {
        (self.base, self.based_at) = (instant, time);
    }

    pub fn set_drift(&mut self, time: Duration, ppm: i32) {
        assert!(ppm.abs() <= MAX_DRIFT_PPM, "leases assume clocks within 10% of each other");
        self.reset(time, self.read(time).instant);
        self.drift_ppm = ppm;
    }

    fn rate(&self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into())
    }
}
