//! What a node's work costs in processor time, so that a thread can be full.
//!
//! Fault runs leave it out and draw each step's length at random. With it, a step takes as long as
//! its work, nothing that it sends leaves before it ends, and what arrives meanwhile waits.

use std::ops::AddAssign;
use std::ops::Range;
use std::time::Duration;

use roost_core::io::{Output, PeerMessage};
use roost_core::placement::{Effort, Efforts, Load};
use roost_core::storage::DiskTask;
use roost_core::wire::raft::{AppendKind, Payload, Rpc};
use roost_core::{Counters, HoldUp};

use crate::dice::{Dice, ms, poisson_gap, us};

/// As often as a real driver.
const MEASURE_EVERY: Duration = ms(100);
/// As long as a real driver gives turns in a round, at least.
const MIN_TURNS: Duration = ms(1);
/// The same for a shard thread.
const SLICE: Duration = us(250);

/// What each piece of work costs the thread that does it.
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
    /// The same for a turn that changes nothing: a read or a refusal.
    pub read: Duration,
    /// Logging and applying a row of another node's write.
    pub followed_row: Duration,
    /// A parcel for a shard thread or a report from one, at each end. It was not fitted.
    pub hand_off: Duration,
    /// On the log's thread, so it delays nothing else.
    pub sync: Duration,
}

impl CpuCosts {
    /// By `scripts/fit-cpu-costs`, on a virtual machine with Zen 3 cores.
    /// That fit counts reads and followed rows among the other costs. Stories' limits rest on it.
    pub const MEASURED: Self = Self {
        wake_up: us(75),
        packet: us(21),
        request: us(37),
        write: us(6),
        read: Duration::ZERO,
        followed_row: Duration::ZERO,
        hand_off: us(10),
        sync: us(125),
    };

    /// With reads and followed rows charged where they run, so that they can fill an owner or a
    /// follower. They are scaled from a write by their instructions, and were not fitted.
    pub const DETAILED: Self =
        Self { read: us(4), followed_row: Duration::from_nanos(400), ..Self::MEASURED };

    /// The same work on a machine that takes `factor` times as long.
    pub fn scaled(self, factor: f64) -> Self {
        let Self { wake_up, packet, request, write, read, followed_row, hand_off, sync } = self;
        let [wake_up, packet, request, write, read, followed_row, hand_off, sync] =
            [wake_up, packet, request, write, read, followed_row, hand_off, sync]
                .map(|it| it.mul_f64(factor));
        Self { wake_up, packet, request, write, read, followed_row, hand_off, sync }
    }

    /// How long the driver or a shard thread is busy with its own work.
    pub(crate) fn of_thread(&self, work: &Work) -> Duration {
        let packets = work.packets_sent + work.packets_received;
        let parts = [
            (self.wake_up, work.wake_ups),
            (self.packet, packets),
            (self.request, work.requests),
            (self.write, work.writes),
            (self.read, work.reads),
            (self.followed_row, work.followed_rows),
            (self.hand_off, work.hand_offs),
        ];
        parts.into_iter().map(|(cost, count)| cost.mul_f64(count as f64)).sum()
    }

    /// How many turns a round has time for. A real driver gives them as long as the rest took.
    pub(crate) fn turns_after(&self, intake: &Work) -> usize {
        self.turns_in(self.of_thread(intake).max(MIN_TURNS))
    }

    pub(crate) fn turns_in_slice(&self) -> usize {
        self.turns_in(SLICE)
    }

    fn turns_in(&self, span: Duration) -> usize {
        span.div_duration_f64(self.write).ceil() as usize
    }

    pub fn of_all_threads(&self, work: &Work) -> Duration {
        self.of_thread(work) + self.sync.mul_f64(work.syncs as f64)
    }
}

/// What a host that withholds this `share`, in slices of 5 to 30 ms, takes from so much `work`.
pub(crate) fn slices_lost(dice: &mut Dice, share: f64, work: Duration) -> Duration {
    const SLICES: Range<Duration> = ms(5)..ms(30);
    if share == 0.0 {
        return Duration::ZERO;
    }
    let rate = share / (1.0 - share) / ((SLICES.start + SLICES.end) / 2).as_secs_f64();
    let (mut done, mut lost) = (poisson_gap(dice, rate), Duration::ZERO);
    while done < work {
        (done, lost) = (done + poisson_gap(dice, rate), lost + dice.span(SLICES));
    }
    lost
}

/// Measures a node's load as its driver would.
#[derive(Default)]
pub(crate) struct Meter {
    since: Duration,
    efforts: Efforts,
    shard_threads: Vec<Effort>,
}

impl Meter {
    pub fn new(shard_threads: usize) -> Self {
        Self { shard_threads: vec![Effort::default(); shard_threads], ..Self::default() }
    }

    pub fn count_round(&mut self, shard_thread: usize, took: Duration) {
        self.shard_threads[shard_thread].count_round(took);
    }

    /// The driver was due this long ago, and has been paused.
    pub fn on_resumed(&mut self, stalled: Duration) {
        self.efforts.stalls.count_round(HoldUp { worked: Duration::ZERO, stalled });
    }

    /// For a round of the driver that `ends` then.
    pub fn on_round(&mut self, ends: Duration, round: HoldUp, calls: u64) -> Option<Load> {
        self.efforts.driver.count_round(round.worked);
        self.efforts.stalls.count_round(round);
        self.efforts.calls += calls;
        let span = Some(ends - self.since).filter(|&span| span >= MEASURE_EVERY)?;
        let threads = self.shard_threads.len();
        let Self { efforts, shard_threads, .. } =
            std::mem::replace(self, Self { since: ends, ..Self::new(threads) });
        let mean_shard_thread = Effort::mean(shard_threads.into_iter(), threads);
        Some(Efforts { span, mean_shard_thread, ..efforts }.into())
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
    pub reads: u64,
    pub followed_rows: u64,
    pub hand_offs: u64,
    pub syncs: u64,
}

impl Work {
    /// The turns that the counters show.
    pub(crate) fn of_turns(counters: &Counters) -> Self {
        let reads = counters.turns.saturating_sub(counters.writes);
        Self { writes: counters.writes, reads, ..Self::default() }
    }

    /// Counts the rows that a message brings to a follower.
    pub(crate) fn count_rows(&mut self, message: &PeerMessage) {
        for message in message.between_members().iter().flat_map(|it| &it.messages) {
            let Rpc::AppendEntries(append) = &message.body else { continue };
            let AppendKind::Entries { entries, .. } = &append.kind else { continue };
            for entry in entries {
                let Payload::Writes(writes) = &entry.payload else { continue };
                let rows: usize = writes.spaces().map(|(_, edits)| edits.count()).sum();
                self.followed_rows += rows as u64;
            }
        }
    }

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
        self.reads += more.reads;
        self.followed_rows += more.followed_rows;
        self.hand_offs += more.hand_offs;
        self.syncs += more.syncs;
    }
}
