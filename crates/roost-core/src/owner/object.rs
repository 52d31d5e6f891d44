//! The live instances of a shard's objects.
//!
//! An instance is a cached header and a queue. The rows stay in storage, so waking costs one read
//! whatever the object's size, and an idle object costs no memory.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::header::Header;
use super::input_gate::Waiting;
use super::layout::{Edit, HEADER_ROW};
use super::rate::Rate;
use super::reservation::Reservation;
use super::tenure::Owner;
use crate::collections::Map;
use crate::ids::{LogIndex, ObjectKey, ShardId};
use crate::placement::Demand;
use crate::request::{Delivery, Location};
use crate::storage::{Patch, Space};
use crate::time::{Instant, Timestamp};

const IDLE: Duration = Duration::from_secs(30);

/// A user who has travelled may act only now and then, and the object should still follow.
const IDLE_WHILE_CHALLENGED: Duration = Duration::from_secs(600);

/// For each shard. Beyond this, instances leave before they have been idle for long.
const MAX_LIVE: usize = 32_768;

const EVICTIONS_PER_FLUSH: usize = 128;

pub(super) struct Object {
    pub key: ObjectKey,
    pub space: Space,
    /// As last saved, apart from `time`. For an unborn object, made up from its slot's floor.
    pub header: Header,
    pub life: Life,
    /// Only while it is empty.
    pub reservation: Option<Reservation>,
    /// Tells this instance from an earlier one of the same tenure.
    pub instance: u64,
    /// Of its class in this build, which may lack the class.
    pub class_schema: Option<u32>,
    pub expire_after: Option<Duration>,
    pub waiting: VecDeque<Waiting>,
    /// A turn is out, so the input gate is shut.
    pub running: bool,
    /// It is in the queue of ready objects.
    ready: bool,
    pub demand: Demand,
    pub rate: Rate,
    /// While the keys of an older disk format are being read: all up to this row have expired.
    pub legacy_keys_read: Option<Bytes>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Life {
    /// This shard is its registrar, and has no entry for it.
    Unborn,
    Here,
    /// It has just left, and the instance is about to be dropped.
    Left(Location),
}

impl Object {
    /// The time that a turn would see.
    pub fn time(&self, wall: Timestamp) -> Timestamp {
        self.header.time.max(self.header.convergence.object_time(wall))
    }

    pub fn location(&self, shard: ShardId) -> Option<Location> {
        match self.life {
            Life::Unborn => None,
            Life::Here => Some(Location { shard, move_number: self.header.move_number, via: None }),
            Life::Left(location) => Some(location),
        }
    }

    /// False while its rows are not whole, or are newer than this build, as they may be during an
    /// upgrade. Its work then waits: a failure would lose a message, or be kept under a key.
    pub fn can_run(&self) -> bool {
        !self.header.importing && self.header.schema <= self.class_schema
    }

    pub fn has_due_task(&self, wall: Timestamp) -> bool {
        self.can_run() && self.header.next_task.is_some_and(|task| task.due <= self.time(wall))
    }

    pub fn alarm_has_rung(&self, wall: Timestamp) -> bool {
        self.can_run() && self.header.alarm.is_some_and(|alarm| alarm <= wall)
    }

    pub fn has_chores(&self, wall: Timestamp) -> bool {
        self.alarm_has_rung(wall) || (self.can_run() && self.header.restarted_time(wall).is_some())
    }

