//! Foresees how long a message would wait for its object, by how many wait and how fast they go.
//!
//! The wait of the message that is being handled would not do: it tells of the queue as it was long ago.

use std::time::Duration;

use roost_types::time::Instant;

const MEASURED_OVER: Duration = Duration::from_millis(500);

/// It counts only what this instance has seen arrive, so after a failover it foresees too little.
#[derive(Default)]
pub struct MailQueue {
    waiting: u32,
    /// Only while some have waited without a break.
    pace: Option<Box<MailPace>>,
}

struct MailPace {
    since: Instant,
    begun: u32,
    /// The time for each message in the last two spans. One alone may have had a pause in it.
    gaps: [Duration; 2],
}

impl MailQueue {
    pub fn on_arrival(&mut self) {
        self.waiting = self.waiting.saturating_add(1);
    }

    /// A message has come to the front, perhaps not for the first time.
    pub fn on_front(&mut self, now: Instant) {
        self.waiting = self.waiting.saturating_sub(1);
        if self.waiting == 0 {
            self.pace = None;
            return;
        }
        let fresh = || Box::new(MailPace { since: now, begun: 0, gaps: Default::default() });
        let pace = self.pace.get_or_insert_with(fresh);
        let span = now - pace.since;
        if span >= MEASURED_OVER {
            **pace = MailPace { since: now, begun: 0, gaps: [span / pace.begun, pace.gaps[0]] };
        }
        pace.begun += 1;
    }

    pub fn foreseen_wait(&self) -> Duration {
        let gap = self.pace.as_ref().map(|pace| pace.gaps[0].min(pace.gaps[1]));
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
        (0..=100).for_each(|nth| queue.on_front(at(nth * 10)));
        assert_eq!(queue.foreseen_wait(), Duration::from_secs(10));
        queue.on_front(at(60_000));
        assert_eq!(queue.foreseen_wait(), Duration::from_millis(9990));
    }
}
