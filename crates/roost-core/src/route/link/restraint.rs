//! What keeps a node's second copies and probes from making its trouble worse.
//!
//! On a busy machine every process is late now and then, and behind a full network every link is.
//! Taking that for slow links would add packets just where there is no room for them.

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

const MIN_GRACE: Duration = Duration::from_micros(500);
const MAX_GRACE: Duration = Duration::from_millis(128);
/// Extra packets are earned by first copies, and a few by time, so that a quiet node has some.
const EXTRAS_PER_PARCEL: f64 = 0.02;
const EXTRAS_PER_SECOND: f64 = 10.0;
const MAX_EXTRAS: f64 = 48.0;

/// Shared by all of a node's links.
#[derive(Default)]
pub(super) struct Restraint {
    grace: Lateness,
    /// Extra packets spent and not yet earned back, as of `counted_at`.
    spent: f64,
    counted_at: Instant,
    /// So many links are in trouble that the trouble is this node's, and no detour would help.
    pub is_swamped: bool,
}

impl Restraint {
    /// What an overdue acknowledgement gets on top. It doubles with each false alarm, and each
    /// second copy that is overdue too, so those come a few times a second at most, however many
    /// links there are.
    pub fn grace(&self, now: Instant) -> Duration {
        self.grace.get(now).max(MIN_GRACE)
    }

    pub fn on_false_alarm(&mut self, now: Instant) {
        self.grace.raise(now, (2 * self.grace(now)).min(MAX_GRACE));
    }

    pub fn on_parcel(&mut self) {
        self.spent = (self.spent - EXTRAS_PER_PARCEL).max(0.0);
    }

    /// Whether one round of second copies may be sent. They leave in one packet.
    pub fn allows_hedge(&mut self, now: Instant) -> bool {
        !self.is_swamped && self.spend(now, MAX_EXTRAS)
    }

    /// Probes can wait, so they leave half for second copies.
    pub fn allows_probe(&mut self, now: Instant) -> bool {
        self.spend(now, MAX_EXTRAS / 2.0)
    }

    fn spend(&mut self, now: Instant, limit: f64) -> bool {
        let earned = (now - self.counted_at).as_secs_f64() * EXTRAS_PER_SECOND;
        (self.spent, self.counted_at) = ((self.spent - earned).max(0.0), now);
        let has_some = self.spent < limit;
        self.spent += f64::from(u8::from(has_some));
        has_some
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_much_is_overdue_extras_stay_a_small_share_of_parcels() {
        let (mut restraint, mut extras) = (Restraint::default(), 0);
        for millis in 0..10_000 {
            let now = Instant(0) + Duration::from_millis(millis);
            restraint.on_parcel();
            extras +=
                u32::from(restraint.allows_probe(now)) + u32::from(restraint.allows_hedge(now));
        }
        assert!((300..400).contains(&extras), "{extras} for 10,000 parcels in 10 s");
    }
}
