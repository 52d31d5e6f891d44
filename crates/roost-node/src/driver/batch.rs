//! When a batch ends.
//!
//! Ending one costs a packet to each peer and a sync in three sites, whatever it holds. So on a
//! crowded node it stays open for as long as each round brings more requests, and reads are
//! answered all along. Any other node ends its batch with every round, and pays no latency for
//! this.

use std::time::Duration;

use roost_core::time::Instant;

const LONGEST: Duration = Duration::from_millis(3);
/// Requests in the usual batch of a crowded node.
const CROWDED: f32 = 4.0;
/// The weight of the last batch in the usual size.
const RECENCY: f32 = 1.0 / 32.0;

#[derive(Default)]
pub struct Batch {
    requests: u32,
    began: Instant,
    /// This round has brought a request.
    is_growing: bool,
    usual_requests: f32,
}

impl Batch {
    pub fn on_request(&mut self, now: Instant) {
        if self.requests == 0 {
            self.began = now;
        }
        self.requests += 1;
        self.is_growing = true;
    }

    /// Asked at the end of each round. If it stays open, another round must follow at once.
    pub fn stays_open(&mut self, now: Instant) -> bool {
        let is_growing = std::mem::take(&mut self.is_growing);
        if is_growing && self.usual_requests >= CROWDED && now - self.began < LONGEST {
            return true;
        }
        let requests = std::mem::take(&mut self.requests) as f32;
        self.usual_requests += (requests - self.usual_requests) * RECENCY;
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(batch: &mut Batch, at_millis: u64, requests: u32) -> bool {
        let now = Instant(0) + Duration::from_millis(at_millis);
        (0..requests).for_each(|_| batch.on_request(now));
        batch.stays_open(now)
    }

    #[test]
    fn a_node_with_time_to_spare_holds_nothing_back() {
        let mut batch = Batch::default();
        assert!((0..1000).all(|at| !round(&mut batch, at, 2)));
    }

    #[test]
    fn a_crowded_batch_ends_when_requests_pause_or_its_time_is_up() {
        let mut batch = Batch { usual_requests: 50.0, ..Batch::default() };
        assert_eq!([round(&mut batch, 0, 9), round(&mut batch, 1, 0)], [true, false]);
        assert_eq!([2, 3, 4, 5].map(|at| round(&mut batch, at, 9)), [true, true, true, false]);
    }
}
