//! Finding objects. The directory gives hints: a stale entry costs a hop, never a second instance.
//!
//! Its one authority is over absence. An id's registrar, the shard that holds its slot, has an
//! entry from the id's first write or reservation until it retires, and only it can make one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::backup::{FileId, SlotTraffic};
use super::header::{Header, Presence};
use super::layout::{Edit, HEADER_ROW, SLOT_TRAFFIC, Typed, VERSION_FLOOR, slot_space};
use super::letters::Record;
use super::object::{Life, Object};
use super::tenure::Owner;
use crate::background::{Job, ROW_COST};
use crate::bugs::Bug;
use crate::cluster::{ClusterMap, Slot};
use crate::ids::{ChannelSeq, LogIndex, MoveNumber, ObjectKey, ShardId, Version};
use crate::request::{Location, Via};
use crate::storage::{Patch, Space, SpaceView};
use crate::time::{Instant, Timestamp};

/// A shard hands over one slot in this time at most.
const SLOT_PACE: Duration = Duration::from_millis(20);

/// A slot with more entries would not fit one record, so it stays, and costs a hop.
const MAX_ENTRIES_MOVED: usize = 10_000;

const MAX_STRAY_SLOTS: usize = 1024;

pub(super) enum Found {
    /// It is here, or would be born here. The caller hands it to [`Owner::put_back`].
    Object(Box<Object>),
    /// The next shard to try.
    Elsewhere(Location),
    /// This shard has neither the object nor its slot.
    Unknown,
}

/// Bounds every retired object of a slot, so that an id's numbers keep rising when it is reborn.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Floor {
    pub version: Version,
    pub move_number: MoveNumber,
}