    fn has_work(&self, wall: Timestamp) -> bool {
        !self.waiting.is_empty() || self.has_due_task(wall) || self.has_chores(wall)
    }
}

#[derive(Default)]
pub(super) struct Objects {
    live: Map<ObjectKey, Box<Object>>,
    /// Objects with work, each served one turn at a time, so a hot one cannot starve the rest.
    ready: VecDeque<ObjectKey>,
    /// Instances in the order of their last check for idleness, with the time of that check.
    checks: VecDeque<(Instant, ObjectKey, u64)>,
    instances: u64,
}

impl Objects {
    pub fn len(&self) -> usize {
        self.live.len()
    }

    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn get(&self, key: &ObjectKey) -> Option<&Object> {
        self.live.get(key).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Object> {
        self.live.values().map(Box::as_ref)
    }

    /// The caller hands it to [`Owner::put_back`].
    pub fn take(&mut self, key: &ObjectKey) -> Option<Box<Object>> {
        self.live.remove(key)
    }

    pub fn take_ready(&mut self) -> Option<Box<Object>> {
        loop {
            let key = self.ready.pop_front()?;
            if let Some(mut object) = self.take(&key) {
                object.ready = false;
                return Some(object);
            }
        }
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Delivery> {
        self.live.into_values().flat_map(|object| object.waiting).map(|waiting| waiting.delivery)
    }
}

impl Owner<'_> {
    pub fn instantiate(&mut self, key: &ObjectKey, header: Header, life: Life) -> Box<Object> {
        let objects = &mut self.tenure.objects;
        objects.instances += 1;
        objects.checks.push_back((self.cx.now.instant, key.clone(), objects.instances));
        let class = self.cx.classes.class(key.class());
        let space = Space::from(key);
        let may_be_reserved = life == Life::Here && header.schema.is_none();
        let reservation = may_be_reserved.then(|| Reservation::of(&self.log.space(&space)));
        Box::new(Object {
            key: key.clone(),
            space,
            reservation: reservation.flatten(),
            header,
            life,
            instance: objects.instances,
            class_schema: class.map(|class| class.schema),
            expire_after: class.and_then(|class| class.expire_after),
            waiting: VecDeque::new(),
            running: false,
            ready: false,
            demand: Demand::default(),
            rate: Rate::default(),
            legacy_keys_read: None,
        })
    }

    /// Queues the object if it has work. If it has left, its requests follow it.
    pub fn put_back(&mut self, mut object: Box<Object>) {
        if let Life::Left(_) = object.life {
            return self.readmit(*object);
        }
        let has_work = object.has_work(self.cx.now.wall);
        if has_work && !object.running && !object.ready {
            object.ready = true;
            self.tenure.objects.ready.push_back(object.key.clone());
        }
        if !has_work && !object.running {
            // Even an empty queue is larger than all the rest of the instance.
            object.waiting.shrink_to_fit();
        }
        if has_work || object.running || object.life == Life::Here {
            self.tenure.objects.live.insert(object.key.clone(), object);
        }
    }

    /// Changes the object's rows, and any copy of it that is going out.
    pub fn write(&mut self, object: &Object, patch: Patch) -> LogIndex {
        if let Some(transfer) = self.tenure.transfers.get_mut(&object.key) {
            transfer.note(&patch);
        }
        self.log.write(&object.space, patch)
    }

    /// Writes `patch` and the header. Every change to an object ends with this.
    pub fn save(&mut self, object: &mut Object, patch: Patch) -> LogIndex {
        if object.life == Life::Unborn {
            self.register(object);
        }
        assert!(object.life == Life::Here, "{:?} was written after it left", object.key);
        let patch = self.end_reservation(object, patch);
        self.arm(object);
        self.write(object, patch.with(HEADER_ROW.into(), &object.header.row()))
    }

    pub fn evict_idle_objects(&mut self) {
        let now = self.cx.now.instant;
        let objects = &mut self.tenure.objects;
        for _ in 0..EVICTIONS_PER_FLUSH {
            let crowded = objects.checks.len() > MAX_LIVE;
            let due = |(checked, ..): &mut (Instant, _, _)| crowded || now - *checked >= IDLE;
            let Some((_, key, instance)) = objects.checks.pop_front_if(due) else { break };
            let Some(object) = objects.get(&key).filter(|object| object.instance == instance)
            else {
                continue;
            };
            let allowed = match (crowded, object.demand.is_contested(self.cx.now.wall)) {
                (true, _) => Duration::from_secs(2),
                (false, true) => IDLE_WHILE_CHALLENGED,
                (false, false) => IDLE,
            };
            if object.running || object.ready || object.rate.idle_for(now) < allowed {
                objects.checks.push_back((now, key, instance));
            } else {
                objects.live.remove(&key);
            }
        }
        if objects.live.capacity() > 4 * objects.checks.len().max(256) {
            objects.live.shrink_to_fit();
            objects.checks.shrink_to_fit();
        }
    }
}
