//! Cuts every shard's log so that the parts before the cuts are a state of the whole cluster.
//!
//! A shard has an epoch, which its messages carry. It is cut before the entry that raises the
//! epoch, and a message from a later epoch raises it before the message is acted on. So nothing
//! that was sent or acknowledged after one shard's cut shows before another's, whatever the clocks
//! say.
//!
//! Clients carry causes too, and no epoch. So their writes wait at a [`Barrier`] for the cut.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::{PINS, Patch, ShardView};
use roost_types::time::{Instant, Timestamp};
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
    /// Unused, but part of the row. Releases before 0.2.0 planned each cut for a time.
    planned: BTreeMap<Epoch, Timestamp>,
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

    /// Cuts before the open entry, unless the shard has passed `epoch`.
    pub fn enter_epoch(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        let now = txn.cx.now.instant;
        if epoch <= self.epoch() {
            self.pinned.entry(epoch).and_modify(|asked| *asked = now);
            return;
        }
        self.pinned.insert(epoch, now);
        txn.write(&PINS, Patch::default().with(epoch.pin(), &()));
        self.schedule.epoch = epoch;
        self.barrier.on_cut(epoch);
        self.save(txn);
    }

    pub fn release(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        if self.pinned.remove(&epoch).is_some() {
            txn.write(&PINS, Patch::default().remove(epoch.pin()));
        }
    }

    /// Releases the cuts that are abandoned.
    pub fn review(&mut self, txn: &mut Txn<'_>) {
        let now = txn.cx.now.instant;
        while let Some((&epoch, _)) = (self.pinned.iter())
            .find(|(_, asked)| self.pinned.len() > MAX_CUTS || now - **asked >= CUT_LIFETIME)
        {
            self.release(txn, epoch);
        }
    }

    pub fn validate(&self) {
        assert!(self.pinned.keys().all(|&pinned| pinned <= self.epoch()));
    }

    fn save(&self, txn: &mut Txn<'_>) {
        txn.write(&CUTS, Patch::default().with(Bytes::new(), &self.schedule));
    }
}
