//! Keeps hot objects apart, so that each has a thread to itself, on the node with most room.
//!
//! A shard runs on one thread at a time, and an object's first shard is a hash of its id. An object's
//! *heat* is the share of a thread that its calls take. A hot one goes to another node of its site, or
//! else to another shard of its node, if that will then have clearly less heat than its own has now.
//! A crowded node's may also go to another site of the metro. So each move evens the nodes out, and an
//! object that fills a thread by itself stays.

use std::time::Duration;

use roost_types::cluster::ClusterMap;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;
pub use roost_types::wire::HotSpot;

/// What a call costs its shard's thread besides its handler.
const COST_OF_A_CALL: Duration = Duration::from_micros(8);
/// An object is measured each time that its calls have taken this long.
const MEASURED_EVERY: Duration = Duration::from_millis(8);
/// A longer call has been set aside or paused, and says little of what the thread has to do.
const LONGEST_CALL: Duration = Duration::from_millis(1);
const HOT: f32 = 0.1;
/// A shorter burst is not worth a move. A longer wait lets a rush make the object dear to copy.
const MOVES_AFTER: Duration = Duration::from_millis(100);
const REPORTED_EVERY: Duration = Duration::from_millis(50);
const FORGOTTEN_AFTER: Duration = Duration::from_millis(500);
/// The most heat that a taker may end with, as a share of the giver's.
const CLEARLY_LESS: f32 = 0.8;
/// From about 35,000 calls a second, a node's driver and links hold up each of them.
const CROWDED: f32 = 0.35;
const MOST_SPOTS: usize = 256;

/// Measures one object's heat.
#[derive(Debug, Default)]
pub struct HeatMeter {
    since: Option<Instant>,
    spent: Duration,
    was_hot: bool,
}

impl HeatMeter {
    /// As last measured.
    pub fn is_hot(&self) -> bool {
        self.was_hot
    }

    /// Returns the object's heat, if that has just been measured and is high.
    pub fn on_call(&mut self, now: Instant, took: Duration) -> Option<f32> {
        let span = now - *self.since.get_or_insert(now);
        self.spent += COST_OF_A_CALL + took.min(LONGEST_CALL);
        if self.spent < MEASURED_EVERY {
            return None;
        }
        let heat = self.spent.div_duration_f32(span.max(self.spent));
        *self = Self { since: Some(now), spent: Duration::ZERO, was_hot: heat >= HOT };
        self.was_hot.then_some(heat)
    }
}

/// The hot objects of a node and of those nearby.
#[derive(Default)]
pub struct HotSpots {
    known: Vec<Known>,
    report_at: Instant,
}

struct Known {
    spot: HotSpot,
    first_seen: Instant,
    last_seen: Instant,
}

impl HotSpots {
    /// For what this node has measured, or another has told of. An object that is moving counts in
    /// its target. Returns whether it has been hot in that shard for long enough to move.
    pub fn note(&mut self, now: Instant, spot: HotSpot) -> bool {
        self.known.retain(|it| now - it.last_seen < FORGOTTEN_AFTER);
        let known = self.known.iter().position(|it| it.spot.object == spot.object);
        let known = known.map(|position| self.known.swap_remove(position));
        let stayed = known.filter(|it| it.spot.shard == spot.shard);
        let first_seen = stayed.map_or(now, |it| it.first_seen);
        if self.known.len() < MOST_SPOTS {
            self.known.push(Known { spot, first_seen, last_seen: now });
        }
        now - first_seen >= MOVES_AFTER
    }

    /// What to tell the nodes nearby, if that is due.
    pub fn take_report(
        &mut self,
        now: Instant,
        map: &ClusterMap,
        me: NodeId,
    ) -> Option<Vec<HotSpot>> {
        (now >= self.report_at).then(|| {
            self.report_at = now + REPORTED_EVERY;
            self.recent(now).filter(|it| anchor(map, it.shard) == Some(me)).collect()
        })
    }

    pub fn of_node(&self, now: Instant, map: &ClusterMap, node: NodeId) -> f32 {
        self.recent(now).filter(|it| anchor(map, it.shard) == Some(node)).map(|it| it.heat).sum()
    }

    /// Whether the node's heat is worth a longer way for the users of one of its objects.
    pub fn is_crowded(&self, now: Instant, map: &ClusterMap, node: NodeId, spot: HotSpot) -> bool {
        let heat = self.of_node(now, map, node);
        heat >= CROWDED && spot.heat <= CLEARLY_LESS * heat
    }

    /// The first of the coolest `shards`, if the object should go there. Unless the node `has_threads`,
    /// its own shards would gain nothing.
    pub fn cooler_shard(
        &self,
        now: Instant,
        map: &ClusterMap,
        spot: HotSpot,
        shards: impl Iterator<Item = ShardId>,
        has_threads: bool,
    ) -> Option<ShardId> {
        let heat_where = |is_there: &dyn Fn(ShardId) -> bool| -> f32 {
            self.recent(now).filter(|it| is_there(it.shard)).map(|it| it.heat).sum()
        };
        let anchor = |shard| anchor(map, shard);
        let of_node = |node: Option<NodeId>| heat_where(&|it| anchor(it) == node);
        let of_shard = |shard: ShardId| heat_where(&|it| it == shard);
        let evens_out = |there: f32, here: f32| there + spot.heat <= CLEARLY_LESS * here;
        let is_better = |&shard: &ShardId| match anchor(shard) == anchor(spot.shard) {
            true => has_threads && evens_out(of_shard(shard), of_shard(spot.shard)),
            false => evens_out(of_node(anchor(shard)), of_node(anchor(spot.shard))),
        };
        let ranked = shards.filter(is_better).map(|it| ((of_node(anchor(it)), of_shard(it)), it));
        ranked.reduce(|best, it| if it.0 < best.0 { it } else { best }).map(|(_, shard)| shard)
    }

    fn recent(&self, now: Instant) -> impl Iterator<Item = HotSpot> {
        self.known.iter().filter(move |it| now - it.last_seen < FORGOTTEN_AFTER).map(|it| it.spot)
    }
}

/// Another node's map may be newer.
fn anchor(map: &ClusterMap, shard: ShardId) -> Option<NodeId> {
    map.has_shard(shard).then(|| map.shard(shard).anchor)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heats that are reported for a second of such calls.
    fn heats(per_second: u32, micros: u64) -> Vec<f32> {
        let (mut meter, took) = (HeatMeter::default(), Duration::from_micros(micros));
        let at = |call| Instant::default() + Duration::from_secs(1) * call / per_second;
        (0..per_second).filter_map(|call| meter.on_call(at(call), took)).collect()
    }

    #[test]
    fn an_object_is_hot_by_its_many_calls_or_by_its_dear_ones() {
        for heats in [heats(20_000, 2), heats(1000, 192)] {
            assert!(heats.len() > 20 && heats.iter().all(|it| (it - 0.2).abs() < 0.01));
        }
        assert!(heats(5000, 2).is_empty());
    }

    #[test]
    fn a_few_calls_that_hang_make_no_object_hot() {
        assert!(heats(20, 500_000).is_empty());
    }
}
