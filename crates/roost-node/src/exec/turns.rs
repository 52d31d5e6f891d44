//! Runs turns, and keeps slow handlers out of the node's way.
//!
//! Each thread that runs turns has a [`Seat`], and one *watchdog* looks at them all.
//!
//! A thread that a turn holds up is replaced. That alone says nothing of the method, since the thread
//! may have been paused or starved. One that does it again is [set aside](Aside): its turns go to a few
//! threads of its own until none has been slow for a second. So each method can stall the node twice,
//! for two ticks of the watchdog, and tie up few threads, however many objects it hangs on.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use roost_core::ids::ObjectKey;
use roost_core::request::Problem;
use roost_core::time::{Instant, Now};
use roost_core::turn::{FinishedTurn, Handler, Turn};
use roost_core::watch::WatchInput;
use roost_process::side_thread;
use roost_process::side_thread::exit_on_panic;
use roost_sdk::runtime::Classes;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock;
use crate::clock::stopwatch::Stopwatch;
use crate::exec::Exec;
use crate::exec::aside::Aside;
use crate::exec::blocks::MethodCall;
use crate::exec::in_cluster::InCluster;
use crate::exec::releases::Tenant;
use crate::exec::turn_start::{HandlerEnd, reason_to_block, run_after_wait, run_handler};
use crate::hub::inbox::Event;

const WATCHDOG_TICK: Duration = Duration::from_millis(20);
/// A turn that runs or blocks for this long is counted and logged.
const SLOW: Duration = Duration::from_millis(10);
/// One that has yet to end counts after this, since nobody can tell how long it has waited for a core.
const SURELY_SLOW: Duration = Duration::from_millis(200);
/// A tick that took longer shows that the process stood still, which is no handler's fault.
const LONGEST_TICK: Duration = Duration::from_millis(100);
/// A run begins no call after this long, so that slow calls keep other work waiting no more than alone.
const RUN_TIME: Duration = Duration::from_micros(150);
const MAX_HELD: usize = 4096;
const LOG_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Method {
    /// The hash of the tenant that has deployed it. All tenants run the same compiled-in code.
    tenant: Option<u64>,
    class: &'static str,
    name: &'static str,
}

impl Method {
    /// Its place among the [suspects](Turns::suspects), which other methods may share.
    fn bit(self) -> u64 {
        1 << (xxh3_64(self.name.as_bytes()) % u64::from(u64::BITS))
    }
}

pub enum Ran {
    Here(FinishedTurn),
    /// It will be [handed back](hand_back) from another thread.
    Aside,
    /// As `Aside`, and another thread has taken this one's place.
    Replaced,
}

/// What follows a call that has ended in its seat.
enum CallEnd {
    /// It ends its turn.
    Last(HandlerEnd),
    RunStops,
    RunGoesOn,
}

#[derive(Default)]
pub struct Turns {
    state: Mutex<State>,
    /// The methods of [`State::aside`] that are not yet forgiven. The turns of others need no lock that
    /// threads share.
    suspects: AtomicU64,
    watchdog: Condvar,
}

#[derive(Default)]
struct State {
    watched: Vec<Watched>,
    /// Each method that has ever held up a thread.
    aside: HashMap<Method, Aside>,
    /// The tenant's turns, until the node's build is admitted. A few for each object at most.
    held: Vec<(Method, Turn)>,
    slow: HashMap<Method, Slow>,
    watchdog_asleep: bool,
    stopped: bool,
}

