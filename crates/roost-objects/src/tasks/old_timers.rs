//! Finds the timers that a delete under release 0.3.0 cancelled and left stored, and has them swept.
//!
//! Each of their objects has an alarm, so a shard walks its alarms once after the upgrade. An object that
//! is imported or moves in is looked at as it comes.

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::SpaceView;
use roost_types::background::{Job, OBJECT_COST, ROW_COST};
use roost_types::bugs::Bug;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::Tasks;
use super::cancelled::{TIMERS_REMOVED_AT_ONCE, is_cancelled_timer};
use super::queue::decode_task;
use crate::object::{Object, object_of_alarm};
use crate::rows::{ALARMS, OLD_TIMERS_SWEPT, RowsExt, TASK};
use crate::txn::Txn;

const ALARMS_PER_STEP: usize = 8;

pub enum OldTimerSearch {
    /// After that alarm.
    Due(Option<Bytes>),
    Done,
}

impl OldTimerSearch {
    pub fn load(log: &Leader<'_>) -> Self {
        let is_noted = log.space(&OLD_TIMERS_SWEPT).read::<()>(b"").is_some();
        if is_noted { Self::Done } else { Self::Due(None) }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        matches!(self, Self::Due(_)).then(Instant::default)
    }

    /// Returns the objects that may have such timers.
    pub fn step(&mut self, txn: &mut Txn<'_>) -> Vec<ObjectKey> {
        let now = txn.cx.now.instant;
        let may_step = self.wake_at().is_some()
            && txn.cx.scheduler.allows(Job::Reviews, now)
            && !txn.is_entry_full();
        let (Self::Due(after), true) = (&mut *self, may_step) else { return Vec::new() };
        let alarms = txn.space(&ALARMS).under(b"", after.as_deref(), ALARMS_PER_STEP);
        let Some((last, _)) = alarms.last() else {
            // A shard with no alarm has nothing to spare its next leader.
            if after.is_some() {
                txn.put(&OLD_TIMERS_SWEPT, Bytes::new(), &());
            }
            *self = Self::Done;
            return Vec::new();
        };
        *after = Some(last.clone());
        let mut objects = Vec::from_iter(alarms.iter().map(|(row, _)| object_of_alarm(row)));
        objects.retain(|key| {
            let (rows, may_have) = look(&txn.space(&key.into()));
            txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST + ROW_COST * rows as u32);
            may_have
        });
        objects
    }
}

/// Reads a page of the object's tasks. Returns how many, and whether it needs a sweep and has none.
fn look(object: &SpaceView) -> (usize, bool) {
    let tasks = object.under(TASK, None, TIMERS_REMOVED_AT_ONCE);
    let may_have = tasks.len() == TIMERS_REMOVED_AT_ONCE
        || tasks.iter().any(|(row, task)| is_cancelled_timer(object, row, task));
    (tasks.len(), may_have && !tasks.iter().any(|(_, task)| decode_task(task).0.0.is_sweep()))
}

impl Tasks<'_, '_> {
    pub fn sweep_old_timers(&mut self, object: &mut Object) {
        let has_tasks = object.header.next_task.is_some() && !Bug::TimersOf0_3.is_planted();
        if has_tasks && look(&self.txn.space(&object.space)).1 {
            self.plan_sweep_step(object);
        }
    }
}
