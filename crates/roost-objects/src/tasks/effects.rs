//! Work in the outside world: recorded by a turn, run at least once, its result delivered once.
//!
//! Each run is logged before it starts, with the time of the next. So whoever owns the object then
//! runs it again, under the same key, unless a result has come. Only an error that its handler
//! returned uses up an attempt: a crash, of the node or of the handler, delays the effect.

use std::time::Duration;

use bytes::Bytes;
use roost_api::failed::{Cause, Kind, NEVER, backoff, kept_error};
use roost_api::runtime::{Effect, Failure, Rows};
use roost_storage::Patch;
use roost_types::ids::LogIndex;
use roost_types::time::Timestamp;
use roost_types::trace;
use roost_types::trace::TraceId;
use serde::{Deserialize, Serialize};

use super::effect_queue::EFFECT_TIMEOUT;
use super::failed::FailedWork;
use super::queue::Task;
use super::run_news::RunNews;
use super::{EffectPlaces, Tasks};
use crate::gates::HeldOutput;
use crate::messages::EffectTicket;
use crate::object::Object;
use crate::rows::{EFFECT, FAILED_EFFECTS_ROW, Lineage, PatchExt, TaskId, row};
use crate::txn::EffectRun;

const FAILED_EFFECTS_KEPT: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct EffectRecord {
    pub effect: Effect,
    pub key: String,
    /// Those that were begun, whatever came of them.
    pub runs: u32,
    pub last_error: Option<String>,
    /// Its next run.
    task: TaskId,
    /// It follows the record in its row.
    #[serde(skip)]
    trace: Option<TraceId>,
}

impl EffectRecord {
    fn patch(&self, id: u64) -> Patch {
        Patch::default().put(effect_row(id), trace::encode_row(self, self.trace.as_ref()))
    }

    /// It has used up its attempts, and runs again only if an operator says so.
    pub fn is_exhausted(&self) -> bool {
        self.task.due == NEVER
    }
}

fn effect_row(id: u64) -> Bytes {
    row(&[EFFECT, &id.to_be_bytes()])
}

impl Tasks<'_, '_> {
    pub fn record_effect(&mut self, object: &mut Object, lineage: Lineage, effect: Effect) {
        let (id, key) = (object.header.next_serial(), lineage.to_string());
        let task = self.schedule_own(object, &Task::Effect { id }, None);
        object.precedence.on_effect(task);
        let record =
            EffectRecord { effect, key, runs: 0, last_error: None, task, trace: lineage.trace };
        self.txn.write(&object.space, record.patch(id));
    }

    pub fn effect(&self, object: &Object, id: u64) -> Option<EffectRecord> {
        let row = self.txn.space(&object.space).get(&effect_row(id))?;
        let (record, trace) = trace::decode_row(&row).expect("a row holds what its key says");
        Some(EffectRecord { trace, ..record })
    }

    pub(super) fn set_next_run(&mut self, object: &Object, id: u64, task: TaskId) {
        if let Some(record) = self.effect(object, id) {
            let record = EffectRecord { task, ..record };
            self.txn.write(&object.space, record.patch(id));
        }
    }

    /// The effect's task has come due, and has left the task queue.
    pub(super) fn on_effect_due(&mut self, object: &mut Object, id: u64) {
        let Some(mut record) = self.effect(object, id) else {
            self.save(object, Patch::default()); // Only an edited backup can lack it.
            return;
        };
        let (effect, now) = ((object.key.clone(), id), self.txn.cx.now.instant);
        let left = self.places.lock().time_left(now, &effect, record.runs);
        if let Some(left) = left {
            // Its error would not count if a later run had begun.
            self.plan_next_run(object, id, &mut record, left + Duration::from_millis(1));
        } else if self.txn.cx.map.holds_effects(object.key.tenant()) {
            let wait = self.places.lock().recheck_held_after(now);
            self.plan_next_run(object, id, &mut record, wait);
        } else {
            self.run_or_queue(object, id, record);
        }
    }

    fn run_or_queue(&mut self, object: &mut Object, id: u64, mut record: EffectRecord) {
        let (name, now) = (&record.effect.name, self.txn.cx.now.instant);
        let classes = object.code.release().map_or(&*self.txn.cx.classes, |it| &*it.classes);
        let limits = classes.effect_limits(name);
        match EffectPlaces::claim_for_newcomer(self.places, now, (&object.key, name), limits) {
            Some(_claim) => self.run_effect(object, id, record),
            None => {
                let wait = self.places.lock().recheck_after();
                self.plan_next_run(object, id, &mut record, wait);
                let (mut places, effect) = (self.places.lock(), (object.key.clone(), id));
                let lane = places.lane_of(now, &object.key, &record.effect.name, limits);
                self.state.waiting_effects.push(&mut places, now, lane, effect, record.task);
            }
        }
    }

    /// Gives a free place to an effect that was told to wait with `task`, unless something else has
    /// become of it since.
    pub fn run_waiting_effect(&mut self, object: &mut Object, id: u64, task: TaskId) {
        let record = self.effect(object, id).filter(|record| record.task == task);
        if let Some(record) = record.filter(|_| object.can_run()) {
            self.unschedule(object, task);
            self.run_effect(object, id, record);
        }
    }

    /// Gives a task to an effect that has none, and saves it.
    fn plan_next_run(
        &mut self,
        object: &mut Object,
        id: u64,
        record: &mut EffectRecord,
        wait: Duration,
    ) -> LogIndex {
        record.task = self.schedule_after(object, wait, &Task::Effect { id }, None);
        if let Some(work) = self.failed_work(object, id) {
            // A run may be under way, which neither a new owner nor an operator must cut short.
            let (task, not_before) = (record.task, record.task.due);
            self.keep_failed(object, id, &FailedWork { task, not_before, ..work });
        }
        self.save(object, record.patch(id))
    }

