//! A timer whose turn does nothing but set it again. It is always due, so no call runs that could
//! stop it. A delete may pass it, since it has no work to lose.

use roost_sdk::runtime::Changes;
use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{Task, timer_row};
use crate::object::Object;
use crate::rows::{RowsExt, TASK, TaskId};

impl Task {
    /// Whether it is a timer, and `changes` only set it again for the same call.
    pub fn is_only_repeated_by(&self, changes: &Changes) -> bool {
        let Self::Own { timer: Some(name), call, .. } = self else { return false };
        let Changes { delete, rows, timers, messages, effects } = changes;
        let is_idle = !delete && rows.is_empty() && messages.is_empty() && effects.is_empty();
        let next = timers.get(name).and_then(Option::as_ref);
        is_idle && timers.len() == 1 && next.is_some_and(|next| next.call == *call)
    }
}

impl Tasks<'_, '_> {
    /// The turn of `task` has just set it again, and done nothing else.
    pub fn note_spin(&self, object: &mut Object, task: &Task) {
        if let Task::Own { timer: Some(name), .. } = task {
            let next = self.txn.read(&object.space, &timer_row(name));
            // One that waits between its turns is watching the time, and may yet act.
            object.spinning = next.filter(|next: &TaskId| next.due <= object.header.time);
        }
    }

    /// Whether no task is due but a timer that spins.
    pub fn is_only_spinning(&self, object: &Object, wall: Timestamp) -> bool {
        let first = object.spinning.filter(|&id| object.header.next_task == Some(id));
        first.is_some_and(|first| {
            let next = self.txn.space(&object.space).under(TASK, Some(&first.row()), 1);
            next.iter().all(|(row, _)| TaskId::of_row(row).due > object.time(wall))
        })
    }
}
