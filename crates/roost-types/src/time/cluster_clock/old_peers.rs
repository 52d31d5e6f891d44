//! Releases before wire version 5 follow a jump of most wall clocks, and report the result as a time
//! that they have kept. So theirs has not surely come, and must not take upgraded nodes along.

use super::ClusterClock;
use crate::ids::NodeId;
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM};

impl ClusterClock {
    pub fn set_peer_is_old(&mut self, peer: NodeId, is_old: bool) {
        if is_old {
            self.old_peers.insert(peer);
        } else {
            self.old_peers.remove(&peer);
        }
    }

    /// The latest time that an old peer is believed to have kept.
    pub(super) fn limit_of_old_times(&self) -> i64 {
        let known = self.can_do_without_old_peers().then(|| self.latest_upgraded_time()).flatten();
        known.map_or(i64::MAX, |time| time.saturating_add(MAX_STEERING_MS))
    }

    /// Whether a node that starts has heard only old keepers, and may yet hear a better one.
    pub(super) fn awaits_upgraded_keeper(&self) -> bool {
        self.can_do_without_old_peers()
            && self.latest_upgraded_time().is_none()
            && self.reported_times().next().is_some()
    }

    /// With fewer than three upgraded members in each shard, only old ones might show a pause.
    fn can_do_without_old_peers(&self) -> bool {
        let is_upgraded = |it: &&NodeId| !self.old_peers.contains(it) && !self.lost.contains(it);
        !self.old_peers.is_empty()
            && self.shards.iter().any(|voters| voters.iter().filter(is_upgraded).count() >= QUORUM)
    }

    fn latest_upgraded_time(&self) -> Option<i64> {
        let upgraded = self.reported_times().filter(|(peer, _)| !self.old_peers.contains(peer));
        let own = self.keeps_time().then(|| self.time_ms());
        upgraded.map(|(_, time)| time.earliest).chain(own).max()
    }
}
