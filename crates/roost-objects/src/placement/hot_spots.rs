//! Knows which threads nearby run hot objects, and chooses the shard that such an object should have.
//!
//! A shard runs on one thread at a time, and an object's first shard is a hash of its id. Heat counts
//! against the node that leads the shard, and there against the runner that it is lent to.
//!
//! An object goes only where clearly less heat will be than it leaves, and never to a hotter thread.
//! So each move evens the threads or the nodes out, and one that fills a thread by itself stays. Heat is
//! smoothed, also across a move, so that chance does not make equal places look unequal.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_raft::RunnerId;
use roost_types::Heats;
use roost_types::cluster::ClusterMap;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;
pub use roost_types::wire::HotSpot;

use super::heat::{FORGOTTEN_AFTER, HeatSample};

/// A cooler object counts against its thread, but does not move.
pub const HOT: f32 = 0.1;
/// A shorter burst is not worth a move. A longer wait lets a rush make the object dear to copy.
const MOVES_AFTER: Duration = Duration::from_millis(100);
const SMOOTHED_OVER: Duration = Duration::from_secs(1);
const REVIEWED_EVERY: Duration = Duration::from_millis(50);
/// Long enough for a handover, and for the review that follows it.
const OFFERED_FOR: Duration = Duration::from_millis(100);
/// The most heat that a taker may end with, as a share of the giver's.
const CLEARLY_LESS: f32 = 0.8;
/// From other nodes. This node's own are bounded by its threads' time.
const MOST_SPOTS: usize = 512;

/// Where a shard's calls run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Worker {
    pub node: NodeId,
    /// Known only of this node's shards.
    pub runner: Option<RunnerId>,
}

/// The objects with any heat, of a node and of those nearby.
#[derive(Default)]
pub struct HotSpots {
    /// By their keys' hashes. An object that is moving counts in its target.
    known: BTreeMap<u64, Known>,
    /// As of the last review. Any other shard is taken to be with its anchor.
    workers: Map<ShardId, Worker>,
    /// How many of the node's shards can run at once, at most.
    pub runners: usize,
    review_at: Instant,
    /// The shard that was last [offered](Heats::offered), and until when.
    offered: Option<(ShardId, Instant)>,
}

struct Known {
    spot: HotSpot,
    seen: Instant,
    /// How much of the past the heat stands for.
    covers: Duration,
    /// In this shard.
    hot_since: Option<Instant>,
    /// The share of the time for which that has lately been behind with its calls.
    behind: f32,
}

/// What is known of an object that has just been measured.
pub struct HeatStatus {
    pub spot: HotSpot,
    /// It has been hot in its shard for long enough to move.
    pub has_lasted: bool,
    /// That has been behind with its calls for most of the last second.
    pub is_overloaded: bool,
}

/// The heat that an object would meet in a shard, in the order in which it matters.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Company {
    thread: f32,
    node: f32,
    shard: f32,
}

impl Known {
    fn new(now: Instant, spot: HotSpot) -> Self {
        Self { spot, seen: now, covers: Duration::ZERO, hot_since: None, behind: 0.0 }
    }

    fn is_recent(&self, now: Instant) -> bool {
        now - self.seen < FORGOTTEN_AFTER
    }

    fn see(&mut self, now: Instant, shard: ShardId, span: Duration) {
        if std::mem::replace(&mut self.spot.shard, shard) != shard {
            (self.hot_since, self.behind) = (None, 0.0);
        }
        (self.seen, self.covers) = (now, SMOOTHED_OVER.min(self.covers + span));
    }
}

impl HotSpots {
    pub fn on_sample(
        &mut self,
        now: Instant,
        (object, shard): (u64, ShardId),
        HeatSample { heat, span }: HeatSample,
        is_behind: bool,
    ) -> HeatStatus {
        let known = self.entry(now, HotSpot { object, shard, heat });
        known.see(now, shard, span);
        known.spot.heat += (heat - known.spot.heat) * span.div_duration_f32(known.covers);
        known.behind +=
            (f32::from(is_behind) - known.behind) * span.div_duration_f32(SMOOTHED_OVER);
        known.hot_since = (known.spot.heat >= HOT).then(|| known.hot_since.unwrap_or(now));
        HeatStatus {
            spot: known.spot,
            has_lasted: known.hot_since.is_some_and(|since| now - since >= MOVES_AFTER),
            is_overloaded: known.behind > 0.5,
        }
    }

