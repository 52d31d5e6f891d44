//! The latest of the cluster's times that a turn in this shard may have seen.
//!
//! A turn that stores nothing does not store its time either, and nodes' times differ a little and are
//! steered back. So an object that is woken starts from here, and its time stands still until the
//! node's has caught up. A new leader starts from the times that it has heard of the other members.

use roost_raft::Leader;
use roost_types::Context;
use roost_types::time::{MAX_STEERING, Timestamp};

#[derive(Default)]
pub struct TimeFloor(Option<Timestamp>);

impl TimeFloor {
    pub fn review(&mut self, cx: &Context, log: &Leader<'_>) {
        let floor = self.0.unwrap_or_else(|| log.latest_time_of_members(cx));
        // An accepted jump back must not leave every object ahead, and new ones too.
        let was_set_back = floor > cx.now.wall + MAX_STEERING;
        self.0 = Some(if was_set_back { cx.now.wall } else { floor.max(cx.now.wall) });
    }

    pub fn get(&self) -> Timestamp {
        self.0.unwrap_or_default()
    }
}
