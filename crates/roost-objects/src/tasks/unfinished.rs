//! The work that a deadline waits for, and the part of it that a `DELETE` does too.
//!
//! That is every callback that the object is owed, each timer or callback that has failed, and each
//! message that came before the deadline. For a limited time it is also the `steps` that follow those.
//! Only asks need rows of their own. The rest is read from the task queue, whichever release wrote it.

use roost_api::failed::{Cause, Kind, NEVER};
use roost_api::hidden::is_class_of_schedules;
use roost_types::bugs::Bug;
use roost_types::ids::ObjectKey;
use roost_types::request::Problem;

use super::Tasks;
use super::queue::{Task, decode_task};
use super::steps::LATE;
use crate::object::{AwaitedStep, Closing, ClosingPhase, Object, TaskSearch};
use crate::rows::{RowsExt, TASK, TaskId};

/// In one step, so that a long queue holds up no other object.
const TASKS_SEARCHED_AT_ONCE: usize = 128;

/// An object with more failed work than this, some of which may be untried, cannot be deleted until it has less.
const FAILED_WORK_SEARCHED: usize = 4096;

pub enum Unfinished {
    Task(TaskId),
    AnswerFrom(ObjectKey),
    Step,
    /// Only its receiver may know of an ask, until `finish-upgrade` has seen all askers told.
    Upgrade,
}

pub enum Finding {
    Nothing,
    Found(Unfinished),
    /// The search takes another step.
    Unknown,
}

impl Tasks<'_, '_> {
    /// `timer` is the deadline, unless that is the expiry.
    pub(super) fn find_unfinished(
        &mut self,
        object: &Object,
        closing: &mut Closing,
        timer: Option<TaskId>,
    ) -> Finding {
        let time = object.time(self.txn.cx.now.wall);
        let last_step = closing.step.take();
        if let Some(AwaitedStep { task, since, .. }) = last_step {
            // A step that is held up has not had that time.
            let waited = time.min(task.due.max(since) + LATE).since(since);
            closing.patience = closing.patience.saturating_sub(waited);
        }
        if let Some(task) = closing.awaited.filter(|it| !closing.timers.contains(it)) {
            return Finding::Found(Unfinished::Task(task));
        }
        match self.find_open_ask(object) {
            Finding::Nothing => {}
            finding => return finding,
        }
        let same_step = last_step.filter(|it| {
            it.version == object.header.version
                && !closing.timers.contains(&it.task)
                && self.task(object, it.task).is_some()
        });
        let step = match same_step {
            Some(step) => step.task,
            None => match self.search_tasks(object, closing, timer) {
                Ok(step) => step,
                Err(finding) => return finding,
            },
        };
        closing.step =
            Some(AwaitedStep { task: step, since: time, version: object.header.version });
        Finding::Found(Unfinished::Step)
    }

    /// Goes on where the last search ended. Returns the first step if there is no other work.
    fn search_tasks(
        &self,
        object: &Object,
        closing: &mut Closing,
        timer: Option<TaskId>,
    ) -> Result<TaskId, Finding> {
        let mut search = match closing.phase {
            ClosingPhase::Checking(search) => search,
            ClosingPhase::Waiting { .. } => TaskSearch::default(),
        };
        let delay = timer.and_then(|timer| self.delay_before(object, timer));
        let delay = delay.filter(|_| !closing.patience.is_zero());
        let last_step_at = object.time(self.txn.cx.now.wall) + closing.patience;
        let after = search.after.map(TaskId::row);
        let rows =
            self.txn.space(&object.space).under(TASK, after.as_deref(), TASKS_SEARCHED_AT_ONCE);
        for (row, task) in &rows {
            let (id, task) = (TaskId::of_row(row), decode_task(task).0.0);
            search.after = Some(id);
            if id.due == NEVER && self.failed_counts(&object.key).of(Cause::Exhausted) == 0 {
                return search.first_step.ok_or(Finding::Nothing); // The rest are refused sends.
            }
            if closing.timers.contains(&id) {
                continue;
            }
            if self.is_unfinished(object, closing, id, &task) {
                closing.awaited = Some(id);
                return Err(Finding::Found(Unfinished::Task(id)));
            }
            let is_step = task.is_timer() && delay.is_some_and(|it| it.has_step(id.serial));
            if is_step && id.due <= last_step_at && !self.is_cancelled(object, id, &task) {
                search.first_step.get_or_insert(id);
            }
        }
        if rows.len() == TASKS_SEARCHED_AT_ONCE {
            closing.phase = ClosingPhase::Checking(search);
            return Err(Finding::Unknown);
        }
        search.first_step.ok_or(Finding::Nothing)
    }

    fn is_unfinished(&self, object: &Object, closing: &Closing, id: TaskId, task: &Task) -> bool {
        let failed = || self.failed_work(object, id.serial);
        match task {
            // Any other callback that waits for an operator came when the object had no data.
            Task::Own { timer: None, .. } if id.due == NEVER => {
                failed().is_some_and(|it| it.is_doubtful())
            }
            Task::Effect { .. } if Bug::ErasedWhileOwed.is_planted() => false,
            // One with no callback has no use for its object.
            Task::Effect { id } => {
                self.effect(object, *id).is_some_and(|it| it.effect.then.is_some())
            }
            Task::Own { timer: None, .. } => true,
            Task::Own { .. } => failed().is_some() && !self.is_cancelled(object, id, task),
            // A schedule's timer may have rung late, and only then sent its call.
            Task::Message { from, .. } => {
                (self.first_due(object, id) < closing.due || is_class_of_schedules(from.class()))
                    && !failed().is_some_and(|it| it.is_set_aside())
            }
            _ => false,
        }
    }

    /// What holds up a timer, a message or a callback whose handler has had no chance to run, if there is one.
    pub fn obstacle_to_untried_work(&self, object: &Object) -> Option<Problem> {
        let counts = self.failed_counts(&object.key);
        if counts.of(Cause::Unsupported) + counts.of(Cause::Crashed) == 0 {
            return None;
        }
        let records = self.failed_after(object, 0, FAILED_WORK_SEARCHED);
        let is_live = |id| {
            self.task(object, id).is_some_and(|(task, _)| !self.is_cancelled(object, id, &task))
        };
        let found = records.iter().find_map(|(_, work)| {
            let problem = match &work.history {
                _ if work.kind == Kind::Effect => return None,
                history if history.is_blocked() => Problem::Blocked,
                history if history.awaits_build() => Problem::OldBuild,
                _ => return None,
            };
            is_live(work.task).then_some(problem)
        });
        found.or((records.len() == FAILED_WORK_SEARCHED).then_some(Problem::Unavailable))
    }

    /// For an operator.
    pub(super) fn describe(&self, object: &Object, work: &Unfinished) -> String {
        let task = match work {
            Unfinished::AnswerFrom(other) => {
                return format!("an answer from {}/{}", other.class(), other.id());
            }
            Unfinished::Upgrade => return "`roost finish-upgrade`".to_owned(),
            Unfinished::Step => None,
            Unfinished::Task(id) => self.task(object, *id),
        };
        match task.map(|(task, _)| task) {
            Some(Task::Effect { id }) if let Some(record) = self.effect(object, id) => {
                format!("the effect `{}`", record.effect.name)
            }
            Some(Task::Own { timer: None, call, .. }) => format!("the callback `{}`", call.method),
            Some(Task::Own { call, .. }) => format!("the timer `{}`", call.method),
            Some(Task::Message { message, .. }) => format!("the message `{}`", message.call.method),
            _ => "a timer".to_owned(),
        }
    }
}
