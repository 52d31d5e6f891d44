//! Carries envelopes to a neighbouring node, at most once, by the quickest path that works.
//!
//! All that goes to a peer in one flush is one numbered packet, and replication leaves beside it.
//! Both take the link's next hop, which starts as the map's best path. If an acknowledgement is
//! overdue, they are sent by a rival path too, and the quicker one is kept. The far end drops
//! repeats, so an owner never sees a hedge. A peer that no path reaches falls silent, which is how
//! the dispatcher learns of a death.

mod acks;
mod beat;
mod budget;
mod congestion;
mod pacer;
mod peer;
mod queue_delay;
mod reporter;
mod rtt;
mod search;
mod selector;
mod table;
#[cfg(test)]
mod tests;
mod trial;
mod unacked;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{LinkReport, NodeState};
use roost_types::collections::{Map, Set};
use roost_types::ids::NodeId;
use roost_types::time::Instant;
use roost_types::wire::PeerMessage;
use roost_types::wire::envelope::Envelope;
use roost_types::wire::packet::{Datagram, Intent, Path, StartId};
use roost_types::wire::raft::ShardMessage;
use serde::{Deserialize, Serialize};

pub use beat::{BEAT, Beat};
use congestion::HARMLESS;
use pacer::LinkPacer;
pub use pacer::addressees;
use peer::Link;
use queue_delay::QueueDelay;
use reporter::Reporter;
use selector::{PathSelector, SelectorContext};
use table::PathTable;

/// How long a link is reported after its last use.
const REPORTED_FOR: Duration = Duration::from_secs(5);

/// Messages for the network, each with the node that it goes to first.
type Outgoing = Vec<(NodeId, PeerMessage)>;

