//! Time never erases unfinished work.
//!
//! A *deadline* is an expiry, or a timer whose turn deletes its object. It waits while the object has
//! `unfinished` work, and the object is then *closing*: it answers no call, and holds new messages
//! as it does failed ones. Its own work runs, and may cancel the deadline.
//!
//! A deadline that waits is not moved. Its turn is dropped, and runs again whenever the object changes.
//! So the deadline itself is the durable mark, for any later owner, a snapshot or an export.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_api::closing::IS_CLOSING;
use roost_api::failed::{Cause, History, Kind, NEVER, backoff};
use roost_api::hidden::is_class_of_schedules;
use roost_api::runtime::Failure;
use roost_storage::Patch;
use roost_types::bugs::Bug;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::Tasks;
use super::failed::FailedWork;
use super::queue::Task;
use super::unfinished::{Finding, Unfinished};
use crate::object::{Closing, ClosingPhase, Object};
use crate::rows::{Lineage, RowsExt, TASK, TaskId};

/// An object that has been closing for this long is listed. It is also looked at this often.
const LISTED_AFTER: Duration = Duration::from_secs(30);

/// When to wake each closing object. Its alarm has rung, and stays where it is.
#[derive(Default)]
pub struct ClosingReviews(BTreeSet<(Instant, ObjectKey)>);

impl ClosingReviews {
    pub fn wake_at(&self) -> Option<Instant> {
        self.0.first().map(|&(at, _)| at)
    }

    fn plan(&mut self, object: &ObjectKey, closing: &mut Closing, at: Option<Instant>) {
        if let Some(earlier) = std::mem::replace(&mut closing.review_at, at) {
            self.0.remove(&(earlier, object.clone()));
        }
        self.0.extend(at.map(|at| (at, object.clone())));
    }
}

impl FailedWork {
    /// Whether it stands for a deadline that waits. It has no task of its own.
    pub(super) fn lists_deadline(&self) -> bool {
        (self.kind, self.history.cause) == (Kind::Timer, Cause::Closing)
    }
}

impl Tasks<'_, '_> {
    /// Whether the deadline may erase the object now. It is that timer, or else the expiry.
    pub fn may_erase(&mut self, object: &mut Object, timer: Option<TaskId>) -> bool {
        let (now, was_closing) = (self.txn.cx.now, object.closing.is_some());
        let mut closing = object.closing.take().unwrap_or_else(|| Closing::new(now.instant).into());
        closing.timers.extend(timer);
        let expiry = object.expires_at().map(|at| object.header.convergence.object_time(at));
        let deadlines = closing.timers.first().map(|it| it.due).into_iter().chain(expiry);
        closing.due = deadlines.min().expect("a deadline has asked");
        let finding = self.find_unfinished(object, &mut closing, timer);
        let is_finished = matches!(finding, Finding::Nothing);
        if let Finding::Found(work) = finding {
            self.wait_for(object, &mut closing, timer, &work);
        }
        object.closing = (was_closing || !is_finished).then_some(closing);
        is_finished
    }

    fn wait_for(
        &mut self,
        object: &mut Object,
        closing: &mut Closing,
        timer: Option<TaskId>,
        work: &Unfinished,
    ) {
        let now = self.txn.cx.now;
        object.chains.honest_task = None;
        // It may have failed before, and has not now.
        let had_failed = timer.filter(|it| self.failed_work(object, it.serial).is_some());
        had_failed.inspect(|it| self.forget_failed(object, it.serial));
        let is_newly_listed = self.list_deadline(object, closing, work);
        let has_stopped = object.header.restarted_time(now.wall).is_some();
        if had_failed.is_some() || is_newly_listed || has_stopped {
            self.save(object, Patch::default());
        }
        let tasks = self.txn.space(&object.space).under(TASK, None, closing.timers.len() + 1);
        let mut tasks = tasks.iter().map(|(row, _)| TaskId::of_row(row));
        let next_task = tasks.find(|id| !closing.timers.contains(id));
        closing.phase = ClosingPhase::Waiting { next_task };
        let due = next_task.map_or(NEVER, |it| object.header.convergence.cluster_time(it.due));
        let wait = due.since(now.wall).clamp(Duration::from_millis(1), LISTED_AFTER);
        self.state.closings.plan(&object.key, closing, Some(now.instant + wait));
    }

