//! One machine, and the driver of the node on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_core::cadence::Cadence;
use roost_core::cluster::{ClusterMap, NodeState};
use roost_core::codec::MAX_FRAME_BYTES;
use roost_core::ids::{ClusterId, Incarnation, NodeId, ObjectKey};
use roost_core::io::{Agreement, ClientId, Input, Lifespans, Output, PeerMessage};
use roost_core::proof::VersionProof;
use roost_core::runner::Report;
use roost_core::snapshot::{KeeperJob, KeeperReport, LentRead, LocalReader};
use roost_core::storage::{Disk, DiskTask, MemoryDisk, SyncMark};
use roost_core::time::{Instant, Now};
use roost_core::turn::{FinishedTurn, Handler, Turn};
use roost_core::watch::{WatchInput, Watches};
use roost_core::{HoldUp, Node, Start, codec};
use roost_sdk::runtime::Classes;

use crate::clock::Clock;
use crate::cpu::{CpuCosts, Meter, Work, slices_lost};
use crate::dice::{ms, us};
use crate::flaws::{Build, Flaw};
use crate::reboots::Boot;
use crate::shard_threads::ShardThread;
use crate::{Event, Sim, trace};

/// A real driver flushes after a bounded number of turns too.
pub const TURNS_PER_STEP: usize = 64;

/// A node that asks this often in a row to be woken at once, and does nothing, would burn a core.
/// They mostly take far less time than a heartbeat, which begins the count again.
pub const MAX_IDLE_STEPS: u32 = 300;

/// A loop that multiplies messages would fill the memory before any other check failed. A follower
/// that catches up may be sent a third of this.
const MAX_PACKET_BYTES: usize = 64 << 20;

pub struct Machine {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    pub disk_hung: bool,
    /// How long each write takes, if the disk is slow.
    pub slow_disk: Option<Duration>,
    /// Its driver waits for a processor this many times as long as it runs.
    pub starvation: u32,
    /// The share that its host withholds, of the time for which its driver wants to run.
    pub withheld: f64,
    pub clock: Clock,
    /// `None` while it is off.
    pub boot: Option<Boot>,
    /// Kept outside the disk, so it outlives it.
    pub map: Arc<ClusterMap>,
    /// It cannot save a newer one, and goes on with `map`.
    pub keeps_old_map: bool,
    pub joining: roost_core::shard::Joining,
    /// Counts starts, so that nothing meant for one process reaches the next.
    pub life: u32,
    /// While there is no process, whether the machine is on and refuses connections.
    pub refuses: bool,
    /// Sent by it or to it.
    pub packets: u64,
    /// Of the build that it last started with, if a test installed that.
    lifespans: Option<Lifespans>,
    pub deploy: crate::deploys::Loaded,
}

pub struct Process {
    pub node: Node,
    pub shard_threads: Vec<ShardThread>,
    /// It has yet to run.
    pub keeper_job: Option<KeeperJob>,
    pub keeper_is_held_up: bool,
    /// They have a thread of their own, so their work takes the node no time.
    pub watches: Watches,
    /// What waits for that thread, while it is held up.
    pub held_watch_mail: Option<Vec<WatchInput>>,
    /// The last that the thread has given of each object.
    pub copy_proofs: BTreeMap<ObjectKey, VersionProof>,
    /// The build that it started with.
    pub classes: Arc<dyn Classes>,
    pub reader: LocalReader<ClientId>,
    /// The earliest [`Event::WakeReader`] in the queue of events.
    pub reader_wake_planned: Duration,
    pub reader_busy_until: Duration,
    pub flaw: Option<Flaw>,
    pub paused: bool,
    /// No clock has shown it a pause, so it may be wrong about its leases and the time.
    pub missed_a_pause: bool,
    /// Steps left until it dies in the middle of one.
    pub doomed_in: Option<u32>,
    /// Disk tasks in flight, each with the time from which it may finish.
    pub writing: Vec<(Duration, DiskTask)>,
    pub inbox: VecDeque<Arrival>,
    /// Whatever arrives before this joins the next batch.
    busy_until: Duration,
    /// What the step that lasts until then has yet to hand over.
    unsent: Vec<Output>,
    /// The earliest [`Event::Wake`] in the queue of events.
    wake_planned: Duration,
    cadence: Cadence,
    /// It has left a batch open.
    owes_flush: bool,
    idle_steps: u32,
    pub meter: Meter,
}

