//! Cuts every shard's log so that the parts before the cuts are a state of the whole cluster.
//!
//! A shard has an epoch, which its letters carry. It is cut before the entry that raises the epoch,
//! and a letter from a later epoch raises it before the letter is acted on. So nothing that was sent
//! or acknowledged after one shard's cut shows before another's, whatever the clocks say. Nothing
//! waits for a cut.
//!
//! Clients carry causes too, and no epoch. So a cut is planned for one time in every shard, and a
//! client can have a write in it, and an earlier one not, only within the error of the clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::owner::layout::{CUTS, Edit, Typed, number};
use crate::shard::Leader;
use crate::storage::{PINS, Patch, ShardView};
use crate::time::{Instant, Now, Timestamp};

/// A cut that nobody has asked for in this time is released, since its export has died.
pub const CUT_LIFETIME: Duration = Duration::from_mins(5);

/// Each holds memory on every member. One more releases the oldest.
const MAX_CUTS: usize = 8;

/// Names a cut. Each export draws its own, above every shard's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The name of the view that the shard's members keep of the cut.
    pub fn pin(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_be_bytes())
    }
}

/// The row of [`CUTS`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Schedule {
    /// Never falls.
    pub epoch: Epoch,
    /// All above `epoch`.
    pub planned: BTreeMap<Epoch, Timestamp>,
}

impl Schedule {
    pub fn of(shard: &ShardView) -> Self {
        shard.space(&CUTS).read(b"").unwrap_or_default()
    }
}

/// A leader's copy of its shard's schedule and pins, with uncommitted changes.
#[derive(Default)]
pub(in crate::owner) struct Cuts {
    schedule: Schedule,
    /// With when this leader was last asked for each. None is above the schedule's epoch.
    pinned: BTreeMap<Epoch, Instant>,
}

impl Cuts {
    pub fn load(log: &Leader<'_>, now: Instant) -> Self {
        let pins = log.space(&PINS).under(b"", None, usize::MAX);
        Self {
            schedule: log.space(&CUTS).read(b"").unwrap_or_default(),
            pinned: pins.iter().map(|(pin, _)| (Epoch(number(pin)), now)).collect(),
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.schedule.epoch
    }

    pub fn plan(&mut self, log: &mut Leader<'_>, epoch: Epoch, at: Timestamp) {
        if epoch > self.epoch() && self.schedule.planned.insert(epoch, at).is_none() {
            self.save(log);
        }
    }

    /// Cuts before the open entry, unless the shard has passed `epoch`. The planned cuts that this
    /// overtakes are made in the same place.
    pub fn take(&mut self, log: &mut Leader<'_>, epoch: Epoch, now: Instant) {
        if epoch <= self.epoch() {
            self.pinned.entry(epoch).and_modify(|asked| *asked = now);
            return;
        }
        let overtaken = self.schedule.planned.extract_if(..=epoch, |_, _| true);
        for epoch in overtaken.map(|(epoch, _)| epoch).chain([epoch]) {
            self.pinned.insert(epoch, now);
            log.write(&PINS, Patch::default().with(epoch.pin(), &()));
        }
        self.schedule.epoch = epoch;
        self.save(log);
    }

    pub fn release(&mut self, log: &mut Leader<'_>, epoch: Epoch) {
        if self.pinned.remove(&epoch).is_some() {
            log.write(&PINS, Patch::default().remove(epoch.pin()));
        }
    }

    /// The latest planned cut whose time has come.
    pub fn due(&self, now: Now) -> Option<Epoch> {
        self.schedule.planned.iter().rfind(|(_, at)| **at <= now.wall).map(|(epoch, _)| *epoch)
    }

    pub fn release_abandoned(&mut self, log: &mut Leader<'_>, now: Instant) {
        while let Some((&epoch, _)) = (self.pinned.iter())
            .find(|(_, asked)| self.pinned.len() > MAX_CUTS || now - **asked >= CUT_LIFETIME)
        {
            self.release(log, epoch);
        }
    }

    fn save(&self, log: &mut Leader<'_>) {
        log.write(&CUTS, Patch::default().with(Bytes::new(), &self.schedule));
    }
}
