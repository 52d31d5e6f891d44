//! Notices that a shard has more calls than its thread or its log can take, so that gateways are told.
//!
//! A long wait alone does not show that. A call also waits for a slow handler, a timer or a move,
//! which cost other objects nothing. But then the shard runs out of work that it could do.

use std::time::Duration;

use roost_types::collections::Set;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

/// A shard is behind once it has not run out of work for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(50);
/// A gateway is told only if its own call has waited this long. It is half of what its window allows.
const LONG_WAIT: Duration = Duration::from_millis(25);
const REMIND_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Lag {
    /// Every batch since then has left work over.
    since: Option<Instant>,
    /// The gateways that have been told since `reminded`.
    told: Set<NodeId>,
    reminded: Instant,
}

impl Lag {
    pub fn on_batch(&mut self, now: Instant, leaves_work: bool) {
        self.since = leaves_work.then(|| self.since.unwrap_or(now));
    }

    /// Whether to tell the gateway of a call that has waited so long. A refused call has no `wait`.
    pub fn should_tell(&mut self, now: Instant, gateway: NodeId, wait: Option<Duration>) -> bool {
        if self.since.is_none_or(|since| now - since < BEHIND_AFTER)
            || wait.is_some_and(|wait| wait < LONG_WAIT)
        {
            return false;
        }
        if now - self.reminded >= REMIND_EVERY {
            self.told.clear();
            self.reminded = now;
        }
        self.told.insert(gateway)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_shard_that_runs_out_of_work_tells_nobody_however_long_calls_wait() {
        let mut lag = Lag::default();
        for millis in 0..1000 {
            lag.on_batch(at(millis), millis % 40 != 0);
            assert!(!lag.should_tell(at(millis), NodeId(1), Some(Duration::from_secs(1))));
        }
    }

    #[test]
    fn one_that_stays_behind_reminds_only_the_gateways_whose_calls_wait() {
        let (mut lag, mut told) = (Lag::default(), [0, 0]);
        for millis in 0..1000 {
            lag.on_batch(at(millis), true);
            for (gateway, wait) in [(0, Duration::ZERO), (1, LONG_WAIT)] {
                told[gateway as usize] +=
                    u32::from(lag.should_tell(at(millis), NodeId(gateway), Some(wait)));
            }
        }
        assert_eq!(told, [0, 19]);
    }
}
