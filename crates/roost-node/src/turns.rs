//! Chooses the thread for each turn, and keeps slow handlers out of the node's way.
//!
//! Turns run on the driver. Once that is full, those that will wait for the store go to a *helper*.
//!
//! A method whose turn held up either thread is *set aside*: its turns go to a few threads of its own
//! until none has been slow for a second. So each method can stall the node once, for two ticks of the watchdog,
//! and tie up [`THREADS_PER_METHOD`] threads at most, however many objects it hangs on.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex, MutexGuard};
use roost_core::ids::ObjectKey;
use roost_core::time::Instant;
use roost_core::trace::TraceId;
use roost_core::turn::{FinishedTurn, Turn};
use roost_sdk::runtime::Classes;

use crate::in_cluster::InCluster;
use crate::inbox::Event;
use crate::side_thread::exit_on_panic;
use crate::{Handle, clock, side_thread};

const WATCHDOG_TICK: Duration = Duration::from_millis(20);
/// A turn that takes this long is counted and logged.
const SLOW: Duration = Duration::from_millis(10);
const THREADS_PER_METHOD: usize = 4;
/// How long every thread of a method may stay in one turn before its waiting turns are skipped.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// One quick turn does not show that a method has recovered: the next caller's may be slow again.
const WELL_AFTER: Duration = Duration::from_secs(1);
const MAX_HELD: usize = 4096;
/// With more waiting, the helper is further behind than the driver.
const MAX_COLD: usize = 256;
const LOG_EVERY: Duration = Duration::from_secs(10);

/// A class and one of its methods.
pub type Method = (&'static str, &'static str);

/// What the log says of a slow turn.
type Subject = (ObjectKey, Option<TraceId>);

#[expect(clippy::large_enum_variant, reason = "nearly every one is the large variant")]
pub enum Ran {
    Here(FinishedTurn),
    /// It will reach the driver through its inbox.
    Aside,
    /// As `Aside`, and another thread has taken this one's place.
    Replaced,
}

#[derive(Default)]
pub struct Turns {
    state: Mutex<State>,
    watchdog: Condvar,
    helper: Condvar,
}

#[derive(Default)]
struct State {
    /// By [`Runner`].
    watched: [Watched; 2],
    /// For the helper, which starts on first use.
    cold: VecDeque<(Method, Turn)>,
    has_helper: bool,
    aside: HashMap<Method, Aside>,
    /// The tenant's turns, until the node's build is admitted. A few for each object at most.
    held: Vec<(Method, Turn)>,
    slow: HashMap<Method, Slow>,
    /// The watchdog ticks only while turns run, so an idle node pays nothing for it.
    watchdog_asleep: bool,
    stopped: bool,
}

/// The threads that the watchdog replaces if a turn holds them up.
#[derive(Clone, Copy)]
enum Runner {
    Driver,
    Helper,
}

#[derive(Default)]
struct Watched {
    /// How many turns it and those that it replaced have begun. The last of them is `running`.
    begun: u64,
    running: Option<(Method, Subject)>,
}

#[derive(Default)]
struct Aside {
    threads: usize,
    /// A few for each object at most: one that may write, and the slow reads that it has overtaken.
    waiting: VecDeque<Turn>,
    last_begun: Instant,
}

#[derive(Default)]
struct Slow {
    turns: u64,
    last: Instant,
    next_log: Instant,
}

impl Turns {
    /// Called by the driver.
    pub fn run(&self, node: &Handle, turn: Turn, now: Instant) -> Ran {
        let Some(method) = method_of(node, &turn) else {
            return Ran::Here(turn.run(&InCluster(node)));
        };
        let mut state = self.state.lock();
        let build = &node.shared().build;
        if !build.is_admitted() && build.description.manifest.classes.contains_key(method.0) {
            if state.held.len() >= MAX_HELD && turn.may_be_skipped() {
                return Ran::Here(turn.skip());
            }
            state.held.push((method, turn));
            return Ran::Aside;
        }
        if std::mem::take(&mut state.watchdog_asleep) {
            self.watchdog.notify_one();
        }
        let is_full = node.shared().workers.leave_links_a_core();
        if is_full && turn.is_cold() && state.cold.len() < MAX_COLD && state.start_helper(node) {
            state.cold.push_back((method, turn));
            return Ran::Aside;
        }
        self.run_watched(state, Runner::Driver, node, (method, turn), now)
    }