    pub fn on_report(&mut self, now: Instant, map: &ClusterMap, spot: HotSpot) {
        // The sender's map may be newer. Release 0.5.0 also repeats what it has been told of its shards.
        let is_news = map.has_shard(spot.shard) && self.worker(map, spot.shard).runner.is_none();
        if is_news && (self.known.len() < MOST_SPOTS || self.known.contains_key(&spot.object)) {
            let known = self.entry(now, spot);
            known.see(now, spot.shard, now - known.seen);
            (known.spot.heat, known.hot_since, known.behind) = (spot.heat, None, 0.0);
        }
    }

    /// The object has begun to move there.
    pub fn book(&mut self, now: Instant, object: u64, shard: ShardId) {
        if let Some(known) = self.known.get_mut(&object).filter(|it| it.is_recent(now)) {
            known.see(now, shard, Duration::ZERO);
        }
    }

    fn entry(&mut self, now: Instant, spot: HotSpot) -> &mut Known {
        let known = self.known.entry(spot.object).or_insert_with(|| Known::new(now, spot));
        if !known.is_recent(now) {
            *known = Known::new(now, spot);
        }
        known
    }

    /// Returns true, and restarts the wait, if it is time for a [review](Self::review).
    pub fn is_review_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.review_at;
        if is_due {
            self.review_at = now + REVIEWED_EVERY;
            self.known.retain(|_, it| it.is_recent(now));
        }
        is_due
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Learns who runs the shards that matter. Returns what to tell the nodes nearby, which need to
    /// know only while some object is hot.
    pub fn review(&mut self, workers: impl Iterator<Item = (ShardId, Worker)>) -> Vec<HotSpot> {
        self.workers.clear();
        self.workers.extend(workers);
        let spots = self.known.values().map(|it| it.spot);
        let is_any_hot = spots.clone().any(|it| it.heat >= HOT);
        let is_mine = |shard| self.workers.get(&shard).is_some_and(|it| it.runner.is_some());
        spots.filter(|it| is_any_hot && is_mine(it.shard)).collect()
    }

    /// As of the last review. The hot shards that this node leads for others are offered in turn.
    pub fn heats(&mut self, now: Instant, map: &ClusterMap, me: NodeId) -> Heats {
        let (mut of_nodes, mut guests) = (BTreeMap::new(), BTreeMap::new());
        for Known { spot, .. } in self.known.values().filter(|it| map.has_shard(it.spot.shard)) {
            let leader = self.leader(map, spot.shard);
            *of_nodes.entry(leader).or_default() += spot.heat;
            if leader == me && map.shard(spot.shard).anchor != me {
                *guests.entry(spot.shard).or_default() += spot.heat;
            }
        }
        of_nodes.retain(|_, heat: &mut f32| *heat >= HOT);
        guests.retain(|_, heat: &mut f32| *heat >= HOT);
        if self.offered.is_none_or(|(_, until)| now >= until) {
            let later = guests.keys().find(|&&it| Some(it) > self.offered.map(|(last, _)| last));
            self.offered = later.or(guests.keys().next()).map(|&it| (it, now + OFFERED_FOR));
        }
        let offered = self.offered.and_then(|(shard, _)| {
            Some((shard, CLEARLY_LESS * of_nodes.get(&me)? - guests.get(&shard)?))
        });
        Heats { of_nodes, offered }
    }

    pub fn leader(&self, map: &ClusterMap, shard: ShardId) -> NodeId {
        self.worker(map, shard).node
    }

    /// Whether the shard's leader has as much heat as a hot object.
    pub fn has_hot_leader(&self, map: &ClusterMap, shard: ShardId) -> bool {
        self.company(map, shard).node >= HOT
    }

    pub fn has_hot_thread(&self, map: &ClusterMap, shard: ShardId) -> bool {
        self.company(map, shard).thread >= HOT
    }

