//! The node's time, for threads that do not keep it.

use super::{ClusterClock, READING_LIFE, STEERING_RATE, instant_ms, offset_of, timestamp};
use crate::time::clock_quorum::TOLERANCE_MS;
use crate::time::clock_report::millis;
use crate::time::{Instant, Now};

/// A [`ClusterClock`] as it stood at one moment, which runs on by the monotonic clock.
#[derive(Clone, Copy)]
pub struct ClockReading {
    machine: Now,
    offset_ms: i64,
    /// As [`ClusterClock::paused_at`].
    pub paused_at: Option<Instant>,
}

impl ClusterClock {
    pub fn reading(&self) -> ClockReading {
        ClockReading { machine: self.machine, offset_ms: self.offset_ms, paused_at: self.paused_at }
    }
}

impl ClockReading {
    /// The time at a later reading of the machine's clocks. `None` if its wall clock has jumped since.
    /// The machine may then have been paused, and nothing that was timed before may be trusted until
    /// the clock itself has judged that.
    pub fn at(&self, machine: Now) -> Option<Now> {
        let wall = timestamp(instant_ms(machine.instant) + self.offset_ms);
        wall_jump_ms(self.machine, machine).is_none().then_some(Now { wall, ..machine })
    }
}

/// How far the wall clock has moved against the monotonic one, if drift cannot explain it.
pub(super) fn wall_jump_ms(before: Now, after: Now) -> Option<i64> {
    let jump = offset_of(after) - offset_of(before);
    // A process that was frozen for long must not take any jump for drift.
    let drift = millis((after.instant - before.instant).min(READING_LIFE) / STEERING_RATE);
    (jump.abs() > TOLERANCE_MS + drift).then_some(jump)
}
