//! Whether a node is slow because of its own work.
//!
//! Peers see only that its answers come late, as they do if it is paused or its links are slow. For
//! those, another leader is the cure. But work follows the shards, so there it would only add an
//! election to the load. Safety does not depend on any of this.

use std::time::Duration;

use crate::time::Instant;

/// As a peer's lapses do, so that the two can be compared.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// About a twentieth of the time, if steady. Less does not look like a limp.
const OVERWORKED_ABOVE: Duration = Duration::from_millis(400);
/// Peers hold lapses against a node for up to this long.
const OVERWORKED_FOR: Duration = Duration::from_secs(10);

/// One long stretch in which the core's thread took no input.
#[derive(Clone, Copy, Debug)]
pub struct HoldUp {
    /// How long the thread ran.
    pub worked: Duration,
    /// How long it should have, and was paused, blocked or given no processor.
    pub stalled: Duration,
}

impl HoldUp {
    /// A few rounds that are shorter than this add up to no lapse.
    const SHORTEST: Duration = Duration::from_millis(5);

    /// `None` if the stretch is too short to count.
    pub fn of(worked: Duration, stalled: Duration) -> Option<Self> {
        (worked + stalled >= Self::SHORTEST).then_some(Self { worked, stalled })
    }
}

#[derive(Clone, Default)]
pub struct Overwork {
    /// Fading sums over the hold-ups, and the most of each kind in one of them. As of `noted_at`.
    worked: Duration,
    stalled: Duration,
    longest: Duration,
    longest_stall: Duration,
    noted_at: Instant,
    until: Instant,
}

impl Overwork {
    pub fn note(&mut self, now: Instant, hold_up: HoldUp) {
        let kept = self.kept(now);
        self.worked = self.worked.mul_f64(kept) + hold_up.worked;
        self.stalled = self.stalled.mul_f64(kept) + hold_up.stalled;
        self.longest = self.longest.mul_f64(kept).max(hold_up.worked);
        self.longest_stall = self.longest_stall.mul_f64(kept).max(hold_up.stalled);
        self.noted_at = now;
        // Each pause leaves a backlog, and the work on that must not excuse the pauses.
        if self.worked >= OVERWORKED_ABOVE.max(self.stalled / 2) {
            self.until = now + OVERWORKED_FOR;
        }
    }

    pub fn is_overworked(&self, now: Instant) -> bool {
        now < self.until
    }

    /// The longest that its own work has lately held the node up. As much may well follow.
    pub fn longest(&self, now: Instant) -> Duration {
        self.longest.mul_f64(self.kept(now))
    }

    /// The same of time that the node was not given.
    pub fn longest_stall(&self, now: Instant) -> Duration {
        self.longest_stall.mul_f64(self.kept(now))
    }

    fn kept(&self, now: Instant) -> f64 {
        (-(now - self.noted_at).div_duration_f64(HALF_LIFE)).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node is overworked at the end of a minute with one such hold-up in each period, and
    /// eleven seconds later. All in milliseconds.
    fn after(worked: u64, stalled: u64, period: usize) -> [bool; 2] {
        let (mut overwork, ms) = (Overwork::default(), Duration::from_millis);
        for at in (0..=60_000).step_by(period) {
            overwork.note(Instant(0) + ms(at), HoldUp::of(ms(worked), ms(stalled)).unwrap());
        }
        [60_000, 71_000].map(|at| overwork.is_overworked(Instant(0) + ms(at)))
    }

    #[test]
    fn long_rounds_are_overwork_until_they_end_though_the_core_is_shared() {
        assert_eq!([after(60, 0, 400), after(20, 30, 50)], [[true, false]; 2]);
    }

    #[test]
    fn neither_a_rare_long_round_nor_the_backlog_of_pauses_or_starvation_is_overwork() {
        let ailments = [after(100, 0, 5000), after(200, 700, 2000), after(20, 80, 100)];
        assert_eq!(ailments, [[false; 2]; 3]);
    }
}
