//! Releases before wire version 5 follow a jump of most wall clocks, report the result as a time
//! that they have kept, and expire what falls due by it.
//!
//! Where upgraded members are a quorum, an old one that has strayed so is treated as cut off. Then it
//! neither takes them along nor commits anything. Elsewhere old members can commit without them, so
//! they go along: a shard whose leaders took turns with two times would lose more.

use std::time::Duration;

use super::{ClusterClock, READING_LIFE};
use crate::ids::NodeId;
use crate::time::clock_quorum::{QUORUM, Range};
use crate::time::clock_report::{ClockReport, Reading};

impl ClusterClock {
    pub fn set_peer_is_old(&mut self, peer: NodeId, is_old: bool) {
        let has_changed =
            if is_old { self.old_peers.insert(peer) } else { self.old_peers.remove(&peer) };
        if has_changed {
            // It is the word of the process before.
            self.readings.remove(&peer);
        }
    }

    /// Whether the shards must ignore the message that bears this report.
    pub fn shuns(&self, peer: NodeId, report: ClockReport) -> bool {
        if !self.old_peers.contains(&peer) {
            return false;
        }
        let now = self.machine.instant;
        // The first messages after a jump give no reading. Their age is unknown, so they can show
        // only that their sender is ahead.
        let sent = Reading { report, received: now, round_trip: Duration::ZERO }.time_at(now);
        let sent = sent.map(|time| Range { latest: i64::MAX, ..time });
        let reading = self.readings.get(&peer).filter(|it| now - it.received < READING_LIFE);
        let read = reading.and_then(|it| it.time_at(now));
        sent.into_iter().chain(read).any(|time| self.has_strayed(peer, time))
    }

    /// Whether the peer is old, and this time of its is far from that of upgraded nodes.
    pub(super) fn has_strayed(&self, peer: NodeId, time: Range) -> bool {
        let is_far =
            |kept| time.is_far_behind(kept) || Range::at(kept).is_far_behind(time.earliest);
        self.old_peers.contains(&peer)
            && self.upgraded_time().is_some_and(is_far)
            && self.can_do_without_old_peers()
    }

    /// Whether a node that starts has heard only old keepers, and may yet hear a better one.
    pub(super) fn awaits_upgraded_keeper(&self) -> bool {
        self.reported_times().next().is_some()
            && self.upgraded_time().is_none()
            && self.can_do_without_old_peers()
    }

    fn can_do_without_old_peers(&self) -> bool {
        let is_upgraded = |it: &&NodeId| !self.old_peers.contains(it) && !self.lost.contains(it);
        self.shards.iter().all(|voters| voters.iter().filter(is_upgraded).count() >= QUORUM)
    }

    /// This node's, or until it has one, the latest of its upgraded peers'.
    fn upgraded_time(&self) -> Option<i64> {
        if self.keeps_time() {
            return Some(self.time_ms());
        }
        let upgraded = self.reported_times().filter(|(peer, _)| !self.old_peers.contains(peer));
        upgraded.map(|(_, time)| time.earliest).max()
    }
}
