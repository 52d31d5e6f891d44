//! The time of day that a node goes by, which no one or two wall clocks can move.
//!
//! Members of shards report their clocks in every message. A node follows its own wall clock until
//! that jumps or two peers contradict it, and again once a quorum vouches for it. In between, time
//! advances by the monotonic clock, and is set only when a quorum says that it is too early or too
//! late. A quorum is at least three clocks, so one of them is right.
//!
//! A node that has just started has no time to advance from. It takes that of peers which have one,
//! or, when all have started together, what most of their wall clocks say. If those are evenly
//! split it takes the earlier time, since what a later one expires cannot be brought back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Era, Instant, Now, Timestamp};
use crate::ids::NodeId;

/// Wall clocks this close agree. It is also the most by which a wrong one can move the time, either
/// way, so a timer can be moved by twice as much.
const TOLERANCE_MS: i64 = 125;

/// One more than the number of wrong clocks that do no harm.
const QUORUM: usize = 3;

/// A reading counts for this long. A shard's leader and followers hear each other thrice as often.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A reading that may have been on its way for longer says too little. No lease survives such a
/// round trip, so a node that serves always has readings.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1500);

/// While a node follows its wall clock, it asks this often whether it still should.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// Far less than the margin between a lease and the promises that it rests on.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);

/// What a node says of its clocks as it sends a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    wall: Timestamp,
    /// How far `wall` is ahead of the time that the sender goes by, once it is sure of that.
    skew_ms: Option<i64>,
    era: Era,
    /// How long ago the sender got the message that it echoes.
    held_ms: u32,
}

/// Where a clock stands, in milliseconds. A reading is as old as its message, so it is a range.
#[derive(Clone, Copy)]
struct Range {
    /// The best guess too, since most messages are quick.
    earliest: i64,
    latest: i64,
}

struct Reading {
    report: ClockReport,
    received: Instant,
    round_trip: Duration,
}

impl Reading {
    fn wall_at(&self, now: Instant) -> Range {
        let age = millis(now - self.received);
        let wall = signed(self.report.wall) + age;
        Range { earliest: wall, latest: wall + millis(self.round_trip) + age / 8 }
    }

    fn time_at(&self, now: Instant) -> Option<Range> {
        let (Range { earliest, latest }, skew) = (self.wall_at(now), self.report.skew_ms?);
        Some(Range { earliest: earliest.saturating_sub(skew), latest: latest.saturating_sub(skew) })
    }
}

pub struct ClusterClock {
    /// The machine's clocks, as last read.
    machine: Now,
    /// The time is the monotonic clock plus this.
    offset_ms: i64,
    /// While this holds, the time is the machine's wall clock.
    follows_wall: bool,
    /// The time has been judged against enough other clocks since the node started.
    is_sure: bool,
    readings: BTreeMap<NodeId, Reading>,
    review_at: Instant,
    paused_at: Option<Instant>,
    era: Era,
}

impl ClusterClock {
    pub fn new(machine: Now) -> Self {
        Self {
            machine,
            offset_ms: offset_of(machine),
            follows_wall: true,
            is_sure: false,
            readings: BTreeMap::new(),
            review_at: machine.instant,
            paused_at: None,
            era: Era::default(),
        }
    }

    /// The monotonic clock as last read, and the time of day then.
    pub fn now(&self) -> Now {
        Now { wall: Timestamp(self.time_ms().max(0).unsigned_abs()), ..self.machine }
    }

    /// How far the machine's wall clock is ahead of the time that the node goes by.
    pub fn skew_ms(&self) -> i64 {
        signed(self.machine.wall) - self.time_ms()
    }

    /// When the monotonic clock was last suspected of having stood still, as it does while some
    /// hypervisors pause a machine. What was timed from before then may have run out.
    pub fn paused_at(&self) -> Option<Instant> {
        self.paused_at
    }

    /// Whether the time has been judged against enough clocks to outvote two wrong ones.
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// The latest that this node has heard of.
    pub fn era(&self) -> Era {
        self.era
    }

    pub fn learn_era(&mut self, era: Era) {
        self.era = self.era.max(era);
    }

    /// Takes a new reading of the machine's clocks.
    pub fn advance(&mut self, machine: Now) {
        let before = std::mem::replace(&mut self.machine, machine);
        let jump = offset_of(machine) - offset_of(before);
        if jump.abs() > TOLERANCE_MS + millis(machine.instant - before.instant) / 8 {
            self.follows_wall = false;
            // After a pause, a hypervisor or its agent often sets the wall clock alone.
            self.paused_at = (jump > 0).then_some(machine.instant).or(self.paused_at);
        } else if self.follows_wall {
            self.offset_ms = offset_of(machine);
        }
    }

    /// For a message that echoes one which came `held` ago.
    pub fn report(&self, held: Duration) -> ClockReport {
        ClockReport {
            wall: self.machine.wall,
            skew_ms: self.is_sure.then(|| self.skew_ms()),
            era: self.era,
            held_ms: held.as_millis().try_into().unwrap_or(u32::MAX),
        }
    }

