//! Chooses the thread for each turn, and keeps slow handlers out of the node's way.
//!
//! Turns run on the driver. Once that is full, those that will wait for the store go to a *helper*.
//!
//! A thread that a turn holds up is replaced. That alone says nothing of the method, since the thread
//! may have been paused or starved. One that does it again is [set aside](Aside): its turns go to a few
//! threads of its own until none has been slow for a second. So each method can stall the node twice,
//! for two ticks of the watchdog, and tie up few threads, however many objects it hangs on.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex, MutexGuard};
use roost_core::request::Problem;
use roost_core::time::Instant;
use roost_core::turn::{FinishedTurn, Handler, Turn};
use roost_sdk::runtime::{Classes, Completion, Failure};

use crate::aside::{Aside, Running};
use crate::blocks::MethodCall;
use crate::in_cluster::InCluster;
use crate::inbox::Event;
use crate::side_thread::exit_on_panic;
use crate::stopwatch::Stopwatch;
use crate::{Handle, clock, crash, side_thread};

const WATCHDOG_TICK: Duration = Duration::from_millis(20);
/// A turn that runs or blocks for this long is counted and logged.
const SLOW: Duration = Duration::from_millis(10);
/// One that has yet to end counts after this, since nobody can tell how long it has waited for a core.
const SURELY_SLOW: Duration = Duration::from_millis(200);
/// A tick that took longer shows that the process stood still, which is no handler's fault.
const LONGEST_TICK: Duration = Duration::from_millis(100);
const MAX_HELD: usize = 4096;
/// With more waiting, the helper is further behind than the driver.
const MAX_COLD: usize = 256;
const LOG_EVERY: Duration = Duration::from_secs(10);

/// A class and one of its methods.
pub type Method = (&'static str, &'static str);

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
    /// Each method that has ever held up a thread.
    aside: HashMap<Method, Aside>,
    /// How many turns have begun, on any thread.
    begun: u64,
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
    /// The id of the last turn that it, or one that it replaced, has begun.
    begun: u64,
    running: Option<(Method, Running)>,
}

/// What the metrics say of a method that has been slow.
pub struct SlowMethod {
    pub method: Method,
    pub slow_turns: u64,
    pub threads: usize,
    /// Those that are still in an overdue turn.
    pub lost_threads: usize,
}

#[derive(Default)]
struct Slow {
    turns: u64,
    next_log: Instant,
}

