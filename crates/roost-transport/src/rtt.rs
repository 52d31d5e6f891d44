//! Measures how late a link's acknowledgements are, and how much of that is due to the path rather
//! than to a queue at either end.

use std::time::Duration;

use roost_types::time::Instant;

use super::congestion::HARMLESS;
use super::pacer;

/// The least that an acknowledgement may be late without suspicion.
const MIN_SLACK: Duration = Duration::from_micros(500);
/// A standing delay rises by this part of the way to each later sample, as TCP's estimate does.
const SMOOTHING: u32 = 8;

/// A maximum that decays exponentially.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness<const HALF_LIFE_MILLIS: u64 = 200> {
    peak: Duration,
    at: Instant,
}

impl<const HALF_LIFE_MILLIS: u64> Lateness<HALF_LIFE_MILLIS> {
    const HALF_LIFE: Duration = Duration::from_millis(HALF_LIFE_MILLIS);

    pub fn get(self, now: Instant) -> Duration {
        if self.peak.is_zero() {
            return Duration::ZERO;
        }
        self.peak.mul_f64((-(now - self.at).div_duration_f64(Self::HALF_LIFE)).exp2())
    }

    pub fn raise(&mut self, now: Instant, late: Duration) {
        *self = Self { peak: self.get(now).max(late), at: now };
    }
}

#[derive(Default)]
pub(super) struct RttEstimator {
    /// As last measured.
    pub round_trip: Duration,
    /// Of acknowledgements, so that a busy peer is not mistaken for a slow link.
    lateness: Lateness,
    /// What every recent round trip has taken beyond the map. One that is on time ends it.
    standing: Duration,
    /// How long packets queue at either end, which no path would spare them.
    pub own_backlog: Duration,
    pub peer_backlog: Duration,
}

impl RttEstimator {
    /// The map does not account for `excess` of it.
    pub fn on_round_trip(&mut self, round_trip: Duration, excess: Duration) {
        self.round_trip = round_trip;
        let risen = self.standing + excess.saturating_sub(self.standing) / SMOOTHING;
        self.standing = risen.min(excess);
    }

    pub fn on_late_ack(&mut self, now: Instant, late: Duration) {
        self.lateness.raise(now, late);
    }

    /// What was measured was of another path.
    pub fn forget(&mut self) {
        (self.lateness, self.standing) = (Lateness::default(), Duration::ZERO);
    }

    /// How late an acknowledgement may be without suspicion.
    pub fn slack(&self, at: Instant) -> Duration {
        MIN_SLACK + self.queueing().max(2 * self.lateness.get(at))
    }

    /// The part of the standing delay that another path might avoid.
    pub fn path_delay(&self) -> Duration {
        self.standing.saturating_sub(self.queueing())
    }

    /// Whether either end is so far behind that any extra packet would do harm.
    pub fn is_congested(&self) -> bool {
        self.backlog() > HARMLESS
    }

    /// Allows for a queue that is still growing.
    pub fn queueing(&self) -> Duration {
        2 * self.backlog()
    }

    /// How long a congested peer may hold an acknowledgement back.
    pub fn pause(&self) -> Duration {
        if self.is_congested() { pacer::GAIN * self.backlog() } else { Duration::ZERO }
    }

    fn backlog(&self) -> Duration {
        self.own_backlog.max(self.peer_backlog)
    }
}
