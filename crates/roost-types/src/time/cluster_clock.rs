//! The time of day that a node goes by. It is kept, not read: wall clocks steer it, but never make
//! it jump, however many of them agree.
//!
//! A time that was kept by a monotonic clock has surely come, since a pause only makes it late. So
//! has a time in a log. A node therefore goes by the latest of those that it hears of, and one member
//! that ran on puts all others right. Three wall clocks of a shard include a right one, so they
//! bound the truth from both sides: they steer the time, and cap a peer's that has drifted.
//!
//! If they are far from the time, it is *disputed*, and stays as it is until an operator accepts the
//! jump: what it would expire cannot be brought back. If every machine in reach has rebooted, there is
//! no time until an operator gives it. An accepted jump back is a *setback*. Setbacks are counted, and
//! a time from before one proves nothing.

mod borrowing;
mod copies;
mod fellows;
mod keeping;
mod orders;
mod pauses;
mod reading;
mod restarting;
mod starting;
mod strangers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use self::copies::{ClockNews, CopyMark};
pub use self::orders::{OperatorsClock, TimeOrder};
use self::pauses::Stopwatch;
pub use self::reading::ClockReading;
use self::reading::wall_jump_ms;
pub use self::restarting::ClockSetting;
use self::starting::{Starter, Starting};
use self::strangers::ClockRequest;
use super::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS, Walls};
use super::clock_report::{ClockReport, Knowledge, Reading, TimeNote, millis, signed};
use super::{Era, Instant, Now, Timestamp};
use crate::ids::NodeId;

/// Steering gains or loses one part in this many at most, which outruns any monotonic clock's drift.
const STEERING_RATE: u32 = 8;

/// The most that is steered at once. So short a step back leaves no object ahead.
const MAX_STEP: Duration = Duration::from_millis(2 * TOLERANCE_MS as u64);

/// A reading counts for this long. A shard's leader and followers hear each other thrice as often.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A reading that may have been on its way for longer says too little. No lease survives such a
/// round trip, so a node that serves always has readings.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1500);

/// While a node follows its wall clock, it asks this often whether it still should.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// Far less than the margin between a lease and the promises that it rests on.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct ClusterClock {
    me: NodeId,
    /// The voters of each shard that this node is in.
    shards: Vec<Vec<NodeId>>,
    /// Voters that are not worth waiting for.
    lost: Vec<NodeId>,
    /// Voters that joined this node while it kept the time, and have yet to show the same time.
    newcomers: BTreeSet<NodeId>,
    /// It is not enlisted yet, so its fellows do not go by it.
    is_joining: bool,
    /// The rest of the cluster.
    other_nodes: Vec<NodeId>,
    /// Those whose time it borrows while it is in no shard.
    lenders: Vec<NodeId>,
    requests: BTreeMap<NodeId, ClockRequest>,
    pings: Vec<NodeId>,
    /// The machine's clocks, as last read.
    machine: Now,
    /// The time is the monotonic clock plus this.
    offset_ms: i64,
    /// While this holds, the time is the machine's wall clock.
    follows_wall: bool,
    /// The offsets that the wall clock may take the time to before peers vouch for it again.
    vouched_offsets: Range,
    setbacks: u32,
    trusts_own_clock: bool,
    /// `None` once the node keeps the time.
    start: Option<Starting>,
    readings: BTreeMap<NodeId, Reading>,
    /// The last of every peer, whether or not it counts.
    last_heard: BTreeMap<NodeId, Reading>,
    review_at: Instant,
    /// The steering that the time up to here allows has been used.
    steered_until: Instant,
    /// How far the wall clocks are ahead of the time.
    lag_ms: i64,
    /// How far this machine's was ahead of it, when the time was last confirmed, in any run.
    confirmed_skew_ms: i64,
    leapt_to: Option<Timestamp>,
    paused_at: Option<Instant>,
    /// When the time was last compared with the clocks of a shard's quorum.
    compared_at: Instant,
    /// When a fellow's time last leapt ahead, and this node's did not follow at once.
    overtaken_at: Option<Instant>,
    stopwatches: BTreeMap<NodeId, Stopwatch>,
    /// When they are next read in any case, and when if the time seems late.
    stopwatches_due_at: Instant,
    stopwatches_urgent_at: Instant,
    era: Era,
    /// Rises whenever its [copies](Self::copy_after) are outdated.
    revision: u64,
    /// How often the time has been set by more than steering would.
    jumps: u64,
}

