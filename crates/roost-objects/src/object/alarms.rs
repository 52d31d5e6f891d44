//! The shard's index of which object has work when, so that a sleeping object's timers cost
//! nothing.
//!
//! An alarm's row stays until its object's work is in the log, so a failover loses none.

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::SpaceView;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::ObjectKey;
use roost_types::time::{Timestamp, earliest};

use super::Object;
use super::clock_survey::ClockSurvey;
use crate::rows::{ALARMS, Convergence, RowsExt, number, row};
use crate::txn::Txn;

const ALARMS_PER_STEP: usize = 16;

pub struct Alarms {
    /// Every alarm up to this row has rung under this leader.
    rung_through: Option<Bytes>,
    /// No alarm that has yet to ring is earlier.
    next: Option<Timestamp>,
    pub survey: ClockSurvey,
}

impl Alarms {
    pub fn load(log: &Leader<'_>) -> Self {
        Self { rung_through: None, next: Some(Timestamp(0)), survey: ClockSurvey::load(log) }
    }

    pub fn next(&self) -> Option<Timestamp> {
        self.next
    }

    pub fn is_due(&self, wall: Timestamp) -> bool {
        self.next.is_some_and(|next| next <= wall)
    }

    /// After the time of day went back, what has rung may be in the future again.
    pub fn rewind(&mut self) {
        (self.rung_through, self.next) = (None, Some(Timestamp(0)));
    }

    /// Keeps the object's alarm no later than its next work. One that is too early is left alone,
    /// so that pushing an expiry back on every write costs nothing.
    pub(super) fn arm(&mut self, txn: &mut Txn<'_>, object: &mut Object) {
        let wall = txn.cx.now.wall;
        keep_time_running(txn, object);
        let convergence = object.header.convergence;
        let task = object.header.next_task.map(|task| convergence.cluster_time(task.due));
        let wanted = task.into_iter().chain(object.next_chore(wall)).min();
        let armed = object.header.alarm;
        let too_late = wanted.is_some_and(|wanted| armed.is_none_or(|armed| wanted < armed));
        let spent = object.alarm_has_rung(wall) && wanted.is_none_or(|wanted| wanted > wall);
        if too_late || spent {
            disarm(txn, object);
            object.header.alarm = wanted;
            wanted.into_iter().for_each(|at| self.set_alarm(txn, at, &object.key));
        }
    }

    pub fn set_alarm(&mut self, txn: &mut Txn<'_>, at: Timestamp, object: &ObjectKey) {
        let row = alarm_row(at, object);
        // An alarm that is due already need not ring: its object is checked out, and will be
        // queued.
        if at > txn.cx.now.wall {
            self.rung_through.take_if(|rung| *rung >= row);
            self.next = earliest(self.next, at);
        }
        txn.put(&ALARMS, row, &());
        self.survey.note_alarm_set(txn);
    }

    /// Whether the object's header and the index agree.
    pub fn validate(index: &SpaceView, Object { key, header, .. }: &Object) {
        let is_indexed = |at| index.read::<()>(&alarm_row(at, key)).is_some();
        assert!(header.alarm.is_none_or(is_indexed), "the alarm of {key:?} would never ring");
    }

    /// The next few alarms that are due: the time and the row of each.
    pub fn take_due(&mut self, txn: &mut Txn<'_>) -> Vec<(Timestamp, Bytes)> {
        let rows = txn.space(&ALARMS).under(b"", self.rung_through.as_deref(), ALARMS_PER_STEP + 1);
        let mut due = Vec::new();
        self.next = None;
        for (row, _) in rows {
            let at = Timestamp(number(&row));
            if at > txn.cx.now.wall || due.len() == ALARMS_PER_STEP {
                self.next = Some(at);
                break;
            }
            self.rung_through = Some(row.clone());
            txn.cx.scheduler.charge(Job::Alarms, txn.cx.now.instant, OBJECT_COST);
            due.push((at, row));
        }
        due
    }
}

fn alarm_row(at: Timestamp, object: &ObjectKey) -> Bytes {
    row(&[&at.0.to_be_bytes(), object.as_bytes()])
}

pub fn object_of_alarm(row: &Bytes) -> ObjectKey {
    ObjectKey::try_from(row.slice(8..)).expect("an alarm's row ends with a key")
}

pub fn disarm(txn: &mut Txn<'_>, object: &mut Object) {
    if let Some(at) = object.header.alarm.take() {
        txn.remove(&ALARMS, alarm_row(at, &object.key));
    }
}

fn keep_time_running(txn: &mut Txn<'_>, Object { key, header, last_write, .. }: &mut Object) {
    let now = txn.cx.now.wall;
    if let Some(convergence) = header.restarted_time(now) {
        let ahead = header.time.since(now);
        tracing::debug!(object = ?key, ?ahead, "its time runs slow until it is true again");
        txn.cx.counters.objects_ahead += 1;
        header.convergence = convergence;
        // Wrong clocks may have made the time since the last write look longer than it was.
        last_write.renew(header.time);
    } else if header.convergence.is_over(now) {
        header.convergence = Convergence::default();
    }
}
