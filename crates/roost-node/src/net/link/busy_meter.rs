//! How much of a core a thread that serves links has lately used.

use std::time::Duration;

use roost_core::time::Instant;

use crate::clock;

const REVIEW_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BusyMeter {
    /// When it was last read, and the thread's processor time by then.
    last: Option<(Instant, Duration)>,
}

impl BusyMeter {
    /// Now and then, the share of a core that the calling thread has used since the last time, and
    /// how long ago that was.
    pub fn review(&mut self, now: Instant) -> Option<(f64, Duration)> {
        if self.last.is_some_and(|(at, _)| now - at < REVIEW_EVERY) {
            return None;
        }
        let has_run = clock::thread_time();
        let (at, had_run) = self.last.replace((now, has_run))?;
        // Another thread may have taken over as the driver, with a clock of its own.
        Some((has_run.saturating_sub(had_run).div_duration_f64(now - at), now - at))
    }
}
