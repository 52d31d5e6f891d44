//! Waits that double with each try.

use std::time::Duration;

use super::Instant;

/// `first`, doubled for each of the `tries` so far, up to `longest`.
pub fn backoff(first: Duration, tries: u32, longest: Duration) -> Duration {
    first.saturating_mul(2_u32.saturating_pow(tries)).min(longest)
}

/// When a sender stops waiting for an acknowledgement. The wait doubles while none comes.
pub struct RetryTimer {
    at: Instant,
    wait: Duration,
    first: Duration,
    longest: Duration,
}

impl RetryTimer {
    /// It is due at once.
    pub fn new(now: Instant, first: Duration, longest: Duration) -> Self {
        Self { at: now, wait: first, first, longest }
    }

    pub fn at(&self) -> Instant {
        self.at
    }

    /// Begins the same wait again.
    pub fn restart(&mut self, now: Instant) {
        self.at = now + self.wait;
    }

    /// Begins the shortest wait.
    pub fn reset(&mut self, now: Instant) {
        self.wait = self.first;
        self.restart(now);
    }

    /// Begins a wait that is twice as long.
    pub fn back_off(&mut self, now: Instant) {
        self.wait = backoff(self.wait, 1, self.longest);
        self.restart(now);
    }
}

#[test]
fn a_wait_doubles_up_to_its_limit_however_many_tries_there_are() {
    let [first, longest] = [3, 20].map(Duration::from_secs);
    let waits = [0, 1, 2, 3, u32::MAX].map(|tries| backoff(first, tries, longest).as_secs());
    assert_eq!(waits, [3, 6, 12, 20, 20]);
}
