//! Finds sleeping objects whose time is ahead of the cluster's, so that their timers run again.
//!
//! Such an object's alarm is far in the future, so nothing else would wake it. A shard notes the
//! latest time at which it set an alarm. If that is in the future, or was never noted, its leader
//! walks the alarms once, in the background. Otherwise this costs a row a second, and a failover
//! nothing.

use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::ObjectKey;
use roost_types::time::{Instant, Timestamp};

use super::alarms::object_of_alarm;
use crate::rows::{ALARMS, LAST_ALARM_SET, Presence, RowsExt};
use crate::txn::Txn;

/// How stale the noted time may be, and how far ahead it may be with no harm.
const PRECISION: Duration = Duration::from_secs(1);

const ALARMS_PER_STEP: usize = 32;

#[derive(Default)]
pub struct ClockSurvey {
    /// As stored. It is lowered only when a walk has ended, so a new leader begins one again.
    last_alarm_set: Timestamp,
    walk: Option<Walk>,
}

struct Walk {
    /// The cluster's time at the last step. If that goes back, the walk begins again.
    time: Timestamp,
    after: Option<Bytes>,
}

impl ClockSurvey {
    pub fn load(log: &Leader<'_>) -> Self {
        let noted = log.space(&LAST_ALARM_SET).read(b"");
        let has_alarms = || !log.space(&ALARMS).under(b"", None, 1).is_empty();
        // Alarms from a release that noted nothing may have been set at any time.
        let assumed = || Timestamp(if has_alarms() { u64::MAX } else { 0 });
        Self { last_alarm_set: noted.unwrap_or_else(assumed), walk: None }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.walk.as_ref().map(|_| Instant::default())
    }

    pub(super) fn note_alarm_set(&mut self, txn: &mut Txn<'_>) {
        if txn.cx.now.wall > self.last_alarm_set + PRECISION {
            self.note_time(txn);
        }
    }

    /// Takes a step of the walk. Returns the objects whose time stands still, which a save
    /// restarts.
    pub fn step(&mut self, txn: &mut Txn<'_>) -> Vec<ObjectKey> {
        let now = txn.cx.now;
        let is_ahead = |time| time > now.wall + PRECISION;
        if is_ahead(self.walk.as_ref().map_or(self.last_alarm_set, |walk| walk.time)) {
            self.walk = Some(Walk { time: now.wall, after: None });
        }
        let Some(walk) = self.walk.take_if(|_| txn.cx.scheduler.allows(Job::Reviews, now.instant))
        else {
            return Vec::new();
        };
        let alarms = txn.space(&ALARMS).under(b"", walk.after.as_deref(), ALARMS_PER_STEP);
        let mut stopped = Vec::new();
        for (row, _) in &alarms {
            txn.cx.scheduler.charge(Job::Reviews, now.instant, OBJECT_COST);
            let key = object_of_alarm(row);
            if let Presence::Here(header) = Presence::of(&txn.space(&(&key).into()))
                && header.restarted_time(now.wall).is_some()
            {
                stopped.push(key);
            }
        }
        match alarms.get(ALARMS_PER_STEP - 1) {
            Some((last, _)) => {
                self.walk = Some(Walk { time: now.wall, after: Some(last.clone()) });
            }
            None => self.note_time(txn),
        }
        stopped
    }

    fn note_time(&mut self, txn: &mut Txn<'_>) {
        let now = txn.cx.now.wall;
        self.last_alarm_set = now;
        txn.put(&LAST_ALARM_SET, Bytes::new(), &now);
    }
}
