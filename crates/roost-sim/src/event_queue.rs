//! What is yet to happen, by time and then in the order that it was planned.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct EventQueue<E> {
    /// Nanoseconds, the count of events planned before, and the place in `events`.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<E>>,
    vacant: Vec<usize>,
    planned: u64,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), planned: 0 }
    }

    pub fn plan(&mut self, at: Duration, event: E) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.order.push(Reverse((nanos(at), self.planned, place)));
        self.planned += 1;
    }

    /// The next event, unless it comes after `limit`.
    pub fn next_until(&mut self, limit: Duration) -> Option<(Duration, E)> {
        let Reverse((at, _, place)) = *self.order.peek().filter(|next| next.0.0 <= nanos(limit))?;
        self.order.pop();
        self.vacant.push(place);
        self.events[place].take().map(|event| (Duration::from_nanos(at), event))
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}
