//! What a node has observed of other nodes, whatever the shard. Safety does not depend on it.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{Incarnation, NodeId};
use roost_types::time::{Instant, Liveness};
use roost_types::wire::raft::{SendStamp, SenderInfo};

use super::lapses::{Lapses, is_majority};
use super::outages::Outages;
use super::outbox::RaftOutbox;
use crate::roster;

/// A node says nothing more of its disk once it is no member, so this must outlast another's copy.
const SHORTAGE_REMEMBERED: Duration = Duration::from_secs(300);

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
pub enum Reachability {
    Up,
    Down,
    /// Ask again shortly.
    Unknown,
}

#[derive(Default)]
pub struct Peers {
    peers: Map<NodeId, Peer>,
    /// The time that most peers have lately cost this node, as of the last review.
    commonly_lost: Duration,
    /// Whether this node limps by their verdicts, as of the last review.
    is_limping: bool,
}

#[derive(Default)]
struct Peer {
    /// Of its last message.
    stamp: Option<SendStamp>,
    heard: Liveness<{ PROBATION.as_millis() }>,
    /// Its echoes, which show that it hears this incarnation.
    answering: Liveness<{ PROBATION.as_millis() }>,
    /// This node's pings, which go on for as long as a shard has a use for the peer.
    pinged: Liveness<{ PROBATION.as_millis() }>,
    /// Since when this node, as a leader, has waited in vain for any message from it.
    missed: Option<Instant>,
    /// From sending an entry to learning that it is synced, smoothed.
    latency: Option<Duration>,
    /// How far samples stray from `latency`, smoothed.
    jitter: Duration,
    lapses: Lapses,
    outages: Outages,
    /// When it last said that its disk is nearly full.
    short_of_room_at: Option<Instant>,
    /// When this node, as a leader, last asked it something.
    asked_at: Option<Instant>,
    /// Whether it says that this node limps, and when it last did as a leader.
    verdict: Option<(bool, Instant)>,
    /// The last incarnation to say that it is about to stop.
    leaving: Option<Incarnation>,
}

impl Peers {
    pub fn on_message(&mut self, now: Instant, sender: SenderInfo) {
        let peer = self.peers.entry(sender.node).or_default();
        if peer.stamp.is_some_and(|last| last.incarnation != sender.incarnation) {
            peer.lapses.on_restart();
            peer.outages.on_return(now);
        }
        peer.stamp = Some(SendStamp { incarnation: sender.incarnation, at: sender.sent });
        peer.heard.hear(now);
        peer.missed = None;
        if let Some(at) = sender.sent_after {
            // A peer that was not being asked had no reason to answer.
            let was_asked =
                !peer.pinged.is_silent(now) && peer.answering.last() >= peer.pinged.since();
            if was_asked && peer.answering.is_silent(at) {
                peer.outages.on_return(now);
            }
            peer.answering.hear(at);
            peer.lapses.on_answer(now, at);
        }
    }

    /// The sender is about to stop.
    pub fn on_notice(&mut self, sender: SenderInfo) {
        self.peers.entry(sender.node).or_default().leaving = Some(sender.incarnation);
    }

    pub fn has_given_notice(&self, node: NodeId, incarnation: Option<Incarnation>) -> bool {
        incarnation.is_some() && self.peers.get(&node).is_some_and(|it| it.leaving == incarnation)
    }

    /// A leader has said whether this node limps.
    pub fn on_verdict(&mut self, now: Instant, leader: NodeId, limps: bool) {
        self.peers.entry(leader).or_default().verdict = Some((limps, now));
    }

    /// This node, as a leader, has sent the node something that it should answer at once.
    pub fn on_question(&mut self, now: Instant, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        peer.asked_at = Some(now);
        peer.lapses.on_question(now);
    }

    /// Decides which peers limp, and whether this node does. Called at each heartbeat.
    pub fn review(&mut self, cx: &Context) {
        let now = cx.now.instant;
        let is_recent = |at: Instant| now - at < PROBATION;
        let mut losses = Vec::new();
        for peer in self.peers.values_mut() {
            let lost = peer.lapses.fade(now);
            let is_judged = !peer.heard.is_silent(now) && peer.asked_at.is_some_and(is_recent);
            losses.extend(is_judged.then_some(lost));
        }
        losses.sort_unstable();
        let lower_median = losses.get(losses.len().saturating_sub(1) / 2);
        self.commonly_lost = lower_median.copied().unwrap_or_default();
        self.peers.values_mut().for_each(|peer| peer.lapses.judge(self.commonly_lost));

        let verdicts = self.peers.values().filter_map(|peer| peer.verdict);
        let verdicts = verdicts.filter(|&(_, at)| is_recent(at)).map(|(limps, _)| limps);
        let limps = is_majority(verdicts) && !cx.is_overworked();
        let was_limping = std::mem::replace(&mut self.is_limping, limps);
        match (was_limping, self.is_limping) {
            (false, true) => tracing::warn!("this node limps, and hands over the shards it leads"),
            (true, false) => tracing::info!("this node no longer limps"),
            _ => {}
        }
    }

