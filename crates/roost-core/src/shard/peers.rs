//! What a node has observed of other nodes, whatever the shard. Nothing's safety rests on it.

use std::time::Duration;

use super::message::{Sender, Stamp};
use super::outbox::Outbox;
use super::roster;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

const PING_INTERVAL: Duration = Duration::from_millis(600);

/// A node is down after this long without an answer, and up after this long with no such gap.
const PROBATION: Duration = Duration::from_secs(2);

/// Assumed of a peer's disk until it has been timed.
pub const TYPICAL_SYNC: Duration = Duration::from_micros(500);

/// Bounds on how much longer than usual an ack may take. The upper one is what a link that has just
/// turned slow can cost, beyond the round trip to another member.
const MIN_SLACK: Duration = Duration::from_micros(750);
const MAX_SLACK: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Up,
    Down,
    /// Ask again shortly.
    Unknown,
}

#[derive(Default)]
pub struct Peers(Map<NodeId, Peer>);

#[derive(Default)]
struct Peer {
    /// Its last message, and when that came.
    heard: Option<(Stamp, Instant)>,
    /// While it has shown that it hears this incarnation.
    answering: Option<Spell>,
    pinged: Option<Spell>,
    /// Since when this node, as a leader, has waited in vain for any message from it.
    missed: Option<Instant>,
    /// From sending an entry to learning that it is synced, smoothed.
    latency: Option<Duration>,
    /// How far samples stray from `latency`, smoothed.
    jitter: Duration,
}

/// A run of events with no gap as long as [`PROBATION`].
#[derive(Clone, Copy)]
struct Spell {
    first: Instant,
    last: Instant,
}

impl Spell {
    fn ongoing(spell: Option<Self>, now: Instant) -> Option<Self> {
        spell.filter(|spell| now - spell.last < PROBATION)
    }

    fn extend(spell: &mut Option<Self>, at: Instant) {
        let Self { first, last } =
            Self::ongoing(*spell, at).unwrap_or(Self { first: at, last: at });
        *spell = Some(Self { first, last: last.max(at) });
    }
}

impl Peers {
    pub fn on_message(&mut self, now: Instant, sender: Sender) {
        let peer = self.0.entry(sender.node).or_default();
        peer.heard = Some((Stamp { incarnation: sender.incarnation, at: sender.sent }, now));
        peer.missed = None;
        if let Some(at) = sender.sent_after {
            Spell::extend(&mut peer.answering, at);
        }
    }

    pub fn last_stamp(&self, node: NodeId) -> Option<Stamp> {
        self.0.get(&node)?.heard.map(|(stamp, _)| stamp)
    }

    pub fn last_heard(&self, node: NodeId) -> Option<Instant> {
        self.0.get(&node)?.heard.map(|(_, at)| at)
    }

    /// Notes that a leader has waited for the node `since` then, and returns when that began, in
    /// any term or shard.
    pub fn miss(&mut self, node: NodeId, since: Instant) -> Instant {
        since.min(*self.0.entry(node).or_default().missed.get_or_insert(since))
    }

    pub fn latency(&self, cx: &Context, node: NodeId) -> Duration {
        let timed = self.0.get(&node).and_then(|peer| peer.latency);
        timed.unwrap_or_else(|| roster::rtt(&cx.map, cx.me, node) + TYPICAL_SYNC)
    }

    pub fn observe_latency(&mut self, cx: &Context, node: NodeId, sample: Duration) {
        let usual = self.latency(cx, node);
        let peer = self.0.entry(node).or_default();
        // Once a slow link heals it is trusted again at once: the next member may be far away.
        peer.latency = Some(((usual * 7 + sample) / 8).min(sample * 2));
        peer.jitter = (peer.jitter * 7 + sample.abs_diff(usual)) / 8;
    }

    /// How long an entry may go unacknowledged by the node before that is out of the ordinary.
    pub fn patience(&self, cx: &Context, node: NodeId) -> Duration {
        let usual = self.latency(cx, node);
        let jitter = self.0.get(&node).map_or(Duration::ZERO, |peer| peer.jitter);
        usual + (usual / 4 + jitter * 4).clamp(MIN_SLACK, MAX_SLACK)
    }

    /// Whether the node has answered a recent ping. Unlike [`Self::reach`], it asks for no probation.
    pub fn answers(&mut self, now: Instant, outbox: &mut Outbox, node: NodeId) -> bool {
        self.reach(now, outbox, node);
        let Peer { answering, pinged, .. } = self.0[&node];
        answering.zip(pinged).is_some_and(|(answering, pinged)| {
            answering.last >= pinged.first && now - answering.last < 2 * PING_INTERVAL
        })
    }

    /// Whether the node hears and answers. It is pinged for as long as somebody keeps asking.
    pub fn reach(&mut self, now: Instant, outbox: &mut Outbox, node: NodeId) -> Reach {
        let peer = self.0.entry(node).or_default();
        if peer.pinged.is_none_or(|pinged| now - pinged.last >= PING_INTERVAL) {
            Spell::extend(&mut peer.pinged, now);
            outbox.ping(node);
        }
        let has_lasted = |spell: Spell| spell.last - spell.first >= PROBATION;
        match Spell::ongoing(peer.answering, now) {
            Some(answering) if has_lasted(answering) => Reach::Up,
            // One that keeps coming and going must not keep a repair undecided.
            _ if peer.pinged.is_some_and(|it| now - it.first >= 2 * PROBATION) => Reach::Down,
            _ => Reach::Unknown,
        }
    }
}
