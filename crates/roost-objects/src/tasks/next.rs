//! Chooses an object's next task: the first in its queue, but a message or callback lets due timers
//! go first. So it never sees a job half done, or what a timer should have ended by now.
//!
//! No timers hold it up for good: it passes a runaway (`spinning`), and see
//! [`Precedence`](crate::object::Precedence).

use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{Task, decode_task};
use crate::object::Object;
use crate::rows::{Lineage, RowsExt, TASK, TIMER, TaskId};

/// In one step, so that a long queue holds up no other object.
const TASKS_SEARCHED_AT_ONCE: usize = 32;

impl Tasks<'_, '_> {
    /// `None` if the search for timers takes another step.
    pub(super) fn next_task(&self, object: &mut Object) -> Option<(TaskId, Task, Lineage)> {
        let read = |object: &Object, id| {
            let (task, lineage) = self.task(object, id).expect("a task that is named exists");
            (id, task, lineage)
        };
        let first = read(object, object.header.next_task?);
        if !matches!(first.1, Task::Message { .. } | Task::Own { timer: None, .. }) {
            return Some(first);
        }
        let wall = self.txn.cx.now.wall;
        object.precedence.begin_wait(first.0, object.header.serial);
        if !self.search_due_timers(object, object.time(wall)) {
            return None;
        }
        // One that is due after the expiry rings only if what came before puts that off.
        let ahead = (object.precedence.ahead().find(|&id| !self.is_runaway(object, id)))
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
