//! Links to other nodes: mutual TLS, opened on use, with one write to each peer for each batch.
//!
//! A message is delivered at most once and may be lost: when its queue is full, when the
//! connection breaks, or to an emulated partition. Every queue is bounded.
//!
//! [Far links](roost_core::cluster::ClusterMap::is_far_link) and all handshakes have
//! [a thread of their own](far). The driver serves the near ones itself, [unless that makes it slow](lending).

mod connect;
mod early_news;
mod far;
mod fault_sync;
#[cfg(test)]
mod golden;
mod handshake;
mod in_transit;
mod lending;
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
use roost_config::ClusterConfig;
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage};
use roost_core::time::Instant;
use set::LinkSet;

use crate::net::port::LinkPort;
use crate::net::{Net, Side};

/// All links, as the driver sees them.
pub struct Links {
    node: Net,
    /// `None` while they are lent.
    near: Option<LinkSet>,
    lender: Option<Lender>,
    /// The core has been given its map.
    config: Arc<ClusterConfig>,
    /// For other threads, until the next [`Self::transmit`].
    lent_messages: Vec<(NodeId, PeerMessage)>,
    far_messages: Vec<(NodeId, PeerMessage)>,
}

impl Links {
    pub fn new(node: Net) -> io::Result<Self> {
        let near = Some(LinkSet::new(node.clone(), Side::Near));
        let lender = node.folder().settings.threads.may_lend_links().then(Lender::start);
        let (lent_messages, far_messages) = Default::default();
        let config = node.folder().config();
        Ok(Self { node, config, near, lender: lender.transpose()?, lent_messages, far_messages })
    }

    /// Appends all that has come by near links, and then a portion of the rest. A peer's new map is
    /// taken up only once it is saved, so messages may name sites, nodes and shards that the core
    /// does not know yet.
    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        let first = inputs.len();
        self.lender.iter_mut().for_each(Lender::begin_round);
        if let Some(lender) = self.lender.as_mut().filter(|_| self.lent_messages.is_empty()) {
            lender.review(cx, &mut self.near, inputs);
        }
        match &mut self.near {
            Some(near) => near.receive(cx, inputs),
            None => self.borrower().take_all(cx, inputs),
        }
        self.node.far.iter().for_each(|far| far.take_portion(cx, inputs));

        let config = self.node.folder().glance();
        if !Arc::ptr_eq(&config, &self.config) {
            self.config = Arc::clone(&config);
            inputs.insert(first, Input::Map(Arc::clone(&config.map)));
            self.near.iter_mut().for_each(LinkSet::follow_config);
            self.ports().for_each(|port| port.wake());
        }
        // Another thread may have read it before its sender was fenced.
        inputs.retain(|input| !matches!(input, Input::Peer(from, _) if !config.admits(*from)));
    }

    /// Whether [`Self::receive`] has work.
    pub fn has_news(&self) -> bool {
        self.near.as_ref().map_or_else(|| self.borrower().has_arrivals(), LinkSet::has_news)
            || self.node.far.as_ref().is_some_and(|far| far.has_arrivals())
    }

    pub fn take_events(&mut self) {
        match &mut self.near {
            Some(near) => near.take_events(),
            None => self.borrower().wake(),
        }
    }

    /// Queues a message for [`Self::transmit`].
    pub fn send(&mut self, now: Instant, peer: NodeId, message: PeerMessage) {
        match (self.node.side_of(&self.config.map, peer), &mut self.near) {
            (Side::Near, Some(near)) => near.send(now, peer, &message),
            (Side::Near, None) => self.lent_messages.push((peer, message)),
            (Side::Far, _) => self.far_messages.push((peer, message)),
        }
    }

    /// Writes all that is due, and says when there is next something to write or to receive.
    pub fn transmit(&mut self) -> Instant {
        let due = self.near.as_mut().map_or(Instant(u64::MAX), LinkSet::transmit);
        let lent = self.lender.as_ref().map_or(0, |it| it.port.send(&mut self.lent_messages));
        let far = self.node.far.as_ref().map_or(0, |port| port.send(&mut self.far_messages));
        if lent + far > 0 {
            self.node.metrics.messages_dropped.add((lent + far) as u64);
        }
        self.lender.iter_mut().for_each(Lender::end_round);
        due
    }

    fn ports(&self) -> impl Iterator<Item = &Arc<LinkPort>> {
        self.lender.iter().map(|it| &it.port).chain(&self.node.far)
    }

    fn borrower(&self) -> &LinkPort {
        &self.lender.as_ref().expect("it has lent the near links").port
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.ports().for_each(|port| port.stop());
    }
}