pub enum Arrival {
    Input(Box<Input>),
    /// A real link sends a new map ahead of its messages, though they may be handled before it is saved.
    Packet {
        from: NodeId,
        map: Arc<ClusterMap>,
        bytes: Bytes,
    },
    SlowTurn(Box<FinishedTurn>),
    Report(Box<Report>),
    Keeper(Box<KeeperReport>),
    /// For the reader.
    Read(Box<LentRead>),
    /// From the reader.
    EndedRead(Box<LentRead>),
    Watch(Box<WatchInput>),
}

impl Arrival {
    fn is_heard_in_a_rest(&self) -> bool {
        match self {
            Self::Input(input) => matches!(**input, Input::Disk(_)),
            other => matches!(other, Self::Packet { .. }),
        }
    }
}

impl From<Input> for Arrival {
    fn from(input: Input) -> Self {
        Self::Input(Box::new(input))
    }
}

impl Process {
    /// The turns that the reports in the inbox tell of, and the writes among them.
    fn reported_turns(&self) -> (u64, u64) {
        self.inbox.iter().fold((0, 0), |(turns, writes), arrival| match arrival {
            Arrival::Report(it) => (turns + it.counters().turns, writes + it.counters().writes),
            _ => (turns, writes),
        })
    }

    /// Hands the node all that has arrived, and says whether anything had.
    fn take_in(&mut self, now: Now, work: &mut Work) -> bool {
        let had_input = !self.inbox.is_empty();
        for arrival in self.inbox.drain(..) {
            match arrival {
                Arrival::Input(input) => self.node.handle(now, *input),
                Arrival::Report(report) => {
                    work.hand_offs += 1;
                    self.node.on_report(now, *report);
                }
                Arrival::Keeper(report) => {
                    work.hand_offs += 2;
                    self.node.on_keeper_report(now, *report);
                }
                Arrival::Read(_) => unreachable!("the reader takes it first"),
                Arrival::EndedRead(read) => self.node.on_lent_read(now, *read),
                Arrival::SlowTurn(turn) => self.node.finish_turn(now, *turn),
                Arrival::Watch(input) => self.watches.handle(now.instant, &*self.classes, *input),
                Arrival::Packet { from, bytes, .. } => {
                    let messages: Vec<PeerMessage> = codec::decode(&bytes).expect("as encoded");
                    for message in messages {
                        tracing::trace!("from n{from}: {message:?}");
                        work.count_rows(&message);
                        self.node.handle(now, Input::Peer(from, message));
                    }
                }
            }
        }
        had_input
    }
}

impl Machine {
    pub fn new(map: Arc<ClusterMap>, disk: MemoryDisk) -> Self {
        let clock = Clock::default();
        Self {
            process: None,
            disk,
            disk_hung: false,
            slow_disk: None,
            starvation: 0,
            withheld: 0.0,
            clock,
            boot: None,
            map,
            keeps_old_map: false,
            joining: Default::default(),
            life: 0,
            refuses: false,
            packets: 0,
            lifespans: None,
            deploy: Default::default(),
        }
    }
}

impl Sim {
    /// Sets the build that nodes run from their next start on.
    pub fn install(&mut self, app: roost_sdk::App) {
        self.lifespans = Some(Lifespans::of(app.classes()));
        self.classes = Arc::new(app);
    }

    /// Until the nodes restart, a chain of this many timers counts as a runaway.
    pub fn limit_chains(&mut self, turns: u32) {
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        processes.for_each(|process| *process.node.knobs().longest_chain = turns);
    }

    /// From now on a node's work takes it this long.
    pub fn charge_for_cpu(&mut self, costs: CpuCosts) {
        self.cpu_costs = Some(costs);
    }

