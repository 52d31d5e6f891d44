//! Whether a shard's requests come faster than some pace, over more than a short burst.

use std::time::Duration;

use roost_types::time::Instant;

#[derive(Clone, Copy)]
pub struct RequestPace {
    /// Between two requests, on average.
    pub gap: Duration,
    /// So many more requests than that exceed the pace, and twice as many are remembered.
    pub burst: u32,
}

/// Each is used with one pace only.
#[derive(Clone, Copy, Default)]
pub struct RequestRate {
    /// Each request moves it on by the gap, so it gains on the clock while they come faster.
    paid_until: Instant,
}

impl RequestRate {
    /// As far above the pace as is remembered.
    pub fn above(now: Instant, pace: RequestPace) -> Self {
        Self { paid_until: now + pace.gap * 2 * pace.burst }
    }

    pub fn on_request(&mut self, now: Instant, pace: RequestPace) {
        let limit = Self::above(now, pace).paid_until;
        self.paid_until = (self.paid_until.max(now) + pace.gap).min(limit);
    }

    pub fn exceeds(self, now: Instant, pace: RequestPace) -> bool {
        self.paid_until - now > pace.gap * pace.burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::BUSY;

    #[test]
    fn a_shard_is_busy_from_twenty_requests_a_second_until_half_a_second_after_the_last() {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let after_ten_seconds = |gap| {
            let mut rate = RequestRate::default();
            (0..=10_000).step_by(gap).for_each(|millis| rate.on_request(at(millis), BUSY));
            [10_000, 10_450, 10_500].map(|millis| rate.exceeds(at(millis), BUSY))
        };
        assert_eq!(after_ten_seconds(50), [false, false, false]);
        assert_eq!(after_ten_seconds(40), [true, true, false]);
    }
}
