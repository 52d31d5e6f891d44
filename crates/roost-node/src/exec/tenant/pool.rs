//! The threads that poll one handler's futures: as many as it keeps busy, up to one for each core, and one
//! more for each that is blocked.
//!
//! Tokio's own workers would not do. One that blocks keeps the task that it has just woken, and can
//! leave every socket and timer unwatched.

use std::collections::VecDeque;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use roost_process::side_thread;
use tokio::runtime;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::own_task::OwnTask;
use super::spawned::Home;

pub(super) const MAX_THREADS: usize = 16;
/// A thread that has been in one poll for this long is blocked.
const BLOCKED_AFTER: Duration = Duration::from_millis(20);
/// After this long it is reported.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// Spare threads stay for this long after a blocked poll, since the next may block too. An idle one
/// waits for as long.
const SPARES_STAY: Duration = Duration::from_secs(1);
/// To wake a thread costs as much as a short poll, so tasks rather wait this long for one that is awake.
const SHORT_WAIT: Duration = Duration::from_micros(100);

pub struct Pool {
    name: String,
    runtime: runtime::Handle,
    thread_name: String,
    terms: Terms,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub cores: usize,
    /// Added to that of each thread but the first, which never leaves. So a busy machine starves no handler.
    pub niceness: i32,
    /// Such code yields by itself, and needs no [`OwnTask`].
    pub is_sandboxed: bool,
}

#[derive(Default)]
struct State {
    ready: VecDeque<Arc<Task>>,
    threads: usize,
    /// With how many threads came before each. The last has the least, and is woken first, so that its
    /// caches stay warm and the others come to leave.
    idle: Vec<(usize, Thread)>,
    /// When each poll that is under way began.
    polls: Vec<Instant>,
    /// A moving mean.
    usual_poll: Duration,
    /// Since the last look, a task has had no thread to spare it a long wait.
    was_short_of_threads: bool,
    spares_stay_until: Option<Instant>,
    is_watched: bool,
}

struct Task {
    pool: Arc<Pool>,
    state: Mutex<TaskState>,
}

#[derive(Default)]
struct TaskState {
    /// `None` during a poll, and once it has ended.
    future: Option<BoxFuture<'static, ()>>,
    has_begun: bool,
    /// It is among the ready, or joins them when its poll ends.
    is_woken: bool,
    is_cancelled: bool,
}

/// A future in its pool. Dropping this cancels it, as soon as it is not being polled.
pub struct Run<T> {
    task: Arc<Task>,
    output: oneshot::Receiver<T>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unfinished {
    /// None of its code has run, and none will.
    NeverBegan,
    Panicked,
}

impl Pool {
    pub fn new(name: &str, Home { runtime, thread_name }: Home, terms: Terms) -> Arc<Self> {
        Arc::new(Self { name: name.into(), runtime, thread_name, terms, state: Mutex::default() })
    }

    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Run<T> {
        let (sender, output) = oneshot::channel();
        let future = future.map(|output| drop(sender.send(output)));
        let future = if self.terms.is_sandboxed {
            AssertUnwindSafe(future).catch_unwind().map(drop).boxed()
        } else {
            let (runtime, future) = (self.runtime.clone(), future.boxed());
            // Made at its first poll, so a run that waits for a thread costs little.
            async { OwnTask::new(runtime, future).await }.boxed()
        };
        let state = Mutex::new(TaskState { future: Some(future), ..TaskState::default() });
        let task = Arc::new(Task { pool: Arc::clone(self), state });
        task.wake_by_ref();
        Run { task, output }
    }

    /// About how many runs it has, since each refers to it.
    pub fn runs(self: &Arc<Self>) -> usize {
        Arc::strong_count(self)
    }

    pub fn stuck_threads(&self) -> usize {
        self.state.lock().polls_as_old_as(STUCK_AFTER)
    }

    fn push(self: &Arc<Self>, task: Arc<Task>) {
        let mut state = self.state.lock();
        state.ready.push_back(task);
        if state.threads == 0 {
            self.add_thread(&mut state);
        }
        let (was_watched, woken) = (std::mem::replace(&mut state.is_watched, true), state.helper());
        drop(state);
        woken.inspect(Thread::unpark);
        if !was_watched {
            self.runtime.spawn(Arc::clone(self).watch());
        }
    }

