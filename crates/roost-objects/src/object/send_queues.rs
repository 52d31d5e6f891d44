//! Foresees how long an object's next message to a receiver would wait behind its earlier ones.
//!
//! Only one batch is under way to each receiver, so the receiver cannot see how many more wait.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

/// A batch that took less, and had room for more, tells of the distance and not of its receiver's pace.
const SLOW_BATCH: Duration = Duration::from_secs(1);
/// Twice what a batch and its acknowledgement take to be addressed and sent.
const SLOW_BATCH_ROUND_TRIPS: u32 = 6;

/// Only for receivers that messages wait for. It counts what this instance has seen, so after a failover
/// it foresees too little.
#[derive(Default)]
pub struct SendQueues(BTreeMap<ObjectKey, SendQueue>);

#[derive(Default)]
struct SendQueue {
    unsent: u32,
    under_way: Option<SentBatch>,
    /// The time for each message in the last two batches. One alone may have met an outage.
    gaps: [Duration; 2],
}

#[derive(Clone, Copy)]
pub struct SentBatch {
    pub at: Instant,
    pub messages: u32,
    pub is_full: bool,
    pub round_trip: Duration,
}

impl SentBatch {
    fn slow_after(&self) -> Duration {
        SLOW_BATCH.max(self.round_trip * SLOW_BATCH_ROUND_TRIPS)
    }
}

impl SendQueues {
    pub fn on_queued(&mut self, to: &ObjectKey) {
        self.0.entry(to.clone()).or_default().unsent += 1;
    }

    /// The batch before has been acknowledged.
    pub fn on_next_batch(&mut self, to: &ObjectKey, next: SentBatch) {
        if next.messages == 0 {
            self.0.remove(to);
        }
        let Some(queue) = self.0.get_mut(to) else { return };
        queue.unsent = queue.unsent.saturating_sub(next.messages);
        let last = queue.under_way.replace(next);
        let telling = last.filter(|it| it.is_full || next.at - it.at >= it.slow_after());
        let gap = telling.map(|it| (next.at - it.at) / it.messages);
        queue.gaps = [gap.unwrap_or_default(), queue.gaps[0]];
    }

    /// Nothing once a batch is far overdue. Mail for a receiver that is out of reach has its own limits.
    pub fn foreseen_wait(&self, to: &ObjectKey, now: Instant) -> Duration {
        let Some(&SendQueue { unsent, under_way: Some(batch), gaps }) = self.0.get(to) else {
            return Duration::ZERO;
        };
        let (gap, passed) = (gaps[0].min(gaps[1]), now - batch.at);
        if passed > gap.saturating_mul(2 * batch.messages) + batch.slow_after() {
            return Duration::ZERO;
        }
        gap.saturating_mul(unsent + batch.messages).saturating_sub(passed)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each batch has so many messages and takes so many milliseconds. A thousand more follow them.
    fn wait_after(batches: &[(u32, u64)], later_ms: u64) -> Duration {
        let to = ObjectKey::new("shop", "hall", "a").unwrap();
        let (mut queues, mut at) = (SendQueues::default(), Instant(0));
        let round_trip = Duration::from_millis(300);
        for &(messages, ms) in batches.iter().chain(&[(1000, later_ms)]) {
            (0..messages).for_each(|_| queues.on_queued(&to));
            queues.on_next_batch(&to, SentBatch { at, messages, is_full: false, round_trip });
            at = at + Duration::from_millis(ms);
        }
        queues.foreseen_wait(&to, at)
    }

    #[test]
    fn a_slow_receiver_foretells_a_wait_and_neither_distance_nor_an_outage_does() {
        assert_eq!(wait_after(&[(100, 2000), (200, 4000)], 5000), Duration::from_secs(15));
        assert_eq!(wait_after(&[(1, 1100), (1, 1100)], 0), Duration::ZERO);
        assert_eq!(wait_after(&[(1, 10), (1, 60_000)], 0), Duration::ZERO);
    }
}
