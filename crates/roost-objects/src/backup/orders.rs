//! What an export or an import asks of a shard's leader.
//!
//! An order may be lost or repeated. Whoever gives it repeats it until the shard's committed
//! [`CutStatus`] shows that it has been obeyed.

use std::time::Duration;

use roost_storage::{PINS, ShardView};
use roost_types::ids::Version;
use serde::{Deserialize, Serialize};

use super::barrier::BarrierId;
use super::cut::{CutSchedule, Cuts};
use super::stamps::{ShippingOrder, on_shipping_order};
use crate::messages::Epoch;
use crate::rows::{RowsExt, VERSION_FLOOR, number, version_floor};
use crate::txn::Txn;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Changes nothing.
    Report,
    /// Makes the cut now if it has yet to be made, and keeps it for another
    /// [`CUT_LIFETIME`](super::CUT_LIFETIME).
    KeepCut(Epoch),
    ReleaseCut(Epoch),
    RaiseFloor(Version),
    /// Has new writes wait for that cut, for this long at most.
    RaiseBarrier(Epoch, Duration),
    /// From the node itself, and never from a command.
    #[serde(skip)]
    Shipping(ShippingOrder),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutStatus {
    pub epoch: Epoch,
    /// Always empty. The command of release 0.4.0 requires the member.
    planned: Vec<Epoch>,
    /// The cuts that can be read.
    pub kept: Vec<Epoch>,
    pub version_floor: Version,
    #[serde(default)]
    barriers: Vec<(Epoch, BarrierId)>,
}

impl CutStatus {
    pub(crate) fn of(shard: &ShardView, cuts: &Cuts) -> Self {
        let CutSchedule { epoch, .. } = CutSchedule::of(shard);
        let pins = shard.space(&PINS).under(b"", None, usize::MAX);
        Self {
            epoch,
            planned: Vec::new(),
            kept: pins.iter().map(|(pin, _)| Epoch(number(pin))).collect(),
            version_floor: version_floor(&shard.space(&VERSION_FLOOR)),
            barriers: cuts.barrier.ids(),
        }
    }

    /// Whether the shard keeps the cut, and made it behind the barrier that `raised` shows.
    pub fn has_cut_behind(&self, raised: &Self, epoch: Epoch) -> bool {
        self.kept.contains(&epoch)
            && self.barrier(epoch).is_some_and(|id| raised.barrier(epoch) == Some(id))
    }

    fn barrier(&self, epoch: Epoch) -> Option<BarrierId> {
        self.barriers.iter().find(|(of, _)| *of == epoch).map(|&(_, id)| id)
    }

    /// Whether the order has no more to do. A cut that a later one overtook before it was planned
    /// is then not among those that are kept.
    pub fn has_obeyed(&self, order: &Order) -> bool {
        match *order {
            Order::Report | Order::Shipping(_) => true,
            Order::KeepCut(epoch) => self.epoch >= epoch,
            Order::ReleaseCut(epoch) => self.epoch >= epoch && !self.kept.contains(&epoch),
            Order::RaiseFloor(floor) => self.version_floor >= floor,
            Order::RaiseBarrier(epoch, _) => self.epoch >= epoch || self.barrier(epoch).is_some(),
        }
    }
}

impl Cuts {
    pub(crate) fn on_order(&mut self, txn: &mut Txn<'_>, order: Order) {
        match order {
            Order::KeepCut(epoch) => self.enter_epoch(txn, epoch),
            Order::ReleaseCut(epoch) => {
                // Or else a message could make the cut later, for nobody.
                self.enter_epoch(txn, epoch);
                self.release(txn, epoch);
            }
            Order::Shipping(order) => on_shipping_order(txn, order),
            Order::RaiseFloor(floor) => txn.raise_version_floor(floor),
            Order::RaiseBarrier(epoch, span) if epoch > self.epoch() => {
                let id = BarrierId(txn.cx.random.u64(..));
                self.barrier.raise(epoch, id, txn.cx.now.instant, span);
            }
            Order::RaiseBarrier(..) | Order::Report => {}
        }
    }
}
