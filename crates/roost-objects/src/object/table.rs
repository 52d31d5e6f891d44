//! A shard's objects that are in memory: which has work next, and which has been idle too long.

use std::collections::VecDeque;
use std::time::Duration;

use roost_storage::{Space, SpaceView};
use roost_types::background::{Job, ROW_COST};
use roost_types::collections::Map;
use roost_types::ids::ObjectKey;
use roost_types::request::Delivery;
use roost_types::time::{Instant, Timestamp};

use super::call_share::CallShare;
use super::lifespans::Rollout;
use super::rate::TurnRate;
use super::reservation::Reservation;
use super::run_queue::{RunQueue, RunQueues};
use super::{Life, Object, Precedence};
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

    pub fn take(&mut self, key: &ObjectKey) -> Option<Box<Object>> {
        self.live.remove(key)
    }

    pub fn take_ready(&mut self, queue: RunQueue) -> Option<Box<Object>> {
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

    pub fn instantiate(
        &mut self,
        txn: &Txn<'_>,
        key: &ObjectKey,
        header: Header,
        life: Life,
    ) -> Box<Object> {
        self.instances += 1;
        self.checks.push_back((txn.cx.now.instant, key.clone(), self.instances));
        let space = Space::from(key);
        let may_be_reserved = life == Life::Here && header.schema.is_none();
        let reservation = may_be_reserved.then(|| Reservation::of(&txn.space(&space)));
        Box::new(Object {
            key: key.clone(),
            space,
            reservation: reservation.flatten(),
            header,
            life,
            instance: self.instances,
            class_as_of: None,
            release: None,
            class_schema: None,
            expire_after: None,
            rollout: Rollout::Unknown,
            last_write: LastWrite::default(),
            waiting: FairQueue::default(),
            running: false,
            queued: None,
            awaited_task: None,
            timers_since: None,
            chains: Vec::new(),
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
            self.queues.push(queue, object.key.clone());
        }
        if !has_work && !object.running {
            // Even an empty queue is larger than all the rest of the instance.
            object.waiting.shrink_to_fit();
        }
        if has_work || object.running || object.life == Life::Here {
            self.live.insert(object.key.clone(), object);
        }
    }

    pub fn evict_idle_objects(&mut self, txn: &mut Txn<'_>) {
        let now = txn.cx.now.instant;

        while txn.cx.scheduler.allows(Job::Eviction, now) {
            let crowded = self.checks.len() > MAX_LIVE;
            let gap = if crowded { IDLE_WHILE_CROWDED } else { IDLE };
            let due = |(checked, ..): &mut (Instant, _, _)| now - *checked >= gap;
            let Some((_, key, instance)) = self.checks.pop_front_if(due) else { break };
            txn.cx.scheduler.charge(Job::Eviction, now, ROW_COST);
            let Some(object) = self.get(&key).filter(|object| object.instance == instance) else {
                continue;
            };
            let allowed = match (crowded, object.demand.is_contested(txn.cx.now.wall)) {
                (true, _) => IDLE_WHILE_CROWDED,
                (false, true) => IDLE_WHILE_CHALLENGED,
                (false, false) => IDLE,
            };
            if object.running
                || object.waiting.has_reads_out()
                || object.queued.is_some()
                || object.rate.idle_for(now) < allowed
            {
                self.checks.push_back((now, key, instance));
            } else {
                self.live.remove(&key);
            }
        }
        if self.live.capacity() > 4 * self.checks.len().max(256) {
            self.live.shrink_to_fit();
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
