//! Keeps a message that was refused, and that has no callback to hear of it.
//!
//! It is listed as failed work until an operator retries or discards it, whatever becomes of its object.
//! In every other way the object behaves as if it had ended.

use roost_api::failed::{Cause, History, Kind, NEVER};
use roost_api::runtime::{Call, Completion, Failure, Message};
use roost_types::ids::ObjectKey;

use super::Tasks;
use super::backlog::BACKLOG_FOR_REQUESTS;
use super::failed::FailedWork;
use super::queue::{DueTask, Task};
use crate::object::Object;
use crate::rows::{Lineage, LineageStep, TaskId};

/// Well short of the backlog at which the receiver's own requests would be refused.
pub const MAX_REFUSED_SENDS: u64 = BACKLOG_FOR_REQUESTS / 2;

impl FailedWork {
    pub(super) fn is_refused_send(&self) -> bool {
        self.history.is_of_refused_send(self.kind)
    }

    /// Whether it waits for an operator. A retry clears the count of errors.
    pub(super) fn is_set_aside(&self) -> bool {
        self.is_refused_send() && self.history.errors > 0
    }

    /// The sender whose later messages wait behind it.
    pub(super) fn blocked_sender(&self) -> Option<&ObjectKey> {
        self.from.as_ref().filter(|_| !self.is_refused_send())
    }
}

impl Tasks<'_, '_> {
    /// The callback with this lineage has refused a `send` or a timer that left its answer to it.
    pub fn keep_send_refused_later(
        &mut self,
        object: &mut Object,
        (from, call): (ObjectKey, Call),
        callback: Lineage,
        refusal: &Failure,
    ) {
        let message = Message { to: object.key.address(), call, reply: None };
        // Its effects have run and been taken back, so those of a retry need other keys.
        let lineage = callback.then(LineageStep::Repeat(0));
        self.set_aside(object, &Task::Message { from, message }, Some(lineage), refusal);
    }

    /// Lists a message or a callback as failed work, which runs only if an operator retries it.
    pub(super) fn set_aside(
        &mut self,
        object: &mut Object,
        task: &Task,
        lineage: Option<Lineage>,
        why: &Failure,
    ) {
        let (kind, cause, call, from) = match task {
            Task::Message { from, message } => {
                (Kind::Message, Cause::Errored, &message.call, Some(from.clone()))
            }
            Task::Own { call, .. } => (Kind::Callback, Cause::Exhausted, call, None),
            _ => unreachable!("only messages and callbacks are set aside"),
        };
        let now = object.time(self.txn.cx.now.wall);
        let history = History { cause, errors: 1, ..History::after(None, why, now) };
        let (name, task) = (call.method.clone(), self.schedule(object, NEVER, task, lineage));
        let work = FailedWork { kind, name, from, not_before: now, task, history };
        self.keep_failed(object, task.serial, &work);
    }

    /// A refusal that there is no room for becomes a failure that holds its sender up.
    pub(super) fn unless_refusals_are_full(
        &self,
        object: &Object,
        (id, task): (TaskId, &Task),
        failure: Failure,
    ) -> Failure {
        let is_full = task.is_send()
            && failure.refusal().is_some()
            && self.failed_counts(&object.key).of(Cause::Errored) >= MAX_REFUSED_SENDS
            && !self.failed_work(object, id.serial).is_some_and(|it| it.is_refused_send());
        match is_full {
            true => Failure::TooLarge(format!(
                "its object keeps {MAX_REFUSED_SENDS} refused sends, and refused it too: {failure}"
            )),
            false => failure,
        }
    }

    /// Fails the turn of a `send` or a timer that leaves its answer to a callback, if a refusal might
    /// find no room. By then nobody could be held up. So each answer that is owed counts as one.
    pub fn check_room_for_refusal(
        &self,
        object: &Object,
        DueTask { id, task, .. }: &DueTask,
        turn: Completion,
    ) -> Result<Completion, Failure> {
        let taken = || {
            self.failed_counts(&object.key).of(Cause::Errored) + u64::from(object.header.awaited)
        };
        let is_full = turn.changes.answered_by.is_some()
            && (task.is_send() || task.is_timer())
            && taken() >= MAX_REFUSED_SENDS
            && !self.failed_work(object, id.serial).is_some_and(|it| it.is_refused_send());
        if !is_full {
            return Ok(turn);
        }
        Err(Failure::TooLarge(format!(
            "its object has {MAX_REFUSED_SENDS} refused sends and answers that it awaits, and a \
             callback could refuse this one too"
        )))
    }

    /// Release 0.4.0 made a refused send due after a week, to drop it. Says whether this was one.
    pub(super) fn keep_if_set_aside(&mut self, object: &mut Object, task: TaskId) -> bool {
        let work = self.failed_work(object, task.serial).filter(FailedWork::is_set_aside);
        let Some(work) = work else { return false };
        if let Some(task) = self.reschedule(object, task, NEVER) {
            self.keep_failed(object, task.serial, &FailedWork { task, ..work });
        }
        true
    }
}
