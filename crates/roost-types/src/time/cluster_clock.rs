//! The time of day that a node goes by. It is kept, not read: wall clocks steer it, but never make
//! it jump, however many of them agree.
//!
//! Members of shards report their clocks in every message. A node follows its own wall clock until
//! that jumps or is contradicted, and again once three of one shard vouch for it. In between, time
//! advances by the monotonic clock, and is steered slowly towards what three of one shard prove.
//! If that is far off, the time is *disputed*, and stays as it is until an operator accepts the
//! jump: what it would expire cannot be brought back.
//!
//! A node that has just started takes the time of peers which have kept it. Only if none has do the
//! wall clocks set it, and never to earlier than the logs prove.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clock_quorum::{
    MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS, WHOLE_SHARD, Walls, overrule,
};
use super::clock_report::{ClockReport, Knowledge, Reading, millis, signed};
use super::{Era, Instant, Now, Timestamp};
use crate::ids::NodeId;

/// Steering gains or loses one part in this many at most, which outruns any monotonic clock's drift.
const STEERING_RATE: u32 = 8;

/// The most that is steered at once. So short a step back leaves no object ahead.
const MAX_STEP: Duration = Duration::from_millis(2 * TOLERANCE_MS as u64);

/// Times that differ by no more are the same. Nodes that chased each other's rounding would all fall
/// behind, by a millisecond a second.
const ROUNDING_MS: i64 = 3;

/// How long members that have all just started wait to hear from one that may have kept the time.
const PATIENCE: Duration = Duration::from_secs(2);

/// A reading counts for this long. A shard's leader and followers hear each other thrice as often.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A reading that may have been on its way for longer says too little. No lease survives such a
/// round trip, so a node that serves always has readings.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1500);

/// While a node follows its wall clock, it asks this often whether it still should.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// Far less than the margin between a lease and the promises that it rests on.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);

pub struct ClusterClock {
    me: NodeId,
    /// The voters of each shard that this node is in.
    shards: Vec<Vec<NodeId>>,
    /// The machine's clocks, as last read.
    machine: Now,
    /// The time is the monotonic clock plus this.
    offset_ms: i64,
    /// While this holds, the time is the machine's wall clock.
    follows_wall: bool,
    /// `None` once the node keeps the time.
    start: Option<Starting>,
    readings: BTreeMap<NodeId, Reading>,
    review_at: Instant,
    /// The steering that the time up to here allows has been used.
    steered_until: Instant,
    /// How far the wall clocks are ahead of the time, if too far to steer by.
    dispute_ms: Option<i64>,
    leapt_to: Option<Timestamp>,
    paused_at: Option<Instant>,
    era: Era,
}

#[derive(Clone, Copy, Default)]
struct Starting {
    /// The last time in the node's log, as an offset, so that it runs on from the start.
    logged_offset_ms: Option<i64>,
    /// Since when the clocks of a shard's quorum have been heard.
    heard_since: Option<Instant>,
}

impl ClusterClock {
    pub fn new(me: NodeId, machine: Now) -> Self {
        Self {
            me,
            shards: Vec::new(),
            machine,
            offset_ms: offset_of(machine),
            follows_wall: true,
            start: Some(Starting::default()),
            readings: BTreeMap::new(),
            review_at: machine.instant,
            steered_until: machine.instant,
            dispute_ms: None,
            leapt_to: None,
            paused_at: None,
            era: Era::default(),
        }
    }

    /// Takes the last time that the node's log noted before this start.
    pub fn resume_from(&mut self, logged: Timestamp) {
        let offset_ms = offset_of(Now { wall: logged, ..self.machine });
        self.start = Some(Starting { logged_offset_ms: Some(offset_ms), heard_since: None });
        self.set(self.time_ms().max(signed(logged)));
    }

