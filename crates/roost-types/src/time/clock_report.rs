//! What members tell each other of their clocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock_quorum::Range;
use super::{Era, Instant, Timestamp};

/// What a node says of its clocks as it sends a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub(super) wall: Timestamp,
    pub(super) knows: Knowledge,
    pub(super) era: Era,
    /// How long ago the sender got the message that it echoes.
    pub(super) held_ms: u32,
}

/// What the sender knows of the cluster's time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Knowledge {
    Nothing,
    /// It keeps the time, and its wall clock is this far ahead of that.
    Time {
        skew_ms: i64,
    },
    /// It has just started, and its log proves that it is at least this late. Logs note the time
    /// only once wire version 5 is in force.
    AtLeast(Timestamp),
}

pub(super) struct Reading {
    pub report: ClockReport,
    pub received: Instant,
    pub round_trip: Duration,
}

impl Reading {
    pub fn wall_at(&self, now: Instant) -> Range {
        let age = millis(now - self.received);
        let wall = signed(self.report.wall) + age;
        Range { earliest: wall, latest: wall + millis(self.round_trip) + age / 8 }
    }

    pub fn time_at(&self, now: Instant) -> Option<Range> {
        let Knowledge::Time { skew_ms } = self.report.knows else { return None };
        let Range { earliest, latest } = self.wall_at(now);
        let time = |wall: i64| wall.saturating_sub(skew_ms).clamp(0, signed(Timestamp(u64::MAX)));
        Some(Range { earliest: time(earliest), latest: time(latest) })
    }

    pub fn logged(&self) -> Option<i64> {
        let Knowledge::AtLeast(time) = self.report.knows else { return None };
        Some(signed(time))
    }
}

pub fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

/// Leaves room for sums, whatever a peer has sent.
pub fn signed(time: Timestamp) -> i64 {
    time.0.min(u64::MAX >> 2).cast_signed()
}
