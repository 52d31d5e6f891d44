//! Whose word on the time counts: that of the voters of this node's shards, its *fellows*.
//!
//! A fellow that is far ahead shows that this node was paused, since they had one time before. A
//! node of another metro shows no such thing: its time may have gone wrong there. Wall clocks would
//! refute it, but not while they have jumped.

use super::ClusterClock;
use crate::ids::NodeId;
use crate::time::clock_quorum::Range;
use crate::time::clock_report::{Reading, signed};

impl ClusterClock {
    /// As much of a peer's reading as counts. A node in no shard has only strangers to guess by.
    pub(super) fn admit(&mut self, peer: NodeId, reading: Reading) -> Option<Reading> {
        if !self.shards.is_empty() && !is_in(&self.shards, peer) {
            return None;
        }
        if !self.keeps_time() || !self.newcomers.contains(&peer) {
            return Some(reading);
        }
        let (own, kept) = (self.time_ms(), reading.time_at(self.machine.instant));
        let claimed = kept.map(|it| it.earliest).or(reading.note().map(|it| signed(it.time)));
        if claimed.is_some_and(|it| Range::at(own).is_far_behind(it)) {
            return Some(reading.of_wall_alone());
        }
        if kept.is_some_and(|it| !it.is_far_behind(own)) {
            self.newcomers.remove(&peer);
        }
        Some(reading)
    }

    /// The node's shards were `former` until now.
    pub(super) fn change_fellows(&mut self, former: &[Vec<NodeId>]) {
        let voters = self.shards.iter().flatten().copied();
        let is_new = |it: &NodeId| self.newcomers.contains(it) || !is_in(former, *it);
        self.newcomers = voters.filter(|it| self.keeps_time() && is_new(it)).collect();
        self.readings.retain(|&peer, _| is_in(&self.shards, peer));
    }
}

fn is_in(shards: &[Vec<NodeId>], node: NodeId) -> bool {
    shards.iter().any(|voters| voters.contains(&node))
}
