//! How long a follower promises not to vote, and the shorter lease that its leader may count on.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Instant;

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PromiseLength(u16);

impl PromiseLength {
    /// Its lease outlasts a round trip of 200 ms, and two lost renewals.
    pub const SHORTEST: Self = Self(230);
    /// Its lease covers two lost heartbeats and the round trip of the third.
    pub const LONGEST: Self = Self(900);

    /// The nearest length that is allowed.
    pub fn of(span: Duration) -> Self {
        Self(span.as_millis().clamp(Self::SHORTEST.0.into(), Self::LONGEST.0.into()) as u16)
    }

    /// Never longer than a restart assumes, whatever a message said.
    pub const fn duration(self) -> Duration {
        let millis = if self.0 < Self::LONGEST.0 { self.0 } else { Self::LONGEST.0 };
        Duration::from_millis(millis as u64)
    }

    /// The promise outlasts this even if the leader's clock is 10% slower than the member's.
    pub const fn lease(self) -> Duration {
        Duration::from_millis(self.duration().as_millis() as u64 * 8 / 9)
    }
}

/// A promise as its leader knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// The member made it after this moment on the leader's clock.
    pub asked_at: Instant,
    pub length: PromiseLength,
}

impl LeaseGrant {
    /// How long a lease may rest on it. Not at all if the leader's clock has stood still since.
    pub fn lease_until(self, paused_at: Option<Instant>) -> Instant {
        let is_timed = Some(self.asked_at) > paused_at;
        if is_timed { self.asked_at + self.length.lease() } else { Instant::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_promise_outlasts_its_lease_on_a_clock_a_tenth_slower() {
        for length in (1..=u16::MAX).map(PromiseLength) {
            assert!(length.lease() * 10 < length.duration() * 9, "{length:?}");
            assert!(length.duration() <= PromiseLength::LONGEST.duration());
        }
    }

    #[test]
    fn a_grant_from_before_the_clock_stood_still_makes_no_lease() {
        let grant = LeaseGrant { asked_at: Instant(5), length: PromiseLength::LONGEST };
        assert_eq!(grant.lease_until(Some(Instant(4))), Instant(5) + Duration::from_millis(800));
        assert_eq!(grant.lease_until(Some(Instant(5))), Instant::default());
    }
}
