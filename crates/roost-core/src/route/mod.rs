//! Getting a request to its object and the answer back, and messages to shards and nodes.
//!
//! All that is known here is a hint, but for the `commit_gate`. A wrong hint costs hops or time,
//! and never causes a wrong answer.
//!
//! - The `gateway` retries a client's request until it has an answer or its time is up.
//! - The `directory` tells it where an object is that it has never asked for.
//! - `windows` hold its excess back from a shard that is behind, or that has just got a leader.
//! - `rechecks` find an object that is not in the lost shard where it was last seen.
//! - `client_order` puts a write after all that its client has been told, in a backup.
//! - The `commit_gate` holds a provisional reply until its entry is committed.
//! - The `dispatcher` carries a message to a node or to a shard's leader, and a request at most
//!   once.
//! - The `balance` has a full node hand shards to its neighbours, and `lateness` finds a slow one.
//! - [`roost_transport`] carries those between two nodes, and goes round a slow link.

mod balance;
mod client_order;
mod commit_gate;
mod directory;
mod dispatcher;
mod drain;
mod gateway;
mod held;
mod lanes;
mod lateness;
mod leaders;
mod locations;
mod pending;
mod places;
mod recent_calls;
mod rechecks;
mod request_table;
mod windows;

use std::time::Duration;

use roost_objects::placement::Load;
use roost_raft::Shards;
pub use roost_transport::{BEAT, Beat, LinkHealth, LinkState};
use roost_types::Context;
use roost_types::cluster::NodeState;
use roost_types::cluster::Slot;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId};
use roost_types::request::{Delivery, Location, Reply, Request};
use roost_types::time::Instant;
use roost_types::wire::packet::Datagram;
use roost_types::wire::raft::{CommitNews, Condition, ShardMessage};
use roost_types::wire::residents::DirectoryMessage;
use roost_types::wire::{Address, BalanceReport, LatenessReport, Message, PeerMessage};

use crate::io::ClientId;
use crate::outbox::Outbox;
use commit_gate::CommitGate;
use dispatcher::{Dispatcher, Inbound};
use drain::DrainState;
use gateway::Gateway;

pub struct Router {
    gateway: Gateway,
    commit_gate: CommitGate,
    dispatcher: Dispatcher,
    /// The shards for which a search or an inquiry has just found another leader.
    newly_led: Vec<ShardId>,
    elsewhere: Vec<NodeId>,
}

/// A limping node's clients are spread over this many neighbours, so that they fill none.
const MOST_NAMED: usize = 3;

