//! Where the load on a node and its neighbours says that its shards should be led.
//!
//! It only chooses among members that could lead anyway, so safety does not depend on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::ids::{NodeId, ShardId};

/// The lists are empty unless a node nearby has lately been full.
#[derive(Clone, Debug, Default)]
pub struct Spreading {
    /// The one shard that should go now, with each node that could take it.
    pub takers: Vec<(ShardId, NodeId)>,
    /// Shards, each with a node that it would fill again.
    pub barred: Vec<(ShardId, NodeId)>,
    /// Nodes that are strained, and may be about to give a shard away.
    pub full: Vec<NodeId>,
    /// This node's machine is slow beside its neighbours', so all its shards should go.
    pub is_slow: bool,
    pub heats: Arc<Heats>,
}

/// Where the hot objects nearby are led, in shares of a thread.
#[derive(Debug, Default)]
pub struct Heats {
    /// Leaves out those with less than one hot object's.
    pub of_nodes: BTreeMap<NodeId, f32>,
    /// A hot shard that this node leads for another, and the most heat that its next leader may have for
    /// that to even the two out. Only one is offered at a time, or all would go to the same node.
    pub offered: Option<(ShardId, f32)>,
}

impl Heats {
    pub fn of(&self, node: NodeId) -> f32 {
        self.of_nodes.get(&node).copied().unwrap_or_default()
    }

    /// The most heat that the shard's next leader may have, if it is on offer.
    pub fn offer_of(&self, shard: ShardId) -> Option<f32> {
        self.offered.filter(|it| it.0 == shard).map(|it| it.1)
    }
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
