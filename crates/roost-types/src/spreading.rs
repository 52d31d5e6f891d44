//! Where the load on a node and its neighbours says that its shards should be led.
//!
//! It only chooses among members that could lead anyway, so safety does not depend on it.

use crate::ids::{NodeId, ShardId};

/// The lists are empty unless a node nearby has lately been full.
#[derive(Clone, Debug, Default)]
pub struct Spreading {
    /// The one shard that should go now, with each node that could take it.
    pub takers: Vec<(ShardId, NodeId)>,
    /// Shards, each with a node that it would fill again.
    pub barred: Vec<(ShardId, NodeId)>,
    /// Nodes that are strained, or have only just given a shard away.
    pub full: Vec<NodeId>,
    /// This node's machine is slow beside its neighbours', so all its shards should go.
    pub is_slow: bool,
}

impl Spreading {
    pub fn should_take(&self, shard: ShardId, node: NodeId) -> bool {
        self.takers.contains(&(shard, node))
    }

    pub fn has_room(&self, shard: ShardId, node: NodeId) -> bool {
        !self.barred.contains(&(shard, node))
    }

    /// Whether the node could lead the shard out of turn, and would not have to give it away again.
    pub fn has_spare_room(&self, shard: ShardId, node: NodeId) -> bool {
        self.has_room(shard, node) && !self.full.contains(&node)
    }
}