impl ClusterClock {
    pub fn new(me: NodeId, machine: Now) -> Self {
        Self {
            me,
            shards: Vec::new(),
            lost: Vec::new(),
            is_joining: false,
            other_nodes: Vec::new(),
            lenders: Vec::new(),
            requests: BTreeMap::new(),
            pings: Vec::new(),
            newcomers: BTreeSet::new(),
            machine,
            offset_ms: offset_of(machine),
            follows_wall: true,
            vouched_offsets: Range::at(offset_of(machine)),
            setbacks: 0,
            trusts_own_clock: false,
            start: Some(Starting::default()),
            readings: BTreeMap::new(),
            last_heard: BTreeMap::new(),
            review_at: machine.instant,
            steered_until: machine.instant,
            lag_ms: 0,
            confirmed_skew_ms: 0,
            leapt_to: None,
            paused_at: None,
            compared_at: machine.instant,
            overtaken_at: None,
            stopwatches: BTreeMap::new(),
            stopwatches_due_at: pauses::first_reading_at(me, machine.instant),
            stopwatches_urgent_at: machine.instant,
            era: Era::default(),
            revision: 0,
            jumps: 0,
        }
    }

    /// Says that the node has run before. `note` is the last in its log, if that has any.
    pub fn resume_from(&mut self, note: Option<TimeNote>) {
        self.start_as(Starter::Member, note);
    }

    /// Says that the node was added to a running cluster, and is not in service yet.
    pub fn join(&mut self, note: Option<TimeNote>) {
        self.start_as(Starter::Joiner, note);
    }

    fn start_as(&mut self, starter: Starter, note: Option<TimeNote>) {
        self.start = Some(Starting::new(starter, note, self.machine.instant));
        if let Some(note) = note {
            self.setbacks = note.setbacks;
            self.confirmed_skew_ms = note.fast_by_ms();
            self.set(self.time_ms().max(signed(note.time)));
        }
    }