    /// Whether the node limps, by what this one has seen of it.
    pub fn limps(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.lapses.limps())
    }

    /// Whether the node has just had a lapse, so that it is worth asking it more often.
    pub fn is_watched(&self, cx: &Context, node: NodeId) -> bool {
        let is_watched = |peer: &Peer| peer.lapses.is_watched(cx.now.instant);
        self.peers.get(&node).is_some_and(is_watched) && !cx.must_spare_network()
    }

    /// Whether most of this node's leaders say that it limps, and its own work does not explain that.
    pub fn is_limping(&self) -> bool {
        self.is_limping
    }

    /// How much time this node has lately lost to hiccups of its own, or of everybody's.
    pub fn commonly_lost(&self) -> Duration {
        self.commonly_lost
    }

    /// The stamp of the node's last message, and how long ago that came.
    pub fn last_stamp(&self, now: Instant, node: NodeId) -> Option<(SendStamp, Duration)> {
        let peer = self.peers.get(&node)?;
        Some((peer.stamp?, peer.heard.quiet_for(now)))
    }

    pub fn is_silent(&self, now: Instant, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| peer.heard.is_silent(now))
    }

    /// Notes that a leader has `waited` that long for the node. Returns how long this node has, in
    /// any term or shard.
    pub fn missed_for(&mut self, now: Instant, node: NodeId, waited: Duration) -> Duration {
        waited.max(now - *self.peers.entry(node).or_default().missed.get_or_insert(now - waited))
    }

    pub fn latency(&self, cx: &Context, node: NodeId) -> Duration {
        let timed = self.peers.get(&node).and_then(|peer| peer.latency);
        timed.unwrap_or_else(|| roster::rtt(&cx.map, cx.me, node) + TYPICAL_SYNC)
    }

    pub fn observe_latency(&mut self, cx: &Context, node: NodeId, sample: Duration) {
        let usual = self.latency(cx, node);
        let peer = self.peers.entry(node).or_default();
        // Once a slow link heals it is trusted again at once: the next member may be far away.
        peer.latency = Some(((usual * 7 + sample) / 8).min(sample * 2));
        peer.jitter = (peer.jitter * 7 + sample.abs_diff(usual)) / 8;
    }

    /// How long an entry may go unacknowledged by the node before that is out of the ordinary.
    pub fn ack_timeout(&self, cx: &Context, node: NodeId) -> Duration {
        let usual = self.latency(cx, node);
        let jitter = self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.jitter);
        usual + (usual / 4 + jitter * 4).clamp(MIN_SLACK, MAX_SLACK)
    }

    /// Whether the node has lately gone down again and again, so that another is the better choice.
    pub fn keeps_failing(&self, now: Instant, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.outages.are_frequent(now))
    }

    pub fn on_short_of_room(&mut self, now: Instant, node: NodeId) {
        self.peers.entry(node).or_default().short_of_room_at = Some(now);
    }

    pub fn is_short_of_room(&self, now: Instant, node: NodeId) -> bool {
        let short_at = self.peers.get(&node).and_then(|peer| peer.short_of_room_at);
        short_at.is_some_and(|at| now - at < SHORTAGE_REMEMBERED)
    }

    /// Whether a copy to the node may never end.
    pub fn is_poor_spare(&self, now: Instant, node: NodeId) -> bool {
        self.keeps_failing(now, node) || self.is_short_of_room(now, node)
    }

    /// Whether the node has answered a recent ping. Unlike [`Self::reach`], it asks for no probation.
    pub fn answers(&mut self, now: Instant, outbox: &mut RaftOutbox, node: NodeId) -> bool {
        self.reach(now, outbox, node);
        let Peer { answering, pinged, .. } = self.peers[&node];
        answering.last() >= pinged.since() && answering.quiet_for(now) < 2 * PING_INTERVAL
    }

    /// Whether the node hears and answers. It is pinged for as long as somebody keeps asking.
    pub fn reach(&mut self, now: Instant, outbox: &mut RaftOutbox, node: NodeId) -> Reachability {
        let peer = self.peers.entry(node).or_default();
        if peer.pinged.quiet_for(now) >= PING_INTERVAL {
            peer.pinged.hear(now);
            outbox.ping(node);
        }
        if peer.answering.is_steady(now) {
            Reachability::Up
        } else if peer.pinged.since().is_some_and(|first| now - first >= 2 * PROBATION) {
            // One that keeps coming and going must not keep a repair undecided.
            Reachability::Down
        } else {
            Reachability::Unknown
        }
    }
}
