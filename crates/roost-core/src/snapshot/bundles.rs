//! Carries the streams between leaders and holders in few packets.
//!
//! Unless it is [heavy](super::way), all that a leading node and a region say to each other passes
//! through one node of that region, its *distributor*. So the leader sends one packet to the region,
//! however many holders it has.
//! A distributor gathers what many leaders have for one holder, and what its holders have for one
//! leader. It keeps nothing else and vouches for nothing, so any node can take its place.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::time::{Instant, earliest};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{Bundle, SnapshotMessage, StreamMessage};

use super::freshness::next_beat;
use crate::outbox::Outbox;

/// How often a distributor sends to each holder.
pub const DISTRIBUTE_EVERY: Duration = Duration::from_millis(200);

/// A region's holders renew a stream at the same time of day, so this is enough to gather them.
const GATHER_RENEWALS: Duration = Duration::from_millis(25);

/// A bundle with this many messages waits no longer.
const MAX_MESSAGES: usize = 256;

#[derive(Default)]
pub struct Bundles {
    /// By the order of their addresses.
    waiting: BTreeMap<(bool, u32), OpenBundle>,
    /// No later than any of them is due.
    wake_at: Option<Instant>,
}

struct OpenBundle {
    to: Address,
    due: Instant,
    bundle: Bundle,
}

impl Bundles {
    /// Sends a message of this node's own.
    pub fn send(&mut self, cx: &Context, distributor: NodeId, message: StreamMessage) {
        if distributor == cx.me {
            self.distribute(cx, message);
        } else {
            self.add(Address::Node(distributor), cx.now.instant, message);
        }
    }

    /// Passes on, as a distributor, a message that is for another.
    pub fn distribute(&mut self, cx: &Context, message: StreamMessage) {
        let to = message.destination();
        let due = match to {
            _ if message.is_urgent() => cx.now.instant,
            Address::Node(_) => next_beat(cx, DISTRIBUTE_EVERY, 0),
            Address::Shard(_) => cx.now.instant + GATHER_RENEWALS,
        };
        self.add(to, due, message);
    }

    fn add(&mut self, to: Address, due: Instant, message: StreamMessage) {
        let order = match to {
            Address::Node(node) => (false, node.0),
            Address::Shard(shard) => (true, shard.0),
        };
        let new = || OpenBundle { to, due, bundle: Bundle::default() };
        let waiting = self.waiting.entry(order).or_insert_with(new);
        waiting.bundle.messages.push(message);
        let is_full = waiting.bundle.messages.len() >= MAX_MESSAGES;
        waiting.due = if is_full { Instant::default() } else { waiting.due.min(due) };
        self.wake_at = earliest(self.wake_at, waiting.due);
    }

    pub fn flush(&mut self, cx: &Context, out: &mut Outbox) {
        let now = cx.now.instant;
        if self.wake_at.is_none_or(|at| now < at) {
            return;
        }
        for (_, OpenBundle { to, bundle, .. }) in self.waiting.extract_if(.., |_, it| it.due <= now)
        {
            out.post_snapshot(cx, to, SnapshotMessage::Bundle(bundle));
        }
        self.wake_at = self.waiting.values().map(|waiting| waiting.due).min();
    }

    pub fn validate(&self) {
        assert!(self.waiting.values().all(|it| self.wake_at.is_some_and(|at| at <= it.due)));
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }
}
