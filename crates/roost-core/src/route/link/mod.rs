//! Carries envelopes to a neighbouring node, at most once, by the quickest path that works.
//!
//! All that goes to a peer in one flush is one numbered parcel. If its acknowledgement is overdue,
//! a second copy goes through a third site, and later parcels and replication follow it until a
//! probe finds the direct path well again. The far end drops repeats, so an owner never sees a
//! hedge. A peer that no path reaches falls silent, which is how the post learns of a death.

mod backlog;
mod congestion;
mod course;
mod gauge;
mod pacer;
mod packet;
mod peer;
mod probes;
mod receipts;
mod restraint;
#[cfg(test)]
mod tests;
mod unacked;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::envelope::Envelope;
use crate::cluster::NodeState;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::{Output, PeerMessage, Priority};
use crate::shard::ShardMessage;
use crate::time::Instant;
use backlog::Backlog;
use gauge::Gauge;
use pacer::Pacer;
pub use packet::RouteMessage;
use packet::{Epoch, Intent, Path};
use peer::Link;
use restraint::Restraint;

/// How long a link is reported after its last use.
const REPORTED_FOR: Duration = Duration::from_secs(5);
/// More links than a lost site and a few slow ones account for, unless it is under an eighth.
const MAX_TROUBLED: usize = 16;
const SURVEY_EVERY: Duration = Duration::from_millis(50);