    /// Says whether it wrote anything.
    fn list_deadline(
        &mut self,
        object: &mut Object,
        closing: &mut Closing,
        work: &Unfinished,
    ) -> bool {
        let cx = &self.txn.cx;
        let is_long = cx.now.instant - closing.began >= LISTED_AFTER;
        if !is_long || matches!(work, Unfinished::Step) {
            return false;
        }
        let error = format!("the object is closing, and waits for {}", self.describe(object, work));
        let id = *closing.listed.get_or_insert_with(|| object.header.next_serial());
        if self.failed_work(object, id).is_some_and(|it| it.history.error == error) {
            return false;
        }
        let name = match closing.timers.first().and_then(|&it| self.task(object, it)) {
            Some((Task::Own { call, .. }, _)) => call.method,
            _ => "(expiry)".to_owned(),
        };
        let history =
            History { since: closing.due, tries: 1, errors: 0, cause: Cause::Closing, error };
        let (not_before, task) = (closing.due, TaskId { due: NEVER, serial: id });
        let work = FailedWork { kind: Kind::Timer, name, from: None, not_before, task, history };
        self.keep_failed(object, id, &work);
        true
    }

    /// The object has been erased, or its own work has put its deadlines off.
    pub fn end_closing(&mut self, object: &mut Object) {
        let Some(mut closing) = object.closing.take() else { return };
        self.state.closings.plan(&object.key, &mut closing, None);
        if self.failed_counts(&object.key).total() > 0 {
            closing.listed.inspect(|&id| self.forget_failed(object, id));
            self.begin_review(object); // For the messages that were held.
            self.save(object, Patch::default());
        }
    }

    /// A closing object that is to be [reviewed](Self::review_closing).
    pub fn next_closing(&mut self) -> Option<ObjectKey> {
        let reviews = &mut self.state.closings.0;
        reviews.first().filter(|(at, _)| *at <= self.txn.cx.now.instant)?;
        reviews.pop_first().map(|(_, object)| object)
    }

    /// A task that is due goes first, or on a busy node the deadline would pass it at every review.
    pub fn review_closing(&self, object: &mut Object) {
        if !object.has_due_task(self.txn.cx.now.wall) {
            object.closing.iter_mut().for_each(|it| it.check_again());
        }
    }

    /// Keeps a message that came after the deadline from the data that should be gone. One from an
    /// object that owes an answer runs, since the answer may depend on it. Says whether it is held.
    pub(super) fn hold_if_closing(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: &Task,
        lineage: Lineage,
    ) -> bool {
        let (Some(closing), Task::Message { from, message }) = (&object.closing, task) else {
            return false;
        };
        let came = self.first_due(object, id);
        if came < closing.due
            || *from == object.key
            || is_class_of_schedules(from.class())
            || self.may_await_answer_from(object, from)
            || Bug::OpenWhileClosing.is_planted()
        {
            return false;
        }
        let mut history =
            self.history_after(object, id.serial, &Failure::BadArguments(IS_CLOSING.into()));
        history.cause = Cause::Closing;
        let next = TaskId { due: object.time(self.txn.cx.now.wall) + backoff(history.tries), ..id };
        let (name, from) = (message.call.method.clone(), Some(from.clone()));
        let work =
            FailedWork { kind: Kind::Message, name, from, not_before: came, task: next, history };
        self.keep_failed(object, id.serial, &work);
        self.remove_task(object, id);
        self.insert_task(object, next, task, Some(lineage));
        true
    }
}
