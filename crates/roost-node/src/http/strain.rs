//! Notices that clients send more than the node has time for, and says which calls to refuse.
//!
//! The sign is a queue that stays long, since a burst or a hiccup clears by itself. Many clients
//! queue for the node's thread, and one that floods it queues in its own socket. A refusal costs
//! much of what an answer does, so refusals are rationed. They tell clients to hold back, and a
//! client that will not is slowed by its connection while the node goes on with useful work.

use std::time::Duration;

use parking_lot::Mutex;
use roost_core::time::Instant;
use tokio::sync::Notify;

use crate::clock;

/// A call that has waited longer than this for the node's thread, or in its socket, is late.
const LATE: Duration = Duration::from_millis(20);
/// Calls are refused once they have been late for this long. Catching up after a failover is
/// quicker.
const STANDING: Duration = Duration::from_millis(500);
/// After that, any late call is refused until none has been late for this long.
const WARY: Duration = Duration::from_secs(1);
const SAMPLE_EVERY: Duration = Duration::from_millis(2);
/// Enough to clear the backlog that builds up before clients hear of it.
const MAX_REFUSALS: f64 = 20_000.0;
const REFUSALS_PER_ANSWER: f64 = 0.3;

#[derive(Default)]
pub struct Strain {
    gauge: Mutex<Gauge>,
    sample_wanted: Notify,
}

impl Strain {
    /// `backlog` is that of the call's connection.
    pub fn admits(&self, now: Instant, backlog: Duration) -> bool {
        let mut gauge = self.gauge.lock();
        if gauge.begin_sample(now) {
            self.sample_wanted.notify_one();
        }
        gauge.admits(now, backlog)
    }

    /// Runs as a task beside the clients' own, so that it waits as long as they do.
    pub async fn sample(&self) {
        loop {
            self.sample_wanted.notified().await;
            self.gauge.lock().end_sample(clock::instant());
        }
    }
}

#[derive(Default)]
struct Gauge {
    sample_began: Instant,
    is_sampling: bool,
    /// Of the last sample.
    wait: Duration,
    /// When the present run of late samples began.
    late_since: Option<Instant>,
    strained_until: Instant,
    /// Of the ration.
    refusals_spent: f64,
}

impl Gauge {
    fn begin_sample(&mut self, now: Instant) -> bool {
        let is_due = !self.is_sampling && now - self.sample_began >= SAMPLE_EVERY;
        if is_due {
            (self.sample_began, self.is_sampling) = (now, true);
        }
        is_due
    }

    fn end_sample(&mut self, now: Instant) {
        (self.wait, self.is_sampling) = (now - self.sample_began, false);
        if self.wait <= LATE {
            self.late_since = None;
        } else {
            let standing = now - *self.late_since.get_or_insert(now);
            self.on_late(now, standing);
        }
    }

    fn on_late(&mut self, now: Instant, standing: Duration) {
        if standing >= STANDING || now < self.strained_until {
            self.strained_until = now + WARY;
        }
    }

    fn admits(&mut self, now: Instant, backlog: Duration) -> bool {
        if backlog > LATE {
            self.on_late(now, backlog);
        }
        let is_late = self.wait.max(backlog) > LATE && now < self.strained_until;
        let refuses = is_late && self.refusals_spent < MAX_REFUSALS;
        let cost = if refuses { 1.0 } else { -REFUSALS_PER_ANSWER };
        self.refusals_spent = (self.refusals_spent + cost).max(0.0);
        !refuses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes one sample that waits for `wait_ms`.
    fn sample(gauge: &mut Gauge, now: &mut Instant, wait_ms: u64) {
        *now = *now + SAMPLE_EVERY;
        assert!(gauge.begin_sample(*now));
        *now = *now + Duration::from_millis(wait_ms);
        gauge.end_sample(*now);
    }

    #[test]
    fn one_long_pause_refuses_nothing() {
        let (mut gauge, mut now) = Default::default();
        sample(&mut gauge, &mut now, 3000);
        assert!(gauge.admits(now, Duration::ZERO));
    }

    #[test]
    fn a_standing_queue_is_refused_until_it_is_short_again() {
        let (mut gauge, mut now) = Default::default();
        (0..20).for_each(|_| sample(&mut gauge, &mut now, 30));
        assert!(!gauge.admits(now, Duration::ZERO));
        sample(&mut gauge, &mut now, 1);
        assert!(gauge.admits(now, Duration::ZERO));
    }

    #[test]
    fn a_connection_that_stays_behind_is_refused_and_the_others_are_not() {
        let (mut gauge, now) = (Gauge::default(), Instant(0));
        assert!(gauge.admits(now, STANDING / 2));
        assert!(!gauge.admits(now, STANDING));
        assert!(gauge.admits(now, Duration::ZERO));
        assert!(!gauge.admits(now, STANDING / 2));
        assert!(gauge.admits(now + WARY, STANDING / 2));
    }

    #[test]
    fn clients_that_never_hold_back_still_get_mostly_answers() {
        let (mut gauge, mut now) = Default::default();
        (0..20).for_each(|_| sample(&mut gauge, &mut now, 30));
        let answered = (0..1_000_000).filter(|_| gauge.admits(now, Duration::ZERO)).count();
        assert!((700_000..800_000).contains(&answered), "{answered}");
    }
}