    /// Doubles the threads whenever they are too few or all blocked, so no waker pays for starting one.
    /// Ends once no task waits.
    async fn watch(self: Arc<Self>) {
        loop {
            sleep(BLOCKED_AFTER).await;
            let mut state = self.state.lock();
            state.helper().inspect(Thread::unpark);
            let free = state.free_threads();
            let mut wanted = 0;
            if free == 0 {
                // No thread would take these out.
                state.ready.retain(|task| !task.state.lock().is_cancelled);
                wanted = state.ready.len();
            }
            if std::mem::take(&mut state.was_short_of_threads) {
                wanted = wanted.max(self.terms.cores.saturating_sub(state.threads));
            }
            let more = wanted.min(state.threads.max(1)).min(MAX_THREADS - state.threads);
            (0..more).for_each(|_| self.add_thread(&mut state));
            state.is_watched = !state.ready.is_empty();
            if !state.is_watched {
                return;
            }
        }
    }

    fn add_thread(self: &Arc<Self>, state: &mut State) {
        let (pool, nth) = (Arc::clone(self), state.threads);
        match side_thread::spawn(&self.thread_name, move || pool.work(nth)) {
            Ok(()) => state.threads += 1,
            Err(why) => tracing::debug!(handler = self.name, %why, "cannot start a thread"),
        }
    }

    fn work(&self, nth: usize) {
        // A thread may always lower its own priority, unless a filter forbids the call.
        let _ = rustix::process::nice(if nth == 0 { 0 } else { self.terms.niceness });
        let _inside = self.runtime.enter();
        let mut state = self.state.lock();
        loop {
            if let Some(task) = state.ready.pop_front() {
                let began = Instant::now();
                state.polls.push(began);
                MutexGuard::unlocked(&mut state, || task.poll());
                state.end_poll(began);
                if nth > 0 && state.threads > self.terms.cores && state.has_spare() {
                    break;
                }
            } else if !rest(&mut state, nth) && state.has_spare() {
                break;
            }
        }
        state.threads -= 1;
        state.helper().inspect(Thread::unpark);
    }
}

/// Says whether the thread was woken for a task. The first one waits for as long as that takes.
fn rest(state: &mut MutexGuard<'_, State>, nth: usize) -> bool {
    let me = thread::current();
    let is_me = |(_, it): &(usize, Thread)| it.id() == me.id();
    let until = Instant::now() + SPARES_STAY;
    let place = state.idle.partition_point(|it| it.0 > nth);
    state.idle.insert(place, (nth, me.clone()));
    while let Some(place) = state.idle.iter().rposition(is_me) {
        let left = until.saturating_duration_since(Instant::now());
        if nth > 0 && left.is_zero() {
            state.idle.remove(place);
            return !state.ready.is_empty();
        }
        let park = || if nth == 0 { thread::park() } else { thread::park_timeout(left) };
        MutexGuard::unlocked(state, park);
    }
    true
}

impl State {
    /// An idle thread that is to be woken, if tasks would otherwise wait for long.
    fn helper(&mut self) -> Option<Thread> {
        let soon_free = self.threads - self.idle.len() - self.polls_as_old_as(SHORT_WAIT);
        let ahead = self.ready.len().checked_sub(1)? as u32;
        if self.usual_poll * ahead < SHORT_WAIT * soon_free as u32 {
            return None;
        }
        self.was_short_of_threads |= self.idle.is_empty();
        self.idle.pop().map(|(_, thread)| thread)
    }

    fn has_spare(&self) -> bool {
        self.spares_stay_until.is_none_or(|at| Instant::now() >= at) && self.free_threads() > 1
    }

    fn polls_as_old_as(&self, age: Duration) -> usize {
        let now = Instant::now();
        self.polls.iter().filter(|&&began| now - began >= age).count()
    }

    fn free_threads(&self) -> usize {
        self.threads - self.polls_as_old_as(BLOCKED_AFTER)
    }