#[derive(Serialize, Deserialize)]
enum SlotState {
    Held(Floor),
    Left(ShardId, Via),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SlotTransfer {
    slot: Slot,
    floor: Floor,
    entries: Vec<(Bytes, Bytes)>,
    horizon: Timestamp,
}

/// Slots that were used here although the map now names another registrar. They move on use,
/// which spares enumerating the many that nobody needs.
#[derive(Default)]
pub(super) struct StraySlots {
    /// With the probe that must be acknowledged first, lest the slot go to a shard that is down.
    queue: BTreeMap<Slot, Option<(ShardId, ChannelSeq)>>,
    next_at: Instant,
}

/// All that one shard can say of an id.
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
        match floor_in(&entries, slot, shard, map) {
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

/// The slot's floor if `shard` holds it, and otherwise the way towards it.
fn floor_in(
    space: &SpaceView,
    slot: Slot,
    shard: ShardId,
    map: &ClusterMap,
) -> Result<Floor, Location> {
    let toward = |shard, via| Location { shard, move_number: MoveNumber(0), via };
    match (space.read(HEADER_ROW), map.founding_registrar(slot)) {
        (Some(SlotState::Held(floor)), _) => Ok(floor),
        (Some(SlotState::Left(next, via)), _) => Err(toward(next, Some(via))),
        (None, founder) if founder == shard => Ok(Floor::default()),
        (None, founder) => Err(toward(founder, None)),
    }
}

impl Owner<'_> {
    /// The object, if it is here. The caller hands it to [`Self::put_back`].
    pub fn wake(&mut self, key: &ObjectKey) -> Option<Box<Object>> {
        self.tenure.objects.take(key).or_else(|| match Presence::of(&self.log.space(&key.into())) {
            Presence::Here(header) => Some(self.instantiate(key, header, Life::Here)),
            Presence::Left(_) | Presence::Unknown => None,
        })
    }

    pub fn find(&mut self, key: &ObjectKey) -> Found {
        if let Some(object) = self.tenure.objects.take(key) {
            return Found::Object(object);
        }
        let standing = Standing::of(key, self.shard, &self.cx.map, |space| self.log.space(space));
        if !matches!(standing, Standing::Here(_) | Standing::Unknown) {
            self.notice_if_stray(Slot::of(key));
        }
        match standing {
            Standing::Here(header) => Found::Object(self.instantiate(key, header, Life::Here)),
            Standing::Absent(floor) => Found::Object(self.unborn(key, floor)),
            Standing::Elsewhere(location) => Found::Elsewhere(location),
            Standing::Unknown if Bug::TrustedHint.is_planted() => {
                Found::Object(self.instantiate(key, Header::default(), Life::Here))
            }
            Standing::Unknown => Found::Unknown,
        }
    }

    fn unborn(&mut self, key: &ObjectKey, floor: Floor) -> Box<Object> {
        // An earlier life may have begun a move to this shard whose abort is still on its way.
        self.discard_staged_copy(key);
        let header = Header {
            version: floor.version.max(self.tenure.version_floor),
            move_number: floor.move_number.next(),
            ..Header::default()
        };
        self.instantiate(key, header, Life::Unborn)
    }

    /// Another id of the slot may have retired since an unborn instance was made.
    pub fn rise_to_floor(&self, object: &mut Object) {
        if object.life == Life::Unborn {
            let floor = self
                .floor(Slot::of(&object.key))
                .expect("a slot stays while it has unborn instances");
            object.header.version = object.header.version.max(floor.version);
        }
    }

    /// An empty object reads as an unborn id would, so it too rises above the last restore.
    pub fn lift_if_empty(&mut self, object: &mut Object) {
        if object.life == Life::Here && predates_restore(&object.header, |it| self.log.space(it)) {
            object.header.version = self.tenure.version_floor;
            self.save(object, Patch::default());
        }
    }

    /// For a write. It also lifts an object that is older than the last restore above the floor.
    pub fn raise_version(&self, object: &mut Object) {
        object.header.version = object.header.version.max(self.tenure.version_floor).next();
    }

    pub fn holds_slot(&self, slot: Slot) -> bool {
        self.floor(slot).is_ok()
    }

    fn floor(&self, slot: Slot) -> Result<Floor, Location> {
        let floor = floor_in(&self.log.space(&slot_space(slot)), slot, self.shard, &self.cx.map)?;
        // So the slot takes the floor of restores along, to a shard that has joined since.
        Ok(Floor { version: floor.version.max(self.tenure.version_floor), ..floor })
    }

    fn notice_if_stray(&mut self, slot: Slot) {
        let is_stray = self.cx.map.registrar(slot) != self.shard && self.holds_slot(slot);
        let strays = &mut self.tenure.stray_slots.queue;
        if is_stray && strays.len() < MAX_STRAY_SLOTS {
            strays.entry(slot).or_default();
        }
    }

    /// Once this is committed, so is all that this shard knows of where the object is.
    pub fn last_write_about(&self, key: &ObjectKey) -> LogIndex {
        let spaces = [&key.into(), &slot_space(Slot::of(key)), &VERSION_FLOOR];
        spaces.into_iter().map(|space| self.log.last_write(space)).fold(LogIndex(0), LogIndex::max)
    }

    /// Enters the id in its slot, which makes this instance its one owner.
    pub fn register(&mut self, object: &mut Object) {
        self.rise_to_floor(object);
        self.inherit_receipts(object);
        object.life = Life::Here;
        object.header.time = object.time(self.cx.now.wall);
        self.put(
            &slot_space(Slot::of(&object.key)),
            object.key.as_bytes().clone(),
            &object.location(self.shard).expect("it is here"),
        );
    }

    /// Tells the registrar of a move: at once if that is this shard, or else by the channel.
    pub fn announce(&mut self, object: ObjectKey, location: Location) {
        let slot = Slot::of(&object);
        if self.holds_slot(slot) {
            self.on_located(object, location);
        } else {
            self.send_record(self.cx.map.registrar(slot), &Record::Located { object, location });
        }
    }

    pub fn on_located(&mut self, object: ObjectKey, location: Location) {
        let slot = Slot::of(&object);
        if let Err(next) = self.floor(slot) {
            self.send_record(next.shard, &Record::Located { object, location });
            return;
        }
        // News from different shards comes in any order, even after the object has retired.
        let entry = self.read::<Location>(&slot_space(slot), object.as_bytes());
        if entry.is_some_and(|entry| entry.move_number < location.move_number) {
            self.put(&slot_space(slot), object.as_bytes().clone(), &location);
        }
    }

    pub fn on_retire(
        &mut self,
        object: ObjectKey,
        last: Floor,
        horizon: Timestamp,
        receipts: Vec<FileId>,
    ) {
        let slot = Slot::of(&object);
        match self.floor(slot) {
            Ok(floor) => {
                self.tenure.attempts.raise_horizon(horizon);
                self.bury_receipts(&object, &receipts);
                let floor = Floor {
                    version: floor.version.max(last.version),
                    move_number: floor.move_number.max(last.move_number),
                };
                let patch = Patch::default().remove(object.as_bytes().clone());
                self.log.write(
                    &slot_space(slot),
                    patch.with(HEADER_ROW.into(), &SlotState::Held(floor)),
                );
            }
            Err(next) => {
                self.send_record(
                    next.shard,
                    &Record::Retire { object, floor: last, horizon, receipts },
                );
            }
        }
    }

    pub fn send_stray_slot(&mut self) {
        let now = self.cx.now.instant;
        if now < self.tenure.stray_slots.next_at || !self.cx.pacer.allows(Job::Reviews, now) {
            return;
        }
        let Some((slot, probe)) = self.tenure.stray_slots.queue.pop_first() else { return };
        self.tenure.stray_slots.next_at = now + SLOT_PACE;
        let target = self.cx.map.registrar(slot);
        if target == self.shard || self.tenure.channels.is_stalled(target) {
            return;
        }
        let seq = match probe {
            Some((probed, seq)) if probed == target => seq,
            _ => self.send_record(target, &Record::Probe).seq,
        };
        if self.tenure.channels.is_acknowledged(target, seq) {
            self.send_slot(slot, &slot_space(slot), target);
        } else {
            self.tenure.stray_slots.queue.insert(slot, Some((target, seq)));
        }
    }

    fn send_slot(&mut self, slot: Slot, space: &Space, target: ShardId) {
        let Ok(floor) = self.floor(slot) else { return };
        let entries = self.log.space(space).under(b"", Some(HEADER_ROW), MAX_ENTRIES_MOVED + 1);
        let passed = entries.len() + self.tenure.objects.len();
        self.cx.pacer.charge(Job::Reviews, self.cx.now.instant, ROW_COST * passed as u32);
        // An unborn instance rests on this shard's right to bear it.
        let is_unborn_here =
            |object: &Object| object.life == Life::Unborn && Slot::of(&object.key) == slot;
        if entries.len() > MAX_ENTRIES_MOVED || self.tenure.objects.iter().any(is_unborn_here) {
            return;
        }
        let transfer =
            SlotTransfer { slot, floor, entries, horizon: self.tenure.attempts.horizon() };
        let via = self.send_record(target, &Record::Slot(transfer));
        self.log.write(
            space,
            Patch::clearing(b"").with(HEADER_ROW.into(), &SlotState::Left(target, via)),
        );
        self.count_slot(|traffic| &mut traffic.sent);
    }

    pub fn on_slot(&mut self, SlotTransfer { slot, floor, entries, horizon }: SlotTransfer) {
        self.tenure.attempts.raise_horizon(horizon);
        self.log.write(
            &slot_space(slot),
            Patch::of_rows(entries).with(HEADER_ROW.into(), &SlotState::Held(floor)),
        );
        self.count_slot(|traffic| &mut traffic.received);
    }

    fn count_slot(&mut self, way: fn(&mut SlotTraffic) -> &mut u64) {
        let mut traffic = self.read(&SLOT_TRAFFIC, b"").unwrap_or_default();
        *way(&mut traffic) += 1;
        self.put(&SLOT_TRAFFIC, Bytes::new(), &traffic);
        self.cx.counters.slot_moves += 1;
    }
}
