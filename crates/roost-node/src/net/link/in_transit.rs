//! The last stretch of an emulated link within one machine.
//!
//! A real packet travels on while its sender is busy. So a sender writes an emulated one ahead of
//! time, with the moment of its arrival, and the receiver keeps it here until then.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::time::Instant;

/// How long before its arrival a packet is written. Until then it waits in the sender's bounded
/// queues, so little is ever kept here.
pub const LEAD: Duration = Duration::from_millis(5);

/// By the time of arrival, and then in the order of reading.
pub struct InTransit<M> {
    messages: BTreeMap<(Instant, u64), (NodeId, M)>,
    count: u64,
}

impl<M> Default for InTransit<M> {
    fn default() -> Self {
        Self { messages: BTreeMap::new(), count: 0 }
    }
}

impl<M> InTransit<M> {
    pub fn push(&mut self, arrival: Instant, peer: NodeId, message: M) {
        self.count += 1;
        self.messages.insert((arrival, self.count), (peer, message));
    }

    /// The next message that has arrived by `now`, and when it did.
    pub fn pop(&mut self, now: Instant) -> Option<(Instant, NodeId, M)> {
        let first = self.messages.first_entry().filter(|first| first.key().0 <= now)?;
        let ((arrival, _), (peer, message)) = first.remove_entry();
        Some((arrival, peer, message))
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.messages.first_key_value().map(|((arrival, _), _)| *arrival)
    }

    /// No message may follow the news that its link is down, as none could on a real one.
    pub fn lose_all_from(&mut self, peer: NodeId) {
        self.messages.retain(|_, (from, _)| *from != peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_in_order_and_none_before_its_arrival_or_after_its_link_is_down() {
        let mut transit = InTransit::default();
        for (arrival, peer, text) in [(9, 1, "c"), (5, 2, "a"), (5, 2, "b"), (7, 3, "lost")] {
            transit.push(Instant(arrival), NodeId(peer), text);
        }
        transit.lose_all_from(NodeId(3));
        let mut arrived_by =
            |now| -> Vec<_> { std::iter::from_fn(|| Some(transit.pop(Instant(now))?.2)).collect() };
        assert_eq!([4, 8, 9].map(&mut arrived_by), [vec![], vec!["a", "b"], vec!["c"]]);
    }
}
