//! When a node's shards ask for pre-votes again, so that their elections cannot keep a network full.
//!
//! Each shard retries on a timer of its own, which is quickest for a failover. But when all have
//! lost their leaders, that is hundreds of packets a second. So shards that are getting nowhere
//! retry together, and their requests and replies share one packet for each peer.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use crate::timing::SILENCE;

/// Between one shard's pre-votes, before jitter.
pub const LONGEST_PAUSE: Duration = SILENCE.checked_div(2).unwrap();
/// A late vote is held against its voter until another is on time, or for this long.
const LATE_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct PreVotePacer {
    together_at: Instant,
    late_until: Map<NodeId, Instant>,
}

impl PreVotePacer {
    pub fn on_vote_reply(&mut self, now: Instant, voter: NodeId, is_late: bool) {
        self.late_until.insert(voter, if is_late { now + LATE_FOR } else { now });
    }

    pub fn is_late(&self, now: Instant, voter: NodeId) -> bool {
        self.late_until.get(&voter).is_some_and(|&until| now < until)
    }

    /// When the shards that are getting nowhere next ask for pre-votes.
    pub fn together_at(&mut self, cx: &mut Context) -> Instant {
        if self.together_at <= cx.now.instant {
            self.together_at = cx.now.instant + LONGEST_PAUSE.mul_f32(1.0 + cx.random.f32());
        }
        self.together_at
    }
}
