//! Lets a busy object's calls share one turn, and keeps just what they would have come to one by one.
//!
//! A *run* is the calls that are next in the queue. Each has a handler of its own, which sees the rows and the
//! version that those before it would leave. They share a view, a time and the saving of the header. A lone
//! call is a run of one.
//!
//! The owner has yet to accept a call's changes when the next one runs. So **a later call's result is kept only
//! if the object has the version that it saw, and would have run it next**. A result that is dropped has touched
//! nothing, so that call and the rest go back to the front of the queue. `journal/runs-of-calls.md` has the figures.

use std::time::Duration;

use roost_api::failed::is_of_migration;
use roost_api::runtime::Failure;
use roost_types::bugs::Bug;
use roost_types::ids::Version;
use roost_types::request::{Problem, Verdict};
use roost_types::time::{Now, Timestamp};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::gates::Excess;
use super::leader::Owner;
use super::object::{Life, MAX_RUN_CALLS, Object, save_deferred_header};
use super::requests::Serving;
use super::ticket::{CutVerdict, EndedCall};

/// What tells the writes of a run from each other's repeats: hashes of their keys and attempts.
#[derive(Default)]
struct WriteNames(SmallVec<[u64; MAX_RUN_CALLS]>);

impl WriteNames {
    /// Returns false if the call could be a repeat of an earlier one, whose record it must then see.
    fn admit(&mut self, call: &Serving) -> bool {
        let earlier = self.0.len();
        match (call.key_names(), call.delivery.attempt) {
            (Some(names), _) => self.0.extend(names.map(xxh3_64)),
            (None, attempt) => self.0.extend(attempt.map(|it| it.nonce)),
        }
        let (earlier, own) = self.0.split_at(earlier);
        !own.iter().any(|name| earlier.contains(name)) || Bug::RepeatWithinRun.is_planted()
    }
}

impl Owner<'_> {
    /// Takes the object's next request, and if it `may_run_on` the calls that can follow in the same turn.
    pub fn take_run(&mut self, object: &mut Object, may_run_on: bool) -> Vec<Serving> {
        let Some(first) = self.take_request(object) else { return Vec::new() };
        let is_call = |it: &Serving| it.delivery.request.operation.call().is_some();
        let most = object.run_limit.min(object.waiting.len() + 1);
        if most == 1 || !may_run_on || !is_call(&first) || !object.takes_runs() {
            return vec![first];
        }
        let (mut calls, mut names) = (Vec::with_capacity(most), WriteNames::default());
        names.admit(calls.push_mut(first));
        while calls.len() < most {
            self.shed_late_requests(object, None);
            let Some(next) = self.take_request(object) else { break };
            let next = calls.push_mut(next);
            if !is_call(next) || !names.admit(next) {
                self.give_back(object, calls.pop().into_iter());
                break;
            }
        }
        calls
    }

    /// Puts into effect the `ends` of a turn's first calls, and gives the others back. The turn `began` then,
    /// at the object's `time`. The call after those `runs_on`, if it has been cut out of the run.
    pub fn commit_run(
        &mut self,
        object: &mut Object,
        calls: &mut Vec<Serving>,
        ends: impl Iterator<Item = EndedCall>,
        (began, time): (Now, Timestamp),
        runs_on: Option<(Version, &CutVerdict)>,
    ) {
        let is_run = calls.len() > 1;
        object.running &= calls[0].reads_version.is_some();
        object.deferred_header = is_run.then_some(false);
        let (mut unspent, mut ended, mut kept) = (self.txn.cx.now.instant - began.instant, 0, 0);
        for (call, end) in calls.iter_mut().zip(ends) {
            let took = end.took.unwrap_or(unspent);
            unspent = unspent.saturating_sub(took);
            charge_call(object, call, took);
            let is_kept = kept == ended
                && !self.txn.is_entry_full()
                && (kept == 0 || would_run_next(object, call, end.version, began));
            if is_kept {
                call.is_later_in_run = kept > 0;
                self.commit_call(object, call, time, end, is_run);
                kept += 1;
            }
            ended += 1;
        }
        save_deferred_header(&mut self.txn, object);
        if let Some((version, verdict)) = runs_on {
            let call = &mut calls[ended];
            let counts =
                kept == ended && (kept == 0 || would_run_next(object, call, version, began));
            verdict.set(counts).expect("a run ends once");
            if counts {
                call.let_others_pass(version);
                object.on_call_begun(call.passing_flow());
                kept += 1;
            }
        }
        object.rate.add(kept.saturating_sub(1) as u32);
        let is_whole = kept == calls.len();
        object.run_limit =
            if is_whole { 2 * object.run_limit } else { kept }.clamp(1, MAX_RUN_CALLS);
        self.give_back(object, calls.drain(kept..));
    }

    fn commit_call(
        &mut self,
        object: &mut Object,
        call: &mut Serving,
        time: Timestamp,
        EndedCall { mut result, version, has_read_time, .. }: EndedCall,
        is_in_run: bool,
    ) {
        let reply_to = call.delivery.reply_to;
        call.has_read_time = has_read_time && call.delivery.request.operation.writes();
        if is_in_run {
            call.let_others_pass(version);
        }
        if let Ok(Err(Failure::Panicked(_))) = *result {
            self.txn.cx.counters.handler_panics += 1;
        }
        let is_turned_away = match &*result {
            Ok(Ok(_)) | Err(Problem::Overloaded) => false,
            Ok(Err(Failure::NoSuchMethod | Failure::Forbidden(_))) | Err(_) => true,
            Ok(Err(failure)) => is_of_migration(failure),
        };
        if is_turned_away {
            self.note_refusal(object, call);
        }
        match &mut *result {
            // The gateway's build has the method and lets the caller use it, so a retry may succeed.
            // The answer must not be kept under a key.
            Ok(Err(Failure::NoSuchMethod | Failure::Forbidden(_))) => {
                self.decline(reply_to, Verdict::Declined(Problem::OldBuild))
            }
            Ok(Ok(done)) if self.needs_time_check(object, call, time, &done.changes) => {
                self.defer(object, call.delivery.clone(), call.arrived)
            }
            Ok(result) => self.finish_request(object, call, time, result),
            Err(Problem::Overloaded) => self.shed(reply_to, Excess::OfAll),
            &mut Err(problem) => self.decline(reply_to, Verdict::Declined(problem)),
        }
    }

    fn give_back(&mut self, object: &mut Object, calls: impl DoubleEndedIterator<Item = Serving>) {
        for Serving { delivery, arrived, began, was_deferred, .. } in calls.rev() {
            let checked_at = was_deferred.then_some(began);
            self.state.input.put_back(&mut object.waiting, delivery, arrived, checked_at);
        }
    }
}

fn charge_call(object: &mut Object, call: &Serving, took: Duration) {
    object.waiting.on_turn_ended(&call.delivery, took);
    object.call_share.on_call_ended(took);
}

/// Whether the object, as its run's earlier calls have left it, would have gone on to this call at `version`.
fn would_run_next(object: &Object, call: &Serving, version: Version, began: Now) -> bool {
    let is_unhindered = object.takes_runs()
        && object.header.version == version
        && !object.has_due_task(began.wall)
        && !object.has_chores(began.wall)
        && (call.was_deferred || !object.waiting.has_deferred_ahead_of(&call.delivery));
    is_unhindered || Bug::UncheckedLaterCall.is_planted() && object.life == Life::Here
}
