//! Carries messages to nodes and to shards' leaders, in few hops. None but a reply arrives twice.
//!
//! A request for a shard with no known leader is turned back at once, so that it waits at its
//! gateway, which then knows that it was not applied. Other messages wait here for a while.

use std::collections::VecDeque;
use std::time::Duration;

use roost_load::Overrun;
use roost_raft::Shards;
use roost_transport::{Break, Links};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::cluster::{NodeState, Slot};
use roost_types::ids::{NodeId, ShardId, SiteId};
use roost_types::request::{Delivery, Verdict};
use roost_types::time::Instant;
use roost_types::wire::envelope::{Content, Envelope, LeaderLookup, answering_shard};
use roost_types::wire::packet::Datagram;
use roost_types::wire::raft::{CommitNews, ShardMessage};
use roost_types::wire::{Address, Message};

use super::balance::Balance;
use super::drain::DrainState;
use super::lanes::{goes_by, ways};
use super::leaders::Leaders;
use crate::outbox::Outbox;

/// Two to reach a node, and room for a few that no longer lead.
const MAX_HOPS: u8 = 8;
const MAX_HELD: usize = 1024;
/// Long enough for an election.
const HOLD_MESSAGE: Duration = Duration::from_secs(1);
/// Long enough for a handover to finish.
const HOLD_REQUEST: Duration = Duration::from_millis(100);

/// What the dispatcher has for the rest of its node.
#[expect(clippy::large_enum_variant, reason = "nearly all are messages, which a box would slow")]
pub(super) enum Inbound {
    Message(Address, Message),
    /// A search has ended, or an inquiry has found a new leader.
    LeaderFound {
        shard: ShardId,
        is_new: bool,
    },
    /// Whatever was lately sent to this peer may be lost.
    Break(NodeId),
}

pub(super) struct Dispatcher {
    pub links: Links,
    pub balance: Balance,
    leaders: Leaders,
    unrouted: VecDeque<Envelope>,
    arrivals: VecDeque<Inbound>,
    held: Vec<HeldEnvelope>,
    pub drain_state: DrainState,
    /// This thread can be full though its shards keep up.
    overrun: Overrun<Instant, (NodeId, ShardId)>,
    /// When the last batch ended, what it made a call wait, and how many calls have come since.
    batch: (Instant, Duration, u32),
}

struct HeldEnvelope {
    shard: ShardId,
    until: Instant,
    envelope: Envelope,
}

