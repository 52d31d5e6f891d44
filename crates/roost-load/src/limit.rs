//! Holds back at the sender what an overloaded receiver would refuse, since refusing costs it time.
//!
//! After a refusal the sender may send a little more than is accepted. The surplus keeps the
//! receiver's queue full, and finds out when it has room again.

use std::ops::Sub;
use std::time::Duration;

/// It stands down once nothing has been refused for this long.
const CALM_AFTER: Duration = Duration::from_secs(1);
const CREDIT_PER_ACCEPTED: f64 = 1.1;
/// Earned whatever the receiver does.
const CREDIT_PER_SECOND: f64 = 200.0;
const MAX_CREDIT: f64 = 1024.0;

/// For one receiver. It admits everything until that refuses something.
pub struct AdaptiveLimit<T>(Option<Credit<T>>);

struct Credit<T> {
    /// From 0 to [`MAX_CREDIT`].
    requests: f64,
    counted: T,
    refused: T,
}

impl<T> Default for AdaptiveLimit<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Copy + Sub<Output = Duration>> AdaptiveLimit<T> {
    /// Whether one more request may be sent. If so, it is counted.
    pub fn admits(&mut self, now: T) -> bool {
        if !self.is_in_force(now) {
            self.0 = None;
        }
        let Some(credit) = &mut self.0 else { return true };
        credit.earn((now - credit.counted).as_secs_f64() * CREDIT_PER_SECOND);
        credit.counted = now;
        let admits = credit.requests >= 1.0;
        credit.requests -= f64::from(admits);
        admits
    }

    pub fn on_accepted(&mut self) {
        self.0.iter_mut().for_each(|credit| credit.earn(CREDIT_PER_ACCEPTED));
    }

    pub fn on_refused(&mut self, now: T) {
        self.0.get_or_insert(Credit { requests: 0.0, counted: now, refused: now }).refused = now;
    }

    pub fn is_in_force(&self, now: T) -> bool {
        self.0.as_ref().is_some_and(|credit| now - credit.refused < CALM_AFTER)
    }
}

impl<T> Credit<T> {
    fn earn(&mut self, requests: f64) {
        self.requests = MAX_CREDIT.min(self.requests + requests);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(limit: &mut AdaptiveLimit<Duration>, now: Duration) -> usize {
        (0..5000).filter(|_| limit.admits(now)).count()
    }

    #[test]
    fn a_receiver_that_refuses_gets_little_more_than_it_accepts_until_it_is_well() {
        let (mut limit, now) = (AdaptiveLimit::default(), Duration::ZERO);
        assert_eq!(admitted(&mut limit, now), 5000);
        limit.on_refused(now);
        (0..95).for_each(|_| limit.on_accepted());
        assert_eq!(admitted(&mut limit, now), 104);
        assert_eq!(admitted(&mut limit, now + CALM_AFTER), 5000);
    }

    #[test]
    fn one_that_accepts_nothing_is_still_tried_and_a_lull_saves_up_no_flood() {
        let mut limit = AdaptiveLimit::default();
        limit.on_refused(Duration::ZERO);
        assert_eq!(admitted(&mut limit, CALM_AFTER / 2), 100);
        (0..5000).for_each(|_| limit.on_accepted());
        assert_eq!(admitted(&mut limit, CALM_AFTER / 2), 1024);
    }
}
