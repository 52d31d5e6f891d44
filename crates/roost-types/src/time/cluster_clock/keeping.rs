//! How a node that has the time keeps it in step with its peers and the wall clocks.

use std::time::Duration;

use super::{ClusterClock, MAX_STEP, STEERING_RATE, offset_of};
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS};
use crate::time::clock_report::{Reading, millis, signed};

/// Times that differ by no more are the same. Nodes that chased each other's rounding would creep.
const ROUNDING_MS: i64 = 3;

/// How far a node follows its wall clock from where peers last vouched for it.
const MAX_CREEP_MS: i64 = TOLERANCE_MS / 2;

impl ClusterClock {
    pub(super) fn keep_time(&mut self) {
        let (own, walls) = (signed(self.machine.wall), self.walls());
        let vouched = self.vouched_range();
        let truth = if vouched.is_some() { Range::at(own) } else { walls.bounds() };
        self.follows_wall &=
            vouched.is_some() || walls.all.iter().all(|clock| clock.widened().contains(own));
        // With fewer clocks, nothing could show that a peer's time has drifted.
        if !walls.has_quorum() {
            self.lag_ms = 0;
            return;
        }
        self.compared_at = self.machine.instant;
        self.ask_stopwatches();
        if !self.follows_wall {
            self.move_towards(truth);
            self.follows_wall &= vouched.is_some();
        }
        if let Some(Range { earliest, latest }) = vouched {
            let offset_ms = offset_of(self.machine);
            self.vouched_offsets = Range {
                earliest: offset_ms - (own - earliest).min(MAX_CREEP_MS),
                latest: offset_ms + (latest - own).min(MAX_CREEP_MS),
            };
        }
        let ahead_ms = self.lag_behind(truth);
        if ahead_ms.abs() > MAX_STEERING_MS && self.dispute_ms().is_none() {
            tracing::warn!(ahead_ms, "most wall clocks dispute the cluster's time, which stays");
        }
        self.lag_ms = ahead_ms;
        if self.skew_ms() != self.confirmed_skew_ms && self.is_confirmed() {
            self.confirmed_skew_ms = self.skew_ms();
        }
    }

    /// How far `truth` is ahead of the time. A reading widens as it ages, so clocks that are too slow to
    /// follow would come to seem near enough. Their best guesses say whether they are.
    fn lag_behind(&self, truth: Range) -> i64 {
        let time = self.time_ms();
        let lag_ms = truth.nearest_to(time) - time;
        if lag_ms > -MAX_STEERING_MS / 2 {
            return lag_ms;
        }
        let guess = self.guessed_bounds();
        if guess.is_far_behind(time) { guess.latest - time } else { lag_ms }
    }

    /// The wall clocks say that the time is within `truth`.
    fn move_towards(&mut self, truth: Range) {
        let (before, times) = (self.time_ms(), self.times());
        let most = Range::allowed_by_most(&times, 2);
        // Wall clocks that are far behind this node and most of its peers have jumped.
        let have_jumped = truth.is_far_behind(before.min(most.earliest));
        let ceiling = if have_jumped { i64::MAX } else { truth.latest };
        let latest = |times: &[Range]| {
            times.iter().map(|it| it.earliest.min(ceiling)).max().unwrap_or(i64::MIN)
        };
        let (kept, logged) = (latest(&times), latest(&self.logged_times()));

        let error_ms = self.lag_behind(truth);
        let step_ms = if error_ms.abs() > MAX_STEERING_MS { 0 } else { self.steer_by(error_ms) };
        let steered = before + step_ms;
        // A stranger takes the time no further than three wall clocks have surely come.
        let measured = self.time_after_pause().unwrap_or(i64::MIN).min(truth.earliest);
        let (ahead, behind) = (kept.max(logged).max(measured), most.latest.max(truth.latest));
        let time = if ahead > steered + ROUNDING_MS {
            ahead
        } else if behind < steered - ROUNDING_MS {
            // A right wall clock is behind it too, so this node's time has drifted or is stale.
            behind
        } else {
            steered
        };
        if time != steered {
            // Or nodes that catch up with each other's steering would add it up.
            self.steered_until = self.machine.instant;
        }
        // Or the time that it leaves could return in the log of a peer that is down.
        if Range::at(time).is_far_behind(before) {
            self.count_setback();
        }
        self.set(time);
        // What it read before a pause is as late as it was, and would take it back there.
        if time > before + millis(MAX_STEP) + ROUNDING_MS {
            self.readings.clear();
        }
    }

    /// If three clocks of one shard agree with this node's, the times that they would all allow it.
    pub(super) fn vouched_range(&self) -> Option<Range> {
        let (own, now) = (signed(self.machine.wall), self.machine.instant);
        // A late message looks like a clock that is behind. So a reading that fits the time which
        // this node has kept is no reason to leave that for its wall clock.
        let kept = (self.skew_ms().abs() > TOLERANCE_MS).then(|| self.time_ms());
        let allowed = |reading: &Reading| {
            let peer = reading.wall_at(now);
            let above_ms = TOLERANCE_MS - ROUNDING_MS;
            // The peer's clock may be later than it reads, by the whole round trip.
            let below_ms = (above_ms - millis(reading.round_trip)).max(ROUNDING_MS);
            let range =
                Range { earliest: peer.earliest - below_ms, latest: peer.earliest + above_ms };
            let vouches =
                range.contains(own) && kept.is_none_or(|kept| !peer.widened().contains(kept));
            vouches.then_some(range)
        };
        let range = self.shards.iter().find_map(|voters| {
            let ranges: Vec<_> =
                voters.iter().filter_map(|it| allowed(self.readings.get(it)?)).collect();
            let needed = QUORUM - usize::from(voters.contains(&self.me));
            // So many of the ranges hold every time within the result.
            let spare = ranges.len().checked_sub(needed)?;
            Some(Range::allowed_by(&ranges, spare + 1))
        });
        range.filter(|_| self.walls().bounds().widened().contains(own))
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
}
