//! The shard's index of which object has work when, so that a sleeping object's timers cost
//! nothing.
//!
//! An alarm's row stays until its object's work is in the log, so a failover loses none.

use bytes::Bytes;

use super::convergence::Convergence;
use super::layout::{ALARMS, Typed, number, row};
use super::object::Object;
use super::tenure::Owner;
use crate::background::{Job, OBJECT_COST};
use crate::ids::ObjectKey;
use crate::time::{Timestamp, earliest};

const ALARMS_PER_STEP: usize = 16;

pub(super) struct Alarms {
    /// Every alarm up to this row has rung in this tenure.
    rung_through: Option<Bytes>,
    /// No alarm that has yet to ring is earlier.
    next: Option<Timestamp>,
}

impl Default for Alarms {
    fn default() -> Self {
        Self { rung_through: None, next: Some(Timestamp(0)) }
    }
}

impl Alarms {
    pub fn next(&self) -> Option<Timestamp> {
        self.next
    }

    pub fn is_due(&self, wall: Timestamp) -> bool {
        self.next.is_some_and(|next| next <= wall)
    }

    /// After the time of day went back, what has rung may be in the future again.
    pub fn rewind(&mut self) {
        *self = Self::default();
    }
}

fn alarm_row(at: Timestamp, object: &ObjectKey) -> Bytes {
    row(&[&at.0.to_be_bytes(), object.as_bytes()])
}

pub(super) fn object_of_alarm(row: &Bytes) -> ObjectKey {
    ObjectKey::try_from(row.slice(8..)).expect("an alarm's row ends with a key")
}

impl Owner<'_> {
    /// Keeps the object's alarm no later than its next work. One that is too early is left alone,
    /// so that pushing an expiry back on every write costs nothing.
    pub fn arm(&mut self, object: &mut Object) {
        let wall = self.cx.now.wall;
        self.keep_time_running(object);
        let convergence = object.header.convergence;
        let task = object.header.next_task.map(|task| convergence.cluster_time(task.due));
        let wanted = task.into_iter().chain(object.next_chore()).min();
        let armed = object.header.alarm;
        let too_late = wanted.is_some_and(|wanted| armed.is_none_or(|armed| wanted < armed));
        let spent = object.alarm_has_rung(wall) && wanted.is_none_or(|wanted| wanted > wall);
        if too_late || spent {
            self.disarm(object);
            object.header.alarm = wanted;
            wanted.into_iter().for_each(|at| self.set_alarm(at, &object.key));
        }
    }

    fn keep_time_running(&mut self, Object { key, header, .. }: &mut Object) {
        let now = self.cx.now.wall;
        if let Some(convergence) = header.restarted_time(now) {
            let ahead = header.time.since(now);
            tracing::debug!(object = ?key, ?ahead, "its time runs slow until it is true again");
            self.cx.counters.objects_ahead += 1;
            header.convergence = convergence;
        } else if header.convergence.is_over(now) {
            header.convergence = Convergence::default();
        }
    }

    pub fn disarm(&mut self, object: &mut Object) {
        if let Some(at) = object.header.alarm.take() {
            self.remove(&ALARMS, alarm_row(at, &object.key));
        }
    }

    pub fn set_alarm(&mut self, at: Timestamp, object: &ObjectKey) {
        let row = alarm_row(at, object);
        let alarms = &mut self.tenure.alarms;
        // One that is due already needs no ringing: its object is in hand, and will be queued.
        if at > self.cx.now.wall {
            alarms.rung_through.take_if(|rung| *rung >= row);
            alarms.next = earliest(alarms.next, at);
        }
        self.put(&ALARMS, row, &());
        self.note_alarm_set();
    }

    pub fn ring_alarms(&mut self) {
        let wall = self.cx.now.wall;
        if !self.tenure.alarms.is_due(wall) || !self.tenure.objects.queues.wants_alarms() {
            return;
        }
        let after = self.tenure.alarms.rung_through.clone();
        let rows = self.log.space(&ALARMS).under(b"", after.as_deref(), ALARMS_PER_STEP + 1);
        self.tenure.alarms.next = None;
        for (position, (row, _)) in rows.into_iter().enumerate() {
            let at = Timestamp(number(&row));
            if at > wall || position == ALARMS_PER_STEP {
                self.tenure.alarms.next = earliest(self.tenure.alarms.next, at);
                break;
            }
            self.tenure.alarms.rung_through = Some(row.clone());
            self.cx.pacer.charge(Job::Alarms, self.cx.now.instant, OBJECT_COST);
            self.ring(at, row);
        }
        self.tenure.objects.queues.on_alarms_rung();
    }

    fn ring(&mut self, at: Timestamp, row: Bytes) {
        let key = object_of_alarm(&row);
        let Some(object) = self.wake(&key) else {
            self.remove(&ALARMS, row);
            return self.drop_pointer(&key);
        };
        if object.header.alarm != Some(at) {
            self.remove(&ALARMS, row);
        }
        self.put_back(object);
    }
}
