//! Starts turns and makes their results final: all of a turn's changes join one log entry, or none.

use std::sync::Arc;
use std::time::Duration;

use roost_api::fingerprint::fingerprint;
use roost_api::runtime::{Call, Changes, Completion, Effect, Ending, Failure, StartedWork};
use roost_storage::SpaceView;
use roost_types::TurnResult;
use roost_types::background::{OBJECT_COST, ROW_COST, SLICE};
use roost_types::bugs::Bug;
use roost_types::request::Operation;
use roost_types::time::Timestamp;
use roost_types::trace::TraceId;

use super::leader::{Owner, may_start_work};
use super::object::{Applied, Life, Object, RunQueue, raise_version, receipts, rise_to_floor};
use super::owner_turn::{HandlerNotes, OwnerCall, OwnerTurn, TaskCall, TurnCause, has_callback};
use super::rows::{CallbackMark, Descendants, Lineage, LineageStep, PromiseId, TenantRows};
use super::tasks::{DueTask, Task};
use super::ticket::{OwnerTicket, ReturnedTurn};

/// Steps that need no handler still take time, so control returns to the driver after this many.
const STEPS_PER_CALL: usize = 64;

/// A driver gives slower handlers threads of their own, where they cost requests nothing.
const SLOWEST_ON_THIS_THREAD: Duration = Duration::from_millis(10);

/// What a turn's timers, messages and effects descend from.
pub enum ChainStart<'a> {
    /// A request, or the object's expiry.
    New(Option<&'a TraceId>),
    Task(Lineage),
}

/// The cost of the object's next step, not counting its handler.
fn cost_of_step(object: &Object) -> Duration {
    let rows = object.next_operation().and_then(Operation::backup_rows).unwrap_or_default();
    OBJECT_COST + ROW_COST * rows.len() as u32
}

fn step_to(effect: &Effect, cause: Lineage) -> LineageStep<'_> {
    if !cause.is_marked() {
        return effect.into();
    }
    let call = Call { method: effect.name.clone(), args: effect.args.clone() };
    LineageStep::MarkedEffect(fingerprint(&call))
}

