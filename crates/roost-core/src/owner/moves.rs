//! The moment of a move. One log entry takes the object out of its shard and puts it into a
//! channel record, so a crash at any step leaves exactly one holder.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::cargo::Cargo;
use super::directory::Floor;
use super::failed::FailedCounts;
use super::header::{Header, HeaderRow};
use super::layout::{Edit, HEADER_ROW, JOURNEY_ROW, Typed};
use super::letters::Record;
use super::object::{Life, Object};
use super::staging::TransferId;
use super::tenure::Owner;
use crate::cluster::Slot;
use crate::ids::{ObjectKey, ShardId, SiteId, Version};
use crate::placement::{Grounds, Hysteresis};
use crate::request::Delivery;
use crate::request::Location;
use crate::storage::Patch;
use crate::time::{Instant, Timestamp};

/// How long a pointer spares gateways with stale caches the way to the registrar.
const POINTER_LIFETIME: Duration = Duration::from_secs(60);

/// An object of less than this may move in one record.
const SMALL_BYTES: usize = 16 << 10;

/// A request's first forward may be the registrar's. After this many it has missed its object.
const CHASING_FORWARDS: u8 = 2;

/// Long enough for an object to cross the world and come back.
const CHASE_LASTS: Duration = Duration::from_secs(1);
const MAX_CHASES: usize = 64;

const JOURNEY_KEPT: usize = 16;

/// The objects that chasing requests have lately missed at this shard, the latest last.
#[derive(Default)]
pub(super) struct Chases(VecDeque<(ObjectKey, Instant)>);

impl Chases {
    /// The request has found its object gone.
    pub fn on_miss(&mut self, now: Instant, delivery: &Delivery) {
        if delivery.forwards >= CHASING_FORWARDS {
            let object = &delivery.request.object;
            self.0.retain(|(other, until)| other != object && now < *until);
            if self.0.len() == MAX_CHASES {
                self.0.pop_front();
            }
            self.0.push_back((object.clone(), now + CHASE_LASTS));
        }
    }

