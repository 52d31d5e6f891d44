//! Foresees how long a message would wait for its object, by how many wait and how fast they go.
//!
//! The wait of the message that is being handled would not do: it tells of the queue as it was long ago.

use std::time::Duration;

use roost_types::time::Instant;

const MEASURED_OVER: Duration = Duration::from_millis(500);
const SPANS: usize = 2;
/// To take in and shed a crowd's calls can stop messages for a second. That is no reason to refuse their
/// senders, who are the ones that are paying.
const SPANS_BESIDE_CALLS: usize = 4;

/// It counts only what this instance has seen arrive, so after a failover it foresees too little.
#[derive(Default)]
pub struct MailQueue {
    waiting: u32,
    /// Only while some have waited without a break.
    pace: Option<Box<MailPace>>,
}

#[derive(Default)]
struct MailPace {
    since: Instant,
    begun: u32,
    /// The time for each message in the last spans, newest first. One alone may have had a pause in it.
    gaps: [Duration; SPANS_BESIDE_CALLS],
    has_met_calls: bool,
}

impl MailQueue {
    pub fn on_arrival(&mut self) {
        self.waiting = self.waiting.saturating_add(1);
    }

    /// A message has come to the front, perhaps not for the first time.
    pub fn on_front(&mut self, now: Instant, calls_wait: bool) {
        self.waiting = self.waiting.saturating_sub(1);
        if self.waiting == 0 {
            self.pace = None;
            return;
        }
        let fresh = || Box::new(MailPace { since: now, ..MailPace::default() });
        let pace = self.pace.get_or_insert_with(fresh);
        pace.has_met_calls |= calls_wait;
        let span = now - pace.since;
        if span >= MEASURED_OVER {
            pace.gaps.rotate_right(1);
            (pace.gaps[0], pace.since, pace.begun) = (span / pace.begun, now, 0);
        }
        pace.begun += 1;
    }

    pub fn foreseen_wait(&self) -> Duration {
        let spans = |pace: &MailPace| if pace.has_met_calls { SPANS_BESIDE_CALLS } else { SPANS };
        let gap = self.pace.as_ref().and_then(|it| it.gaps[..spans(it)].iter().copied().min());
        gap.unwrap_or_default().saturating_mul(self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_pace_foretells_the_wait_and_a_pause_does_not() {
        let (mut queue, at) = (MailQueue::default(), |ms| Instant(0) + Duration::from_millis(ms));
        (0..1101).for_each(|_| queue.on_arrival());
        (0..=100).for_each(|nth| queue.on_front(at(nth * 10), false));
        assert_eq!(queue.foreseen_wait(), Duration::from_secs(10));
        queue.on_front(at(60_000), false);
        assert_eq!(queue.foreseen_wait(), Duration::from_millis(9990));
    }

    #[test]
    fn a_crowd_that_stops_messages_for_a_while_foretells_nothing_unless_it_goes_on() {
        let (mut queue, at) = (MailQueue::default(), |ms| Instant(0) + Duration::from_millis(ms));
        (0..241).for_each(|_| queue.on_arrival());
        (0..=30).for_each(|nth| queue.on_front(at(nth * 50), nth == 3));
        assert_eq!(queue.foreseen_wait(), Duration::ZERO);
        (31..=40).for_each(|nth| queue.on_front(at(nth * 50), false));
        assert_eq!(queue.foreseen_wait(), Duration::from_secs(10));
    }
}