    fn run_effect(&mut self, object: &mut Object, id: u64, mut record: EffectRecord) {
        record.runs = record.runs.saturating_add(1);
        // Runs that go unanswered back off too, since they may be what ends their node.
        let answered = self.failed_work(object, id).map_or(0, |work| work.history.tries);
        let classes = object.code.release().map_or(&*self.txn.cx.classes, |it| &*it.classes);
        let timeout = classes.effect_timeout(&record.effect.name).max(EFFECT_TIMEOUT);
        let wait = timeout + backoff(record.runs.saturating_sub(answered));
        let index = self.plan_next_run(object, id, &mut record, wait);
        self.places.lock().take(
            self.txn.cx.now.instant,
            timeout,
            (object.key.clone(), id),
            &record.effect.name,
            record.runs,
        );
        let EffectRecord { effect: Effect { name, args, then, .. }, key, runs: run, trace, .. } =
            record;
        let ticket = EffectTicket {
            shard: self.txn.shard,
            object: object.key.clone(),
            key: key.clone(),
            id,
            run,
        };
        let run = EffectRun {
            ticket,
            name,
            key,
            args,
            is_awaited: then.is_some(),
            next_run_at: self.txn.cx.now.instant + wait,
            trace: trace.map(Box::new),
        };
        self.output.hold(index, HeldOutput::Effect(run.into()));
    }

    pub(super) fn on_effect_result(
        &mut self,
        object: &mut Object,
        ticket: EffectTicket,
        result: Result<Bytes, Failure>,
    ) {
        let record = self.effect(object, ticket.id);
        let Some(record) = record.filter(|record| record.key == ticket.key) else { return };
        let _span = record.trace.filter(|_| result.is_err()).map(|it| it.span().entered());
        let result = result.map_err(Failure::within_limits);
        let news = RunNews::in_result(&result);
        match result {
            Ok(_) => self.end_effect(object, ticket.id, record, result, None),
            Err(_) if ticket.run != record.runs => {} // A later run has begun, and may yet succeed.
            Err(_) if let Some(news) = news => self.on_run_news(object, &ticket, record, news),
            Err(failure) => self.on_effect_failure(object, ticket.id, record, failure),
        }
    }

    fn on_run_news(
        &mut self,
        object: &mut Object,
        ticket: &EffectTicket,
        mut record: EffectRecord,
        news: RunNews,
    ) {
        let wait = match news {
            RunNews::TooLate => Duration::ZERO,
            // A node keeps its own runs of one effect apart.
            RunNews::StillRunning if ticket.shard == self.txn.shard => return,
            RunNews::StillRunning => RunNews::EXTENSION,
        };
        // News may come after its run's result, if the object has moved twice.
        if !record.is_exhausted() {
            self.unschedule(object, record.task);
            self.plan_next_run(object, ticket.id, &mut record, wait);
        }
    }

    fn on_effect_failure(
        &mut self,
        object: &mut Object,
        id: u64,
        mut record: EffectRecord,
        failure: Failure,
    ) {
        self.txn.cx.counters.effect_failures += 1;
        let mut history = self.history_after(object, id, &failure);
        if history.cause == Cause::Errored && history.errors >= record.effect.max_attempts {
            if record.effect.then.is_some() {
                // The callback will act on the failure, so the effect must never run again.
                return self.end_effect(object, id, record, Err(failure), None);
            }
            history.cause = Cause::Exhausted;
        }
        let now = object.time(self.txn.cx.now.wall);
        let wait = history.next_try(Kind::Effect, true, now).since(now);
        self.unschedule(object, record.task);
        record.task = self.schedule_after(object, wait, &Task::Effect { id }, None);
        record.last_error = Some(history.error.clone());
        let (name, not_before, task) = (record.effect.name.clone(), Timestamp(0), record.task);
        let work = FailedWork { kind: Kind::Effect, name, from: None, not_before, task, history };
        self.keep_failed(object, id, &work);
        self.save(object, record.patch(id));
    }

    /// The callback waits until `runs_until`, if a run may go on till then.
    pub(super) fn end_effect(
        &mut self,
        object: &mut Object,
        id: u64,
        mut record: EffectRecord,
        result: Result<Bytes, Failure>,
        runs_until: Option<Timestamp>,
    ) {
        self.unschedule(object, record.task);
        self.forget_failed(object, id);
        if let Some(callback) = &record.effect.then {
            let call = callback.call(result.as_deref());
            let lineage = Lineage::after_effect(&record.key).traced(record.trace);
            match runs_until {
                Some(due) => self.schedule(object, due, &Task::callback(call), Some(lineage)),
                None => self.schedule_own(object, &Task::callback(call), Some(lineage)),
            };
        }
        let mut patch = Patch::default().remove(effect_row(id));
        if let Err(failure) = result {
            let error = kept_error(failure.to_string());
            tracing::warn!(
                object = ?object.key, effect = record.effect.name, error, "an effect failed for good"
            );
            record.last_error = Some(error);
            // These are of no more use, and may be large. All the failures share one row.
            (record.effect.args, record.effect.then) = (Bytes::new(), None);
            let mut failed: Vec<EffectRecord> =
                self.txn.read(&object.space, FAILED_EFFECTS_ROW).unwrap_or_default();
            failed.insert(0, record);
            failed.truncate(FAILED_EFFECTS_KEPT);
            // An earlier release kept them whole, so the row may be as large as a link carries.
            failed.iter_mut().for_each(|it| it.last_error = it.last_error.take().map(kept_error));
            patch = patch.with(FAILED_EFFECTS_ROW.into(), &failed);
        }
        self.save(object, patch);
    }
}
