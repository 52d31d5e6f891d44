//! The threads that step the node's [runners](roost_core::runner), and the post to and from them.
//!
//! There are more runners than threads, so that most shards have a runner to themselves, and the
//! [`Rota`] spreads those over the threads by their load. One more job applies the entries that the
//! node has queued for the shards that it follows.
//!
//! A shard thread sets no timer. It sleeps when no job waits, until the driver or another thread wakes it.

mod rota;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use roost_core::io::Input;
use roost_core::placement::Effort;
use roost_core::runner::{Parcel, Report, RunnerId, SharedRunner};
use roost_core::time::Instant;
use smallvec::SmallVec;

use self::rota::Rota;
use crate::clock;
use crate::exec::Exec;
use crate::exec::turns::Seat;
use crate::hub::hold_ups::HoldUps;
use crate::hub::inbox::Event;

/// How long turns run before their writes are sealed and newer mail is read.
const SLICE: Duration = Duration::from_micros(250);

/// After so many steps that each left work undone, slices are twice as long. Calls then wait for longer than
/// that anyway, and a step's own costs are a tenth of a short slice. See journal/fresh-rows.md.
const FULL_STEPS_FOR_LONG_SLICES: u32 = 4;

/// The driver looks again this soon at a job that waits for a busy thread, in case that one is stuck.
const RECHECK_AFTER: Duration = Duration::from_millis(1);

pub struct ShardThreads {
    node: Exec,
    /// Each is the job with its number. The next job applies followed entries.
    runners: Vec<SharedRunner>,
    /// The driver takes it in each round. No clock is read under it, since a dilated thread sleeps at those.
    state: Mutex<State>,
    has_reports: AtomicBool,
    /// One for each thread.
    woken: Vec<Condvar>,
}

struct State {
    rota: Rota,
    mailboxes: Vec<Mailbox>,
    reports: Vec<Report>,
}

#[derive(Default)]
struct Mailbox {
    parcels: Vec<Parcel>,
    /// As of the end of its last step.
    due: Option<Instant>,
    /// Its last step left work undone, or never ended.
    is_behind: bool,
    /// How many steps in a row have done so.
    full_steps: u32,
    /// Since the driver last asked.
    effort: Effort,
}

impl ShardThreads {
    /// How many runners suit so many threads. A node leads about four shards, and more after a failover.
    pub fn runners_for(threads: usize) -> usize {
        if threads > 1 { 2 * threads } else { threads }
    }

    pub fn start(node: &Exec, runners: Vec<SharedRunner>) -> io::Result<Arc<Self>> {
        let count = node.folder().settings.threads.shard();
        let mailboxes = runners.iter().map(|_| Mailbox::default()).collect();
        let rota = Rota::new(runners.len() + 1, count);
        let threads = Arc::new(Self {
            node: node.clone(),
            state: Mutex::new(State { rota, mailboxes, reports: Vec::new() }),
            has_reports: AtomicBool::new(false),
            woken: (0..count).map(|_| Condvar::new()).collect(),
            runners,
        });
        for number in 0..count {
            let threads = Arc::clone(&threads);
            node.turns.start_thread("shard", move |seat| threads.work(number, seat))?;
        }
        Ok(threads)
    }

    /// Called by the driver, as often as it likes. It wakes one thread at most.
    pub fn post(&self, now: Instant, parcels: impl Iterator<Item = (RunnerId, Parcel)>) {
        let parcels = SmallVec::<[_; 4]>::from_iter(parcels);
        let mut state = self.state.lock();
        parcels.into_iter().for_each(|(id, parcel)| state.mailboxes[id.0].parcels.push(parcel));
        state.add_due_runners(now);
        if self.node.views.storage().has_long_backlog() {
            state.rota.add(self.runners.len());
        }
        self.wake_if_worth_it(state, now);
    }

    /// Swaps the reports into `empty`. One that comes later wakes the driver.
    pub fn take_reports(&self, empty: &mut Vec<Report>) {
        if self.has_reports.load(Acquire) {
            let mut state = self.state.lock();
            self.has_reports.store(false, Release);
            std::mem::swap(&mut state.reports, empty);
        }
    }

    /// When the driver must next [post](Self::post), even if it has no parcel.
    pub fn wake_at(&self) -> Option<Instant> {
        let (due, holds_back) = {
            let State { rota, mailboxes, .. } = &*self.state.lock();
            let idle = mailboxes.iter().enumerate().filter(|&(job, _)| !rota.has(job));
            (idle.filter_map(|(_, mailbox)| mailbox.wake_at()).min(), rota.holds_back())
        };
        due.into_iter().chain(holds_back.then(|| clock::instant() + RECHECK_AFTER)).min()
    }

