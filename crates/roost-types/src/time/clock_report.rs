//! What members tell each other of their clocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock_quorum::{MAX_STEERING, MAX_STEERING_MS, Range};
use super::{Era, Instant, Timestamp};

/// A shorter step back is not worth a sync of its own.
const SHORTEST_CORRECTION: Duration = Duration::from_secs(1);

/// What a node says of its clocks as it sends a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub(super) wall: Timestamp,
    pub(super) knows: Knowledge,
    pub era: Era,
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
    /// It has just started, and has only its log's note.
    AtLeast(TimeNote),
    /// As `Time`, once there has been a setback.
    TimeAfterSetback {
        skew_ms: i64,
        setbacks: u32,
    },
}

/// What a node's log keeps of the time, for its next start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeNote {
    pub time: Timestamp,
    /// How many jumps back had been accepted.
    pub(super) setbacks: u32,
    /// How far the node's wall clock was ahead of the time, if by more than is steered. Only release
    /// 0.4.0 reads it, and without it would follow such a clock after a power cut.
    pub(super) fast_by_ms: u64,
}

impl From<Timestamp> for TimeNote {
    fn from(time: Timestamp) -> Self {
        Self { time, setbacks: 0, fast_by_ms: 0 }
    }
}

impl TimeNote {
    pub(super) fn fast_by_ms(&self) -> i64 {
        signed(Timestamp(self.fast_by_ms))
    }

    /// Whether a start would be misled by `earlier`, which is worse than finding it stale.
    pub fn corrects(&self, earlier: &Self) -> bool {
        earlier.time.since(self.time) >= SHORTEST_CORRECTION
            || self.time.since(earlier.time) > MAX_STEERING
            || self.setbacks != earlier.setbacks
            || self.fast_by_ms.abs_diff(earlier.fast_by_ms) > MAX_STEERING_MS.unsigned_abs()
    }
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub report: ClockReport,
    pub received: Instant,
    pub round_trip: Duration,
}

impl Reading {
    pub fn of_wall_alone(self) -> Self {
        Self { report: ClockReport { knows: Knowledge::Nothing, ..self.report }, ..self }
    }

    pub fn wall_at(&self, now: Instant) -> Range {
        let age = millis(now - self.received);
        let wall = signed(self.report.wall) + age;
        Range { earliest: wall, latest: wall + millis(self.round_trip) + age / 8 }
    }

    pub fn time_at(&self, now: Instant) -> Option<Range> {
        let (Knowledge::Time { skew_ms } | Knowledge::TimeAfterSetback { skew_ms, .. }) =
            self.report.knows
        else {
            return None;
        };
        let Range { earliest, latest } = self.wall_at(now);
        let time = |wall: i64| wall.saturating_sub(skew_ms).clamp(0, signed(Timestamp(u64::MAX)));
        Some(Range { earliest: time(earliest), latest: time(latest) })
    }

    pub fn note(&self) -> Option<TimeNote> {
        let Knowledge::AtLeast(note) = self.report.knows else { return None };
        Some(note)
    }

    pub fn setbacks(&self) -> u32 {
        match self.report.knows {
            Knowledge::Nothing | Knowledge::Time { .. } => 0,
            Knowledge::AtLeast(TimeNote { setbacks, .. })
            | Knowledge::TimeAfterSetback { setbacks, .. } => setbacks,
        }
    }
}

pub fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

/// Leaves room for sums, whatever a peer has sent.
pub fn signed(time: Timestamp) -> i64 {
    time.0.min(u64::MAX >> 2).cast_signed()
}
