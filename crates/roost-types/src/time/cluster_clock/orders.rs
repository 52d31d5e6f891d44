//! Time that no clock measured needs an operator's word.
//!
//! An order bears the operator's own clock, and holds only if three wall clocks of a shard agree with
//! it. So neither a failed time server nor the operator's laptop can move the time alone.

use serde::{Deserialize, Serialize};

use super::ClusterClock;
use crate::bugs::Bug;
use crate::time::clock_quorum::{MAX_STEERING_MS, QUORUM, Range, TOLERANCE_MS};
use crate::time::clock_report::{millis, signed};
use crate::time::{Instant, Timestamp};

/// What the operator's clock showed at some moment. It was read before and after a round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OperatorsClock {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl OperatorsClock {
    pub fn at(time: Timestamp) -> Self {
        Self { earliest: time, latest: time }
    }

    /// Whether another clock, read at the same moment, is within 250 ms of it.
    pub fn agrees_with(self, clock: Timestamp) -> bool {
        overlaps(self.range(0), Range::at(signed(clock)))
    }

    fn range(self, later_ms: i64) -> Range {
        Range { earliest: signed(self.earliest) + later_ms, latest: signed(self.latest) + later_ms }
    }
}

/// It says what the time was at a past moment, so a late or repeated one does no harm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeOrder {
    /// That moment, by the node's monotonic clock.
    pub at: Instant,
    pub clock: OperatorsClock,
    /// The jump that the operator has agreed to. None is needed to count an outage.
    pub jump_ms: Option<i64>,
}

impl ClusterClock {
    /// Lets this machine's wall clock stand for the operator's, so that the node needs no order after a
    /// reboot. That is for a cluster on the operator's own machine.
    pub fn trust_own_clock(&mut self) {
        self.trusts_own_clock = true;
    }

    /// Ends a wait for the time or a dispute, if the order holds. Otherwise nothing changes.
    pub fn accept_time(&mut self, order: TimeOrder) {
        self.review();
        let since_ms = millis(self.machine.instant - order.at);
        let operators = match self.trusts_own_clock {
            true => Range::at(signed(self.machine.wall)),
            false => order.clock.range(since_ms),
        };
        let Some(time) = self.dispute_ms().and_then(|_| self.time_agreed_with(operators)) else {
            return;
        };
        let jump_ms = time - self.time_ms();
        let is_outage = !self.keeps_time() && jump_ms >= -MAX_STEERING_MS;
        let is_agreed = |it: i64| it.abs_diff(jump_ms) <= MAX_STEERING_MS.unsigned_abs();
        if is_outage || order.jump_ms.is_some_and(is_agreed) {
            self.jump_to(time);
        }
    }

    /// The time by the operator's clock and three wall clocks of a shard, if they agree.
    pub(super) fn time_agreed_with(&self, operators: Range) -> Option<i64> {
        let middle = operators.earliest.midpoint(operators.latest);
        if Bug::UncheckedTimeOrder.is_planted() {
            return Some(middle);
        }
        let agrees = |shard: &Vec<Range>| {
            shard.iter().filter(|&&wall| overlaps(operators, wall)).count() >= QUORUM
        };
        let shard = self.walls().by_shard.into_iter().find(agrees)?;
        Some(Range::allowed_by(&shard, QUORUM).nearest_to(middle))
    }

    pub(super) fn jump_to(&mut self, time: i64) {
        let jump_ms = time - self.time_ms();
        tracing::warn!(jump_ms, "the wall clocks' time is accepted");
        if jump_ms < -MAX_STEERING_MS {
            self.count_setback();
        }
        match self.keeps_time() {
            true => self.set(time),
            false => self.begin_to_keep(time),
        }
        self.lag_ms = 0;
    }
}

/// Either may be out by the tolerance.
fn overlaps(one: Range, other: Range) -> bool {
    one.earliest.max(other.earliest) - one.latest.min(other.latest) <= 2 * TOLERANCE_MS
}