    /// Called by the driver after a round's turns, so that the helper wakes once for all of them.
    pub fn wake_helper(&self) {
        self.helper.notify_one();
    }

    fn help(&self, node: &Handle) {
        loop {
            let mut state = self.state.lock();
            self.helper.wait_while(&mut state, |state| state.cold.is_empty() && !state.stopped);
            let Some(next) = state.cold.pop_front() else { return };
            match self.run_watched(state, Runner::Helper, node, next, clock::instant()) {
                Ran::Here(finished) => node.shared().inbox.push(Event::Turn(finished)),
                Ran::Aside => {}
                Ran::Replaced => return,
            }
        }
    }

    fn run_watched(
        &self,
        mut state: MutexGuard<'_, State>,
        runner: Runner,
        node: &Handle,
        (method, turn): (Method, Turn),
        now: Instant,
    ) -> Ran {
        if let Some(aside) = state.aside.get_mut(&method) {
            aside.push(node, method, turn);
            return Ran::Aside;
        }
        let watched = &mut state.watched[runner as usize];
        watched.begun += 1;
        watched.running = Some((method, subject_of(&turn)));
        let mine = watched.begun;
        drop(state);

        let finished = turn.run(&InCluster(node));

        let took = clock::instant() - now;
        let mut state = self.state.lock();
        let watched = &mut state.watched[runner as usize];
        let running = if watched.begun == mine { watched.running.take() } else { None };
        if let Some((_, subject)) = running {
            if took >= SLOW {
                state.note_slow(method, subject, took);
            }
            return Ran::Here(finished);
        }
        drop(state);
        node.shared().inbox.push(Event::Turn(finished));
        self.work_aside(node, method);
        Ran::Replaced
    }

    /// Runs the turns that waited for the node's build to be admitted.
    pub fn release(&self, node: &Handle) {
        let mut state = self.state.lock();
        for (method, turn) in std::mem::take(&mut state.held) {
            let idle = Aside { last_begun: clock::instant(), ..Aside::default() };
            state.aside.entry(method).or_insert(idle).push(node, method, turn);
        }
    }

    /// Called by a thread that `method`'s [`Aside`] counts.
    fn work_aside(&self, node: &Handle, method: Method) {
        let mut was_quick = false;
        while let Some(turn) = self.next_aside(method, was_quick) {
            let (subject, started) = (subject_of(&turn), clock::instant());
            let finished = turn.run(&InCluster(node));
            let took = clock::instant() - started;
            node.shared().inbox.push(Event::Turn(finished));
            was_quick = took < SLOW;
            if !was_quick {
                self.state.lock().note_slow(method, subject, took);
            }
        }
    }

    fn next_aside(&self, method: Method, was_quick: bool) -> Option<Turn> {
        let mut state = self.state.lock();
        let is_well = was_quick
            && state
                .slow
                .get(&method)
                .is_none_or(|slow| clock::instant() - slow.last >= WELL_AFTER);
        let aside = state.aside.get_mut(&method).expect("it stays while it has threads");
        if let Some(turn) = aside.waiting.pop_front() {
            aside.last_begun = clock::instant();
            return Some(turn);
        }
        aside.threads -= 1;
        if aside.threads == 0 && is_well {
            state.aside.remove(&method);
        }
        None
    }

