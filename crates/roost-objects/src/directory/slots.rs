//! Moves slots of the directory to the shard that the map now names as their registrar.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_storage::{Patch, ShardView};
use roost_types::background::{Job, ROW_COST};
use roost_types::cluster::{ClusterMap, Slot};
use roost_types::ids::{ChannelSeq, ShardId};
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use super::sweep::SlotSweep;
use super::unused::{is_unused, send_unused_slots};
use crate::channel::Channels;
use crate::dedup::Attempts;
use crate::messages::{ChannelRecord, SlotTransfer};
use crate::object::{Life, Object, Objects};
use crate::rows::{HEADER_ROW, PatchExt, RowsExt, SLOT_TRAFFIC, SlotState, slot_space};
use crate::txn::Txn;

/// A shard hands over one batch of slots in this time at most.
const SLOT_PACE: Duration = Duration::from_millis(20);

/// A batch ends with the slot that brings it to this many entries. An empty slot counts as 16.
const BATCH_ENTRIES: usize = 1024;
const ENTRIES_PER_SLOT: usize = 16;

/// How many slots a sweep looks at for each batch.
const SWEPT_AT_ONCE: usize = 256;

/// A slot with more entries would not fit one record, so it stays, and costs a hop.
const MAX_ENTRIES_MOVED: usize = 10_000;

const MAX_STRAY_SLOTS: usize = 1024;

/// Slots that were used here although the map now names another registrar. A slot moves when it is
/// used, so the many that nobody uses need not be listed. Only [some](is_sought) are sought out.
#[derive(Default)]
pub struct StraySlots {
    /// With the probe that must be acknowledged first, so that the slot does not go to a shard that
    /// is down.
    queue: BTreeMap<Slot, Option<(ShardId, ChannelSeq)>>,
    next_at: Instant,
    /// What the present batch has had.
    batch_entries: usize,
    sweep: SlotSweep,
}

/// The slots that a shard has ever sent and received. A listing of all shards is whole if none is
/// in transit as it begins, which the totals show, and no shard's counts change before it is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotTraffic {
    pub sent: u64,
    pub received: u64,
}

impl SlotTraffic {
    pub fn of(shard: &ShardView) -> Self {
        shard.space(&SLOT_TRAFFIC).read(b"").unwrap_or_default()
    }
}

impl StraySlots {
    pub fn notice_if_stray(&mut self, txn: &Txn<'_>, slot: Slot) {
        let is_stray = txn.cx.map.registrar(slot) != txn.shard && txn.holds_slot(slot);
        if is_stray && is_sought(&txn.cx.map, slot) {
            self.sweep.on_stray();
        }
        if is_stray && self.queue.len() < MAX_STRAY_SLOTS {
            self.queue.entry(slot).or_default();
        }
    }

    /// A slot has come, perhaps from a shard whose map is old.
    pub fn on_arrival(&mut self) {
        self.sweep.on_stray();
    }

    pub fn sweep(&mut self, txn: &mut Txn<'_>) {
        let now = txn.cx.now.instant;
        for _ in self.queue.len()..SWEPT_AT_ONCE {
            if now < self.next_at || !txn.cx.scheduler.allows(Job::Reviews, now) {
                return;
            }
            let Some(slot) = self.sweep.next(txn) else { return };
            txn.cx.scheduler.charge(Job::Reviews, now, ROW_COST);
            if is_sought(&txn.cx.map, slot) {
                self.notice_if_stray(txn, slot);
            }
        }
    }

    /// The last slot had this many entries. Its batch goes on if it has room.
    pub fn on_sent(&mut self, now: Instant, entries: usize) {
        self.batch_entries += ENTRIES_PER_SLOT + entries;
        if self.batch_entries < BATCH_ENTRIES {
            self.next_at = now;
        } else {
            self.batch_entries = 0;
        }
    }

