//! Links to other nodes: mutual TLS, opened on use, with one write to each peer for each batch.
//!
//! A message is delivered at most once and may be lost: when its queue is full, when the
//! connection breaks, or to an emulated partition. Every queue is bounded.
//!
//! [Far links](roost_core::cluster::ClusterMap::is_far_link) and all handshakes have
//! [a thread of their own](far). The driver serves the other links itself.

mod connect;
mod early_news;
mod far;
mod fault_sync;
#[cfg(test)]
mod golden;
mod handshake;
mod in_transit;
#[cfg(feature = "next-release")]
mod next_release;
mod outbox;
mod peer;
mod redial;
mod set;

use std::sync::Arc;
use std::task::Context;

pub use early_news::{config_of_older_peer, tell_neighbours};
pub use far::serve;
pub use fault_sync::{save_faults, take_up_missed_faults};
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage};
use roost_core::time::Instant;
use set::LinkSet;

use crate::net::far_port::FarPort;
use crate::net::{Net, Side};

/// All links, as the driver sees them.
pub struct Links {
    node: Net,
    near: LinkSet,
    far: Option<Arc<FarPort>>,
    /// For the far thread, until the next [`Self::transmit`].
    far_messages: Vec<(NodeId, PeerMessage)>,
}

impl Links {
    pub fn new(node: Net) -> Self {
        let (near, far) = (LinkSet::new(node.clone(), Side::Near), node.far.clone());
        Self { node, near, far, far_messages: Vec::new() }
    }

    /// Appends all that has come by near links, and then a portion of the rest. A peer's new map is
    /// taken up only once it is saved, so messages may name sites, nodes and shards that the core
    /// does not know yet.
    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        self.near.receive(cx, inputs);
        self.far.iter().for_each(|far| far.take_portion(cx, inputs));
    }

    /// Whether [`Self::receive`] has work.
    pub fn has_news(&self) -> bool {
        self.near.has_news() || self.far.as_ref().is_some_and(|far| far.has_arrivals())
    }

    pub fn take_events(&mut self) {
        self.near.take_events();
    }

    /// Queues a message for [`Self::transmit`].
    pub fn send(&mut self, now: Instant, peer: NodeId, message: PeerMessage) {
        match self.near.serves(peer) {
            true => self.near.send(now, peer, &message),
            false => self.far_messages.push((peer, message)),
        }
    }

    /// Writes all that is due, and says when there is next something to write or to receive.
    pub fn transmit(&mut self) -> Instant {
        let due = self.near.transmit();
        if let Some(far) = self.far.as_ref().filter(|_| !self.far_messages.is_empty()) {
            let dropped = far.send(&mut self.far_messages);
            self.node.metrics.messages_dropped.add(dropped as u64);
        }
        due
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.far.iter().for_each(|far| far.stop());
    }
}