impl Turns {
    /// Called by the driver.
    pub fn run(&self, node: &Handle, turn: Turn, now: Instant) -> Ran {
        let Some(method) = method_of(node, &turn) else {
            return Ran::Here(turn.run(&InCluster(node)));
        };
        if let Some(why) = reason_to_block(node, &MethodCall::of(&turn)) {
            return Ran::Here(turn.split().0.block(why));
        }
        let mut state = self.state.lock();
        let build = &node.shared().build;
        if !build.is_admitted() && build.description.manifest.classes.contains_key(method.0) {
            if state.held.len() >= MAX_HELD && turn.may_be_skipped() {
                return Ran::Here(turn.skip(Problem::Unavailable));
            }
            state.held.push((method, turn));
            return Ran::Aside;
        }
        self.wake_watchdog(&mut state);
        let is_full = node.shared().client_threads.count() > 2;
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

    fn wake_watchdog(&self, state: &mut State) {
        if std::mem::take(&mut state.watchdog_asleep) {
            self.watchdog.notify_one();
        }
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
        match state.aside.get_mut(&method) {
            Some(aside) if aside.still_hangs(&turn) => return Ran::Here(turn.split().0.abandon()),
            Some(aside) if aside.is_in_force() => {
                aside.push(turn, now);
                add_thread(node, method, aside);
                return Ran::Aside;
            }
            Some(aside) => aside.on_turn_elsewhere(),
            None => {}
        }
        state.begun += 1;
        let id = state.begun;
        let (running, handler) = Running::begin(id, turn);
        state.watched[runner as usize] = Watched { begun: id, running: Some((method, running)) };
        drop(state);

        let stopwatch = Stopwatch::start(now);
        let result = run_handler(node, handler);

        let slow_for = stopwatch.at_least(SLOW, clock::instant());
        let mut state = self.state.lock();
        let running = state.watched[runner as usize].running.take_if(|(_, it)| it.id == id);
        if let Some((_, running)) = running {
            if let Some(took) = slow_for {
                state.slow.entry(method).or_default().note(method, &running, took);
            }
            return Ran::Here(running.turn.expect("only those aside are abandoned").finish(result));
        }
        drop(state);
        if self.end_aside(node, method, id, result, slow_for) {
            self.work_aside(node, method);
        }
        Ran::Replaced
    }

    /// Runs the turns that waited for the node's build to be admitted.
    pub fn release(&self, node: &Handle) {
        let mut state = self.state.lock();
        self.wake_watchdog(&mut state);
        for (method, turn) in std::mem::take(&mut state.held) {
            let aside = state.aside.entry(method).or_default();
            aside.push(turn, clock::instant());
            add_thread(node, method, aside);
        }
    }

    /// Called by a thread that `method`'s [`Aside`] counts.
    fn work_aside(&self, node: &Handle, method: Method) {
        while let Some((id, handler)) = self.next_aside(method) {
            let stopwatch = Stopwatch::start(clock::instant());
            let result = run_handler(node, handler);
            let slow_for = stopwatch.at_least(SLOW, clock::instant());
            if !self.end_aside(node, method, id, result, slow_for) {
                return;
            }
        }
    }

    fn next_aside(&self, method: Method) -> Option<(u64, Handler)> {
        let mut state = self.state.lock();
        state.begun += 1;
        let id = state.begun;
        let aside = state.aside.get_mut(&method).expect("it has a thread");
        Some((id, aside.begin_turn(id)?))
    }

    /// Returns false if the turn was overdue. `slow_for` is its time, if it was slow.
    fn end_aside(
        &self,
        node: &Handle,
        method: Method,
        id: u64,
        result: Result<Completion, Failure>,
        slow_for: Option<Duration>,
    ) -> bool {
        let mut state = self.state.lock();
        let aside = state.aside.get_mut(&method).expect("it has a thread");
        let ended = aside.end_turn(id, clock::instant(), slow_for.is_some());
        if let Some(took) = slow_for.filter(|_| !ended.is_counted) {
            state.slow.entry(method).or_default().note(method, &ended, took);
        }
        drop(state);
        if let Some(turn) = ended.turn {
            node.shared().inbox.push(Event::Turn(turn.finish(result)));
        }
        !ended.is_overdue
    }

    /// Called by the watchdog. Returns true once the driver is stuck in a turn and must be
    /// replaced, and false once the node has stopped.
    pub fn wait_for_hang(&self, node: &Handle) -> bool {
        let mut state = self.state.lock();
        while !state.stopped {
            let (begun, slept) = (state.begun(), clock::instant());
            self.watchdog.wait_for(&mut state, WATCHDOG_TICK);
            state.end_late_turns(node, (clock::instant() - slept).min(LONGEST_TICK));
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
            let is_idle = state.aside.values().all(Aside::is_idle);
            if state.begun() == begun && state.cold.is_empty() && is_idle {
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

    pub fn slow_methods(&self) -> Vec<SlowMethod> {
        let state = self.state.lock();
        let describe = |(&method, slow): (&Method, &Slow)| {
            let count = |of: fn(&Aside) -> usize| state.aside.get(&method).map_or(0, of);
            let (threads, lost_threads) = (count(Aside::threads), count(Aside::lost_threads));
            SlowMethod { method, slow_turns: slow.turns, threads, lost_threads }
        };
        state.slow.iter().map(describe).collect()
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
        let Some((method, running)) = stuck else { return false };
        self.aside.entry(method).or_default().adopt(running);
        true
    }

    fn end_late_turns(&mut self, node: &Handle, elapsed: Duration) {
        let finish = |turn| node.shared().inbox.push(Event::Turn(turn));
        for (&(class, method), aside) in &mut self.aside {
            if node.shared().blocks.has_any() {
                aside.end_blocked(|work| reason_to_block(node, work), finish);
            }
            aside.skip_late(clock::instant()).for_each(finish);
            for (object, abandoned) in aside.find_overdue(elapsed) {
                let so =
                    if abandoned.is_some() { "its turn is abandoned" } else { "its object waits" };
                tracing::error!(class, method, ?object, "a handler hangs, so {so}");
                abandoned.into_iter().for_each(finish);
            }
            for turn in aside.count_longer_than(SURELY_SLOW) {
                let slow = self.slow.entry((class, method)).or_default();
                slow.note((class, method), turn, SURELY_SLOW);
            }
            add_thread(node, (class, method), aside);
        }
    }
}

impl Slow {
    fn note(&mut self, (class, method): Method, turn: &Running, at_least: Duration) {
        let (Running { object, trace, .. }, now) = (turn, clock::instant());
        self.turns += 1;
        if now >= self.next_log {
            self.next_log = now + LOG_EVERY;
            let _span = trace.map(|trace| trace.span().entered());
            tracing::warn!(class, method, ?object, ?at_least, "a handler is slow");
        }
    }
}

/// If no thread can be had, the turns wait for one that exists, and the watchdog tries again.
fn add_thread(node: &Handle, method: Method, aside: &mut Aside) {
    aside.add_thread(|| {
        let node = node.clone();
        side_thread::spawn("slow", move || node.shared().turns.work_aside(&node, method)).is_ok()
    });
}

/// Takes the handler, so that its view of the object is dropped before its changes are made.
fn run_handler(node: &Handle, handler: Handler) -> Result<Completion, Failure> {
    let work = MethodCall(handler.object(), handler.call(), handler.caller());
    crash::during(&work, || handler.run(&InCluster(node)))
}

fn reason_to_block(node: &Handle, work: &MethodCall<'_>) -> Option<String> {
    node.shared().blocks.find(work).map(|block| block.to_string())
}

fn method_of(node: &Handle, turn: &Turn) -> Option<Method> {
    let class = node.app().class(turn.object().class())?;
    Some((class.name, class.method(&turn.call().method)?.name))
}