    pub fn set_shards<'a>(&mut self, voters: impl Iterator<Item = &'a [NodeId]>) {
        let former = std::mem::replace(&mut self.shards, voters.map(Vec::from).collect());
        self.shards.iter_mut().for_each(|voters| voters.sort_unstable());
        self.shards.sort_unstable();
        self.shards.dedup();
        if self.shards != former {
            self.change_fellows(&former);
        }
        // Nobody checks the time of a node that is in no shard, so it must not bring it into one.
        if self.shards.is_empty() && self.keeps_time() {
            self.start_as(Starter::Joiner, None);
        }
    }

    pub fn set_lost(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        self.lost = self.shards.iter().flatten().copied().filter(|&it| is_lost(it)).collect();
    }

    /// The members to ask for their clocks. Followers do not otherwise hear each other, which
    /// matters only at a start, as it or a member joins, or while some clock or time that this node
    /// hears is not its own.
    pub fn witnesses(&self) -> BTreeSet<NodeId> {
        let (time, times) = (self.time_ms(), self.times());
        let agrees = |it: &Range| it.widened().contains(time);
        let is_settled = self.keeps_time() && !self.is_joining;
        if is_settled && self.walls().all.iter().chain(&times).all(agrees) {
            return self.awaited().filter(|it| self.newcomers.contains(it)).collect();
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

    /// As [`Self::now`], but by the wall clocks if they say that it is late. It is for what must
    /// not outlast its time, and loses nothing by ending early.
    pub fn latest(&self) -> Now {
        let time = self.time_ms();
        // With members lost, one slow clock may keep any three from agreeing that it is late.
        let shards = self.shards.iter().filter(|_| !self.lost.is_empty());
        let walls = shards.filter_map(|voters| self.walls_of_all(voters));
        let lags_ms = walls.map(|walls| Range::allowed_by_most(&walls, 1).earliest - time);
        let lag_ms = lags_ms.chain(self.lag_without_a_quorum_ms()).fold(self.lag_ms, i64::max);
        let ahead_ms = if lag_ms > millis(MAX_STEP) { lag_ms } else { 0 };
        Now { wall: timestamp(time + ahead_ms), ..self.machine }
    }

    /// How late the time is by this machine's wall clock, as far as most of the clocks that the
    /// process has ever heard bear that out. A node that hears too few to dispute its time can still
    /// reach the objects of other metros.
    fn lag_without_a_quorum_ms(&self) -> Option<i64> {
        if self.skew_ms() <= millis(MAX_STEP) || self.walls().has_quorum() {
            return None;
        }
        let heard = self.last_heard.values().map(|it| it.wall_at(self.machine.instant));
        let walls = Vec::from_iter(heard.chain(self.wall_of(self.me)));
        Some(self.skew_ms().min(Range::allowed_by_most(&walls, 1).earliest - self.time_ms()))
    }

    /// How far the machine's wall clock is ahead of the time that the node goes by.
    pub fn skew_ms(&self) -> i64 {
        signed(self.machine.wall) - self.time_ms()
    }

    /// How far most wall clocks are ahead of the time, if only an operator can make the node follow
    /// them. It may be next to nothing if the node [awaits an order](Self::awaits_order).
    pub fn dispute_ms(&self) -> Option<i64> {
        let is_too_far = self.keeps_time() && self.lag_ms.abs() > MAX_STEERING_MS;
        (is_too_far || self.awaits_order()).then_some(self.lag_ms)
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

    /// Whether objects may begin to go by the time. A node cannot tell that it was paused, so a
    /// second keeper or three wall clocks must show that its time is not late.
    pub fn is_confirmed(&self) -> bool {
        self.keeps_time()
            && (!self.times().is_empty() || self.walls().rule_out_later_than(self.time_ms()))
    }

    /// Whether the time is a guess that no peer's time has informed.
    pub fn is_unchecked(&self) -> bool {
        !self.keeps_time() && self.times().is_empty()
    }

    /// Until this holds the time is a guess.
    pub fn keeps_time(&self) -> bool {
        self.start.is_none()
    }

    /// How many accepted jumps back it knows of.
    pub fn setbacks(&self) -> u32 {
        self.setbacks
    }

    /// The latest that this node has heard of.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Strangers are told of a new one, since a write that is stamped in an old era may fail.
    pub fn learn_era(&mut self, era: Era) {
        if era > self.era {
            self.era = era;
            self.revision += 1;
            self.ask_contacts();
        }
    }

    /// Takes a new reading of the machine's clocks.
    pub fn advance(&mut self, machine: Now) {
        let before = std::mem::replace(&mut self.machine, machine);
        let followed_wall = self.follows_wall;
        if let Some(jump) = wall_jump_ms(before, machine) {
            self.follows_wall = false;
            // After a pause, a hypervisor or its agent often sets the wall clock alone.
            if jump > 0 {
                self.suspect_pause();
            }
        } else if self.keeps_time() && !self.vouched_offsets.contains(offset_of(machine)) {
            self.follows_wall = false;
        } else if self.follows_wall {
            self.offset_ms = offset_of(machine);
        }
        self.revision += u64::from(self.follows_wall != followed_wall);
    }

    fn count_setback(&mut self) {
        self.setbacks = self.setbacks.saturating_add(1);
    }

    /// For the node's log, if it keeps the time.
    pub fn note(&self) -> Option<TimeNote> {
        let skew_ms = self.skew_ms().min(self.confirmed_skew_ms);
        let fast_by_ms = if skew_ms > MAX_STEERING_MS { skew_ms } else { 0 };
        self.keeps_time().then(|| TimeNote {
            time: timestamp(self.time_ms()),
            setbacks: self.setbacks,
            fast_by_ms: fast_by_ms.unsigned_abs(),
        })
    }

    /// For a message that echoes one which came `held` ago.
    pub fn report(&self, held: Duration) -> ClockReport {
        let (skew_ms, setbacks) = (self.skew_ms(), self.setbacks);
        let knows = match self.start {
            Some(_) => self.own_note().map_or(Knowledge::Nothing, Knowledge::AtLeast),
            None if setbacks == 0 => Knowledge::Time { skew_ms },
            None => Knowledge::TimeAfterSetback { skew_ms, setbacks },
        };
        let held_ms = held.as_millis().try_into().unwrap_or(u32::MAX);
        ClockReport { wall: self.machine.wall, knows, era: self.era, held_ms }
    }

    /// Takes a peer's report, from a message that echoes the one which this node sent at `echoed`.
    pub fn hear(&mut self, peer: NodeId, report: ClockReport, echoed: Instant) {
        let now = self.machine.instant;
        // At least this much has passed here too, if the clocks run within 10% of each other.
        let held = Duration::from_millis(report.held_ms.into()) / 10 * 9;
        if now - echoed + SHORTEST_PAUSE < held && self.paused_at.is_none_or(|at| at < echoed) {
            tracing::warn!(%peer, "the monotonic clock has stood still, so leases are renewed");
            self.suspect_pause();
        }
        let round_trip = (now - echoed).saturating_sub(held);
        let is_too_slow = round_trip > MAX_ROUND_TRIP && !self.can_use_slow(report, round_trip);
        if is_too_slow || self.paused_at.is_some_and(|at| echoed < at) {
            return;
        }
        let reading = Reading { report, received: now, round_trip };
        self.remember(peer, reading);
        let Some(reading) = self.admit(peer, reading) else { return };
        let (time, setbacks) = (reading.time_at(now), reading.setbacks());
        let before = self.readings.insert(peer, reading).and_then(|it| it.time_at(now));
        let has_leapt = |from: i64| time.is_some_and(|it| it.earliest > from + millis(MAX_STEP));
        let is_news = before.is_some_and(|it| has_leapt(it.latest));
        if setbacks > self.setbacks && (time.is_some() || !self.keeps_time()) {
            self.setbacks = setbacks;
            // One that is later is caught up with like any other, which the wall clocks may refute.
            let earlier = time.filter(|it| it.widened().latest < self.time_ms());
            earlier.into_iter().for_each(|time| self.set(time.earliest));
        }
        let is_urgent = is_news || has_leapt(self.time_ms()) || self.is_checking_pause();
        if now >= self.review_at || is_urgent || !(self.follows_wall && self.keeps_time()) {
            self.review_at = now + REVIEW_EVERY;
            self.review();
        }
        // This node may have been paused. Then what it read before would bear out its late time.
        if is_news && has_leapt(self.time_ms()) {
            self.readings.retain(|&node, _| node == peer);
            self.overtaken_at = Some(now);
        }
    }

    fn review(&mut self) {
        let now = self.machine.instant;
        self.revision += 1;
        self.readings.retain(|_, reading| now - reading.received < READING_LIFE);
        self.defer_to_founders();
        self.find_time();
        if self.keeps_time() {
            self.keep_time();
        }
    }

    fn set(&mut self, time_ms: i64) {
        let step_ms = time_ms - self.time_ms();
        if self.keeps_time() && step_ms.abs() > MAX_STEERING_MS {
            self.leapt_to = (step_ms > 0).then(|| timestamp(time_ms));
        }
        self.revision += 1;
        self.jumps += u64::from(step_ms.abs() > millis(MAX_STEP));
        self.offset_ms += step_ms;
        self.vouched_offsets = Range::at(self.offset_ms);
        self.follows_wall = self.skew_ms() == 0;
    }

    fn walls(&self) -> Walls {
        self.walls_by(|node| self.wall_of(node))
    }

    /// Where the true time lies, if no message took any time.
    fn guessed_bounds(&self) -> Range {
        self.walls_by(|node| Some(Range::at(self.wall_of(node)?.earliest))).bounds()
    }

    fn walls_by(&self, wall_of: impl Fn(NodeId) -> Option<Range>) -> Walls {
        let read = |voters: &Vec<_>| voters.iter().copied().filter_map(&wall_of).collect();
        let by_shard = self.shards.iter().map(read).filter(|it: &Vec<_>| it.len() >= QUORUM);
        let all = self.readings.keys().chain([&self.me]).copied().filter_map(&wall_of);
        Walls { all: all.collect(), by_shard: by_shard.collect() }
    }

    /// The wall clocks of a shard, if all but those of lost members were read, and are a quorum.
    fn walls_of_all(&self, voters: &[NodeId]) -> Option<Vec<Range>> {
        let is_missing = |&it: &NodeId| self.wall_of(it).is_none() && !self.lost.contains(&it);
        let walls = Vec::from_iter(voters.iter().filter_map(|&it| self.wall_of(it)));
        (walls.len() >= QUORUM && !voters.iter().any(is_missing)).then_some(walls)
    }

    fn wall_of(&self, node: NodeId) -> Option<Range> {
        let own = (node == self.me).then(|| Range::at(signed(self.machine.wall)));
        own.or_else(|| Some(self.readings.get(&node)?.wall_at(self.machine.instant)))
    }

    /// Of the fellows that have kept it, and know of every setback.
    fn times(&self) -> Vec<Range> {
        let current = self.readings.values().filter(|it| it.setbacks() == self.setbacks);
        current.filter_map(|it| it.time_at(self.machine.instant)).collect()
    }

    /// Of the nodes that are starting, this one included, if their logs know of every setback.
    fn logged_times(&self) -> Vec<Range> {
        let notes = self.readings.values().filter_map(Reading::note).chain(self.own_note());
        let current = notes.filter(|note| note.setbacks == self.setbacks);
        current.map(|note| Range::at(signed(note.time))).collect()
    }

    fn own_note(&self) -> Option<TimeNote> {
        self.start?.note_at(self.machine.instant)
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
mod model;
#[cfg(test)]
mod tests;