    fn end_poll(&mut self, began: Instant) {
        let position = self.polls.iter().position(|&it| it == began);
        self.polls.swap_remove(position.expect("it was added as it began"));
        let took = began.elapsed();
        self.usual_poll = (self.usual_poll * 7 + took) / 8;
        if took >= BLOCKED_AFTER {
            self.spares_stay_until = Some(Instant::now() + SPARES_STAY);
        }
    }
}

// No future is dropped, and no pool is locked, while a task is locked: a drop can wake tasks.
impl Task {
    fn poll(self: Arc<Self>) {
        let mut state = self.state.lock();
        let Some(mut future) = state.future.take() else { return };
        (state.has_begun, state.is_woken) = (true, false);
        drop(state);
        let waker = Waker::from(Arc::clone(&self));
        if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            self.put_back(future);
        }
    }

    fn put_back(self: &Arc<Self>, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.is_cancelled {
            drop(state);
            return drop(future);
        }
        state.future = Some(future);
        if state.is_woken {
            drop(state);
            self.pool.push(Arc::clone(self));
        }
    }

    /// Says whether it did.
    fn cancel_if(&self, applies: impl FnOnce(&TaskState) -> bool) -> bool {
        let mut state = self.state.lock();
        if !applies(&state) {
            return false;
        }
        state.is_cancelled = true;
        let future = state.future.take();
        drop(state);
        drop(future);
        true
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        let joins = !std::mem::replace(&mut state.is_woken, true) && state.future.is_some();
        drop(state);
        if joins {
            Arc::clone(&self.pool).push(self);
        }
    }
}

impl<T> Run<T> {
    /// Waits for its output, however long that takes, if it begins within `patience`.
    pub async fn output(mut self, patience: Duration) -> Result<T, Unfinished> {
        self.output_if_begun_by(Instant::now() + patience).await
    }

    /// It may be called again if it is dropped before its end.
    pub async fn output_if_begun_by(&mut self, latest: Instant) -> Result<T, Unfinished> {
        let output = match timeout_at(latest, &mut self.output).await {
            Ok(output) => output,
            Err(_) if self.task.cancel_if(|it| !it.has_begun) => {
                return Err(Unfinished::NeverBegan);
            }
            Err(_) => (&mut self.output).await,
        };
        output.map_err(|_| Unfinished::Panicked)
    }
}