/// A peer has fallen silent, or has restarted.
pub struct Break {
    pub peer: NodeId,
    /// Sent to it, and perhaps lost.
    pub in_doubt: Vec<Envelope>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkHealth {
    pub peer: NodeId,
    pub state: LinkState,
    /// By the map.
    pub expected: Duration,
    /// As last measured, by the path in use.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkState {
    Healthy,
    /// Slow, and no third site is quicker.
    Slow,
    /// Its planned path is slow or cut, so it is carried through this node.
    Detoured(NodeId),
    Silent,
}

impl LinkState {
    fn of(cx: &Context, link: &Link) -> Self {
        let PathSelector { table, path, .. } = link.selector;
        match path.relay().filter(|_| path != table.planned(cx)) {
            _ if link.is_silent => Self::Silent,
            Some(relay) => Self::Detoured(relay),
            None if link.rtt.path_delay() > HARMLESS => Self::Slow,
            None => Self::Healthy,
        }
    }
}

pub struct Links {
    start: StartId,
    /// Never forgotten, because each remembers which packets have arrived.
    links: Map<NodeId, LinkEntry>,
    /// Those whose entry `is_touched`.
    touched: Vec<NodeId>,
    /// Those of them whose open packets are urgent.
    urgent: Vec<NodeId>,
    timers: BTreeSet<(Instant, NodeId)>,
    breaks: VecDeque<Break>,
    /// Silent peers that have been heard again.
    returns: VecDeque<NodeId>,
    shared: SelectorContext,
    backlog: QueueDelay,
    pacer: LinkPacer,
    reporter: Reporter,
    outgoing: Outgoing,
    /// Empty between flushes, and kept for its capacity.
    spare: Outgoing,
    intent: Intent,
}

struct LinkEntry {
    link: Link,
    /// Needs the next flush.
    is_touched: bool,
    has_ride: bool,
    /// As `shared` has them.
    is_gone: bool,
    is_detoured: bool,
    /// As the context has it.
    is_far_round: bool,
    /// Its place in `timers`.
    timer: Option<Instant>,
}

impl Links {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            start: StartId(cx.random.u64(..)),
            links: Map::default(),
            touched: Vec::new(),
            urgent: Vec::new(),
            timers: BTreeSet::new(),
            breaks: VecDeque::new(),
            returns: VecDeque::new(),
            shared: SelectorContext::default(),
            backlog: QueueDelay::default(),
            pacer: LinkPacer::default(),
            reporter: Reporter::default(),
            outgoing: Vec::new(),
            spare: Vec::new(),
            intent: Intent::default(),
        }
    }

    /// The envelope may wait as long as `max_delay` for a datagram to ride on.
    pub fn send(&mut self, cx: &Context, peer: NodeId, envelope: Envelope, max_delay: Duration) {
        let (LinkEntry { link, .. }, out) = self.touch_to_send(cx, peer);
        link.send(cx, out, envelope, max_delay);
    }

    /// As [`Self::send`], but its packet may also leave in a [`Self::flush_urgent`].
    pub fn send_urgently(&mut self, cx: &Context, peer: NodeId, envelope: Envelope) {
        self.send(cx, peer, envelope, Duration::ZERO);
        self.urgent.extend((!self.urgent.contains(&peer)).then_some(peer));
    }

    /// It leaves in the next flush, by the link's path.
    pub fn replicate(&mut self, peer: NodeId, message: ShardMessage) {
        self.outgoing.push((peer, PeerMessage::Shard(message)));
    }

    /// Whether the peer is silent or leaving. The call counts as a use, so the link goes on being
    /// probed.
    pub fn should_avoid(&mut self, cx: &Context, peer: NodeId) -> bool {
        let is_gone = self.links.get(&peer).is_some_and(|entry| entry.link.is_gone());
        if is_gone {
            self.touch(cx, peer).link.used_at = Some(cx.now.instant);
        }
        is_gone
    }

    pub fn is_suspect(&self, cx: &Context, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|entry| entry.link.is_suspect(cx))
    }

    /// Whether the peer should answer sooner than a way round it that would `cost` so much more. One
    /// that limps or is drained still answers. The call counts as a use, so the link goes on being probed.
    pub fn is_worth_asking(&mut self, cx: &Context, peer: NodeId, cost: Duration) -> bool {
        let is_silent = self.should_avoid(cx, peer) && self.is_silent(peer);
        !is_silent && self.links.get(&peer).is_none_or(|it| !it.link.has_kept_waiting(cx, cost))
    }

    pub fn is_troubled(&self, cx: &Context, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|it| LinkState::of(cx, &it.link) != LinkState::Healthy)
    }

    pub fn is_silent(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|entry| entry.link.is_silent)
    }

    /// From now on every datagram says that this node is about to stop. Returns whom to tell.
    pub fn announce_drain(&mut self) -> Vec<NodeId> {
        self.set_leaving(true);
        let alive = self.links.iter().filter(|(_, entry)| !entry.link.is_silent);
        alive.map(|(&peer, _)| peer).collect()
    }

    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.intent.set_leaving(is_leaving);
        self.links.values_mut().for_each(|entry| entry.link.intent = self.intent);
    }

    /// Relays the datagram, appends its envelopes to `to`, or returns the replication that it
    /// carries.
    pub fn on_datagram(
        &mut self,
        cx: &mut Context,
        datagram: Datagram,
        to: &mut VecDeque<Envelope>,
    ) -> Option<(NodeId, ShardMessage)> {
        let is_known = |node| cx.map.has_node(node) && cx.map.node(node).state != NodeState::Gone;
        let (from, ends) = (datagram.from, [datagram.from, datagram.to]);
        let is_third = |relay| cx.map.has_node(relay) && !ends.contains(&relay);
        let relay = datagram.path.relay();
        if !ends.into_iter().chain(relay).all(is_known) || !datagram.relays().all(is_third) {
            return None;
        }
        if datagram.to == cx.me && from != cx.me {
            return self.receive(cx, datagram, to).map(|message| (from, message));
        }
        if datagram.to != cx.me && from != cx.me && relay.is_some() {
            self.relay(cx, datagram);
        }
        None
    }

    pub fn on_round_trip(&mut self, cx: &Context, peer: NodeId, sent: Instant) {
        // A question that went round says nothing of the direct link.
        let went_direct = self.links.get(&peer).is_none_or(|entry| !entry.is_detoured);
        if cx.map.has_node(peer) && went_direct {
            let (table, now) = (PathTable::new(cx, peer), cx.now.instant);
            let late =
                (now - sent).saturating_sub(table.rtt(cx, Path::Direct) + table.tolerance(cx));
            self.backlog.on_round_trip(cx, table.site, late);
        }
    }

    pub fn on_link_down(&mut self, cx: &Context, peer: NodeId) {
        if cx.map.has_node(peer) {
            let in_doubt = self.touch(cx, peer).link.on_down(cx.now.instant);
            self.note_break(peer, in_doubt);
        }
    }

    pub fn next_break(&mut self) -> Option<Break> {
        self.breaks.pop_front()
    }

    pub fn next_return(&mut self) -> Option<NodeId> {
        self.returns.pop_front()
    }

    /// What a [tick](Self::tick) has to tell other nodes of this one's slow links.
    pub fn drain_reports(&mut self) -> impl Iterator<Item = (NodeId, LinkReport)> {
        self.reporter.unsent.drain(..)
    }

    pub fn drain_outgoing(&mut self) -> impl Iterator<Item = (NodeId, PeerMessage)> {
        self.outgoing.drain(..)
    }

    pub fn tick(&mut self, cx: &mut Context) {
        while let Some(&(at, peer)) = self.timers.first()
            && at <= cx.now.instant
        {
            self.timers.pop_first();
            self.touch(cx, peer).timer = None;
            let link = &mut self.links.get_mut(&peer).expect("only links have timers").link;
            let in_doubt = link.tick(cx, &mut self.outgoing, &mut self.shared);
            self.note_break(peer, in_doubt);
        }
        while let Some(peer) = self.shared.searches.pop(cx.now.instant) {
            self.touch(cx, peer);
            let link = &mut self.links.get_mut(&peer).expect("just touched").link;
            link.search(cx, &mut self.outgoing, &mut self.shared);
        }
        cx.distances.tick(&cx.map, cx.now.instant);
        self.reporter.tick(cx, &mut self.shared.budget);
    }

    /// Sends replication, and each urgent packet whose link has sent none within the `gap`. The caller
    /// must take those before it flushes again, and owes a whole flush.
    pub fn flush_urgent(&mut self, cx: &mut Context, gap: Duration) {
        self.route_replication(cx);
        self.urgent.retain(|peer| {
            let link = &mut self.links.get_mut(peer).expect("it has been sent to").link;
            let must_wait = cx.now.instant - link.sent_at() < gap;
            if !must_wait {
                link.flush(cx, &mut self.outgoing, false, &mut self.shared);
            }
            must_wait
        });
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.route_replication(cx);
        self.pacer.hold_and_release(cx, &mut self.outgoing);
        self.find_rides(cx);
        let is_network_full = !self.backlog.congestion.excess(cx.now.instant).is_zero();
        let mut next = 0;
        while let Some(&peer) = self.touched.get(next) {
            self.review_relay(cx, peer);
            self.flush_link(cx, peer, is_network_full);
            while let Some(relay) = self.shared.missed.pop() {
                self.should_avoid(cx, relay);
            }
            next += 1;
        }
        self.touched.clear();
        self.urgent.clear();
        if is_network_full {
            // What goes by a relay waits here, for less long than a link would.
            self.pacer.hold_and_release(cx, &mut self.outgoing);
        }
        self.begin_pauses(cx);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let timer = self.timers.first().map(|&(at, _)| at);
        let search = self.shared.searches.wake_at();
        [timer, search, self.pacer.wake_at(), self.reporter.wake_at()].into_iter().flatten().min()
    }

    pub fn validate(&self) {
        let timers = self.links.iter().filter_map(|(&peer, entry)| Some((entry.timer?, peer)));
        assert_eq!(self.timers, timers.collect());
        for (peer, entry) in &self.links {
            assert_eq!(entry.is_touched, self.touched.contains(peer));
            assert_eq!(entry.is_gone, self.shared.gone.contains(peer));
            assert_eq!(entry.is_detoured, self.shared.detoured.contains(peer));
            assert_eq!(entry.link.awaits_search, self.shared.searches.contains(*peer));
            entry.link.validate();
        }
    }

    pub fn health(&self, cx: &Context) -> Vec<LinkHealth> {
        let mut health: Vec<_> = (self.links.iter())
            .filter(|(_, entry)| entry.link.was_used_within(cx.now.instant, REPORTED_FOR))
            .map(|(&peer, LinkEntry { link, .. })| {
                let (expected, round_trip) =
                    (link.selector.table.distance(cx), link.rtt.round_trip);
                LinkHealth { peer, state: LinkState::of(cx, link), expected, round_trip }
            })
            .collect();
        health.sort_by_key(|link| link.peer);
        health
    }

    fn receive(
        &mut self,
        cx: &mut Context,
        datagram: Datagram,
        to: &mut VecDeque<Envelope>,
    ) -> Option<ShardMessage> {
        let peer = datagram.from;
        self.touch(cx, peer);
        let link = &mut self.links.get_mut(&peer).expect("just touched").link;
        let (was_silent, was_unheard) = (link.is_silent, link.is_unheard(cx.now.instant));
        let in_doubt = link.note_start(cx.now.instant, datagram.from_start, datagram.path);
        let carried = link.receive(
            cx,
            &mut self.outgoing,
            datagram,
            to,
            &mut self.backlog,
            &mut self.shared.budget,
        );
        if was_unheard && link.is_silent {
            link.nudge(cx.now.instant); // Only an acknowledgement ends the silence.
        } else if was_silent && !link.is_silent {
            self.returns.push_back(peer);
        }
        self.note_break(peer, in_doubt);
        carried
    }

    /// The relay that the sender chose uses its own next hop, since the links to a site are often
    /// slow together. That next one sends direct, so no datagram goes in circles.
    fn relay(&mut self, cx: &mut Context, datagram: Datagram) {
        cx.counters.relayed += 1;
        if self.intent.is_leaving() {
            self.touch(cx, datagram.from).link.nudge(cx.now.instant);
        }
        let link = self.links.get(&datagram.to).filter(|_| datagram.path == Path::Relay(cx.me));
        let next = link.and_then(|entry| entry.link.selector.path.relay());
        let next = next.filter(|&next| next != datagram.from).unwrap_or(datagram.to);
        self.outgoing.push((next, PeerMessage::Route(datagram)));
    }

    fn note_break(&mut self, peer: NodeId, in_doubt: Option<Vec<Envelope>>) {
        self.breaks.extend(in_doubt.map(|in_doubt| Break { peer, in_doubt }));
    }

    /// Sends the shards' messages by their links.
    fn route_replication(&mut self, cx: &Context) {
        let mut unsorted = std::mem::replace(&mut self.outgoing, std::mem::take(&mut self.spare));
        for (peer, message) in unsorted.drain(..) {
            match message {
                PeerMessage::Shard(message) => {
                    let (LinkEntry { link, .. }, out) = self.touch_to_send(cx, peer);
                    link.replicate(cx, out, message);
                }
                message => self.outgoing.push((peer, message)),
            }
        }
        self.spare = unsorted;
    }

    /// Tells the other links whether the peer is fit to relay for them, and the shards whether it
    /// is far round.
    fn review_relay(&mut self, cx: &mut Context, peer: NodeId) {
        let entry = self.links.get_mut(&peer).expect("only links are touched");
        let (is_gone, is_detoured) =
            (entry.link.is_gone(), entry.link.selector.path != Path::Direct);
        let note =
            |set: &mut Set<NodeId>, is_in| if is_in { set.insert(peer) } else { set.remove(&peer) };
        let is_far_round = entry.link.review_detour(cx);
        if std::mem::replace(&mut entry.is_far_round, is_far_round) != is_far_round {
            note(&mut cx.far_round, is_far_round);
        }
        if std::mem::replace(&mut entry.is_detoured, is_detoured) != is_detoured {
            note(&mut self.shared.detoured, is_detoured);
        }
        if std::mem::replace(&mut entry.is_gone, is_gone) != is_gone {
            note(&mut self.shared.gone, is_gone);
            let relies =
                |entry: &LinkEntry| is_gone && entry.link.selector.path == Path::Relay(peer);
            let stranded = self.links.iter().filter(|(_, entry)| relies(entry));
            for other in stranded.map(|(&other, _)| other).collect::<Vec<_>>() {
                self.touch(cx, other);
                let link = &mut self.links.get_mut(&other).expect("just touched").link;
                link.reroute(cx, &mut self.outgoing, &self.shared);
            }
        }
    }

    fn flush_link(&mut self, cx: &mut Context, peer: NodeId, is_network_full: bool) {
        let entry = self.links.get_mut(&peer).expect("only links are touched");
        let PathSelector { table, path, .. } = entry.link.selector;
        self.reporter.note(cx.now.instant, peer, entry.link.slow_rtt(cx));
        if let Some(late) = entry.link.overdue_by(cx) {
            self.backlog.on_overdue(cx, table.site, late);
        }
        // A detour is late enough as it is.
        let is_paced = path == Path::Direct || !is_network_full && path == table.planned(cx);
        // A paused link's packet stays open, so that round trips do not count the pause.
        let pause_ends =
            self.pacer.pause_ends(cx, path.relay().unwrap_or(peer)).filter(|_| is_paced);
        if pause_ends.is_none() {
            entry.link.flush(cx, &mut self.outgoing, entry.has_ride, &mut self.shared);
        }
        (entry.is_touched, entry.has_ride) = (false, false);
        let timer = pause_ends.or_else(|| entry.link.wake_at(cx));
        if timer != entry.timer {
            if let Some(at) = std::mem::replace(&mut entry.timer, timer) {
                self.timers.remove(&(at, peer));
            }
            self.timers.extend(timer.map(|at| (at, peer)));
        }
    }

    /// Piggybacks acknowledgements and delayed envelopes on what this flush sends anyway.
    fn find_rides(&mut self, cx: &Context) {
        if self.timers.is_empty() && self.touched.is_empty() {
            return;
        }
        for position in 0..self.outgoing.len() {
            let (peer, _) = self.outgoing[position];
            if self.links.get(&peer).is_some_and(|entry| entry.link.wants_ride()) {
                self.touch(cx, peer).has_ride = true;
            }
        }
    }

    /// The datagram that begins a pause tells the backlog, so that the peer allows for the pause.
    fn begin_pauses(&mut self, cx: &mut Context) {
        let excess = self.backlog.congestion.excess(cx.now.instant);
        cx.congested_at = (!excess.is_zero()).then_some(cx.now.instant).or(cx.congested_at);
        for peer in self.pacer.begin_pauses(cx, &mut self.outgoing, excess) {
            if let Some(LinkEntry { link, .. }) = self.links.get_mut(&peer) {
                link.tell_backlog(cx, &mut self.outgoing, self.backlog.delay);
            }
        }
    }

    fn touch(&mut self, cx: &Context, peer: NodeId) -> &mut LinkEntry {
        self.touch_to_send(cx, peer).0
    }

    fn touch_to_send(&mut self, cx: &Context, peer: NodeId) -> (&mut LinkEntry, &mut Outgoing) {
        let entry = self.links.entry(peer).or_insert_with(|| LinkEntry {
            link: Link::new(PathSelector::new(cx, peer, &self.shared), self.start, self.intent),
            is_touched: false,
            has_ride: false,
            is_gone: false,
            is_detoured: false,
            is_far_round: false,
            timer: None,
        });
        entry.link.rtt.own_backlog = self.backlog.delay;
        if !std::mem::replace(&mut entry.is_touched, true) {
            self.touched.push(peer);
        }
        (entry, &mut self.outgoing)
    }
}
