//! Tells overload from a burst by how long requests wait, after CoDel.
//!
//! The length of a queue says nothing: a failover or a far object holds many requests and takes no
//! time. A burst or a hiccup makes requests late, and clears by itself. Only a queue that stays late
//! has more demand than it can serve, and it is then cut back to the target.

use std::ops::Sub;
use std::time::Duration;

/// A request that has waited longer is late. Queues of this depth still fill whole batches.
const TARGET: Duration = Duration::from_millis(100);
/// A queue stands once every request has been late for this long. Catching up after a failover is
/// quicker.
const INTERVAL: Duration = Duration::from_millis(500);

/// Watches one queue. It stands down once it has had no late request for `CALM_MS`.
pub struct Shedder<T, const CALM_MS: u64 = 1000>(Option<Lateness<T>>);

/// For a queue that is cut back to a short wait. Any hiccup is longer than that, so it stands down
/// before the next one is likely.
pub type DoorShedder<T> = Shedder<T, 250>;

#[derive(Clone, Copy)]
struct Lateness<T> {
    since: T,
    last: T,
    /// Prompt requests no longer end it, since shedding is what makes them prompt.
    is_standing: bool,
}

impl<T, const CALM_MS: u64> Default for Shedder<T, CALM_MS> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Copy + Sub<Output = Duration>, const CALM_MS: u64> Shedder<T, CALM_MS> {
    /// Whether to refuse the request at the head of the queue, which has waited for `delay`.
    pub fn sheds(&mut self, now: T, delay: Duration) -> bool {
        self.sheds_beyond(now, delay, TARGET)
    }

    /// The same for a request that may wait for `allowed`, even in a standing queue.
    pub fn sheds_beyond(&mut self, now: T, delay: Duration, allowed: Duration) -> bool {
        self.0 = self.lateness(now);
        if delay > TARGET {
            let Lateness { since, is_standing, .. } =
                self.0.unwrap_or(Lateness { since: now, last: now, is_standing: false });
            let is_standing = is_standing || now - since >= INTERVAL;
            self.0 = Some(Lateness { since, last: now, is_standing });
        } else {
            self.on_empty();
        }
        let standing = self.0.as_mut().filter(|it| it.is_standing && delay > allowed);
        standing.map(|lateness| lateness.last = now).is_some()
    }

    pub fn is_standing(&self, now: T) -> bool {
        self.lateness(now).is_some_and(|it| it.is_standing)
    }

    /// Whether its requests are late, or it has lately refused some.
    pub fn is_late(&self, now: T) -> bool {
        self.lateness(now).is_some()
    }

    /// For how long it [has been late](Self::is_late).
    pub fn late_for(&self, now: T) -> Option<Duration> {
        self.lateness(now).map(|it| now - it.since)
    }

    fn lateness(&self, now: T) -> Option<Lateness<T>> {
        self.0.filter(|it| now - it.last < Duration::from_millis(CALM_MS))
    }

    /// The queue has run dry, so whatever made its requests late was not their own number.
    pub fn on_empty(&mut self) {
        self.0.take_if(|lateness| !lateness.is_standing);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// The times at which it sheds, of requests every 100 ms with these delays.
    fn shed_at(delays_ms: &[u64]) -> Vec<u64> {
        let mut shedder = Shedder::<_>::default();
        let requests = (0..).step_by(100).zip(delays_ms);
        requests.filter(|&(at, &delay)| shedder.sheds(ms(at), ms(delay))).map(|it| it.0).collect()
    }

    #[test]
    fn one_long_pause_and_short_bursts_shed_nothing() {
        assert_eq!(shed_at(&[3000, 1, 400, 400, 300, 200, 150, 1, 400, 400, 400, 1]), []);
    }

    #[test]
    fn a_standing_queue_loses_its_late_requests_and_only_those() {
        assert_eq!(shed_at(&[150, 150, 150, 150, 150, 150, 90, 110, 90]), [500, 700]);
    }

    #[test]
    fn a_calm_second_ends_the_shedding() {
        assert_eq!(shed_at(&[&[150; 6][..], &[1; 9], &[150]].concat()), [500]);
    }

    #[test]
    fn late_requests_with_an_empty_queue_between_them_are_served() {
        let mut shedder = Shedder::<_>::default();
        for at in (0..3000).step_by(300) {
            assert!(!shedder.sheds(ms(at), ms(300)));
            shedder.on_empty();
        }
    }
}