impl<T> Drop for Run<T> {
    fn drop(&mut self) {
        self.task.cancel_if(|_| true);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures_util::future::join_all;
    use tokio::task::yield_now;
    use tokio::time::timeout;

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    fn pool() -> Arc<Pool> {
        pool_on(Terms::default())
    }

    fn pool_on(terms: Terms) -> Arc<Pool> {
        Pool::new("test", Home::shared(runtime::Handle::current()), terms)
    }

    async fn until(pool: &Pool, holds: impl Fn(&State) -> bool) {
        let polling = async {
            while !holds(&pool.state.lock()) {
                sleep(BLOCKED_AFTER).await;
            }
        };
        timeout(LONG, polling).await.expect("it comes to hold");
    }

    /// Takes `threads` threads until the barrier has been passed.
    async fn block(pool: &Arc<Pool>, threads: usize) -> (Arc<Barrier>, Vec<Run<bool>>) {
        let barrier = Arc::new(Barrier::new(threads + 1));
        let barriers = std::iter::repeat_n(Arc::clone(&barrier), threads);
        let runs =
            Vec::from_iter(barriers.map(|it| pool.spawn(async move { it.wait().is_leader() })));
        until(pool, |state| state.polls.len() == threads).await;
        (barrier, runs)
    }

    #[tokio::test]
    async fn runs_that_block_hold_up_no_other_and_their_threads_leave_afterwards() {
        let pool = pool();
        let (barrier, blocked) = block(&pool, MAX_THREADS - 1).await;
        let others = (0..1000).map(|nth| {
            let awaits = async move {
                yield_now().await;
                sleep(Duration::from_millis(nth % 5)).await;
                nth
            };
            pool.spawn(awaits).output(LONG)
        });
        assert!(join_all(others).await.into_iter().eq((0..1000).map(Ok)));

        barrier.wait();
        assert!(
            join_all(blocked.into_iter().map(|it| it.output(LONG))).await.iter().all(Result::is_ok)
        );
        until(&pool, |state| state.threads == 1).await;
    }

    #[tokio::test]
    async fn a_run_that_gets_no_thread_in_time_never_begins_and_is_forgotten() {
        let pool = pool();
        let (barrier, _blocked) = block(&pool, MAX_THREADS).await;
        let (began, mut has_begun) = oneshot::channel();
        let late = pool.spawn(async move { began.send(()) }).output(5 * BLOCKED_AFTER).await;
        assert_eq!(late, Err(Unfinished::NeverBegan));
        assert_eq!(has_begun.try_recv(), Err(oneshot::error::TryRecvError::Closed));
        until(&pool, |state| state.ready.is_empty()).await;
        barrier.wait();
    }

    #[tokio::test]
    async fn a_run_that_has_begun_has_all_the_time_that_it_takes() {
        let pool = pool();
        let (barrier, mut blocked) = block(&pool, 1).await;
        let release = async {
            sleep(BLOCKED_AFTER).await;
            barrier.wait();
        };
        assert!(tokio::join!(blocked.remove(0).output(Duration::ZERO), release).0.is_ok());
    }

    #[tokio::test]
    async fn a_panic_costs_no_thread() {
        for is_sandboxed in [false, true] {
            let pool = pool_on(Terms { is_sandboxed, ..Terms::default() });
            let panicked = pool.spawn(async { panic!("on purpose") }).output(LONG).await;
            assert_eq!(panicked, Err::<(), _>(Unfinished::Panicked));
            assert_eq!(pool.spawn(async { 1 }).output(LONG).await, Ok(1));
        }
    }

    #[tokio::test]
    async fn a_busy_handler_that_never_blocks_gets_a_thread_for_each_core_until_it_is_idle() {
        let pool = pool_on(Terms { cores: 4, is_sandboxed: true, ..Terms::default() });
        let busy = || async {
            loop {
                thread::sleep(SHORT_WAIT);
                yield_now().await;
            }
        };
        let runs: Vec<Run<()>> = (0..100).map(|_| pool.spawn(busy())).collect();
        until(&pool, |state| state.polls.len() >= 4).await;
        drop(runs);
        until(&pool, |state| state.threads == 1).await;
    }

    #[tokio::test]
    async fn a_timeout_ends_a_run_whose_awaits_are_always_ready() {
        let spins = async {
            let (_, mut closed) = tokio::sync::mpsc::channel::<()>(1);
            while closed.recv().await.is_none() {}
        };
        let run = pool().spawn(async { timeout(BLOCKED_AFTER, spins).await.is_err() });
        assert_eq!(timeout(LONG, run.output(LONG)).await, Ok(Ok(true)));
    }

    #[tokio::test]
    async fn a_run_is_one_task_throughout_and_what_it_spawns_outlives_it() {
        let (pool, (go, may_go)) = (pool(), oneshot::channel());
        let run = pool.spawn(async {
            let id = tokio::task::id();
            yield_now().await;
            sleep(Duration::from_millis(1)).await;
            assert_eq!(tokio::task::id(), id);
            (id, tokio::spawn(may_go))
        });
        let (id, spawned) = run.output(LONG).await.unwrap();
        assert_ne!(pool.spawn(async { tokio::task::id() }).output(LONG).await.unwrap(), id);
        go.send(7).unwrap();
        assert_eq!(spawned.await.unwrap(), Ok(7));
    }

    #[tokio::test]
    async fn a_run_that_is_cancelled_can_spawn_as_it_is_dropped() {
        struct TidiesUp(Option<oneshot::Sender<()>>);
        impl Drop for TidiesUp {
            fn drop(&mut self) {
                let tidied = self.0.take().unwrap();
                tokio::spawn(async { tidied.send(()) });
            }
        }
        let (pool, (tidied, is_tidied)) = (pool(), oneshot::channel());
        let (began, has_begun) = oneshot::channel();
        let run = pool.spawn(async {
            let _tidies_up = TidiesUp(Some(tidied));
            began.send(()).unwrap();
            std::future::pending::<()>().await;
        });
        has_begun.await.unwrap();
        until(&pool, |state| state.polls.is_empty()).await;
        drop(run);
        assert_eq!(timeout(LONG, is_tidied).await, Ok(Ok(())));
    }
}