/// A peer has fallen silent, or has restarted.
pub(super) struct Break {
    pub peer: NodeId,
    /// Sent to it, and perhaps lost.
    pub in_doubt: Vec<Envelope>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkHealth {
    pub peer: NodeId,
    pub state: LinkState,
    /// Of the direct path, by the map.
    pub expected: Duration,
    /// As last measured, by the path in use.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkState {
    Healthy,
    /// Slow, and no third site is quicker.
    Slow,
    /// Slow or cut, and carried through this node.
    Detoured(NodeId),
    Silent,
}

pub(super) struct Links {
    epoch: Epoch,
    /// Never forgotten, because each remembers which parcels have arrived.
    links: Map<NodeId, Entry>,
    /// Those whose entry `is_touched`.
    touched: Vec<NodeId>,
    timers: BTreeSet<(Instant, NodeId)>,
    breaks: VecDeque<Break>,
    restraint: Restraint,
    backlog: Backlog,
    pacer: Pacer,
    /// When `restraint.is_swamped` was last judged.
    surveyed_at: Instant,
    intent: Intent,
}

struct Entry {
    link: Link,
    /// Needs the next flush.
    is_touched: bool,
    has_ride: bool,
    /// Its place in `timers`.
    timer: Option<Instant>,
}

impl Links {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            epoch: Epoch(cx.random.u64(..)),
            links: Map::default(),
            touched: Vec::new(),
            timers: BTreeSet::new(),
            breaks: VecDeque::new(),
            restraint: Restraint::default(),
            backlog: Backlog::default(),
            pacer: Pacer::default(),
            surveyed_at: Instant::default(),
            intent: Intent::default(),
        }
    }

    /// The envelope may wait as long as `patience` for a packet to ride on.
    pub fn send(&mut self, cx: &mut Context, peer: NodeId, envelope: Envelope, patience: Duration) {
        self.touch(peer).link.send(cx, envelope, patience);
    }

    /// Whether a letter should avoid the peer. Asking keeps it probed.
    pub fn shuns(&mut self, cx: &Context, peer: NodeId) -> bool {
        let is_gone = self.links.get(&peer).is_some_and(|entry| entry.link.course.is_gone());
        if is_gone {
            self.touch(peer).link.used_at = Some(cx.now.instant);
        }
        is_gone
    }

    pub fn is_suspect(&self, cx: &Context, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|entry| entry.link.is_suspect(cx))
    }

    pub fn is_silent(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|entry| entry.link.course.is_silent)
    }

    /// From now on every packet says that this node is about to stop. Returns whom to tell.
    pub fn say_farewell(&mut self) -> Vec<NodeId> {
        self.set_leaving(true);
        let alive = self.links.iter().filter(|(_, entry)| !entry.link.course.is_silent);
        alive.map(|(&peer, _)| peer).collect()
    }

    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.intent.set_leaving(is_leaving);
        self.links.values_mut().for_each(|entry| entry.link.intent = self.intent);
    }

    /// Relays the packet, appends its envelopes to `to`, or returns the replication that it carries.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        packet: RouteMessage,
        to: &mut VecDeque<Envelope>,
    ) -> Option<(NodeId, ShardMessage)> {
        let is_known = |node| cx.map.has_node(node) && cx.map.node(node).state != NodeState::Gone;
        let relay = match packet.path {
            Path::Direct => None,
            Path::Relay(relay) => Some(relay),
        };
        let from = packet.from;
        if ![from, packet.to].into_iter().chain(relay).all(is_known) {
            return None;
        }
        if packet.to == cx.me && from != cx.me {
            return self.receive(cx, packet, to).map(|message| (from, message));
        }
        if packet.to != cx.me && relay == Some(cx.me) {
            cx.counters.relayed += 1;
            if self.intent.is_leaving() {
                self.touch(from).link.nudge(cx.now.instant);
            }
            cx.send(packet.to, PeerMessage::Route(packet));
        }
        None
    }

    pub fn on_round_trip(&mut self, cx: &Context, peer: NodeId, sent: Instant) {
        if cx.map.has_node(peer) {
            let (gauge, now) = (Gauge::new(peer), cx.now.instant);
            let late = gauge.excess(cx, Path::Direct, now - sent);
            self.backlog.on_round_trip(now, gauge.site(cx), late);
        }
    }

    pub fn on_link_down(&mut self, cx: &Context, peer: NodeId) {
        if cx.map.has_node(peer) {
            let in_doubt = self.touch(peer).link.on_down(cx.now.instant);
            self.note_break(peer, in_doubt);
        }
    }

    pub fn next_break(&mut self) -> Option<Break> {
        self.breaks.pop_front()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        while let Some(&(at, peer)) = self.timers.first()
            && at <= cx.now.instant
        {
            self.timers.pop_first();
            self.survey(cx.now.instant);
            let relays = self.relays(cx, peer);
            self.touch(peer).timer = None;
            let link = &mut self.links.get_mut(&peer).expect("only links have timers").link;
            let in_doubt = link.tick(cx, &relays, &mut self.restraint);
            self.note_break(peer, in_doubt);
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.escort_replication(cx);
        self.pacer.hold_and_release(cx);
        self.find_rides(cx);
        for peer in self.touched.drain(..) {
            let entry = self.links.get_mut(&peer).expect("only links are touched");
            // A paused link's parcel stays open, so that round trips do not count the pause.
            let pause_ends = self.pacer.pause_ends(peer);
            if pause_ends.is_none() {
                entry.link.flush(cx, entry.has_ride, &mut self.restraint);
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
        self.begin_pauses(cx);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at).into_iter().chain(self.pacer.wake_at()).min()
    }

    pub fn health(&self, cx: &Context) -> Vec<LinkHealth> {
        let mut health: Vec<_> = (self.links.iter())
            .filter(|(_, entry)| entry.link.was_used_within(cx.now.instant, REPORTED_FOR))
            .map(|(&peer, Entry { link: Link { course, .. }, .. })| LinkHealth {
                peer,
                state: match course.path {
                    _ if course.is_silent => LinkState::Silent,
                    Path::Relay(relay) => LinkState::Detoured(relay),
                    Path::Direct if course.is_sluggish() => LinkState::Slow,
                    Path::Direct => LinkState::Healthy,
                },
                expected: course.gauge.expected(cx, Path::Direct),
                round_trip: course.round_trip,
            })
            .collect();
        health.sort_by_key(|link| link.peer);
        health
    }

    fn receive(
        &mut self,
        cx: &mut Context,
        packet: RouteMessage,
        to: &mut VecDeque<Envelope>,
    ) -> Option<ShardMessage> {
        let (peer, now) = (packet.from, cx.now.instant);
        self.touch(peer);
        let link = &mut self.links.get_mut(&peer).expect("just touched").link;
        let (was_alarmed, was_leaving) =
            (link.course.is_on_new_detour(now), link.course.intent.is_leaving());
        let in_doubt = link.meet(now, packet.from_epoch, packet.path);
        let carried = link.receive(cx, packet, to, &mut self.backlog);
        let has_said_farewell = link.course.intent.is_leaving() && !was_leaving;
        if was_alarmed && link.course.path == Path::Direct {
            self.restraint.on_false_alarm(now);
        }
        if has_said_farewell {
            let courses = self.links.values_mut().map(|entry| &mut entry.link.course);
            for course in courses.filter(|course| course.path == Path::Relay(peer)) {
                course.take(now, Path::Direct);
            }
        }
        self.note_break(peer, in_doubt);
        carried
    }

    fn note_break(&mut self, peer: NodeId, in_doubt: Option<Vec<Envelope>>) {
        self.breaks.extend(in_doubt.map(|in_doubt| Break { peer, in_doubt }));
    }

    /// Checks the links on which entries are going out, and sends replication by their detours.
    fn escort_replication(&mut self, cx: &mut Context) {
        let mut detoured = Vec::new();
        for output in &cx.outputs {
            let Output::Send(peer, PeerMessage::Shard(message)) = output else { continue };
            let link = self.links.get(peer).map(|entry| &entry.link);
            let takes_detour = link.is_some_and(|link| link.course.suits_replication(cx));
            let is_watched = takes_detour || message.priority() == Priority::Request;
            if is_watched && cx.map.has_node(*peer) && link.is_none_or(|it| it.wants_check(cx)) {
                self.touch(*peer).link.check(cx.now.instant);
            }
            detoured.extend(takes_detour.then_some(*peer));
        }
        if detoured.is_empty() {
            return;
        }
        for output in std::mem::take(&mut cx.outputs) {
            match output {
                Output::Send(peer, PeerMessage::Shard(message))
                    if detoured.contains(&peer) && message.may_detour() =>
                {
                    self.touch(peer).link.carry(cx, message);
                }
                output => cx.outputs.push(output),
            }
        }
    }

    /// Lets acknowledgements and patient envelopes share the packets that this flush sends anyway.
    fn find_rides(&mut self, cx: &Context) {
        if self.timers.is_empty() && self.touched.is_empty() {
            return;
        }
        for output in &cx.outputs {
            if let Output::Send(peer, _) = *output
                && self.links.get(&peer).is_some_and(|entry| entry.link.wants_ride())
            {
                self.touch(peer).has_ride = true;
            }
        }
    }

    /// The packet that begins a pause tells the backlog, so that the peer allows for the pause.
    fn begin_pauses(&mut self, cx: &mut Context) {
        let excess = self.backlog.congestion.excess(cx.now.instant);
        cx.congested_at = (!excess.is_zero()).then_some(cx.now.instant).or(cx.congested_at);
        for peer in self.pacer.begin_pauses(cx, excess) {
            if let Some(Entry { link, .. }) = self.links.get_mut(&peer) {
                link.tell_backlog(cx, self.backlog.delay);
            }
        }
    }

    fn survey(&mut self, now: Instant) {
        if now - self.surveyed_at >= SURVEY_EVERY {
            let in_use = self.links.values().map(|it| &it.link).filter(|it| it.is_in_use(now));
            let troubled = in_use.clone().filter(|link| link.course.is_troubled()).count();
            self.restraint.is_swamped = troubled > MAX_TROUBLED.max(in_use.count() / 8);
            self.surveyed_at = now;
        }
    }

    /// The relays that the link to `peer` may try now, best first.
    fn relays(&self, cx: &Context, peer: NodeId) -> Vec<NodeId> {
        let link = &self.links[&peer].link;
        if self.restraint.is_swamped || !link.needs_relays(cx) {
            return Vec::new();
        }
        let mut relays = link.course.gauge.relays(cx);
        relays.retain(|&relay| self.reaches_directly(relay));
        relays
    }

    fn reaches_directly(&self, peer: NodeId) -> bool {
        let course = self.links.get(&peer).map(|entry| &entry.link.course);
        course.is_none_or(|course| !course.is_gone() && course.path == Path::Direct)
    }

    fn touch(&mut self, peer: NodeId) -> &mut Entry {
        let entry = self.links.entry(peer).or_insert_with(|| Entry {
            link: Link::new(peer, self.epoch, self.intent),
            is_touched: false,
            has_ride: false,
            timer: None,
        });
        entry.link.course.gauge.own_backlog = self.backlog.delay;
        if !std::mem::replace(&mut entry.is_touched, true) {
            self.touched.push(peer);
        }
        entry
    }
}
