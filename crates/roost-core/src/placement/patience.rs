//! How long demand must last before an object follows it. It travels with the object.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Timestamp;

const LEAST: Duration = Duration::from_millis(500);
const MOST: Duration = Duration::from_secs(60);

/// Patience halves for each such span that an object has stayed put.
const HALF_LIFE: Duration = Duration::from_secs(60);

/// Lets an object stay where a person put it for a while, yet follow demand within ten seconds.
const AFTER_ORDER: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patience {
    wait_ms: u32,
    arrived: Timestamp,
    /// How long demand had been served from afar when the last move ended. Zero if none caused it.
    delay_ms: u32,
}

impl Patience {
    /// After a move that a person asked for.
    pub fn after_order(now: Timestamp) -> Self {
        Self { wait_ms: millis(AFTER_ORDER), arrived: now, delay_ms: 0 }
    }

    /// After following demand that began at `since`.
    #[must_use]
    pub fn after_following(self, since: Timestamp, now: Timestamp) -> Self {
        let was_ordered = self.delay_ms == 0;
        let wait = if was_ordered { LEAST } else { self.wait_for_challenge(since) };
        Self { wait_ms: millis(wait), arrived: now, delay_ms: millis(now.since(since)).max(1) }
    }

    /// How long a challenge that began at `since` must last.
    ///
    /// Against demand that swings, staying put serves half of it from nearby. So a move paid only
    /// if its demand stayed for longer than the object took to come. If it did not, the object
    /// waits out a whole such visit, and steady swings cause one bad move at most.
    pub fn wait_for_challenge(self, since: Timestamp) -> Duration {
        let wait = Duration::from_millis(self.wait_ms.into());
        let delay = Duration::from_millis(self.delay_ms.into());
        let enjoyed = since.since(self.arrived);
        let wait = if enjoyed < delay.mul_f32(1.2) {
            (wait * 2).max((delay + enjoyed).mul_f32(1.5))
        } else if self.delay_ms > 0 && enjoyed > delay * 4 {
            wait / 2
        } else {
            wait
        };
        let half_lives = (enjoyed.as_secs() / HALF_LIFE.as_secs()).min(16);
        (wait / (1 << half_lives)).clamp(LEAST, MOST)
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