    /// Since the last call: that of the busiest runner, and that of the mean thread.
    pub fn take_efforts(&self) -> (Effort, Effort) {
        let mailboxes = &mut self.state.lock().mailboxes;
        let busiest = mailboxes.iter().map(|it| it.effort).max().unwrap_or_default();
        let efforts = mailboxes.iter_mut().map(|it| std::mem::take(&mut it.effort));
        (busiest, Effort::mean(efforts, self.woken.len()))
    }

    fn wake_if_worth_it(&self, mut state: MutexGuard<'_, State>, now: Instant) {
        let thread = state.rota.next_to_wake(now);
        drop(state);
        thread.into_iter().for_each(|thread| _ = self.woken[thread].notify_one());
    }

    /// Returns once another thread has taken its place. That one ends the job that this was at.
    fn work(&self, number: usize, seat: Seat) {
        let (inbox, mut hold_ups) = (&self.node.inbox, HoldUps::default());
        loop {
            let (mut state, job, began) = self.next_job(number);
            let Some(mailbox) = state.mailboxes.get_mut(job) else {
                self.wake_if_worth_it(state, began);
                self.node.views.storage().apply_long_backlogs();
                continue;
            };
            let (parcels, slice) = mailbox.begin_step();
            self.wake_if_worth_it(state, began);
            let Some((report, due)) = self.step(&self.runners[job], seat, parcels, slice) else {
                return;
            };
            let (now, mut state) = (clock::instant(), self.state.lock());
            state.mailboxes[job].end_step(now - began, due, now);
            state.reports.push(report);
            self.has_reports.store(true, Release);
            // Before the driver is woken, which must then see when the runner is due.
            state.rota.finish(number, now);
            drop(state);
            inbox.push(Event::Wake);
            let hold_up = hold_ups.end_round(began);
            hold_up.into_iter().for_each(|it| inbox.push(Event::Input(Input::HeldUp(it))));
        }
    }

    fn next_job(&self, number: usize) -> (MutexGuard<'_, State>, usize, Instant) {
        let (mut now, mut state) = (clock::instant(), self.state.lock());
        loop {
            if state.rota.is_asleep(number) {
                self.woken[number].wait_while(&mut state, |state| state.rota.is_asleep(number));
                now = MutexGuard::unlocked(&mut state, clock::instant);
            }
            state.rota.finish(number, now);
            state.add_due_runners(now);
            if let Some(job) = state.rota.take(number, now) {
                return (state, job, now);
            }
        }
    }

    /// Gives the runner its parcels and a slice of turns. Returns its report and when it is next due,
    /// unless a turn took so long that this thread has been replaced.
    fn step(
        &self,
        shared: &SharedRunner,
        seat: Seat,
        parcels: Vec<Parcel>,
        slice: Duration,
    ) -> Option<(Report, Option<Instant>)> {
        // Read after the parcels are taken, so that nothing in them is timed from before it came.
        let began = clock::now();
        let mut runner = shared.lock();
        parcels.into_iter().for_each(|parcel| runner.handle(began, parcel));
        if let Some(first) = runner.next_turn(began) {
            drop(runner);
            // In a flood, turns get as long as it took to queue and shed the calls.
            let slice = slice.max(clock::instant() - began.instant);
            let next = |now, finished: Option<_>, goes_on: bool| {
                let mut runner = shared.lock();
                finished.into_iter().for_each(|turn| runner.finish_turn(now, turn));
                goes_on.then(|| runner.next_turn(now)).flatten()
            };
            self.node.turns.run_slice(&self.node, seat, first, slice, next)?;
            runner = shared.lock();
        }
        Some((runner.flush(clock::now()), runner.wake_at()))
    }
}

impl State {
    fn add_due_runners(&mut self, now: Instant) {
        for (job, mailbox) in self.mailboxes.iter().enumerate() {
            if mailbox.wake_at().is_some_and(|at| at <= now) {
                self.rota.add(job);
            }
        }
    }
}

impl Mailbox {
    /// Returns the parcels, and how long turns may run.
    fn begin_step(&mut self) -> (Vec<Parcel>, Duration) {
        let was_behind = std::mem::replace(&mut self.is_behind, true);
        self.full_steps = if was_behind { self.full_steps.saturating_add(1) } else { 0 };
        let slice = if self.full_steps < FULL_STEPS_FOR_LONG_SLICES { SLICE } else { 2 * SLICE };
        (std::mem::take(&mut self.parcels), slice)
    }

    fn end_step(&mut self, took: Duration, due: Option<Instant>, now: Instant) {
        self.effort.count_round(took);
        (self.due, self.is_behind) = (due, due.is_some_and(|due| due <= now));
    }

    /// When its runner next needs a step.
    fn wake_at(&self) -> Option<Instant> {
        let has_work = self.is_behind || !self.parcels.is_empty();
        has_work.then(Instant::default).or(self.due)
    }
}
