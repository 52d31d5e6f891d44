//! What one shard's leader says to another's.
//!
//! A [`ChannelRecord`] waits in its sender's rows, so it is part of the disk format. On the wire
//! it is only bytes, in an [`OwnerMessage`].

mod mail;
mod migration;

use roost_types::ids::ObjectKey;
use roost_types::request::Location;
pub use roost_types::request::{FailedOrder, ObjectPage, PageNumber};
use roost_types::time::Timestamp;
pub use roost_types::wire::objects::{Epoch, OwnerMessage, OwnerPayload};
pub use roost_types::wire::residents::{DirectoryMessage, LocationChange};
use serde::{Deserialize, Serialize};

pub use self::mail::{EffectTicket, Mail, MailContents, MailItem, MailSender};
pub use self::migration::{
    Attempt, ChunkAck, Handoff, Invitation, MigrationChunk, MoveReason, SlotTransfer, StoredChunks,
    TransferId,
};
use crate::placement::Tally;
use crate::rows::{FileId, Floor};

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
    /// The records that follow may come from turns under this deploy. From wire version 6 on.
    Deploy(roost_api::runtime::DeployNumber),
    /// Slots of one group that have no rows. Only for a wide shard, and so from wire version 6 on.
    UnusedSlots {
        group: u64,
        spreads: bytes::Bytes,
        floor: Floor,
        horizon: Timestamp,
    },
    /// What the `Arrive` or `Resume` that follows relies on. From wire version 7 on.
    Copied(ObjectKey, StoredChunks),
}
