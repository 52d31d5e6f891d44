//! Links to other nodes: mutual TLS, opened on use, with one write to each peer for each batch.
//!
//! A message is delivered at most once and may be lost: when its queue is full, when the
//! connection breaks, or to an emulated partition. Every queue is bounded.
//!
//! [Far links](roost_core::cluster::ClusterMap::is_far_link) and all handshakes have
//! [a thread of their own](far). The driver serves the near ones itself, [unless that makes it slow](lending).

mod busy_meter;
mod connect;
mod early_news;
mod far;
mod fault_sync;
#[cfg(test)]
mod golden;
mod handshake;
mod in_transit;
mod lending;
mod near;
#[cfg(feature = "next-release")]
mod next_release;
mod outbox;
mod peer;
mod redial;
mod set;
mod thread;

use std::io;
use std::sync::Arc;
use std::task::Context;

pub use early_news::tell_neighbours;
pub use far::serve;
pub use fault_sync::{save_faults, take_up_missed_faults};
use lending::Lender;
use near::NearLinks;
use roost_config::ClusterConfig;
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage};
use roost_core::time::Instant;
use set::LinkSet;

use crate::net::{Net, Side};

/// All links, as the driver sees them.
pub struct Links {
    node: Net,
    /// By [`Side`]: both halves, or all in one.
    near: Vec<NearLinks>,
    lender: Option<Lender>,
    /// The core has been given its map.
    config: Arc<ClusterConfig>,
    /// For the far thread, until the next [`Self::transmit`].
    far_messages: Vec<(NodeId, PeerMessage)>,
}

impl Links {
    pub fn new(node: Net) -> io::Result<Self> {
        let sides = node.sides().iter().filter(|&&side| side != Side::Far);
        let may_lend = node.folder().settings.threads.may_lend_links();
        let near = sides.map(|&side| NearLinks::new(LinkSet::new(node.clone(), side), may_lend));
        let (near, lender) = (near.collect::<io::Result<_>>()?, may_lend.then(Lender::default));
        let config = node.folder().config();
        Ok(Self { node, config, near, lender, far_messages: Vec::new() })
    }

    /// Appends all that has come by near links, and then a portion of the rest. A peer's new map is
    /// taken up only once it is saved, so messages may name sites, nodes and shards that the core
    /// does not know yet.
    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        let first = inputs.len();
        self.lender.iter_mut().for_each(|it| it.begin_round(cx, &mut self.near, inputs));
        self.near.iter_mut().for_each(|near| near.receive(cx, inputs));
        self.node.far.iter().for_each(|far| far.take_portion(cx, inputs));

        let config = self.node.folder().glance();
        if !Arc::ptr_eq(&config, &self.config) {
            self.config = Arc::clone(&config);
            inputs.insert(first, Input::Map(Arc::clone(&config.map)));
            self.near.iter_mut().for_each(NearLinks::follow_config);
            self.node.wake_far_thread();
        }
        // Another thread may have read it before its sender was fenced.
        inputs.retain(|input| !matches!(input, Input::Peer(from, _) if !config.admits(*from)));
    }

    /// Whether [`Self::receive`] has work.
    pub fn has_news(&self) -> bool {
        self.near.iter().any(NearLinks::has_news)
            || self.node.far.as_ref().is_some_and(|far| far.has_arrivals())
    }

    pub fn take_events(&mut self) {
        self.near.iter_mut().for_each(NearLinks::take_events);
    }

    /// Queues a message for [`Self::transmit`].
    pub fn send(&mut self, now: Instant, peer: NodeId, message: PeerMessage) {
        match self.node.side_of(&self.config.map, peer) {
            Side::Far => self.far_messages.push((peer, message)),
            side => self.near[side as usize].send(now, peer, message),
        }
    }

    /// Writes all that is due, and says when there is next something to write or to receive.
    pub fn transmit(&mut self) -> Instant {
        let due = self.transmit_near();
        let far = self.node.far.as_ref().map_or(0, |port| port.send(&mut self.far_messages));
        self.count_dropped(far);
        self.lender.iter_mut().for_each(Lender::end_round);
        due
    }

    /// Whether the driver has proved too slow to serve them all.
    pub fn are_lent(&self) -> bool {
        self.near.iter().any(NearLinks::are_lent)
    }

    /// As [`Self::transmit`], in mid-round and only for near links.
    pub fn transmit_near(&mut self) -> Instant {
        let dropped = self.near.iter_mut().map(NearLinks::pass_on).sum();
        self.count_dropped(dropped);
        let due = self.near.iter_mut().filter_map(NearLinks::transmit).min();
        due.unwrap_or(Instant(u64::MAX))
    }

    fn count_dropped(&self, messages: usize) {
        if messages > 0 {
            self.node.metrics.messages_dropped.add(messages as u64);
        }
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.node.far.iter().for_each(|port| port.stop());
    }
}
