//! Notices that the thread which routes a node's calls is full, though its shards keep up.
//!
//! That thread takes in all that has come, so its queue shows only as ever longer batches. No shard
//! sees that wait, so the gateways are told how long it is.

use std::time::Duration;

use roost_types::collections::Set;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;

/// More than it costs to route a call and its reply. A batch that is long with few calls has another
/// cause, which fewer calls would not cure.
const MOST_FOR_A_CALL: Duration = Duration::from_micros(30);
/// A call waits for the batch that takes it in, for that of its commit, and for that of its reply.
const BATCHES_PER_CALL: u32 = 3;
const LONG_WAIT: Duration = Duration::from_millis(25);
const BEHIND_AFTER: Duration = Duration::from_millis(50);
const REMIND_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Arrivals {
    /// Since the last batch ended.
    calls: u32,
    ended: Instant,
    /// What calls made a call wait in the last batch, if that and all since this time were long.
    long: Option<(Duration, Instant)>,
    /// Those that have been told since `reminded`.
    told: Set<(NodeId, ShardId)>,
    reminded: Instant,
}

impl Arrivals {
    /// Returns the wait, if the call's gateway should be told of it.
    pub fn on_call(&mut self, now: Instant, gateway: NodeId, shard: ShardId) -> Option<Duration> {
        self.calls += 1;
        let (wait, _) = self.long.filter(|&(_, since)| now - since >= BEHIND_AFTER)?;
        if now - self.reminded >= REMIND_EVERY {
            self.told.clear();
            self.reminded = now;
        }
        self.told.insert((gateway, shard)).then_some(wait)
    }

    pub fn on_batch(&mut self, now: Instant) {
        let span = now - std::mem::replace(&mut self.ended, now);
        let wait = span.min(MOST_FOR_A_CALL * std::mem::take(&mut self.calls)) * BATCHES_PER_CALL;
        self.long = (wait >= LONG_WAIT).then(|| (wait, self.long.map_or(now, |(_, since)| since)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a gateway is told over these batches, each given as its milliseconds and its calls.
    fn told(batches: &[(u64, u32)]) -> Vec<u128> {
        let (mut arrivals, mut now, mut told) = (Arrivals::default(), Instant(0), Vec::new());
        for &(millis, calls) in batches {
            told.extend((0..calls).filter_map(|_| arrivals.on_call(now, NodeId(1), ShardId(0))));
            now = now + Duration::from_millis(millis);
            arrivals.on_batch(now);
        }
        told.iter().map(Duration::as_millis).collect()
    }

    #[test]
    fn batches_that_stay_long_with_calls_are_told_of() {
        assert_eq!(told(&[(20, 2000); 10]), [60, 60]);
    }

    #[test]
    fn one_pause_is_not_nor_are_batches_that_other_work_makes_long() {
        assert_eq!(told(&[(300, 100), (40, 4000), (5, 500), (5, 500), (5, 500)]), []);
        assert_eq!(told(&[(100, 200); 10]), []);
    }
}
