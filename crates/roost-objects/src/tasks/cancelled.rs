//! Cancels all of an object's timers in bounded time, however many it has.
//!
//! Past the first few, timers only lose their names, so they can no longer ring. A *sweep* then drops
//! their tasks, a page at a time. The sweep is a task too, so any later owner finishes it.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_storage::{Patch, SpaceView};
use roost_types::background::{Job, ROW_COST, SLICE};
use roost_types::ids::ObjectKey;

use super::Tasks;
use super::failed::record_row;
use super::queue::{Task, decode_task, timer_row};
use crate::object::Object;
use crate::rows::{PatchExt, RowsExt, TASK, TIMER, TaskId, decode};

/// Removing this many takes about one slice of background work.
pub(super) const TIMERS_REMOVED_AT_ONCE: usize = 128;

/// A [`Task::ReviewFailed`] with this `after` is a step of a sweep. No work has a higher id, so a release
/// that knows no sweeps can read the task, and does nothing for it.
pub(super) const SWEEP: u64 = u64::MAX;

/// By the task of each sweep's next step, the last task that it has read. A step that is not
/// here starts from the front.
#[derive(Default)]
pub struct TimerSweeps(BTreeMap<(ObjectKey, TaskId), TaskId>);

impl Task {
    pub fn is_sweep(&self) -> bool {
        matches!(self, Self::ReviewFailed { after: SWEEP })
    }

    /// Whether it is a timer that has lost its name, which another may have by now.
    fn has_lost_name(&self, id: TaskId, read: impl FnOnce(&[u8]) -> Option<TaskId>) -> bool {
        matches!(self, Self::Own { timer: Some(name), .. } if read(&timer_row(name)) != Some(id))
    }
}

/// Whether an export leaves this row of the object out. A delete under release 0.3.0 began no sweep.
/// A timer that has failed stays with its record, until its next try drops both.
pub fn is_cancelled_timer(object: &SpaceView, row: &Bytes, value: &Bytes) -> bool {
    row.starts_with(TASK) && {
        let id = TaskId::of_row(row);
        decode_task(value).0.0.has_lost_name(id, |name| object.read(name))
            && object.get(&record_row(id.serial)).is_none()
    }
}

impl Tasks<'_, '_> {
    pub fn cancel_all_timers(&mut self, object: &mut Object) {
        let timers = self.txn.space(&object.space).under(TIMER, None, TIMERS_REMOVED_AT_ONCE);
        if !timers.is_empty() {
            self.txn.write(&object.space, Patch::clearing(TIMER));
        }
        timers.iter().for_each(|(_, id)| self.unschedule(object, decode(id)));
        if timers.len() == TIMERS_REMOVED_AT_ONCE {
            self.plan_sweep_step(object);
        }
    }

    pub(super) fn plan_sweep_step(&mut self, object: &mut Object) -> TaskId {
        self.schedule_after(object, 2 * SLICE, &Task::ReviewFailed { after: SWEEP }, None)
    }

    pub(super) fn sweep_cancelled_timers(&mut self, object: &mut Object, step: TaskId) {
        let after = self.state.sweeps.0.remove(&(object.key.clone(), step)).map(TaskId::row);
        let space = self.txn.space(&object.space);
        let rows = space.under(TASK, after.as_deref(), TIMERS_REMOVED_AT_ONCE);
        let cost = ROW_COST * rows.len() as u32;
        self.txn.cx.scheduler.charge(Job::Alarms, self.txn.cx.now.instant, cost);
        for (row, task) in &rows {
            self.drop_if_cancelled(object, TaskId::of_row(row), &decode_task(task).0.0);
        }
        if let Some((last, _)) = rows.get(TIMERS_REMOVED_AT_ONCE - 1) {
            let next = self.plan_sweep_step(object);
            self.state.sweeps.0.insert((object.key.clone(), next), TaskId::of_row(last));
        }
    }

    pub(super) fn is_cancelled(&self, object: &Object, id: TaskId, task: &Task) -> bool {
        task.has_lost_name(id, |name| self.txn.read(&object.space, name))
    }

    /// Says whether it did.
    pub(super) fn drop_if_cancelled(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: &Task,
    ) -> bool {
        let is_cancelled = self.is_cancelled(object, id, task);
        if is_cancelled {
            self.unschedule(object, id);
        }
        is_cancelled
    }

    /// Drops a cancelled timer, or takes a step of a sweep, if that is the object's
    /// first task. It need not be due. Returns the most tasks that this can have dropped.
    pub fn drop_first_if_cancelled(&mut self, object: &mut Object) -> Option<usize> {
        let id = object.header.next_task?;
        let (task, _) = self.task(object, id)?;
        if !task.is_sweep() {
            return self.drop_if_cancelled(object, id, &task).then_some(1);
        }
        self.unschedule(object, id);
        self.sweep_cancelled_timers(object, id);
        Some(TIMERS_REMOVED_AT_ONCE)
    }
}
