//! Getting a request to its object and the answer back, and letters to shards and nodes.
//!
//! Everything here but the `commit_gate` is a hint. A wrong one costs hops or time, and never a right answer.
//!
//! - The `gateway` sees a client's request through, however many copies that takes.
//! - The `directory` tells it where an object is that it has never asked for.
//! - The `commit_gate` holds a provisional reply until its entry is committed.
//! - The `post` carries a letter to a node or to a shard's leader, and a request at most once.
//! - [`roost_transport`] carries those between two nodes, and goes round a slow link.

mod backlog;
mod commit_gate;
mod directory;
mod errand;
mod errands;
mod farewell;
mod gateway;
mod lanes;
mod leaders;
mod locations;
mod post;
mod throttle;

use roost_raft::Shards;
pub use roost_transport::{LinkHealth, LinkState};
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId};
use roost_types::request::{Delivery, Location, Reply, Request};
use roost_types::time::Instant;
use roost_types::wire::packet::RouteMessage;
use roost_types::wire::raft::{CommitNews, Condition, ShardMessage};
use roost_types::wire::residents::ResidentsLetter;
use roost_types::wire::{Address, Letter, PeerMessage};

use crate::io::ClientId;
use crate::outbox::Outbox;
use commit_gate::CommitGate;
use farewell::Farewell;
use gateway::Gateway;
use post::{Arrival, Post};

pub struct Router {
    gateway: Gateway,
    commit_gate: CommitGate,
    post: Post,
}

impl Router {
    pub fn new(cx: &mut Context) -> Self {
        Self { gateway: Gateway::new(cx), commit_gate: CommitGate::default(), post: Post::new(cx) }
    }

    /// Acts as the request's gateway, and responds to the client exactly once.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        client: ClientId,
        request: Request,
    ) {
        self.gateway.on_request(cx, out, shards, &mut self.post, client, request);
    }

    pub fn on_reply(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, reply: Reply) {
        self.gateway.on_reply(cx, out, shards, &mut self.post, reply);
    }

    pub fn on_provisional(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        condition: Condition,
        reply: Reply,
    ) {
        for reply in self.commit_gate.on_provisional(cx.now.instant, condition, reply) {
            self.gateway.on_reply(cx, out, shards, &mut self.post, reply);
        }
    }

    pub fn on_commit_news(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        news: CommitNews,
    ) {
        for reply in self.commit_gate.on_news(cx.now.instant, news) {
            self.gateway.on_reply(cx, out, shards, &mut self.post, reply);
        }
    }

    /// Passes on, as the object's holder, a request whose gateway knew no better way.
    pub fn on_cold_request(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        mut delivery: Delivery,
    ) {
        let object = &delivery.request.object;
        let location = self.locate(cx, shards, object);
        let shard = location.map_or_else(|| cx.map.registrar(Slot::of(object)), |at| at.shard);
        delivery.via = location.and_then(|at| at.via);
        out.post(Address::Shard(shard), Letter::Delivery(delivery));
    }

    pub fn on_residents(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        letter: ResidentsLetter,
    ) {
        self.gateway.locations.on_letter(cx, out, shards, letter);
    }

    /// Returns any replication that came by a detour, and its sender.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        message: RouteMessage,
    ) -> Option<(NodeId, ShardMessage)> {
        self.post.on_message(cx, message)
    }

    /// The peer has answered what was `sent` outside any parcel. With no leaders, little else tells
    /// how full the network is.
    pub fn on_round_trip(&mut self, cx: &Context, peer: NodeId, sent: Instant) {
        self.post.links.on_round_trip(cx, peer, sent);
    }

    pub fn on_link_down(&mut self, cx: &Context, peer: NodeId) {
        self.post.links.on_link_down(cx, peer);
    }

    /// Once this node leads nothing, steers the cluster's letters away from it.
    pub fn drain(&mut self) {
        if self.post.farewell == Farewell::Staying {
            self.post.farewell = Farewell::Draining;
        }
    }

    /// Peers learn of it from this node's next packet, which their probes draw.
    pub fn undrain(&mut self) {
        self.post.take_back_farewell();
    }

    /// Whether, after a drain, no other node still sends by way of this one.
    pub fn may_stop(&self, now: Instant) -> bool {
        self.post.farewell.is_over(now)
    }

    /// Sends posted and relayed letters on their way, and returns the next that is for this node
    /// or for a shard that it leads.
    pub fn next_local_letter(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
    ) -> Option<(Address, Letter)> {
        let Self { gateway, post, .. } = self;
        loop {
            match post.next_arrival(cx, out, shards)? {
                Arrival::Letter(to, letter) => return Some((to, letter)),
                Arrival::LeaderFound { shard, is_new } => {
                    gateway.on_leader_found(cx, shard, is_new);
                }
                Arrival::Break(peer) => gateway.on_break(cx, shards, post, peer),
            }
        }
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards) {
        self.post.tick(cx, out, shards);
        self.commit_gate.tick(cx.now.instant);
        self.gateway.tick(cx, out, shards, &mut self.post);
    }

    /// It leaves in the next flush.
    pub fn replicate(&mut self, peer: NodeId, message: ShardMessage) {
        self.post.links.replicate(peer, message);
    }

    pub fn drain_outgoing(&mut self) -> impl Iterator<Item = (NodeId, PeerMessage)> {
        self.post.links.drain_outgoing()
    }

    /// Sends whatever was held back to fill a batch.
    pub fn flush(&mut self, cx: &mut Context) {
        self.post.links.flush(cx);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.gateway.wake_at().into_iter().chain(self.post.wake_at()).min()
    }

    /// Where the object was last seen, by a reply or in this node's replicas. With `None`, ask its
    /// registrar.
    pub fn locate(
        &mut self,
        cx: &Context,
        shards: &Shards,
        object: &ObjectKey,
    ) -> Option<Location> {
        self.gateway.locations.find(cx, shards, object)
    }

    /// Notes where the object is, or with `None` that it is not where it was last seen.
    pub fn learn(&mut self, cx: &Context, object: &ObjectKey, location: Option<Location>) {
        self.gateway.locations.learn(cx, object, location);
    }

    /// The site that leads the shard, as far as this node knows.
    pub fn leading_site(&self, cx: &Context, shards: &Shards, shard: ShardId) -> Option<SiteId> {
        self.post.leading_site(cx, shards, shard)
    }

    /// Whether the node is fit to be chosen where others would do as well.
    pub fn is_responsive(&mut self, cx: &Context, node: NodeId) -> bool {
        self.post.is_responsive(cx, node)
    }

    /// How many objects are in this node's part of the directory.
    pub fn hints(&self) -> usize {
        self.gateway.locations.directory.hints()
    }

    /// # Panics
    ///
    /// If its parts disagree.
    pub fn validate(&self) {
        self.gateway.validate();
        self.commit_gate.validate();
        self.post.validate();
    }

    /// The links that have lately carried letters, by peer.
    pub fn link_health(&self, cx: &Context) -> Vec<LinkHealth> {
        self.post.links.health(cx)
    }
}