impl Dispatcher {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            links: Links::new(cx),
            balance: Balance::default(),
            leaders: Leaders::default(),
            unrouted: VecDeque::new(),
            arrivals: VecDeque::new(),
            held: Vec::new(),
            drain_state: DrainState::Serving,
            overrun: Overrun::default(),
            batch: Default::default(),
        }
    }

    fn send_lookup(&mut self, cx: &Context, to: NodeId, lookup: LeaderLookup) {
        self.unrouted.push_back(address(cx, Address::Node(to), Content::Lookup(lookup)));
    }

    pub fn on_datagram(
        &mut self,
        cx: &mut Context,
        message: Datagram,
    ) -> Option<(NodeId, ShardMessage)> {
        self.links.on_datagram(cx, message, &mut self.unrouted)
    }

    /// Routes waiting messages until it finds one for this node.
    pub fn next_arrival(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
    ) -> Option<Inbound> {
        while let Some(broken) = self.links.next_break() {
            self.on_break(cx, out, broken);
        }
        while let Some(peer) = self.links.next_return() {
            for (to, shard) in self.leaders.on_return(cx, peer) {
                self.send_lookup(cx, to, LeaderLookup::WhoLeads { shard, asker: cx.me });
            }
        }
        loop {
            if let Some(arrival) = self.arrivals.pop_front() {
                return Some(arrival);
            }
            if let Some(envelope) = self.unrouted.pop_front() {
                self.route(cx, out, shards, envelope);
                continue;
            }
            let (to, message) = out.next_message()?;
            if matches!(message, Message::Behind(..)) {
                self.balance.on_behind();
            }
            // A wide shard sends a newborn off even to its own site, so it too needs to hear from
            // `route` whether that commits.
            let is_wide = matches!(to, Address::Shard(shard) if cx.map.is_wide(shard));
            if is_here(cx, shards, to) && !is_wide {
                return Some(Inbound::Message(to, message));
            }
            let from_leader = answering_shard(&message).is_some_and(|shard| shards.leads(shard));
            let envelope = Envelope { from_leader, ..address(cx, to, Content::Message(message)) };
            self.route(cx, out, shards, envelope);
        }
    }

    /// No shard sees what a call waits for this thread, so its gateway is told how long that is.
    pub fn on_call(&mut self, cx: &Context, out: &mut Outbox, gateway: NodeId, shard: ShardId) {
        let (_, wait, calls) = &mut self.batch;
        *calls += 1;
        if self.overrun.should_tell(cx.now.instant, (gateway, shard), Some(*wait)) {
            out.post(Address::Node(gateway), Message::Behind(shard, Some(*wait)));
        }
    }

    pub fn on_batch(&mut self, now: Instant) {
        let (ended, _, calls) = self.batch;
        self.batch = (now, self.overrun.on_whole_batch(now, now - ended, calls), 0);
    }

    pub fn tick(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards) {
        self.links.tick(cx);
        for (to, report) in self.links.drain_reports() {
            out.post(Address::Node(to), Message::Link(report));
        }
        for (to, lookup) in self.leaders.tick(cx, shards, |node| self.links.is_silent(node)) {
            self.send_lookup(cx, to, lookup);
        }
        let now = cx.now.instant;
        self.balance.lateness.tick(now);
        let stands_aside = || shards.limps() && shards.leads_nothing();
        match self.drain_state {
            DrainState::Draining if shards.leads_nothing() => {
                self.announce(cx, shards, DrainState::Announced { at: now, last_needed: now });
            }
            DrainState::Serving if stands_aside() => self.announce(cx, shards, DrainState::Limping),
            DrainState::Limping if !stands_aside() => self.undrain(),
            _ => {}
        }
        let is_over = |held: &mut HeldEnvelope| shards.leads(held.shard) || held.until <= now;
        for HeldEnvelope { shard, envelope, .. } in self.held.extract_if(.., is_over) {
            if shards.leads(shard) {
                self.unrouted.push_back(envelope);
            } else {
                bounce(out, shard, &envelope);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let held = self.held.iter().map(|held| held.until);
        let timers =
            [self.links.wake_at(), self.leaders.wake_at(), self.balance.lateness.wake_at()];
        held.chain(timers.into_iter().flatten()).min()
    }

    pub fn validate(&self) {
        assert!(self.held.len() <= MAX_HELD);
        assert!(self.held.iter().all(|held| held.envelope.to == Address::Shard(held.shard)));
        self.links.validate();
    }

    /// Whether a search for the shard's leader is on.
    pub fn is_lost(&self, shard: ShardId) -> bool {
        self.leaders.is_lost(shard)
    }

    /// Whether that search has outlasted an election. Calls to such shards may go on for hours, so they
    /// get only a part of any room that they share with others.
    pub fn is_long_lost(&self, cx: &Context, shard: ShardId) -> bool {
        self.leaders.is_long_lost(cx.now.instant, shard)
    }

    pub fn search(&mut self, cx: &Context, shard: ShardId) {
        if cx.map.has_shard(shard) {
            self.leaders.search(cx.now.instant, shard);
        }
    }

    /// Finds out whether a shard whose answer is late has another leader, now or soon.
    pub fn inquire(&mut self, cx: &Context, shards: &Shards, shard: ShardId) {
        if cx.map.has_shard(shard) {
            for node in self.leaders.inquire(cx, shards, shard) {
                self.send_lookup(cx, node, LeaderLookup::WhoLeads { shard, asker: cx.me });
            }
        }
    }

    pub fn learn_leader(&mut self, cx: &Context, shard: ShardId, leader: NodeId) {
        if !cx.map.has_shard(shard) || !cx.map.has_node(leader) {
            return;
        }
        for asker in self.leaders.askers_for(cx, shard, leader) {
            self.send_lookup(cx, leader, LeaderLookup::WhoLeads { shard, asker });
        }
        if let Some(is_new) = self.leaders.learn(cx, shard, leader) {
            let released = self.held.extract_if(.., |held| held.shard == shard);
            self.unrouted.extend(released.map(|held| Envelope { target: leader, ..held.envelope }));
            self.arrivals.push_back(Inbound::LeaderFound { shard, is_new });
        }
    }

    pub fn last_leader(&self, cx: &Context, shard: ShardId) -> NodeId {
        self.leaders.last_leader(cx, shard)
    }

    pub fn leading_site(&self, cx: &Context, shards: &Shards, shard: ShardId) -> Option<SiteId> {
        if shards.leads(shard) {
            return Some(cx.site());
        }
        self.others_who_may_lead(cx, shards, shard).next().map(|leader| cx.map.node(leader).site)
    }

    /// Whether messages for the shard would have gone to or through `peer`.
    pub fn relies_on(&self, cx: &Context, shards: &Shards, shard: ShardId, peer: NodeId) -> bool {
        !shards.leads(shard)
            && self.others_who_may_lead(cx, shards, shard).any(|leader| goes_by(cx, leader, peer))
    }

    /// Whether the way to the shard's anchor is longer than the map says.
    pub fn is_delayed(&self, cx: &Context, shard: ShardId) -> bool {
        self.links.is_troubled(cx, cx.map.shard(shard).anchor)
    }

    /// Deals with the envelopes that may have been lost with a peer. A request's gateway cannot see
    /// the break, so it is told that the outcome is unknown. Anything that is safe to repeat is
    /// routed again, unless it was for the peer itself and that is silent.
    fn on_break(&mut self, cx: &Context, out: &mut Outbox, Break { peer, in_doubt }: Break) {
        self.arrivals.push_back(Inbound::Break(peer));
        let is_listening = !self.links.is_silent(peer);
        for envelope in in_doubt {
            if let Address::Shard(shard) = envelope.to {
                give_verdict(out, &envelope, Verdict::Unknown { shard });
            } else if let Content::Message(Message::Delivery(delivery)) = &envelope.content {
                // It was for a holder, which may have passed it on.
                let shard = cx.map.registrar(Slot::of(&delivery.request.object));
                let verdict = match Bug::ForgottenRelay.is_planted() {
                    true => Verdict::Elsewhere(None),
                    false => Verdict::Unknown { shard },
                };
                out.post_verdict(delivery.reply_to, verdict);
            } else if (is_listening || envelope.target != peer) && envelope.may_repeat() {
                self.unrouted.push_back(envelope);
            }
        }
    }

    pub fn undrain(&mut self) {
        self.drain_state = DrainState::Serving;
        self.links.set_leaving(false);
    }

    /// Tells its peers to avoid this node, and who leads instead.
    fn announce(&mut self, cx: &Context, shards: &Shards, state: DrainState) {
        self.drain_state = state;
        let successor =
            |shard| Some(LeaderLookup::Leads { shard, leader: shards.leader_hint(shard)? });
        let successors: Vec<_> = shards.readable().filter_map(successor).collect();
        for peer in self.links.announce_drain() {
            successors.iter().for_each(|lookup| self.send_lookup(cx, peer, lookup.clone()));
        }
    }

    fn others_who_may_lead<'c>(
        &self,
        cx: &'c Context,
        shards: &Shards,
        shard: ShardId,
    ) -> impl Iterator<Item = NodeId> + Clone + use<'c> {
        let guesses = cx.map.has_shard(shard).then(|| self.leaders.guesses(cx, shards, shard));
        guesses.into_iter().flatten().filter(|&node| node != cx.me && cx.map.has_node(node))
    }

    fn route(&mut self, cx: &Context, out: &mut Outbox, shards: &Shards, mut envelope: Envelope) {
        if !envelope.fits(&cx.map) {
            return;
        }
        if let Content::Message(Message::Delivery(delivery)) = &mut envelope.content {
            delivery.site_commits = delivery.site_commits || is_home_served(cx, shards, delivery);
        }
        if let Some((shard, leader)) = envelope.leader() {
            self.learn_leader(cx, shard, leader);
        }
        match envelope.to {
            to if is_here(cx, shards, to) => self.deliver(cx, shards, envelope),
            Address::Node(_) => self.pass_on(cx, envelope),
            Address::Shard(shard) if envelope.hops >= MAX_HOPS => {
                self.on_no_leader(cx, out, shard, envelope)
            }
            Address::Shard(shard) => {
                if envelope.target == cx.me || self.is_dead(cx, envelope.target) {
                    self.choose_target(cx, out, shards, shard, envelope);
                } else {
                    self.pass_on(cx, envelope);
                }
            }
        }
    }

    fn deliver(&mut self, cx: &Context, shards: &Shards, envelope: Envelope) {
        let arrival = match envelope.content {
            Content::Message(message) => Inbound::Message(envelope.to, message),
            Content::Lookup(lookup @ LeaderLookup::WhoLeads { shard, asker }) => {
                if cx.map.has_shard(shard)
                    && let Some(leader) = self.leaders.on_question(cx, shards, shard, asker)
                    && asker == envelope.origin
                {
                    self.send_lookup(cx, leader, lookup);
                }
                return;
            }
            Content::Lookup(LeaderLookup::Stranded { shard }) => return self.search(cx, shard),
            Content::Lookup(LeaderLookup::Leads { .. }) => return,
        };
        self.arrivals.push_back(arrival);
    }

    /// Finds a target for an envelope that has none, or whose target proved wrong.
    fn choose_target(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        shard: ShardId,
        envelope: Envelope,
    ) {
        let as_member = shards.leader_hint(shard);
        if as_member == Some(cx.me) {
            return self.hold(cx, out, shard, envelope);
        }
        // Second-hand hints could form a loop. So a node that was mistaken for the leader forwards
        // only to the leader that it knows as a member of the shard.
        let was_mistaken = envelope.hops > 0 && envelope.target == cx.me;
        let guesses = self.others_who_may_lead(cx, shards, shard);
        let mut guesses = guesses.filter(|&node| !was_mistaken || Some(node) == as_member);
        // A drained node leads again if no other can, so it is the last guess and not ruled out.
        let staying = guesses.clone().find(|&node| !self.is_dead(cx, node));
        let is_leaving = |&node: &NodeId| {
            cx.map.node(node).state != NodeState::Gone && !self.links.is_silent(node)
        };
        let leader = staying.or_else(|| guesses.find(is_leaving));
        let Some(leader) = leader else {
            if was_mistaken || self.is_lost(shard) {
                return self.on_no_leader(cx, out, shard, envelope);
            }
            return self.try_a_member(cx, out, shard, envelope);
        };
        if envelope.origin != cx.me {
            self.send_lookup(cx, envelope.origin, LeaderLookup::Leads { shard, leader });
        }
        self.pass_on(cx, Envelope { target: leader, ..envelope });
    }

    /// The leader may have changed long ago, and then any member knows. So the envelope that starts
    /// a search does not wait for it.
    fn try_a_member(&mut self, cx: &Context, out: &mut Outbox, shard: ShardId, envelope: Envelope) {
        let members = cx.map.usual_members(shard);
        let member = members.iter().copied().find(|&node| !self.is_dead(cx, node));
        match member.filter(|_| !members.contains(&cx.me)) {
            Some(target) => {
                self.search(cx, shard);
                self.pass_on(cx, Envelope { target, ..envelope });
            }
            None => self.on_no_leader(cx, out, shard, envelope),
        }
    }

    /// Deals with an envelope for a shard whose leader is not to be found.
    fn on_no_leader(&mut self, cx: &Context, out: &mut Outbox, shard: ShardId, envelope: Envelope) {
        self.search(cx, shard);
        // The origin chose the target, and may be a shard that is passing the request on.
        if envelope.origin != cx.me {
            self.send_lookup(cx, envelope.origin, LeaderLookup::Stranded { shard });
        }
        if !bounce(out, shard, &envelope) {
            self.hold(cx, out, shard, Envelope { hops: 0, ..envelope });
        }
    }

    fn hold(&mut self, cx: &Context, out: &mut Outbox, shard: ShardId, envelope: Envelope) {
        let until =
            cx.now.instant + if envelope.is_request() { HOLD_REQUEST } else { HOLD_MESSAGE };
        let room = if self.is_long_lost(cx, shard) { MAX_HELD / 2 } else { MAX_HELD };
        if self.held.len() < room && !envelope.is_bulk() {
            self.held.push(HeldEnvelope { shard, until, envelope });
        } else {
            bounce(out, shard, &envelope);
        }
    }

    fn pass_on(&mut self, cx: &Context, mut envelope: Envelope) {
        if envelope.hops >= MAX_HOPS {
            return;
        }
        envelope.hops += 1;
        if envelope.origin != cx.me {
            self.drain_state.on_needed(cx.now.instant);
        }
        let forwarder = ways(cx, &envelope).find(|&node| self.is_responsive(cx, node));
        let next = forwarder.unwrap_or(envelope.target);
        if is_urgent(cx, &envelope) {
            return self.links.send_urgently(cx, next, envelope);
        }
        let max_delay = envelope.max_delay();
        self.links.send(cx, next, envelope, max_delay);
    }

    /// Whether the node seems healthy. A frozen one fails this test long before it counts as dead.
    pub fn is_responsive(&mut self, cx: &Context, node: NodeId) -> bool {
        !self.is_dead(cx, node) && !self.links.is_suspect(cx, node)
    }

    pub(super) fn is_dead(&mut self, cx: &Context, node: NodeId) -> bool {
        cx.map.node(node).state == NodeState::Gone || self.links.should_avoid(cx, node)
    }
}

