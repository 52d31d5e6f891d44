//! How a node that has just started finds the time.
//!
//! Two peers that have kept it decide. Otherwise the wall clocks must say how much has passed since
//! the latest time that is known, and they may only once every member of a shard has been heard:
//! one that is missing might know better. A shard in which so few stayed up needs them all anyway.

use std::time::Duration;

use super::{ClusterClock, timestamp};
use crate::ids::NodeId;
use crate::time::Instant;
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS, WHOLE_SHARD, Walls};
use crate::time::clock_report::{TimeNote, signed};

/// The least that a node waits for more peers before it goes by wall clocks. One that is starting too may
/// yet hear a keeper in another of its shards.
const PATIENCE: Duration = Duration::from_secs(2);

/// A lone keeper whose time is behind the wall clocks by up to this is taken to have been paused.
/// Any further, and believing the clocks could delete what is meant to last for days.
const LONGEST_PAUSE_MS: i64 = 24 * 3_600_000;

#[derive(Clone, Copy, Default)]
pub(super) struct Starting {
    /// Whether the node has run before. If not, it may found shards with any two other members.
    has_run: bool,
    /// The last in the node's log, and when it was taken up. Its time runs on from then.
    note: Option<(TimeNote, Instant)>,
    /// Since when the clocks of a shard's quorum have been heard.
    heard_since: Option<Instant>,
}

impl Starting {
    pub fn again(note: Option<TimeNote>, now: Instant) -> Self {
        Self { has_run: true, note: note.map(|note| (note, now)), heard_since: None }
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
            self.start = Some(Starting { heard_since: None, ..start });
            return self.guess(floor, !kept.is_empty());
        }

        let reached = surely_reached(&walls, floor);
        let is_borne_out = matches!(kept[..], [lone] if lone.widened().contains(floor))
            && walls.rule_out_later_than(floor);
        let waited = now - *start.heard_since.get_or_insert(now);
        let is_hasty = waited < PATIENCE && self.awaits_upgraded_keeper();
        if (kept.len() > 1 || is_borne_out) && !is_hasty {
            return self.begin_to_keep(floor);
        }
        let is_too_far = kept.len() == 1 && reached - floor > LONGEST_PAUSE_MS;
        let time = if is_too_far { floor } else { reached };
        let is_heard = |node: &NodeId| *node == self.me || self.readings.contains_key(node);
        let is_complete = |voters: &Vec<NodeId>| {
            voters.iter().filter(|it| is_heard(it)).count() >= QUORUM
                && voters.iter().all(|it| is_heard(it) || self.lost.contains(it))
        };
        let is_founding = !start.has_run && known.is_none() && walls.rule_out_later_than(time);
        let is_ready = is_founding || self.shards.iter().any(is_complete);
        let has_nothing_to_learn = kept.is_empty()
            && walls.by_shard.iter().any(|shard| shard.len() >= WHOLE_SHARD)
            && (is_founding || self.awaited().all(|it| is_heard(&it)));
        if has_nothing_to_learn || (is_ready && waited >= PATIENCE) {
            return self.begin_to_keep(time);
        }
        self.start = Some(start);
        self.set(time);
        // The wait may be long, and one slow clock must not keep expired tokens good meanwhile.
        self.lag_ms = Range::allowed_by_most(&walls.all, 1).earliest - time;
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

    fn begin_to_keep(&mut self, time: i64) {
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
    fn corrected_wall_of(&self, node: NodeId, floor: i64) -> Option<Range> {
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
