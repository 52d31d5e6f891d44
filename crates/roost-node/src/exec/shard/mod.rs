//! The threads that step the node's [runners](roost_core::runner), and the post to and from them.
//!
//! A shard thread sets no timer. It works until its runner has nothing to do now, and then sleeps
//! until the driver wakes it, for a parcel or because the runner is due.
//!
//! After each step it applies the entries that the node has queued for the shards that it follows.
//!
//! To wake a thread costs as much as a few calls. So if a round brings no more than that, the driver
//! steps the sleeping threads' runners itself.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use roost_core::io::Input;
use roost_core::placement::Effort;
use roost_core::runner::{Parcel, Report, RunnerId, SharedRunner};
use roost_core::time::Instant;
use smallvec::SmallVec;

use crate::clock;
use crate::exec::Exec;
use crate::exec::turns::Seat;
use crate::hub::hold_ups::HoldUps;
use crate::hub::inbox::Event;

/// A round with more calls than this wakes threads. See journal/shard-threads.md.
const FEW_CALLS: usize = 6;

/// How long turns run before their writes are sealed and newer mail is read.
const SLICE: Duration = Duration::from_micros(250);

/// After so many steps that each left work undone, slices are twice as long. Calls then wait for longer than
/// that anyway, and a step's own costs are a tenth of a short slice. See journal/fresh-rows.md.
const FULL_STEPS_FOR_LONG_SLICES: u32 = 4;

pub struct ShardThreads {
    node: Exec,
    runners: Vec<SharedRunner>,
    state: Mutex<State>,
    /// One for each thread.
    woken: Vec<Condvar>,
}

struct State {
    mailboxes: Vec<Mailbox>,
    reports: Vec<Report>,
}

#[derive(Default)]
struct Mailbox {
    parcels: Vec<Parcel>,
    /// Only its thread may step the runner, and otherwise only the driver.
    is_awake: bool,
    /// As of the end of its last step.
    due: Option<Instant>,
    /// Its last step left work undone, or never ended.
    is_behind: bool,
    /// How many steps in a row have done so.
    full_steps: u32,
    /// Since the driver last asked.
    effort: Effort,
}

/// The runners that the driver should step itself.
pub type Steps = SmallVec<[RunnerId; 4]>;

impl ShardThreads {
    pub fn start(node: &Exec, runners: Vec<SharedRunner>) -> io::Result<Arc<Self>> {
        let mailboxes = runners.iter().map(|_| Mailbox::default()).collect();
        let threads = Arc::new(Self {
            node: node.clone(),
            state: Mutex::new(State { mailboxes, reports: Vec::new() }),
            woken: runners.iter().map(|_| Condvar::new()).collect(),
            runners,
        });
        for id in (0..threads.runners.len()).map(RunnerId) {
            let threads = Arc::clone(&threads);
            node.turns.start_thread("shard", move |seat| threads.work(id, seat))?;
        }
        Ok(threads)
    }

    /// Called by the driver in each round. Each runner with work is woken or returned.
    pub fn post(&self, now: Instant, parcels: impl Iterator<Item = (RunnerId, Parcel)>) -> Steps {
        let parcels = SmallVec::<[_; 4]>::from_iter(parcels);
        let are_few = parcels.iter().map(|(_, parcel)| parcel.calls()).sum::<usize>() <= FEW_CALLS;
        let (mut state, mut here, mut woken) = (self.state.lock(), Steps::new(), Steps::new());
        parcels.into_iter().for_each(|(id, parcel)| state.mailboxes[id.0].parcels.push(parcel));
        for (id, mailbox) in state.mailboxes.iter_mut().enumerate() {
            if mailbox.wake_at().is_some_and(|at| at <= now) {
                mailbox.is_awake = mailbox.is_behind || !are_few;
                if mailbox.is_awake { &mut woken } else { &mut here }.push(RunnerId(id));
            }
        }
        drop(state);
        woken.into_iter().for_each(|id| _ = self.woken[id.0].notify_one());
        here
    }

    /// Swaps the reports into `empty`. One that comes later wakes the driver.
    pub fn take_reports(&self, empty: &mut Vec<Report>) {
        std::mem::swap(&mut self.state.lock().reports, empty);
    }

    /// When the driver must next [post](Self::post), even if it has no parcel.
    pub fn wake_at(&self) -> Option<Instant> {
        self.state.lock().mailboxes.iter().filter_map(Mailbox::wake_at).min()
    }

    /// That of the busiest thread since the last call.
    pub fn take_effort(&self) -> Effort {
        let mailboxes = &mut self.state.lock().mailboxes;
        mailboxes.iter_mut().map(|it| std::mem::take(&mut it.effort)).max().unwrap_or_default()
    }

    /// Called by the driver, with nothing locked. Returns false if its thread has been replaced.
    pub fn step_here(&self, id: RunnerId, seat: Seat) -> bool {
        self.step(id, seat).is_some()
    }

    /// Returns once another thread has taken its place.
    fn work(&self, id: RunnerId, seat: Seat) {
        let (inbox, mut hold_ups) = (&self.node.inbox, HoldUps::default());
        let storage = self.node.views.storage();
        loop {
            let is_asleep = |state: &mut State| !state.mailboxes[id.0].is_awake;
            self.woken[id.0].wait_while(&mut self.state.lock(), is_asleep);
            let began = clock::instant();
            let Some(mut state) = self.step(id, seat) else { return };
            let mailbox = &mut state.mailboxes[id.0];
            mailbox.is_awake = mailbox.is_behind || !mailbox.parcels.is_empty();
            mailbox.effort.count_round(clock::instant() - began);
            drop(state);
            inbox.push(Event::Wake);
            storage.apply_backlogs();
            let hold_up = hold_ups.end_round(began);
            hold_up.into_iter().for_each(|it| inbox.push(Event::Input(Input::HeldUp(it))));
        }
    }

    /// Gives the runner its parcels and a slice of turns, and posts its report. `None` if a turn took
    /// so long that this thread has been replaced.
    fn step(&self, id: RunnerId, seat: Seat) -> Option<MutexGuard<'_, State>> {
        let (parcels, slice) = self.state.lock().mailboxes[id.0].begin_step();
        // Read after the parcels are taken, so that nothing in them is timed from before it came.
        let began = clock::now();
        let mut runner = self.runners[id.0].lock();
        parcels.into_iter().for_each(|parcel| runner.handle(began, parcel));
        if let Some(first) = runner.next_turn(began) {
            drop(runner);
            // In a flood, turns get as long as it took to queue and shed the calls.
            let slice = slice.max(clock::instant() - began.instant);
            let next = |now, finished: Option<_>, goes_on: bool| {
                let mut runner = self.runners[id.0].lock();
                finished.into_iter().for_each(|turn| runner.finish_turn(now, turn));
                goes_on.then(|| runner.next_turn(now)).flatten()
            };
            self.node.turns.run_slice(&self.node, seat, first, slice, next)?;
            runner = self.runners[id.0].lock();
        }
        let now = clock::now();
        let (report, due) = (runner.flush(now), runner.wake_at());
        drop(runner);

        let mut state = self.state.lock();
        state.reports.push(report);
        let mailbox = &mut state.mailboxes[id.0];
        (mailbox.due, mailbox.is_behind) = (due, due.is_some_and(|due| due <= now.instant));
        Some(state)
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

    /// When its runner next needs a step, unless its thread is awake to see to that.
    fn wake_at(&self) -> Option<Instant> {
        let has_work = self.is_behind || !self.parcels.is_empty();
        has_work.then(Instant::default).or(self.due).filter(|_| !self.is_awake)
    }
}
