//! How a node finds the time after its machine has booted.
//!
//! It takes the time of a clock that kept running: a fellow's, or else a stranger's. Only if there is
//! none do the wall clocks say how much has passed since the logs ended. Two fellows decide at once.
//! Anything less waits until every member of a shard has been heard, since one that is missing might
//! know better. A shard in which so few stayed up needs them all anyway. If they
//! contradict each other, it [waits on](super::doubts).

use std::time::Duration;

use super::{ClusterClock, timestamp};
use crate::ids::NodeId;
use crate::time::Instant;
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS, Walls};
use crate::time::clock_report::{ClockReport, Knowledge, TimeNote, millis, signed};

/// How long a node waits for a better answer. A stranger that takes longer is out of reach.
const PATIENCE: Duration = Duration::from_secs(2);

/// As long as a recovery waits for a vote.
const SLOWEST_ROUND_TRIP: Duration = Duration::from_secs(4);

/// The longest outage that wall clocks alone can prove. They may have jumped instead, and believing
/// them further could delete what is meant to last for days.
pub const LONGEST_UNMEASURED_OUTAGE: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Starter {
    /// It has never run, nor has its cluster, so it may found shards with any two other members.
    #[default]
    Founder,
    /// It is new to a cluster that has a time already, so it never goes by wall clocks.
    Joiner,
    Member,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Starting {
    starter: Starter,
    /// The last in the node's log, and when it was taken up. Its time runs on from then.
    note: Option<(TimeNote, Instant)>,
    /// Since when the clocks of a shard's quorum have been heard.
    heard_since: Option<Instant>,
    is_in_doubt: bool,
}

impl Starting {
    pub fn new(starter: Starter, note: Option<TimeNote>, now: Instant) -> Self {
        Self { starter, note: note.map(|note| (note, now)), ..Self::default() }
    }

    pub fn note_at(self, now: Instant) -> Option<TimeNote> {
        self.note.map(|(note, since)| TimeNote { time: note.time + (now - since), ..note })
    }
}

impl ClusterClock {
    pub(super) fn find_time(&mut self) {
        let Some(mut start) = self.start else { return };
        let (now, mut kept) = (self.machine.instant, self.times());
        let known = latest_believed(&kept, &self.logged_times(), &self.walls());
        let floor = known.unwrap_or(0);
        // A peer that is far behind that has been paused, and has not kept the time after all.
        kept.retain(|time| !time.is_far_behind(floor));
        let walls = self.walls_by(|it| self.corrected_wall_of(it, floor));
        self.lag_ms = 0;
        if !walls.has_quorum() {
            self.start = Some(Starting { heard_since: None, is_in_doubt: false, ..start });
            return self.guess(floor, !kept.is_empty());
        }
        let is_borne_out = matches!(kept[..], [lone] if lone.widened().contains(floor))
            && walls.rule_out_later_than(floor);
        if kept.len() > 1 || is_borne_out {
            return self.begin_to_keep(floor);
        }

        let reached = surely_reached(&walls, floor);
        let waited = now - *start.heard_since.get_or_insert(now);
        let is_founding = start.starter == Starter::Founder && known.is_none();
        let (running, is_complete) = (self.times_in_reach(), self.has_heard_a_whole_shard());
        let (time, is_final) = if !kept.is_empty() {
            // The keeper may have been paused briefly. If not, the clocks would steer it there anyway.
            let time = if Range::at(reached).is_near(floor) { reached } else { floor };
            (time, is_complete && waited >= PATIENCE)
        } else if !running.is_empty() {
            // It settles before a fellow whose contacts are all down goes by the wall clocks.
            let has_waited = self.has_heard_its_contacts() || waited >= PATIENCE / 2;
            (self.time_by(&running, start.starter, floor, reached), is_complete && has_waited)
        } else if is_founding && walls.rule_out_later_than(reached) {
            (reached, walls.has_a_whole_shard() || waited >= PATIENCE)
        } else {
            let is_too_far = known.is_some() && reached - floor > millis(LONGEST_UNMEASURED_OUTAGE);
            let has_nothing_to_learn = walls.has_a_whole_shard()
                && self.awaited().all(|it| self.is_heard(it))
                && self.has_heard_every_stranger();
            let has_waited = has_nothing_to_learn || (is_complete && waited >= PATIENCE);
            (
                if is_too_far { floor } else { reached },
                has_waited && start.starter != Starter::Joiner,
            )
        };
        let is_contradicted = known.is_some()
            && start.starter != Starter::Joiner
            && self.is_contradicted(time, floor);
        if is_final && !is_contradicted {
            return self.begin_to_keep(time);
        }
        if is_final && !start.is_in_doubt {
            tracing::warn!("the clocks contradict each other, so the node waits for the time");
        }
        start.is_in_doubt = is_final;
        if is_contradicted || kept.is_empty() && !is_founding {
            self.ask_contacts();
        }
        self.start = Some(start);
        self.set(time);
        // The wait may be long, and one slow clock must not keep expired tokens good meanwhile.
        self.lag_ms = Range::allowed_by_most(&self.walls().all, 1).earliest - time;
    }

    /// Whether the node has heard all that it can, and lacks the time only since clocks disagree.
    pub fn is_in_doubt(&self) -> bool {
        self.start.is_some_and(|start| start.is_in_doubt)
    }

    /// The time by clocks that are `running` elsewhere. Any of them may be ahead, so the earliest
    /// counts, and the wall clocks here cap it unless the logs show them to be slow.
    fn time_by(&self, running: &[Range], starter: Starter, floor: i64, reached: i64) -> i64 {
        let credible = running.iter().filter(|time| !time.is_far_behind(floor));
        let Some(earliest) = credible.min_by_key(|time| time.latest) else { return floor };
        // Wall clocks that agree with a far node are more precise than its reading.
        if earliest.widened().contains(reached) {
            return reached;
        }
        let walls = self.guessed_bounds();
        let is_capped = starter != Starter::Joiner && !walls.is_far_behind(floor);
        earliest.earliest.min(if is_capped { walls.latest } else { i64::MAX }).max(floor)
    }

    /// A start waits for every member's log, and what a log says does not suffer from a slow answer. A wall
    /// clock's reading does, so a quorum of quick ones must have settled that already.
    pub(super) fn can_use_slow(&self, report: ClockReport, round_trip: Duration) -> bool {
        let (own, now) = (signed(self.machine.wall), self.machine.instant);
        let agrees = |&&node: &&NodeId| {
            let wall = self.readings.get(&node).map(|it| it.wall_at(now));
            node == self.me || wall.is_some_and(|it| Range::at(it.earliest).widened().contains(own))
        };
        !self.keeps_time()
            && round_trip <= SLOWEST_ROUND_TRIP
            && matches!(report.knows, Knowledge::Nothing | Knowledge::AtLeast(_))
            && self.shards.iter().any(|voters| voters.iter().filter(agrees).count() >= QUORUM)
    }

    fn is_heard(&self, node: NodeId) -> bool {
        node == self.me || self.readings.contains_key(&node)
    }

    /// Members that are declared lost are not waited for.
    fn has_heard_a_whole_shard(&self) -> bool {
        self.shards.iter().any(|voters| self.walls_of_all(voters).is_some())
    }

    /// Tokens go by the guess, and one wall clock is a worse one than a keeper's time.
    fn guess(&mut self, known: i64, is_kept: bool) {
        let own = signed(self.machine.wall);
        if is_kept {
            self.set(if (own - known).abs() <= TOLERANCE_MS { own } else { known });
        } else if known > self.time_ms() {
            self.set(known);
        }
    }

    pub(super) fn begin_to_keep(&mut self, time: i64) {
        let own = signed(self.machine.wall);
        self.set(time);
        if (own - time).abs() <= TOLERANCE_MS && self.vouched_range().is_some() {
            self.set(own);
        }
        // Clocks that were put right look like an outage, which must not add to an object's lead.
        if self.own_note().is_some_and(|note| time - signed(note.time) > MAX_STEERING_MS) {
            self.leapt_to = Some(timestamp(time));
        }
        (self.start, self.steered_until) = (None, self.machine.instant);
    }

    /// A clock that was fast when its node stopped still is, unless `floor` shows that it was mended.
    /// So a restart does not settle a dispute.
    pub(super) fn corrected_wall_of(&self, node: NodeId, floor: i64) -> Option<Range> {
        let wall = self.wall_of(node)?;
        let note = if node == self.me { self.own_note() } else { self.readings[&node].note() };
        let by_ms = note.map_or(0, |note| note.fast_by_ms());
        let corrected = Range { earliest: wall.earliest - by_ms, latest: wall.latest - by_ms };
        Some(if corrected.is_far_behind(floor) { wall } else { corrected })
    }
}

/// The latest of the times that were kept or logged. One may have drifted, so three wall clocks cap
/// it, but never below most of the times, and not at all if they are far below those.
fn latest_believed(kept: &[Range], logged: &[Range], walls: &Walls) -> Option<i64> {
    let times = [kept, logged].concat();
    let latest = times.iter().map(|time| time.earliest).max()?;
    // Logs are stale, and must not outvote the keepers.
    let most =
        Range::allowed_by_most(&times, 1).earliest.max(Range::allowed_by_most(kept, 2).earliest);
    let truth = walls.bounds();
    Some(if truth.is_far_behind(most) { latest } else { latest.min(truth.latest.max(most)) })
}

/// The latest time that a right clock of some shard has surely reached. One that is far behind
/// `floor` is wrong, and while only two are known to be, a right one is among the rest.
fn surely_reached(walls: &Walls, floor: i64) -> i64 {
    let by_shard = walls.by_shard.iter().filter_map(|shard| {
        let (wrong, rest): (Vec<Range>, Vec<_>) =
            shard.iter().partition(|it| it.is_far_behind(floor));
        (wrong.len() < QUORUM).then(|| Range::allowed_by(&rest, QUORUM.min(rest.len())).earliest)
    });
    by_shard.max().unwrap_or(floor).min(walls.bounds().widened().latest).max(floor)
}
