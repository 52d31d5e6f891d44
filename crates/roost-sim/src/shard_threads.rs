//! The threads that step a node's [runners](roost_core::runner), and the post to and from them.
//!
//! Each is an event of its own. Under [`Hazards::late_post`](crate::Hazards) a thread stops between
//! any two calls of its runner, and its parcels and reports are late. They always keep their order.

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::HoldUp;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::runner::{Parcel, SharedRunner};
use roost_core::time::Now;
use roost_core::turn::FinishedTurn;

use crate::dice::{ms, us};
use crate::machine::{Arrival, MAX_IDLE_STEPS, TURNS_PER_STEP};
use crate::{Event, Sim, Work, trace};

/// Random stories give each node one of these many shard threads.
pub const SHARD_THREADS: [usize; 4] = [0, 1, 2, 3];

pub struct ShardThread {
    runner: SharedRunner,
    /// Each with the time from which the thread can see it.
    parcels: VecDeque<(Duration, Parcel)>,
    next: Call,
    busy_until: Duration,
    /// When its last report reaches the node.
    reported_by: Duration,
    /// The earliest [`Event::WakeShardThread`] in the queue of events.
    wake_planned: Duration,
    /// It stands still, with no lock, while its node carries on.
    is_held_up: bool,
    /// While this is set, its reports stay here.
    held_reports: Option<Vec<Arrival>>,
    idle_rounds: u32,
    /// In this round.
    parcels_taken: u64,
    handlers_took: Duration,
}

/// What a thread asks of its runner next.
enum Call {
    Handle,
    NextTurn { left: usize },
    FinishTurn { turn: Box<FinishedTurn>, left: usize },
    Flush,
}

impl ShardThread {
    pub fn new(runner: SharedRunner) -> Self {
        Self {
            runner,
            parcels: VecDeque::new(),
            next: Call::Handle,
            busy_until: Duration::ZERO,
            reported_by: Duration::ZERO,
            wake_planned: Duration::MAX,
            is_held_up: false,
            held_reports: None,
            idle_rounds: 0,
            parcels_taken: 0,
            handlers_took: Duration::ZERO,
        }
    }

    pub fn is_between_rounds(&self) -> bool {
        matches!(self.next, Call::Handle)
    }
}

impl Sim {
    /// From now on each call holds its shard thread for this long, as a dear handler would. Unlike
    /// [`CpuCosts`](crate::CpuCosts), which are charged as a round ends, the core sees that time pass.
    pub fn charge_for_handlers(&mut self, each: Duration) {
        self.handler_time = each;
    }

    /// Stops the node's shard threads, as a read of a slow store would, until it is
    /// [revived](Self::revive). It still answers its peers.
    pub fn hold_up_shard_threads(&mut self, id: NodeId) {
        self.threads(id).iter_mut().for_each(|thread| thread.is_held_up = true);
        self.fault(id, "fault: shard threads held up");
    }

    pub fn free_shard_threads(&mut self, id: NodeId) {
        self.threads(id).iter_mut().for_each(|thread| thread.is_held_up = false);
        self.plan_shard_threads(id);
    }

    /// Keeps what the node's threads report from now on in the post, until it is released.
    pub fn hold_reports(&mut self, id: NodeId) {
        self.threads(id).iter_mut().for_each(|thread| thread.held_reports = Some(Vec::new()));
    }

    pub fn release_reports(&mut self, id: NodeId) {
        let held = self.threads(id).iter_mut().filter_map(|thread| thread.held_reports.take());
        for report in Vec::from_iter(held.flatten()) {
            self.deliver_after(Duration::ZERO, id, report);
        }
    }

    pub(crate) fn has_shard_threads(&mut self, id: NodeId) -> bool {
        !self.threads(id).is_empty()
    }

    /// Takes what the node has for its runners. A thread may begin on it before the node goes on.
    /// Returns how many parcels there were.
    pub(crate) fn post_parcels(&mut self, id: NodeId) -> u64 {
        let Some(process) = self.process(id) else { return 0 };
        let parcels = Vec::from_iter(process.node.take_parcels());
        let count = parcels.len() as u64;
        for (runner, parcel) in parcels {
            let seen_at = self.now + self.time_in_post();
            self.threads(id)[runner.0].parcels.push_back((seen_at, parcel));
        }
        self.race_shard_threads(id);
        count
    }

    /// Lets some of the threads that have work get ahead of their node.
    pub(crate) fn race_shard_threads(&mut self, id: NodeId) {
        for at in 0..self.threads(id).len() {
            if self.dice.bool() {
                self.wake_shard_thread(id, at);
            }
        }
        self.plan_shard_threads(id);
    }

    pub(crate) fn on_shard_thread_due(&mut self, id: NodeId, at: usize) {
        let now = self.now;
        if let Some(thread) = self.threads(id).get_mut(at).filter(|it| it.wake_planned == now) {
            thread.wake_planned = Duration::MAX;
            self.wake_shard_thread(id, at);
            self.plan_shard_threads(id);
        }
    }

    pub(crate) fn plan_shard_threads(&mut self, id: NodeId) {
        for at in 0..self.threads(id).len() {
            let Some(due) = self.next_call_at(id, at) else { continue };
            let thread = &mut self.threads(id)[at];
            if due < thread.wake_planned {
                thread.wake_planned = due;
                self.events.plan(due, Event::WakeShardThread(id, at));
            }
        }
    }