fn address(cx: &Context, to: Address, content: Content) -> Envelope {
    let target = match to {
        Address::Node(node) => node,
        Address::Shard(_) => cx.me,
    };
    Envelope { origin: cx.me, to, target, hops: 0, from_leader: false, content }
}

/// Whether this node sees a lease in the shard that the object would have in its gateway's site. The
/// gateway may be in another lane, so each node on the way looks.
fn is_home_served(cx: &Context, shards: &Shards, delivery: &Delivery) -> bool {
    let site = cx.map.find_node(delivery.reply_to.gateway).map(|gateway| gateway.site);
    let home = site.and_then(|site| cx.map.home_shard(site, &delivery.request.object));
    home.is_some_and(|home| shards.is_served(home, cx.now.instant))
        && delivery.is_stamped_near(cx.now.wall) != Some(false)
}

/// Whether it is a [tight](Context::is_tight) write, or a report that such a call waits for.
fn is_urgent(cx: &Context, envelope: &Envelope) -> bool {
    let target = || cx.map.node(envelope.target).site;
    match &envelope.content {
        Content::Message(Message::Delivery(call)) => {
            call.request.operation.writes() && cx.is_tight(cx.site(), target())
        }
        Content::Message(Message::CommitNews(CommitNews::Synced { entry, .. })) => {
            cx.map.has_shard(entry.shard) && cx.is_tight(target(), cx.map.shard_site(entry.shard))
        }
        _ => false,
    }
}

fn is_here(cx: &Context, shards: &Shards, address: Address) -> bool {
    match address {
        Address::Node(node) => node == cx.me,
        Address::Shard(shard) => shards.leads(shard),
    }
}

/// If the envelope holds a request, tells its gateway that it was not applied.
fn bounce(out: &mut Outbox, shard: ShardId, envelope: &Envelope) -> bool {
    give_verdict(out, envelope, Verdict::NotLeader { shard, leader: None })
}

fn give_verdict(out: &mut Outbox, envelope: &Envelope, verdict: Verdict) -> bool {
    let Content::Message(Message::Delivery(delivery)) = &envelope.content else {
        return false;
    };
    out.post_verdict(delivery.reply_to, verdict);
    true
}
