//! A node keeps no time while it is in no shard, or waits for a member after a power cut. It still serves
//! clients, so it *borrows* the time of nodes that keep one. Its peers are never told that as its own.

use std::time::Duration;

use super::ClusterClock;
use crate::ids::NodeId;
use crate::time::clock_quorum::Range;

/// Two are left if two fail.
const LENDERS: usize = 4;

impl ClusterClock {
    /// A node in no shard asks the nearest nodes, and its guess follows them. A member only has its
    /// guess checked, by other metros, since its own may be down.
    pub fn borrow_time(&mut self, distance: impl Fn(NodeId) -> Duration) {
        if !self.shards.is_empty() {
            if self.own_note().is_some() {
                self.ask_contacts();
            }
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
    /// many as a node that starts does.
    pub fn can_tell_time(&self) -> bool {
        let agrees = |it: &Range| it.widened().contains(self.time_ms());
        self.keeps_time() || self.times_in_reach().into_iter().filter(agrees).count() > 1
    }
}