    /// A runner is stepped only if it has asked for that, so a wrong `wake_at` shows as a stall.
    fn next_call_at(&self, id: NodeId, at: usize) -> Option<Duration> {
        let machine = &self.machines[id.0 as usize];
        let process = machine.process.as_ref().filter(|process| !process.paused)?;
        let thread = Some(&process.shard_threads[at]).filter(|thread| !thread.is_held_up)?;
        let wanted = if thread.is_between_rounds() {
            let timer = thread.runner.lock().wake_at().map(|due| machine.clock.time_of(due));
            timer.into_iter().chain(thread.parcels.front().map(|(seen_at, _)| *seen_at)).min()?
        } else {
            self.now
        };
        Some(wanted.max(thread.busy_until).max(self.now))
    }

    /// Goes on until the round ends, or the thread loses its core.
    fn wake_shard_thread(&mut self, id: NodeId, at: usize) {
        if self.next_call_at(id, at) != Some(self.now) {
            return;
        }
        trace::enter(self.now, Some(id));
        let now = self.machines[id.0 as usize].clock.read(self.now);
        loop {
            self.call_runner(id, at, now);
            let (time, thread) = (self.now, &self.threads(id)[at]);
            if thread.is_between_rounds() || thread.busy_until > time {
                return;
            }
            if self.dice.chance(self.hazards.late_post / 4.0) {
                self.threads(id)[at].busy_until = self.now + self.delay();
                return;
            }
        }
    }

    fn call_runner(&mut self, id: NodeId, at: usize, now: Now) {
        let (time, thread) = (self.now, &mut self.threads(id)[at]);
        let runner = SharedRunner::clone(&thread.runner);
        self.threads(id)[at].next = match std::mem::replace(&mut thread.next, Call::Handle) {
            Call::Handle => {
                while let Some((_, parcel)) = thread.parcels.pop_front_if(|it| it.0 <= time) {
                    runner.lock().handle(now, parcel);
                    (thread.idle_rounds, thread.parcels_taken) = (0, thread.parcels_taken + 1);
                }
                let most = self.cpu_costs.map_or(usize::MAX, |costs| costs.turns_in_slice());
                let is_cut_short = self.dice.chance(self.hazards.held_batch);
                let is_dear = !self.handler_time.is_zero();
                Call::NextTurn {
                    left: if is_cut_short || is_dear { 1 } else { most.min(TURNS_PER_STEP) },
                }
            }
            Call::NextTurn { left: 0 } => Call::Flush,
            Call::NextTurn { mut left } => match runner.lock().next_turn(now) {
                Some(turn) => {
                    thread.idle_rounds = 0;
                    let (took, thread) = (self.handler_time, &mut self.threads(id)[at]);
                    (thread.busy_until, thread.handlers_took) = (time + took, took);
                    let turn = self.run_turn(id, turn, &mut left).map(Box::new);
                    turn.map_or(Call::NextTurn { left }, |turn| Call::FinishTurn { turn, left })
                }
                None => Call::Flush,
            },
            Call::FinishTurn { turn, left } => {
                runner.lock().finish_turn(now, *turn);
                Call::NextTurn { left }
            }
            Call::Flush => {
                self.end_round(id, at, now);
                Call::Handle
            }
        };
    }

    fn end_round(&mut self, id: NodeId, at: usize, now: Now) {
        let thread = &mut self.threads(id)[at];
        let mut runner = thread.runner.lock();
        let report = runner.flush(now);
        let is_idle = !report.has_outputs() && runner.wake_at().is_some_and(|it| it <= now.instant);
        drop(runner);
        // The node may have taken a shard back, which a parcel will say.
        thread.idle_rounds =
            if is_idle && thread.parcels.is_empty() { thread.idle_rounds + 1 } else { 0 };
        assert!(thread.idle_rounds < MAX_IDLE_STEPS, "a shard thread of node {id} spins");
        let hand_offs = std::mem::take(&mut thread.parcels_taken) + 1;
        let work = Work { hand_offs, ..Work::of_turns(report.counters()) };
        let ends = self.now + self.charge_thread(id, at, work);
        let (arrives, life) = (ends + self.time_in_post(), self.machines[id.0 as usize].life);
        let thread = &mut self.threads(id)[at];
        (thread.busy_until, thread.reported_by) = (ends, thread.reported_by.max(arrives));
        if let Some(held) = &mut thread.held_reports {
            return held.push(Arrival::Report(Box::new(report)));
        }
        let (arrives, arrival) = (thread.reported_by, Arrival::Report(Box::new(report)));
        self.events.plan(arrives, Event::Arrive { to: id, life: Some(life), arrival });
    }

    /// Returns how long the round takes.
    fn charge_thread(&mut self, id: NodeId, at: usize, work: Work) -> Duration {
        self.work += work;
        let Some(costs) = self.cpu_costs else { return us(self.dice.u64(5..50)) };
        let took = costs.of_thread(&work);
        let handlers_took = std::mem::take(&mut self.threads(id)[at].handlers_took);
        self.process(id).expect("it is running").meter.count_round(at, took + handlers_took);
        if let Some(hold_up) = HoldUp::of(took, Duration::ZERO) {
            self.deliver_after(took, id, Input::HeldUp(hold_up).into());
        }
        took
    }

    pub(crate) fn time_in_post(&mut self) -> Duration {
        match self.dice.chance(self.hazards.late_post) {
            true => self.delay(),
            false => us(self.dice.u64(..2) * self.dice.u64(..30)),
        }
    }

    /// Mostly what a wait for a core takes, and now and then longer than a lease.
    fn delay(&mut self) -> Duration {
        self.tally.note("fault: late shard thread");
        let longest = if self.dice.chance(0.02) { ms(2500) } else { ms(8) };
        self.dice.span(us(20)..longest)
    }

    fn threads(&mut self, id: NodeId) -> &mut [ShardThread] {
        self.process(id).map_or(&mut [], |process| &mut process.shard_threads)
    }
}
