//! What one shard's leader says to another's.
//!
//! A [`ChannelRecord`] waits in its sender's rows, so it is also part of the disk format.

mod mail;
mod migration;
mod orders;
mod residents;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::mail::{EffectTicket, Mail, MailContents, MailItem, MailSender};
pub use self::migration::{
    Attempt, ChunkAck, Handoff, Invitation, MigrationChunk, MoveReason, SlotTransfer, TransferId,
};
pub use self::orders::{FailedOrder, Page, PageNumber};
pub use self::residents::{Change, ResidentsLetter};
use crate::copier::Pass;
use crate::ids::{ChannelSeq, ObjectKey, ShardId};
use crate::io::Priority;
use crate::owner::rows::{FileId, Floor};
use crate::placement::Tally;
use crate::request::Location;
use crate::time::Timestamp;

/// Names a cut. Each export draws its own, above every shard's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The name of the view that the shard's members keep of the cut.
    pub fn pin(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_be_bytes())
    }
}

/// May be lost, repeated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardLetter {
    pub(crate) from: ShardId,
    /// At least that of every entry of the sender that the message speaks of.
    pub(crate) epoch: Epoch,
    pub(crate) body: OwnerPayload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerPayload {
    /// Encoded [`ChannelRecord`]s with consecutive numbers.
    Records {
        first: ChannelSeq,
        records: Vec<Bytes>,
    },
    /// Every record up to this one is committed at the receiver.
    Received(ChannelSeq),
    /// Bulk data goes beside the channel, so that it holds no record up.
    Chunk {
        object: ObjectKey,
        transfer: TransferId,
        number: u32,
        pass: Pass,
        chunk: MigrationChunk,
    },
    Progress {
        object: ObjectKey,
        transfer: TransferId,
        progress: ChunkAck,
    },
}

impl ShardLetter {
    pub fn priority(&self) -> Priority {
        match self.body {
            OwnerPayload::Chunk { .. } => Priority::Bulk,
            OwnerPayload::Records { .. }
            | OwnerPayload::Received(_)
            | OwnerPayload::Progress { .. } => Priority::Request,
        }
    }
}

/// What the channel carries: acted on exactly once, in the order sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelRecord {
    /// Chunks of an object will follow.
    Invite(Invitation),
    /// The object will not come after all.
    Abort {
        object: ObjectKey,
        transfer: TransferId,
    },
    /// The object itself: whoever has this record has the object.
    Arrive(Box<Handoff>),
    /// For the registrar: the object has moved.
    Located {
        object: ObjectKey,
        location: Location,
    },
    /// [`Self::Retire`] as disk format 1 has it.
    PlainRetire {
        object: ObjectKey,
        floor: Floor,
        horizon: Timestamp,
    },
    Slot(SlotTransfer),
    Mail(Mail),
    /// Its acknowledgement shows that the shard can commit.
    Probe,
    /// The chunks of this transfer stay, and more follow under the id of this record.
    Resume {
        object: ObjectKey,
        transfer: TransferId,
    },
    /// For the registrar: the object has retired.
    Retire {
        object: ObjectKey,
        floor: Floor,
        horizon: Timestamp,
        receipts: Vec<FileId>,
    },
    /// Where the requests came from, of an object that has just arrived.
    Demand {
        object: ObjectKey,
        history: Tally,
    },
}
