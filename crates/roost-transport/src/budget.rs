//! Limits a node's hedges and probes, so that they cannot make congestion worse.
//!
//! On a busy machine every process is late now and then, and behind a full network every link is.
//! Taking that for slow links would add packets just where there is no room for them.

use std::time::Duration;

use roost_types::time::Instant;
use roost_types::token_bucket::TokenBucket;

/// The bucket earns one race in this time, so that a quiet node has some. A busy one earns more, by
/// the packets that it sends.
pub(super) const RACE_COST: Duration = Duration::from_millis(100);
const PACKETS_PER_RACE: u32 = 50;
/// A queue that is just beginning looks like slow links, and a larger burst would complete it.
const MAX_RACES: u32 = 12;

/// Shared by all of a node's links.
#[derive(Default)]
pub(super) struct HedgeBudget(TokenBucket);

impl HedgeBudget {
    pub fn on_packet(&mut self) {
        self.0.credit(RACE_COST / PACKETS_PER_RACE);
    }

    pub fn allows_hedge(&mut self, now: Instant) -> bool {
        self.0.spend(now, RACE_COST, RACE_COST * MAX_RACES)
    }

    /// Probes can wait, so they leave half for hedges.
    pub fn allows_probe(&mut self, now: Instant) -> bool {
        self.0.spend(now, RACE_COST, RACE_COST * MAX_RACES / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_much_is_overdue_extras_stay_a_small_share_of_packets() {
        let (mut budget, mut extras) = (HedgeBudget::default(), 0);
        for millis in 0..10_000 {
            let now = Instant(0) + Duration::from_millis(millis);
            budget.on_packet();
            extras += u32::from(budget.allows_probe(now)) + u32::from(budget.allows_hedge(now));
        }
        assert!((300..400).contains(&extras), "{extras} for 10,000 packets in 10 s");
    }
}
