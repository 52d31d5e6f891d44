//! The timers that a delay may have pushed past a deadline.
//!
//! A turn is *delayed* if it is a callback's, if it runs late or if its object is closing. The timers that
//! are set from then on are *steps*, and a deadline that was set earlier and is near waits for them.

use std::time::Duration;

use roost_api::closing::Delay;
use roost_api::runtime::Changes;
use roost_types::bugs::Bug;
use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{DueTask, Task};
use crate::object::Object;
use crate::rows::{DELAY_ROW, RowsExt, TIMER, TaskId};

/// Clocks may differ by this much, so no app can count on less.
pub(super) const LATE: Duration = Duration::from_millis(250);

impl Tasks<'_, '_> {
    /// The task's turn at `time` is about to make these changes.
    pub fn note_steps(
        &mut self,
        object: &mut Object,
        due: &DueTask,
        time: Timestamp,
        changes: &Changes,
    ) {
        if !changes.timers.values().any(Option::is_some) || Bug::ForgottenSteps.is_planted() {
            return;
        }
        let is_closing = object.closing.is_some();
        let is_delayed = is_closing
            || matches!(due.task, Task::Own { timer: None, .. })
            || time.since(self.first_due(object, due.id)) > LATE;
        // With no other timer, it has no deadline that could pass a step.
        let own = usize::from(due.task.is_timer());
        if !is_delayed || self.txn.space(&object.space).under(TIMER, None, own + 1).len() <= own {
            return;
        }
        let delay = Delay::after(self.delay(object), is_closing, time, object.header.serial);
        object.delay = Some(delay.into());
        self.txn.put(&object.space, DELAY_ROW.into(), &delay);
    }

    /// The object's last delay, if the deadline waits for its steps.
    pub(super) fn delay_before(&self, object: &Object, deadline: TaskId) -> Option<Delay> {
        self.delay(object).filter(|it| it.holds_deadline(deadline.serial, deadline.due))
    }

    fn delay(&self, object: &Object) -> Option<Delay> {
        object.delay.as_deref().copied().or_else(|| self.txn.read(&object.space, DELAY_ROW))
    }
}
