//! An object's own work, in order of time: timers, messages received, results and effects to run.
//!
//! A task leaves the agenda in the same log entry as its turn's changes, so it takes effect once.

use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Caller, Completion, Failure, Message, Rows, Timer};
use serde::{Deserialize, Serialize};

use super::layout::{Edit, TASK, TIMER, Typed, decode, number, row};
use super::lineage::Lineage;
use super::object::Object;
use super::tenure::Owner;
use super::turns::Cause;
use crate::codec;
use crate::ids::ObjectKey;
use crate::storage::Patch;
use crate::time::{Timestamp, earliest};
use crate::turn::Turn;

const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(600);
const TIMERS_REMOVED_AT_ONCE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TaskId {
    pub due: Timestamp,
    serial: u64,
}

impl TaskId {
    fn row(self) -> Bytes {
        row(&[TASK, &self.due.0.to_be_bytes(), &self.serial.to_be_bytes()])
    }

    pub const ROW_BYTES: usize = TASK.len() + 16;

    pub fn of_row(row: &[u8]) -> Self {
        let numbers = &row[TASK.len()..];
        Self { due: Timestamp(number(numbers)), serial: number(&numbers[8..]) }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    /// A timer, or the delivery of a reply or an effect's result. Tried until it succeeds.
    Own {
        timer: Option<String>,
        call: Call,
        failures: u32,
        last_failure: Option<Failure>,
    },
    /// Tried once, since later messages may not pass it. A failure is its reply.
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
}

impl Task {
    pub fn callback(call: Call) -> Self {
        Self::first_try(None, call)
    }

    fn first_try(timer: Option<String>, call: Call) -> Self {
        Self::Own { timer, call, failures: 0, last_failure: None }
    }
}

/// How long to wait after the given number of failures in a row.
pub(super) fn backoff(failures: u32) -> Duration {
    (FIRST_BACKOFF * (1 << failures.saturating_sub(1).min(16))).min(MAX_BACKOFF)
}

fn timer_row(name: &str) -> Bytes {
    row(&[TIMER, name.as_bytes()])
}

impl Owner<'_> {
    /// A task that runs a handler has a lineage, which follows it in its row.
    pub fn schedule(
        &mut self,
        object: &mut Object,
        due: Timestamp,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        let id = TaskId { due, serial: object.header.next_serial() };
        let mut patch = Patch::default().with(id.row(), &(task, lineage));
        if let Task::Own { timer: Some(name), .. } = task {
            patch = patch.with(timer_row(name), &id);
        }
        self.write(object, patch);
        object.header.next_task = earliest(object.header.next_task, id);
        id
    }

    /// Behind everything that is due already, whatever the clocks of earlier owners said.
    pub fn schedule_now(
        &mut self,
        object: &mut Object,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        object.header.time = object.time(self.cx.now.wall);
        self.schedule(object, object.header.time, task, lineage)
    }

    pub fn unschedule(&mut self, object: &mut Object, id: TaskId) {
        self.write(object, Patch::default().remove(id.row()));
        if object.header.next_task == Some(id) {
            let next = self.log.space(&object.space).under(TASK, Some(&id.row()), 1);
            object.header.next_task = next.first().map(|(row, _)| TaskId::of_row(row));
        }
    }

    /// Replaces or cancels the timer of that name.
    pub fn set_timer(
        &mut self,
        object: &mut Object,
        name: String,
        timer: Option<(Timer, Lineage)>,
    ) {
        if let Some(id) = self.read(&object.space, &timer_row(&name)) {
            self.write(object, Patch::default().remove(timer_row(&name)));
            self.unschedule(object, id);
        }
        if let Some((Timer { at, call }, lineage)) = timer {
            self.schedule(object, at, &Task::first_try(Some(name), call), Some(lineage));
        }
    }

    /// Takes bounded time. Past the first few, timers only lose their names, and their tasks are
    /// dropped as they come due.
    pub fn cancel_all_timers(&mut self, object: &mut Object) {
        let timers = self.log.space(&object.space).under(TIMER, None, TIMERS_REMOVED_AT_ONCE);
        if !timers.is_empty() {
            self.write(object, Patch::clearing(TIMER));
        }
        timers.iter().for_each(|(_, id)| self.unschedule(object, decode(id)));
    }

    pub fn start_task(&mut self, object: &mut Object) -> Option<Turn> {
        let id = object.header.next_task?;
        let (task, lineage) = self.read_task(object, id);
        let is_cancelled = |name| self.read(&object.space, &timer_row(name)) != Some(id);
        let (call, caller) = match &task {
            Task::Own { timer: Some(name), .. } if is_cancelled(name) => {
                self.unschedule(object, id);
                self.save(object, Patch::default());
                return None;
            }
            Task::Own { call, .. } => (call.clone(), Caller::Itself),
            Task::Message { from, message } => {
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
                self.run_effect(object, *effect);
                return None;
            }
        };
        Some(self.start_turn(object, call, caller, Cause::Task(id, Box::new(task), lineage)))
    }

    fn read_task(&self, object: &Object, id: TaskId) -> (Task, Lineage) {
        let row = self.log.space(&object.space).get(&id.row());
        let row = row.expect("the header names a task that exists");
        // In disk format 1 the row ends with the task, so its chain begins there.
        let (task, lineage) = codec::decode(&row).unwrap_or_else(|_| (decode(&row), None));
        (task, Option::unwrap_or_else(lineage, || Lineage::from_name(&(&object.key, id))))
    }

    pub fn finish_task(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: Task,
        lineage: Lineage,
        time: Timestamp,
        result: Result<Completion, Failure>,
    ) {
        self.unschedule(object, id);
        if let Task::Own { timer: Some(name), .. } = &task {
            self.write(object, Patch::default().remove(timer_row(name)));
        }
        let (outcome, applied) = match result {
            Ok(Completion { result, changes }) => {
                object.header.time = object.header.time.max(time);
                (Ok(result), self.apply(object, changes, time, Some(lineage)))
            }
            // It is no write, so it does not put the object's expiry off.
            Err(failure) => (Err(failure), None),
        };
        match (task, outcome) {
            (Task::Own { timer, call, failures, .. }, Err(failure)) => {
                self.cx.counters.timer_failures += 1;
                let failures = failures.saturating_add(1);
                tracing::warn!(
                    object = ?object.key, method = call.method, failures, ?failure,
                    "a timer or callback failed"
                );
                let retry = Task::Own { timer, call, failures, last_failure: Some(failure) };
                self.schedule(object, time + backoff(failures), &retry, Some(lineage));
            }
            (Task::Message { from, message }, outcome) => {
                self.answer_message(object, &from, message, lineage, &outcome)
            }
            _ => {}
        }
        self.save(object, applied.unwrap_or_default().patch);
    }
}