    /// Takes a peer's report, from a message that echoes the one which this node sent at `echoed`.
    pub fn hear(&mut self, peer: NodeId, report: ClockReport, echoed: Instant) {
        self.learn_era(report.era);
        let now = self.machine.instant;
        // At least this much has passed here too, if the clocks run within 10% of each other.
        let held = Duration::from_millis(report.held_ms.into()) / 10 * 9;
        if now - echoed + SHORTEST_PAUSE < held && self.paused_at.is_none_or(|at| at < echoed) {
            tracing::warn!(%peer, "the monotonic clock has stood still, so leases are renewed");
            self.paused_at = Some(now);
        }
        let round_trip = (now - echoed).saturating_sub(held);
        if round_trip > MAX_ROUND_TRIP || self.paused_at.is_some_and(|at| echoed < at) {
            return;
        }
        self.readings.insert(peer, Reading { report, received: now, round_trip });
        if now >= self.review_at || !(self.follows_wall && self.is_sure) {
            self.review_at = now + REVIEW_EVERY;
            self.review();
        }
    }

    fn review(&mut self) {
        let (now, own) = (self.machine.instant, signed(self.machine.wall));
        self.readings.retain(|_, reading| now - reading.received < READING_LIFE);
        let peers = || self.readings.values().map(|reading| reading.wall_at(now));
        // A late message looks like a clock that is behind. So a reading that fits the time which
        // this node has kept is no reason to leave that for its wall clock.
        let kept = (self.is_sure && self.skew_ms().abs() > TOLERANCE_MS).then(|| self.time_ms());
        let vouching = peers().filter(|peer| {
            (own - peer.earliest).abs() <= TOLERANCE_MS
                && kept.is_none_or(|kept| !peer.widened().contains(kept))
        });
        let contradicting = peers().filter(|peer| !peer.widened().contains(own)).count();

        if 1 + vouching.count() >= majority(1 + self.readings.len()).max(QUORUM) {
            (self.follows_wall, self.is_sure) = (true, true);
            self.offset_ms = offset_of(self.machine);
            return;
        }
        // One peer that disagrees may itself be wrong. But one is enough to distrust a wall clock
        // that was never confirmed.
        self.follows_wall &= contradicting < if self.is_sure { 2 } else { 1 };
        if !self.follows_wall {
            self.set_by_peers();
        }
    }

    fn set_by_peers(&mut self) {
        let (now, own) = (self.machine.instant, signed(self.machine.wall));
        let times: Vec<_> = self.readings.values().filter_map(|it| it.time_at(now)).collect();
        let mut walls: Vec<_> = self.readings.values().map(|it| it.wall_at(now)).collect();
        walls.push(Range { earliest: own, latest: own });

        // Peers that have kept time outvote wall clocks that are too few to decide.
        let time = overrule(self.time_ms(), &times, if self.is_sure { 2 } else { 1 });
        let time = refine(time, &times);
        self.is_sure |= !times.is_empty();
        let time = overrule(time, &walls, if self.is_sure { QUORUM } else { 1 });
        self.is_sure |= walls.len() >= 2 * QUORUM - 1;
        let time = if self.is_sure { time } else { time.min(ceiling_of_half(&walls)) };
        self.offset_ms += time - self.time_ms();
    }

    fn time_ms(&self) -> i64 {
        instant_ms(self.machine.instant) + self.offset_ms
    }
}

impl Range {
    fn contains(self, time: i64) -> bool {
        (self.earliest..=self.latest).contains(&time)
    }

    fn widened(self) -> Self {
        Self { earliest: self.earliest - TOLERANCE_MS, latest: self.latest + TOLERANCE_MS }
    }
}

/// Leaves `time` as it is, unless most of the clocks, and `at_least` so many, are surely all ahead
/// of it or all behind it. Then it goes only as far as all of those are sure of.
fn overrule(time: i64, clocks: &[Range], at_least: usize) -> i64 {
    clamp(time, clocks, majority(clocks.len()).max(at_least))
}

/// Goes as far as two of the clocks are sure of, if most allow that time. Otherwise the slowest
/// reading of a majority would decide how close the time comes.
fn refine(time: i64, clocks: &[Range]) -> i64 {
    let closer = clamp(time, clocks, 2);
    let allowing = clocks.iter().filter(|clock| clock.contains(closer)).count();
    if allowing >= majority(clocks.len()) { closer } else { time }
}

/// The nearest to `time` that `needed` of the clocks are not surely ahead of, nor surely behind.
fn clamp(time: i64, clocks: &[Range], needed: usize) -> i64 {
    let sorted = |bound: fn(&Range) -> i64| {
        let mut bounds: Vec<_> = clocks.iter().map(bound).collect();
        bounds.sort_unstable();
        bounds
    };
    let floor = sorted(|clock| clock.earliest).into_iter().nth_back(needed - 1);
    let ceiling = sorted(|clock| clock.latest).into_iter().nth(needed - 1);
    time.max(floor.unwrap_or(time)).min(ceiling.unwrap_or(i64::MAX))
}

/// The time that half of the clocks, and two at least, are surely not past.
fn ceiling_of_half(clocks: &[Range]) -> i64 {
    let mut bounds: Vec<_> = clocks.iter().map(|clock| clock.latest).collect();
    bounds.sort_unstable();
    bounds.get(clocks.len().div_ceil(2).max(2) - 1).copied().unwrap_or(i64::MAX)
}

fn majority(count: usize) -> usize {
    count / 2 + 1
}

/// How far the wall clock is ahead of the monotonic one, which only a jump changes by much.
fn offset_of(now: Now) -> i64 {
    signed(now.wall) - instant_ms(now.instant)
}

fn instant_ms(instant: Instant) -> i64 {
    (instant.0 / 1_000_000).cast_signed()
}

fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

/// Leaves room for sums, whatever a peer has sent.
fn signed(time: Timestamp) -> i64 {
    time.0.min(u64::MAX >> 2).cast_signed()
}

#[cfg(test)]
mod tests;
