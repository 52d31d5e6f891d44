//! Spaces the packets to each peer while the network is full, so that each carries more.
//!
//! A full network queues below the links' priorities, where a heartbeat waits like any other packet.
//! Once that queue outlasts a lease, elections and searches keep it full by themselves. So the
//! waiting is done here instead, where all that is for one peer joins one packet. A node then sends
//! no more for a heavier load, whatever causes it. Nothing is dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use super::packet::Path;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::{Output, PeerMessage};
use crate::time::Instant;

/// A pause is this many times the queue's excess, so that the queue settles well within a lease.
pub(super) const GAIN: u32 = 3;
/// Members and relays are a few nearby nodes, so their packets are few even at this.
const LONGEST_IF_PRESSING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pacer {
    /// Empty while the network has room.
    pauses: BTreeMap<NodeId, Pause>,
}

/// Follows a packet to the peer.
struct Pause {
    began: Instant,
    ends: Instant,
    held: Vec<PeerMessage>,
}

impl Pacer {
    pub fn pause_ends(&self, peer: NodeId) -> Option<Instant> {
        self.pauses.get(&peer).map(|pause| pause.ends)
    }

    /// Takes the outputs that are for paused peers, and gives back those whose pause has ended.
    pub fn hold_and_release(&mut self, cx: &mut Context) {
        if self.pauses.is_empty() {
            return;
        }
        self.hold(cx);
        let now = cx.now.instant;
        for (peer, pause) in self.pauses.extract_if(.., |_, pause| pause.ends <= now) {
            pause.held.into_iter().for_each(|message| cx.send(peer, message));
        }
    }

    /// If the queue is too long by any `excess`, pauses and returns each peer that a packet is
    /// leaving for.
    pub fn begin_pauses(&mut self, cx: &Context, excess: Duration) -> Vec<NodeId> {
        if excess.is_zero() {
            return Vec::new();
        }
        let (began, ends) = (cx.now.instant, cx.now.instant + excess * GAIN);
        let paused = cx.outputs.iter().filter_map(|output| {
            let Output::Send(peer, _) = *output else { return None };
            let pause = Pause { began, ends, held: Vec::new() };
            self.pauses.insert(peer, pause).is_none().then_some(peer)
        });
        paused.collect()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.pauses.values().filter(|pause| !pause.held.is_empty()).map(|pause| pause.ends).min()
    }

    fn hold(&mut self, cx: &mut Context) {
        for output in std::mem::take(&mut cx.outputs) {
            match output {
                Output::Send(peer, message) if let Some(pause) = self.pauses.get_mut(&peer) => {
                    if is_pressing(&message) {
                        pause.ends = pause.ends.min(pause.began + LONGEST_IF_PRESSING);
                    }
                    pause.held.push(message);
                }
                output => cx.outputs.push(output),
            }
        }
    }
}

/// Leases cannot wait for long. Nor can a detour, since its far end is not told of the pause.
fn is_pressing(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Shard(_) => true,
        PeerMessage::Route(packet) => packet.path != Path::Direct,
    }
}
