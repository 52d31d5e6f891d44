//! What keeps a node's second copies and probes from making its trouble worse.
//!
//! On a busy machine every process is late now and then, and behind a full network every link is.
//! Taking that for slow links would add packets just where there is no room for them.

use std::time::Duration;

use crate::ration::Ration;
use crate::time::Instant;

/// A peak that fades.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness<const HALF_LIFE_MILLIS: u64 = 200> {
    peak: Duration,
    at: Instant,
}

impl<const HALF_LIFE_MILLIS: u64> Lateness<HALF_LIFE_MILLIS> {
    const HALF_LIFE: Duration = Duration::from_millis(HALF_LIFE_MILLIS);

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
const EXTRA_COST: Duration = Duration::from_millis(100);
const PARCELS_PER_EXTRA: u32 = 50;
const MAX_EXTRAS: u32 = 48;

/// Shared by all of a node's links.
#[derive(Default)]
pub(super) struct Restraint {
    grace: Lateness,
    extras: Ration,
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
        self.extras.credit(EXTRA_COST / PARCELS_PER_EXTRA);
    }

    /// Whether one round of second copies may be sent. They leave in one packet.
    pub fn allows_hedge(&mut self, now: Instant) -> bool {
        !self.is_swamped && self.extras.spend(now, EXTRA_COST, EXTRA_COST * MAX_EXTRAS)
    }

    /// Probes can wait, so they leave half for second copies.
    pub fn allows_probe(&mut self, now: Instant) -> bool {
        self.extras.spend(now, EXTRA_COST, EXTRA_COST * MAX_EXTRAS / 2)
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
