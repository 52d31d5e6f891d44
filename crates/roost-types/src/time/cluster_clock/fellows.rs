//! Whose word on the time counts: that of the voters of this node's shards, its *fellows*.
//!
//! A fellow that is far ahead shows that this node was paused, since they had one time before. A
//! node of another metro shows no such thing: its time may have gone wrong there. Wall clocks would
//! refute it, but not while they have jumped.
//!
//! A node that restarts cannot tell which fellows are new. So nodes whose times are far apart are
//! kept from becoming fellows at all.

use super::ClusterClock;
use crate::ids::NodeId;
use crate::time::clock_quorum::Range;
use crate::time::clock_report::{Reading, signed};

impl ClusterClock {
    /// Whether the peer's time is so far from this node's, either way, that it must not be brought
    /// into a shard: the later time would spread to the members that have the earlier one.
    pub fn has_foreign_time(&self, peer: NodeId) -> bool {
        let Some(reading) = self.last_heard.get(&peer) else { return false };
        let own = self.time_ms();
        let is_ahead = |time| Range::at(own).is_far_behind(time);
        if let Some(kept) = reading.time_at(self.machine.instant) {
            return is_ahead(kept.earliest) || kept.is_far_behind(own);
        }
        // A node in no shard is put right only by joining one. Its log does no harm there if a
        // setback or the wall clocks refute it.
        reading.note().is_some_and(|note| {
            note.setbacks >= self.setbacks
                && is_ahead(signed(note.time))
                && is_ahead(self.walls().bounds().latest)
        })
    }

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
