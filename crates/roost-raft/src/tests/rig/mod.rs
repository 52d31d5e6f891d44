//! A cluster of bare shards on a hand-driven clock, network and disks.
//!
//! It writes numbered rows to [`SHARD`], and checks after every step that no leaseholder lacks a
//! write that was acknowledged.

mod inspect;
mod network;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use roost_storage::{Checkpoint, DiskTask, MemoryDisk};
use roost_types::Context;
use roost_types::cluster::{ClusterMap, Topology, TopologySite};
use roost_types::ids::{Incarnation, LogIndex, NodeId, ShardId};
use roost_types::time::{Instant, Now, Timestamp};
use roost_types::wire::raft::ShardMessage;

use crate::{Shards, Status, founding_preamble, waiver_for};

/// Anchored at node 0, and founded by the first node of each of the first five sites.
pub const SHARD: ShardId = ShardId(0);

const SYNC_TIME: Duration = Duration::from_micros(300);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Process {
    pub cx: Context,
    pub shards: Shards,
    started: Instant,
    /// Writes that wait for their entry to commit, and when each was made.
    pending: VecDeque<(LogIndex, u64, Instant)>,
}

#[derive(Default)]
pub struct Machine {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    tasks: VecDeque<(Instant, DiskTask)>,
    pub is_disk_hung: bool,
    pub are_checkpoints_hung: bool,
    /// The one that this has kept from the disk.
    pub held_checkpoint: Option<Checkpoint>,
    pub are_reads_hung: bool,
    pub is_paused: bool,
    /// How much slower than true time its clock runs, in percent.
    pub slowness: u64,
}

pub struct Rig {
    pub now: Instant,
    pub random: Rng,
    pub map: Arc<ClusterMap>,
    pub machines: Vec<Machine>,
    /// Nothing passes from the first of a pair to the second.
    pub cuts: BTreeSet<(u32, u32)>,
    /// These take 100 ms longer.
    pub slow: BTreeSet<(u32, u32)>,
    /// The share of messages that is lost, that is repeated, and that is held up.
    pub mishaps: f32,
    /// The mean of an exponential delay on every message.
    pub jitter: Duration,
    in_flight: BTreeMap<(Instant, u64), (NodeId, NodeId, ShardMessage)>,
    pub messages: u64,
    pub syncs: u64,
    pub row_bytes: usize,
    writes: u64,
    pub acknowledged: Vec<u64>,
    pub latencies: Vec<Duration>,
}

impl Rig {
    /// Sites in a row, the next 0.3 ms further than the last, with every shard serving.
    pub fn serving(sites: usize, nodes_per_site: u16, seed: u64) -> Self {
        let site = |n| TopologySite { name: format!("s{n}"), lat: 0.0, lon: 0.0 };
        let rtt = |a: usize, b| if a == b { 0.0 } else { 1.0 + 0.3 * a.abs_diff(b) as f64 };
        let topology = Topology {
            sites: (0..sites).map(site).collect(),
            rtt_ms: (0..sites).map(|a| (0..sites).map(|b| rtt(a, b)).collect()).collect(),
        };
        let mut rig = Self {
            now: Instant::default(),
            random: Rng::with_seed(seed),
            map: Arc::new(ClusterMap::found(&topology, nodes_per_site)),
            machines: Vec::new(),
            cuts: BTreeSet::new(),
            slow: BTreeSet::new(),
            mishaps: 0.0,
            jitter: Duration::ZERO,
            in_flight: BTreeMap::new(),
            messages: 0,
            syncs: 0,
            row_bytes: 8,
            writes: 0,
            acknowledged: Vec::new(),
            latencies: Vec::new(),
        };
        rig.add_machines();
        rig.run_until(ms(2000), Self::is_well);
        rig
    }

    /// Starts every node of the map that has never run.
    pub fn add_machines(&mut self) {
        for node in self.machines.len()..self.map.nodes.len() {
            let disk = MemoryDisk::founded(founding_preamble());
            self.machines.push(Machine { disk, ..Machine::default() });
            self.start(node as u32);
        }
    }