    /// For a hot object that comes from another site: the first of those with the least hot company.
    pub fn roomiest_shard(
        &self,
        map: &ClusterMap,
        shards: impl Iterator<Item = ShardId>,
    ) -> Option<ShardId> {
        let if_hot = |heat| if heat < HOT { 0.0 } else { heat };
        coolest(shards.map(|shard| {
            let Company { thread, node, .. } = self.company(map, shard);
            (Company { thread: if_hot(thread), node: if_hot(node), shard: 0.0 }, shard)
        }))
    }

    /// The first of the coolest `shards` that would even out two threads, or two nodes of a site. Nodes of
    /// different sites are evened out by handovers, which copy nothing.
    pub fn evener_shard(
        &self,
        map: &ClusterMap,
        spot: HotSpot,
        shards: impl Iterator<Item = ShardId>,
    ) -> Option<ShardId> {
        let (here, me) = (self.company(map, spot.shard), self.leader(map, spot.shard));
        let is_better = |&(there, shard): &(Company, ShardId)| {
            let (leader, parts) =
                (self.leader(map, shard), evens_out(spot, there.thread, here.thread));
            if leader == me {
                return parts;
            }
            // Neither node knows the other's threads, so only shards look the same to both.
            parts && evens_out(spot, there.shard, here.shard)
                || map.node(leader).site == map.node(me).site
                    && evens_out(spot, there.node, here.node)
                    && there.thread + spot.heat <= here.thread
        };
        coolest(shards.map(|it| (self.company(map, it), it)).filter(is_better))
    }

    /// The same for an overloaded thread, which any clearly cooler one may relieve, whatever its node.
    pub fn relieving_shard(
        &self,
        map: &ClusterMap,
        spot: HotSpot,
        shards: impl Iterator<Item = ShardId>,
    ) -> Option<ShardId> {
        let here = self.company(map, spot.shard);
        let all = shards.map(|it| (self.company(map, it), it));
        coolest(all.filter(|(there, _)| evens_out(spot, there.thread, here.thread)))
    }

    /// For an overloaded thread that no other can relieve: one of its own shards that would even those out.
    /// Its node can then hand the lead of one of them to a neighbour.
    pub fn separating_shard(
        &self,
        map: &ClusterMap,
        spot: HotSpot,
        shards: impl Iterator<Item = ShardId>,
    ) -> Option<ShardId> {
        let heat_of = |shard| self.company(map, shard).shard;
        let mut beside = shards.filter(|&it| self.worker(map, it) == self.worker(map, spot.shard));
        beside.find(|&it| evens_out(spot, heat_of(it), heat_of(spot.shard)))
    }

    fn worker(&self, map: &ClusterMap, shard: ShardId) -> Worker {
        let at_home = || Worker { node: map.shard(shard).anchor, runner: None };
        // The driver's map may be newer.
        self.workers.get(&shard).copied().filter(|it| map.has_node(it.node)).unwrap_or_else(at_home)
    }

    /// Another node is taken to have a thread for each shard, unless this one has only one for all.
    fn company(&self, map: &ClusterMap, shard: ShardId) -> Company {
        let (worker, mut company) = (self.worker(map, shard), Company::default());
        // Another thread's map may be newer.
        for Known { spot, .. } in self.known.values().filter(|it| map.has_shard(it.spot.shard)) {
            let other = self.worker(map, spot.shard);
            if other.node == worker.node {
                let shares_runner = self.runners <= 1 || other == worker && other.runner.is_some();
                let if_so = |is_so| if is_so { spot.heat } else { 0.0 };
                company.node += spot.heat;
                company.thread += if_so(shares_runner || spot.shard == shard);
                company.shard += if_so(spot.shard == shard);
            }
        }
        company
    }
}

fn evens_out(spot: HotSpot, there: f32, here: f32) -> bool {
    there + spot.heat <= CLEARLY_LESS * here
}

fn coolest(shards: impl Iterator<Item = (Company, ShardId)>) -> Option<ShardId> {
    shards.reduce(|best, it| if it.0 < best.0 { it } else { best }).map(|(_, shard)| shard)
}
