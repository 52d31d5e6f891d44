//! A node that is in no shard keeps no time, but it still serves clients. So it *borrows* the time of
//! the nearest nodes that keep one. That is good for stamps and tokens, and is never passed on.

use std::time::Duration;

use super::ClusterClock;
use crate::ids::NodeId;

/// Two are left if two fail.
const LENDERS: usize = 4;

impl ClusterClock {
    /// Asks the nearest nodes for the time, if this one is in no shard. Its guess follows the answers.
    pub fn borrow_time(&mut self, distance: impl Fn(NodeId) -> Duration) {
        if !self.shards.is_empty() {
            return;
        }
        if self.lenders.is_empty() {
            self.lenders.clone_from(&self.other_nodes);
            self.lenders.sort_by_cached_key(|&node| distance(node));
            self.lenders.truncate(LENDERS);
        }
        self.lenders.clone().into_iter().for_each(|node| self.ask(node));
    }

    /// Whether clients may go by the time. One that is borrowed needs two keepers to bear it out, as
    /// many as a node that starts does. It lasts into the node's first shard.
    pub fn can_tell_time(&self) -> bool {
        let Some(start) = self.start else { return true };
        let keepers = || {
            let times = self.times_in_reach();
            times.iter().filter(|it| it.widened().contains(self.time_ms())).count()
        };
        (self.shards.is_empty() || start.is_joiner()) && keepers() > 1
    }
}
