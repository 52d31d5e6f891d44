//! An object's durable task queue, in order of time: timers, messages, results and effects.
//!
//! A task leaves the queue in the same log entry as its turn's changes, so it takes effect once.

use std::time::Duration;

use bytes::Bytes;
use roost_api::failed::{Kind, NEVER};
use roost_api::hidden::is_class_of_schedules;
use roost_api::runtime::{Call, Caller, Failure, Message, Rows, Timer};
use roost_storage::Patch;
use roost_types::ids::ObjectKey;
use roost_types::time::{Timestamp, earliest};
use roost_types::trace::{self, TraceId};
use serde::{Deserialize, Serialize};

use super::Tasks;
use super::cancelled::SWEEP;
use super::failed::FailedWork;
use crate::object::{Object, Precedence};
use crate::rows::{
    AnswerPromise, Lineage, PatchExt, PromiseId, PromiseNotes, REPLACEMENT, REPLACEMENT_ROW,
    RowsExt, TASK, TIMER, TaskId, decode, decode_with_tail, row,
};

/// A task that runs this late may have been brought on by clocks that jumped.
const SUSPICIOUSLY_LATE: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    /// A timer, or the delivery of a reply or an effect's result.
    Own {
        timer: Option<String>,
        call: Call,
        failures: u32,
        last_failure: Option<Failure>,
    },
    /// Its sender's later messages may not pass it.
    Message {
        from: ObjectKey,
        message: Message,
    },
    /// Asks the sender for more, now that its batch has been handled.
    Acknowledge {
        to: ObjectKey,
    },
    Effect {
        id: u64,
    },
    /// Tries failed work again under a new owner, from the id after this on. But see [`SWEEP`].
    ReviewFailed {
        after: u64,
    },
    /// Replaces the receiver's acknowledgement, which went to the cluster that was exported.
    ResumeMail {
        to: ObjectKey,
    },
    /// Gives up a replacement of the object's data whose pages have stopped. From disk format 5 on.
    DropStagedRows,
}

impl Task {
    pub fn callback(call: Call) -> Self {
        Self::first_try(None, call)
    }

    pub fn is_timer(&self) -> bool {
        matches!(self, Self::Own { timer: Some(_), .. })
    }

    /// Whether it is a message with no callback.
    pub fn is_send(&self) -> bool {
        matches!(self, Self::Message { message, .. } if message.reply.is_none())
    }

    pub fn is_message_or_callback(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::Own { timer: None, .. })
    }

    pub fn first_try(timer: Option<String>, call: Call) -> Self {
        Self::Own { timer, call, failures: 0, last_failure: None }
    }
}

pub(super) fn timer_row(name: &str) -> Bytes {
    row(&[TIMER, name.as_bytes()])
}

pub fn call_of_timer(object: &impl Rows, name: &str) -> Option<Call> {
    let id: TaskId = object.read(&timer_row(name))?;
    match decode_task(&object.get(&id.row())?).0.0 {
        Task::Own { call, .. } => Some(call),
        _ => None,
    }
}

pub fn decode_task(row: &Bytes) -> ((Task, Option<Lineage>), Option<TraceId>) {
    // In disk format 1 the row ends with the task, so its chain begins there.
    trace::decode_row(row).unwrap_or_else(|_| ((decode(row), None), None))
}

/// A task whose handler is to run.
#[derive(Clone)]
pub struct DueTask {
    pub id: TaskId,
    pub task: Task,
    pub lineage: Lineage,
}

impl Tasks<'_, '_> {
    /// A task that runs a handler has a lineage, which follows it in its row.
    pub fn schedule(
        &mut self,
        object: &mut Object,
        due: Timestamp,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        let id = TaskId { due, serial: object.header.next_serial() };
        self.insert_task(object, id, task, lineage);
        id
    }

    pub fn insert_task(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: &Task,
        lineage: Option<Lineage>,
    ) {
        let row =
            trace::encode_row(&(task, lineage), lineage.as_ref().and_then(|it| it.trace.as_ref()));
        let mut patch = Patch::default().put(id.row(), row);
        if let Task::Own { timer: Some(name), .. } = task {
            patch = patch.with(timer_row(name), &id);
            object.precedence.on_timer_inserted(id);
        }
        self.txn.write(&object.space, patch);
        object.header.next_task = earliest(object.header.next_task, id);
    }

    /// Queues the task behind everything that is due already, whatever earlier clocks said.
    pub fn schedule_now(
        &mut self,
        object: &mut Object,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        let id = self.schedule_after(object, Duration::ZERO, task, lineage);
        object.awaited_task = Some(id);
        id
    }

