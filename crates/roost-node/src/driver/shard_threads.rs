//! The threads that step the node's [runners](roost_core::runner), and the post to and from them.
//!
//! A shard thread sets no timer. It works until its runner has nothing to do now, and then sleeps
//! until the driver wakes it, for a parcel or because the runner is due.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use roost_core::io::Input;
use roost_core::runner::{Parcel, Report, RunnerId, SharedRunner};
use roost_core::time::Instant;
use smallvec::SmallVec;

use super::hold_ups::HoldUps;
use super::{run_turns, trial};
use crate::inbox::Event;
use crate::turns::Seat;
use crate::{Handle, clock};

pub struct ShardThreads {
    node: Handle,
    runners: Vec<SharedRunner>,
    state: Mutex<State>,
    /// One for each thread.
    woken: Vec<Condvar>,
    /// For the driver.
    all_reported: Condvar,
}

struct State {
    mailboxes: Vec<Mailbox>,
    reports: Vec<Box<Report>>,
}

#[derive(Default)]
struct Mailbox {
    parcels: Vec<Parcel>,
    /// Only its thread may step the runner, and otherwise only the driver.
    is_awake: bool,
    /// It was woken in this round, and has yet to report.
    is_awaited: bool,
    due: Option<Instant>,
    /// The time that its thread's steps have taken.
    busy: Duration,
}

pub type Steps = SmallVec<[RunnerId; 4]>;

impl ShardThreads {
    pub fn start(node: &Handle, runners: Vec<SharedRunner>) -> io::Result<Arc<Self>> {
        let mailboxes = runners.iter().map(|_| Mailbox::default()).collect();
        let threads = Arc::new(Self {
            node: node.clone(),
            state: Mutex::new(State { mailboxes, reports: Vec::new() }),
            woken: runners.iter().map(|_| Condvar::new()).collect(),
            all_reported: Condvar::new(),
            runners,
        });
        for id in (0..threads.runners.len()).map(RunnerId) {
            let threads = Arc::clone(&threads);
            node.shared().turns.start_thread("shard", move |seat| threads.work(id, seat))?;
        }
        Ok(threads)
    }

    /// Wakes each thread that has work. Returns the runners that the driver should step itself.
    pub fn post(&self, now: Instant, parcels: impl Iterator<Item = (RunnerId, Parcel)>) -> Steps {
        let (mut state, mut here, mut woken) = (self.state.lock(), Steps::new(), Steps::new());
        parcels.for_each(|(id, parcel)| state.mailboxes[id.0].parcels.push(parcel));
        let mut budget = trial().steal;
        for (id, mailbox) in state.mailboxes.iter_mut().enumerate() {
            let is_due = mailbox.due.is_some_and(|due| due <= now);
            mailbox.is_awaited = false;
            if mailbox.is_awake || mailbox.parcels.is_empty() && !is_due {
                continue;
            }
            let calls = mailbox.parcels.iter().map(Parcel::calls).sum::<usize>();
            if calls < budget && mailbox.due != Some(Instant::default()) {
                budget -= if trial().steal_total { calls } else { 0 };
                here.push(RunnerId(id));
            } else {
                (mailbox.is_awake, mailbox.is_awaited) = (true, true);
                woken.push(RunnerId(id));
            }
        }
        drop(state);
        woken.into_iter().for_each(|id| _ = self.woken[id.0].notify_one());
        here
    }

    pub fn take_reports(&self, empty: &mut Vec<Box<Report>>) {
        std::mem::swap(&mut self.state.lock().reports, empty);
    }

    pub fn wait_for_reports(&self, longest: Duration) {
        let is_early = |state: &mut State| state.mailboxes.iter().any(|it| it.is_awaited);
        self.all_reported.wait_while_for(&mut self.state.lock(), is_early, longest);
    }

    /// When the first of the runners whose threads sleep is due.
    pub fn due(&self) -> Option<Instant> {
        let state = self.state.lock();
        let asleep = state.mailboxes.iter().filter(|it| !it.is_awake);
        asleep.filter_map(|it| if it.parcels.is_empty() { it.due } else { Some(Instant(0)) }).min()
    }

    /// How long the busiest thread has worked since the last call.
    pub fn take_busiest(&self) -> Duration {
        let mailboxes = &mut self.state.lock().mailboxes;
        mailboxes.iter_mut().map(|it| std::mem::take(&mut it.busy)).max().unwrap_or_default()
    }

    /// On the driver's thread. Returns false if that has been replaced.
    pub fn step_here(&self, id: RunnerId, seat: Seat) -> bool {
        let Some((report, due)) = self.step(id, seat, Duration::from_micros(200)) else {
            return false;
        };
        let mut state = self.state.lock();
        state.reports.push(report);
        state.mailboxes[id.0].due = due;
        true
    }

    fn work(&self, id: RunnerId, seat: Seat) {
        let mut hold_ups = HoldUps::default();
        loop {
            let is_asleep = |state: &mut State| !state.mailboxes[id.0].is_awake;
            self.woken[id.0].wait_while(&mut self.state.lock(), is_asleep);
            let began = clock::instant();
            let Some((report, due)) = self.step(id, seat, trial().slice) else { return };
            let (now, mut state) = (clock::instant(), self.state.lock());
            state.reports.push(report);
            let mailbox = &mut state.mailboxes[id.0];
            mailbox.is_awake = !mailbox.parcels.is_empty() || due.is_some_and(|due| due <= now);
            (mailbox.due, mailbox.is_awaited) = (due, false);
            mailbox.busy += now - began;
            let is_last = !state.mailboxes.iter().any(|it| it.is_awaited);
            drop(state);
            if is_last {
                self.all_reported.notify_one();
            }
            let inbox = &self.node.shared().inbox;
            inbox.push(Event::Wake);
            let hold_up = hold_ups.end_round(began);
            hold_up.into_iter().for_each(|it| inbox.push(Event::Input(Input::HeldUp(it))));
        }
    }

    /// Gives the runner its parcels, and about `slice` for turns. Returns its report and when it is
    /// next due, unless a turn took so long that this thread has been replaced.
    fn step(
        &self,
        id: RunnerId,
        seat: Seat,
        slice: Duration,
    ) -> Option<(Box<Report>, Option<Instant>)> {
        let parcels = {
            let mailbox = &mut self.state.lock().mailboxes[id.0];
            // In case this step never ends.
            mailbox.due = Some(Instant::default());
            std::mem::take(&mut mailbox.parcels)
        };
        let (runner, began) = (&self.runners[id.0], clock::now());
        let mut locked = runner.lock();
        parcels.into_iter().for_each(|parcel| locked.handle(began, parcel));
        if let Some(first) = locked.next_turn(began) {
            drop(locked);
            // A flood must leave as much time for turns as it takes to queue and shed.
            let slice = slice.max(clock::instant() - began.instant);
            run_turns(&self.node, seat, first, slice, |now, finished, goes_on| {
                let mut runner = runner.lock();
                finished.into_iter().for_each(|turn| runner.finish_turn(now, turn));
                goes_on.then(|| runner.next_turn(now)).flatten()
            })?;
            locked = runner.lock();
        }
        Some((locked.flush(clock::now()), locked.wake_at()))
    }
}
