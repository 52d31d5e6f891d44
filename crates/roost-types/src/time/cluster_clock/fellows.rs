//! Whose word on the time counts: that of the voters of this node's shards, its *fellows*.
//!
//! A fellow that is far ahead shows that this node was paused, since they had one time before. A
//! node of another metro shows no such thing: its time may have gone wrong there. Wall clocks would
//! refute it, but not while they have jumped.
//!
//! A node that restarts cannot tell which fellows are new. So nodes whose times are far apart are
//! [kept from becoming fellows](super::strangers) at all.

use super::ClusterClock;
use super::starting::Starter;
use crate::ids::NodeId;
use crate::time::clock_quorum::Range;
use crate::time::clock_report::{Reading, signed};

impl ClusterClock {
    pub fn set_joining(&mut self, is_joining: bool) {
        self.is_joining = is_joining;
    }

    /// Whether this process has heard the time of every fellow that is not lost, and none is foreign.
    pub fn shares_time_with_all_fellows(&self) -> bool {
        self.awaited().all(|peer| {
            let kept = self.last_heard.get(&peer).and_then(|it| it.time_at(self.machine.instant));
            kept.is_some() && !self.has_foreign_time(peer)
        })
    }

    /// Nobody follows a joining node, so one that is alone with its time takes its fellows' again.
    pub(super) fn defer_to_founders(&mut self) {
        if !self.is_joining || !self.keeps_time() {
            return;
        }
        let keeps = |(_, it): &(_, &Reading)| it.time_at(self.machine.instant).is_some();
        let keepers = Vec::from_iter(self.readings.iter().filter(keeps));
        let agrees = |&(&peer, reading): &(&NodeId, &Reading)| {
            reading.setbacks() == self.setbacks && !self.has_foreign_time(peer)
        };
        if keepers.len() > 1 && !keepers.iter().any(agrees) {
            self.setbacks = keepers.iter().map(|(_, it)| it.setbacks()).fold(0, u32::max);
            self.start_as(Starter::Joiner, None);
        }
    }

    pub(super) fn is_fellow(&self, node: NodeId) -> bool {
        is_in(&self.shards, node)
    }

    /// As much of a peer's reading as counts. A node in no shard has only strangers to guess by.
    pub(super) fn admit(&mut self, peer: NodeId, reading: Reading) -> Option<Reading> {
        if !self.shards.is_empty() && !self.is_fellow(peer) {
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
