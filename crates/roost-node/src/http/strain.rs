//! Notices that clients send more than the node has time for, and says which calls to refuse.
//!
//! The sign is a run queue that stays long: a burst or a hiccup clears by itself. A refusal costs
//! much of what an answer does, so only a few are made. They tell clients to hold back, and a
//! client that will not is slowed by its connection while the node goes on with useful work.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use roost_core::time::Instant;

use crate::clock;

/// A call that has waited longer than this for its thread is late.
const LATE: Duration = Duration::from_millis(50);
/// Calls are refused once they have been late for this long. Catching up after a failover is
/// quicker.
const STANDING: Duration = Duration::from_millis(500);
/// After that, late calls are refused until none has been late for this long.
const WARY: Duration = Duration::from_secs(1);
const SAMPLE_EVERY: Duration = Duration::from_millis(2);
/// Of the late calls. A little more than the Rust client adds when none is refused, so that queues
/// shrink and never run dry.
const REFUSES_ONE_IN: u64 = 8;

#[derive(Default)]
pub struct Strain(Arc<Mutex<Gauge>>);

impl Strain {
    /// Now and then gives `spawn` a sample to run beside clients' tasks, to wait as long as they do.
    pub fn admits(&self, now: Instant, spawn: impl FnOnce(BoxFuture<'static, ()>)) -> bool {
        let mut gauge = self.0.lock();
        let (is_due, admits) = (gauge.begin_sample(now), gauge.admits(now));
        drop(gauge);
        if is_due {
            let gauge = Arc::clone(&self.0);
            spawn(Box::pin(async move { gauge.lock().end_sample(clock::instant()) }));
        }
        admits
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
    late_calls: u64,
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
        } else if now - *self.late_since.get_or_insert(now) >= STANDING || now < self.strained_until
        {
            self.strained_until = now + WARY;
        }
    }

    fn admits(&mut self, now: Instant) -> bool {
        let is_late = self.wait > LATE && now < self.strained_until;
        self.late_calls += u64::from(is_late);
        !(is_late && self.late_calls.is_multiple_of(REFUSES_ONE_IN))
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

    /// How many of 800 calls are refused.
    fn refused(gauge: &mut Gauge, now: Instant) -> usize {
        (0..800).filter(|_| !gauge.admits(now)).count()
    }

    #[test]
    fn one_long_pause_refuses_nothing() {
        let (mut gauge, mut now) = Default::default();
        sample(&mut gauge, &mut now, 3000);
        assert_eq!(refused(&mut gauge, now), 0);
    }

    #[test]
    fn a_standing_queue_gets_mostly_answers_and_some_refusals_until_it_is_short_again() {
        let (mut gauge, mut now) = Default::default();
        (0..10).for_each(|_| sample(&mut gauge, &mut now, 60));
        assert_eq!(refused(&mut gauge, now), 100);
        sample(&mut gauge, &mut now, 1);
        assert_eq!(refused(&mut gauge, now), 0);
    }
}
