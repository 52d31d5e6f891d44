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

/// Counts the times that a stream has been rewound. Each piece carries it and each report of a gap
/// echoes it, so the many reports of one gap rewind the stream only once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(pub u32);
