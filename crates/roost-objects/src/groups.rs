//! Lets one turn serve a *group* of writes to one method, so that a busy object pays once for its view,
//! its header and its driver's checks.
//!
//! The first call is served as any other. The *later* ones run straight after it, each on the rows that
//! those before it would leave. Their results are kept only while each call has seen just what it would
//! have seen in a turn of its own. From the first that has not, they go back to the front of the queue,
//! having changed nothing. `journal/call-groups.md` has the figures.

use std::cell::OnceCell;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Changes, Completion, Ending, Failure};
use roost_types::bugs::Bug;
use roost_types::ids::Version;
use roost_types::request::{Answer, Delivery, Operation, Verdict};
use roost_types::time::{Instant, Timestamp};

use crate::dedup::prefetch_key;
use crate::gates::is_large;
use crate::group_run::{LaterCall, LaterCalls, LaterResult};
use crate::leader::Owner;
use crate::object::{Life, Object, write_data};
use crate::requests::Serving;
use crate::turns::OwnerTicket;

pub struct CallGroup {
    pub calls: LaterCalls,
    /// Of the first few.
    pub results: Vec<LaterResult>,
    /// What the turn's first call sees.
    first_version: Version,
}

impl CallGroup {
    pub fn deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.calls.iter().map(|it| &*it.serving.delivery)
    }

    /// When the call with this place ended, where the first has 0. `now` is the end of the turn.
    pub fn end_of(&self, place: usize, now: Instant) -> Instant {
        self.results.get(place).map_or(now, |next| next.began)
    }

    /// Called before the first call's changes are made. A version can vouch for the rows only if
    /// nothing else has raised it.
    pub fn check_start(&mut self, object: &Object) {
        if object.header.version != self.first_version {
            self.results.clear();
        }
    }
}

