//! The messages that move an object, or a slot of the directory, to another shard.

use bytes::Bytes;
use roost_types::cluster::Slot;
use roost_types::ids::{MoveNumber, ObjectKey, SiteId};
use roost_types::time::Timestamp;
pub use roost_types::wire::objects::{Attempt, ChunkAck, MigrationChunk, TransferId};
use serde::{Deserialize, Serialize};

use crate::placement::Evidence;
use crate::rows::{Floor, Header};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MoveReason {
    Birth,
    Demand(Evidence),
    /// A person asked for it.
    Order,
    /// It shared its shard or its node with other hot objects.
    Overload,
    /// Another node of its site has its lane.
    Rebalance,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub object: ObjectKey,
    pub move_number: MoveNumber,
    pub confined_to: Vec<SiteId>,
    pub reason: MoveReason,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handoff {
    pub object: ObjectKey,
    pub header: Header,
    /// The staged copy that `chunk` completes. Without one, `chunk` is the whole object.
    pub transfer: Option<TransferId>,
    pub chunk: MigrationChunk,
    pub horizon: Timestamp,
    pub reason: MoveReason,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotTransfer {
    pub slot: Slot,
    pub floor: Floor,
    pub entries: Vec<(Bytes, Bytes)>,
    pub horizon: Timestamp,
}

/// How many chunks the target has said that it has committed. They go beside the channel, so an audit
/// does not show that it has forgotten some.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredChunks {
    pub transfer: TransferId,
    pub count: u32,
}
