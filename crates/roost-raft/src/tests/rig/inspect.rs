//! What a test can see of the shards.

use std::collections::BTreeSet;

use roost_types::ids::ShardId;

use super::{Process, Rig, SHARD};
use crate::{ShardStatus, Status};

impl Process {
    pub fn status(&self) -> Status {
        self.shards.status(&self.cx)
    }
}

impl Rig {
    pub fn leader_of(&self, shard: ShardId) -> Option<u32> {
        self.nodes().find(|&node| self.holds_lease(node, shard))
    }

    pub fn leader(&self) -> Option<u32> {
        self.leader_of(SHARD)
    }

    pub fn has_leader(&self) -> bool {
        self.leader().is_some()
    }

    pub fn all_shards_serve(&self) -> bool {
        self.map.shard_ids().all(|shard| self.leader_of(shard).is_some())
    }

    pub fn holds_lease(&self, node: u32, shard: ShardId) -> bool {
        self.process(node).is_some_and(|it| it.shards.holds_lease(shard, self.clock(node)))
    }

    /// `None` unless the node is running and a member.
    pub fn status(&self, node: u32) -> Option<ShardStatus> {
        self.process(node)?.status().shards.into_iter().find(|status| status.shard == SHARD)
    }

    /// According to the leader, and empty without one.
    pub fn members(&self) -> BTreeSet<u32> {
        let status = self.leader().and_then(|leader| self.status(leader));
        status.iter().flat_map(|status| &status.members).map(|node| node.0).collect()
    }

    pub fn is_confirmed(&self, node: u32) -> bool {
        self.process(node).is_some_and(|it| it.shards.is_confirmed(&it.cx))
    }

    pub fn is_healthy(&self, node: u32) -> bool {
        self.process(node).is_some_and(|it| it.shards.healthy(&it.cx))
    }

    pub fn anchors_lead(&self) -> bool {
        self.map.shard_ids().all(|shard| self.holds_lease(self.map.shard(shard).anchor.0, shard))
    }

    pub fn is_well(&self) -> bool {
        self.nodes().all(|node| self.is_healthy(node)) && self.anchors_lead()
    }

    pub fn elections(&self) -> u64 {
        self.nodes().filter_map(|node| self.process(node)).map(|it| it.cx.counters.elections).sum()
    }

    pub(super) fn describe(&self) -> String {
        let mut lines = String::new();
        for process in self.nodes().filter_map(|node| self.process(node)) {
            for status in process.status().shards {
                if status.shard == SHARD || (status.advice.is_some() && lines.len() < 8000) {
                    lines += &format!("{}: {status:?}\n", process.cx.me);
                }
            }
        }
        lines
    }
}
