//! Lists the work of an object whose schema is newer than this build's, or whose code is not here yet.
//!
//! Such work is never tried, so no failure would record it. It keeps its place in the queue, and
//! so still runs before any call once a newer build has the object.
//!
//! The object's alarm stays at its first task, and rings once under each leader. That begins a
//! listing, which goes through the rest a page at a time, as they come due.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_api::failed::Kind;
use roost_api::runtime::Failure;
use roost_types::background::{Job, OBJECT_COST, SLICE};
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::Tasks;
use super::failed::FailedWork;
use super::queue::Task;
use crate::object::Object;
use crate::rows::{RowsExt, TASK, TaskId};

const LISTED_AT_ONCE: usize = 32;

/// The time of day may jump, and the object may leave, so no listing waits longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// The listings that have more tasks to come. Both fields have the same objects.
#[derive(Default)]
pub struct WorkListings {
    /// When each goes on, and the last task that it has listed.
    by_object: BTreeMap<ObjectKey, (Instant, TaskId)>,
    by_time: BTreeSet<(Instant, ObjectKey)>,
}

impl WorkListings {
    pub fn wake_at(&self) -> Option<Instant> {
        self.by_time.first().map(|&(at, _)| at)
    }

    fn insert(&mut self, object: &ObjectKey, at: Instant, last: TaskId) {
        self.by_object.insert(object.clone(), (at, last));
        self.by_time.insert((at, object.clone()));
    }

    fn remove(&mut self, object: &ObjectKey) -> Option<TaskId> {
        let (object, (at, last)) = self.by_object.remove_entry(object)?;
        self.by_time.remove(&(at, object));
        Some(last)
    }
}

impl Tasks<'_, '_> {
    /// An object whose listing is to go on, or else to be [ended](Self::end_listing).
    pub fn next_listing(&mut self) -> Option<ObjectKey> {
        let now = self.txn.cx.now.instant;
        let (_, object) = self.state.listings.by_time.first().filter(|(at, _)| *at <= now)?;
        if self.txn.is_entry_full() || !self.txn.cx.scheduler.allows(Job::Reviews, now) {
            return None;
        }
        self.txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST);
        Some(object.clone())
    }

    pub fn end_listing(&mut self, object: &ObjectKey) {
        self.state.listings.remove(object);
    }

    pub fn list_work_for_newer_build(&mut self, object: &Object) {
        let (now, mut last) = (self.txn.cx.now, self.state.listings.remove(&object.key));
        if !object.has_due_task_for_newer_build(now.wall) {
            return;
        }
        let (time, after) = (object.time(now.wall), last.map(TaskId::row));
        let rows = self.txn.space(&object.space).under(TASK, after.as_deref(), LISTED_AT_ONCE + 1);
        for (nth, id) in rows.iter().map(|(row, _)| TaskId::of_row(row)).enumerate() {
            if let Some(last) = last.filter(|_| nth == LISTED_AT_ONCE || id.due > time) {
                let wait = id.due.since(time).clamp(SLICE, LONGEST_WAIT);
                return self.state.listings.insert(&object.key, now.instant + wait, last);
            }
            self.txn.cx.scheduler.charge(Job::Reviews, now.instant, OBJECT_COST);
            self.list_untried(object, id);
            last = Some(id);
        }
    }

    fn list_untried(&mut self, object: &Object, task: TaskId) {
        let (id, kind, name) = match self.task(object, task).map(|(task, _)| task) {
            Some(Task::Own { timer: Some(_), call, .. }) => (task.serial, Kind::Timer, call.method),
            Some(Task::Own { call, .. }) => (task.serial, Kind::Callback, call.method),
            Some(Task::Message { message, .. }) => {
                (task.serial, Kind::Message, message.call.method)
            }
            Some(Task::Effect { id }) if let Some(record) = self.effect(object, id) => {
                (id, Kind::Effect, record.effect.name)
            }
            _ => return,
        };
        if self.failed_work(object, id).is_some() {
            return;
        }
        let failure = Failure::BadArguments(match object.code.schema() {
            Some(_) => "the object has a newer schema than this build".into(),
            None => "this node has yet to load the object's class, or its build lacks it".into(),
        });
        let history = self.history_after(object, id, &failure);
        // With no sender, it sets no other message aside. They are all still in their order.
        let work = FailedWork { kind, name, from: None, not_before: task.due, task, history };
        self.keep_failed(object, id, &work);
    }
}
