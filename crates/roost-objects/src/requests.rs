//! Serves a request that has passed the input gate: answers a repeat from its record, and otherwise
//! runs it, records its answer and hands the reply to the output gate.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Caller, Changes, Completion, DeployNumber, Ending, Failure};
use roost_storage::{Patch, SpaceView};
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, Version};
use roost_types::request::{
    Answer, AttemptId, Delivery, Flow, Operation, Problem, ProcessId, Request, Timing, Verdict,
};
use roost_types::time::{Instant, Timestamp};
use roost_types::wire::broadcast::is_renewer;

use super::backup::is_bare_claim;
use super::dedup::{KeyRow, file_key, prefetch_key, recall_key};
use super::directory::{predates_restore, relist_resident};
use super::gates::{Excess, HeldOutput, HeldReply, PromisedTry};
use super::leader::Owner;
use super::migration::{BirthHints, site_on_time};
use super::object::{Applied, Life, Object};
use super::owner_turn::{OwnerCall, TurnCause};
use super::rows::{AnswerPromise, PromiseId, PromiseNotes};
use super::tasks::MailRoom;
use super::turns::ChainStart;

pub const NULL: Bytes = Bytes::from_static(b"null");

/// A request that has passed the input gate.
#[derive(Clone)]
pub struct Serving {
    pub delivery: Box<Delivery>,
    /// If the request's own has the scope of a key in its name.
    unscoped_caller: Option<Box<Caller>>,
    key: Option<KeyRow>,
    pub arrived: Instant,
    pub began: Instant,
    /// The time has been checked for it.
    pub was_deferred: bool,
    /// The version that it sees, if it is a read that other turns may pass. It takes effect as it
    /// begins, so its answer is of that version. A put-back's repeat has that of its commit here.
    pub reads_version: Option<Version>,
    /// Of the code that runs it.
    deploy: DeployNumber,
    /// An earlier run of it was postponed with changes.
    has_changed: bool,
    /// It only asks for events, which like a watch draws the object nowhere.
    is_listening: bool,
    /// It is a write, and its handler has asked for the time.
    pub has_read_time: bool,
    /// Its answer may show the object's time. So that is stored, and no later turn sees an earlier one.
    shows_time: bool,
    /// An earlier call has been kept from the same turn.
    pub is_later_in_run: bool,
}

impl Serving {
    /// As its handler is to see it.
    #[inline]
    pub fn caller(&self) -> &Caller {
        self.unscoped_caller.as_deref().unwrap_or(&self.delivery.request.caller)
    }

    /// Those under which its key is looked for, if it has one.
    pub fn key_names(&self) -> Option<impl Iterator<Item = &[u8]>> {
        self.key.as_ref().map(KeyRow::names)
    }

    /// If it is a read, it is answered at this version. Its object must have no rows to migrate.
    #[inline]
    pub fn let_others_pass(&mut self, version: Version) {
        self.reads_version = (!self.delivery.request.operation.writes()).then_some(version);
    }

    /// Its flow, if other turns may pass it.
    pub fn passing_flow(&self) -> Option<Flow> {
        self.reads_version.map(|_| self.delivery.request.flow())
    }
}

