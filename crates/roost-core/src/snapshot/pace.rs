//! Spreads upkeep that falls due together over many short steps.
//!
//! Background jobs get one slice in a round, however long rounds are. Upkeep cannot wait like that,
//! since a watch that is not reviewed is not told that it has stalled. So after a long round it makes
//! up the time, within a limit.

use std::time::Duration;

use roost_types::background::SLICE;
use roost_types::time::Instant;

/// The most that one step makes up. Turns get as much.
const LONGEST_STEP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct UpkeepPace {
    /// When all that has been done will have been earned.
    paid_at: Instant,
}

impl UpkeepPace {
    pub fn allows(&self, now: Instant) -> bool {
        self.paid_at <= now
    }

    /// Work that has waited since `due` has been done.
    pub fn charge(&mut self, now: Instant, due: Instant, cost: Duration) {
        self.paid_at = self.paid_at.max(due.min(now) - SLICE).max(now - LONGEST_STEP) + cost;
    }

    /// When to wake for work that is `due` then. Behind a backlog, that is when a whole slice is earned.
    pub fn wake_at(&self, due: Instant) -> Instant {
        if self.allows(due) { due } else { self.paid_at + SLICE }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_does_one_slice_or_makes_up_for_the_last_round_within_its_limit() {
        let (mut pace, due) = (UpkeepPace::default(), Instant(1 << 40));
        let done = [0, 1, 6, 1000].map(|millis| {
            let (now, mut count) = (due + Duration::from_millis(millis), 0);
            while pace.allows(now) {
                pace.charge(now, due, SLICE / 10);
                count += 1;
            }
            count
        });
        assert_eq!(done, [11, 10, 50, 201]);
    }
}