    pub fn set_shards<'a>(&mut self, voters: impl Iterator<Item = &'a [NodeId]>) {
        self.shards = voters.map(Vec::from).collect();
        self.shards.iter_mut().for_each(|voters| voters.sort_unstable());
        self.shards.sort_unstable();
        self.shards.dedup();
    }

    /// The monotonic clock as last read, and the time of day then.
    pub fn now(&self) -> Now {
        Now { wall: timestamp(self.time_ms()), ..self.machine }
    }

    /// As [`Self::now`], but by the wall clocks if they dispute it and are later. It is for what must
    /// not outlast its time, and loses nothing by ending early.
    pub fn latest(&self) -> Now {
        let ahead_ms = self.dispute_ms.unwrap_or(0).max(0);
        Now { wall: timestamp(self.time_ms() + ahead_ms), ..self.machine }
    }

    /// How far the machine's wall clock is ahead of the time that the node goes by.
    pub fn skew_ms(&self) -> i64 {
        signed(self.machine.wall) - self.time_ms()
    }

    /// How far most wall clocks are ahead of the time, if that is too far to follow unasked.
    pub fn dispute_ms(&self) -> Option<i64> {
        self.dispute_ms
    }

    /// Where the time last jumped forward to, unless it has jumped back since.
    pub fn leapt_to(&self) -> Option<Timestamp> {
        self.leapt_to
    }

    /// When the monotonic clock was last suspected of having stood still, as it does while some
    /// hypervisors pause a machine. What was timed from before then may have run out.
    pub fn paused_at(&self) -> Option<Instant> {
        self.paused_at
    }

    /// Until this holds the time is a guess, and no object may go by it.
    pub fn keeps_time(&self) -> bool {
        self.start.is_none()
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
        // A process that was frozen for long must not take any jump for drift.
        let drift = millis((machine.instant - before.instant).min(READING_LIFE) / STEERING_RATE);
        if jump.abs() > TOLERANCE_MS + drift {
            self.follows_wall = false;
            // After a pause, a hypervisor or its agent often sets the wall clock alone.
            self.paused_at = (jump > 0).then_some(machine.instant).or(self.paused_at);
        } else if self.follows_wall {
            self.offset_ms = offset_of(machine);
        }
    }

    /// Ends the dispute in favour of the wall clocks, if they are still about `by_ms` ahead, which is
    /// what the operator agreed to. So a second order changes nothing.
    pub fn accept_jump(&mut self, by_ms: i64) {
        self.review();
        let is_agreed = |it: &mut i64| it.abs_diff(by_ms) <= MAX_STEERING_MS.unsigned_abs();
        if let Some(jump_ms) = self.dispute_ms.take_if(is_agreed) {
            tracing::warn!(jump_ms, "the cluster's time jumps, by an operator's order");
            self.set(self.time_ms() + jump_ms);
        }
    }

    /// For a message that echoes one which came `held` ago.
    pub fn report(&self, held: Duration) -> ClockReport {
        let knows = match self.logged_ms() {
            Some(logged) => Knowledge::AtLeast(timestamp(logged)),
            None if self.keeps_time() => Knowledge::Time { skew_ms: self.skew_ms() },
            None => Knowledge::Nothing,
        };
        let held_ms = held.as_millis().try_into().unwrap_or(u32::MAX);
        ClockReport { wall: self.machine.wall, knows, era: self.era, held_ms }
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
        if now >= self.review_at || !(self.follows_wall && self.keeps_time()) {
            self.review_at = now + REVIEW_EVERY;
            self.review();
        }
    }

    fn review(&mut self) {
        let now = self.machine.instant;
        self.readings.retain(|_, reading| now - reading.received < READING_LIFE);
        let walls = self.walls();
        if !self.keeps_time() {
            self.find_time(&walls);
        }
        if self.keeps_time() {
            self.keep_time(&walls);
        }
    }

    fn find_time(&mut self, walls: &Walls) {
        let (now, own, mut times) = (self.machine.instant, signed(self.machine.wall), self.times());
        let logged = self.readings.values().filter_map(Reading::logged).chain(self.logged_ms());
        let floor = walls.floor(logged.collect()).unwrap_or(0);
        let Some(start) = &mut self.start else { return };
        start.heard_since = start.heard_since.or(Some(now)).filter(|_| !walls.by_shard.is_empty());
        let has_waited = start.heard_since.is_some_and(|since| now - since >= PATIENCE);

        // A lone peer that is behind the logs has been paused, with its clocks stopped.
        if times.iter().filter(|time| time.is_far_behind(floor)).count() == 1 {
            times.retain(|time| !time.is_far_behind(floor));
        }
        let time = if !times.is_empty() {
            let is_right = times.iter().all(|time| time.widened().contains(own));
            // From below, since a late message makes a time look later than it may be.
            if is_right { own } else { overrule(0, &times, 1) }
        } else if has_waited || walls.by_shard.iter().any(|shard| shard.len() >= WHOLE_SHARD) {
            walls.surely_reached(floor, own)
        } else {
            return;
        };
        self.set(time);
        self.start = None;
    }

    fn keep_time(&mut self, walls: &Walls) {
        let (own, bounds) = (signed(self.machine.wall), walls.bounds());
        let is_vouched_for = bounds.widened().contains(own) && self.is_vouched_for();
        self.follows_wall &=
            is_vouched_for || walls.all.iter().all(|clock| clock.widened().contains(own));
        let error = |time| if is_vouched_for { own } else { bounds.nearest_to(time) } - time;
        let is_disputed = |time| error(time).abs() > MAX_STEERING_MS;

        let mut time = self.time_ms();
        if !self.follows_wall {
            // A node that leads nothing may hear only one peer. Its own wall clock can second that.
            let times = self.times();
            let is_seconded = times.iter().all(|time| time.widened().contains(own));
            // Peers that lag in steering, or have yet to accept a jump, must not hold this node back.
            let theirs = overrule(time, &times, if is_seconded { 1 } else { 2 });
            let is_closer = is_disputed(time) || error(theirs).abs() <= error(time).abs();
            if is_closer && (theirs - time).abs() > ROUNDING_MS {
                time = theirs;
            }
            if !is_disputed(time) {
                time += self.steer_by(error(time));
            }
            self.set(time);
            self.follows_wall &= is_vouched_for;
        }
        let dispute_ms = is_disputed(time).then(|| error(time));
        if let (None, Some(ahead_ms)) = (self.dispute_ms, dispute_ms) {
            tracing::warn!(ahead_ms, "most wall clocks dispute the cluster's time, which stays");
        }
        self.dispute_ms = dispute_ms;
    }

    /// Whether three clocks of one shard agree with this node's.
    fn is_vouched_for(&self) -> bool {
        let own = signed(self.machine.wall);
        // A late message looks like a clock that is behind. So a reading that fits the time which
        // this node has kept is no reason to leave that for its wall clock.
        let kept = (self.skew_ms().abs() > TOLERANCE_MS).then(|| self.time_ms());
        let vouches = |node: NodeId| {
            node == self.me
                || self.wall_of(node).is_some_and(|peer| {
                    (own - peer.earliest).abs() <= TOLERANCE_MS
                        && kept.is_none_or(|kept| !peer.widened().contains(kept))
                })
        };
        self.shards.iter().any(|voters| voters.iter().filter(|&&it| vouches(it)).count() >= QUORUM)
    }

    /// As much of `wanted_ms` as the time since the last steering allows.
    fn steer_by(&mut self, wanted_ms: i64) -> i64 {
        let now = self.machine.instant;
        let since = self.steered_until.max(now - MAX_STEP * STEERING_RATE);
        let allowed_ms = millis((now - since) / STEERING_RATE);
        let step_ms = wanted_ms.clamp(-allowed_ms, allowed_ms);
        self.steered_until = since + Duration::from_millis(step_ms.unsigned_abs()) * STEERING_RATE;
        step_ms
    }

    fn set(&mut self, time_ms: i64) {
        let step_ms = time_ms - self.time_ms();
        if self.keeps_time() && step_ms.abs() > MAX_STEERING_MS {
            self.leapt_to = (step_ms > 0).then(|| timestamp(time_ms));
        }
        self.offset_ms += step_ms;
        self.follows_wall = self.skew_ms() == 0;
    }

    fn walls(&self) -> Walls {
        let read = |voters: &Vec<_>| voters.iter().filter_map(|&it| self.wall_of(it)).collect();
        let by_shard = self.shards.iter().map(read).filter(|it: &Vec<_>| it.len() >= QUORUM);
        let all = self.readings.keys().chain([&self.me]).filter_map(|&it| self.wall_of(it));
        Walls { all: all.collect(), by_shard: by_shard.collect() }
    }

    fn wall_of(&self, node: NodeId) -> Option<Range> {
        let own = signed(self.machine.wall);
        let own = (node == self.me).then_some(Range { earliest: own, latest: own });
        own.or_else(|| Some(self.readings.get(&node)?.wall_at(self.machine.instant)))
    }

    /// Of the peers that keep it.
    fn times(&self) -> Vec<Range> {
        self.readings.values().filter_map(|it| it.time_at(self.machine.instant)).collect()
    }

    fn logged_ms(&self) -> Option<i64> {
        Some(instant_ms(self.machine.instant) + self.start?.logged_offset_ms?)
    }

    fn time_ms(&self) -> i64 {
        instant_ms(self.machine.instant) + self.offset_ms
    }
}

/// How far the wall clock is ahead of the monotonic one, which only a jump changes by much.
fn offset_of(now: Now) -> i64 {
    signed(now.wall) - instant_ms(now.instant)
}

fn instant_ms(instant: Instant) -> i64 {
    (instant.0 / 1_000_000).cast_signed()
}

fn timestamp(time_ms: i64) -> Timestamp {
    Timestamp(time_ms.max(0).unsigned_abs())
}

#[cfg(test)]
mod tests;
