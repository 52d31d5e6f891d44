//! Says when a refused call should come back.
//!
//! A person is asked back soon, so that no wait outlasts the surge by much. A client with a flood of
//! refused calls would bring the surge back with them, so each of those is given a time of its own.

use std::time::Duration;

use roost_core::time::Instant;

/// A person waits at most a second more than this share of the time that the surge has lasted.
const SHARE_OF_SURGE: u32 = 4;
const LONGEST_FOR_A_PERSON: u8 = 10;
/// A flood's calls are asked back at this share of the rate at which calls were served meanwhile.
const RETURNING_SHARE: f64 = 0.25;
const LONGEST_FOR_A_FLOOD: u8 = 60;
/// What the rate of served calls is taken over.
const RATE_SPAN: Duration = Duration::from_millis(250);

/// In seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetryAfter(pub u8);

impl RetryAfter {
    pub const SOON: Self = Self(1);

    pub fn for_a_person(surge: Duration) -> Self {
        let longest = (1 + (surge / SHARE_OF_SURGE).as_secs()).min(LONGEST_FOR_A_PERSON.into());
        Self(fastrand::u8(1..=longest as u8))
    }
}

#[derive(Default)]
pub struct FloodSchedule {
    booked_until: Instant,
    /// Between two returns.
    gap: Duration,
    /// Since `counted`.
    served: u32,
    counted: Instant,
}

impl FloodSchedule {
    pub fn on_admitted(&mut self, now: Instant) {
        self.served += 1;
        if now - self.counted >= RATE_SPAN {
            self.gap =
                (now - self.counted).min(2 * RATE_SPAN).div_f64(RETURNING_SHARE) / self.served;
            (self.served, self.counted) = (0, now);
        }
    }

    /// An admitted call was not served after all.
    pub fn on_shed(&mut self) {
        self.served = self.served.saturating_sub(1);
    }

    pub fn book(&mut self, now: Instant) -> RetryAfter {
        let seconds = (self.booked_until - now).as_secs();
        if seconds >= LONGEST_FOR_A_FLOOD.into() {
            return RetryAfter(fastrand::u8(LONGEST_FOR_A_FLOOD / 2..=LONGEST_FOR_A_FLOOD));
        }
        self.booked_until = self.booked_until.max(now) + self.gap;
        RetryAfter(seconds as u8 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floods_calls_are_asked_back_no_faster_than_the_node_can_spare() {
        let mut schedule = FloodSchedule::default();
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        (0..=1000).for_each(|millis| schedule.on_admitted(at(millis)));
        let waits = Vec::from_iter((0..80_000).map(|_| schedule.book(at(1000))));
        for second in 1..LONGEST_FOR_A_FLOOD / 2 {
            assert_eq!(waits.iter().filter(|&&wait| wait == RetryAfter(second)).count(), 250);
        }
        assert_eq!(waits.into_iter().max(), Some(RetryAfter(LONGEST_FOR_A_FLOOD)));
    }

    #[test]
    fn a_persons_wait_is_short_beside_the_surge() {
        let waits = |seconds| {
            (0..1000).map(move |_| RetryAfter::for_a_person(Duration::from_secs(seconds)))
        };
        assert_eq!([1, 12, 3600].map(|it| waits(it).max().unwrap().0), [1, 4, 10]);
    }
}
