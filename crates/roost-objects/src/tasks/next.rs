//! Chooses an object's next task: the first in its queue, but a message or callback lets due timers
//! go first. So it never sees a job half done, or what a timer should have ended by now.
//!
//! No timers hold it up for good: it passes a runaway (`spinning`), and see
//! [`Precedence`](crate::object::Precedence).
//!
//! Calls pass a long queue of messages and callbacks by the same rule.

use std::time::Duration;

use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{Task, decode_task};
use crate::object::Object;
use crate::rows::{Lineage, RowsExt, TASK, TIMER, TaskId};

/// In one step, so that a long queue holds up no other object.
const TASKS_SEARCHED_AT_ONCE: usize = 32;

/// A call waits behind the messages that came before it for this long at least.
const CALLS_PASS_AFTER: Duration = Duration::from_millis(20);

impl Tasks<'_, '_> {
    /// Whether the object's next request goes ahead of its due tasks. It passes no due timer.
    pub fn lets_call_pass(&self, object: &mut Object) -> bool {
        let now = self.txn.cx.now;
        let call =
            object.waiting.front().filter(|it| it.delivery.request.operation.call().is_some());
        let has_waited = call.is_some_and(|it| now.instant - it.since >= CALLS_PASS_AFTER);
        if !has_waited || !object.call_share.is_owed() || object.has_urgent_chores(now.wall) {
            return false;
        }
        let time = object.time(now.wall);
        let passes =
            self.next_task(object).is_some_and(|(_, task, _)| task.is_message_or_callback())
                && object.precedence.found().all(|id| id.due > time);
        if passes {
            object.precedence.end_wait();
        }
        passes
    }

    /// `None` if the search for timers takes another step.
    pub(super) fn next_task(&self, object: &mut Object) -> Option<(TaskId, Task, Lineage)> {
        let read = |object: &Object, id| {
            let (task, lineage) = self.task(object, id).expect("a task that is named exists");
            (id, task, lineage)
        };
        let first = read(object, object.next_task()?);
        if !first.1.is_message_or_callback() {
            return Some(first);
        }
        let wall = self.txn.cx.now.wall;
        object.precedence.begin_wait(first.0, object.header.serial, self.txn.cx.longest_chain);
        if !self.search_due_timers(object, object.time(wall)) {
            return None;
        }
        // One that is due after the expiry rings only if what came before puts that off.
        let can_run =
            |&id: &TaskId| !self.is_runaway(object, id) && !object.is_waiting_deadline(id);
        let ahead = (object.precedence.ahead().find(can_run))
            .filter(|&id| id.due <= object.time(wall) && !object.expired_before(id, wall));
        Some(ahead.map_or(first, |id| read(object, id)))
    }

    /// Goes on where the last search ended. Says whether it has found all that are due at `time`.
    fn search_due_timers(&self, object: &mut Object, time: Timestamp) -> bool {
        let space = self.txn.space(&object.space);
        if space.under(TIMER, None, 1).is_empty() {
            return true;
        }
        for _ in 0..TASKS_SEARCHED_AT_ONCE {
            let after = object.precedence.searched().map(TaskId::row);
            let next = space.under(TASK, after.as_deref(), 1).pop();
            let next = next.map(|(row, task)| (TaskId::of_row(&row), task));
            let Some((id, task)) = next.filter(|(id, _)| id.due <= time) else { return true };
            object.precedence.on_searched(id, decode_task(&task).0.0.is_timer());
        }
        false
    }
}