impl Owner<'_> {
    /// Whether more calls could join the turn that this one begins.
    pub fn may_lead_group(&self, object: &Object, first: &Serving) -> bool {
        object.group_size.later_calls() > 0
            && is_next_like(object, first)
            && self.takes_later_call(object)
    }

    /// Whether the object's next step would be a call, with nothing to do before it. On a disk that
    /// is nearly full a call is judged by the rows that it frees, which needs all earlier ones saved.
    fn takes_later_call(&self, object: &Object) -> bool {
        let (wall, schema) = (self.txn.cx.now.wall, object.header.schema);
        object.life == Life::Here
            && schema.is_some()
            && schema == object.class_schema
            && object.can_run()
            && !object.has_due_task(wall)
            && !object.has_chores(wall)
            && !self.txn.is_entry_full()
            && self.may_grow(object)
    }

    pub fn form_group(&mut self, ticket: &mut OwnerTicket) {
        let Some((first, instance)) = ticket.request() else { return };
        if let Some(object) = self.take_instance(instance) {
            ticket.group = self.with(object, |owner, it| owner.take_later_calls(it, first));
        }
    }

    fn take_later_calls(&mut self, object: &mut Object, first: &Serving) -> Option<Box<CallGroup>> {
        let most = object.group_size.later_calls().min(object.waiting.len());
        let (mut calls, rows) = (Vec::with_capacity(most), self.txn.space(&object.space));
        let mut records = Vec::with_capacity(most + 1);
        records.extend(first.record_digests());
        while calls.len() < most {
            self.shed_late_requests(object, None);
            let next = is_next_like(object, first).then(|| self.dequeue(object));
            let Some(serving) = next.flatten() else { break };
            // The view lacks the group's own records, so it could not show a repeat of one of those.
            if serving.record_digests().any(|it| records.contains(&it))
                && !Bug::RepeatWithinGroup.is_planted()
            {
                self.put_back(object, &serving);
                break;
            }
            records.extend(serving.record_digests());
            serving.key.iter().for_each(|key| prefetch_key(&rows, object, key));
            calls.push(LaterCall::new(serving));
        }
        calls.retain_mut(|call| !self.answer_if_repeat(object, &rows, &mut call.serving));
        let first_version = object.header.version;
        let group =
            |calls| CallGroup { calls: Arc::new(calls), results: Vec::new(), first_version };
        (!calls.is_empty()).then(|| Box::new(group(calls)))
    }

    /// Called once the turn's first call has ended, in whatever way.
    pub fn finish_group(&mut self, object: &mut Object, mut group: CallGroup, time: Timestamp) {
        let now = self.txn.cx.now.instant;
        for (place, (call, result)) in group.deliveries().zip(&group.results).enumerate() {
            object.on_call_ended(call, group.end_of(place + 1, now) - result.began);
        }
        let results = std::mem::take(&mut group.results);
        let (servings, lifetime) = (group.calls.iter().map(|it| &it.serving), OnceCell::new());
        let mut answers = Vec::with_capacity(results.len());
        let mut unsaved = Vec::with_capacity(results.len());
        for (serving, result) in servings.clone().zip(results) {
            let Some((result, changes)) = self.accept(object, serving, result) else { break };
            let applied = self.apply(object, changes, time, serving.chain_start());
            let answer = Answer { result, version: object.header.version };
            let recorded = serving.needs_record(applied.is_some());
            if recorded {
                let key = self.record(object, serving, &answer, &lifetime);
                unsaved.push((applied.map(|it| it.data), key, answers.len()));
            }
            answers.push((answer, recorded));
        }
        if !unsaved.is_empty() {
            self.save_with(object, |rows| {
                for (data, key, place) in unsaved {
                    data.iter().for_each(|data| write_data(rows, data));
                    key.into_iter().for_each(|key| key.write(rows, &answers[place].0));
                }
            });
        }
        self.txn.cx.counters.turns += answers.len() as u64;
        object.group_size.on_group(answers.len(), group.calls.len());
        servings.clone().skip(answers.len()).rev().for_each(|it| self.put_back(object, it));

        // The object may leave here, so its header had to be saved first.
        for Serving { delivery, .. } in servings.clone().take(answers.len()) {
            object.rate.count(now);
            self.count_demand(object, delivery);
            self.relist_if_forwarded(object, delivery, self.txn.origin(delivery));
        }
        let (index, location) = (self.index_seen_by(object), object.location(self.txn.shard));
        for (serving, (answer, recorded)) in servings.zip(answers) {
            let verdict = Verdict::Answered { answer, recorded, location };
            self.reply_after(index, object, serving, verdict, recorded);
        }
    }

    /// `None` if the call must run again. Whatever is unusual is left to a turn of its own.
    fn accept(
        &mut self,
        object: &Object,
        serving: &Serving,
        LaterResult { version, result, .. }: LaterResult,
    ) -> Option<(Result<Bytes, Failure>, Changes)> {
        let is_current = version == object.header.version || Bug::UncheckedLaterCall.is_planted();
        if !is_current || !self.takes_later_call(object) {
            return None;
        }
        let (result, changes) = match result {
            Ok(Completion { result, changes, ending: Ending::Result }) if !changes.delete => {
                (Ok(result), changes)
            }
            Ok(_) | Err(Failure::NoSuchMethod | Failure::Forbidden(_)) => return None,
            Err(failure) => (Err(failure), Changes::default()),
        };
        self.find_room(object, &serving.delivery.request, &result, &changes).ok()?;
        let has_panicked = matches!(result, Err(Failure::Panicked(_)));
        self.txn.cx.counters.handler_panics += u64::from(has_panicked);
        Some((result, changes))
    }

    fn put_back(&mut self, object: &mut Object, serving: &Serving) {
        self.state.input.put_back(&mut object.waiting, serving.delivery.clone(), serving.arrived);
    }
}

/// Whether the next request writes by the same method. A driver judges slow turns by their method.
fn is_next_like(object: &Object, first: &Serving) -> bool {
    let Some(next) = object.waiting.front().map(|it| &it.delivery.request) else { return false };
    match (&first.delivery.request.operation, &next.operation) {
        (Operation::Write(first), Operation::Write(call)) => {
            first.method == call.method && !is_large(next)
        }
        _ => false,
    }
}
