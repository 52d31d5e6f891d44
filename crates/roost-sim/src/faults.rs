//! What a story can do to the cluster.

use std::time::Duration;

use roost_core::cluster::NodeState;
use roost_core::ids::{NodeId, SiteId};
use roost_core::storage::MemoryDisk;

use crate::network::NetworkFaults;
use crate::{Sim, trace};

/// The chances of mishaps inside a machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hazards {
    /// A turn takes up to 2.5 s, while its node carries on.
    pub slow_turn: f64,
    /// A node cuts its turns short, leaves its batch open, or is slow to begin its next batch.
    pub held_batch: f64,
    /// A shard thread stops in mid-round, or its post is late: mostly by up to 8 ms, at most by 2.5 s.
    pub late_post: f64,
    /// At a step, a node changes the length of the promises that it asks for, whatever its load.
    pub fickle_promise: f64,
    /// A write takes up to 0.6 s to reach the disk.
    pub slow_write: f64,
    /// The outside world fails an effect, before or after acting on it.
    pub failed_effect: f64,
    /// The least length of that error.
    pub error_bytes: usize,
    /// Every effect takes this long, and not up to a second.
    pub effect_time: Option<Duration>,
}

impl Sim {
    /// Cuts the machine's power: it falls silent, and writes in flight are torn or lost.
    pub fn crash(&mut self, id: NodeId) {
        self.end_process(id, true);
    }

    fn end_process(&mut self, id: NodeId, usually_reboots: bool) {
        let machine = &mut self.machines[id.0 as usize];
        let Some(process) = machine.process.take() else { return };
        (machine.refuses, machine.disk_hung) = (false, false);
        for (_, task) in process.writing {
            self.tally.note("fault: torn or unsynced write");
            machine.disk.tear(task, &mut self.dice);
        }
        self.may_reboot(id, usually_reboots);
        self.retire_counters(&process.node);
        self.drop_clients_of(id);
        self.fault(id, "fault: crash");
    }

    /// Like [`crash`](Self::crash), but the machine stays on: its clock runs on, and its peers see
    /// their connections break.
    pub fn kill(&mut self, id: NodeId) {
        self.end_process(id, false);
        self.machines[id.0 as usize].refuses = true;
        self.nodes().filter(|peer| *peer != id).for_each(|peer| self.refuse_connection(id, peer));
    }

    /// Crashes the node in the middle of a step, after `steps` whole ones.
    pub fn crash_after_steps(&mut self, id: NodeId, steps: u32) {
        if let Some(process) = self.process(id) {
            process.doomed_in = Some(steps);
        }
    }

    pub fn crash_site(&mut self, site: SiteId) {
        self.map.site(site).nodes.clone().into_iter().for_each(|id| self.crash(id));
    }

    pub fn restart(&mut self, id: NodeId) {
        self.crash(id);
        self.start(id);
    }

    /// Freezes the process. Its sockets stay open and its clocks run on.
    pub fn pause(&mut self, id: NodeId) {
        let Some(process) = self.process(id) else { return };
        process.paused = true;
        self.excuse_delays_at(id);
        self.fault(id, "fault: pause");
    }

    /// As [`pause_machine`](Self::pause_machine), but the wall clock stands still too. From then on
    /// the node's leases and time are not checked, so only its answers can show that it is wrong.
    pub fn hide_pause(&mut self, id: NodeId, during: impl FnOnce(&mut Self)) {
        let paused_for = self.pause_machine(id, during);
        self.step_clock(id, -(paused_for.as_millis() as i64));
        self.process(id).expect("it is paused").missed_a_pause = true;
    }

    pub fn resume(&mut self, id: NodeId) {
        self.count_pause(id);
        let Some(process) = self.process(id) else { return };
        process.paused = false;
        self.read_backlog_locally(id);
        self.race_shard_threads(id);
        self.run_keeper_job(id);
        self.wake(id);
    }

    pub fn hang_disk(&mut self, id: NodeId) {
        self.machines[id.0 as usize].disk_hung = true;
        self.fault(id, "fault: disk hung");
    }

    /// Drops the writes that a hung disk holds, of which a crash might leave some.
    pub fn lose_unsynced_writes(&mut self, id: NodeId) {
        self.process(id).into_iter().for_each(|process| process.writing.clear());
    }

    /// Makes each write take this long, until the node is [revived](Self::revive).
    pub fn slow_disk(&mut self, id: NodeId, latency: Duration) {
        self.machines[id.0 as usize].slow_disk = Some(latency);
        self.fault(id, "fault: slow disk");
    }

    /// Its driver waits for a processor `times` as long as it runs. Work must be charged for.
    pub fn starve(&mut self, id: NodeId, times: u32) {
        self.machines[id.0 as usize].starvation = times;
    }

    /// Its driver loses this `share` of the time for which it wants to run, in slices of 5 to 30 ms.
    /// Work must be charged for.
    pub fn withhold(&mut self, id: NodeId, share: f64) {
        self.machines[id.0 as usize].withheld = share;
    }

    fn free_disk(&mut self, id: NodeId) {
        self.machines[id.0 as usize].slow_disk = None;
        self.machines[id.0 as usize].disk_hung = false;
        self.finish_writing(id);
    }

    /// Tells the node's process how full its disk is.
    pub fn set_room(&mut self, id: NodeId, room: roost_core::storage::Room) {
        let space = roost_core::storage::DiskSpace::with_room(room);
        self.deliver(
            id,
            roost_core::io::Input::Disk(roost_core::storage::DiskEvent::Measured(space)).into(),
        );
    }

