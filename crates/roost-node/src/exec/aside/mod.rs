//! The turns of one method that has held up a thread: those that wait for its threads, and those that run.
//!
//! No request waits long, or holds its object for ever. A turn that runs too long is *overdue*, and its
//! thread is lost until it returns. If it is a request's, it is also *abandoned*: it ends as a failure,
//! and its late result is dropped. A timer, a message or a callback keeps its object however long it takes,
//! unless it is [blocked](crate::exec::blocks).

mod conduct;

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::collections::{FairLines, Line};
use roost_core::ids::ObjectKey;
use roost_core::request::Problem;
use roost_core::time::Instant;
use roost_core::turn::{FinishedTurn, Handler, OpenTurn, Turn};
use roost_sdk::runtime::Caller;

use self::conduct::Conduct;
use crate::exec::blocks::MethodCall;

const THREADS: usize = 4;
/// With the lost ones.
const THREADS_IN_ALL: usize = 16;
/// So that a call that always hangs, on an object that keeps changing, leaves threads for other calls.
const THREADS_LOST_TO_ONE_CALL: usize = THREADS_IN_ALL / 2;
/// So that one user, with any calls, leaves threads for the others.
const THREADS_LOST_TO_ONE_USER: usize = THREADS;
/// How long a request waits for a thread. That lets a burst through.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The same, while others are being refused. After longer, its gateway would send it again, and the
/// threads would spend their time on repeats.
const LONGEST_WAIT_IN_OVERLOAD: Duration = Duration::from_millis(400);
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// Twice as long as any caller waits for an answer.
const OVERDUE_AFTER: Duration = Duration::from_secs(8);

/// A turn whose handler has begun.
pub struct Running {
    /// Shared with the thread that runs it.
    pub handler: Handler,
    /// `None` once it has been abandoned.
    pub turn: Option<OpenTurn>,
    pub is_overdue: bool,
    /// As slow, before it ended.
    pub is_counted: bool,
    /// It has run for a whole tick of the watchdog.
    is_stuck: bool,
    /// As the watchdog has counted it, so without the time for which the whole process stood still.
    ran: Duration,
}

#[derive(Default)]
pub struct Aside {
    conduct: Conduct,
    /// Not counting the lost.
    threads: usize,
    /// Each tenant's callers take turns. A request has the time at which it came.
    requests: FairLines<(String, Caller), VecDeque<(Instant, Turn)>>,
    /// These are never skipped. There is one for each object at most.
    tasks: VecDeque<Turn>,
    /// Flips at each turn, so that neither starves the other.
    tasks_go_first: bool,
    running: Vec<Running>,
    last_ended: Option<Instant>,
    last_shed: Option<Instant>,
    /// Of the overdue turns that did return. Later turns get twice as long, so slow work gets done.
    longest_turn: Duration,
}

impl Running {
    pub fn of(turn: Turn) -> Self {
        let (turn, handler) = turn.split();
        let (turn, ran) = (Some(turn), Duration::ZERO);
        Self { handler, turn, is_overdue: false, is_counted: false, is_stuck: false, ran }
    }
}

impl Aside {
    /// Whether the method's turns come here. Otherwise it may still have threads, in earlier turns.
    pub fn is_in_force(&self) -> bool {
        self.conduct.is_set_aside()
    }

    /// Whether the method's turns can begin as those of one that has never held up a thread.
    pub fn is_forgiven(&self) -> bool {
        self.conduct.is_forgotten() && self.is_idle()
    }

