//! The live instances of a shard's objects.
//!
//! An instance is a cached header and a queue. The rows stay in storage, so waking costs one read
//! whatever the object's size, and an idle object costs no memory.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::agenda::TaskId;
use super::header::Header;
use super::input_gate::FairQueue;
use super::layout::{Edit, HEADER_ROW};
use super::rate::Rate;
use super::reservation::Reservation;
use super::run_queue::{Queue, RunQueues};
use super::tenure::Owner;
use crate::background::{Job, ROW_COST};
use crate::collections::Map;
use crate::ids::{LogIndex, ObjectKey, ShardId};
use crate::placement::Demand;
use crate::request::{Delivery, Location, Operation};
use crate::storage::{Patch, Space};
use crate::time::{Instant, Timestamp};

const IDLE: Duration = Duration::from_secs(30);

/// A user who has travelled may act only now and then, and the object should still follow.
const IDLE_WHILE_CHALLENGED: Duration = Duration::from_secs(600);

/// For each shard. Beyond this, instances leave before they have been idle for long.
const MAX_LIVE: usize = 32_768;
const IDLE_WHILE_CROWDED: Duration = Duration::from_secs(2);

/// The odd timer among an object's requests is part of its load. A run of this length is not.
const LONG_RUN_OF_TIMERS: Duration = Duration::from_millis(2);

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
    pub waiting: FairQueue,
    /// A turn that may write is out, so the input gate is shut.
    pub running: bool,
    /// Where it waits for a turn.
    queued: Option<Queue>,
    /// The last of its tasks that somebody waits for: a message, an effect or its result.
    pub awaited_task: Option<TaskId>,
    /// Since when it has run timers and nothing for its callers.
    pub timers_since: Option<Instant>,
    /// The end of the last long run of timers. A wait for those is no sign of overload.
    pub held_until: Instant,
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

    pub fn on_timer(&mut self, now: Instant) {
        if now - *self.timers_since.get_or_insert(now) >= LONG_RUN_OF_TIMERS {
            self.held_until = now;
        }
    }

    pub fn next_operation(&self) -> Option<&Operation> {
        self.waiting.front().map(|waiting| &waiting.delivery.request.operation)
    }

    /// `None` if it has no work.
    fn queue(&self, wall: Timestamp) -> Option<Queue> {
        match self.next_operation() {
            Some(Operation::Import(..)) if self.waiting.len() == 1 => Some(Queue::Imports),
            Some(_) => Some(Queue::Foreground),
            None if self.has_due_task(wall) && self.awaited_task.is_some() => {
                Some(Queue::Foreground)
            }
            None => (self.has_due_task(wall) || self.has_chores(wall)).then_some(Queue::Alarms),
        }
    }
}

#[derive(Default)]
pub(super) struct Objects {
    live: Map<ObjectKey, Box<Object>>,
    pub queues: RunQueues,
    /// Instances in the order of their last check for idleness, with the time of that check.
    checks: VecDeque<(Instant, ObjectKey, u64)>,
    instances: u64,
}

impl Objects {
    pub fn len(&self) -> usize {
        self.live.len()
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

    pub fn take_ready(&mut self, queue: Queue) -> Option<Box<Object>> {
        loop {
            let key = self.queues.pop(queue)?;
            match self.take(&key) {
                Some(mut object) if object.queued == Some(queue) => {
                    object.queued = None;
                    return Some(object);
                }
                moved_on => self.live.extend(moved_on.map(|object| (key, object))),
            }
        }
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Delivery> {
        self.live.into_values().flat_map(|it| it.waiting.into_iter()).map(|it| it.delivery)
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
            waiting: FairQueue::default(),
            running: false,
            queued: None,
            awaited_task: None,
            timers_since: None,
            held_until: Instant::default(),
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
        let queue = object.queue(self.cx.now.wall);
        let has_work = queue.is_some();
        if let Some(queue) = queue.filter(|_| !object.running && object.queued != queue) {
            object.queued = Some(queue);
            self.tenure.objects.queues.push(queue, object.key.clone());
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
        while self.cx.pacer.allows(Job::Eviction, now) {
            let crowded = objects.checks.len() > MAX_LIVE;
            let gap = if crowded { IDLE_WHILE_CROWDED } else { IDLE };
            let due = |(checked, ..): &mut (Instant, _, _)| now - *checked >= gap;
            let Some((_, key, instance)) = objects.checks.pop_front_if(due) else { break };
            self.cx.pacer.charge(Job::Eviction, now, ROW_COST);
            let Some(object) = objects.get(&key).filter(|object| object.instance == instance)
            else {
                continue;
            };
            let allowed = match (crowded, object.demand.is_contested(self.cx.now.wall)) {
                (true, _) => IDLE_WHILE_CROWDED,
                (false, true) => IDLE_WHILE_CHALLENGED,
                (false, false) => IDLE,
            };
            if object.running
                || object.waiting.has_reads_out()
                || object.queued.is_some()
                || object.rate.idle_for(now) < allowed
            {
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
