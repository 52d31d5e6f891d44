//! Finding objects. The directory gives hints: a stale entry costs a hop, never a second instance.
//!
//! It is authoritative only in saying that an id does not exist. An id's registrar, the shard that
//! holds its slot, has an entry from the id's first write or reservation until it retires, and only
//! it can make one.

mod locate;
mod residents;
mod slots;
mod sweep;
mod unused;

use roost_storage::{Patch, Space, SpaceView};
use roost_types::cluster::{ClusterMap, Slot};
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::Location;
use roost_types::time::Timestamp;

pub use self::locate::{locate, locate_anywhere};
pub use self::residents::{
    Bulletins, announce_retirement, list_resident, relist_resident, residents_page, unlist_resident,
};
pub use self::slots::{SlotTraffic, StraySlots, on_slot, send_slot};
pub use self::unused::on_unused_slots;
use crate::channel::Channels;
use crate::dedup::Attempts;
use crate::messages::ChannelRecord;
use crate::object::store_retired_receipts;
use crate::rows::{
    FileId, Floor, HEADER_ROW, Header, PatchExt, Presence, RowsExt, SlotState, VERSION_FLOOR,
    floor_in, slot_space,
};
use crate::txn::Txn;

/// What one shard knows of where an id is.
pub enum Standing {
    /// It may be deleted, and so empty.
    Here(Header),
    /// The shard is its registrar and has no entry, so it reads as empty at the floor's version.
    Absent(Floor),
    /// The next shard to ask.
    Elsewhere(Location),
    /// The shard has neither the object nor its slot.
    Unknown,
}

impl Standing {
    pub fn of(
        key: &ObjectKey,
        shard: ShardId,
        map: &ClusterMap,
        view: impl Fn(&Space) -> SpaceView,
    ) -> Self {
        let pointer = match Presence::of(&view(&key.into())) {
            Presence::Here(header) => return Self::Here(header),
            Presence::Left(location) => Some(location),
            Presence::Unknown => None,
        };
        let slot = Slot::of(key);
        let entries = view(&slot_space(slot));
        match floor_in(&entries, &view, slot, shard, map) {
            Ok(floor) => {
                entries.read::<Location>(key.as_bytes()).map_or(Self::Absent(floor), |entry| {
                    let newer = pointer.filter(|pointer| pointer.move_number > entry.move_number);
                    Self::Elsewhere(newer.unwrap_or(entry))
                })
            }
            Err(toward_slot) => {
                // A pointer may lead to a shard that has dropped its own and sends callers to the
                // registrar. So the way from there to the slot follows none, or it could be a
                // circle.
                if toward_slot.via.is_some() || map.registrar(slot) == shard {
                    return Self::Elsewhere(toward_slot);
                }
                // A pointer to this very shard was left by an object that retired to it.
                pointer.filter(|it| it.shard != shard).map_or(Self::Unknown, Self::Elsewhere)
            }
        }
    }
}

/// The object's entry, if the shard that `view` shows holds its slot.
pub fn directory_entry(key: &ObjectKey, view: impl Fn(&Space) -> SpaceView) -> Option<Location> {
    view(&slot_space(Slot::of(key))).read(key.as_bytes())
}

/// Whether the object is empty, and its version too low to show since the last restore. Only its
/// owner may answer then, which raises it.
pub fn predates_restore(header: &Header, view: impl Fn(&Space) -> SpaceView) -> bool {
    header.schema.is_none() && header.version < view(&VERSION_FLOOR).read(b"").unwrap_or_default()
}

/// Tells the registrar of a move: at once if that is this shard, or else by the channel.
pub fn announce(txn: &mut Txn<'_>, channels: &mut Channels, object: ObjectKey, location: Location) {
    let slot = Slot::of(&object);
    if txn.holds_slot(slot) {
        on_located(txn, channels, object, location);
    } else {
        channels.send_record(
            txn,
            txn.cx.map.registrar(slot),
            &ChannelRecord::Located { object, location },
        );
    }
}

pub fn on_located(
    txn: &mut Txn<'_>,
    channels: &mut Channels,
    object: ObjectKey,
    location: Location,
) {
    let slot = Slot::of(&object);
    if let Err(next) = txn.floor(slot) {
        channels.send_record(txn, next.shard, &ChannelRecord::Located { object, location });
        return;
    }
    // News from different shards comes in any order, even after the object has retired.
    let entry = txn.read::<Location>(&slot_space(slot), object.as_bytes());
    if entry.is_some_and(|entry| entry.move_number < location.move_number) {
        txn.put(&slot_space(slot), object.as_bytes().clone(), &location);
    }
}

pub fn on_retire(
    txn: &mut Txn<'_>,
    channels: &mut Channels,
    attempts: &mut Attempts,
    object: ObjectKey,
    last: Floor,
    horizon: Timestamp,
    receipts: Vec<FileId>,
) {
    let slot = Slot::of(&object);
    match txn.floor(slot) {
        Ok(floor) => {
            attempts.raise_horizon(horizon);
            store_retired_receipts(txn, &object, &receipts);
            let floor = floor.above_both(last);
            let patch = Patch::default().remove(object.as_bytes().clone());
            txn.write(&slot_space(slot), patch.with(HEADER_ROW.into(), &SlotState::Held(floor)));
        }
        Err(next) => {
            channels.send_record(
                txn,
                next.shard,
                &ChannelRecord::Retire { object, floor: last, horizon, receipts },
            );
        }
    }
}
