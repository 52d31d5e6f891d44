//! A shard's objects that are in memory: which has work next, and which has been idle too long.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashTable;
use roost_storage::{Space, SpaceView};
use roost_types::background::{Job, ROW_COST};
use roost_types::ids::ObjectKey;
use roost_types::prefetch::prefetch_whole;
use roost_types::request::Delivery;
use roost_types::time::{Instant, Timestamp};

use super::call_share::CallShare;
use super::lifespans::Rollout;
use super::rate::TurnRate;
use super::reservation::Reservation;
use super::run_queue::{RunQueue, RunQueues};
use super::{InstanceId, Life, MAX_RUN_CALLS, Object, ObjectCode, Precedence};
use crate::gates::FairQueue;
use crate::placement::Demand;
use crate::rows::{Header, LastWrite, Presence, RowsExt, TASK, TaskId};
use crate::txn::Txn;

const IDLE: Duration = Duration::from_secs(30);

/// A user who has travelled may act only now and then, and the object should still follow.
const IDLE_WHILE_CHALLENGED: Duration = Duration::from_secs(600);

/// For each shard. Beyond this, instances leave before they have been idle for long.
const MAX_LIVE: usize = 32_768;
const IDLE_WHILE_CROWDED: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Objects {
    /// Each with its id, so that growing the table reads no instance.
    live: HashTable<(InstanceId, Box<Object>)>,
    pub queues: RunQueues,
    /// Instances in the order of their last check for idleness, with the time of that check.
    checks: VecDeque<(Instant, InstanceId)>,
    instances: u64,
}

impl Objects {
    pub fn len(&self) -> usize {
        self.live.len()
    }