    fn is_on(&self, now: Instant, object: &ObjectKey) -> bool {
        self.0.iter().any(|(other, until)| other == object && now < *until)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Reason {
    Birth,
    Demand(Grounds),
    /// A person asked for it.
    Order,
    /// Its node had too much to do.
    Overload,
    /// Another node of its site has its lane.
    Rebalance,
}

/// Where an object is to go and why, with the wishes that hold once it is there.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Destination {
    pub shard: ShardId,
    pub reason: Reason,
    pub pinned: bool,
    pub confined_to: Vec<SiteId>,
}

impl Destination {
    /// Leaves the object's wishes as they are.
    pub fn new(shard: ShardId, reason: Reason, header: &Header) -> Self {
        Self { shard, reason, pinned: header.pinned, confined_to: header.confined_to.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub object: ObjectKey,
    pub header: Header,
    /// The staged copy that `cargo` completes. Without one, `cargo` is the whole object.
    pub transfer: Option<TransferId>,
    pub cargo: Cargo,
    horizon: Timestamp,
    reason: Reason,
}

/// One move, as `roost inspect` shows it.
#[derive(Serialize, Deserialize)]
pub(super) struct Leg {
    pub at: Timestamp,
    pub from: ShardId,
    pub to: ShardId,
    pub reason: Reason,
}

impl Owner<'_> {
    /// Moves an object that was born in this entry, and so is small, with no copy beforehand.
    pub fn depart_newborn(&mut self, object: &mut Object, destination: Destination) {
        let rows = self.log.space(&object.space).under(b"", None, usize::MAX);
        let attempts = self.tenure.attempts.of(&object.key, None).collect();
        self.depart_whole(object, destination, Cargo { patch: Patch::of_rows(rows), attempts });
    }

    /// Moves the object with no copy beforehand, and says so, if one small record holds it.
    ///
    /// The target has no say, so a confined object never goes this way. Nor does one that a chasing
    /// request has caught up with, or has lately missed here: the object is as quick as the request,
    /// and might leave it behind at every stop.
    pub fn depart_if_small(&mut self, object: &mut Object, destination: &Destination) -> bool {
        let is_caught = object.waiting.iter().any(|it| it.delivery.forwards >= CHASING_FORWARDS);
        if is_caught || self.tenure.chases.is_on(self.cx.now.instant, &object.key) {
            return false;
        }
        let page = self.log.space(&object.space).page(b"", None, SMALL_BYTES);
        let mut cargo = Cargo { patch: Patch::of_rows(page.rows), attempts: Vec::new() };
        let mut bytes = cargo.bytes();
        cargo.attempts.extend(self.tenure.attempts.of(&object.key, None).take_while(|attempt| {
            bytes += attempt.bytes();
            bytes < SMALL_BYTES
        }));
        let is_small = page.more_after.is_none() && bytes < SMALL_BYTES;
        let goes = is_small && destination.confined_to.is_empty();
        if goes {
            self.abort_transfer(&object.key);
            self.depart_whole(object, destination.clone(), cargo);
        }
        goes
    }

    fn depart_whole(&mut self, object: &mut Object, destination: Destination, mut cargo: Cargo) {
        cargo.patch.rows.remove(HEADER_ROW);
        self.depart(object, destination, None, cargo);
    }

    pub fn depart(
        &mut self,
        object: &mut Object,
        destination: Destination,
        transfer: Option<TransferId>,
        cargo: Cargo,
    ) {
        let Destination { shard, reason, pinned, confined_to } = destination;
        self.cx.counters.moves += u64::from(reason != Reason::Birth);
        self.disarm(object);
        if !object.header.convergence.is_over(self.cx.now.wall) {
            // The next owner runs it on from here.
            object.header.time = object.time(self.cx.now.wall);
        }
        let move_number = object.header.move_number.next();
        let header = Header { move_number, pinned, confined_to, ..object.header.clone() };
        let horizon = self.tenure.attempts.horizon();
        let arrival =
            Arrival { object: object.key.clone(), header, transfer, cargo, horizon, reason };
        let via = self.send_record(shard, &Record::Arrive(Box::new(arrival)));
        let location = Location { shard, move_number, via: Some(via) };
        self.announce(object.key.clone(), location);
        // A newborn leaves from its registrar, whose entry is all the pointer that it needs.
        let leaves_pointer = reason != Reason::Birth
            || transfer.is_some()
            || !self.holds_slot(Slot::of(&object.key));
        self.vacate(object, location, leaves_pointer);
        if reason != Reason::Birth {
            self.hand_on_demand(object, location, reason);
        }
    }

    /// Sends what is left of an empty object, its numbers, to its registrar.
    pub fn retire(&mut self, object: &mut Object) {
        self.abort_transfer(&object.key);
        self.disarm(object);
        let registrar = self.cx.map.registrar(Slot::of(&object.key));
        let move_number = object.header.move_number.next();
        let version = object.header.version.max(Version(object.header.serial));
        let floor = Floor { version, move_number };
        let newest =
            self.tenure.attempts.of(&object.key, None).last().map(|attempt| attempt.id.stamp);
        let horizon = self.tenure.attempts.horizon().max(newest.unwrap_or_default());
        let receipts = self.receipts(object);
        let record = Record::Retire { object: object.key.clone(), floor, horizon, receipts };
        let via = self.send_record(registrar, &record);
        self.announce_retirement(&object.key);
        self.vacate(object, Location { shard: registrar, move_number, via: Some(via) }, true);
    }

    fn vacate(&mut self, object: &mut Object, location: Location, leaves_pointer: bool) {
        self.set_confinement(object, Vec::new());
        self.unlist_resident(&object.key);
        self.index_failed(&object.key, FailedCounts::default());
        object.life = Life::Left(location);
        let mut patch = Patch::clearing(b"");
        if leaves_pointer {
            patch = patch.with(HEADER_ROW.into(), &HeaderRow::<Header>::Left(location));
            self.set_alarm(self.cx.now.wall + POINTER_LIFETIME, &object.key);
        }
        self.log.write(&object.space, patch);
    }

    /// The pointer has had its time. It stays only while the registrar may not know better.
    pub fn drop_pointer(&mut self, key: &ObjectKey) {
        if self.tenure.channels.is_stalled(self.cx.map.registrar(Slot::of(key))) {
            self.set_alarm(self.cx.now.wall + POINTER_LIFETIME, key);
        } else {
            self.remove(&key.into(), HEADER_ROW.into());
        }
    }

    pub fn on_arrival(&mut self, from: ShardId, arrival: Arrival) {
        let Arrival { object: key, mut header, transfer, cargo, horizon, reason } = arrival;
        assert!(self.wake(&key).is_none(), "{key:?} arrived at a shard that has it");
        match transfer {
            Some(transfer) => self.accept_staged_copy(&key, transfer),
            None => self.discard_staged_copy(&key),
        }
        self.unload(&key, cargo);
        self.tenure.attempts.raise_horizon(horizon);
        let now = self.cx.now.wall;
        header.keys.on_arrival(now, self.log.committed());
        header.hysteresis = match reason {
            Reason::Demand(grounds) => header.hysteresis.after(grounds, now),
            Reason::Order => Hysteresis::after_order(now),
            Reason::Birth | Reason::Overload | Reason::Rebalance => header.hysteresis,
        };
        if let Reason::Demand(Grounds { follows: true, .. }) = reason {
            header.set_up_from = None; // Its users have come, so the setting up is over.
        }
        let confined_to = std::mem::take(&mut header.confined_to);
        let mut object = self.instantiate(&key, header, Life::Here);
        self.set_confinement(&mut object, confined_to);
        self.adopt_failed_work(&mut object);
        let is_newborn = reason == Reason::Birth && from == self.cx.map.registrar(Slot::of(&key));
        self.list_resident(&object, !is_newborn);
        let mut patch = Patch::default();
        if reason != Reason::Birth {
            let mut journey: Vec<Leg> = self.read(&object.space, JOURNEY_ROW).unwrap_or_default();
            journey.push(Leg { at: now, from, to: self.shard, reason });
            journey.drain(..journey.len().saturating_sub(JOURNEY_KEPT));
            patch = patch.with(JOURNEY_ROW.into(), &journey);
        }
        self.save(&mut object, patch);
        self.put_back(object);
    }

    pub fn unload(&mut self, key: &ObjectKey, Cargo { patch, attempts }: Cargo) {
        self.log.write(&key.into(), patch);
        for attempt in attempts {
            self.tenure.attempts.remember(attempt);
        }
    }
}
