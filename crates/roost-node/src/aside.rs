//! The turns of one method that has been slow: those that wait for its threads, and those that run.
//!
//! No request waits long, and no turn holds its object for ever. A turn that runs too long is
//! *abandoned*: it ends as a failure, and whatever its handler returns later is dropped. Its thread
//! is lost until then.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use roost_core::collections::{FairLines, Line};
use roost_core::ids::ObjectKey;
use roost_core::request::Problem;
use roost_core::time::Instant;
use roost_core::trace::TraceId;
use roost_core::turn::{FinishedTurn, Handler, OpenTurn, Turn};
use roost_sdk::Caller;

const THREADS: usize = 4;
/// With the lost ones.
const THREADS_IN_ALL: usize = 16;
/// How long a request waits for a thread. That lets a burst through.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The same, while others are being refused. After longer, its gateway would send it again, and the
/// threads would spend their time on repeats.
const LONGEST_WAIT_IN_OVERLOAD: Duration = Duration::from_millis(400);
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// Twice as long as any caller waits for an answer.
const ABANDONED_AFTER: Duration = Duration::from_secs(8);

/// A turn whose handler has begun.
pub struct Running {
    /// Unique on its node.
    pub id: u64,
    pub object: ObjectKey,
    pub trace: Option<TraceId>,
    args: Bytes,
    /// `None` once it has been abandoned.
    pub turn: Option<OpenTurn>,
    /// As the watchdog has counted it, so without the time for which the whole process stood still.
    ran: Duration,
}

#[derive(Default)]
pub struct Aside {
    /// The method's turns come here. Otherwise it has recovered, though it may have lost threads.
    pub is_in_force: bool,
    /// Not counting the lost.
    threads: usize,
    /// Callers take turns. Each has the time at which it came.
    requests: FairLines<Caller, VecDeque<(Instant, Turn)>>,
    /// These are never skipped. There is one for each object at most.
    tasks: VecDeque<Turn>,
    /// Flips at each turn, so that neither starves the other.
    tasks_go_first: bool,
    running: Vec<Running>,
    last_ended: Option<Instant>,
    last_shed: Option<Instant>,
    /// Of the abandoned turns that did return. Later turns get twice as long, so slow work gets done.
    longest_turn: Duration,
}

impl Running {
    pub fn begin(id: u64, turn: Turn) -> (Self, Handler) {
        let (object, trace) = (turn.object().clone(), turn.trace().copied());
        let args = turn.call().args.clone();
        let (turn, handler) = turn.split();
        (Self { id, object, trace, args, turn: Some(turn), ran: Duration::ZERO }, handler)
    }
}

impl Aside {
    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn lost_threads(&self) -> usize {
        self.running.iter().filter(|running| running.turn.is_none()).count()
    }

    pub fn is_idle(&self) -> bool {
        !self.has_waiting() && self.running.is_empty()
    }

    fn has_waiting(&self) -> bool {
        !self.requests.is_empty() || !self.tasks.is_empty()
    }

    /// Whether this very call has been abandoned and has yet to return. It would only hang again.
    pub fn still_hangs(&self, turn: &Turn) -> bool {
        self.running.iter().any(|it| {
            it.turn.is_none() && it.object == *turn.object() && it.args == turn.call().args
        })
    }

    pub fn push(&mut self, turn: Turn, now: Instant) {
        self.is_in_force = true;
        if turn.may_be_skipped() {
            self.requests.join(turn.caller().clone()).push_back((now, turn));
        } else {
            self.tasks.push_back(turn);
        }
    }

    /// Takes over a thread that is stuck in this turn.
    pub fn adopt(&mut self, running: Running) {
        self.is_in_force = true;
        self.threads += 1;
        self.running.push(running);
    }

    /// `start` starts a thread if one is wanted, and says whether it could.
    pub fn add_thread(&mut self, start: impl FnOnce() -> bool) {
        let has_room =
            self.threads < THREADS && self.threads + self.lost_threads() < THREADS_IN_ALL;
        self.threads += usize::from(has_room && self.has_waiting() && start());
    }

    /// The next turn for a thread. With `None` the thread ends.
    pub fn begin_turn(&mut self, id: u64) -> Option<Handler> {
        self.tasks_go_first = !self.tasks_go_first;
        let is_for_task = self.tasks_go_first || self.requests.is_empty();
        let task = self.tasks.pop_front_if(|_| is_for_task);
        let Some(turn) = task.or_else(|| self.requests.pop().map(|(_, turn)| turn)) else {
            self.threads -= 1;
            return None;
        };
        let (running, handler) = Running::begin(id, turn);
        self.running.push(running);
        Some(handler)
    }

    /// Its handler has returned. If it had been abandoned, its thread ends.
    pub fn end_turn(&mut self, id: u64, now: Instant) -> Running {
        let position = self.running.iter().position(|running| running.id == id);
        let ended = self.running.swap_remove(position.expect("it was added as it began"));
        match ended.turn {
            Some(_) => self.last_ended = Some(now),
            None => self.longest_turn = self.longest_turn.max(ended.ran),
        }
        ended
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

    /// Adds `elapsed` to every running turn's time, and abandons those that have had enough.
    pub fn abandon_overdue(&mut self, elapsed: Duration) -> Vec<(ObjectKey, FinishedTurn)> {
        let (limit, mut abandoned) = (ABANDONED_AFTER.max(2 * self.longest_turn), Vec::new());
        for Running { object, turn, ran, .. } in &mut self.running {
            *ran += elapsed;
            abandoned
                .extend(turn.take_if(|_| *ran >= limit).map(|it| (object.clone(), it.abandon())));
        }
        self.threads -= abandoned.len();
        abandoned
    }
}
