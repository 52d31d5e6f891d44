//! Cuts every shard's log so that the parts before the cuts are a state of the whole cluster.
//!
//! A shard has an epoch, which its messages carry. It is cut before the entry that raises the
//! epoch, and a message from a later epoch raises it before the message is acted on. So nothing
//! that was sent or acknowledged after one shard's cut shows before another's, whatever the clocks
//! say.
//!
//! Clients carry causes too, and no epoch. So their writes wait at a [`Barrier`] for the cut. The
//! last release has none, and plans a cut for one time in every shard, which is only as good as the
//! clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::{PINS, Patch, ShardView};
use roost_types::time::{Instant, Now, Timestamp};
use serde::{Deserialize, Serialize};

use super::barrier::Barrier;
use crate::messages::Epoch;
use crate::rows::{CUTS, PatchExt, RowsExt, number};
use crate::txn::Txn;

/// A cut that nobody has asked for in this time is released, since its export has died.
pub const CUT_LIFETIME: Duration = Duration::from_mins(5);

/// Each holds memory on every member. One more releases the oldest.
const MAX_CUTS: usize = 8;

/// The row of [`CUTS`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CutSchedule {
    /// Never falls.
    pub epoch: Epoch,
    /// All above `epoch`.
    pub planned: BTreeMap<Epoch, Timestamp>,
}

impl CutSchedule {
    pub fn of(shard: &ShardView) -> Self {
        shard.space(&CUTS).read(b"").unwrap_or_default()
    }
}

/// A leader's copy of its shard's schedule and pins, with uncommitted changes.
#[derive(Default)]
pub(crate) struct Cuts {
    schedule: CutSchedule,
    /// With when this leader was last asked for each. None is above the schedule's epoch.
    pinned: BTreeMap<Epoch, Instant>,
    pub barrier: Barrier,
}

impl Cuts {
    pub fn load(log: &Leader<'_>, now: Instant) -> Self {
        let pins = log.space(&PINS).under(b"", None, usize::MAX);
        Self {
            schedule: log.space(&CUTS).read(b"").unwrap_or_default(),
            pinned: pins.iter().map(|(pin, _)| (Epoch(number(pin)), now)).collect(),
            barrier: Barrier::default(),
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.schedule.epoch
    }

    pub fn plan(&mut self, txn: &mut Txn<'_>, epoch: Epoch, at: Timestamp) {
        if epoch > self.epoch() && self.schedule.planned.insert(epoch, at).is_none() {
            self.save(txn);
        }
    }

    /// Cuts before the open entry, unless the shard has passed `epoch`. The planned cuts that this
    /// overtakes are made in the same place.
    pub fn enter_epoch(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        let now = txn.cx.now.instant;
        if epoch <= self.epoch() {
            self.pinned.entry(epoch).and_modify(|asked| *asked = now);
            return;
        }
        let overtaken = self.schedule.planned.extract_if(..=epoch, |_, _| true);
        for epoch in overtaken.map(|(epoch, _)| epoch).chain([epoch]) {
            self.pinned.insert(epoch, now);
            txn.write(&PINS, Patch::default().with(epoch.pin(), &()));
        }
        self.schedule.epoch = epoch;
        self.barrier.on_cut(epoch);
        self.save(txn);
    }

    pub fn release(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        if self.pinned.remove(&epoch).is_some() {
            txn.write(&PINS, Patch::default().remove(epoch.pin()));
        }
    }

    /// Makes the planned cuts whose time has come, and releases those that are abandoned. Comes
    /// before every seal, so no entry that is sealed after a cut's time lies before the cut.
    pub fn review(&mut self, txn: &mut Txn<'_>) {
        let Now { wall, instant: now, .. } = txn.cx.now;
        if let Some((&epoch, _)) = self.schedule.planned.iter().rfind(|(_, at)| **at <= wall) {
            self.enter_epoch(txn, epoch);
        }
        while let Some((&epoch, _)) = (self.pinned.iter())
            .find(|(_, asked)| self.pinned.len() > MAX_CUTS || now - **asked >= CUT_LIFETIME)
        {
            self.release(txn, epoch);
        }
    }

    pub fn validate(&self) {
        assert!(self.schedule.planned.keys().all(|&planned| planned > self.epoch()));
        assert!(self.pinned.keys().all(|&pinned| pinned <= self.epoch()));
    }

    fn save(&self, txn: &mut Txn<'_>) {
        txn.write(&CUTS, Patch::default().with(Bytes::new(), &self.schedule));
    }
}