    /// The next slot that can be sent, and where to.
    pub fn next_to_send(
        &mut self,
        txn: &mut Txn<'_>,
        channels: &mut Channels,
    ) -> Option<(Slot, ShardId)> {
        let now = txn.cx.now.instant;
        if now < self.next_at || !txn.cx.scheduler.allows(Job::Reviews, now) {
            return None;
        }
        // Unused slots leave with the first of their group.
        let mut queued = std::iter::from_fn(|| self.queue.pop_first());
        let (slot, probe) = queued.find(|&(slot, _)| txn.holds_slot(slot))?;
        self.next_at = now + SLOT_PACE;
        let target = txn.cx.map.registrar(slot);
        if target == txn.shard || channels.is_stalled(target) {
            // The next ones may be for shards that answer.
            self.queue.retain(|&other, _| txn.cx.map.registrar(other) != target);
            return None;
        }
        if is_sought(&txn.cx.map, slot) && channels.has_just_answered(target, now) {
            return Some((slot, target));
        }
        let seq = match probe {
            Some((probed, seq)) if probed == target => seq,
            _ => channels.send_record(txn, target, &ChannelRecord::Probe).seq,
        };
        if channels.is_acknowledged(target, seq) {
            return Some((slot, target));
        }
        self.queue.insert(slot, Some((target, seq)));
        None
    }
}

/// Whether the slot is due to a wide shard, or names a site. A registrar that lacks a slot asks its
/// founding registrar, and these must not depend on that one's metro.
fn is_sought(map: &ClusterMap, slot: Slot) -> bool {
    map.names_a_site(slot) || map.is_wide(map.registrar(slot))
}

/// Returns how many entries or slots it has read.
pub fn send_slot(
    txn: &mut Txn<'_>,
    channels: &mut Channels,
    attempts: &Attempts,
    objects: &Objects,
    (slot, target): (Slot, ShardId),
) -> usize {
    let space = &slot_space(slot);
    let Ok(floor) = txn.floor(slot) else { return 0 };
    if txn.cx.map.is_wide(target) && is_unused(txn, slot) {
        return send_unused_slots(txn, channels, attempts, objects, (slot, target));
    }
    let entries = txn.space(space).under(b"", Some(HEADER_ROW), MAX_ENTRIES_MOVED + 1);
    let passed = entries.len() + objects.len();
    txn.cx.scheduler.charge(Job::Reviews, txn.cx.now.instant, ROW_COST * passed as u32);
    // An unborn instance may be registered only by the shard that holds its slot.
    let is_unborn_here =
        |object: &Object| object.life == Life::Unborn && Slot::of(&object.key) == slot;
    if entries.len() > MAX_ENTRIES_MOVED || objects.iter().any(is_unborn_here) {
        return entries.len();
    }
    let count = entries.len();
    let transfer = SlotTransfer { slot, floor, entries, horizon: attempts.horizon() };
    let via = channels.send_record(txn, target, &ChannelRecord::Slot(transfer));
    txn.write(space, Patch::clearing(b"").with(HEADER_ROW.into(), &SlotState::Left(target, via)));
    count_slots(txn, 1, |traffic| &mut traffic.sent);
    count
}

pub fn on_slot(
    txn: &mut Txn<'_>,
    attempts: &mut Attempts,
    SlotTransfer { slot, floor, entries, horizon }: SlotTransfer,
) {
    attempts.raise_horizon(horizon);
    txn.write(
        &slot_space(slot),
        Patch::of_rows(entries).with(HEADER_ROW.into(), &SlotState::Held(floor)),
    );
    count_slots(txn, 1, |traffic| &mut traffic.received);
}

pub(super) fn count_slots(txn: &mut Txn<'_>, count: usize, way: fn(&mut SlotTraffic) -> &mut u64) {
    let mut traffic = txn.read(&SLOT_TRAFFIC, b"").unwrap_or_default();
    *way(&mut traffic) += count as u64;
    txn.put(&SLOT_TRAFFIC, Bytes::new(), &traffic);
    txn.cx.counters.slot_moves += count as u64;
}
