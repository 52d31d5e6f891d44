//! What messages of several layers have in common.

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, ShardId};

/// A link sends its queues in this order, and sheds from the last first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Lease,
    Request,
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Address {
    Node(NodeId),
    /// Whichever node leads the shard.
    Shard(ShardId),
}

/// Counts the times that a stream has gone back. A piece carries it and a report of a gap echoes
/// it, so that the many reports of one gap send the stream back once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(pub u32);
