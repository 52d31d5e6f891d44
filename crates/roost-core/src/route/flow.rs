//! Tells a heavy flow of envelopes from a light one.

use std::time::Duration;

use crate::time::Instant;

const WINDOW: Duration = Duration::from_millis(100);

/// Heavy from `RATE` envelopes a second.
#[derive(Default)]
pub(super) struct Flow<const RATE: u32> {
    since: Instant,
    envelopes: u32,
    was_heavy: bool,
}

impl<const RATE: u32> Flow<RATE> {
    /// Returns whether the flow is heavy.
    pub fn count(&mut self, now: Instant) -> bool {
        let age = now - self.since;
        if age >= WINDOW {
            let is_enough = Duration::from_secs(self.envelopes.into()) >= WINDOW * RATE;
            *self = Self { since: now, envelopes: 0, was_heavy: age < 2 * WINDOW && is_enough };
        }
        self.envelopes += 1;
        self.was_heavy
    }
}
