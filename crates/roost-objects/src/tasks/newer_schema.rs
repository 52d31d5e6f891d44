//! Lists the work of an object whose schema is newer than this build's, or whose code is not here yet.
//!
//! Such work is never tried, so no failure would record it. It keeps its place in the queue, and
//! so still runs before any call once a newer build has the object.

use roost_sdk::failed::Kind;
use roost_sdk::runtime::Failure;

use super::Tasks;
use super::failed::FailedWork;
use super::queue::Task;
use crate::object::Object;
use crate::rows::{RowsExt, TASK, TaskId};

/// The first few are enough to show an operator the object.
const MAX_LISTED: usize = 8;

impl Tasks<'_, '_> {
    pub fn list_work_for_newer_build(&mut self, object: &Object) {
        let wall = self.txn.cx.now.wall;
        if !object.has_due_task_for_newer_build(wall) {
            return;
        }
        let failure = Failure::BadArguments(match object.code.schema() {
            Some(_) => "the object has a newer schema than this build".into(),
            None => "this node has yet to load the object's class, or its build lacks it".into(),
        });
        let rows = self.txn.space(&object.space).under(TASK, None, MAX_LISTED);
        let ids = rows.iter().map(|(row, _)| TaskId::of_row(row));
        for id in ids.take_while(|id| id.due <= object.time(wall)) {
            let (kind, call) = match self.task(object, id).map(|(task, _)| task) {
                _ if self.failed_work(object, id.serial).is_some() => continue,
                Some(Task::Own { timer: Some(_), call, .. }) => (Kind::Timer, call),
                Some(Task::Own { call, .. }) => (Kind::Callback, call),
                Some(Task::Message { message, .. }) => (Kind::Message, message.call),
                _ => continue,
            };
            let history = self.history_after(object, id.serial, &failure);
            // With no sender, it sets no other message aside. They are all still in their order.
            let (name, from) = (call.method, None);
            let work = FailedWork { kind, name, from, not_before: id.due, task: id, history };
            self.keep_failed(object, id.serial, &work);
        }
    }
}
