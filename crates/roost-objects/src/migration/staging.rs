//! The target's side of a move: keeps the chunks until the object comes, or its source aborts.
//!
//! Chunks go straight into the object's space, so the arrival copies nothing. Without a header the
//! rows are not an object, and nothing reads them.

use roost_storage::copier::Pass;
use roost_storage::{Patch, Space};
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::Via;
use serde::{Deserialize, Serialize};

use super::Migrations;
use super::confinement::{count_confinement, lies_within};
use crate::channel::passwords;
use crate::gates::HeldOutput;
use crate::messages::{
    ChunkAck, Handoff, Invitation, MigrationChunk, OwnerPayload, StoredChunks, TransferId,
};
use crate::rows::{HEADER_ROW, Header, HeaderRow, PatchExt, Presence, STAGING_ROW};

#[derive(Serialize, Deserialize)]
struct StagedCopy {
    transfer: TransferId,
    stored: u32,
    confined_to: Vec<SiteId>,
}

impl Migrations<'_, '_> {
    /// A refusal needs no message: the first chunk finds no staged copy, and is answered with one.
    pub fn on_invitation(&mut self, via: Via, invitation: Invitation, is_in_memory: bool) {
        let Invitation { object: key, move_number, confined_to, .. } = invitation;
        let transfer = TransferId { move_number, invitation: via.seq };
        let space = Space::from(&key);
        // An invitation can be long delayed, and come after a later one or the object itself.
        let is_here =
            is_in_memory || matches!(Presence::of(&self.txn.space(&space)), Presence::Here(_));
        let is_stale =
            is_here || self.staging(&key).is_some_and(|staging| staging.transfer > transfer);
        let has_room = key.tenant().starts_with('_') || self.txn.log().may_grow(self.txn.cx);
        if is_stale || !has_room || !lies_within(self.txn, &confined_to) {
            return;
        }
        self.discard_staged_copy(&key);
        count_confinement(self.txn, &confined_to, 1);
        self.txn.put(&space, STAGING_ROW.into(), &StagedCopy { transfer, stored: 0, confined_to });
    }

    pub fn on_chunk(
        &mut self,
        from: ShardId,
        key: ObjectKey,
        transfer: TransferId,
        (number, pass): (u32, Pass),
        chunk: MigrationChunk,
    ) {
        let space = Space::from(&key);
        let progress = match self.staging(&key).filter(|staging| staging.transfer == transfer) {
            // The log is full, so the chunk is dropped. A later one will show the gap.
            Some(_) if !self.txn.log().has_room() => return,
            Some(mut staging) => {
                if number == staging.stored {
                    staging.stored += 1;
                    self.store_chunk(&key, chunk);
                    self.txn.put(&space, STAGING_ROW.into(), &staging);
                }
                let missed = (number > staging.stored).then_some(pass);
                ChunkAck::Stored { count: staging.stored, missed }
            }
            None => ChunkAck::Refused,
        };
        let body = OwnerPayload::Progress { object: key, transfer, progress };
        let progress = HeldOutput::Message(from, passwords::attach(self.txn, from, body).into());
        self.output.hold(self.txn.last_write(&space), progress);
    }

    /// A new leader of the source goes on from the rows that are here, under the id of this record.
    pub fn on_resume(&mut self, via: Via, key: &ObjectKey, old: TransferId) {
        if let Some(staging) = self.staging(key).filter(|staging| staging.transfer == old) {
            let transfer = TransferId { invitation: via.seq, ..old };
            self.txn.put(
                &key.into(),
                STAGING_ROW.into(),
                &StagedCopy { transfer, stored: 0, ..staging },
            );
        }
    }

    pub fn on_abort(&mut self, key: &ObjectKey, transfer: TransferId) {
        if self.staging(key).is_some_and(|staging| staging.transfer == transfer) {
            self.discard_staged_copy(key);
        }
    }

    pub fn has_forgotten(&self, key: &ObjectKey, chunks: StoredChunks) -> bool {
        self.staging(key)
            .is_some_and(|it| it.transfer == chunks.transfer && it.stored < chunks.count)
    }

    /// Whether the rows that were copied ahead of the object are here, if any were.
    pub fn has_rows_for(&self, Handoff { object, transfer, .. }: &Handoff) -> bool {
        transfer.is_none() || self.staging(object).map(|staging| staging.transfer) == *transfer
    }

    pub(super) fn accept_staged_copy(&mut self, key: &ObjectKey, transfer: TransferId) {
        let staging = self.staging(key).filter(|staging| staging.transfer == transfer);
        let staging = staging.expect("a copy is kept until its source aborts or sends another");
        count_confinement(self.txn, &staging.confined_to, -1);
        self.txn.remove(&key.into(), STAGING_ROW.into());
    }

    pub fn discard_staged_copy(&mut self, key: &ObjectKey) {
        let Some(staging) = self.staging(key) else { return };
        self.linger(key, &staging.confined_to, None);
        count_confinement(self.txn, &staging.confined_to, -1);
        let space = Space::from(key);
        let mut patch = Patch::clearing(b"");
        if let Presence::Left(pointer) = Presence::of(&self.txn.space(&space)) {
            patch = patch.with(HEADER_ROW.into(), &HeaderRow::<Header>::Left(pointer));
        }
        self.txn.write(&space, patch);
    }

    fn staging(&self, key: &ObjectKey) -> Option<StagedCopy> {
        self.txn.read(&key.into(), STAGING_ROW)
    }
}
