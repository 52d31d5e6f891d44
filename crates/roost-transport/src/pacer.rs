//! Pauses links while the network is full, so that each packet carries more. Nothing is dropped.
//!
//! A full network queues below the links' priorities, where a heartbeat waits like any other packet.
//! Once that queue outlasts a lease, elections and searches keep it full by themselves. So the
//! waiting is done here instead, and a node sends no more for a heavier load, whatever causes it.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::NodeId;
use roost_types::time::Instant;
use roost_types::wire::PeerMessage;
use roost_types::wire::packet::Path;
use smallvec::SmallVec;

use super::Outgoing;

/// A pause is this many times the queue's excess, so that the queue settles well within a lease.
pub(super) const GAIN: u32 = 3;
/// The longest pause for replication or a detour. Those go to a few nearby nodes, so they add few
/// packets.
const LONGEST_IF_PRESSING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LinkPacer {
    links: Map<NodeId, PacedLink>,
    /// Exactly the peers for which something is held.
    waiting: Vec<NodeId>,
    /// When the first of those may send, as of the last flush.
    wake_at: Option<Instant>,
}

#[derive(Default)]
struct PacedLink {
    sent_at: Instant,
    paused_until: Instant,
    held: Vec<PeerMessage>,
}

impl LinkPacer {
    /// When the link may send again, unless it may in this flush.
    pub fn pause_ends(&self, cx: &Context, peer: NodeId) -> Option<Instant> {
        Some(self.links.get(&peer)?.paused_until).filter(|&ends| cx.now.instant < ends)
    }

    /// Takes the messages that are for paused peers, and gives back those whose pause has ended.
    pub fn hold_and_release(&mut self, cx: &Context, out: &mut Outgoing) {
        let taken: SmallVec<[_; 4]> =
            out.extract_if(.., |(peer, _)| self.pause_ends(cx, *peer).is_some()).collect();
        for (peer, message) in taken {
            let pace = self.links.entry(peer).or_default();
            if pace.held.is_empty() {
                self.waiting.push(peer);
            }
            pace.hold(message);
        }
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&peer| {
            let is_paused = self.pause_ends(cx, peer).is_some();
            if !is_paused {
                self.links.entry(peer).or_default().release(out, peer);
            }
            is_paused
        });
        self.waiting = waiting;
    }

    /// Pauses the links on which packets are leaving. If the network's queue is too long by any
    /// `excess`, returns the peers that are paused for that.
    pub fn begin_pauses(
        &mut self,
        cx: &Context,
        out: &mut Outgoing,
        excess: Duration,
    ) -> Vec<NodeId> {
        let (now, mut congested) = (cx.now.instant, Vec::new());
        for peer in addressees(out.iter().map(|&(peer, _)| peer)) {
            let pace = self.links.entry(peer).or_default();
            if now < pace.paused_until {
                continue;
            }
            (pace.sent_at, pace.paused_until) = (now, now + excess * GAIN);
            congested.extend((!excess.is_zero()).then_some(peer));
            if !pace.held.is_empty() {
                pace.release(out, peer);
                self.waiting.retain(|&other| other != peer);
            }
        }
        let ends = self.waiting.iter().map(|&peer| self.pause_ends(cx, peer).unwrap_or(now));
        self.wake_at = ends.min();
        congested
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }
}

impl PacedLink {
    fn hold(&mut self, message: PeerMessage) {
        if is_pressing(&message) {
            self.paused_until = self.paused_until.min(self.sent_at + LONGEST_IF_PRESSING);
        }
        self.held.push(message);
    }

    /// Puts what was held ahead of anything newer.
    fn release(&mut self, out: &mut Outgoing, peer: NodeId) {
        out.splice(..0, self.held.drain(..).map(|message| (peer, message)));
    }
}

/// The peers that get a packet for these messages, each once.
pub fn addressees(of_messages: impl Iterator<Item = NodeId>) -> SmallVec<[NodeId; 16]> {
    let mut peers: SmallVec<_> = of_messages.collect();
    peers.sort_unstable();
    peers.dedup();
    peers
}

/// Leases cannot wait for long. Nor can a detour, since its far end is not told of the pause.
fn is_pressing(message: &PeerMessage) -> bool {
    message.datagram().is_none_or(|datagram| datagram.path != Path::Direct)
}