    pub fn on_turn_elsewhere(&mut self) {
        self.conduct.on_turn();
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn lost_threads(&self) -> usize {
        self.running.iter().filter(|running| running.is_overdue).count()
    }

    pub fn is_idle(&self) -> bool {
        !self.has_waiting() && self.running.is_empty()
    }

    fn has_waiting(&self) -> bool {
        !self.requests.is_empty() || !self.tasks.is_empty()
    }

    /// Whether this request has been abandoned and has yet to return, so that it would only hang again.
    /// On other data, or for another caller, it gets a few more tries. A user who has lost many threads gets none.
    pub fn still_hangs(&self, turn: &Turn) -> bool {
        let abandoned = self.running.iter().filter(|it| it.turn.is_none());
        let of_caller = abandoned.clone().filter(|it| {
            it.handler.caller() == turn.caller()
                && it.handler.object().tenant() == turn.object().tenant()
        });
        let has_lost_many = matches!(turn.caller(), Caller::User(_))
            && of_caller.count() >= THREADS_LOST_TO_ONE_USER;
        let mut hung = abandoned
            .filter(|it| it.handler.object() == turn.object() && it.handler.call() == turn.call());
        turn.may_be_skipped()
            && (has_lost_many
                || hung.clone().count() >= THREADS_LOST_TO_ONE_CALL
                || hung.any(|it| {
                    it.handler.version() == turn.version() && it.handler.caller() == turn.caller()
                }))
    }

    pub fn push(&mut self, turn: Turn, now: Instant) {
        if turn.may_be_skipped() {
            let caller = (turn.object().tenant().to_owned(), turn.caller().clone());
            self.requests.join(caller).push_back((now, turn));
        } else {
            self.tasks.push_back(turn);
        }
    }

    /// Takes over a thread that is stuck in this turn.
    pub fn adopt(&mut self, turn: Turn) {
        if !self.running.is_empty() {
            self.conduct.on_stuck_twice();
        }
        self.threads += 1;
        self.running.push(Running { is_stuck: true, ..Running::of(turn) });
    }

    /// `start` starts a thread if one is wanted, and says whether it could. Room is kept for the
    /// `shared_threads` that are in this method now, since each may have to be [adopted](Self::adopt).
    pub fn add_thread(&mut self, shared_threads: usize, start: impl FnOnce() -> bool) {
        let threads = self.threads + shared_threads;
        let has_room = threads < THREADS && threads + self.lost_threads() < THREADS_IN_ALL;
        self.threads += usize::from(has_room && self.has_waiting() && start());
    }

    /// The next turn for a thread. With `None` the thread ends.
    pub fn begin_turn(&mut self) -> Option<Handler> {
        self.tasks_go_first = !self.tasks_go_first;
        let is_for_task = self.tasks_go_first || self.requests.is_empty();
        let task = self.tasks.pop_front_if(|_| is_for_task);
        let Some(turn) = task.or_else(|| self.requests.pop().map(|(_, turn)| turn)) else {
            self.threads -= 1;
            return None;
        };
        Some(self.running.push_mut(Running::of(turn)).handler.clone())
    }

    /// Its handler has returned. If it was overdue, its thread ends.
    pub fn end_turn(&mut self, handler: &Handler, now: Instant, was_slow: bool) -> Running {
        let position = self.running.iter().position(|it| it.handler.is_same_as(handler));
        let ended = self.running.swap_remove(position.expect("it was added as it began"));
        if was_slow {
            self.conduct.on_slow_turn(now);
        } else if !self.running.iter().any(|it| it.is_stuck && !it.is_overdue) {
            self.conduct.on_quick_turn(now);
        }
        match ended.is_overdue {
            false => self.last_ended = Some(now),
            true => self.longest_turn = self.longest_turn.max(ended.ran),
        }
        ended
    }

    /// Ends the running turns and the waiting tasks for which there is a `reason`, which frees their
    /// objects. A request that waits is skipped soon in any case.
    pub fn end_blocked(
        &mut self,
        reason: impl Fn(&MethodCall<'_>) -> Option<String>,
        finish: impl Fn(FinishedTurn),
    ) {
        for Running { handler, turn, .. } in &mut self.running {
            let work = MethodCall(handler.object(), handler.call(), handler.caller());
            if let Some(why) = turn.as_ref().and_then(|_| reason(&work))
                && let Some(turn) = turn.take()
            {
                finish(turn.block(why));
            }
        }
        for task in std::mem::take(&mut self.tasks) {
            match reason(&MethodCall::of(&task)) {
                Some(why) => finish(task.split().0.block(why)),
                None => self.tasks.push_back(task),
            }
        }
    }

    pub fn skip_late(&mut self, now: Instant) -> impl Iterator<Item = FinishedTurn> + use<> {
        let is_within = |at: Option<Instant>, span| at.is_some_and(|at| now - at < span);
        let is_overloaded = is_within(self.last_shed, OVERLOAD_LASTS);
        let longest = if is_overloaded { LONGEST_WAIT_IN_OVERLOAD } else { LONGEST_WAIT };
        let mut late = Vec::new();
        self.requests.take_late(&|(since, _)| now - *since >= longest, &mut late);
        // If all the threads hang, fewer requests would not help.
        let is_stuck = !is_within(self.last_ended, LONGEST_WAIT);
        if !late.is_empty() && !is_stuck {
            self.last_shed = Some(now);
        }
        let problem = if is_stuck { Problem::Unavailable } else { Problem::Overloaded };
        late.into_iter().map(move |(_, turn)| turn.skip(problem))
    }

    /// The running turns that have lasted for `span`, each once.
    pub fn count_longer_than(&mut self, span: Duration) -> impl Iterator<Item = &Running> {
        self.running.iter_mut().filter(move |it| it.ran >= span && !it.is_counted).map(|it| {
            it.is_counted = true;
            &*it
        })
    }

    /// Adds `elapsed` to every running turn's time. Returns the objects of those that become overdue,
    /// each with its turn's end if that is abandoned.
    pub fn find_overdue(&mut self, elapsed: Duration) -> Vec<(ObjectKey, Option<FinishedTurn>)> {
        let (limit, mut overdue) = (OVERDUE_AFTER.max(2 * self.longest_turn), Vec::new());
        for Running { handler, turn, ran, is_overdue, is_stuck, .. } in &mut self.running {
            *is_stuck |= !ran.is_zero();
            *ran += elapsed;
            if *ran >= limit && !std::mem::replace(is_overdue, true) {
                let abandoned = turn.take_if(|it| it.may_be_abandoned()).map(OpenTurn::abandon);
                overdue.push((handler.object().clone(), abandoned));
            }
        }
        self.threads -= overdue.len();
        overdue
    }
}