    /// Stores the object's time, so that the wait runs on even if the clocks are then put back.
    pub fn schedule_after(
        &mut self,
        object: &mut Object,
        wait: Duration,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        object.header.time = object.time(self.txn.cx.now.wall);
        self.schedule(object, object.header.time + wait, task, lineage)
    }

    /// Gives the task another time, and returns its new id, unless it had been cancelled.
    pub(super) fn reschedule(
        &mut self,
        object: &mut Object,
        id: TaskId,
        due: Timestamp,
    ) -> Option<TaskId> {
        let (task, lineage) = self.task(object, id)?;
        if self.drop_if_cancelled(object, id, &task) {
            return None;
        }
        let moved = TaskId { due, ..id };
        self.remove_task(object, id);
        self.insert_task(object, moved, &task, Some(lineage));
        if let Task::Effect { id: effect } = task {
            self.set_next_run(object, effect, moved);
        }
        Some(moved)
    }

    /// Drops the task for good.
    pub fn unschedule(&mut self, object: &mut Object, id: TaskId) {
        self.remove_task(object, id);
        self.forget_failed(object, id.serial);
    }

    /// Drops the task for good, and frees its timer's name.
    pub fn end_task(&mut self, object: &mut Object, id: TaskId, task: &Task) {
        self.unschedule(object, id);
        if let Task::Own { timer: Some(name), .. } = task {
            self.txn.write(&object.space, Patch::default().remove(timer_row(name)));
        }
    }

    /// Keeps its record of failure, for a task that will be inserted again.
    pub(super) fn remove_task(&mut self, object: &mut Object, id: TaskId) {
        self.txn.write(&object.space, Patch::default().remove(id.row()));
        object.awaited_task.take_if(|awaited| *awaited == id);
        object.chains.on_removed(id);
        object.precedence.on_removed(id);
        if let Some(closing) = &mut object.closing {
            closing.on_removed(id);
        }
        if object.header.next_task == Some(id) {
            let next = self.txn.space(&object.space).under(TASK, Some(&id.row()), 1);
            object.header.next_task = next.first().map(|(row, _)| TaskId::of_row(row));
        }
        if object.header.next_task.is_none() {
            // An import may now write tasks where the search has been.
            object.precedence = Precedence::default();
        }
    }

    /// Replaces or cancels the timer of that name.
    pub fn set_timer(
        &mut self,
        object: &mut Object,
        name: String,
        timer: Option<(Timer, Lineage)>,
    ) {
        if let Some(id) = self.txn.read(&object.space, &timer_row(&name)) {
            self.txn.write(&object.space, Patch::default().remove(timer_row(&name)));
            self.unschedule(object, id);
        }
        if let Some((Timer { at, call }, lineage)) = timer {
            self.schedule(object, at, &Task::first_try(Some(name), call), Some(lineage));
        }
    }

    /// Does that [`Task::DropStagedRows`], whether it is due or not.
    pub fn drop_staged_rows(&mut self, object: &mut Object, id: TaskId) {
        self.unschedule(object, id);
        self.txn.write(&object.space, Patch::clearing(REPLACEMENT).remove(REPLACEMENT_ROW));
    }

    /// Does the object's next task, or returns it if that takes a handler.
    pub fn start_task(&mut self, object: &mut Object) -> Option<(Call, Caller, DueTask)> {
        let (id, task, lineage) = self.next_task(object)?;
        if matches!(task, Task::Message { .. }) {
            if self.keep_if_set_aside(object, id) {
                self.save(object, Patch::default());
                return None;
            }
            object.mail.on_front(self.txn.cx.now.instant, object.waiting.len() > 0);
        }
        if self.drop_if_cancelled(object, id, &task)
            || self.queue_if_blocked(object, id, &task, lineage)
            || self.hold_if_closing(object, id, &task, lineage)
        {
            self.save(object, Patch::default());
            return None;
        }
        if task.is_timer() {
            object.on_timer(self.txn.cx.now.instant);
        }
        let (call, caller) = match &task {
            Task::Own { call, .. } => (call.clone(), Caller::Itself),
            Task::Message { from, message } => {
                let from = if is_class_of_schedules(from.class()) { &object.key } else { from };
                (message.call.clone(), Caller::Object(from.address()))
            }
            Task::Acknowledge { to } => {
                self.unschedule(object, id);
                self.acknowledge_mail(object, to);
                self.save(object, Patch::default());
                return None;
            }
            Task::Effect { id: effect } => {
                self.unschedule(object, id);
                self.on_effect_due(object, *effect);
                return None;
            }
            Task::ReviewFailed { after } => {
                self.unschedule(object, id);
                match *after {
                    SWEEP => self.sweep_cancelled_timers(object, id),
                    after => self.review_failed(object, after),
                }
                self.save(object, Patch::default());
                return None;
            }
            Task::DropStagedRows => {
                self.drop_staged_rows(object, id);
                self.save(object, Patch::default());
                return None;
            }
            Task::ResumeMail { to } => {
                self.unschedule(object, id);
                self.send_next_batch(object, to);
                self.save(object, Patch::default());
                return None;
            }
        };
        Some((call, caller, DueTask { id, task, lineage }))
    }

