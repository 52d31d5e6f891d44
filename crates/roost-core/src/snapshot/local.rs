//! Answers a snapshot read on the thread that received it, from what the core has published.
//!
//! It is only a short cut. A read that it cannot answer at once, or from a busy shard's next entries, goes
//! to the core. That waits, asks others or refuses as need be, and publishes what the next read will need.

use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::{Caller, Classes, Completion, Failure, Invocation};
use roost_types::Code;
use roost_types::bugs::Bug;
use roost_types::request::{Answer, Operation, Request, Timing};
use roost_types::time::Now;

use super::answers::AnswerCache;
use super::freshness::Moment;
use super::published::{AnsweredRead, PublishedViews};
use super::turns::can_run;
use crate::io::LocalAnswer;

/// Answers are shared by all callers, under this one's name.
const ANY_CALLER: Caller = Caller::Server(String::new());

/// Each thread has its own.
pub struct LocalReader {
    views: Arc<PublishedViews>,
    cache: AnswerCache,
    answered: Vec<AnsweredRead>,
}

/// One try of a read.
#[derive(Clone, Copy)]
pub struct LocalTry {
    /// Its caller may not have been authorised, so it shares no answer with another.
    pub is_for_peer: bool,
    /// The time since it was first found to be ahead.
    pub ahead_for: Option<Duration>,
}

/// Why a read has no answer yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LocalMiss {
    /// Its version is about to reach this node, so the thread should try again after [`RETRY_AFTER`].
    Ahead,
    ForCore,
}

pub const RETRY_AFTER: Duration = Duration::from_millis(1);
/// A full driver's rounds can take half of this, and it is then least able to take the read.
pub const LONGEST_AHEAD: Duration = Duration::from_millis(50);

/// What a handler gave, and how long it took.
pub type Handled = (Result<Completion, Failure>, Duration);

impl LocalReader {
    pub fn new(views: Arc<PublishedViews>) -> Self {
        Self { views, cache: AnswerCache::default(), answered: Vec::new() }
    }

    /// The time for reads that have arrived already. `machine` reads the machine's clocks. With `None`,
    /// all of those reads go to the core.
    pub fn begin_batch(&self, machine: impl FnOnce() -> Now) -> Option<Moment> {
        let (clock, machine) = (*self.views.clock.lock(), machine());
        let now = clock.at(machine).or(Bug::UncheckedPauseOfReader.is_planted().then_some(machine));
        Some(Moment { now: now?, paused_at: clock.paused_at })
    }

    /// `run` calls the handler, or leaves the read to the core. It gets the deployed classes to call, unless
    /// the class is compiled in.
    ///
    /// A client must have been authorised, since it may be given an answer that was made for another.
    pub fn answer(
        &mut self,
        moment: Moment,
        Request { object, operation, caller, .. }: &Request,
        LocalTry { is_for_peer, ahead_for }: LocalTry,
        run: impl FnOnce(Invocation<'_>, Option<&dyn Classes>) -> Option<Handled>,
    ) -> Result<LocalAnswer, LocalMiss> {
        let Operation::SnapshotRead { call, min_version } = operation else {
            return Err(LocalMiss::ForCore);
        };
        let code = Code::of(&*self.views.classes, object);
        let state = self.views.find(moment, object);
        let state = state.filter(|it| can_run(&code, &self.views.known_deploy, call, it.schema));
        let state = state.ok_or(LocalMiss::ForCore)?;
        let location = state.origin.location;
        if state.version < *min_version {
            let may_wait = ahead_for < Some(LONGEST_AHEAD) && self.views.is_busy(location.shard);
            return Err(if may_wait { LocalMiss::Ahead } else { LocalMiss::ForCore });
        }
        let (question, version, mut timing) = (
            (object, call, if is_for_peer { caller } else { &ANY_CALLER }),
            state.version,
            Timing::default(),
        );
        let answer = match self.cache.get(question, version, code.deploy()) {
            Some(answer) => answer,
            None => {
                let (class, id, time) = (object.class(), object.id(), moment.now.wall);
                let (schema, rows) = (state.schema, state.rows);
                let invocation =
                    Invocation { class, id, call, caller, time, version: version.0, schema, rows };
                let deployed = code.release.as_ref().map(|it| &*it.classes);
                let (result, took) = run(invocation, deployed).ok_or(LocalMiss::ForCore)?;
                // Another build may have what this one lacks.
                if matches!(result, Err(Failure::NoSuchMethod)) {
                    return Err(LocalMiss::ForCore);
                }
                timing.turn = took;
                let answer = Answer { result: result.map(|it| it.result), version };
                self.cache.insert(question, code.deploy(), &answer);
                answer
            }
        };
        self.answered.push(AnsweredRead {
            object: object.clone(),
            location,
            is_for_peer,
            was_ahead: ahead_for.is_some(),
        });
        Ok(LocalAnswer { answer, origin: state.origin, timing })
    }

    /// Tells the core what was read, which keeps those shards' proofs and those copies coming.
    pub fn end_batch(&mut self) {
        if !self.answered.is_empty() {
            self.views.answered.lock().append(&mut self.answered);
        }
    }
}
