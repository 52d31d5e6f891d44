//! Keeps a message that was refused, and that has no callback to hear of it.
//!
//! It is listed as failed work for a time, and runs again only if an operator retries it. In every
//! other way its object behaves as if it had ended.

use roost_api::failed::MAX_REFUSED_SENDS;
use roost_types::ids::ObjectKey;

use super::Tasks;
use super::failed::FailedWork;
use crate::object::Object;
use crate::rows::TaskId;

/// Each had fewer than [`MAX_REFUSED_SENDS`] records before it when it was kept. Older work that fails
/// later can push one beyond this, which then waits for its time.
const RECORDS_SEARCHED: usize = 2 * MAX_REFUSED_SENDS;

impl FailedWork {
    pub(super) fn is_refused_send(&self) -> bool {
        self.history.is_of_refused_send(self.kind)
    }

    /// Whether its task only drops it. A retry clears the count of errors.
    pub(super) fn is_set_aside(&self) -> bool {
        self.is_refused_send() && self.history.errors > 0
    }

    /// The sender whose later messages wait behind it.
    pub(super) fn blocked_sender(&self) -> Option<&ObjectKey> {
        self.from.as_ref().filter(|_| !self.is_refused_send())
    }
}

impl Tasks<'_, '_> {
    pub fn refused_sends(&self, object: &Object) -> Vec<TaskId> {
        if self.failed_counts(&object.key).total() == 0 {
            return Vec::new();
        }
        let records = self.failed_after(object, 0, RECORDS_SEARCHED).into_iter();
        records.filter(|(_, work)| work.is_refused_send()).map(|(_, work)| work.task).collect()
    }

    pub fn drop_refused_sends(&mut self, object: &mut Object) {
        self.refused_sends(object).into_iter().for_each(|task| self.unschedule(object, task));
    }

    /// Says whether it did.
    pub(super) fn drop_if_set_aside(&mut self, object: &mut Object, task: TaskId) -> bool {
        let is_set_aside =
            self.failed_work(object, task.serial).is_some_and(|it| it.is_set_aside());
        if is_set_aside {
            self.unschedule(object, task);
        }
        is_set_aside
    }
}