impl Router {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            gateway: Gateway::new(cx),
            commit_gate: CommitGate::default(),
            dispatcher: Dispatcher::new(cx),
            newly_led: Vec::new(),
            elsewhere: Vec::new(),
        }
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
        self.on_request_since(cx, out, shards, (client, cx.now.instant), request);
    }

    /// For a request that has been at this node since an earlier time, from which its deadline counts.
    pub fn on_request_since(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        arrival: (ClientId, Instant),
        request: Request,
    ) {
        self.gateway.on_request(cx, out, shards, &mut self.dispatcher, arrival, request);
    }

    pub fn on_reply(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, reply: Reply) {
        self.gateway.on_reply(cx, out, shards, &mut self.dispatcher, reply);
    }

    pub fn on_behind(&mut self, cx: &Context, shard: ShardId, wait: Option<Duration>) {
        self.gateway.windows.on_behind(cx.now.instant, shard, wait);
    }

    pub fn on_load(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, load: Load) {
        self.dispatcher.balance.on_load(cx, out, shards, load);
        self.elsewhere = if shards.limps() { self.calm_neighbours(cx) } else { Vec::new() };
        self.elsewhere.sort_by_key(|&node| cx.map.rtt(cx.site(), cx.map.node(node).site));
        self.elsewhere.truncate(MOST_NAMED);
    }

    pub fn likely_leader(&self, cx: &Context, shards: &Shards, shard: ShardId) -> NodeId {
        let heard = || self.dispatcher.last_leader(cx, shard);
        shards.leader_hint(shard).unwrap_or_else(heard)
    }

    /// While this node limps, its nearest calm neighbours.
    pub fn elsewhere(&self) -> &[NodeId] {
        &self.elsewhere
    }

    /// Returns the calm neighbours.
    pub fn on_door_full(&mut self, cx: &Context) -> Vec<NodeId> {
        self.dispatcher.balance.on_door_full(cx.now.instant);
        self.calm_neighbours(cx)
    }

    fn calm_neighbours(&mut self, cx: &Context) -> Vec<NodeId> {
        let mut calm = Vec::from_iter(self.dispatcher.balance.calm().map(|it| it.node));
        calm.retain(|&node| self.dispatcher.is_responsive(cx, node));
        calm
    }

    pub fn on_balance(&mut self, cx: &Context, report: BalanceReport) {
        self.dispatcher.balance.on_report(cx, report);
    }

    pub fn on_lateness(&mut self, cx: &Context, report: LatenessReport) {
        if cx.map.has_node(report.node) {
            self.dispatcher.balance.lateness.on_report(cx.now.instant, report);
        }
    }

    pub fn on_provisional(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        (condition, call): (Condition, Option<Instant>),
        reply: Reply,
    ) {
        for reply in self.commit_gate.on_provisional(cx.now.instant, condition, call, reply) {
            self.gateway.on_reply(cx, out, shards, &mut self.dispatcher, reply);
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
            self.gateway.on_reply(cx, out, shards, &mut self.dispatcher, reply);
        }
    }

    /// Forwards a request that was sent here because this node holds the object's hint for its
    /// region.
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
        out.post(Address::Shard(shard), Message::Delivery(delivery));
    }

    pub fn on_residents(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        message: DirectoryMessage,
    ) {
        self.gateway.locations.on_message(cx, out, shards, message);
    }

    /// Returns any replication that came by a detour, and its sender.
    pub fn on_datagram(
        &mut self,
        cx: &mut Context,
        message: Datagram,
    ) -> Option<(NodeId, ShardMessage)> {
        self.dispatcher.on_datagram(cx, message)
    }

    /// Takes a round-trip sample from Raft's own messages. While shards have no leaders, those are
    /// nearly the only measure of congestion.
    pub fn on_round_trip(&mut self, cx: &Context, peer: NodeId, sent: Instant) {
        self.dispatcher.links.on_round_trip(cx, peer, sent);
    }

    pub fn on_link_down(&mut self, cx: &Context, peer: NodeId) {
        self.dispatcher.links.on_link_down(cx, peer);
    }

    /// Once this node leads nothing, steers the cluster's messages away from it.
    pub fn drain(&mut self) {
        if matches!(self.dispatcher.drain_state, DrainState::Serving | DrainState::Limping) {
            self.dispatcher.drain_state = DrainState::Draining;
        }
    }

    /// Peers keep probing a drained node, and learn of this from its answers.
    pub fn undrain(&mut self) {
        self.dispatcher.undrain();
    }

    /// Whether the peer is silent, drained, limping or fenced.
    pub fn is_out(&mut self, cx: &Context, peer: NodeId) -> bool {
        self.dispatcher.is_dead(cx, peer)
    }

    /// Whether, after a drain, no other node still sends by way of this one.
    pub fn may_stop(&self, now: Instant) -> bool {
        self.dispatcher.drain_state.is_over(now)
    }

    /// Sends posted and relayed messages on their way, and returns the next that is for this node
    /// or for a shard that it leads.
    pub fn next_local_message(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
    ) -> Option<(Address, Message)> {
        let Self { gateway, dispatcher, newly_led, .. } = self;
        loop {
            match dispatcher.next_arrival(cx, out, shards)? {
                Inbound::Message(to, message) => {
                    if let (Address::Shard(shard), Message::Delivery(delivery)) = (to, &message) {
                        dispatcher.balance.on_delivery(shard, delivery.request.operation.writes());
                        dispatcher.on_call(cx, out, delivery.reply_to.gateway, shard);
                    }
                    return Some((to, message));
                }
                Inbound::LeaderFound { shard, is_new } => {
                    gateway.on_leader_found(cx, shard, is_new);
                    newly_led.extend(is_new.then_some(shard));
                }
                Inbound::Break(peer) => gateway.on_break(cx, shards, dispatcher, peer),
            }
        }
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards) {
        self.dispatcher.tick(cx, out, shards);
        self.commit_gate.tick(cx.now.instant);
        self.gateway.tick(cx, out, shards, &mut self.dispatcher);
    }

    /// Snapshot reads that are to try the copies again. The gateway will not respond to them.
    pub fn take_reads_for_copies(&mut self) -> Vec<((ClientId, Instant), Request)> {
        std::mem::take(&mut self.gateway.reads_for_copies)
    }

    /// It leaves in the next flush.
    pub fn replicate(&mut self, peer: NodeId, message: ShardMessage) {
        self.dispatcher.links.replicate(peer, message);
    }

    pub fn drain_outgoing(&mut self) -> impl Iterator<Item = (NodeId, PeerMessage)> {
        self.dispatcher.links.drain_outgoing()
    }

    /// As [`roost_transport::Links::flush_urgent`].
    pub fn flush_urgent(&mut self, cx: &mut Context, gap: Duration) {
        self.dispatcher.links.flush_urgent(cx, gap);
    }

    /// Sends whatever was held back to fill a batch.
    pub fn flush(&mut self, cx: &mut Context) {
        self.dispatcher.on_batch(cx.now.instant);
        self.dispatcher.links.flush(cx);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let has_news = (!self.newly_led.is_empty()).then(Instant::default);
        [has_news, self.gateway.wake_at(), self.dispatcher.wake_at()].into_iter().flatten().min()
    }

    /// Asks who leads a shard from which something is late. If it is another node, now or within a few
    /// seconds, the shard will be among [`Self::take_newly_led`].
    pub fn inquire(&mut self, cx: &Context, shards: &Shards, shard: ShardId) {
        self.dispatcher.inquire(cx, shards, shard);
    }

    /// Must be called in every flush.
    pub fn take_newly_led(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.newly_led)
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
        self.dispatcher.leading_site(cx, shards, shard)
    }

    /// Whether the node seems healthy, for choosing among nodes that could all do a job.
    pub fn is_responsive(&mut self, cx: &Context, node: NodeId) -> bool {
        self.dispatcher.is_responsive(cx, node)
    }

    /// Whether the node should answer sooner than a way round it that would `cost` so much more.
    pub fn is_worth_asking(&mut self, cx: &Context, node: NodeId, cost: Duration) -> bool {
        cx.map.node(node).state != NodeState::Gone
            && self.dispatcher.links.is_worth_asking(cx, node, cost)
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
        self.dispatcher.validate();
    }

    /// The links that have lately carried messages, by peer.
    pub fn link_health(&self, cx: &Context) -> Vec<LinkHealth> {
        self.dispatcher.links.health(cx)
    }
}
