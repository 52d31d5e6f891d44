//! What one shard's leader says to another's.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::backup::{Epoch, FileId};
use super::cargo::Cargo;
use super::directory::{Floor, SlotTransfer};
use super::mail::Parcel;
use super::moves::Arrival;
use super::staging::{Invitation, Progress, TransferId};
use super::tenure::Owner;
use crate::bugs::Bug;
use crate::copier::Pass;
use crate::ids::{ChannelSeq, ObjectKey, ShardId};
use crate::io::Priority;
use crate::placement::Tally;
use crate::request::{Location, Via};
use crate::time::Timestamp;

/// May be lost, repeated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardLetter {
    pub(super) from: ShardId,
    /// At least that of every entry of the sender that the letter speaks of.
    pub(super) epoch: Epoch,
    pub(super) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// Encoded [`Record`]s with consecutive numbers.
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
        cargo: Cargo,
    },
    Progress {
        object: ObjectKey,
        transfer: TransferId,
        progress: Progress,
    },
}

impl ShardLetter {
    pub fn priority(&self) -> Priority {
        match self.body {
            Body::Chunk { .. } => Priority::Bulk,
            Body::Records { .. } | Body::Received(_) | Body::Progress { .. } => Priority::Request,
        }
    }
}

/// What the channel carries: acted on exactly once, in the order sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Chunks of an object will follow.
    Invite(Invitation),
    /// The object will not come after all.
    Abort {
        object: ObjectKey,
        transfer: TransferId,
    },
    /// The object itself: whoever has this record has the object.
    Arrive(Box<Arrival>),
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
    Parcel(Parcel),
    /// Its acknowledgement shows that the shard can commit.
    Probe,
    /// The chunks of this transfer stay, and more follow under the id of this record.
    Resume {
        object: ObjectKey,
        transfer: TransferId,
    },
    /// For the registrar: the object is no more.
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

impl Owner<'_> {
    pub fn letter(&self, body: Body) -> ShardLetter {
        ShardLetter { from: self.shard, epoch: self.tenure.cuts.epoch(), body }
    }

    pub fn on_letter(&mut self, ShardLetter { from, epoch, body }: ShardLetter) {
        if epoch > self.tenure.cuts.epoch() && !Bug::UnheededEpoch.is_planted() {
            self.enter_epoch(epoch);
        }
        match body {
            Body::Records { first, records } => self.on_records(from, first, records),
            Body::Received(seq) => self.on_received(from, seq),
            Body::Chunk { object, transfer, number, pass, cargo } => {
                self.on_chunk(from, object, transfer, (number, pass), cargo)
            }
            Body::Progress { object, transfer, progress } => {
                self.on_progress(from, &object, transfer, progress)
            }
        }
    }

    pub fn on_record(&mut self, via: Via, record: Record) {
        match record {
            Record::Invite(invitation) => self.on_invitation(via, invitation),
            Record::Abort { object, transfer } => self.on_abort(&object, transfer),
            Record::Resume { object, transfer } => self.on_resume(via, &object, transfer),
            Record::Arrive(arrival) => self.on_arrival(via.from, *arrival),
            Record::Located { object, location } => self.on_located(object, location),
            Record::PlainRetire { object, floor, horizon } => {
                self.on_retire(object, floor, horizon, Vec::new())
            }
            Record::Retire { object, floor, horizon, receipts } => {
                self.on_retire(object, floor, horizon, receipts)
            }
            Record::Slot(slot) => self.on_slot(slot),
            Record::Parcel(parcel) => self.on_parcel(parcel),
            Record::Demand { object, history } => self.inherit_demand(&object, history),
            Record::Probe => {}
        }
    }
}
