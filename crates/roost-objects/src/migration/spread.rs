//! Keeps [hot](crate::placement::HotSpots) objects apart: within their site, and as they go to another.
//!
//! A move that only evens a site out is [rationed](super::ration), so it cannot feed an overload. It is
//! cheap as a rush begins, and is given up if the object has grown large by then. But a thread that stays
//! overloaded would refuse calls for good. So there the object goes however large it is, and to another
//! site of its metro if its own has no thread for it.

use std::time::Duration;

use roost_types::ids::{ObjectKey, ShardId, SiteId};

use super::confinement::would_lie_within;
use super::rest::of_its_own_accord;
use super::{Destination, Migrations, PastMove, shard_in};
use crate::messages::MoveReason;
use crate::object::{Life, Object};
use crate::placement::{HOT, HeatStatus, HotSpot, Situation};
use crate::rows::Header;

impl Migrations<'_, '_> {
    /// Counts a call whose turn `took` so long, while its shard `is_behind` with its calls or not.
    pub fn spread_if_hot(&mut self, object: &mut Object, took: Duration, is_behind: bool) {
        let now = self.txn.cx.now.instant;
        let Some(sample) = object.demand.heat.on_call(now, took) else { return };
        if matches!(object.life, Life::Left(_)) {
            return;
        }
        let target = self.state.transfer(&object.key).map(|it| it.destination.shard);
        let place = (object.key.stable_hash(), target.unwrap_or(self.txn.shard));
        let is_behind = is_behind && target.is_none();
        let HeatStatus { spot, has_lasted, is_overloaded } =
            self.budget.lock().hot_spots.on_sample(now, place, sample, is_behind);
        object.demand.heat.was_hot = spot.heat >= HOT;
        if !(has_lasted && self.may_spread(object)) {
            return;
        }
        let relief = is_overloaded.then(|| self.relieving_shard(object, spot)).flatten();
        let Some(shard) = relief.or_else(|| self.evener_shard(object, spot)) else { return };
        let is_rationed = relief.is_none();
        if self.has_rested(object) && self.budget.lock().admits_hot(now, &object.key, is_rationed) {
            self.budget.lock().hot_spots.book(now, spot.object, shard);
            let destination = Destination::new(shard, MoveReason::Overload, &object.header);
            self.begin_transfer(object, destination).is_rationed = is_rationed;
        }
    }

    fn evener_shard(&self, object: &Object, spot: HotSpot) -> Option<ShardId> {
        let shards = self.takers_in(object, self.txn.site());
        self.budget.lock().hot_spots.evener_shard(&self.txn.cx.map, spot, shards)
    }

    fn relieving_shard(&self, object: &Object, spot: HotSpot) -> Option<ShardId> {
        let within = |site| {
            let shards = self.takers_in(object, site);
            self.budget.lock().hot_spots.relieving_shard(&self.txn.cx.map, spot, shards)
        };
        let (map, here) = (&self.txn.cx.map, self.txn.site());
        let next_door = || self.other_sites(object).into_iter().find_map(within);
        within(here).or_else(next_door).or_else(|| {
            self.budget.lock().hot_spots.separating_shard(map, spot, self.takers_in(object, here))
        })
    }

    fn takers_in(&self, object: &Object, site: SiteId) -> impl Iterator<Item = ShardId> {
        let shards = self.txn.cx.map.site(site).shards.iter().copied();
        shards.filter(|&shard| self.could_take(&object.header, shard))
    }

    fn other_sites(&self, object: &Object) -> Vec<SiteId> {
        let Object { key, header, demand, .. } = object;
        let situation = Situation {
            map: &self.txn.cx.map,
            site: self.txn.site(),
            hysteresis: header.hysteresis,
            allows: &|site| !header.pinned && self.suits(site, key, &header.confined_to),
            surcharge: &|_| 0.0,
        };
        demand.other_sites(situation, self.txn.cx.now.wall)
    }

    /// The shard that demand would take the object to in another site.
    ///
    /// Ids that share a shard in one site do so in all. So a hot object stays as many shards from its
    /// first as it is here, unless that one is known to have hot company.
    pub(super) fn shard_on_arrival(
        &self,
        key: &ObjectKey,
        header: &Header,
        is_hot: bool,
        site: SiteId,
    ) -> Option<ShardId> {
        let (map, here) = (&self.txn.cx.map, self.txn.site());
        let home = shard_in(map, site, key, &header.confined_to)?;
        if !is_hot {
            return Some(home);
        }
        let (these, those) = (&map.site(here).shards, &map.site(site).shards);
        let position = |shards: &[ShardId], shard| shards.iter().position(|&it| it == shard);
        let first = map.home_shard(here, key).and_then(|it| position(these, it));
        let offset = position(these, self.txn.shard)
            .zip(first)
            .map_or(0, |(at, first)| (at + these.len() - first) % these.len());
        let in_turn = those.iter().cycle().skip(position(those, home)? + offset).take(those.len());
        let shards = in_turn.copied().filter(|&shard| self.could_take(header, shard));
        self.budget.lock().hot_spots.roomiest_shard(map, shards).or(Some(home))
    }

    /// Whether a hot object that has left a site for want of a thread would have to share one again.
    pub(super) fn would_overload_again(&self, key: &ObjectKey, shard: ShardId) -> bool {
        let map = &self.txn.cx.map;
        let site = |shard| map.has_shard(shard).then(|| map.shard_site(shard));
        let has_fled =
            |it: &PastMove| it.reason == MoveReason::Overload && site(it.from) != site(it.to);
        let would_share = self.budget.lock().hot_spots.has_hot_thread(map, shard);
        would_share && of_its_own_accord(&self.past_moves(key)).any(has_fled)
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

    fn could_take(&self, header: &Header, shard: ShardId) -> bool {
        let keeps_pin = self.founding_site_of(shard) == self.founding_site_of(self.txn.shard);
        (keeps_pin || !header.pinned)
            && would_lie_within(&self.txn.cx.map, shard, &header.confined_to)
            && !self.channels.is_stalled(shard)
    }

    /// Whether its heat has brought it to this node from another.
    pub(super) fn has_left_lane_for_heat(&self, object: &Object) -> bool {
        let (map, moves) = (&self.txn.cx.map, self.past_moves(&object.key));
        let anchor = |shard| map.has_shard(shard).then(|| map.shard(shard).anchor);
        let mut for_heat = moves.iter().rev().take_while(|it| it.reason == MoveReason::Overload);
        for_heat.any(|it| anchor(it.from) != anchor(it.to))
    }
}
