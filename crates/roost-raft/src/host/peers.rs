//! What a node has observed of other nodes, whatever the shard. Safety does not depend on it.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{Incarnation, NodeId};
use roost_types::time::{Instant, Liveness};
use roost_types::wire::raft::{SendStamp, SenderInfo};

use super::outages::Outages;
use super::stalls::{StallScore, is_majority};
use crate::roster;

/// A node says nothing more of its disk once it is no member, so this must outlast another's copy.
const SHORTAGE_REMEMBERED: Duration = Duration::from_secs(300);

const PING_INTERVAL: Duration = Duration::from_millis(600);

/// A node is down after this long without an answer, and up after this long with no such gap.
const PROBATION: Duration = Duration::from_secs(2);

/// A late vote is held against its voter until another is on time, or for this long.
const LATE_VOTE_REMEMBERED: Duration = Duration::from_secs(3);

/// Assumed of a peer's disk until it has been timed.
pub const TYPICAL_SYNC: Duration = Duration::from_micros(500);

/// Only entries time a peer's disk. After so long without one, any prompt answer lowers its latency,
/// or a shard that is only read would shun for ever a follower whose link was once slow.
const LATENCY_LASTS: Duration = Duration::from_millis(500);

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

/// What one replica has seen of a peer, or done to it.
#[derive(Clone, Copy)]
pub enum Observation {
    /// As a leader, it has sent the peer something that should be answered at once.
    Asked,
    /// The peer took this long to acknowledge an entry, where its [latency](Peers::latency) was
    /// `expected`.
    Latency {
        sample: Duration,
        expected: Duration,
    },
    /// As a leader, it has heard nothing from the peer for this long.
    Silent(Duration),
    /// The peer says that its disk is nearly full.
    ShortOfRoom,
    /// The peer says that it can take no more.
    OutOfRoom,
    /// The peer, as a leader, says whether this node limps.
    Verdict {
        limps: bool,
    },
    Voted {
        is_late: bool,
    },
    /// The replica needs to know whether the peer is up, so it should be pinged.
    Wanted,
}

#[derive(Clone, Default)]
pub struct Peers {
    peers: Map<NodeId, Peer>,
    /// The time that most peers have lately cost this node, as of the last review.
    commonly_lost: Duration,
    /// Whether this node limps, as of the last review.
    is_limping: bool,
}

#[derive(Clone, Default)]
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
    timed_at: Instant,
    /// How far samples stray from `latency`, smoothed.
    jitter: Duration,
    stalls: StallScore,
    outages: Outages,
    /// When it last said that its disk is nearly full.
    short_of_room_at: Option<Instant>,
    out_of_room_at: Option<Instant>,
    /// When this node, as a leader, last asked it something.
    asked_at: Option<Instant>,
    /// Whether it says that this node limps, and when it last did as a leader.
    verdict: Option<(bool, Instant)>,
    /// The last incarnation to say that it is about to stop.
    leaving: Option<Incarnation>,
    /// Its last vote was late, which counts against it until then.
    votes_late_until: Instant,
}

impl Peers {
    pub fn on_message(&mut self, now: Instant, sender: SenderInfo) {
        let peer = self.peers.entry(sender.node).or_default();
        if peer.stamp.is_some_and(|last| last.incarnation != sender.incarnation) {
            peer.stalls.on_restart();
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
            if now - peer.timed_at >= LATENCY_LASTS {
                peer.latency = peer.latency.map(|it| it.min(2 * (now - at) + TYPICAL_SYNC));
            }
            peer.stalls.on_answer(now, at);
        }
    }

    /// The sender is about to stop.
    pub fn on_notice(&mut self, sender: SenderInfo) {
        self.peers.entry(sender.node).or_default().leaving = Some(sender.incarnation);
    }

    pub fn has_given_notice(&self, node: NodeId, incarnation: Option<Incarnation>) -> bool {
        incarnation.is_some() && self.peers.get(&node).is_some_and(|it| it.leaving == incarnation)
    }

    /// Notes what a replica saw `at` that moment. Calls `ping` if the node is now due one.
    pub fn observe(&mut self, at: Instant, node: NodeId, seen: Observation, ping: impl FnOnce()) {
        let peer = self.peers.entry(node).or_default();
        match seen {
            Observation::Asked => {
                peer.asked_at = Some(at);
                peer.stalls.on_question(at);
            }
            Observation::Latency { sample, expected } => {
                let usual = peer.latency.unwrap_or(expected);
                // Once a slow link heals it is trusted again at once: the next member may be far away.
                peer.latency = Some(((usual * 7 + sample) / 8).min(sample * 2));
                peer.timed_at = at;
                peer.jitter = (peer.jitter * 7 + sample.abs_diff(usual)) / 8;
            }
            Observation::Silent(waited) => peer.missed = peer.missed.or(Some(at - waited)),
            Observation::ShortOfRoom => peer.short_of_room_at = Some(at),
            Observation::OutOfRoom => peer.out_of_room_at = Some(at),
            Observation::Verdict { limps } => peer.verdict = Some((limps, at)),
            Observation::Voted { is_late } => {
                peer.votes_late_until = if is_late { at + LATE_VOTE_REMEMBERED } else { at };
            }
            Observation::Wanted if peer.pinged.quiet_for(at) >= PING_INTERVAL => {
                peer.pinged.hear(at);
                ping();
            }
            Observation::Wanted => {}
        }
    }

