//! Moments whose age includes the time that the machine has slept.
//!
//! The monotonic clock stands still in a sleep, and the wall clock can be set back. So an age is the
//! larger of their two advances. A wall clock that is set forward passes for a sleep.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

thread_local! {
    static STOPPED_WALL_CLOCK: Cell<Option<SystemTime>> = const { Cell::new(None) };
}

/// For tests that pause Tokio's clock. This thread's watches take `time` for the wall clock's.
#[doc(hidden)]
pub fn stop_wall_clock_at(time: SystemTime) {
    STOPPED_WALL_CLOCK.set(Some(time));
}

fn wall_clock() -> SystemTime {
    STOPPED_WALL_CLOCK.get().unwrap_or_else(SystemTime::now)
}

#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub instant: Instant,
    wall: SystemTime,
}

impl Moment {
    pub fn now() -> Self {
        Self { instant: Instant::now(), wall: wall_clock() }
    }

    pub fn earlier_by(self, span: Duration) -> Self {
        Self { instant: self.instant - span, wall: self.wall - span }
    }

    pub fn age(self) -> Duration {
        self.instant.elapsed().max(wall_clock().duration_since(self.wall).unwrap_or_default())
    }

    /// The part of the time since `earlier` that the monotonic clock has missed.
    pub fn slept_since(self, earlier: Self) -> Duration {
        let by_wall = self.wall.duration_since(earlier.wall).unwrap_or_default();
        by_wall.saturating_sub(self.instant - earlier.instant)
    }
}