    /// Called by the watchdog. Returns true once the driver is stuck in a turn and must be
    /// replaced, and false once the node has stopped.
    pub fn wait_for_hang(&self, node: &Handle) -> bool {
        let mut state = self.state.lock();
        while !state.stopped {
            let begun = state.begun();
            self.watchdog.wait_for(&mut state, WATCHDOG_TICK);
            state.aside.values_mut().for_each(|aside| aside.skip_if_stuck(node));
            if state.stopped {
                break;
            }
            state.has_helper &= !state.set_aside_if_stuck(Runner::Helper, begun);
            if !state.cold.is_empty() && state.start_helper(node) {
                self.wake_helper();
            }
            if state.set_aside_if_stuck(Runner::Driver, begun) {
                return true;
            }
            let none_waits = state.aside.values().all(|aside| aside.waiting.is_empty());
            if state.begun() == begun && state.cold.is_empty() && none_waits {
                state.watchdog_asleep = true;
                self.watchdog.wait(&mut state);
            }
        }
        false
    }

    pub fn stop(&self) {
        self.state.lock().stopped = true;
        self.wake_helper();
        self.watchdog.notify_one();
    }

    /// Each method that has been slow: how often, and how many threads it occupies now.
    pub fn slow_methods(&self) -> Vec<(Method, u64, usize)> {
        let state = self.state.lock();
        let threads = |method| state.aside.get(method).map_or(0, |aside| aside.threads);
        state.slow.iter().map(|(method, slow)| (*method, slow.turns, threads(method))).collect()
    }
}

impl State {
    fn begun(&self) -> [u64; 2] {
        self.watched.each_ref().map(|watched| watched.begun)
    }

    /// Returns whether there is one now.
    fn start_helper(&mut self, node: &Handle) -> bool {
        if !self.has_helper {
            let node = node.clone();
            let help = move || exit_on_panic(|| node.shared().turns.help(&node));
            self.has_helper = side_thread::spawn("helper", help).is_ok();
        }
        self.has_helper
    }

    /// If the runner is still in the turn that it was in a tick ago, its thread joins that method's.
    fn set_aside_if_stuck(&mut self, runner: Runner, begun_before: [u64; 2]) -> bool {
        let Watched { begun, running } = &mut self.watched[runner as usize];
        let stuck = running.take_if(|_| *begun == begun_before[runner as usize]);
        let Some((method, subject)) = stuck else { return false };
        self.note_slow(method, subject, WATCHDOG_TICK);
        let aside = self.aside.entry(method).or_default();
        aside.threads += 1;
        aside.last_begun = clock::instant();
        true
    }

    fn note_slow(&mut self, (class, method): Method, (object, trace): Subject, at_least: Duration) {
        let (slow, now) = (self.slow.entry((class, method)).or_default(), clock::instant());
        slow.turns += 1;
        slow.last = now;
        if now >= slow.next_log {
            slow.next_log = now + LOG_EVERY;
            let _span = trace.map(|trace| trace.span().entered());
            tracing::warn!(class, method, ?object, ?at_least, "a handler is slow");
        }
    }
}

impl Aside {
    fn push(&mut self, node: &Handle, method: Method, turn: Turn) {
        self.waiting.push_back(turn);
        if self.threads < THREADS_PER_METHOD {
            let node = node.clone();
            let work = move || node.shared().turns.work_aside(&node, method);
            // If no thread can be had, the turn waits for one that exists, or is skipped.
            self.threads +=
                usize::from(thread::Builder::new().name("slow".into()).spawn(work).is_ok());
            self.last_begun = clock::instant();
        }
    }

    fn skip_if_stuck(&mut self, node: &Handle) {
        if clock::instant() - self.last_begun < STUCK_AFTER {
            return;
        }
        for turn in std::mem::take(&mut self.waiting) {
            if turn.may_be_skipped() {
                node.shared().inbox.push(Event::Turn(turn.skip()));
            } else {
                self.waiting.push_back(turn);
            }
        }
    }
}

fn subject_of(turn: &Turn) -> Subject {
    (turn.object().clone(), turn.trace().copied())
}

fn method_of(node: &Handle, turn: &Turn) -> Option<Method> {
    let class = node.app().class(turn.object().class())?;
    Some((class.name, class.method(&turn.call().method)?.name))
}