    /// Decides which peers limp, and whether this node does. Called at each heartbeat.
    pub fn review(&mut self, cx: &Context, holds_up_writes: bool) {
        let now = cx.now.instant;
        let is_recent = |at: Instant| now - at < PROBATION;
        let mut losses = Vec::new();
        for peer in self.peers.values_mut() {
            let lost = peer.stalls.fade(now);
            let is_judged = !peer.heard.is_silent(now) && peer.asked_at.is_some_and(is_recent);
            losses.extend(is_judged.then_some(lost));
        }
        losses.sort_unstable();
        let lower_median = losses.get(losses.len().saturating_sub(1) / 2);
        self.commonly_lost = lower_median.copied().unwrap_or_default();
        self.peers.values_mut().for_each(|peer| peer.stalls.judge(self.commonly_lost));

        let verdicts = self.peers.values().filter_map(|peer| peer.verdict);
        let verdicts = verdicts.filter(|&(_, at)| is_recent(at)).map(|(limps, _)| limps);
        let limps =
            holds_up_writes || cx.spreading.is_slow || is_majority(verdicts) && !cx.is_overworked();
        let was_limping = std::mem::replace(&mut self.is_limping, limps);
        match (was_limping, self.is_limping) {
            (false, true) => tracing::warn!("this node limps, and hands over the shards it leads"),
            (true, false) => tracing::info!("this node no longer limps"),
            _ => {}
        }
    }

    /// Whether the node limps, by what this one has seen of it.
    pub fn limps(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.stalls.limps())
    }

    /// Whether the node has just had a stall, so that it is worth asking it more often.
    pub fn is_watched(&self, cx: &Context, node: NodeId) -> bool {
        let is_watched = |peer: &Peer| peer.stalls.is_watched(cx.now.instant);
        self.peers.get(&node).is_some_and(is_watched) && !cx.must_spare_network()
    }

    /// Whether its machine is slow, its checkpoints hold up writes, or most of its leaders say that it
    /// limps and its own work does not explain that.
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

    /// How long this node, as a leader of any shard in any term, has waited in vain for the node.
    pub fn missed_for(&self, now: Instant, node: NodeId) -> Duration {
        let since = self.peers.get(&node).and_then(|peer| peer.missed);
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn votes_late(&self, now: Instant, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| now < peer.votes_late_until)
    }

    pub fn latency(&self, cx: &Context, node: NodeId) -> Duration {
        let timed = self.peers.get(&node).and_then(|peer| peer.latency);
        timed.unwrap_or_else(|| roster::rtt(&cx.map, cx.me, node) + TYPICAL_SYNC)
    }

    /// How long an entry may go unacknowledged by the node before that is out of the ordinary.
    pub fn ack_timeout(&self, cx: &Context, node: NodeId) -> Duration {
        let usual = self.latency(cx, node);
        let jitter = self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.jitter);
        usual + (usual / 4 + jitter * 4).clamp(MIN_SLACK, MAX_SLACK)
    }

    /// Whether its acks stray so far that one which is late cannot be told from the others in time.
    pub fn is_unsteady(&self, cx: &Context, node: NodeId) -> bool {
        self.ack_timeout(cx, node) >= self.latency(cx, node) + MAX_SLACK
    }

    /// Whether the node has lately gone down again and again, so that another is the better choice.
    pub fn keeps_failing(&self, now: Instant, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.outages.are_frequent(now))
    }

    pub fn is_short_of_room(&self, now: Instant, node: NodeId) -> bool {
        let short_at = self.peers.get(&node).and_then(|peer| peer.short_of_room_at);
        short_at.is_some_and(|at| now - at < SHORTAGE_REMEMBERED)
    }

    pub fn is_out_of_room(&self, now: Instant, node: NodeId) -> bool {
        let out_at = self.peers.get(&node).and_then(|peer| peer.out_of_room_at);
        out_at.is_some_and(|at| now - at < SHORTAGE_REMEMBERED)
    }

    /// Whether a copy to the node may never end.
    pub fn is_poor_spare(&self, now: Instant, node: NodeId) -> bool {
        self.keeps_failing(now, node) || self.is_short_of_room(now, node)
    }

    pub(super) fn has_answered_ping(&self, now: Instant, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            peer.answering.last() >= Some(peer.pinged_since(now))
                && peer.answering.quiet_for(now) < 2 * PING_INTERVAL
        })
    }

    pub(super) fn reachability(&self, now: Instant, node: NodeId) -> Reachability {
        match self.peers.get(&node) {
            Some(peer) if peer.answering.is_steady(now) && peer.missed.is_none() => {
                Reachability::Up
            }
            // One that keeps coming and going must not keep a repair undecided.
            Some(peer) if now - peer.pinged_since(now) >= 2 * PROBATION => Reachability::Down,
            _ => Reachability::Unknown,
        }
    }
}

impl Peer {
    /// When the present run of pings began. If there is none, the caller's interest begins one now.
    fn pinged_since(&self, now: Instant) -> Instant {
        self.pinged.since().filter(|_| !self.pinged.is_silent(now)).unwrap_or(now)
    }
}