    pub fn nodes(&self) -> std::ops::Range<u32> {
        0..self.machines.len() as u32
    }

    pub fn machine(&mut self, node: u32) -> &mut Machine {
        &mut self.machines[node as usize]
    }

    pub fn process(&self, node: u32) -> Option<&Process> {
        self.machines[node as usize].process.as_ref()
    }

    pub fn start(&mut self, node: u32) {
        let incarnation = Incarnation(self.random.u128(..));
        let (map, classes) = (self.map.clone(), Arc::new(roost_sdk::App::new()));
        let now = Now { instant: Instant::default(), wall: Timestamp(self.now.0 / 1_000_000) };
        let mut cx = Context::new(NodeId(node), incarnation, now, map, classes);
        // Its wall clocks are always right, and it has no operator.
        cx.clock.trust_own_clock();
        let shards = Shards::open(&mut cx, self.machine(node).disk.open()).expect("no damage");
        let process = Process { cx, shards, started: self.now, pending: VecDeque::new() };
        assert!(self.machine(node).process.replace(process).is_none());
    }

    /// Cuts the node's power.
    pub fn crash(&mut self, node: u32) {
        let machine = &mut self.machines[node as usize];
        (machine.process, machine.is_paused, machine.is_disk_hung) = (None, false, false);
        for (_, task) in machine.tasks.drain(..) {
            machine.disk.tear(task, &mut self.random);
        }
    }

    /// After a power cut everywhere.
    pub fn restart_all(&mut self) {
        self.nodes().for_each(|node| self.crash(node));
        self.nodes().for_each(|node| self.start(node));
    }

    pub fn restart_with(&mut self, node: u32, disk: MemoryDisk) {
        self.crash(node);
        self.machine(node).disk = disk;
        self.start(node);
    }

    pub fn isolate(&mut self, node: u32) {
        self.cuts.extend(self.nodes().flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap)) {
        change(Arc::make_mut(&mut self.map));
        for node in self.nodes() {
            let map = self.map.clone();
            self.drive(node, |Process { cx, shards, .. }| {
                cx.map = map;
                shards.on_map(cx);
            });
        }
    }

    pub fn fence(&mut self, node: u32) {
        self.change_map_after_survey(|map, _| map.fence(NodeId(node)));
    }

    /// Lets the shards that wait for these nodes recover without them.
    pub fn waive(&mut self, nodes: &[u32]) {
        let away = Vec::from_iter(nodes.iter().map(|&node| self.machine(node).process.take()));
        let without = Vec::from_iter(nodes.iter().copied().map(NodeId));
        self.change_map_after_survey(|map, reports| {
            let answers = reports.iter().map(|(node, status)| (*node, status));
            map.add_waiver(waiver_for(map, &without, answers).expect("a shard waits for them"));
        });
        // Those that run hear of it only with the next change of the map.
        nodes.iter().zip(away).for_each(|(&node, process)| self.machine(node).process = process);
    }

    /// As the commands do it, with the latest commit of each shard that any running node knows.
    fn change_map_after_survey(&mut self, change: impl Fn(&mut ClusterMap, &[(NodeId, Status)])) {
        let running = self.nodes().filter_map(|node| self.process(node));
        let reports = Vec::from_iter(running.map(|process| (process.cx.me, process.status())));
        self.change_map(|map| {
            for status in reports.iter().flat_map(|(_, report)| &report.shards) {
                map.raise_landmarks(&[(status.shard, (status.commit_term, status.commit))].into());
            }
            change(map, &reports);
        });
    }