/// The place of a thread that the watchdog replaces if a turn holds it up.
#[derive(Clone, Copy)]
pub struct Seat(&'static Mutex<Seated>);

/// It is locked after the [`State`], if both are. Each has its cache lines to itself.
#[derive(Default)]
#[repr(align(128))]
struct Seated {
    running: Option<(Method, Turn)>,
    /// A turn has begun since the watchdog's tick did.
    has_begun: bool,
    /// The watchdog ticks only while turns run, so an idle node pays nothing for it.
    is_unwatched: bool,
}

struct Watched {
    name: &'static str,
    work: Arc<dyn Fn(Seat) + Send + Sync>,
    seat: Seat,
}

/// What the metrics say of all tenants' slow methods of one class and name.
#[derive(Default)]
pub struct SlowMethod {
    pub method: (&'static str, &'static str),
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
    /// Starts a thread that may run turns. It must return from `work` once it has been
    /// [replaced](Ran::Replaced), since another thread has then begun `work` anew.
    pub fn start_thread(
        &self,
        name: &'static str,
        work: impl Fn(Seat) + Send + Sync + 'static,
    ) -> io::Result<()> {
        // A node's threads last as long as its process.
        let seat =
            Seat(Box::leak(Box::new(Seated { is_unwatched: true, ..Seated::default() }.into())));
        self.state.lock().watched.push_mut(Watched { name, work: Arc::new(work), seat }).start()
    }

    /// Runs turns for about `slice`. `next` ends each, and gives another if it is told to go on.
    /// Returns when the last ended, unless one took so long that this thread has been replaced.
    pub fn run_slice(
        &self,
        node: &Exec,
        seat: Seat,
        first: Turn,
        slice: Duration,
        mut next: impl FnMut(Now, Option<FinishedTurn>, bool) -> Option<Turn>,
    ) -> Option<Instant> {
        let (mut waiting, mut started) = (Some(first), clock::instant());
        let slice_ends = started + slice;
        while let Some(turn) = waiting {
            let (ran, now) = self.run_timed(node, seat, turn, started);
            let finished = match ran {
                Ran::Here(finished) => Some(finished),
                Ran::Aside => None,
                Ran::Replaced => return None,
            };
            (waiting, started) = (next(now, finished, now.instant < slice_ends), now.instant);
        }
        Some(started)
    }

    /// The caller must hold no lock.
    pub fn run(&self, node: &Exec, seat: Seat, turn: Turn, now: Instant) -> Ran {
        self.run_timed(node, seat, turn, now).0
    }

    /// Also returns the time afterwards.
    fn run_timed(&self, node: &Exec, seat: Seat, mut turn: Turn, now: Instant) -> (Ran, Now) {
        // Making a run takes a while, which is not its first call's doing.
        let mut started = if turn.is_run() { clock::instant() } else { now };
        let run_ends = started + RUN_TIME;
        loop {
            let (method, mut handler) = match self.take_seat(node, seat, turn, started) {
                Ok(seated) => seated,
                Err(ran) => return (ran, clock::now()),
            };
            let (end, now, slow_for);
            (turn, end, now, slow_for) = loop {
                let stopwatch = Stopwatch::start(started);
                let result = run_handler(node, &handler);
                let now = clock::now();
                let slow_for = stopwatch.at_least(SLOW, now.instant);
                let took = now.instant - std::mem::replace(&mut started, now.instant);
                let mut seated = seat.0.lock();
                let own = seated.running.as_mut().filter(|(_, it)| it.is_same_as(&handler));
                let Some((_, turn)) = own else {
                    drop(seated);
                    if self.end_aside(node, method, handler, result, slow_for) {
                        self.work_aside(node, method);
                    }
                    return (Ran::Replaced, now);
                };
                let end = match result {
                    HandlerEnd::Ran(result) if turn.is_run() => {
                        let goes_on = turn.end_call(result, took) && now.instant < run_ends;
                        if goes_on { CallEnd::RunGoesOn } else { CallEnd::RunStops }
                    }
                    result => CallEnd::Last(result),
                };
                if matches!(end, CallEnd::RunGoesOn) && self.keeps_seat(node, method, turn) {
                    handler.follow(turn);
                    seated.has_begun = true;
                    continue;
                }
                break (seated.running.take().expect("it was just seen").1, end, now, slow_for);
            };
            if let Some(took) = slow_for {
                self.state.lock().slow.entry(method).or_default().note(method, &handler, took);
            }
            match end {
                CallEnd::Last(result) => return (Ran::Here(result.end(turn.split().0)), now),
                CallEnd::RunStops => return (Ran::Here(turn.stop_run()), now),
                CallEnd::RunGoesOn => {}
            }
        }
    }

    /// Whether a run's next call would surely [take the seat](Self::take_seat) as one of `method` has.
    /// Blocks are looked for again as each handler begins.
    #[inline]
    fn keeps_seat(&self, node: &Exec, method: Method, turn: &Turn) -> bool {
        turn.call().method == method.name
            && !self.is_suspect(method)
            && tenant_over_quota(node, turn).is_none()
    }

    /// It is asked under a seat's lock, so that whoever counts a suspect's threads misses none.
    #[inline]
    fn is_suspect(&self, method: Method) -> bool {
        let suspects = self.suspects.load(Relaxed);
        suspects != 0 && suspects & method.bit() != 0
    }

    /// Shows the turn to the watchdog, unless it is not to run on this thread now.
    fn take_seat(
        &self,
        node: &Exec,
        seat: Seat,
        turn: Turn,
        now: Instant,
    ) -> Result<(Method, Handler), Ran> {
        let Some(method) = method_of(node, &turn) else {
            return Err(Ran::Here(turn.run(&InCluster(node))));
        };
        if let Some(why) = reason_to_block(node, &MethodCall::of(&turn)) {
            return Err(Ran::Here(turn.split().0.block(why)));
        }
        if let Some(tenant) = tenant_over_quota(node, &turn) {
            return Err(put_off(node, tenant, turn).map_or(Ran::Aside, Ran::Here));
        }
        let handler = Handler::clone(&turn);
        let mut seated = seat.0.lock();
        if !self.is_suspect(method) && !seated.is_unwatched && node.build.is_admitted() {
            (seated.running, seated.has_begun) = (Some((method, turn)), true);
            return Ok((method, handler));
        }
        drop(seated);

        let mut state = self.state.lock();
        let build = &node.build;
        if !build.is_admitted() && build.description.manifest.classes.contains_key(method.class) {
            if turn.is_run() {
                return Err(Ran::Here(turn.stop_run()));
            }
            if state.held.len() >= MAX_HELD && turn.may_be_skipped() {
                return Err(Ran::Here(turn.skip(Problem::Unavailable)));
            }
            state.held.push((method, turn));
            return Err(Ran::Aside);
        }
        self.wake_watchdog(&mut state);
        let State { aside, watched, .. } = &mut *state;
        match aside.get_mut(&method) {
            Some(aside) if aside.still_hangs(&turn) => {
                return Err(Ran::Here(turn.split().0.abandon()));
            }
            // The call comes again by itself.
            Some(aside) if aside.is_in_force() && turn.is_run() => {
                return Err(Ran::Here(turn.stop_run()));
            }
            Some(aside) if aside.is_in_force() => {
                aside.push(turn, now);
                add_thread(node, method, aside, watched);
                return Err(Ran::Aside);
            }
            Some(aside) => aside.on_turn_elsewhere(),
            None => {}
        }
        *seat.0.lock() =
            Seated { running: Some((method, turn)), has_begun: true, is_unwatched: false };
        Ok((method, handler))
    }

    fn wake_watchdog(&self, state: &mut State) {
        if std::mem::take(&mut state.watchdog_asleep) {
            self.watchdog.notify_one();
        }
    }

    fn review_suspects(&self, state: &State) {
        let suspects = state.aside.iter().filter(|(_, aside)| !aside.is_forgiven());
        self.suspects.store(suspects.fold(0, |all, (method, _)| all | method.bit()), Relaxed);
    }

    /// Runs the turns that waited for the node's build to be admitted.
    pub fn release(&self, node: &Exec) {
        let mut state = self.state.lock();
        self.wake_watchdog(&mut state);
        let State { aside, watched, held, .. } = &mut *state;
        for (method, turn) in std::mem::take(held) {
            let aside = aside.entry(method).or_default();
            aside.push(turn, clock::instant());
            add_thread(node, method, aside, watched);
        }
        self.review_suspects(&state);
    }

    /// Called by a thread that `method`'s [`Aside`] counts.
    fn work_aside(&self, node: &Exec, method: Method) {
        while let Some(handler) = self.next_aside(method) {
            let stopwatch = Stopwatch::start(clock::instant());
            let result = run_after_wait(node, &handler);
            let slow_for = stopwatch.at_least(SLOW, clock::instant());
            if !self.end_aside(node, method, handler, result, slow_for) {
                return;
            }
        }
    }

    fn next_aside(&self, method: Method) -> Option<Handler> {
        self.state.lock().aside.get_mut(&method).expect("it has a thread").begin_turn()
    }

    /// Returns false if the turn was overdue. `slow_for` is its time, if it was slow.
    fn end_aside(
        &self,
        node: &Exec,
        method: Method,
        handler: Handler,
        result: HandlerEnd,
        slow_for: Option<Duration>,
    ) -> bool {
        let mut state = self.state.lock();
        let aside = state.aside.get_mut(&method).expect("it has a thread");
        let ended = aside.end_turn(&handler, clock::instant(), slow_for.is_some());
        if let Some(took) = slow_for.filter(|_| !ended.is_counted) {
            state.slow.entry(method).or_default().note(method, &handler, took);
        }
        drop((state, handler, ended.handler));
        if let Some(turn) = ended.turn {
            hand_back(node, result.end(turn));
        }
        !ended.is_overdue
    }

    /// Makes the calling thread the watchdog, until the node stops or a thread cannot be replaced.
    pub fn watch(&self, node: &Exec) -> io::Result<()> {
        let mut state = self.state.lock();
        while !state.stopped {
            state.watched.iter().for_each(|it| it.seat.0.lock().has_begun = false);
            let slept = clock::instant();
            self.watchdog.wait_for(&mut state, WATCHDOG_TICK);
            state.end_late_turns(node, (clock::instant() - slept).min(LONGEST_TICK));
            if state.stopped {
                break;
            }
            let has_any_begun = state.replace_stuck_threads(node, &self.suspects)?;
            self.review_suspects(&state);
            if !has_any_begun && state.aside.values().all(Aside::is_idle) {
                state.watchdog_asleep = true;
                self.watchdog.wait(&mut state);
            }
        }
        Ok(())
    }

    pub fn stop(&self) {
        self.state.lock().stopped = true;
        self.watchdog.notify_one();
    }

    pub fn slow_methods(&self) -> Vec<SlowMethod> {
        let state = self.state.lock();
        let mut by_name = HashMap::<_, SlowMethod>::default();
        for (method, slow) in &state.slow {
            let count = |of: fn(&Aside) -> usize| state.aside.get(method).map_or(0, of);
            let sum = by_name.entry((method.class, method.name)).or_default();
            sum.slow_turns += slow.turns;
            sum.threads += count(Aside::threads);
            sum.lost_threads += count(Aside::lost_threads);
        }
        by_name.into_iter().map(|(method, sum)| SlowMethod { method, ..sum }).collect()
    }
}

impl State {
    /// A thread that is still in the turn that it was in a tick ago joins that method's threads. A seat
    /// that has been idle since then must wake the watchdog for its next. Returns whether any turn has begun.
    fn replace_stuck_threads(&mut self, node: &Exec, suspects: &AtomicU64) -> io::Result<bool> {
        let mut has_any_begun = false;
        for watched in &self.watched {
            let mut seated = watched.seat.0.lock();
            let has_begun = seated.has_begun;
            seated.is_unwatched = !has_begun;
            has_any_begun |= has_begun;
            if let Some((method, mut turn)) = seated.running.take_if(|_| !has_begun) {
                turn.cut_run().into_iter().for_each(|others| hand_back(node, others));
                suspects.fetch_or(method.bit(), Relaxed);
                self.aside.entry(method).or_default().adopt(turn);
                watched.start()?;
            }
        }
        Ok(has_any_begun)
    }

    fn end_late_turns(&mut self, node: &Exec, elapsed: Duration) {
        let finish = |turn| hand_back(node, turn);
        for (&method, aside) in &mut self.aside {
            if node.blocks.has_any() {
                aside.end_blocked(|work| reason_to_block(node, work), finish);
            }
            aside.skip_late(clock::instant()).for_each(finish);
            for (object, abandoned) in aside.find_overdue(elapsed) {
                let so =
                    if abandoned.is_some() { "its turn is abandoned" } else { "its object waits" };
                let Method { class, name, .. } = method;
                tracing::error!(class, method = name, ?object, "a handler hangs, so {so}");
                abandoned.into_iter().for_each(finish);
            }
            for turn in aside.count_longer_than(SURELY_SLOW) {
                let slow = self.slow.entry(method).or_default();
                slow.note(method, &turn.handler, SURELY_SLOW);
            }
            add_thread(node, method, aside, &self.watched);
        }
    }
}

impl Watched {
    fn start(&self) -> io::Result<()> {
        let (work, seat) = (Arc::clone(&self.work), self.seat);
        side_thread::spawn(self.name, move || exit_on_panic(|| work(seat)))
    }
}

impl Slow {
    fn note(&mut self, method: Method, handler: &Handler, at_least: Duration) {
        let Method { class, name: method, .. } = method;
        let now = clock::instant();
        self.turns += 1;
        if now >= self.next_log {
            self.next_log = now + LOG_EVERY;
            let _span = handler.trace().map(|trace| trace.span().entered());
            tracing::warn!(class, method, object = ?handler.object(), ?at_least, "a handler is slow");
        }
    }
}

/// Ends a turn that did not end on the thread that began it.
fn hand_back(node: &Exec, turn: FinishedTurn) {
    match turn.reader() {
        Some(reader) => node.local_reads.hand_back(reader, turn),
        None if turn.is_for_watch() => node.watch_mailbox.push(WatchInput::Finished(turn.into())),
        None => node.inbox.push(Event::Turn(turn)),
    }
}

#[inline]
fn tenant_over_quota(node: &Exec, turn: &Turn) -> Option<Arc<Tenant>> {
    turn.release().and_then(|_| node.releases.over_quota(turn.object().tenant()))
}

/// A request of a tenant that is over its CPU quota is refused. Other turns wait for a thread that keeps
/// to the quota's pace. It needs no watchdog, since the sandbox stops any turn that runs for long.
fn put_off(node: &Exec, tenant: Arc<Tenant>, turn: Turn) -> Option<FinishedTurn> {
    if turn.may_be_skipped() && !turn.is_for_watch() {
        return Some(turn.skip(Problem::Overloaded));
    }
    let (node, own) = (node.clone(), Arc::clone(&tenant));
    let work = move || {
        while let Some((turn, handler)) = own.cpu.next_put_off().map(Turn::split) {
            let result = run_after_wait(&node, &handler);
            drop(handler);
            hand_back(&node, result.end(turn));
        }
    };
    tenant.cpu.put_off(turn, || side_thread::spawn("quota", || exit_on_panic(work)).is_ok());
    None
}

/// If no thread can be had, the turns wait for one that exists, and the watchdog tries again.
fn add_thread(node: &Exec, method: Method, aside: &mut Aside, watched: &[Watched]) {
    let runs_it =
        |it: &&Watched| it.seat.0.lock().running.as_ref().is_some_and(|it| it.0 == method);
    aside.add_thread(watched.iter().filter(runs_it).count(), || {
        let node = node.clone();
        side_thread::spawn("slow", move || node.turns.work_aside(&node, method)).is_ok()
    });
}

fn method_of(node: &Exec, turn: &Turn) -> Option<Method> {
    let deployed = turn.release().map(|it| &*it.classes as &dyn Classes);
    method_named(node.app(), deployed, turn.object(), &turn.call().method)
}

fn method_named(
    compiled_in: &dyn Classes,
    deployed: Option<&dyn Classes>,
    object: &ObjectKey,
    method: &str,
) -> Option<Method> {
    let class = deployed.unwrap_or(compiled_in).class(object.class())?;
    let tenant = deployed.map(|_| xxh3_64(object.tenant().as_bytes()));
    Some(Method { tenant, class: class.name, name: class.method(method)?.name })
}

#[cfg(test)]
mod tests {
    use roost_sdk::{App, Cell, class};

    use super::*;

    #[derive(roost_sdk::State)]
    struct Cart {
        items: Cell<u64>,
    }

    #[class]
    impl Cart {
        pub fn count(&self) -> u64 {
            self.items.get()
        }
    }

    #[test]
    fn tenants_deployed_methods_of_one_name_are_kept_apart_and_are_one_series_of_the_metrics() {
        let (app, turns) = (App::new().with_class::<Cart>(), Turns::default());
        for tenant in ["acme", "bolt"] {
            let cart = ObjectKey::new(tenant, "cart", "a").unwrap();
            let method = method_named(&app, Some(&app), &cart, "count").unwrap();
            turns.state.lock().slow.entry(method).or_default().turns += 1;
        }
        assert_eq!(turns.state.lock().slow.len(), 2);
        let series = turns.slow_methods().into_iter().map(|it| (it.method, it.slow_turns));
        assert_eq!(Vec::from_iter(series), [(("cart", "count"), 2)]);
    }
}
