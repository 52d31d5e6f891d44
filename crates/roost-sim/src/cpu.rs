//! What a node's work costs in processor time, so that a thread can be full.
//!
//! Fault runs leave it out and draw each step's length at random. With it, a step takes as long as
//! its work, nothing that it sends leaves before it ends, and what arrives meanwhile waits.

use std::ops::AddAssign;
use std::time::Duration;

use roost_core::io::Output;
use roost_core::placement::Load;
use roost_core::storage::DiskTask;

use crate::dice::{ms, us};

/// As often as a real driver.
const MEASURE_EVERY: Duration = ms(100);

/// What each piece of work costs the thread that drives the node.
#[derive(Clone, Copy, Debug)]
pub struct CpuCosts {
    /// Sleeping, waking and going round once.
    pub wake_up: Duration,
    /// At each end, since the two could not be told apart.
    pub packet: Duration,
    /// From a client's bytes to the reply's.
    pub request: Duration,
    /// What it adds to a request, charged to the owner.
    pub write: Duration,
    /// On the log's thread, so it delays nothing else.
    pub sync: Duration,
}

impl CpuCosts {
    /// By `scripts/fit-cpu-costs`, on a virtual machine with Zen 3 cores.
    pub const MEASURED: Self =
        Self { wake_up: us(75), packet: us(21), request: us(37), write: us(6), sync: us(125) };

    /// The same work on a machine that takes `factor` times as long.
    pub fn scaled(self, factor: f64) -> Self {
        let [wake_up, packet, request, write, sync] =
            [self.wake_up, self.packet, self.request, self.write, self.sync]
                .map(|cost| cost.mul_f64(factor));
        Self { wake_up, packet, request, write, sync }
    }

    /// How long the driving thread is busy.
    pub(crate) fn of_driver(&self, work: &Work) -> Duration {
        let packets = work.packets_sent + work.packets_received;
        let parts = [
            (self.wake_up, work.wake_ups),
            (self.packet, packets),
            (self.request, work.requests),
            (self.write, work.writes),
        ];
        parts.into_iter().map(|(cost, count)| cost.mul_f64(count as f64)).sum()
    }

    pub fn of_all_threads(&self, work: &Work) -> Duration {
        self.of_driver(work) + self.sync.mul_f64(work.syncs as f64)
    }
}

/// Measures a node's load as its driver would.
#[derive(Default)]
pub(crate) struct Meter {
    since: Duration,
    ran: Duration,
    rounds: u32,
    calls: u64,
}

impl Meter {
    pub fn on_round(&mut self, now: Duration, took: Duration, calls: u64) -> Option<Load> {
        (self.ran, self.rounds, self.calls) =
            (self.ran + took, self.rounds + 1, self.calls + calls);
        let span = Some(now + took - self.since).filter(|&span| span >= MEASURE_EVERY)?;
        let Self { ran, rounds, calls, .. } =
            std::mem::replace(self, Self { since: now + took, ..Self::default() });
        let calls_per_second = calls as f32 / span.as_secs_f32();
        Some(Load { busy: ran.div_duration_f32(span), round: ran / rounds, calls_per_second })
    }
}

/// The things that cost, counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub wake_ups: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    pub requests: u64,
    pub writes: u64,
    pub syncs: u64,
}

impl Work {
    /// Counts what one step's outputs call for.
    pub(crate) fn count(&mut self, outputs: &[Output]) {
        let mut peers = Vec::new();
        for output in outputs {
            match output {
                Output::Send(peer, _) if !peers.contains(peer) => peers.push(*peer),
                Output::Respond(..) => self.requests += 1,
                Output::Disk(DiskTask::Append(_)) => self.syncs += 1,
                _ => {}
            }
        }
        self.packets_sent += peers.len() as u64;
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, more: Self) {
        self.wake_ups += more.wake_ups;
        self.packets_sent += more.packets_sent;
        self.packets_received += more.packets_received;
        self.requests += more.requests;
        self.writes += more.writes;
        self.syncs += more.syncs;
    }
}