    /// Starts a node that has not heard all that the others have.
    pub fn start_with_map(&mut self, node: u32, map: &Arc<ClusterMap>) {
        let latest = std::mem::replace(&mut self.map, map.clone());
        self.start(node);
        self.map = latest;
    }

    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        self.step_until(limit, |rig| rig.run_for(ms(5)), is_done);
    }

    /// As [`Self::run_until`], to catch a state that lasts less than a round trip.
    #[track_caller]
    pub fn creep_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        self.step_until(limit, |rig| rig.run_for(ms(1) / 10), is_done);
    }

    #[track_caller]
    fn step_until(
        &mut self,
        limit: Duration,
        step: fn(&mut Self),
        is_done: impl Fn(&Self) -> bool,
    ) {
        let deadline = self.now + limit;
        while !is_done(self) {
            assert!(self.now < deadline, "not done within {limit:?}:\n{}", self.describe());
            step(self);
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let arrival = self.in_flight.keys().next().map(|&(at, _)| at);
            let wakes = self.nodes().filter_map(|node| self.wake_at(node));
            // Time always moves, as it would for a driver that is told to wake in the past.
            self.now = wakes
                .chain(arrival)
                .fold(end, Instant::min)
                .max(self.now + Duration::from_micros(10));
            self.deliver();
            for node in self.nodes() {
                if self.wake_at(node).is_some_and(|at| at <= self.now) {
                    self.wake(node);
                }
            }
        }
    }

    fn clock(&self, node: u32) -> Instant {
        let machine = &self.machines[node as usize];
        let started = machine.process.as_ref().map_or(self.now, |process| process.started);
        Instant((self.now.0 - started.0) * (100 - machine.slowness) / 100)
    }

    fn wake_at(&self, node: u32) -> Option<Instant> {
        let machine = &self.machines[node as usize];
        let process = machine.process.as_ref().filter(|_| !machine.is_paused)?;
        let timer =
            process.started.0 + (process.shards.wake_at().0 * 100).div_ceil(100 - machine.slowness);
        let task = machine.tasks.front().filter(|_| !machine.is_disk_hung);
        Some(task.map_or(Instant(timer), |&(done, _)| done.min(Instant(timer))))
    }

    fn wake(&mut self, node: u32) {
        let (now, machine) = (self.now, self.machine(node));
        let task = machine.tasks.pop_front_if(|(done, _)| *done <= now && !machine.is_disk_hung);
        let event = task.and_then(|(_, task)| machine.disk.finish(task));
        self.drive(node, |it| {
            event.into_iter().for_each(|event| it.shards.on_disk(&mut it.cx, event))
        });
    }

    /// Runs one batch on the node, if it is running.
    pub fn drive(&mut self, node: u32, input: impl FnOnce(&mut Process)) {
        let clock = self.clock(node);
        let Some(mut process) = self.machine(node).process.take() else { return };
        // It is right at a start, and then runs with the monotonic clock, so it shows no pause.
        let wall = Timestamp((process.started.0 + clock.0) / 1_000_000);
        process.cx.advance(Now { instant: clock, wall });
        input(&mut process);
        process.shards.tick(&mut process.cx);
        process.shards.plan_flush(&process.cx);
        process.shards.flush(&mut process.cx);
        process.shards.validate();
        self.acknowledge(&mut process);
        for (to, message) in std::mem::take(process.shards.outputs()).messages {
            self.send(node, to.0, message);
        }
        for task in process.shards.storage_mut().drain_tasks() {
            let is_hung = match task {
                DiskTask::Checkpoint(_) => self.machine(node).are_checkpoints_hung,
                DiskTask::Read(_) => self.machine(node).are_reads_hung,
                _ => false,
            };
            if !is_hung {
                self.syncs += u64::from(matches!(task, DiskTask::Append(_)));
                self.machines[node as usize].tasks.push_back((self.now + SYNC_TIME, task));
            } else if let DiskTask::Checkpoint(checkpoint) = task {
                self.machine(node).held_checkpoint = Some(checkpoint);
            }
        }
        self.machine(node).process = Some(process);
        self.assert_no_leaseholder_is_stale();
    }
}
