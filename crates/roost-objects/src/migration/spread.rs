//! Moves a [hot](crate::placement::HotSpots) object away from others, within its site or its metro.
//!
//! Such a move is [rationed](super::ration), so it cannot feed an overload. It is cheap as a rush
//! begins, and is given up if the object has grown large by then.

use std::time::Duration;

use roost_types::ids::{ShardId, SiteId};

use super::confinement::would_lie_within;
use super::{Destination, Migrations, PastMove};
use crate::messages::MoveReason;
use crate::object::{Life, Object};
use crate::placement::{HotSpot, Situation};
use crate::rows::{PAST_MOVES_ROW, RowsExt};

impl Migrations<'_, '_> {
    /// Counts a call whose turn `took` so long.
    pub fn spread_if_hot(&mut self, object: &mut Object, took: Duration) {
        let now = self.txn.cx.now.instant;
        let Some(heat) = object.demand.heat.on_call(now, took) else { return };
        let target = self.state.transfer(&object.key).map(|it| it.destination.shard);
        let (hash, shard) = (object.key.stable_hash(), target.unwrap_or(self.txn.shard));
        let spot = HotSpot { object: hash, shard, heat };
        let has_lasted = self.budget.lock().hot_spots.note(now, spot);
        self.tell_neighbours();
        if !(has_lasted && self.may_spread(object)) {
            return;
        }
        let map = &*self.txn.cx.map;
        let is_crowded = self.budget.lock().hot_spots.is_crowded(now, map, self.txn.cx.me, spot);
        let others = if is_crowded { self.sites_as_good(object) } else { Vec::new() };
        let sites = std::iter::once(self.txn.site()).chain(others);
        let shards = sites.flat_map(|site| &map.site(site).shards).copied();
        let shards = shards.filter(|&shard| self.could_take(object, shard));
        let mut budget = self.budget.lock();
        let cooler = budget.hot_spots.cooler_shard(now, map, spot, shards, budget.runners > 1);
        let Some(shard) = cooler.filter(|_| budget.admits_hot(now, &object.key)) else { return };
        budget.hot_spots.note(now, HotSpot { shard, ..spot });
        drop(budget);
        let destination = Destination::new(shard, MoveReason::Overload, &object.header);
        self.begin_transfer(object, destination).is_rationed = true;
    }

    fn sites_as_good(&self, object: &Object) -> Vec<SiteId> {
        let Object { key, header, demand, .. } = object;
        let situation = Situation {
            map: &self.txn.cx.map,
            site: self.txn.site(),
            hysteresis: header.hysteresis,
            hash: key.stable_hash(),
            allows: &|site| !header.pinned && self.suits(site, key, &header.confined_to),
            surcharge: &|_| 0.0,
        };
        demand.sites_as_good(situation, self.txn.cx.now.wall)
    }

    fn tell_neighbours(&mut self) {
        let cx = &*self.txn.cx;
        let spots = self.budget.lock().hot_spots.take_report(cx.now.instant, &cx.map, cx.me);
        if let Some(spots) = spots {
            let sites =
                cx.map.neighbourhood(cx.site()).filter(|&it| cx.map.is_nearby(cx.site(), it));
            let nodes = sites.flat_map(|site| &cx.map.site(site).nodes).filter(|&&it| it != cx.me);
            nodes.for_each(|&node| self.txn.outputs.tell_hot_spots(node, spots.clone()));
        }
    }

    /// One that is about to follow its users waits for that.
    fn may_spread(&self, object: &Object) -> bool {
        let cx = &self.txn.cx;
        object.life == Life::Here
            && !self.txn.is_wide()
            && !cx.map.keeps_wide(&object.key)
            && !object.demand.is_challenged()
            && self.may_move(object)
    }

    fn could_take(&self, object: &Object, shard: ShardId) -> bool {
        let keeps_pin = self.founding_site_of(shard) == self.founding_site_of(self.txn.shard);
        (keeps_pin || !object.header.pinned)
            && would_lie_within(&self.txn.cx.map, shard, &object.header.confined_to)
            && !self.channels.is_stalled(shard)
    }

    /// Whether its heat has brought it to this node from another of the site.
    pub(super) fn has_left_lane_for_heat(&self, object: &Object) -> bool {
        let (map, rows) = (&self.txn.cx.map, self.txn.space(&object.space));
        let moves: Vec<PastMove> = rows.read(PAST_MOVES_ROW).unwrap_or_default();
        let anchor = |shard| map.has_shard(shard).then(|| map.shard(shard).anchor);
        let mut for_heat = moves.iter().rev().take_while(|it| it.reason == MoveReason::Overload);
        for_heat.any(|it| anchor(it.from) != anchor(it.to))
    }
}
