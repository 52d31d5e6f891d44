//! What is needed to finish a turn: how far its calls have come, and what came of them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use roost_api::runtime::{Call, Caller, Changes};
use roost_types::TurnResult;
use roost_types::background::Job;
use roost_types::bugs::Bug;
use roost_types::ids::Version;
use roost_types::request::Delivery;
use roost_types::time::Timestamp;

use super::owner_turn::{OwnerCall, OwnerTurn, TurnCause};

pub struct OwnerTicket {
    /// The call that runs, or would run next.
    pub current: OwnerCall,
    /// If it is background work.
    pub(crate) charged_to: Option<Job>,
    /// The calls of its run before the current one.
    ended: Vec<EndedCall>,
    role: CurrentRole,
}

/// What the end of a ticket means for its current call.
enum CurrentRole {
    /// It ends too, with the turn's result.
    Ends,
    /// It has not run.
    Waits,
    /// It runs on, under a ticket of its own.
    RunsOn(Arc<CutVerdict>),
    /// This is that ticket, which is for no other call.
    WasCutOut(Arc<CutVerdict>),
}

/// Whether a call that was cut out of its run still counts. Otherwise its request has been dealt with.
pub type CutVerdict = OnceLock<bool>;

pub struct EndedCall {
    pub result: Box<TurnResult>,
    /// The one that it ran on.
    pub version: Version,
    pub has_read_time: bool,
    /// `None` for all the time since its turn began.
    pub took: Option<Duration>,
}

/// A turn that is the owner's alone again.
pub struct ReturnedTurn {
    pub turn: Arc<OwnerTurn>,
    pub charged_to: Option<Job>,
    /// Of the first of its calls. The others have not run, or still run.
    ended: Vec<EndedCall>,
    last: Option<EndedCall>,
    /// Of the call after those, if that still runs: the version that it sees, and where to say if it counts.
    pub runs_on: Option<(Version, Arc<CutVerdict>)>,
}

impl OwnerTicket {
    pub(crate) fn new(current: OwnerCall, charged_to: Option<Job>) -> Self {
        Self { current, charged_to, ended: Vec::new(), role: CurrentRole::Ends }
    }

    #[inline]
    pub fn is_for_run(&self) -> bool {
        self.calls() > 1 && matches!(self.role, CurrentRole::Ends)
    }

    /// How many of its calls have ended, or end with it.
    pub fn ended_calls(&self) -> usize {
        let ends = matches!(self.role, CurrentRole::Ends | CurrentRole::WasCutOut(_));
        self.ended.len() + usize::from(ends)
    }

    /// Ends the current call of a run. Returns whether the next may run now. If not, the run must be stopped.
    #[must_use]
    pub fn end_call(&mut self, result: Box<TurnResult>, took: Duration) -> bool {
        assert!(self.is_for_run());
        let (calls, OwnerCall { turn, nth, version }) = (self.calls(), &mut self.current);
        let has_read_time = turn.notes.has_read_time.load(Relaxed);
        turn.notes.has_read_time.store(false, Relaxed);
        self.ended.reserve_exact(calls - *nth);
        let ended = EndedCall { result, version: *version, has_read_time, took: Some(took) };
        let changes = match &*self.ended.push_mut(ended).result {
            Ok(Ok(done)) => Some(&done.changes),
            _ => None,
        };
        let written = turn.notes.written.as_ref().expect("a run has such rows");
        let goes_on = *nth + 1 < calls
            && changes.is_none_or(|it| !ends_run(it, turn.time) && written.add(&it.rows));
        if goes_on {
            *nth += 1;
            *version = if changes.is_some_and(Changes::stores) { version.next() } else { *version };
        } else {
            self.role = CurrentRole::Waits;
        }
        goes_on
    }

    /// The calls that have not ended are to go back to their queue.
    pub fn stop_run(&mut self) {
        assert!(self.is_for_run() || matches!(self.role, CurrentRole::Waits));
        self.role = CurrentRole::Waits;
    }

    /// Leaves this ticket with the current call alone, so that the others of its run need not wait for
    /// that. Returns their ticket, which must be finished first.
    pub fn cut_run(&mut self) -> Option<Self> {
        let verdict = self.is_for_run().then(Arc::<CutVerdict>::default)?;
        self.role = CurrentRole::WasCutOut(Arc::clone(&verdict));
        let (current, ended) = (self.current.clone(), std::mem::take(&mut self.ended));
        Some(Self { current, charged_to: None, ended, role: CurrentRole::RunsOn(verdict) })
    }

    /// `None` if it was cut out of its run, and no longer counts.
    pub(crate) fn close(self, result: Box<TurnResult>) -> Option<ReturnedTurn> {
        let Self { current: OwnerCall { mut turn, nth, version }, charged_to, ended, role } = self;
        let own = Arc::make_mut(&mut turn);
        own.view = None;
        let has_read_time = *own.notes.has_read_time.get_mut();
        let last = EndedCall { result, version, has_read_time, took: None };
        let (last, runs_on) = match role {
            CurrentRole::Ends => (Some(last), None),
            CurrentRole::Waits => (None, None),
            CurrentRole::RunsOn(verdict) => (None, Some((version, verdict))),
            CurrentRole::WasCutOut(verdict) => {
                verdict.get().expect("the rest of its run ends first").then_some(())?;
                let TurnCause::Requests(calls) = &mut own.cause else {
                    unreachable!("it is a run")
                };
                *calls = vec![calls.swap_remove(nth)];
                calls[0].let_others_pass(version);
                (Some(last), None)
            }
        };
        Some(ReturnedTurn { turn, charged_to, ended, last, runs_on })
    }

    #[inline]
    fn calls(&self) -> usize {
        match &self.current.turn.cause {
            TurnCause::Requests(calls) => calls.len(),
            TurnCause::Task(_) | TurnCause::MigrationStep(_) => 1,
        }
    }
}

/// Whether a later call would not have run on just these rows: they are dropped, or a timer comes first.
fn ends_run(changes: &Changes, time: Timestamp) -> bool {
    let has_due_timer = || changes.timers.values().flatten().any(|timer| timer.at <= time);
    (changes.delete || has_due_timer()) && !Bug::UncheckedLaterCall.is_planted()
}

impl ReturnedTurn {
    /// The call and its result, if it failed since its migration did. Such a call is in no run.
    #[inline]
    pub fn unmigrated(&mut self) -> Option<((Call, Caller), &mut TurnResult)> {
        let last = self.last.as_mut().filter(|_| self.turn.notes.is_unmigrated.load(Relaxed))?;
        let only = OwnerCall { turn: Arc::clone(&self.turn), nth: 0, version: last.version };
        Some(((only.call().clone(), only.caller().clone()), &mut *last.result))
    }

    /// The turn, and the ends of its first calls.
    pub fn parts(&mut self) -> (&mut OwnerTurn, impl Iterator<Item = EndedCall>) {
        let turn = Arc::get_mut(&mut self.turn).expect("it was made the owner's alone");
        (turn, self.ended.drain(..).chain(self.last.take()))
    }

    /// For a turn that is dropped whole.
    pub fn into_deliveries(self) -> impl Iterator<Item = Delivery> {
        self.runs_on.into_iter().for_each(|(_, verdict)| _ = verdict.set(false));
        let calls = match Arc::unwrap_or_clone(self.turn).cause {
            TurnCause::Requests(calls) => calls,
            TurnCause::Task(_) | TurnCause::MigrationStep(_) => Vec::new(),
        };
        calls.into_iter().map(|serving| *serving.delivery)
    }
}