    pub fn task(&self, object: &Object, id: TaskId) -> Option<(Task, Lineage)> {
        let row = self.txn.space(&object.space).get(&id.row())?;
        let ((task, lineage), trace) = decode_task(&row);
        let lineage = Option::unwrap_or_else(lineage, || Lineage::from_name(&(&object.key, id)));
        Some((task, lineage.traced(trace)))
    }

    /// Schedules the next try of a task whose turn failed, unless the failure ends it.
    pub fn on_task_failed(
        &mut self,
        object: &mut Object,
        DueTask { id, mut task, lineage }: DueTask,
        failure: Failure,
    ) {
        let _span = lineage.trace.map(|it| it.span().entered());
        let failure = self.unless_refusals_are_full(object, (id, &task), failure);
        match self.plan_next_try(object, id, &mut task, &failure) {
            Some(next) => {
                self.remove_task(object, id);
                self.insert_task(object, next, &task, Some(lineage));
            }
            None => {
                self.end_task(object, id, &task);
                self.report_failure(object, task, lineage, &failure);
            }
        }
        self.save(object, Patch::default());
    }

    /// Records the failure and says when to try again, unless the failure ends the task.
    fn plan_next_try(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: &mut Task,
        failure: &Failure,
    ) -> Option<TaskId> {
        let mut history = self.history_after(object, id.serial, failure);
        let is_send = task.is_send();
        let (kind, call, from) = match task {
            Task::Own { timer, call, failures, last_failure } => {
                self.txn.cx.counters.timer_failures += 1;
                (*failures, *last_failure) = (history.tries, Some(failure.clone()));
                (if timer.is_some() { Kind::Timer } else { Kind::Callback }, &*call, None)
            }
            Task::Message { from, message } => (Kind::Message, &message.call, Some(&*from)),
            _ => unreachable!("no other task runs a handler"),
        };
        let not_before = self.first_due(object, id);
        let now = object.time(self.txn.cx.now.wall).max(not_before);
        if now.since(id.due) > SUSPICIOUSLY_LATE {
            // As `schedule_after` does.
            object.header.time = now;
        }
        let due = history.next_try(kind, object.header.schema.is_some(), now);
        if (kind, due) == (Kind::Message, NEVER) {
            if !is_send {
                return None; // Its callback hears the refusal.
            }
            // An earlier try may have failed in a way that holds its sender up.
            self.forget_failed(object, id.serial);
        }
        let (name, from, next) = (call.method.clone(), from.cloned(), TaskId { due, ..id });
        let work = FailedWork { kind, name, from, not_before, task: next, history };
        self.keep_failed(object, id.serial, &work);
        Some(next)
    }

    /// Tells whoever waits for the task that it has ended with no turn committed.
    pub(super) fn report_failure(
        &mut self,
        object: &mut Object,
        task: Task,
        lineage: Lineage,
        failure: &Failure,
    ) {
        match task {
            Task::Message { from, message: Message { reply: Some(callback), .. } } => {
                self.send_reply(object, &from, callback.call(Err(failure)), lineage);
            }
            // The turn that made the promise stands, so this is no refusal. A client learns that from
            // its next try.
            Task::Own { timer: None, call, .. } => {
                let promise = self.take_promise(object, PromiseId::of_callback(lineage), &call);
                if let Some((AnswerPromise::Reply { to, callback, lineage }, _)) = promise {
                    let call = callback.call(Err(&Failure::callback_dropped()));
                    self.send_reply(object, &to, call, lineage);
                }
            }
            _ => {}
        }
    }

    /// The one that this call of a callback is to keep, if there is any.
    pub fn take_promise(
        &mut self,
        object: &mut Object,
        id: PromiseId,
        call: &Call,
    ) -> Option<(AnswerPromise, PromiseNotes)> {
        let awaited = object.header.awaited.checked_sub(1)?;
        let rows = self.txn.space(&object.space).under(&id.row(), None, usize::MAX);
        let promises =
            rows.into_iter().map(|(row, it)| (row, decode_with_tail::<_, PromiseNotes>(&it)));
        let (row, promise) = promises
            .min_by_key(|(_, (_, notes))| !notes.answerer.is_none_or(|it| it.is_of(call)))?;
        object.header.awaited = awaited;
        self.txn.remove(&object.space, row);
        Some(promise)
    }
}