impl Owner<'_> {
    /// Takes the object's next request, and if it `may_run_on` the calls after it. Returns a turn for
    /// those that need a handler.
    pub fn start_request(&mut self, object: &mut Object, may_run_on: bool) -> Option<OwnerCall> {
        let mut calls = self.take_run(object, may_run_on);
        calls.first()?;
        self.lift_if_empty(object);
        let rows = self.txn.space(&object.space);
        for key in calls[1..].iter().filter_map(|it| it.key.as_ref()) {
            prefetch_key(&rows, object, key);
        }
        calls.retain_mut(|serving| self.is_to_be_served(object, &rows, serving));
        if let Some(order) = calls.pop_if(|it| it.delivery.request.operation.call().is_none()) {
            // A write under a view would copy what it changes.
            drop(rows);
            self.serve_order(object, order);
            return None;
        }
        match &mut calls[..] {
            [] => return None,
            // Even a read writes if it has rows to migrate.
            [lone] if object.has_current_schema() => lone.let_others_pass(object.header.version),
            _ => {}
        }
        Some(self.start_turn(object, TurnCause::Requests(calls), rows))
    }

    /// `None` if no request is ready, or if the next must wait behind an earlier one.
    #[inline]
    pub fn take_request(&mut self, object: &mut Object) -> Option<Serving> {
        let (arrived, was_deferred, delivery) = self.state.input.dequeue(&mut object.waiting)?;
        let (key, began) = (KeyRow::of(&delivery.request), self.txn.cx.now.instant);
        if !was_deferred {
            self.tell_if_behind(delivery.reply_to.gateway, Some(began - arrived));
            if object.waiting.has_deferred_ahead_of(&delivery) {
                self.defer(object, delivery, arrived);
                return None;
            }
        }
        let deploy = object.code.release().map_or(DeployNumber::NONE, |it| it.deploy);
        Some(Serving {
            unscoped_caller: delivery.request.unscoped_caller().map(Box::new),
            has_read_time: false,
            delivery,
            key,
            arrived,
            began,
            was_deferred,
            reads_version: None,
            deploy,
            has_changed: false,
            is_listening: false,
            shows_time: false,
            is_later_in_run: false,
        })
    }

    /// Otherwise it has been answered from its record, or declined.
    fn is_to_be_served(
        &mut self,
        object: &mut Object,
        rows: &SpaceView,
        serving: &mut Serving,
    ) -> bool {
        if let Some(verdict) = self.verdict_on_repeat(object, rows, serving) {
            self.reply(object, serving, verdict, None);
            return false;
        }
        let Some(problem) = self.obstacle_to(object, &serving.delivery.request) else {
            return true;
        };
        if object.closing.is_none() {
            self.note_refusal(object, serving);
        }
        self.decline(serving.delivery.reply_to, Verdict::Declined(problem));
        false
    }

    fn obstacle_to(&self, object: &Object, request: &Request) -> Option<Problem> {
        // Its gateway has yet to hear of the import, or it would have said what to do.
        if matches!(request.caller, Caller::Server(_) | Caller::User(_))
            && (request.operation.call().is_some()
                || matches!(request.operation, Operation::Delete))
            && self.txn.cx.map.refuses_clients(object.key.tenant())
        {
            return Some(Problem::Unavailable);
        }
        let call = request.operation.call()?;
        // Such as a late order to set a schedule, which would put an object in the import's way.
        if request.caller == Caller::Itself && self.txn.cx.map.is_shut(object.key.tenant()) {
            return Some(Problem::Unavailable);
        }
        if !object.can_run() {
            return Some(if self.awaits_room(object) {
                Problem::DiskFull
            } else if object.awaits_rows() {
                Problem::Unavailable
            } else {
                Problem::OldBuild
            });
        }
        if let Some(closing) = &object.closing
            && !Bug::OpenWhileClosing.is_planted()
        {
            return Some(closing.problem(self.txn.cx));
        }
        // The gateway's build took it for a read, so it has no record under its key, and may be repeated.
        let is_misjudged = !request.operation.writes() && object.has_write(&self.txn, &call.method);
        is_misjudged.then_some(Problem::OldBuild)
    }

    /// Serves a request that calls no method.
    fn serve_order(&mut self, object: &mut Object, mut serving: Serving) {
        let request = &serving.delivery.request;
        match &request.operation {
            Operation::Inspect => self.conclude(object, &serving, Ok(self.inspect(object)), None),
            Operation::Recall(_) => {
                self.conclude(object, &serving, Err(Failure::NoSuchMethod), None)
            }
            operation if operation.backup_rows().is_some() && !self.may_grow(object) => {
                self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::DiskFull));
            }
            Operation::Import(..) => self.serve_import(object, serving),
            // Only the class can say whether the rows' schema fits.
            Operation::Replace(_) if object.code.is_held_back() => {
                self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::OldBuild));
            }
            Operation::Replace(_) => self.serve_replacement(object, serving),
            // Only an import places an object in Roost's own name.
            Operation::Place(order)
                if request.caller == Caller::Itself || is_bare_claim(&self.txn, object) =>
            {
                let order = order.clone();
                self.serve_claim_order(object, serving, &order);
            }
            &Operation::Failed(order) => {
                let result = self.tasks().on_failed_order(object, order);
                let applied = (result.is_ok() && order.writes()).then(Applied::default);
                self.conclude(object, &serving, result, applied);
            }
            order
                if order.deletes()
                    && let Some(problem) = self.obstacle_to_delete(object, order) =>
            {
                self.decline(serving.delivery.reply_to, Verdict::Declined(problem));
            }
            Operation::Delete | Operation::DeleteForImport => {
                let changes = Changes { delete: true, ..Changes::default() };
                let completion = Completion { result: NULL, changes, ending: Ending::Result };
                let time = object.time(self.txn.cx.now.wall);
                self.finish_request(object, &mut serving, time, &mut Ok(completion));
            }
            Operation::Place(order) => match self.migrations().place(object, order.clone()) {
                Some(Ok(())) => self.conclude(object, &serving, Ok(NULL), Some(Applied::default())),
                Some(Err(failure)) => self.conclude(object, &serving, Err(failure), None),
                None => self.migrations().park(*serving.delivery),
            },
            Operation::Read(_) | Operation::SnapshotRead { .. } | Operation::Write(_) => {
                unreachable!("a call takes a turn")
            }
        }
    }

    /// An empty object reads as an unborn id would, so it too rises above the last restore.
    fn lift_if_empty(&mut self, object: &mut Object) {
        if object.life == Life::Here && predates_restore(&object.header, |it| self.txn.space(it)) {
            object.header.version = self.txn.version_floor();
            self.save(object, Patch::default());
        }
    }

    /// What to say, without running it, to a write that may have been here before.
    fn verdict_on_repeat(
        &self,
        object: &Object,
        rows: &SpaceView,
        serving: &mut Serving,
    ) -> Option<Verdict> {
        let request = &serving.delivery.request;
        let mut finished = |earlier: Option<Answer>| {
            serving.has_changed = earlier.as_ref().is_some_and(Answer::is_unfinished);
            earlier.filter(|_| !serving.has_changed)
        };
        let earlier = match (&mut serving.key, serving.delivery.attempt) {
            (Some(key), _) if matches!(request.operation, Operation::Recall(_)) => {
                // A key that was used for another call has no answer to this one.
                Ok(finished(recall_key(rows, object, request, key).unwrap_or_default()))
            }
            _ if !request.operation.writes() => return None,
            (Some(_), _) if Bug::ForgottenKeys.is_planted() => return None,
            (None, _) if Bug::ForgottenAttempts.is_planted() => return None,
            (Some(key), attempt) => {
                match (recall_key(rows, object, request, key).map(finished), attempt) {
                    (Ok(None), Some(AttemptId { stamp, .. })) => {
                        self.state.attempts.check_age(stamp, self.txn.cx.now.wall).map(|()| None)
                    }
                    (recalled, _) => recalled.map_err(Verdict::Declined),
                }
            }
            (None, Some(attempt)) => {
                self.state.attempts.recall(&object.key, attempt, self.txn.cx.now.wall).map(finished)
            }
            (None, None) => return None,
        };
        let location = object.location(self.txn.shard);
        match earlier {
            // The key may go with the rest of an import that is given up.
            Ok(Some(_)) | Err(_) if object.header.importing && serving.key.is_some() => {
                Some(Verdict::Declined(Problem::Unavailable))
            }
            Ok(answer) => answer.map(|answer| {
                let broken = self.verdict_if_broken(object, &answer);
                broken.unwrap_or(Verdict::Answered { answer, recorded: true, location })
            }),
            Err(verdict) => Some(verdict),
        }
    }

    pub fn finish_request(
        &mut self,
        object: &mut Object,
        serving: &mut Serving,
        time: Timestamp,
        result: &mut Result<Completion, Failure>,
    ) {
        let (delivery, broadcasts) = (&mut serving.delivery, &mut self.state.broadcasts);
        match result {
            Ok(Completion { ending: Ending::Transient, changes, .. }) => {
                broadcasts.keep_unsent(self.txn.cx.now, delivery, &mut changes.events);
            }
            Ok(Completion { ending: Ending::Listening, result, .. })
                if is_renewer(&delivery.request.caller)
                    && let Some(call) = delivery.request.operation.call() =>
            {
                let (leader, topic) =
                    ((self.txn.shard, self.state.term), (object.key.clone(), call.method.clone()));
                let last = broadcasts.last_batch(leader, &topic, delivery.reply_to.gateway);
                *result = serde_json::to_vec(&last).expect("it is plain data").into();
            }
            _ => {}
        }
        let ending = result.as_ref().map_or(&Ending::Result, |it| &it.ending);
        let is_answer = match &result {
            Ok(_) => matches!(ending, Ending::Result | Ending::Transient),
            Err(failure) => matches!(failure, Failure::Refused { .. }),
        };
        let shows_time = is_answer && serving.has_read_time;
        let is_postponed = matches!(ending, Ending::Postponed);
        match ending {
            Ending::Listening if let Some(call) = delivery.request.operation.call() => {
                let (now, topic) =
                    (self.txn.cx.now.instant, (object.key.clone(), call.method.clone()));
                serving.is_listening = true;
                self.state.broadcasts.listen(now, topic, delivery.reply_to.gateway);
            }
            // No other try could store anything either, so its key needs no record.
            Ending::Transient if !delivery.has_open_try => {
                (serving.key, delivery.request.key, delivery.attempt) = (None, None, None);
            }
            _ => {}
        }
        let (result, changes) = match result {
            Ok(Completion { result, changes, .. }) => (Ok(std::mem::take(result)), changes),
            Err(failure) => (Err(failure.clone()), &mut Changes::default()),
        };
        if serving.reads_version.is_some() {
            return self.conclude(object, serving, result, None);
        }
        let answer_bytes = result.as_ref().map_or(0, Bytes::len);
        if !self.disks_admit(object, &serving.delivery.request, changes, answer_bytes)
            || (shows_time && changes.is_empty() && !self.may_grow(object))
        {
            self.note_refusal(object, serving);
            return self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::DiskFull));
        }
        if !self.tasks().has_room_for_request(object, changes) {
            return self.shed(serving.delivery.reply_to, Excess::OfAll);
        }
        match self.tasks().room_for_messages(object, changes) {
            MailRoom::Enough => {}
            // The gateway tries again at once.
            MailRoom::Unknown => {
                let verdict = Verdict::Declined(Problem::Unavailable);
                return self.decline(serving.delivery.reply_to, verdict);
            }
            MailRoom::None => return self.shed(serving.delivery.reply_to, Excess::OfAll),
        }
        let start = ChainStart::New(serving.delivery.request.trace.as_deref());
        let applied = self.apply(object, changes, time, start);
        if shows_time {
            (object.header.time, serving.shows_time) = (object.header.time.max(time), true);
        }
        match applied.as_ref().and_then(|it| it.promise) {
            None if is_postponed => self.postpone(object, serving, applied),
            None => self.conclude(object, serving, result, applied),
            Some(id) => {
                let promise = match &serving.key {
                    Some(key) => key.promise(&self.txn, object, &serving.delivery.request),
                    None => AnswerPromise::Attempt(serving.delivery.attempt),
                };
                self.make_promise(object, id, &promise, &PromiseNotes::default());
                self.conclude(object, serving, Ok(id.placeholder()), applied);
            }
        }
    }

    /// Records no answer, so the gateway's next try runs the call anew. A try that has changed
    /// something stays open there, so that the client is never told that nothing was applied.
    fn postpone(&mut self, object: &mut Object, serving: &Serving, applied: Option<Applied>) {
        let delivery = &serving.delivery;
        let verdict = Verdict::Postponed { shard: self.txn.shard, has_changed: applied.is_some() };
        let Some(applied) = applied else { return self.decline(delivery.reply_to, verdict) };
        let hints = self.birth_hints(object, delivery);
        let answer = Answer::unfinished(object.header.version);
        let is_recorded = delivery.request.operation.writes();
        self.save_request(object, serving, &applied, is_recorded.then_some(&answer));
        if applied.filled {
            self.migrations().go_to_birth_site(object, hints);
        }
        self.decline(delivery.reply_to, verdict);
    }

    /// For a request whose changes have yet to be saved.
    fn birth_hints(&self, object: &Object, delivery: &Delivery) -> BirthHints {
        let request = &delivery.request;
        // An import's hint restores a site, so its gateway does not count as the site that set the
        // object up.
        let origin = self.txn.origin(delivery).filter(|_| {
            request.birth_site.is_none()
                || !matches!(request.operation, Operation::Import(..) | Operation::Replace(_))
        });
        BirthHints {
            origin,
            hint: request.birth_site,
            origin_commits: delivery.site_commits,
            on_time: site_on_time(origin, delivery, self.txn.cx.now.wall),
            is_delayed: delivery.is_delayed,
            is_first: object.life == Life::Unborn,
        }
    }

    /// Records the answer if it must hold for other tries, saves what was applied, and replies.
    pub fn conclude(
        &mut self,
        object: &mut Object,
        serving: &Serving,
        result: Result<Bytes, Failure>,
        applied: Option<Applied>,
    ) {
        let delivery = &serving.delivery;
        let request = &delivery.request;
        let version = serving.reads_version.unwrap_or(object.header.version);
        let answer = match result {
            Err(failure) if serving.has_changed => Answer::failed_after_changes(&failure, version),
            result => Answer { result, version },
        };
        let may_repeat = request.key.is_some() || delivery.has_open_try;
        let recorded = request.operation.writes() && (applied.is_some() || may_repeat);
        let logged = recorded || applied.is_some() || serving.shows_time;
        let hints = self.birth_hints(object, delivery);
        // What a write has just emptied is left to retire.
        let reserves = (applied.is_none() || hints.is_first) && is_use(&request.operation, &answer);
        let applied @ Applied { filled, .. } = applied.unwrap_or_default();
        let logged_in = logged
            .then(|| self.save_request(object, serving, &applied, recorded.then_some(&answer)));
        let origin = self.txn.origin(delivery);
        if filled {
            self.migrations().go_to_birth_site(object, hints);
        } else if reserves && object.header.schema.is_none() {
            self.migrations().reserve(object, hints, logged);
        }
        let is_idle = serving.is_listening || is_renewer(&request.caller);
        if let (false, Some(origin), Operation::Read(_) | Operation::Write(_)) =
            (filled || is_idle, origin, &request.operation)
        {
            self.migrations().follow_demand(object, origin, delivery);
            // The first call of a run stands for all of it.
            let mut took = Duration::ZERO;
            if !serving.is_later_in_run {
                self.migrations().return_to_lane(object);
                took = self.txn.cx.now.instant - serving.began;
            }
            let is_behind = self.state.overrun.is_behind(self.txn.cx.now.instant);
            self.migrations().spread_if_hot(object, took, is_behind);
        }
        if delivery.forwards > 0 && object.life == Life::Here {
            relist_resident(&mut self.txn, &self.node.bulletins, object, hints.origin);
        }
        let (cx, location) = (&self.txn.cx, object.location(self.txn.shard));
        let verdict = match request.operation {
            Operation::SnapshotRead { .. } if !logged => {
                let process = ProcessId::new(cx.incarnation, serving.deploy);
                Verdict::ReadBy { answer, location, process }
            }
            _ => Verdict::Answered { answer, recorded, location },
        };
        self.reply(object, serving, verdict, logged_in);
    }

    /// Saves the changes, and any answer against the request's key or attempt.
    fn save_request(
        &mut self,
        object: &mut Object,
        serving: &Serving,
        applied: &Applied,
        answer: Option<&Answer>,
    ) -> LogIndex {
        let mut filed = None;
        if let Some(answer) = answer {
            object.header.time = object.time(self.txn.cx.now.wall);
            if let Some(key) = &serving.key {
                filed = Some((file_key(&self.txn, object, &serving.delivery.request, key), answer));
            } else if let Some(attempt) = serving.delivery.attempt {
                self.state.attempts.record(&mut self.txn, object, attempt, answer);
            }
        }
        self.save_with(object, |rows| {
            applied.write(rows);
            filed.into_iter().for_each(|(key, answer)| key.write(rows, answer));
        })
    }

    /// `logged_in` is the open entry, if the request has been saved in it.
    fn reply(
        &mut self,
        object: &Object,
        serving: &Serving,
        verdict: Verdict,
        logged_in: Option<LogIndex>,
    ) {
        let (now, logged) = (self.txn.cx.now.instant, logged_in.is_some());
        let index = logged_in.unwrap_or_else(|| match object.life {
            Life::Unborn => self.txn.last_write_about(&object.key),
            Life::Here | Life::Left(_) => self.txn.last_write(&object.space),
        });
        let index = index.max(self.txn.deploys().used_from());
        let timing = Timing {
            queue: serving.began - serving.arrived,
            turn: now - serving.began,
            ..Timing::default()
        };
        let to = serving.delivery.reply_to;
        if let Verdict::Answered { answer, .. } = &verdict
            && let Some(id) = PromiseId::of_placeholder(&answer.result)
        {
            return self.state.promised.add(
                &object.key,
                id,
                PromisedTry { to, timing, since: now },
            );
        }
        let reply =
            HeldReply { to, verdict, logged, timing, since: Some(now), read_shortcut: None };
        self.state.output.hold(index, HeldOutput::Reply(Box::new(reply)));
    }
}

/// Whether a request shows that somebody near its gateway uses the id. A malformed call does not,
/// nor does an operator's, and snapshot reads have their own way to be near.
fn is_use(operation: &Operation, answer: &Answer) -> bool {
    (matches!(operation, Operation::Read(_) | Operation::Write(_)) || operation.deletes())
        && matches!(answer.result, Ok(_) | Err(Failure::Refused { .. }))
}
