//! Starts turns and makes their results final: all of a turn's changes join one log entry, or none.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Caller, Changes, Completion, Failure};

use super::agenda::{Task, TaskId};
use super::birth::Touch;
use super::header::TenantRows;
use super::input_gate::Excess;
use super::keys::KeyRow;
use super::layout::{DATA_PREFIX, row};
use super::lineage::{Descendants, Lineage, Step};
use super::object::{Life, Object};
use super::output_gate::{Held, HeldReply};
use super::run_queue::Queue;
use super::tenure::Owner;
use crate::background::{Job, OBJECT_COST, ROW_COST, SLICE};
use crate::bugs::Bug;
use crate::ids::{ObjectKey, ShardId, Term, Version};
use crate::request::{Answer, Delivery, Operation, Problem, Timing, Verdict};
use crate::storage::Patch;
use crate::time::{Instant, Timestamp};
use crate::trace::TraceId;
use crate::turn::{Ticket, Turn};

/// Steps that need no handler still take time, so the driver gets a look in after this many.
const STEPS_PER_CALL: usize = 64;

/// A driver gives slower handlers threads of their own, where they cost requests nothing.
const SLOWEST_ON_THIS_THREAD: Duration = Duration::from_millis(10);

pub(super) const NULL: Bytes = Bytes::from_static(b"null");

/// What it takes to finish a turn.
pub(crate) struct OwnerTicket {
    pub(super) shard: ShardId,
    term: Term,
    object: ObjectKey,
    instance: u64,
    time: Timestamp,
    cause: Cause,
    /// If it is background work: of which job, and when it began.
    charged_to: Option<(Job, Instant)>,
}

pub(super) enum Cause {
    Request(Box<Serving>),
    Task(TaskId, Box<Task>, Lineage),
}

/// A request that has passed the input gate.
pub(super) struct Serving {
    pub delivery: Delivery,
    key: Option<KeyRow>,
    arrived: Instant,
    began: Instant,
    /// The version that it sees, if it is a read that other turns may pass. It takes effect as it
    /// begins, so its answer is of that version.
    reads_version: Option<Version>,
}

impl Cause {
    fn passable_read(&self) -> Option<&Serving> {
        match self {
            Self::Request(serving) if serving.reads_version.is_some() => Some(serving),
            _ => None,
        }
    }
}

/// What a turn's timers, messages and effects descend from.
pub(super) enum Origin<'a> {
    /// A request, or the object's expiry.
    New(Option<&'a TraceId>),
    Task(Lineage),
}

impl OwnerTicket {
    pub(crate) fn trace(&self) -> Option<&TraceId> {
        match &self.cause {
            Cause::Request(serving) => serving.delivery.request.trace.as_deref(),
            Cause::Task(.., lineage) => lineage.trace.as_ref(),
        }
    }

    pub(crate) fn is_for_message(&self) -> bool {
        matches!(&self.cause, Cause::Task(_, task, _) if matches!(**task, Task::Message { .. }))
    }

    pub(super) fn into_delivery(self) -> Option<Delivery> {
        match self.cause {
            Cause::Request(serving) => Some(serving.delivery),
            Cause::Task(..) => None,
        }
    }
}