    /// What all nodes have done since this was last called.
    pub fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }

    /// Starts a node that is down. A damaged disk is set aside for an empty one.
    pub fn start(&mut self, id: NodeId) {
        trace::enter(self.now, Some(id));
        tracing::debug!("starts");
        let machine = &mut self.machines[id.0 as usize];
        assert!(machine.process.is_none(), "node {id} is already running");
        machine.life += 1;
        let booted_at = Instant(self.dice.u64(..1 << 40) * self.dice.u64(..2));
        if machine.boot.is_none() {
            machine.clock.reset(self.now, booted_at);
        }
        let setting = machine.boot.get_or_insert_default().setting;
        let drawn = Incarnation(self.dice.u128(..));
        let classes = machine.deploy.beside(&self.classes);
        let start = |machine: &mut Machine| {
            let disk = Disk { checkpoint_bytes: self.checkpoint_bytes, ..machine.disk.open() };
            let mark = &mut machine.boot.as_mut().expect("it is on").mark;
            mark.take_if(|it| !it.holds_for(&disk, &machine.map));
            Node::start(Start {
                cluster: ClusterId(self.seed.0),
                me: id,
                incarnation: SyncMark::next_incarnation(*mark, drawn),
                map: machine.map.clone(),
                classes: classes.clone(),
                disk,
                now: machine.clock.read(self.now),
            })
        };
        let mut node = start(machine).unwrap_or_else(|damage| {
            assert!(self.invariants.doubts(id), "a crash alone damaged the disk: {damage}");
            self.tally.note("damaged disks noticed");
            machine.disk = MemoryDisk::default();
            start(machine).expect("an empty disk is not damaged")
        });
        setting.into_iter().for_each(|setting| node.carry_on_time(setting));
        let runners = node.take_runners(self.shard_threads);
        if !runners.is_empty() {
            node.lend_keeper();
        }
        self.time_errors.on_start(id, &node.context().clock);
        machine.process = Some(Process {
            reader: LocalReader::new(0, node.snapshots().views().clone()),
            node,
            shard_threads: runners.into_iter().map(ShardThread::new).collect(),
            keeper_job: None,
            keeper_is_held_up: false,
            watches: Watches::default(),
            held_watch_mail: None,
            copy_proofs: BTreeMap::new(),
            classes,
            reader_wake_planned: Duration::MAX,
            reader_busy_until: self.now,
            flaw: None,
            paused: false,
            missed_a_pause: false,
            doomed_in: None,
            writing: Vec::new(),
            inbox: VecDeque::new(),
            busy_until: self.now,
            unsent: Vec::new(),
            wake_planned: Duration::MAX,
            cadence: Cadence::new(self.shard_threads),
            owes_flush: false,
            idle_steps: 0,
            meter: Meter::new(self.shard_threads),
        });
        if std::mem::replace(&mut machine.lifespans, self.lifespans.clone()) != self.lifespans {
            self.lifespans_set = self.true_time();
        }
        self.announce_deploy();
        self.plan_wake(id);
    }

    /// Until the nodes agree on a class's span, a shard lets only what it has written itself expire.
    pub(crate) fn agree_on_lifespan(&mut self, class: &str) {
        self.lifespans = Some(Lifespans::of(self.classes.class(class).into_iter()));
        self.machines.iter_mut().for_each(|it| it.lifespans.clone_from(&self.lifespans));
        self.announce_deploy();
    }

    /// Tells the nodes if all have the same spans, which real ones learn from the ledger.
    fn announce_deploy(&mut self) {
        let Some(spans) = self.lifespans.clone() else {
            return;
        };
        let nodes =
            Vec::from_iter(self.nodes().filter(|&it| self.map.node(it).state != NodeState::Gone));
        if nodes.iter().all(|it| self.machines[it.0 as usize].lifespans == self.lifespans) {
            let agreement = Agreement { spans, at: self.lifespans_set };
            for id in nodes {
                self.deliver_after(Duration::ZERO, id, Input::Deployed(agreement.clone()).into());
            }
        }
    }

    pub(crate) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.machines[id.0 as usize].process.as_mut()
    }

    /// Hands something to the node's present process after `delay`.
    pub(crate) fn deliver_after(&mut self, delay: Duration, id: NodeId, arrival: Arrival) {
        let life = Some(self.machines[id.0 as usize].life);
        self.events.plan(self.now + delay, Event::Arrive { to: id, life, arrival });
    }

    pub(crate) fn on_wake(&mut self, id: NodeId) {
        let now = self.now;
        if let Some(process) = self.process(id).filter(|process| process.wake_planned == now) {
            process.wake_planned = Duration::MAX;
            self.wake(id);
        }
    }

    /// Steps the node only if it has asked for that, so a wrong `wake_at` shows as a stall.
    pub(crate) fn wake(&mut self, id: NodeId) {
        if self.is_due(id) {
            let unsent = std::mem::take(&mut self.process(id).expect("it is due").unsent);
            self.act_on(id, unsent);
        }
        if self.is_due(id) {
            self.step(id);
        }
        self.plan_wake(id);
    }

    /// As a real driver, it sees a pause only from when a timer was due.
    pub(crate) fn count_pause(&mut self, id: NodeId) {
        let Machine { clock, process, .. } = &mut self.machines[id.0 as usize];
        if let Some(process) = process.as_mut().filter(|it| it.paused) {
            let due = clock.time_of(process.node.wake_at()).max(process.busy_until);
            process.meter.on_resumed(self.now.saturating_sub(due));
        }
    }

    fn is_due(&self, id: NodeId) -> bool {
        self.next_step(id).is_some_and(|at| at <= self.now)
    }

    fn next_step(&self, id: NodeId) -> Option<Duration> {
        let machine = &self.machines[id.0 as usize];
        let process = machine.process.as_ref().filter(|process| !process.paused)?;
        let rested = machine.clock.time_of(process.cadence.rests_until());
        let is_heard = |it: &Arrival| process.cadence.listens_in_rests() || it.is_heard_in_a_rest();
        let wanted =
            match (process.unsent.is_empty(), process.inbox.is_empty() && !process.owes_flush) {
                (false, _) => self.now,
                (true, false) if process.inbox.iter().any(is_heard) => self.now,
                (true, false) => rested,
                (true, true) => machine.clock.time_of(process.node.wake_at()).max(rested),
            };
        Some(wanted.max(process.busy_until).max(self.now))
    }

    fn plan_wake(&mut self, id: NodeId) {
        let Some(at) = self.next_step(id) else { return };
        if let Some(process) = self.process(id).filter(|process| at < process.wake_planned) {
            process.wake_planned = at;
            self.events.plan(at, Event::Wake(id));
        }
    }

    fn step(&mut self, id: NodeId) {
        trace::enter(self.now, Some(id));
        let now = self.machines[id.0 as usize].clock.read(self.now);
        let Some(process) = self.process(id) else { return };
        let packets = process.inbox.iter().filter(|it| matches!(it, Arrival::Packet { .. }));
        let mut work =
            Work { wake_ups: 1, packets_received: packets.count() as u64, ..Work::default() };
        let counters = &process.node.context().counters;
        let (writes_before, turns_before) = (counters.writes, counters.turns);
        let (turns_elsewhere, writes_elsewhere) = process.reported_turns();
        let had_input = process.take_in(now, &mut work);
        let mut outputs = Vec::new();
        process.cadence.follow_sync(&process.node);
        let is_resting = now.instant < process.cadence.rests_until();
        if is_resting {
            process.node.rest(&mut outputs);
        } else if had_input && process.cadence.answers_early() {
            process.node.start_sync_and_answer(&mut outputs);
        }
        work.hand_offs += self.post_parcels(id);
        let worked = !is_resting && self.run_turns(id, now, &work) || had_input;

        let Some(process) = &mut self.machines[id.0 as usize].process else { return };
        if self.hazards.fickle_promise == 0.0 {
            process.node.knobs().force_promises(None);
        } else if self.dice.chance(self.hazards.fickle_promise) {
            // Those beyond either end are the shortest and the longest.
            process.node.knobs().force_promises(Some(ms(self.dice.u64(..1200))));
        }
        let is_held = self.dice.chance(self.hazards.held_batch);
        process.owes_flush = is_resting || is_held && self.dice.bool();
        if !is_resting {
            if process.owes_flush {
                process.node.flush_answers(now, &mut outputs);
            } else {
                process.node.flush(now, &mut outputs);
                process.cadence.on_batch(process.node.context(), now.instant, &outputs);
            }
            work.hand_offs += self.post_parcels(id);
            self.post_keeper_job(id);
        }
        let Machine { starvation, withheld, .. } = self.machines[id.0 as usize];
        let process = self.machines[id.0 as usize].process.as_mut().expect("it is running");
        process.cadence.follow_sync(&process.node);
        let longest_us = if is_held { 2000 } else { 100 };
        work.writes = process.node.context().counters.writes - writes_before - writes_elsewhere;
        let turns = process.node.context().counters.turns - turns_before;
        work.reads = (turns - turns_elsewhere).saturating_sub(work.writes);
        work.count(&outputs);
        self.work += work;
        let round = self.cpu_costs.map(|costs| {
            let worked = costs.of_thread(&work);
            HoldUp {
                worked,
                stalled: worked * starvation + slices_lost(&mut self.dice, withheld, worked),
            }
        });
        let took = round.map(|it| it.worked + it.stalled);
        process.busy_until = self.now + took.unwrap_or_else(|| us(self.dice.u64(10..longest_us)));
        let calls = work.requests + turns;
        let load = round.and_then(|it| process.meter.on_round(process.busy_until, it, calls));
        process.inbox.extend(load.map(|load| Input::Load(load).into()));
        let hold_up = round.and_then(|it| HoldUp::of(it.worked, it.stalled));
        process.inbox.extend(hold_up.map(|it| Input::HeldUp(it).into()));
        let idle = !worked && outputs.is_empty() && process.node.wake_at() <= now.instant;
        let has_flushed = u32::from(!process.owes_flush);
        process.idle_steps = if idle { process.idle_steps + has_flushed } else { 0 };
        assert!(process.idle_steps < MAX_IDLE_STEPS, "node {id} spins");
        let is_doomed = process.doomed_in == Some(0);
        process.doomed_in = process.doomed_in.map(|steps| steps.saturating_sub(1));
        let lent = Vec::from_iter(process.node.take_lent_reads());
        (self.steps, self.last_stepped) = (self.steps + 1, id);
        let (setting, is_checked) =
            (process.node.context().clock.setting(), !process.missed_a_pause);
        self.machines[id.0 as usize].boot.as_mut().expect("it is on").save(setting);
        if is_checked {
            self.assert_leases_of(id);
            self.assert_time_of(id);
        }

        for read in lent {
            self.deliver_after(took.unwrap_or_default() + us(20), id, Arrival::Read(read));
        }
        if is_doomed {
            outputs.retain(|_| self.dice.bool());
            self.act_on(id, outputs);
            self.tally.note("fault: crash in mid-step");
            self.crash(id);
        } else if took.is_some() {
            self.process(id).expect("it has just stepped").unsent = outputs;
        } else {
            self.act_on(id, outputs);
        }
    }

    /// Says whether there were any.
    fn run_turns(&mut self, id: NodeId, now: Now, intake: &Work) -> bool {
        let most =
            self.cpu_costs.map_or(TURNS_PER_STEP, |it| it.turns_after(intake).min(TURNS_PER_STEP));
        let limit = if self.dice.chance(self.hazards.held_batch) { 1 } else { most };
        let mut left = limit;
        while left > 0
            && let Some(turn) = self.process(id).and_then(|it| it.node.next_turn(now))
        {
            if let Some(turn) = self.run_turn(id, turn, &mut left) {
                self.process(id).expect("it is running").node.finish_turn(now, turn);
            }
        }
        left < limit
    }

    /// Runs as many of its calls as are `left`. One that is slow is given to the node later, and not returned.
    pub(crate) fn run_turn(
        &mut self,
        id: NodeId,
        mut turn: Turn,
        left: &mut usize,
    ) -> Option<FinishedTurn> {
        loop {
            *left -= 1;
            let mut takes = self.slow_methods.get(&turn.call().method).copied();
            if self.dice.chance(self.hazards.slow_turn) {
                self.tally.note("fault: slow turn");
                takes = Some(self.dice.span(us(100)..ms(2500)));
            }
            let others = takes.and_then(|_| turn.cut_run());
            let process = self.machines[id.0 as usize].process.as_ref().expect("it is running");
            let build = &Build { classes: &*process.classes, flaw: process.flaw };
            let finished = if self.blocked_methods.get(&id) == Some(&&*turn.call().method) {
                turn.split().0.block("it is blocked".into())
            } else if turn.is_run() {
                let result = Handler::run(&turn, build).into();
                if turn.end_call(result, Duration::ZERO) && *left > 0 {
                    self.tally.note("call in a run");
                    continue;
                }
                turn.stop_run()
            } else {
                turn.run(build)
            };
            let Some(span) = takes else { return Some(finished) };
            self.deliver_after(span, id, Arrival::SlowTurn(Box::new(finished)));
            return others;
        }
    }

    fn act_on(&mut self, id: NodeId, outputs: Vec<Output>) {
        let (mut messages, mut for_watches) = (Vec::new(), Vec::new());
        for output in outputs {
            match output {
                Output::Respond(poll, response) if poll.is_poll() => {
                    for_watches.push(WatchInput::Polled(poll, response.into()));
                }
                Output::Served(served) => for_watches.push(WatchInput::Served(served)),
                Output::Respond(client, response) => self.on_response(client, response),
                Output::Broadcast(batch) => self.broadcasts.push((id, *batch)),
                Output::Send(to, message) => messages.push((to, message)),
                Output::Disk(task) => self.start_writing(id, task),
                Output::RunEffect(run) => self.run_effect(id, run),
            }
        }
        messages.sort_by_key(|(to, message)| (*to, message.priority()));
        for batch in messages.chunk_by(|a, b| a.0 == b.0) {
            let packet: Vec<_> = batch.iter().map(|(_, message)| message).collect();
            let bytes = codec::encode(&packet);
            assert!(bytes.len() <= MAX_PACKET_BYTES, "node {id} floods node {}", batch[0].0);
            let fits = |message| codec::encoded_len(message) <= MAX_FRAME_BYTES;
            assert!(
                bytes.len() <= MAX_FRAME_BYTES || packet.iter().all(fits),
                "node {id} sends a message that no link would carry"
            );
            self.send(id, batch[0].0, bytes);
        }
        self.step_watches(id, for_watches);
    }

    fn start_writing(&mut self, id: NodeId, task: DiskTask) {
        let latency = if let Some(latency) = self.machines[id.0 as usize].slow_disk {
            latency
        } else if self.dice.chance(self.hazards.slow_write) {
            self.tally.note("fault: slow disk write");
            self.dice.span(ms(2)..ms(600))
        } else if matches!(task, DiskTask::Append(..) | DiskTask::Read(_)) {
            us(self.dice.u64(100..600))
        } else {
            self.dice.span(ms(1)..ms(60))
        };
        let done = self.now + latency;
        self.process(id).expect("it has just stepped").writing.push((done, task));
        self.events.plan(done, Event::Written(id));
    }

    pub(crate) fn finish_writing(&mut self, id: NodeId) {
        let machine = &mut self.machines[id.0 as usize];
        let Some(process) = machine.process.as_mut().filter(|_| !machine.disk_hung) else { return };
        for (_, task) in process.writing.extract_if(.., |(done, _)| *done <= self.now) {
            if let (DiskTask::Append(append), Some(boot)) = (&task, &mut machine.boot) {
                boot.mark = Some(SyncMark::of(process.node.context().incarnation.streak(), append));
            }
            let event = machine.disk.finish(task);
            process.inbox.extend(event.map(|event| Input::Disk(event).into()));
        }
        self.wake(id);
    }
}
