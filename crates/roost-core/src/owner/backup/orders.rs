//! What an export or an import asks of a shard's leader.
//!
//! An order may be lost or repeated. Whoever gives it repeats it until the shard's committed
//! [`Status`] shows that it has been obeyed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::cut::{Cuts, Epoch, Schedule};
use super::floor::version_floor;
use crate::ids::Version;
use crate::owner::layout::{Typed, VERSION_FLOOR, number};
use crate::owner::tenure::Owner;
use crate::storage::{PINS, ShardView};
use crate::time::Timestamp;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Changes nothing.
    Report,
    PlanCut(Epoch, Timestamp),
    /// Makes the cut now if it has yet to be made, and keeps it for another
    /// [`CUT_LIFETIME`](super::CUT_LIFETIME).
    KeepCut(Epoch),
    ReleaseCut(Epoch),
    RaiseFloor(Version),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub epoch: Epoch,
    planned: Vec<Epoch>,
    /// The cuts that can be read.
    pub kept: Vec<Epoch>,
    pub version_floor: Version,
}

impl Status {
    pub fn of(shard: &ShardView) -> Self {
        let Schedule { epoch, planned } = Schedule::of(shard);
        let pins = shard.space(&PINS).under(b"", None, usize::MAX);
        Self {
            epoch,
            planned: planned.into_keys().collect(),
            kept: pins.iter().map(|(pin, _)| Epoch(number(pin))).collect(),
            version_floor: version_floor(&shard.space(&VERSION_FLOOR)),
        }
    }

    /// Whether the order has no more to do. A cut that a later one overtook before it was planned
    /// is then not among those that are kept.
    pub fn has_obeyed(&self, order: Order) -> bool {
        match order {
            Order::Report => true,
            Order::PlanCut(epoch, _) => self.epoch >= epoch || self.planned.contains(&epoch),
            Order::KeepCut(epoch) => self.epoch >= epoch,
            Order::ReleaseCut(epoch) => self.epoch >= epoch && !self.kept.contains(&epoch),
            Order::RaiseFloor(floor) => self.version_floor >= floor,
        }
    }
}

impl Owner<'_> {
    pub(in crate::owner) fn load_backup_state(&mut self) {
        self.tenure.cuts = Cuts::load(&self.log, self.cx.now.instant);
        self.tenure.version_floor = version_floor(&self.log.space(&VERSION_FLOOR));
    }

    pub(in crate::owner) fn on_backup_order(&mut self, order: Order) {
        match order {
            Order::PlanCut(epoch, at) => self.tenure.cuts.plan(&mut self.log, epoch, at),
            Order::KeepCut(epoch) => self.enter_epoch(epoch),
            Order::ReleaseCut(epoch) => {
                // Or else a letter could make the cut later, for nobody.
                self.enter_epoch(epoch);
                self.tenure.cuts.release(&mut self.log, epoch);
            }
            Order::RaiseFloor(floor) if floor > self.tenure.version_floor => {
                self.tenure.version_floor = floor;
                self.put(&VERSION_FLOOR, Bytes::new(), &floor);
            }
            Order::RaiseFloor(_) | Order::Report => {}
        }
    }

    pub(in crate::owner) fn enter_epoch(&mut self, epoch: Epoch) {
        self.tenure.cuts.take(&mut self.log, epoch, self.cx.now.instant);
        // The whole open entry lies after the cut, and letters that speak of it may be held already.
        self.tenure.output.raise_epoch(self.tenure.cuts.epoch());
    }

    /// Comes before every seal, so no entry that is sealed after a cut's time lies before the cut.
    pub(in crate::owner) fn review_cuts(&mut self) {
        if let Some(epoch) = self.tenure.cuts.due(self.cx.now) {
            self.enter_epoch(epoch);
        }
        self.tenure.cuts.release_abandoned(&mut self.log, self.cx.now.instant);
    }
}