    pub fn get(&self, key: &ObjectKey) -> Option<&Object> {
        let hash = key.stable_hash();
        Some(&self.live.find(hash, |(id, object)| id.hash == hash && object.key == *key)?.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Object> {
        self.live.iter().map(|(_, object)| &**object)
    }

    pub fn take(&mut self, key: &ObjectKey) -> Option<Box<Object>> {
        let hash = key.stable_hash();
        self.take_if(hash, |id, object| {
            // An object that is not hot has left the cache, and its call will read most of it.
            prefetch_whole(object);
            id.hash == hash && object.key == *key
        })
    }

    /// `None` if the instance has been dropped, even if its object has another.
    pub fn take_instance(&mut self, instance: InstanceId) -> Option<Box<Object>> {
        self.take_if(instance.hash, |id, _| id == instance)
    }

    pub fn take_ready(&mut self, queue: RunQueue) -> Option<Box<Object>> {
        loop {
            let next = self.queues.pop(queue)?;
            let is_waiting = |id, object: &Object| id == next && object.queued == Some(queue);
            if let Some(mut object) = self.take_if(next.hash, is_waiting) {
                object.queued = None;
                return Some(object);
            }
        }
    }

    fn take_if(
        &mut self,
        hash: u64,
        is_wanted: impl Fn(InstanceId, &Object) -> bool,
    ) -> Option<Box<Object>> {
        let found = self.live.find_entry(hash, |(id, object)| is_wanted(*id, object)).ok()?;
        let ((_, object), _) = found.remove();
        Some(object)
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Delivery> {
        self.live.into_iter().flat_map(|(_, it)| it.waiting.into_iter()).map(|it| *it.delivery)
    }

    pub fn instantiate(
        &mut self,
        txn: &Txn<'_>,
        key: &ObjectKey,
        header: Header,
        life: Life,
    ) -> Box<Object> {
        self.instances += 1;
        let instance = InstanceId { hash: key.stable_hash(), number: self.instances };
        self.checks.push_back((txn.cx.now.instant, instance));
        let space = Space::from(key);
        let may_be_reserved = life == Life::Here && header.schema.is_none();
        let reservation = may_be_reserved.then(|| Reservation::of(&txn.space(&space)));
        Box::new(Object {
            key: key.clone(),
            space,
            reservation: reservation.flatten(),
            header,
            life,
            instance,
            class_as_of: None,
            code: ObjectCode::HeldBack,
            expire_after: None,
            rollout: Rollout::Unknown,
            rollout_as_of: None,
            last_write: LastWrite::default(),
            waiting: FairQueue::default(),
            running: false,
            run_limit: MAX_RUN_CALLS,
            deferred_header: None,
            is_resting: false,
            closing: None,
            conversion: None,
            delay: None,
            queued: None,
            awaited_task: None,
            timers_since: None,
            chains: Default::default(),
            precedence: Precedence::default(),
            call_share: CallShare::default(),
            mail: Default::default(),
            held_until: Instant::default(),
            demand: Demand::default(),
            rate: TurnRate::default(),
            legacy_keys_read: None,
        })
    }

    /// Queues the object if it has work. An unborn one is kept only that long.
    pub fn put_back(&mut self, mut object: Box<Object>, wall: Timestamp) {
        let queue = object.queue(wall);
        let has_work = queue.is_some();
        if let Some(queue) = queue.filter(|_| !object.running && object.queued != queue) {
            object.queued = Some(queue);
            self.queues.push(queue, object.instance);
        }
        if !has_work && !object.running && !object.rate.is_hot() {
            object.waiting.shrink_to_fit();
        }
        if has_work || object.running || object.waiting.has_deferred() || object.life == Life::Here
        {
            let id = object.instance;
            let is_same =
                |(own, it): &(InstanceId, Box<Object>)| own.hash == id.hash && it.key == object.key;
            self.live.entry(id.hash, is_same, |(own, _)| own.hash).insert((id, object));
        }
    }

    pub fn evict_idle_objects(&mut self, txn: &mut Txn<'_>) {
        let now = txn.cx.now.instant;

        while txn.cx.scheduler.allows(Job::Eviction, now) {
            let crowded = self.checks.len() > MAX_LIVE;
            let gap = if crowded { IDLE_WHILE_CROWDED } else { IDLE };
            let due = |(checked, _): &mut (Instant, _)| now - *checked >= gap;
            let Some((_, instance)) = self.checks.pop_front_if(due) else { break };
            txn.cx.scheduler.charge(Job::Eviction, now, ROW_COST);
            let Some((_, object)) = self.live.find(instance.hash, |(id, _)| *id == instance) else {
                continue;
            };
            let allowed = match (crowded, object.demand.is_contested(txn.cx.now.wall)) {
                (true, _) => IDLE_WHILE_CROWDED,
                (false, true) => IDLE_WHILE_CHALLENGED,
                (false, false) => IDLE,
            };
            if object.running
                || object.waiting.has_reads_out()
                || object.waiting.has_deferred()
                || object.queued.is_some()
                || object.is_resting
                || object.closing.is_some()
                || object.is_converting()
                || object.rate.idle_for(now) < allowed
            {
                self.checks.push_back((now, instance));
            } else {
                self.take_instance(instance);
            }
        }
        if self.live.capacity() > 4 * self.checks.len().max(256) {
            self.live.shrink_to_fit(|(id, _)| id.hash);
            self.checks.shrink_to_fit();
        }
    }

    /// Checks each instance against its rows, which `view` shows.
    pub fn validate(&self, view: impl Fn(&Space) -> SpaceView) {
        for Object { key, space, header, life, reservation, .. } in self.iter() {
            let rows = view(space);
            let Presence::Here(stored) = Presence::of(&rows) else {
                assert!(*life == Life::Unborn, "{key:?} is in memory, and has no header");
                continue;
            };
            assert!(*life == Life::Here, "{key:?} has a header, and is not here");
            assert_eq!(
                (header.version, header.alarm),
                (stored.version, stored.alarm),
                "{key:?} is unsaved"
            );
            assert!(
                reservation.is_none() || header.schema.is_none(),
                "{key:?} is reserved, yet has data"
            );
            let first_task = rows.under(TASK, None, 1).pop().map(|(row, _)| TaskId::of_row(&row));
            assert_eq!(header.next_task, first_task, "{key:?} would miss a task");
        }
    }
}
