//! Hands a wide shard the slots that have never had a row, a group at a time.
//!
//! They are most slots of a young cluster. One by one, each would leave a row at both ends for good.

use bytes::Bytes;
use roost_types::background::{Job, ROW_COST};
use roost_types::cluster::Slot;
use roost_types::ids::ShardId;

use super::slots::count_slots;
use crate::channel::Channels;
use crate::dedup::Attempts;
use crate::messages::ChannelRecord;
use crate::object::{Life, Objects};
use crate::rows::{Floor, RowsExt, SlotState, UNUSED_SLOTS, UnusedSlots, row, slot_space};
use crate::txn::Txn;

/// A slot that has had a row anywhere has a header from then on, so no other shard has one of this.
pub fn is_unused(txn: &Txn<'_>, slot: Slot) -> bool {
    slot.is_plain()
        && txn.space(&slot_space(slot)).under(b"", None, 1).is_empty()
        && txn.holds_slot(slot)
}

/// Sends all that are in the slot's group. Returns how many slots it has read.
pub fn send_unused_slots(
    txn: &mut Txn<'_>,
    channels: &mut Channels,
    attempts: &Attempts,
    objects: &Objects,
    (Slot { group, .. }, target): (Slot, ShardId),
) -> usize {
    let mut slots = Vec::from_iter(Slot::in_group(group).filter(|&it| is_unused(txn, it)));
    let read = slots.len();
    let passed = read + objects.len();
    txn.cx.scheduler.charge(Job::Reviews, txn.cx.now.instant, ROW_COST * passed as u32);
    // An unborn instance may be registered only by the shard that holds its slot.
    for unborn in objects.iter().filter(|it| it.life == Life::Unborn) {
        let its_slot = Slot::of(&unborn.key);
        if its_slot.group == group {
            slots.retain(|&slot| slot != its_slot);
        }
    }
    if !slots.is_empty() {
        let spreads = Bytes::from_iter(slots.iter().map(|slot| slot.spread));
        // They may have come from several shards.
        let floors = slots.iter().filter_map(|&slot| txn.floor(slot).ok());
        let (floor, horizon) =
            (floors.fold(Floor::default(), Floor::above_both), attempts.horizon());
        let record = ChannelRecord::UnusedSlots { group, spreads: spreads.clone(), floor, horizon };
        let via = channels.send_record(txn, target, &record);
        count_slots(txn, spreads.len(), |traffic| &mut traffic.sent);
        note(txn, group, UnusedSlots { spreads, state: SlotState::Left(target, via) });
    }
    read
}

pub fn on_unused_slots(txn: &mut Txn<'_>, group: u64, spreads: Bytes, floor: Floor) {
    count_slots(txn, spreads.len(), |traffic| &mut traffic.received);
    note(txn, group, UnusedSlots { spreads, state: SlotState::Held(floor) });
}

fn note(txn: &mut Txn<'_>, group: u64, slots: UnusedSlots) {
    let mut moved = UnusedSlots::of_group(&txn.space(&UNUSED_SLOTS), group);
    moved.push(slots);
    txn.put(&UNUSED_SLOTS, row(&[&group.to_be_bytes()]), &moved);
}
