//! How a node finds the time after its machine has booted.
//!
//! It takes the time of a clock that kept running: a fellow's, or else a stranger's. Two fellows decide
//! at once. Anything less waits until every member of a shard has been heard, since one that is missing
//! might know better. A shard in which so few stayed up needs them all anyway.
//!
//! If no clock in reach kept running, the node waits for an [order](super::orders). Wall clocks cannot
//! say how long the outage was, since a jump of theirs would look the same. Only a new cluster, which
//! has nothing to lose, goes by them.

use std::time::Duration;

use super::{ClusterClock, timestamp};
use crate::bugs::Bug;
use crate::ids::NodeId;
use crate::time::Instant;
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS, Walls};
use crate::time::clock_report::{ClockReport, Knowledge, TimeNote, signed};

/// How long a node waits for a better answer. A stranger that takes longer is out of reach.
const PATIENCE: Duration = Duration::from_secs(2);

/// As long as a recovery waits for a vote.
const SLOWEST_ROUND_TRIP: Duration = Duration::from_secs(4);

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
    awaits_order: bool,
}

/// What a node can tell from the clocks that it hears.
enum FoundTime {
    /// It may take this time, unless it is still to hear more clocks.
    Time {
        time: i64,
        is_final: bool,
    },
    Unmeasured,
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
        let (now, walls, mut kept) = (self.machine.instant, self.walls(), self.times());
        let known = latest_believed(&kept, &self.logged_times(), &walls);
        let floor = known.unwrap_or(0);
        // A peer that is far behind that has been paused, and has not kept the time after all.
        kept.retain(|time| !time.is_far_behind(floor));
        self.lag_ms = 0;
        if !walls.has_quorum() {
            self.start = Some(Starting { heard_since: None, awaits_order: false, ..start });
            return self.guess(floor, !kept.is_empty());
        }
        let is_borne_out = matches!(kept[..], [lone] if lone.widened().contains(floor))
            && walls.rule_out_later_than(floor);
        if kept.len() > 1 || is_borne_out {
            return self.begin_to_keep(floor);
        }

        let waited = now - *start.heard_since.get_or_insert(now);
        let is_new = known.is_none() && self.setbacks == 0;
        let finding = match self.find_by_running_clocks(&kept, floor, waited) {
            Some(finding) => finding,
            None if is_new => self.find_by_wall_clocks(start.starter, waited),
            None => FoundTime::Unmeasured,
        };
        let awaited_order = std::mem::take(&mut start.awaits_order);
        match finding {
            FoundTime::Time { time, is_final: true } => return self.begin_to_keep(time),
            FoundTime::Time { time, .. } => self.set(time),
            FoundTime::Unmeasured => {
                known.into_iter().for_each(|time| self.set(time));
                start.awaits_order = start.starter != Starter::Joiner
                    && (waited >= PATIENCE || self.has_heard_everyone());
            }
        }
        self.start = Some(start);
        if !(is_new && start.starter == Starter::Founder) {
            self.ask_contacts();
        }
        // The wait may be long, and one slow clock must not keep expired tokens good meanwhile.
        self.lag_ms = Range::allowed_by_most(&walls.all, 1).earliest - self.time_ms();
        if start.awaits_order {
            self.await_order(awaited_order);
        }
    }

    fn await_order(&mut self, has_warned: bool) {
        if !self.trusts_own_clock && !Bug::UnmeasuredOutage.is_planted() {
            if !has_warned {
                tracing::warn!(
                    "no clock in reach is known to have measured the outage, so the node serves \
                     nothing: check the wall clocks, and run `roost accept-time`"
                );
            }
        } else if self.has_heard_a_whole_shard()
            && let Some(time) = self.time_agreed_with(Range::at(signed(self.machine.wall)))
        {
            self.jump_to(time);
        }
    }

    /// Whether the node has heard all that it can, and only an operator can give it the time.
    pub fn awaits_order(&self) -> bool {
        self.start.is_some_and(|start| start.awaits_order)
    }

    /// Whether the node lacks the time, though it is in service in a shard.
    pub fn seeks_time(&self) -> bool {
        self.start.is_some_and(|start| start.starter != Starter::Joiner)
    }

    /// By the one fellow that has `kept` the time, or else by the earliest of the others in reach.
    /// `None` if no clock there has kept running.
    fn find_by_running_clocks(
        &self,
        kept: &[Range],
        floor: i64,
        waited: Duration,
    ) -> Option<FoundTime> {
        let mut running = self.current_times_in_reach();
        running.retain(|time| !time.is_far_behind(floor));
        let (source, has_waited) = match kept.first() {
            Some(&fellow) => (fellow, waited >= PATIENCE),
            None => (
                running.iter().copied().min_by_key(|time| time.latest)?,
                waited >= PATIENCE / 2 || self.has_heard_its_contacts(),
            ),
        };
        let walls = self.walls().bounds();
        let by_walls = walls.nearest_to(source.earliest);
        let is_alone = running.iter().filter(|it| it.is_near(source.earliest)).count() < 2;
        let may_have_been_paused = is_alone && by_walls > source.earliest && self.seeks_time();
        let is_final = has_waited && self.has_heard_a_whole_shard();
        // A long pause of one machine looks like a jump of the wall clocks, so it has measured nothing.
        let is_long_pause = may_have_been_paused && source.is_far_behind(by_walls);
        // Another metro may be ahead after a false order, which must not expire this one's objects.
        // Wall clocks that are behind the logs are plainly wrong, and have no say.
        let may_be_ahead = kept.is_empty()
            && self.seeks_time()
            && walls.is_far_behind(source.earliest)
            && !walls.is_far_behind(floor);
        if (is_long_pause || may_be_ahead) && is_final {
            return Some(FoundTime::Unmeasured);
        }
        // Wall clocks are more precise than a far node's reading. A short pause is made up at once,
        // since they would steer the time there anyway.
        let goes_by_walls = source.widened().contains(by_walls)
            || (may_have_been_paused && source.is_near(by_walls));
        let time = if goes_by_walls { by_walls } else { source.earliest };
        Some(FoundTime::Time { time: time.max(floor), is_final })
    }

    /// For a node that hears of no earlier time at all.
    fn find_by_wall_clocks(&self, starter: Starter, waited: Duration) -> FoundTime {
        let walls = self.walls();
        let time = walls.bounds().earliest;
        let is_final = match starter {
            Starter::Joiner => false,
            Starter::Founder if walls.rule_out_later_than(time) => {
                walls.has_a_whole_shard() || waited >= PATIENCE
            }
            Starter::Founder | Starter::Member => {
                (walls.has_a_whole_shard() && self.has_heard_everyone())
                    || (self.has_heard_a_whole_shard() && waited >= PATIENCE)
            }
        };
        FoundTime::Time { time, is_final }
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

    fn has_heard_everyone(&self) -> bool {
        self.awaited().all(|it| self.readings.contains_key(&it)) && self.has_heard_every_stranger()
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
