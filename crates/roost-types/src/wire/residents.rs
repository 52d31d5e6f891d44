//! What a shard tells other nodes of the objects that it has.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{MoveNumber, NodeId, ShardId, SiteId};

/// Objects are named by their [hashes](crate::ids::ObjectKey::stable_hash). Any of these may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// To a member of the shard: which objects follow `after`?
    Ask {
        shard: ShardId,
        after: Option<u64>,
        asker: NodeId,
        /// Leave out those that the asker does not hold for its region.
        only_held: bool,
    },
    Page {
        shard: ShardId,
        after: Option<u64>,
        objects: Vec<u64>,
        more_after: Option<u64>,
    },
    /// From a leader to a neighbour.
    Bulletin(Vec<LocationChange>),
    /// From a leader to its own router: for every region, or only for the one with this centre.
    Publish {
        change: LocationChange,
        region: Option<SiteId>,
    },
    /// From a leader to a region's distributor.
    ToRegion(Vec<LocationChange>),
    /// From a distributor.
    ToHolder(Vec<LocationChange>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocationChange {
    pub object: u64,
    pub shard: ShardId,
    /// The move that brought it to the shard, or `None` if it has retired from there.
    pub arrived_by: Option<MoveNumber>,
}

impl DirectoryMessage {
    /// How long it may wait for a packet to ride on. Snapshot streams go the same ways this often.
    pub fn max_delay(&self) -> Duration {
        match self {
            Self::ToRegion(_) => Duration::from_millis(750),
            Self::ToHolder(_) => Duration::from_millis(250),
            _ => Duration::ZERO,
        }
    }
}