impl Owner<'_> {
    pub fn next_turn(&mut self, queue: Queue) -> Option<Turn> {
        let (job, now) = (queue.job(), self.cx.now.instant);
        for _ in 0..STEPS_PER_CALL {
            if job.is_some_and(|job| !self.cx.pacer.allows(job, now)) {
                break;
            }
            if !self.log.has_room() || self.is_entry_full() {
                self.tenure.log_full = true;
                break;
            }
            if queue == Queue::Alarms {
                self.ring_alarms();
            }
            let mut object = self.tenure.objects.take_ready(queue)?;
            if let Some(job) = job {
                self.cx.pacer.charge(job, now, cost_of_step(&object));
            }
            let turn = if object.running { None } else { self.step(&mut object) };
            self.put_back(object);
            if let Some(mut turn) = turn {
                if let Ticket::Owner(ticket) = &mut turn.ticket {
                    ticket.charged_to = job.map(|job| (job, now));
                }
                return Some(turn);
            }
        }
        None
    }

    /// Does the object's next piece of work, unless that takes a handler.
    fn step(&mut self, object: &mut Object) -> Option<Turn> {
        let wall = self.cx.now.wall;
        self.shed_late_requests(object, None);
        // Due tasks come before any call, but a runaway timer must not lock operators out.
        let is_order = object.next_operation().is_some_and(|operation| operation.call().is_none());
        if !is_order && object.has_due_task(wall) {
            return self.start_task(object);
        }
        object.timers_since = None;
        if !is_order && object.has_chores(wall) {
            self.do_chores(object);
            // Reading many legacy keys takes many steps, and requests pass between them.
            if object.life != Life::Here || object.legacy_keys_read.is_none() {
                return None;
            }
        }
        let (arrived, delivery) = self.next_request(object)?;
        let key = KeyRow::of(&delivery.request);
        let began = self.cx.now.instant;
        self.start_request(object, Serving { delivery, key, arrived, began, reads_version: None })
    }

    fn start_request(&mut self, object: &mut Object, mut serving: Serving) -> Option<Turn> {
        self.lift_if_empty(object);
        if let Some(verdict) = self.verdict_on_repeat(object, &mut serving) {
            self.reply(object, &serving, verdict, false);
            return None;
        }
        let request = &serving.delivery.request;
        match &request.operation {
            Operation::Inspect => self.conclude(object, serving, Ok(self.inspect(object)), None),
            Operation::Import(page, number, file) => {
                let (result, applied) = self.import(object, page, *number, *file);
                self.conclude(object, serving, result.map(|()| NULL), applied);
            }
            &Operation::Failed(order) => match self.obey(object, order) {
                Ok((json, applied)) => self.conclude(object, serving, Ok(json), applied),
                Err(failure) => self.conclude(object, serving, Err(failure), None),
            },
            Operation::Delete => {
                let changes = Changes { delete: true, ..Changes::default() };
                let completion = Completion { result: NULL, changes };
                self.finish_request(object, serving, object.time(self.cx.now.wall), Ok(completion));
            }
            Operation::Place(placement) => self.place(object, placement.clone(), serving),
            _ if !object.can_run() => {
                let problem =
                    if object.header.importing { Problem::Unavailable } else { Problem::OldBuild };
                self.decline(serving.delivery.reply_to, Verdict::Declined(problem));
            }
            operation => {
                let (call, caller) = (operation.call()?.clone(), request.caller.clone());
                // Even a read writes if it has rows to migrate.
                let is_current =
                    object.header.schema.is_some() && object.header.schema == object.class_schema;
                serving.reads_version =
                    (is_current && !operation.writes()).then_some(object.header.version);
                let cause = Cause::Request(Box::new(serving));
                return Some(self.start_turn(object, call, caller, cause));
            }
        }
        None
    }

    /// What to say, without running it, to a write that may have been here before.
    fn verdict_on_repeat(&self, object: &Object, serving: &mut Serving) -> Option<Verdict> {
        let request = &serving.delivery.request;
        let earlier = match (&mut serving.key, serving.delivery.attempt) {
            _ if !request.operation.writes() => return None,
            (Some(_), _) if Bug::ForgottenKeys.is_planted() => return None,
            (None, _) if Bug::ForgottenAttempts.is_planted() => return None,
            (Some(key), _) => self.recall_key(object, request, key).map_err(Verdict::Declined),
            (None, Some(attempt)) => {
                self.tenure.attempts.recall(&object.key, attempt, self.cx.now.wall)
            }
            (None, None) => return None,
        };
        let location = object.location(self.shard);
        match earlier {
            Ok(answer) => {
                answer.map(|answer| Verdict::Answered { answer, recorded: true, location })
            }
            Err(verdict) => Some(verdict),
        }
    }

    pub fn start_turn(
        &mut self,
        object: &mut Object,
        call: Call,
        caller: Caller,
        cause: Cause,
    ) -> Turn {
        match cause.passable_read() {
            Some(read) => object.waiting.on_read_begun(read.delivery.request.flow()),
            None => object.running = true,
        }
        object.rate.count(self.cx.now.instant);
        let time = object.time(self.cx.now.wall);
        let ticket = OwnerTicket {
            shard: self.shard,
            term: self.tenure.term,
            object: object.key.clone(),
            instance: object.instance,
            time,
            cause,
            charged_to: None,
        };
        Turn {
            object: object.key.clone(),
            call,
            caller,
            time,
            version: object.header.version,
            schema: object.header.schema,
            rows: Arc::new(TenantRows(self.log.space(&object.space))),
            ticket: Ticket::Owner(ticket),
        }
    }

    pub fn finish_turn(
        &mut self,
        ticket: OwnerTicket,
        result: Option<Result<Completion, Failure>>,
    ) {
        if let Some((job, began)) = ticket.charged_to {
            let now = self.cx.now.instant;
            let took = Some(now - began).filter(|&took| took < SLOWEST_ON_THIS_THREAD);
            self.cx.pacer.charge(job, now, took.unwrap_or(SLICE));
        }
        let same_instance = |object: &Object| object.instance == ticket.instance;
        let objects = &mut self.tenure.objects;
        if ticket.term != self.tenure.term
            || !objects.get(&ticket.object).is_some_and(same_instance)
        {
            // The object left while the turn ran. The turn touched nothing, so it can run again.
            return ticket.into_delivery().into_iter().for_each(|delivery| self.admit(delivery));
        }
        let mut object = objects.take(&ticket.object).expect("it was just found");
        object.running &= ticket.cause.passable_read().is_some();
        if let Cause::Request(serving) = &ticket.cause {
            object.waiting.on_turn_ended(&serving.delivery, self.cx.now.instant - serving.began);
        }
        if self.is_entry_full() {
            // It runs again in a later entry.
            self.put_back(object);
            return ticket.into_delivery().into_iter().for_each(|delivery| self.admit(delivery));
        }
        if let Some(Err(Failure::Panicked(_))) = result {
            self.cx.counters.handler_panics += 1;
        }
        match (ticket.cause, result) {
            // The gateway's build has the method, so this is no final answer to keep under a key.
            (Cause::Request(serving), Some(Err(Failure::NoSuchMethod))) => {
                self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::OldBuild))
            }
            (Cause::Request(serving), Some(result)) => {
                self.finish_request(&mut object, *serving, ticket.time, result)
            }
            (Cause::Request(serving), None) => {
                self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::Unavailable))
            }
            (Cause::Task(id, task, lineage), result) => {
                let skipped = || Err(Failure::Panicked("its turn could not be run".to_owned()));
                self.finish_task(
                    &mut object,
                    id,
                    *task,
                    lineage,
                    ticket.time,
                    result.unwrap_or_else(skipped),
                )
            }
        }
        self.put_back(object);
    }

    fn finish_request(
        &mut self,
        object: &mut Object,
        serving: Serving,
        time: Timestamp,
        result: Result<Completion, Failure>,
    ) {
        let (result, changes) = match result {
            Ok(Completion { result, changes }) => (Ok(result), changes),
            Err(failure) => (Err(failure), Changes::default()),
        };
        if serving.reads_version.is_some() {
            // Only a build in which the method writes gives changes, and later turns have not seen them.
            return match changes == Changes::default() {
                true => self.conclude(object, serving, result, None),
                false => {
                    self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::OldBuild))
                }
            };
        }
        if !self.has_room_for_request(object, &changes) {
            return self.shed(serving.delivery.reply_to, Excess::OfAll);
        }
        let applied = self.apply(
            object,
            changes,
            time,
            Origin::New(serving.delivery.request.trace.as_deref()),
        );
        self.conclude(object, serving, result, applied);
    }

    /// Records the answer if it must hold for other copies, saves what was applied, and replies.
    pub fn conclude(
        &mut self,
        object: &mut Object,
        mut serving: Serving,
        result: Result<Bytes, Failure>,
        applied: Option<Applied>,
    ) {
        let delivery = &serving.delivery;
        let request = &delivery.request;
        let answer =
            Answer { result, version: serving.reads_version.unwrap_or(object.header.version) };
        let may_repeat = request.key.is_some() || delivery.has_twin;
        let recorded = request.operation.writes() && (applied.is_some() || may_repeat);
        let logged = recorded || applied.is_some();
        let was_unborn = object.life == Life::Unborn;
        // What a write has just emptied is left to retire.
        let reserves = (applied.is_none() || was_unborn) && is_use(&request.operation, &answer);
        let Applied { mut patch, filled } = applied.unwrap_or_default();
        if recorded {
            object.header.time = object.time(self.cx.now.wall);
            if let Some(key) = serving.key.take() {
                patch = self.record_key(object, request, key, &answer, patch);
            } else if let Some(attempt) = delivery.attempt {
                self.record_attempt(object, attempt, &answer);
            }
        }
        if logged {
            self.save(object, patch);
        }
        let origin = self.origin(delivery);
        // An import's hint restores a site, and its gateway is no office that sets the object up.
        let caller = origin.filter(|_| {
            request.birth_site.is_none() || !matches!(request.operation, Operation::Import(..))
        });
        let touch = Touch {
            origin: caller,
            hint: request.birth_site,
            origin_commits: delivery.site_commits,
            is_delayed: delivery.is_delayed,
            is_first: was_unborn,
        };
        if filled {
            self.go_to_birth_site(object, touch);
        } else if reserves && object.header.schema.is_none() {
            self.reserve(object, touch, logged);
        }
        if let (false, Some(origin), Operation::Read(_) | Operation::Write(_)) =
            (filled, origin, &request.operation)
        {
            self.follow_demand(object, origin, delivery);
            self.return_to_lane(object);
        }
        if delivery.forwards > 0 && object.life == Life::Here {
            self.relist_resident(object, caller);
        }
        let verdict = Verdict::Answered { answer, recorded, location: object.location(self.shard) };
        self.reply(object, &serving, verdict, logged);
    }

    fn reply(&mut self, object: &Object, serving: &Serving, verdict: Verdict, logged: bool) {
        let now = self.cx.now.instant;
        let index = match object.life {
            Life::Unborn => self.last_write_about(&object.key),
            Life::Here | Life::Left(_) => self.log.last_write(&object.space),
        };
        let timing = Timing {
            queue: serving.began - serving.arrived,
            turn: now - serving.began,
            ..Timing::default()
        };
        let to = serving.delivery.reply_to;
        self.tenure
            .output
            .hold(index, Held::Reply(HeldReply { to, verdict, logged, timing, since: Some(now) }));
    }

    /// Puts a turn's changes into effect, but for the returned patch, which the caller saves.
    pub fn apply(
        &mut self,
        object: &mut Object,
        changes: Changes,
        time: Timestamp,
        origin: Origin<'_>,
    ) -> Option<Applied> {
        let (fills, was_empty) = (changes.fills(), object.header.schema.is_none());
        let Changes { delete, rows, timers, messages, effects } = changes;
        let edits = !was_empty && (delete || !rows.is_empty() || !timers.is_empty());
        let sends = !messages.is_empty() || !effects.is_empty();
        self.rise_to_floor(object);
        if !(fills || edits || sends || delete && object.is_kept()) {
            return None;
        }
        self.cx.counters.writes += 1;
        self.cx.counters.births += u64::from(fills && was_empty);
        self.raise_version(object);
        object.header.time = object.header.time.max(time);
        if delete {
            self.erase(object);
        }
        if fills || object.header.schema.is_some() {
            object.header.schema = object.class_schema;
        }
        if sends || !timers.is_empty() {
            let (node, version) = (self.cx.incarnation, object.header.version);
            let new_chain = || Lineage::of_request(node, &object.key, version);
            let cause = match origin {
                Origin::New(trace) => new_chain().traced(trace.copied()),
                Origin::Task(_) if Bug::ForgottenLineage.is_planted() => new_chain(),
                Origin::Task(lineage) => lineage,
            };
            let mut descendants = Descendants::of(cause);
            for (name, timer) in timers {
                let timer = timer.map(|timer| (timer, descendants.next(Step::Timer(&name))));
                self.set_timer(object, name, timer);
            }
            for effect in effects {
                self.record_effect(object, descendants.next(&effect), effect);
            }
            for message in messages {
                self.send_message(object, descendants.next(&message), message);
            }
        }
        let mut patch = Patch::default();
        patch.rows.extend(rows.into_iter().map(|(key, value)| (row(&[DATA_PREFIX, &key]), value)));
        Some(Applied { patch, filled: fills && was_empty })
    }
}

/// Apart from its handler, if it has one.
fn cost_of_step(object: &Object) -> Duration {
    match object.next_operation() {
        Some(Operation::Import(page, ..)) => OBJECT_COST + ROW_COST * page.rows.len() as u32,
        _ => OBJECT_COST,
    }
}

/// Whether a request shows that somebody near its gateway uses the id. A malformed call does not,
/// nor does an operator's, and snapshot reads have their own way to be near.
fn is_use(operation: &Operation, answer: &Answer) -> bool {
    matches!(operation, Operation::Read(_) | Operation::Write(_) | Operation::Delete)
        && matches!(answer.result, Ok(_) | Err(Failure::Refused { .. }))
}

/// What is left to do for a turn that changed its object.
#[derive(Default)]
pub(super) struct Applied {
    pub patch: Patch,
    /// The object was empty before, so to its users it is born now.
    pub filled: bool,
}