    pub fn copy_disk(&self, id: NodeId) -> MemoryDisk {
        self.machines[id.0 as usize].disk.clone()
    }

    /// Crashes the node and gives it an earlier copy of its disk.
    pub fn roll_back_disk(&mut self, id: NodeId, copy: MemoryDisk) {
        *self.spoil_disk(id, "fault: disk rolled back") = copy;
        self.machines[id.0 as usize].boot.iter_mut().for_each(|it| it.setting = it.first_setting);
    }

    /// Crashes the node and empties its disk.
    pub fn destroy(&mut self, id: NodeId) {
        *self.spoil_disk(id, "fault: disk emptied") = MemoryDisk::default();
        self.machines[id.0 as usize].boot.iter_mut().for_each(|it| it.setting = None);
    }

    /// Crashes the node and flips one bit of its log.
    pub fn flip_bit(&mut self, id: NodeId) {
        let mut random = self.dice.fork();
        self.spoil_disk(id, "fault: bit flipped").flip_bit(&mut random);
    }

    fn spoil_disk(&mut self, id: NodeId, name: &'static str) -> &mut MemoryDisk {
        self.crash(id);
        self.invariants.doubt(id);
        self.machines[id.0 as usize].boot.iter_mut().for_each(|it| it.has_measured_time = false);
        self.fault(id, name);
        &mut self.machines[id.0 as usize].disk
    }

    /// Makes the monotonic clock run fast or slow.
    pub fn drift_clock(&mut self, id: NodeId, ppm: i32) {
        self.machines[id.0 as usize].clock.set_drift(self.now, ppm);
        self.time_errors.drifting_since.get_or_insert(self.now);
        self.fault(id, "fault: clock drifts");
        self.plan_shard_threads(id);
        self.wake(id);
    }

    /// Loses all that `from` send to `to`.
    pub fn cut_one_way(&mut self, from: &[NodeId], to: &[NodeId]) {
        self.network.cuts.extend(links(from, to));
        self.tally.note("fault: one-way cut");
        tracing::debug!("fault: {from:?} cannot reach {to:?}");
    }

    pub fn partition(&mut self, these: &[NodeId], those: &[NodeId]) {
        self.network.cuts.extend(links(these, those).chain(links(those, these)));
        self.tally.note("fault: partition");
        tracing::debug!("fault: {these:?} are cut from {those:?}");
    }

    /// Loses all that would go by a relay, so that the two ends of a cut link stay apart.
    pub fn bar_relays(&mut self) {
        self.network.bars_relays = true;
    }

    /// Cuts the nodes from all others.
    pub fn isolate(&mut self, ids: &[NodeId]) {
        self.partition(ids, &self.others(ids));
    }

    pub fn slow_link(&mut self, a: NodeId, b: NodeId, round_trip: Duration) {
        self.network.slow.extend([((a, b), round_trip / 2), ((b, a), round_trip / 2)]);
        self.fault(a, "fault: slow link");
    }

    /// Lets the node send only so many packets a second. The rest queue, for 2 s at most.
    pub fn cap_network(&mut self, id: NodeId, packets_per_second: u32) {
        self.network.bottlenecks.entry(id).or_default().cap(packets_per_second);
        self.fault(id, "fault: network capped");
    }

    /// Lets each link carry only so much. Later packets wait behind a large one, but for what keeps leases.
    pub fn narrow_links(&mut self, bits_per_second: u32) {
        self.network.bits_per_second = Some(bits_per_second);
    }

    pub fn set_network_faults(&mut self, network_faults: NetworkFaults) {
        self.network.faults = network_faults;
    }

    /// Takes effect at each node's next start. Checkpoints come far sooner than real ones
    /// otherwise, and each copies the whole store, which is slow in a story with much data.
    pub fn set_checkpoint_bytes(&mut self, bytes: usize) {
        self.checkpoint_bytes = bytes;
    }

    pub fn set_hazards(&mut self, hazards: Hazards) {
        self.hazards = hazards;
    }

    /// Ends every cut, slow link and cap.
    pub fn mend_links(&mut self) {
        self.network.bits_per_second = None;
        tracing::debug!("links are mended");
        self.network.cuts.clear();
        self.network.bars_relays = false;
        self.network.slow.clear();
        self.network.bottlenecks.clear();
    }

    /// Ends every fault but those of the clocks, and starts every node that may return.
    pub fn heal(&mut self) {
        self.mend_links();
        (self.network.faults, self.hazards) = Default::default();
        self.nodes().for_each(|id| self.revive(id));
    }

    /// Gets a node going, whatever stopped it.
    pub fn revive(&mut self, id: NodeId) {
        self.machines[id.0 as usize].keeps_old_map = false;
        let is_gone = self.map.node(id).state == NodeState::Gone;
        match self.process(id) {
            _ if is_gone => return self.crash(id),
            Some(process) if process.flaw.is_some() || process.node.shards().is_stopping() => {
                self.restart(id)
            }
            Some(process) => process.doomed_in = None,
            None => self.start(id),
        }
        self.free_disk(id);
        self.free_shard_threads(id);
        self.free_keeper(id);
        self.resume(id);
    }

    pub(crate) fn fault(&mut self, id: NodeId, name: &'static str) {
        trace::enter(self.now, Some(id));
        tracing::debug!("{name}");
        self.tally.note(name);
    }
}

fn links<'a>(from: &'a [NodeId], to: &'a [NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> + 'a {
    from.iter().flat_map(move |from| to.iter().map(move |to| (*from, *to)))
}
