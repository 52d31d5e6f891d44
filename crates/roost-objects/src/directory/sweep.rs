//! Finds the slots that a shard should hand to a wide one or to the site that they name,
//! so that none waits until it is used.
//!
//! Nothing of it is stored: a new leader goes over them all once more.

use std::ops::Bound;
use std::time::Duration;

use roost_storage::Space;
use roost_types::cluster::Slot;
use roost_types::time::Instant;

use crate::rows::{BEFORE_SLOTS, slot_of_space};
use crate::txn::Txn;

/// Between two passes, of which the first found slots that may have been unable to leave.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SlotSweep {
    /// The map's count of layout changes at the start of a pass that found nothing.
    clean_for: usize,
    pass: Option<SweepPass>,
    rests_until: Instant,
}

struct SweepPass {
    layout: usize,
    /// It may hold these without any row.
    rowless: std::vec::IntoIter<Slot>,
    after: Space,
    is_clean: bool,
}

impl SlotSweep {
    /// The next slot that may be here. The caller says if it [has to go](Self::on_stray).
    pub fn next(&mut self, txn: &Txn<'_>) -> Option<Slot> {
        let (map, now) = (&txn.cx.map, txn.cx.now.instant);
        if self.pass.is_none() {
            if now < self.rests_until {
                return None;
            }
            self.rests_until = now + REST;
            let layout = map.layout_changes();
            if layout == self.clean_for {
                return None;
            }
            let mut rowless = map.added_sites_slots_founded_in(txn.shard);
            if map.late_wide_registrars() > 0 && !map.is_newest_wide(txn.shard) {
                rowless.extend(map.plain_slots_to_hand_on(txn.shard));
            }
            self.pass = Some(SweepPass {
                layout,
                rowless: rowless.into_iter(),
                after: BEFORE_SLOTS.clone(),
                is_clean: true,
            });
        }
        let pass = self.pass.as_mut()?;
        let slot = pass.rowless.next().or_else(|| {
            pass.after = txn.log().next_committed_space(Bound::Excluded(&pass.after))?;
            slot_of_space(&pass.after)
        });
        if slot.is_none() {
            self.clean_for = if pass.is_clean { pass.layout } else { 0 };
            (self.pass, self.rests_until) = (None, now + REST);
        }
        slot
    }

    /// Calls for another pass.
    pub fn on_stray(&mut self) {
        self.clean_for = 0;
        self.pass.iter_mut().for_each(|pass| pass.is_clean = false);
    }
}
