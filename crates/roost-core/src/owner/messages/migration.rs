//! The messages that move an object, or a slot of the directory, to another shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::Slot;
use crate::copier::{Pass, row_cost};
use crate::ids::{ChannelSeq, MoveNumber, ObjectKey, SiteId};
use crate::owner::rows::{Floor, Header};
use crate::placement::Evidence;
use crate::request::{Answer, AttemptId};
use crate::storage::Patch;
use crate::time::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MoveReason {
    Birth,
    Demand(Evidence),
    /// A person asked for it.
    Order,
    /// Its node had too much to do.
    Overload,
    /// Another node of its site has its lane.
    Rebalance,
}

/// Of two transfers of one object to one shard, the later has the higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId {
    pub move_number: MoveNumber,
    pub invitation: ChannelSeq,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub object: ObjectKey,
    pub move_number: MoveNumber,
    pub confined_to: Vec<SiteId>,
    pub reason: MoveReason,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChunkAck {
    /// This many chunks are committed.
    Stored {
        count: u32,
        /// A chunk of this pass came out of turn, and was dropped.
        missed: Option<Pass>,
    },
    Refused,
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

/// Some of an object's rows, and attempts that were made on it.
///
/// It never holds the header, which would make the object live where it arrives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MigrationChunk {
    pub patch: Patch,
    pub attempts: Vec<Attempt>,
}

impl MigrationChunk {
    pub fn bytes(&self) -> usize {
        let rows = self.patch.rows.iter().map(|(key, value)| row_cost(key, value.as_ref()));
        rows.chain(self.attempts.iter().map(Attempt::bytes)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.patch.cleared.is_empty() && self.patch.rows.is_empty() && self.attempts.is_empty()
    }

    /// Takes out about `budget` bytes. Cleared prefixes go first, or they would drop later rows.
    pub fn split_off(&mut self, budget: usize) -> Self {
        let mut part = Self::default();
        part.patch.cleared = std::mem::take(&mut self.patch.cleared);
        let mut bytes = 0;
        while bytes < budget {
            if let Some((key, value)) = self.patch.rows.pop_first() {
                bytes += row_cost(&key, value.as_ref());
                part.patch.rows.insert(key, value);
            } else if let Some(attempt) = self.attempts.pop() {
                bytes += attempt.bytes();
                part.attempts.push(attempt);
            } else {
                break;
            }
        }
        part
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The hash of the object's key. It only groups attempts, whose ids are unique anyway.
    pub object: u64,
    pub id: AttemptId,
    pub answer: Answer,
}

impl Attempt {
    pub fn bytes(&self) -> usize {
        48 + self.answer.result.as_ref().map_or(0, Bytes::len)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotTransfer {
    pub slot: Slot,
    pub floor: Floor,
    pub entries: Vec<(Bytes, Bytes)>,
    pub horizon: Timestamp,
}
