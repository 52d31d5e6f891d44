//! The time of day that a node goes by. It is kept, not read: wall clocks steer it, but never make
//! it jump, however many of them agree.
//!
//! Members of shards report their clocks in every message. A node follows its own wall clock until
//! that jumps or is contradicted, and again once three of one shard vouch for it. In between, time
//! advances by the monotonic clock, and is steered slowly towards what three of one shard prove.
//! If that is far off, the time is *disputed*, and stays as it is until an operator accepts the
//! jump: what it would expire cannot be brought back. But a node that is behind both those clocks
//! and a peer's time has been paused, and catches up at once.
//!
//! A node that has just started takes the time of peers which have kept it. Only if none has do the
//! wall clocks set it, and never to earlier than the logs prove.

use std::collections::{BTreeMap, BTreeSet};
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

/// How long they wait for more clocks if theirs disagree, since a late start takes an operator to mend.
const PATIENCE_IN_DOUBT: Duration = Duration::from_secs(30);

/// A lone peer whose time is behind the wall clocks by up to this is taken to have been paused.
/// Any further, and believing the clocks could delete what is meant to last for days.
const LONGEST_PAUSE_MS: i64 = 24 * 3_600_000;

/// How far a node follows its wall clock while too few others vouch for it.
const MAX_CREEP_MS: i64 = TOLERANCE_MS / 2;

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
    /// Voters that are not worth waiting for.
    lost: Vec<NodeId>,
    /// The machine's clocks, as last read.
    machine: Now,
    /// The time is the monotonic clock plus this.
    offset_ms: i64,
    /// While this holds, the time is the machine's wall clock.
    follows_wall: bool,
    /// The offset when it was last set or vouched for.
    checked_offset_ms: i64,
    /// `None` once the node keeps the time.
    start: Option<Starting>,
    readings: BTreeMap<NodeId, Reading>,
    review_at: Instant,
    /// The steering that the time up to here allows has been used.
    steered_until: Instant,
    /// How far the wall clocks are ahead of the time.
    lag_ms: i64,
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
            lost: Vec::new(),
            machine,
            offset_ms: offset_of(machine),
            follows_wall: true,
            checked_offset_ms: offset_of(machine),
            start: Some(Starting::default()),
            readings: BTreeMap::new(),
            review_at: machine.instant,
            steered_until: machine.instant,
            lag_ms: 0,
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

    pub fn set_lost(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        self.lost = self.shards.iter().flatten().copied().filter(|&it| is_lost(it)).collect();
    }

    /// The members to ask for their clocks. Followers do not otherwise hear each other, which
    /// matters only while some clock or time that this node hears is not its own.
    pub fn witnesses(&self) -> BTreeSet<NodeId> {
        let (time, times) = (self.time_ms(), self.times());
        if self.walls().all.iter().chain(&times).all(|it| it.widened().contains(time)) {
            return BTreeSet::new();
        }
        self.awaited().collect()
    }

    fn awaited(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.shards.iter().flatten().copied();
        voters.filter(|it| *it != self.me && !self.lost.contains(it))
    }

    /// The monotonic clock as last read, and the time of day then.
    pub fn now(&self) -> Now {
        Now { wall: timestamp(self.time_ms()), ..self.machine }
    }

    /// As [`Self::now`], but by the wall clocks if they dispute it and are later. It is for what must
    /// not outlast its time, and loses nothing by ending early.
    pub fn latest(&self) -> Now {
        let ahead_ms = self.dispute_ms().unwrap_or(0).max(0);
        Now { wall: timestamp(self.time_ms() + ahead_ms), ..self.machine }
    }

    /// How far the machine's wall clock is ahead of the time that the node goes by.
    pub fn skew_ms(&self) -> i64 {
        signed(self.machine.wall) - self.time_ms()
    }

    /// How far most wall clocks are ahead of the time, if that is too far to follow unasked.
    pub fn dispute_ms(&self) -> Option<i64> {
        Some(self.lag_ms).filter(|lag_ms| lag_ms.abs() > MAX_STEERING_MS)
    }

    /// Whether the wall clocks say that the time is late. Another shard's may not be, and a timer
    /// that went there would ring early by the difference.
    pub fn is_late(&self) -> bool {
        self.lag_ms > millis(MAX_STEP)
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
        } else if self.has_crept() {
            self.follows_wall = false;
        } else if self.follows_wall {
            self.offset_ms = offset_of(machine);
        }
    }

    /// A node that could never hear a quorum has nothing better than its wall clock.
    fn has_crept(&self) -> bool {
        (offset_of(self.machine) - self.checked_offset_ms).abs() > MAX_CREEP_MS
            && self.keeps_time()
            && self.shards.iter().any(|voters| voters.len() >= QUORUM)
    }

    /// Ends the dispute in favour of the wall clocks, if they are still about `by_ms` ahead, which is
    /// what the operator agreed to. So a second order changes nothing.
    pub fn accept_jump(&mut self, by_ms: i64) {
        self.review();
        let is_agreed = |it: &i64| it.abs_diff(by_ms) <= MAX_STEERING_MS.unsigned_abs();
        if let Some(jump_ms) = self.dispute_ms().filter(is_agreed) {
            tracing::warn!(jump_ms, "the cluster's time jumps, by an operator's order");
            self.set(self.time_ms() + jump_ms);
            self.lag_ms = 0;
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
        let waited = start.heard_since.map(|since| now - since).unwrap_or_default();
        let is_whole = walls.by_shard.iter().any(|shard| shard.len() >= WHOLE_SHARD);
        let has_waited = |patience| is_whole || waited >= patience;

        // Peers that are behind the logs have been paused, with their clocks stopped.
        if times.iter().filter(|time| time.is_far_behind(floor)).count() < QUORUM {
            times.retain(|time| !time.is_far_behind(floor));
        }
        // So may a lone one that is behind the wall clocks. It takes a quorum of those to tell.
        if let [lone] = times[..] {
            let is_paused =
                |by: i64| (TOLERANCE_MS..=LONGEST_PAUSE_MS).contains(&(by - lone.latest));
            let is_outvoted = is_paused(walls.bounds().earliest.max(0));
            if is_outvoted && has_waited(PATIENCE) {
                times.clear();
            } else if (is_outvoted || is_paused(own)) && !has_waited(PATIENCE) {
                // Tokens go by the guess, and one wall clock is a worse one.
                return self.set(lone.earliest);
            }
        }
        let time = if times.is_empty() {
            let reached = walls.surely_reached(floor, own);
            let may_learn = self.awaited().any(|it| !self.readings.contains_key(&it));
            if !has_waited(if may_learn && walls.doubt(reached) {
                PATIENCE_IN_DOUBT
            } else {
                PATIENCE
            }) {
                return;
            }
            reached
        } else if times.iter().all(|time| time.widened().contains(own)) {
            own
        } else {
            // From below, since a late message makes a time look later than it may be.
            overrule(0, &times, 1)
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
            let mut theirs = overrule(time, &times, if is_seconded { 1 } else { 2 });
            // Two peers that were paused do not outvote a time that two wall clocks bear out.
            if time - theirs > MAX_STEERING_MS && !is_disputed(time) && walls.second(time) {
                theirs = overrule(time, &times, QUORUM);
            }
            let is_closer = is_disputed(time) || error(theirs).abs() <= error(time).abs();
            if is_closer && (theirs - time).abs() > ROUNDING_MS {
                time = theirs;
            }
            // Neither a peer nor the wall clocks could take the time forward alone.
            let furthest = times.iter().map(|time| time.earliest).max().unwrap_or(time);
            let confirmed = furthest.min(bounds.earliest);
            if confirmed > time + TOLERANCE_MS {
                time = confirmed;
                // Or nodes that catch up with each other's steering would add it up.
                self.steered_until = self.machine.instant;
            }
            if !is_disputed(time) {
                time += self.steer_by(error(time));
            }
            self.set(time);
            self.follows_wall &= is_vouched_for;
        }
        if is_vouched_for {
            self.checked_offset_ms = self.offset_ms;
        }
        let ahead_ms = error(time);
        if is_disputed(time) && self.dispute_ms().is_none() {
            tracing::warn!(ahead_ms, "most wall clocks dispute the cluster's time, which stays");
        }
        self.lag_ms = ahead_ms;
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
        self.checked_offset_ms = self.offset_ms;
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
