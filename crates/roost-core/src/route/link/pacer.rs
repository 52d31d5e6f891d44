//! Spaces the packets on busy links, so that each carries more. Nothing is dropped.
//!
//! A packet costs both ends more than what is in it. So a *busy* link sends only at the node's next
//! [*departure*](crate::departure), and each packet, on any link, puts departures off a little. Busy
//! links share them, so that they share a wake-up, and an entry's two followers one wait. A quiet
//! link never waits.
//!
//! While the network is full every link pauses, and for much longer. A full network queues below the
//! links' priorities, where a heartbeat waits like any other packet. Once that queue outlasts a
//! lease, elections and searches keep it full by themselves. So the waiting is done here instead,
//! and a node sends no more for a heavier load, whatever causes it.

use std::time::Duration;

use smallvec::SmallVec;

use super::packet::Path;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::{Output, PeerMessage};
use crate::time::Instant;

/// The time that each packet takes up, so a node sends 8,000 a second unless its links are many.
const SPACING: Duration = Duration::from_micros(125);
/// Between departures. A write waits for up to four.
const LONGEST_WAIT: Duration = Duration::from_micros(600);
/// A link is busy if its packets are closer than this. On any other, a wait would merge few.
const BUSY_INTERVAL: Duration = LONGEST_WAIT.saturating_mul(3);
/// A silence this long makes a link quiet at once.
const QUIET: Duration = LONGEST_WAIT.saturating_mul(12);
/// About how many packets the usual interval remembers, so that a burst is not paced.
const MEMORY: u32 = 16;

/// A pause is this many times the queue's excess, so that the queue settles well within a lease.
pub(super) const GAIN: u32 = 3;
/// Members and relays are a few nearby nodes, so their packets are few even at this.
const LONGEST_IF_PRESSING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LinkPacer {
    links: Map<NodeId, Pace>,
    /// Exactly the peers for which something is held.
    waiting: Vec<NodeId>,
    /// When the first of those may send, as of the last flush.
    wake_at: Option<Instant>,
    /// The end of the time that packets have taken up.
    taken_until: Instant,
}

#[derive(Default)]
struct Pace {
    sent_at: Instant,
    /// Between its packets, smoothed.
    interval: Option<Duration>,
    /// For a full network.
    paused_until: Instant,
    held: Vec<PeerMessage>,
}

impl LinkPacer {
    /// When the link may send again, unless it may in this flush.
    pub fn pause_ends(&self, cx: &Context, peer: NodeId) -> Option<Instant> {
        self.long_pause_ends(cx, peer).max(cx.departure.awaited_by(cx.now.instant, peer))
    }

    /// Takes the outputs that are for paused peers, and gives back those whose pause has ended.
    pub fn hold_and_release(&mut self, cx: &mut Context) {
        let mut outputs = std::mem::take(&mut cx.outputs);
        let taken: SmallVec<[_; 4]> = outputs.extract_if(.., |it| self.must_wait(cx, it)).collect();
        cx.outputs = outputs;
        for output in taken {
            let Output::Send(peer, message) = output else { unreachable!("only these wait") };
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
                self.links.entry(peer).or_default().release(cx, peer);
            }
            is_paused
        });
        self.waiting = waiting;
    }

    /// Pauses the links on which packets are leaving. If the network's queue is too long by any
    /// `excess`, returns the peers that are paused for that.
    pub fn begin_pauses(&mut self, cx: &mut Context, excess: Duration) -> Vec<NodeId> {
        let (now, peers) = (cx.now.instant, addressees(cx));
        let (mut is_any_busy, mut congested) = (false, Vec::new());
        for &peer in &peers {
            let pace = self.links.entry(peer).or_default();
            if now < pace.paused_until {
                continue;
            }
            let is_busy = pace.on_packet(now);
            cx.departure.busy_until.insert(peer, if is_busy { now + QUIET } else { now });
            is_any_busy |= is_busy;
            pace.paused_until = now + excess * GAIN;
            congested.extend((!excess.is_zero()).then_some(peer));
            if !pace.held.is_empty() {
                pace.release(cx, peer);
                self.waiting.retain(|&other| other != peer);
            }
        }
        let taken_until = self.taken_until.max(now) + SPACING * peers.len() as u32;
        self.taken_until = taken_until.min(now + LONGEST_WAIT);
        if is_any_busy && cx.departure.at <= now {
            cx.departure.at = self.taken_until;
        }
        let ends = self.waiting.iter().map(|&peer| self.pause_ends(cx, peer).unwrap_or(now));
        self.wake_at = ends.min();
        congested
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }

    fn long_pause_ends(&self, cx: &Context, peer: NodeId) -> Option<Instant> {
        Some(self.links.get(&peer)?.paused_until).filter(|&ends| cx.now.instant < ends)
    }

    fn must_wait(&self, cx: &Context, output: &Output) -> bool {
        match output {
            // What is relayed has waited once already, on a way that is longer than it should be.
            Output::Send(peer, PeerMessage::Route(packet)) if packet.from != cx.me => {
                self.long_pause_ends(cx, *peer).is_some()
            }
            Output::Send(peer, _) => self.pause_ends(cx, *peer).is_some(),
            _ => false,
        }
    }
}

impl Pace {
    /// Returns whether the link is busy.
    fn on_packet(&mut self, now: Instant) -> bool {
        let gap = now - std::mem::replace(&mut self.sent_at, now);
        let usual = self.interval.filter(|_| gap < QUIET);
        let interval = usual.map_or(QUIET, |usual| (usual * (MEMORY - 1) + gap) / MEMORY);
        self.interval = Some(interval);
        interval < BUSY_INTERVAL
    }

    fn hold(&mut self, message: PeerMessage) {
        if is_pressing(&message) {
            self.paused_until = self.paused_until.min(self.sent_at + LONGEST_IF_PRESSING);
        }
        self.held.push(message);
    }

    /// Puts what was held ahead of anything newer.
    fn release(&mut self, cx: &mut Context, peer: NodeId) {
        cx.outputs.splice(..0, self.held.drain(..).map(|message| Output::Send(peer, message)));
    }
}

/// The peers that this flush sends a packet to.
fn addressees(cx: &Context) -> SmallVec<[NodeId; 16]> {
    let sends = cx.outputs.iter().filter_map(|output| match *output {
        Output::Send(peer, _) => Some(peer),
        _ => None,
    });
    let mut peers: SmallVec<_> = sends.collect();
    peers.sort_unstable();
    peers.dedup();
    peers
}

/// Leases cannot wait for long. Nor can a detour, since its far end is not told of the pause.
fn is_pressing(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Shard(_) => true,
        PeerMessage::Route(packet) => packet.path != Path::Direct,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends packets so many microseconds apart, and says whether the link is then busy.
    fn send(pace: &mut Pace, packets: u32, micros: u64) -> bool {
        let gap = Duration::from_micros(micros);
        (0..packets).fold(false, |_, _| pace.on_packet(pace.sent_at + gap))
    }

    #[test]
    fn a_link_is_quiet_under_a_light_load_and_in_a_burst() {
        let mut pace = Pace::default();
        assert!(!send(&mut pace, 1000, 2000));
        assert!(!send(&mut pace, 1, 50_000));
        assert!(!send(&mut pace, 16, 10));
    }

    #[test]
    fn a_link_is_busy_under_a_steady_load_until_it_falls_silent() {
        let mut pace = Pace::default();
        assert!(send(&mut pace, 50, 500));
        assert!(send(&mut pace, 1, 3000));
        assert!(!send(&mut pace, 1, 10_000));
    }
}
