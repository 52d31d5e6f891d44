//! Decides whether, when and how often each packet arrives.

use std::time::Duration;

use roost_core::cluster::{ClusterMap, Noise};
use roost_core::collections::{Map, Set};
use roost_core::ids::NodeId;
use roost_core::route::Beat;
use roost_core::time::Instant;

use crate::dice::{Dice, ms, secs, us};
use crate::tally::Tally;

/// The chances of each mishap, for every packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    pub loss: f64,
    /// The second copy may come seconds later.
    pub duplication: f64,
    /// A packet that is held back lets later ones pass.
    pub reordering: f64,
    /// For a packet in flight when its link is cut or its sender dies.
    pub severance: f64,
    pub noise: Noise,
}

type Link = (NodeId, NodeId);

/// A real link drops a connection whose bytes have waited this long.
const LONGEST_QUEUE: Duration = secs(2);

/// What a real link's heartbeat can have ahead of it: one write, and what its socket has yet to send.
const UNPASSABLE_BYTES: usize = 448 << 10;

/// All of one node's packets leave through this, in turn. It lies below the links' priorities, as a
/// network card's queue does, so a heartbeat waits in it like any other packet.
#[derive(Default)]
pub struct Bottleneck {
    gap: Duration,
    free_at: Duration,
}

impl Bottleneck {
    /// What has queued already leaves at the old rate.
    pub fn cap(&mut self, packets_per_second: u32) {
        self.gap = secs(1) / packets_per_second;
    }

    /// When a packet that is sent `now` leaves, unless the queue is full.
    fn pass(&mut self, now: Duration) -> Option<Duration> {
        let leaves = self.free_at.max(now);
        (leaves - now < LONGEST_QUEUE).then(|| {
            self.free_at = leaves + self.gap;
            leaves
        })
    }
}

#[derive(Default)]
pub struct Network {
    pub faults: NetworkFaults,
    /// Each in one direction.
    pub cuts: Set<Link>,
    /// No message goes round a cut.
    pub bars_relays: bool,
    /// The one-way delay of each link that is slow.
    pub slow: Map<Link, Duration>,
    pub bottlenecks: Map<NodeId, Bottleneck>,
    /// What each link carries in each direction, if that is limited.
    pub bits_per_second: Option<u32>,
    /// Keeps the packets of a link in order, as TCP does.
    last_arrivals: Map<Link, Duration>,
    /// Of each node's far links.
    beats: Map<NodeId, Beat>,
}

impl Network {
    pub fn links_used(&self) -> usize {
        self.last_arrivals.len()
    }

    /// When the node next reads and writes its far links, for a packet that comes or is sent `now`.
    pub fn next_beat(&mut self, node: NodeId, now: Duration) -> Duration {
        self.beats.entry(node).or_default().round_for(Instant(0) + now) - Instant(0)
    }

    /// When each copy of a packet that is sent `now` arrives. On a narrow link, one that `may_pass`
    /// waits for only a part of the earlier ones.
    pub fn arrivals(
        &mut self,
        (from, to): Link,
        (bytes, may_pass): (usize, bool),
        now: Duration,
        map: &ClusterMap,
        dice: &mut Dice,
        tally: &mut Tally,
    ) -> [Option<Duration>; 2] {
        let Some(leaves) = self.bottlenecks.get_mut(&from).map_or(Some(now), |it| it.pass(now))
        else {
            tally.note("fault: packet lost");
            return [None; 2];
        };
        if self.cuts.contains(&(from, to)) {
            return [None; 2];
        }
        if dice.chance(self.faults.loss) {
            tally.note("fault: packet lost");
            return [None; 2];
        }
        let usual = || map.direct_rtt(map.node(from).site, map.node(to).site) / 2;
        let delay = self.slow.get(&(from, to)).copied().unwrap_or_else(usual);
        let mut arrival = leaves + delay + us(dice.u64(20..120));
        arrival += self.faults.noise.lateness(2 * delay, dice);
        if dice.chance(self.faults.reordering) {
            tally.note("fault: packet reordered");
            arrival += dice.span(us(200)..secs(2));
        } else {
            let last = self.last_arrivals.entry((from, to)).or_default();
            let crossing = |bytes: usize| {
                self.bits_per_second.map_or(Duration::ZERO, |speed| secs(8 * bytes as u64) / speed)
            };
            *last = arrival.max(*last) + crossing(bytes);
            let passing = arrival + crossing(bytes + UNPASSABLE_BYTES);
            arrival = if may_pass { passing.min(*last) } else { *last };
        }
        let echo = dice.chance(self.faults.duplication).then(|| {
            tally.note("fault: packet duplicated");
            arrival + dice.span(ms(1)..secs(16))
        });
        [Some(arrival), echo]
    }
}
