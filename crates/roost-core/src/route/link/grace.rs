//! How much longer than it should an acknowledgement may take, by what has lately been seen.
//!
//! On a busy machine every process is late now and then. Taking that for slow links would add
//! packets just where there is no time for them.

use std::time::Duration;

use crate::time::Instant;

/// A peak that fades.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    peak: Duration,
    at: Instant,
}

impl Lateness {
    const HALF_LIFE: Duration = Duration::from_millis(200);

    pub fn get(self, now: Instant) -> Duration {
        self.peak.mul_f64((-(now - self.at).div_duration_f64(Self::HALF_LIFE)).exp2())
    }

    pub fn raise(&mut self, now: Instant, late: Duration) {
        *self = Self { peak: self.get(now).max(late), at: now };
    }
}

/// What all of a node's links add to an overdue acknowledgement. It doubles with each false alarm,
/// so those come a few times a second at most, however many links there are.
#[derive(Default)]
pub(super) struct Grace(Lateness);

impl Grace {
    const LEAST: Duration = Duration::from_micros(500);
    const MOST: Duration = Duration::from_millis(32);

    pub fn get(&self, now: Instant) -> Duration {
        self.0.get(now).max(Self::LEAST)
    }

    pub fn on_false_alarm(&mut self, now: Instant) {
        self.0.raise(now, (2 * self.get(now)).min(Self::MOST));
    }
}
