//! A cluster of bare shards on a hand-driven clock, network and disks.
//!
//! It writes numbered rows to [`SHARD`], and checks after every step that no leaseholder lacks a
//! write that was acknowledged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use roost_sdk::runtime::Rows;

use crate::cluster::{ClusterMap, Topology, TopologySite};
use crate::context::Context;
use crate::ids::{Incarnation, LogIndex, NodeId, ShardId};
use crate::io::{Output, PeerMessage};
use crate::shard::{ShardEvent, ShardMessage, ShardStatus, Shards, founding_preamble};
use crate::storage::{DiskTask, MemoryDisk, Patch, Space};
use crate::time::Instant;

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
        let mut cx = Context::new(NodeId(node), incarnation, Default::default(), map, classes);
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

    pub fn leader_of(&self, shard: ShardId) -> Option<u32> {
        self.nodes().find(|&node| self.holds_lease(node, shard))
    }

    pub fn leader(&self) -> Option<u32> {
        self.leader_of(SHARD)
    }

    pub fn holds_lease(&self, node: u32, shard: ShardId) -> bool {
        self.process(node).is_some_and(|it| it.shards.holds_lease(shard, self.clock(node)))
    }

    /// `None` unless the node is running and a member.
    pub fn status(&self, node: u32) -> Option<ShardStatus> {
        let Process { cx, shards, .. } = self.process(node)?;
        shards.status(cx).shards.into_iter().find(|status| status.shard == SHARD)
    }

    /// According to the leader, and empty without one.
    pub fn members(&self) -> BTreeSet<u32> {
        let status = self.leader().and_then(|leader| self.status(leader));
        status.iter().flat_map(|status| &status.members).map(|node| node.0).collect()
    }

    pub fn is_healthy(&self, node: u32) -> bool {
        self.process(node).is_some_and(|it| it.shards.healthy(&it.cx))
    }

    pub fn anchors_lead(&self) -> bool {
        self.map.shard_ids().all(|shard| self.holds_lease(self.map.shard(shard).anchor.0, shard))
    }

    pub fn is_well(&self) -> bool {
        self.nodes().all(|node| self.is_healthy(node)) && self.anchors_lead()
    }

    pub fn elections(&self) -> u64 {
        self.nodes().filter_map(|node| self.process(node)).map(|it| it.cx.counters.elections).sum()
    }

    /// Offers a write to every node that believes it leads.
    pub fn write(&mut self) {
        for node in self.nodes() {
            let machine = self.machine(node);
            let process = machine.process.as_mut().filter(|_| !machine.is_paused);
            if process.and_then(|it| it.shards.leader(SHARD)).is_some_and(|it| it.has_room()) {
                self.writes += 1;
                let (number, now, row) = (self.writes, self.now, vec![0; self.row_bytes]);
                self.drive(node, |process| {
                    let mut leader = process.shards.leader(SHARD).expect("it leads");

                    let (space, key) = place(number);
                    let index = leader.write(&space, Patch::default().put(key, row));
                    process.pending.push_back((index, number, now));
                });
            }
        }
    }

    /// Makes a write every 2 ms.
    pub fn write_for(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 2 {
            self.write();
            self.run_for(ms(2));
        }
    }

    pub fn has_written(&self, node: u32, number: u64) -> bool {
        let (space, key) = place(number);
        let rows = self.process(node).map(|it| it.shards.storage().committed(SHARD, &space));
        rows.is_some_and(|rows| rows.get(&key).is_some())
    }

    pub fn has_everything(&self, node: u32) -> bool {
        self.acknowledged.iter().rev().all(|&number| self.has_written(node, number))
    }

    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + limit;
        while !is_done(self) {
            assert!(self.now < deadline, "not done within {limit:?}:\n{}", self.describe());
            self.run_for(ms(5));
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

    fn describe(&self) -> String {
        let mut lines = String::new();
        for Process { cx, shards, .. } in self.nodes().filter_map(|node| self.process(node)) {
            for status in shards.status(cx).shards {
                if status.shard == SHARD || (status.advice.is_some() && lines.len() < 8000) {
                    lines += &format!("{}: {status:?}\n", cx.me);
                }
            }
        }
        lines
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

    fn deliver(&mut self) {
        while let Some(entry) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((_, number), (from, to, message)) = entry.remove_entry();
            if self.machines.get(to.0 as usize).is_some_and(|machine| machine.is_paused) {
                self.in_flight.insert((self.now + ms(50), number), (from, to, message));
            } else if self.nodes().contains(&to.0) {
                self.drive(to.0, |it| it.shards.on_message(&mut it.cx, from, message));
            }
        }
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
        process.cx.now.instant = clock;
        input(&mut process);
        process.shards.tick(&mut process.cx);
        process.shards.flush(&mut process.cx);
        self.acknowledge(&mut process);
        for output in std::mem::take(&mut process.cx.outputs) {
            match output {
                Output::Send(to, PeerMessage::Shard(message)) => self.send(node, to.0, message),
                Output::Disk(DiskTask::Checkpoint(_))
                    if self.machine(node).are_checkpoints_hung => {}
                Output::Disk(task) => {
                    self.syncs += u64::from(matches!(task, DiskTask::Append(_)));
                    self.machines[node as usize].tasks.push_back((self.now + SYNC_TIME, task));
                }
                _ => panic!("shards speak only to each other and to the disk"),
            }
        }
        self.machine(node).process = Some(process);
        for node in self.nodes().filter(|&node| self.holds_lease(node, SHARD)) {
            let latest = self.acknowledged.last();
            assert!(latest.is_none_or(|&it| self.has_written(node, it)), "{node} would read stale");
        }
    }

    fn acknowledge(&mut self, process: &mut Process) {
        let mut settle = |pending: &mut VecDeque<(LogIndex, u64, Instant)>, committed| {
            while let Some((_, number, at)) = pending.pop_front_if(|it| it.0 <= committed) {
                self.acknowledged.push(number);
                self.latencies.push(self.now - at);
            }
        };
        while let Some(event) = process.shards.poll_event() {
            if let ShardEvent::SteppedDown { shard: SHARD, committed } = event {
                settle(&mut process.pending, committed);
                process.pending.clear();
            }
        }
        if let Some(leader) = process.shards.leader(SHARD) {
            settle(&mut process.pending, leader.committed());
        }
    }

    /// How many writes were taken and never acknowledged.
    pub fn unanswered(&self) -> u64 {
        self.writes - self.acknowledged.len() as u64
    }

    fn send(&mut self, from: u32, to: u32, message: ShardMessage) {
        let mut mishap = || self.random.f32() < self.mishaps;
        let (is_lost, is_repeated, is_held) = (mishap(), mishap(), mishap());
        if is_lost || self.cuts.contains(&(from, to)) {
            return;
        }
        let site = |node| self.map.node(NodeId(node)).site;
        let mut delay = self.map.rtt(site(from), site(to)) / 2;
        delay += self.jitter.mul_f64(-(1.0 - self.random.f64()).ln());
        delay += ms(if self.slow.contains(&(from, to)) { 100 } else { 0 });
        delay += ms(if is_held { self.random.u64(..40) } else { 0 });
        let again = is_repeated.then(|| delay + ms(self.random.u64(..3000)));
        for delay in again.into_iter().chain([delay]) {
            self.messages += 1;
            let letter = (NodeId(from), NodeId(to), message.clone());
            self.in_flight.insert((self.now + delay, self.messages), letter);
        }
    }
}

/// Spreads rows over spaces of several scans each.
fn place(number: u64) -> (Space, Bytes) {
    (Space(format!("rows{}", number / 100).into()), number.to_be_bytes().to_vec().into())
}
