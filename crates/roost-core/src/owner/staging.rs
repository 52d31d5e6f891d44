//! The target's side of a move: keeps the chunks until the object comes, or its source aborts.
//!
//! Chunks go straight into the object's space, so the arrival copies nothing. Without a header the
//! rows are no object, and nothing reads them.

use serde::{Deserialize, Serialize};

use super::cargo::Cargo;
use super::header::{Header, HeaderRow, Presence};
use super::layout::{Edit, HEADER_ROW, STAGING_ROW};
use super::letters::Body;
use super::moves::Reason;
use super::output_gate::Held;
use super::tenure::Owner;
use crate::copier::Pass;
use crate::ids::{ChannelSeq, MoveNumber, ObjectKey, ShardId, SiteId};
use crate::request::Via;
use crate::storage::{Patch, Space};

/// Of two transfers of one object to one shard, the later has the higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TransferId {
    pub move_number: MoveNumber,
    pub invitation: ChannelSeq,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Invitation {
    pub object: ObjectKey,
    pub move_number: MoveNumber,
    pub confined_to: Vec<SiteId>,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Progress {
    /// This many chunks are committed.
    Stored {
        count: u32,
        /// A chunk of this pass came out of turn, and was dropped.
        missed: Option<Pass>,
    },
    Refused,
}

#[derive(Serialize, Deserialize)]
struct Staging {
    transfer: TransferId,
    stored: u32,
    confined_to: Vec<SiteId>,
}

impl Owner<'_> {
    /// To refuse is to do nothing: the first chunk then finds no place.
    pub fn on_invitation(&mut self, via: Via, invitation: Invitation) {
        let Invitation { object: key, move_number, confined_to, .. } = invitation;
        let transfer = TransferId { move_number, invitation: via.seq };
        let space = Space::from(&key);
        // An invitation can be long delayed, and come after a later one or the object itself.
        let is_here = self.tenure.objects.get(&key).is_some()
            || matches!(Presence::of(&self.log.space(&space)), Presence::Here(_));
        let is_stale =
            is_here || self.staging(&key).is_some_and(|staging| staging.transfer > transfer);
        if is_stale || !self.lies_within(&confined_to) {
            return;
        }
        self.discard_staged_copy(&key);
        self.count_confinement(&confined_to, 1);
        self.put(&space, STAGING_ROW.into(), &Staging { transfer, stored: 0, confined_to });
    }

    pub fn on_chunk(
        &mut self,
        from: ShardId,
        key: ObjectKey,
        transfer: TransferId,
        (number, pass): (u32, Pass),
        cargo: Cargo,
    ) {
        let space = Space::from(&key);
        let progress = match self.staging(&key).filter(|staging| staging.transfer == transfer) {
            // The log is spared. A later chunk will show the gap.
            Some(_) if !self.log.has_room() => return,
            Some(mut staging) => {
                if number == staging.stored {
                    staging.stored += 1;
                    self.unload(&key, cargo);
                    self.put(&space, STAGING_ROW.into(), &staging);
                }
                let missed = (number > staging.stored).then_some(pass);
                Progress::Stored { count: staging.stored, missed }
            }
            None => Progress::Refused,
        };
        let letter = self.letter(Body::Progress { object: key, transfer, progress });
        self.tenure.output.hold(self.log.last_write(&space), Held::Letter(from, letter));
    }

    /// A new leader of the source goes on from the rows that are here, under the id of this record.
    pub fn on_resume(&mut self, via: Via, key: &ObjectKey, old: TransferId) {
        if let Some(staging) = self.staging(key).filter(|staging| staging.transfer == old) {
            let transfer = TransferId { invitation: via.seq, ..old };
            self.put(&key.into(), STAGING_ROW.into(), &Staging { transfer, stored: 0, ..staging });
        }
    }

    pub fn on_abort(&mut self, key: &ObjectKey, transfer: TransferId) {
        if self.staging(key).is_some_and(|staging| staging.transfer == transfer) {
            self.discard_staged_copy(key);
        }
    }

    pub fn accept_staged_copy(&mut self, key: &ObjectKey, transfer: TransferId) {
        let staging = self.staging(key).filter(|staging| staging.transfer == transfer);
        let staging = staging.expect("a copy is kept until its source aborts or sends another");
        self.count_confinement(&staging.confined_to, -1);
        self.remove(&key.into(), STAGING_ROW.into());
    }

    pub fn discard_staged_copy(&mut self, key: &ObjectKey) {
        let Some(staging) = self.staging(key) else { return };
        self.count_confinement(&staging.confined_to, -1);
        let space = Space::from(key);
        let mut patch = Patch::clearing(b"");
        if let Presence::Left(pointer) = Presence::of(&self.log.space(&space)) {
            patch = patch.with(HEADER_ROW.into(), &HeaderRow::<Header>::Left(pointer));
        }
        self.log.write(&space, patch);
    }

    fn staging(&self, key: &ObjectKey) -> Option<Staging> {
        self.read(&key.into(), STAGING_ROW)
    }
}