impl Owner<'_> {
    /// The shard `is_alone` unless another of its runner has work in this queue.
    pub fn next_turn(&mut self, queue: RunQueue, is_alone: bool) -> Option<OwnerTicket> {
        let (job, now) = (queue.job(), self.txn.cx.now.instant);
        for _ in 0..STEPS_PER_CALL {
            if job.is_some_and(|job| !self.txn.cx.scheduler.allows(job, now)) {
                break;
            }
            if !may_start_work(self.txn.cx, self.txn.log()) || self.txn.is_entry_full() {
                self.state.log_full = true;
                break;
            }
            let object = self.take_ready(queue)?;
            // Objects that wait together get a call each in turn.
            let may_run_on =
                is_alone && job.is_none() && self.state.objects().queues.is_empty(queue);
            let turn = self.with(object, |owner, object| {
                if let Some(job) = job {
                    owner.txn.cx.scheduler.charge(job, now, cost_of_step(object));
                }
                if object.running { None } else { owner.step(object, may_run_on) }
            });
            if let Some(turn) = turn {
                return Some(OwnerTicket::new(turn, job));
            }
        }
        None
    }

    /// Does the object's next piece of work, unless that takes a handler.
    fn step(&mut self, object: &mut Object, may_run_on: bool) -> Option<OwnerCall> {
        let wall = self.txn.cx.now.wall;
        self.shed_late_requests(object, None);
        if object.header.is_being_replaced() {
            self.continue_replacement(object);
            return None;
        }
        if self.tasks().open_held_mail(object) {
            return None;
        }
        if object.has_closed_or_reopened(wall) {
            self.tasks().end_closing(object);
        }
        if object.is_converting() {
            return self.continue_conversion(object);
        }
        // Due timers come before any call, but a runaway timer must not lock operators out. A delete
        // waits as a call does, since it would drop the timers that it passed.
        let is_order = match object.next_operation() {
            Some(Operation::Delete | Operation::DeleteForImport) => {
                self.tasks().is_only_spinning(object, wall)
            }
            operation => operation.is_some_and(|it| it.call().is_none()),
        };
        if !is_order && object.expired_before_first_task(wall) {
            self.do_chores(object);
            return None;
        }
        if !is_order && object.has_due_task(wall) {
            if self.tasks().lets_call_pass(object) {
                return self.start_request(object, false);
            }
            let (call, caller, due) = self.tasks().start_task(object)?;
            let task = Box::new(TaskCall { object: object.key.clone(), call, caller, due });
            let rows = self.txn.space(&object.space);
            return Some(self.start_turn(object, TurnCause::Task(task), rows));
        }
        object.timers_since = None;
        if !is_order && object.has_chores(wall) {
            self.do_chores(object);
            // Reading many legacy keys takes many steps, and requests pass between them.
            if object.life != Life::Here || object.legacy_keys_read.is_none() {
                return None;
            }
            return self.start_request(object, false);
        }
        self.start_request(object, may_run_on)
    }

    #[inline]
    pub fn start_turn(
        &mut self,
        object: &mut Object,
        cause: TurnCause,
        rows: SpaceView,
    ) -> OwnerCall {
        let (passing_flow, calls) = match &cause {
            TurnCause::Requests(calls) => (calls[0].passing_flow(), calls.len()),
            TurnCause::Task(_) | TurnCause::MigrationStep(_) => (None, 1),
        };
        object.on_call_begun(passing_flow);
        let now = self.txn.cx.now;
        object.rate.count(now.instant);
        let retired_receipt = match object.life {
            Life::Unborn => receipts(&self.txn, object).pop(),
            Life::Here | Life::Left(_) => None,
        };
        let turn = Arc::new(OwnerTurn {
            time: object.time(now.wall),
            schema: object.header.schema,
            release: object.code.release_for_turn(),
            notes: HandlerNotes::for_calls(calls),
            shard: self.txn.shard,
            term: self.state.term,
            instance: object.instance,
            began: now,
            cluster: self.txn.cx.cluster,
            node: self.txn.cx.incarnation,
            recoveries: self.state.recoveries,
            retired_receipt,
            view: Some(TenantRows(rows)),
            cause,
        });
        OwnerCall { turn, nth: 0, version: object.header.version }
    }

    pub fn finish_turn(&mut self, mut returned: ReturnedTurn) {
        let OwnerTurn { term, instance, began, time, .. } = *returned.turn;
        let took = self.txn.cx.now.instant - began.instant;
        if let Some(job) = returned.charged_to {
            let charged = if took < SLOWEST_ON_THIS_THREAD { took } else { SLICE };
            self.txn.cx.scheduler.charge(job, self.txn.cx.now.instant, charged);
        }
        let object = (term == self.state.term).then(|| self.take_instance(instance));
        let Some(object) = object.flatten() else {
            // The object left while the turn ran. That has touched nothing, so it can run again.
            return returned.into_deliveries().for_each(|delivery| self.admit(delivery));
        };
        let runs_on = returned.runs_on.take();
        self.with(object, |owner, object| {
            if let Some((call, result)) = returned.unmigrated() {
                owner.on_unmigrated(object, call, result);
            }
            let (turn, mut ends) = returned.parts();
            match &mut turn.cause {
                TurnCause::Requests(calls) => {
                    let runs_on = runs_on.as_ref().map(|(version, verdict)| (*version, &**verdict));
                    owner.commit_run(object, calls, ends, (began, time), runs_on);
                }
                TurnCause::Task(task) => {
                    let result = *ends.next().expect("a task's one call ends with its turn").result;
                    owner.commit_task(object, &task.due, (time, took), result);
                }
                TurnCause::MigrationStep(_) => {
                    let result = *ends.next().expect("a step ends with its turn").result;
                    owner.end_migration_step(object, result);
                }
            }
        });
    }

    fn commit_task(
        &mut self,
        object: &mut Object,
        due: &DueTask,
        (time, took): (Timestamp, Duration),
        result: TurnResult,
    ) {
        object.running = false;
        if due.task.is_message_or_callback() {
            object.call_share.on_message_ended(took, object.waiting.len() > 0);
        }
        // Otherwise it has not failed, so it keeps its place.
        if let (Ok(result), false) = (result, self.txn.is_entry_full()) {
            let has_panicked = matches!(result, Err(Failure::Panicked(_)));
            self.txn.cx.counters.handler_panics += u64::from(has_panicked);
            self.finish_task(object, due.clone(), time, result);
        }
    }

    fn finish_task(
        &mut self,
        object: &mut Object,
        due: DueTask,
        time: Timestamp,
        result: Result<Completion, Failure>,
    ) {
        let result = result.and_then(|done| done.checked(has_callback(&due.task)));
        let result = result.and_then(|it| self.tasks().check_room_for_refusal(object, &due, it));
        let Completion { result, mut changes, ending } =
            match result.and_then(|done| self.tasks().check_backlog(object, &due.task, done)) {
                Ok(done) => done,
                Err(failure) => return self.tasks().on_task_failed(object, due, failure),
            };
        if changes.delete && due.task.is_timer() && !self.tasks().may_erase(object, Some(due.id)) {
            return; // It keeps its place, and runs again.
        }
        self.tasks().note_steps(object, &due, time, &changes);
        if let Task::Message { from, .. } = &due.task {
            self.tasks().slow_sender_of_effects(object, from, &changes);
        } else if due.task.is_timer() {
            self.tasks().slow_timers(object, &changes);
        }
        let step = self.tasks().chain_step(object, (due.id, &due.task), time, &mut changes);
        self.tasks().end_task(object, due.id, &due.task);
        object.header.time = object.header.time.max(time);
        let applied = self.apply(object, &mut changes, time, ChainStart::Task(due.lineage));
        self.tasks().follow_chain(object, step);
        let applied = applied.unwrap_or_default();
        let outcome = match ending {
            Ending::Refusal(refusal) => Err(*refusal),
            _ => Ok(applied.promise.map_or(result, PromiseId::placeholder)),
        };
        self.pass_on_outcome(object, due.task, due.lineage, outcome, applied.answerer);
        self.save_with(object, |rows| applied.write(rows));
    }

    /// Takes a turn's changes and puts them into effect, but for the returned patch, which the caller saves.
    pub fn apply(
        &mut self,
        object: &mut Object,
        changes: &mut Changes,
        time: Timestamp,
        origin: ChainStart<'_>,
    ) -> Option<Applied> {
        let (fills, was_empty) = (changes.fills(), object.header.schema.is_none());
        let &mut Changes {
            delete,
            ref mut rows,
            ref mut timers,
            ref mut messages,
            ref mut effects,
            ref events,
            answered_by,
            only_migrates,
            is_of_schedule,
            reads_time: _,
        } = changes;
        for event in events {
            let deploy = object.code.release().map(|it| it.deploy).unwrap_or_default();
            self.state.broadcasts.add(&object.key, deploy, event);
        }
        let edits = !was_empty && (delete || !rows.is_empty() || !timers.is_empty());
        let sends = !messages.is_empty() || !effects.is_empty();
        rise_to_floor(&self.txn, object);
        let clears = delete && object.is_kept();
        if !(fills || edits || sends || clears) {
            return None;
        }
        self.txn.cx.counters.writes += 1;
        self.txn.cx.counters.births += u64::from(fills && was_empty);
        raise_version(&self.txn, object);
        // Until the upgrade is finished no deadline waits for a scheduled call, so it puts the expiry off.
        let is_upkeep = is_of_schedule && (self.txn.cx.map.wire_9_in_force() || !sends);
        if only_migrates || is_upkeep && !was_empty && !delete {
            object.on_upkeep(time);
        } else {
            object.on_write(time);
        }
        if delete {
            self.erase(object);
        }
        if fills || object.header.schema.is_some() {
            object.header.schema = object.code.schema();
        }
        let (mut promise, mut answerer) = (None, None);
        let is_task = matches!(origin, ChainStart::Task(_));
        if sends || !timers.is_empty() {
            let (node, version) = (self.txn.cx.incarnation, object.header.version);
            let new_chain = || Lineage::of_request(node, &object.key, version).marked_if(true);
            let cause = match origin {
                ChainStart::New(trace) => new_chain().traced(trace.copied()),
                ChainStart::Task(_) if Bug::ForgottenLineage.is_planted() => new_chain(),
                ChainStart::Task(lineage) => lineage,
            };
            let mut descendants = Descendants::of(cause);
            for (name, timer) in std::mem::take(timers) {
                let timer = timer.map(|timer| {
                    let lineage = match is_of_schedule {
                        true => Lineage::of_schedule(&object.key, &name, timer.at),
                        false => descendants.next(LineageStep::Timer(&name)),
                    };
                    (timer, lineage)
                });
                self.tasks().set_timer(object, name, timer);
            }
            for (effect, place) in effects.drain(..).zip(0..) {
                let lineage = descendants.next(step_to(&effect, cause));
                if answered_by == Some(StartedWork::Effect(place)) {
                    promise = Some(PromiseId::after_effect(lineage));
                    answerer = effect.then.as_ref().filter(|_| is_task).map(CallbackMark::of);
                }
                self.tasks().record_effect(object, lineage, effect);
            }
            for (message, place) in messages.drain(..).zip(0..) {
                let lineage = descendants.next(&message);
                if answered_by == Some(StartedWork::Message(place)) {
                    promise = Some(PromiseId::after_message(lineage));
                    answerer = message.reply.as_ref().filter(|_| is_task).map(CallbackMark::of);
                }
                match is_of_schedule {
                    true => self.tasks().send_scheduled(object, lineage, message),
                    false => self.tasks().send_message(object, lineage, message),
                }
            }
        }
        let data = std::mem::take(rows);
        Some(Applied { data, filled: fills && was_empty, promise, answerer, ..Applied::default() })
    }
}
