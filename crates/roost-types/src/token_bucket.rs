//! A token bucket, counted in the time that its tokens take to earn.

use std::time::Duration;

use crate::time::Instant;

/// The default is full.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    /// When all that was spent will have been earned back.
    full_at: Instant,
}

impl TokenBucket {
    /// Returns whether there was enough.
    pub fn spend(&mut self, now: Instant, cost: Duration, capacity: Duration) -> bool {
        let full_at = self.full_at.max(now) + cost;
        let has_enough = full_at - now <= capacity;
        if has_enough {
            self.full_at = full_at;
        }
        has_enough
    }

    /// Spends on work that is already done, whether or not there is enough.
    pub fn charge(&mut self, now: Instant, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// How long it will take to earn back all that was spent.
    pub fn debt(self, now: Instant) -> Duration {
        self.full_at - now
    }

    /// Earns this much at once.
    pub fn credit(&mut self, span: Duration) {
        self.full_at = self.full_at - span;
    }

    pub fn is_full(self, now: Instant) -> bool {
        self.full_at <= now
    }
}
