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
pub(super) struct Pacer {
    links: Map<NodeId, Pace>,
    /// Exactly the peers for which something is held.
    waiting: Vec<NodeId>,
    /// The end of the time that packets have taken up.
    taken_until: Instant,
    /// When busy links may next send.
    departure: Instant,
    /// Of the flush in progress, or else of the last.
    flushed_at: Instant,
}

#[derive(Default)]
struct Pace {
    sent_at: Instant,
    /// Between its packets, smoothed.
    interval: Option<Duration>,
    busy_until: Instant,
    /// For a full network.
    paused_until: Instant,
    is_network_full: bool,
    held: Vec<PeerMessage>,
}

impl Pacer {
    /// When the link may send again, unless it may in this flush.
    pub fn pause_ends(&self, peer: NodeId) -> Option<Instant> {
        self.links.get(&peer)?.pause_ends(self.flushed_at, self.departure)
    }

    /// Takes the outputs that are for paused peers, and gives back those whose pause has ended.
    pub fn hold_and_release(&mut self, cx: &mut Context) {
        let (now, me) = (cx.now.instant, cx.me);
        self.flushed_at = now;
        let Self { links, waiting, departure, .. } = self;
        let must_wait = |links: &Map<NodeId, Pace>, output: &Output| {
            let Output::Send(peer, message) = output else { return false };
            let Some(pace) = links.get(peer) else { return false };
            // What is relayed has waited once already, on a way that is longer than it should be.
            let is_relayed = matches!(message, PeerMessage::Route(packet) if packet.from != me);
            pace.pause_ends(now, *departure).is_some() && (pace.is_network_full || !is_relayed)
        };
        let taken: SmallVec<[_; 4]> =
            cx.outputs.extract_if(.., |output| must_wait(links, output)).collect();
        for output in taken {
            let Output::Send(peer, message) = output else { unreachable!("only these wait") };
            let pace = links.get_mut(&peer).expect("only known links pause");
            if pace.held.is_empty() {
                waiting.push(peer);
            }
            pace.hold(message);
        }
        waiting.retain(|&peer| {
            let pace = links.get_mut(&peer).expect("only known links pause");
            let is_paused = pace.pause_ends(now, *departure).is_some();
            if !is_paused {
                pace.release(cx, peer);
            }
            is_paused
        });
    }

    /// Pauses the links on which packets are leaving. If the network's queue is too long by any
    /// `excess`, returns the peers that are paused for that.
    pub fn begin_pauses(&mut self, cx: &mut Context, excess: Duration) -> Vec<NodeId> {
        let (now, peers) = (cx.now.instant, addressees(cx));
        let (mut is_any_busy, mut congested) = (false, Vec::new());
        for &peer in &peers {
            let pace = self.links.entry(peer).or_default();
            if pace.is_network_full && now < pace.paused_until {
                continue;
            }
            pace.on_packet(now, excess);
            cx.departure.busy_until.insert(peer, pace.busy_until);
            is_any_busy |= now < pace.busy_until;
            congested.extend(pace.is_network_full.then_some(peer));
            if !pace.held.is_empty() {
                pace.release(cx, peer);
                self.waiting.retain(|&other| other != peer);
            }
        }
        let taken_until = self.taken_until.max(now) + SPACING * peers.len() as u32;
        self.taken_until = taken_until.min(now + LONGEST_WAIT);
        if is_any_busy && self.departure <= now {
            (self.departure, cx.departure.at) = (self.taken_until, self.taken_until);
        }
        congested
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.waiting.iter().map(|&peer| self.pause_ends(peer).unwrap_or(self.flushed_at)).min()
    }
}

impl Pace {
    fn pause_ends(&self, now: Instant, departure: Instant) -> Option<Instant> {
        let departure = if now < self.busy_until { departure } else { now };
        Some(self.paused_until.max(departure)).filter(|&ends| now < ends)
    }

    fn on_packet(&mut self, now: Instant, excess: Duration) {
        let gap = now - std::mem::replace(&mut self.sent_at, now);
        let usual = self.interval.filter(|_| gap < QUIET);
        let interval = usual.map_or(QUIET, |usual| (usual * (MEMORY - 1) + gap) / MEMORY);
        self.interval = Some(interval);
        self.busy_until = if interval < BUSY_INTERVAL { now + QUIET } else { now };
        self.paused_until = now + excess * GAIN;
        self.is_network_full = !excess.is_zero();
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

    /// Sends packets so many microseconds apart. Returns how long the link must then wait, on a
    /// node whose next departure is as late as can be.
    fn wait_after(pace: &mut Pace, packets: u32, micros: u64) -> Duration {
        for _ in 0..packets {
            pace.on_packet(pace.sent_at + Duration::from_micros(micros), Duration::ZERO);
        }
        let now = pace.sent_at;
        pace.pause_ends(now, now + LONGEST_WAIT).map_or(Duration::ZERO, |ends| ends - now)
    }

    #[test]
    fn a_quiet_link_never_waits_even_in_a_burst() {
        let mut pace = Pace::default();
        assert_eq!(wait_after(&mut pace, 1000, 2000), Duration::ZERO);
        assert_eq!(wait_after(&mut pace, 1, 50_000), Duration::ZERO);
        assert_eq!(wait_after(&mut pace, 16, 10), Duration::ZERO);
    }

    #[test]
    fn a_busy_link_waits_for_the_departure_until_it_falls_quiet() {
        let mut pace = Pace::default();
        assert_eq!(wait_after(&mut pace, 50, 500), LONGEST_WAIT);
        let later = pace.sent_at + Duration::from_millis(10);
        assert_eq!(pace.pause_ends(later, later + LONGEST_WAIT), None);
    }
}
