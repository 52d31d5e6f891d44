//! Where an object goes after its birth: by its demand, by a person's order, or back to its lane.

use std::collections::BTreeSet;

use roost_api::runtime::Failure;
use roost_storage::Patch;
use roost_types::cluster::{ClusterMap, MEMBERS, Slot};
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::{Delivery, Location, Operation, Placement, Problem, Verdict};
use roost_types::time::age;

use super::birth::SET_UP_TIME;
use super::confinement::{check_backup, lies_within, set_confinement, would_lie_within};
use super::{Destination, Migrations, site_on_time};
use crate::gates::HeldOutput;
use crate::messages::{ChannelRecord, MoveReason};
use crate::object::{Life, Object};
use crate::placement::{Advice, BUSY_MS, Evidence, Hysteresis, Situation};

const MAX_ORDERS: usize = 16;
const NO_PLACE: &str = "an object's five copies lie in its site and the four nearest, which must \
                        exist and be within its confinement";

/// The object's shard in `site`, if the site exists and the shard lies within `confined_to`.
pub fn shard_in(
    map: &ClusterMap,
    site: SiteId,
    key: &ObjectKey,
    confined_to: &[SiteId],
) -> Option<ShardId> {
    if !map.has_site(site) {
        return None;
    }
    map.home_shard(site, key).filter(|&shard| would_lie_within(map, shard, confined_to))
}

impl Migrations<'_, '_> {
    pub fn follow_demand(&mut self, object: &mut Object, origin: SiteId, delivery: &Delivery) {
        let (now, header) = (self.txn.cx.now.wall, &object.header);
        let is_set_up = header.set_up_from.is_some_and(|(creator, until)| {
            creator == origin && age(until, now + SET_UP_TIME) < SET_UP_TIME
        });
        let writes = delivery.request.operation.writes();
        self.txn.count_request(origin);
        if object.life != Life::Here {
            return;
        }
        // A retry must not count as more demand.
        if header.pinned
            || is_set_up
            || self.txn.cx.map.keeps_wide(&object.key)
            || delivery.has_open_try
        {
            return object.demand.note_bystander(origin);
        }
        let Object { key, demand, rate, .. } = object;
        let (map, here, instant) = (&*self.txn.cx.map, self.txn.site(), self.txn.cx.now.instant);
        let (turns, is_hot) = (rate.per_second(instant), demand.heat.is_hot(instant));
        let shard_for = |site| self.shard_on_arrival(key, header, is_hot, site);
        let would_overload =
            |site| shard_for(site).is_some_and(|it| self.would_overload_again(key, it));
        let allows =
            |site| self.suits(site, key, &header.confined_to) && !(is_hot && would_overload(site));
        // Only nodes nearby tell of their load, so a far one is taken to be as full as this one.
        let surcharge = |site| {
            let nearby = map.is_nearby(here, site).then(|| shard_for(site)).flatten();
            nearby.map_or(0.0, |shard| self.surcharge(shard, turns, is_hot))
        };
        let hysteresis = header.hysteresis;
        let situation =
            Situation { map, site: here, hysteresis, allows: &allows, surcharge: &surcharge };
        match demand.on_request(situation, origin, writes, now) {
            Advice::Move(site, evidence)
                if self.may_move(object) && (evidence.follows || self.has_rested(object)) =>
            {
                let shard = self.shard_on_arrival(&object.key, header, is_hot, site);
                let shard = shard.expect("the site was allowed");
                if self.channels.is_stalled(shard) {
                    return;
                }
                let destination = Destination::new(shard, MoveReason::Demand(evidence), header);
                let is_for_users = evidence.is_for_users(self.surcharge(shard, turns, is_hot));
                let (mut budget, mut is_rationed) = (self.budget.lock(), false);
                if map.is_nearby(here, site) {
                    is_rationed = !is_for_users && budget.loads.is_any_busy(instant);
                    if is_rationed && !budget.admits_rationed(instant, &object.key) {
                        return;
                    }
                    let neighbour = budget.hot_spots.leader(map, shard);
                    budget.loads.book(instant, neighbour, turns);
                }
                budget.hot_spots.book(instant, object.key.stable_hash(), shard);
                drop(budget);
                let may_go = self.may_go_uninvited(shard, origin, delivery);
                if !(may_go && self.depart_if_small(object, &destination)) {
                    self.begin_transfer(object, destination).is_rationed = is_rationed;
                }
            }
            Advice::Stay => {
                let transfer = self.state.transfers.get(&object.key);
                let reason = transfer.map(|transfer| transfer.destination.reason);
                if let Some(MoveReason::Demand(Evidence { follows: true, .. })) = reason {
                    self.abort_transfer(&object.key);
                }
            }
            Advice::Move(..) | Advice::Wait => self.hasten(object, origin, delivery),
        }
    }

    /// What load would add to each request of an object in a shard nearby, in milliseconds.
    fn surcharge(&self, shard: ShardId, turns_per_second: u32, is_hot: bool) -> f32 {
        let (cx, budget) = (&self.txn.cx, self.budget.lock());
        // The shards of a site that is down are led by its neighbours, and so perhaps by this node.
        let surcharge = match budget.hot_spots.leader(&cx.map, shard) {
            leader if leader == cx.me => 0.0,
            leader => budget.loads.surcharge(cx.now.instant, leader, turns_per_second),
        };
        let would_share = is_hot && budget.hot_spots.has_hot_leader(&cx.map, shard);
        if would_share { surcharge.max(BUSY_MS) } else { surcharge }
    }

    /// Whether demand or load may take the object to the site. A shard whose links to its members are
    /// slow would only pass the lead on.
    pub(super) fn suits(&self, site: SiteId, key: &ObjectKey, confined_to: &[SiteId]) -> bool {
        let cx = &self.txn.cx;
        let is_slow = |&member: &SiteId| cx.measured_rtt(site, member) > cx.map.rtt(site, member);
        shard_in(&cx.map, site, key, confined_to).is_some()
            && !cx.map.site(site).nearest.iter().take(MEMBERS - 1).any(is_slow)
    }

    /// By what is known of the shard, and what a request from `origin` shows of the object's first shard there.
    fn may_go_uninvited(&mut self, shard: ShardId, origin: SiteId, delivery: &Delivery) -> bool {
        let is_home = self.txn.cx.map.home_shard(origin, &delivery.request.object) == Some(shard);
        self.is_seen_to_commit(shard, (delivery.site_commits && is_home).then_some(origin))
            && self.is_known_to_share_time(
                shard,
                site_on_time(Some(origin), delivery, self.txn.cx.now.wall),
            )
    }

    /// Spares a small object the rest of its invitation, once its target is seen to commit.
    fn hasten(&mut self, object: &mut Object, origin: SiteId, delivery: &Delivery) {
        let invited =
            self.state.transfer(&object.key).filter(|it| it.copied_bytes == 0 && !it.must_copy);
        let destination = invited.map(|transfer| transfer.destination.clone());
        if let Some(to) = destination.filter(|it| matches!(it.reason, MoveReason::Demand(_)))
            && self.may_go_uninvited(to.shard, origin, delivery)
            && !self.depart_if_small(object, &to)
        {
            self.state.transfers.entry(object.key.clone()).and_modify(|it| it.must_copy = true);
        }
    }

    /// When a site gains or loses a node, its lanes are reassigned. Objects follow as they are
    /// used, so idle ones cost nothing. In the same way Roost's own enter a wide shard, and others leave it.
    pub fn return_to_lane(&mut self, object: &mut Object) {
        if object.life != Life::Here || object.demand.keeps_off_lane {
            return;
        }
        let (map, now) = (&self.txn.cx.map, self.txn.cx.now);
        let home = if map.keeps_wide(&object.key) {
            Some(map.registrar(Slot::of(&object.key))).filter(|&home| home != self.txn.shard)
        } else {
            let site = match object.header.pinned {
                true => self.founding_site_of(self.txn.shard),
                false => self.txn.site(),
            };
            let anchor = map.shard(self.txn.shard).anchor;
            // This runs for each call, and most sites have one node.
            let is_only_lane = map.site(site).nodes == [anchor];
            // Its heat decides where in the site a hot object is.
            let is_hot_here = || object.demand.heat.is_hot(now.instant) && site == self.txn.site();
            if !self.txn.is_wide() && (is_only_lane || is_hot_here()) {
                return;
            }
            shard_in(map, site, &object.key, &object.header.confined_to)
                .filter(|&home| map.shard(home).anchor != anchor || self.txn.is_wide())
        };
        let Some(home) = home.filter(|_| self.budget.lock().admits_rebalance(now.instant)) else {
            return;
        };
        object.demand.keeps_off_lane =
            map.shard_site(home) == self.txn.site() && self.has_left_lane_for_heat(object);
        let may_go = self.may_move(object) && !self.channels.is_stalled(home);
        if !object.demand.keeps_off_lane && may_go && self.has_rested(object) {
            self.begin_transfer(
                object,
                Destination::new(home, MoveReason::Rebalance, &object.header),
            );
        }
    }

    /// The site that the shard was made for, which is that of its objects' pins. A site that loses
    /// its last node leaves its shards to a neighbour for good.
    pub(super) fn founding_site_of(&self, shard: ShardId) -> SiteId {
        let map = &self.txn.cx.map;
        map.node(map.shard(shard).founders[0]).site
    }

    /// Tells the nodes of these sites where the object has gone, once its departure is committed.
    pub(super) fn tell_gateways(
        &mut self,
        object: &Object,
        location: Location,
        sites: impl IntoIterator<Item = SiteId>,
    ) {
        let departure = self.txn.last_write(&object.space);
        for site in sites {
            for &gateway in &self.txn.cx.map.site(site).nodes {
                let hint = HeldOutput::Located(gateway, object.key.clone(), location);
                self.output.hold(departure, hint);
            }
        }
    }

    /// Tells the sites that have used an object where it has just gone, and its new owner of them.
    pub(super) fn hand_on_demand(
        &mut self,
        object: &Object,
        location: Location,
        reason: MoveReason,
    ) {
        let follows = matches!(reason, MoveReason::Demand(Evidence { follows: true, .. }));
        let history = object.demand.history_after(follows);
        self.tell_gateways(object, location, history.sources().map(|(site, _)| site));
        self.channels.send_record(
            self.txn,
            location.shard,
            &ChannelRecord::Demand { object: object.key.clone(), history },
        );
    }

    pub(super) fn may_move(&self, object: &Object) -> bool {
        self.budget.lock().has_room_for_transfer()
            && !self.state.transfers.contains_key(&object.key)
            && !self.txn.cx.clock.is_late()
            && !self.is_held_by_remains(object)
    }

    /// `None` if the order must [wait](Self::park) for a move. It then follows the object, and is
    /// answered where it finds it in place. After `Ok`, the caller saves the object.
    pub fn place(
        &mut self,
        object: &mut Object,
        placement: Placement,
    ) -> Option<Result<(), Failure>> {
        if self.is_moving_by_order(&object.key) {
            return None;
        }
        let names_site = placement.site.is_some();
        if placement.confine.as_ref().is_some_and(Vec::is_empty) {
            self.stop_lingering(&object.key);
        }
        let destination = match self.destination(object, placement) {
            Ok(destination) => destination,
            Err(failure) => return Some(Err(failure)),
        };
        object.header.placed = true;
        if destination.shard == self.txn.shard {
            self.abort_transfer(&object.key);
            object.header.pinned = destination.pinned;
            if names_site {
                object.header.hysteresis = Hysteresis::after_order(self.txn.cx.now.wall);
            }
            let before = &object.header.confined_to;
            let narrows = before.is_empty()
                || before.iter().any(|site| !destination.confined_to.contains(site));
            set_confinement(self.txn, object, destination.confined_to);
            if narrows {
                self.state.exposures.begin(self.txn.cx.now.instant, &object.key, &object.header);
            }
            return Some(Ok(()));
        }
        self.save(object, Patch::default());
        self.begin_transfer(object, destination);
        None
    }

    /// Orders take turns. If each replaced the last, their retries would undo one another.
    pub(super) fn is_moving_by_order(&self, key: &ObjectKey) -> bool {
        let transfer = self.state.transfers.get(key);
        transfer.is_some_and(|transfer| transfer.destination.reason == MoveReason::Order)
    }

    pub fn park(&mut self, order: Delivery) {
        let transfer = self.state.transfers.get_mut(&order.request.object);
        let orders = &mut transfer.expect("an order waits for a transfer").orders;
        orders.push(order);
        let oldest = orders.drain(..orders.len().saturating_sub(MAX_ORDERS)).collect();
        self.fail_orders(oldest);
    }

    pub fn destination(
        &self,
        object: &Object,
        placement: Placement,
    ) -> Result<Destination, Failure> {
        let mut confined_to =
            placement.confine.unwrap_or_else(|| object.header.confined_to.clone());
        confined_to.sort_unstable();
        confined_to.dedup();
        check_backup(self.txn, &confined_to)?;
        let (map, here) = (&self.txn.cx.map, self.txn.site());
        let shard_for = |site| shard_in(map, site, &object.key, &confined_to);
        let pinned = placement.pin.unwrap_or(object.header.pinned);
        let is_new_pin = pinned && (placement.site.is_some() || !object.header.pinned);
        // In a shard that was made for another site, a pin would mean that one.
        let must_leave = is_new_pin && self.founding_site_of(self.txn.shard) != here;
        let shard = match placement.site {
            None if self.txn.is_wide() => {
                [here].iter().chain(&map.site(here).nearest).find_map(|&site| shard_for(site))
            }
            Some(site) if self.txn.is_wide() => shard_for(site),
            site if site.is_none_or(|site| site == here) && lies_within(self.txn, &confined_to) => {
                shard_for(here).filter(|_| must_leave).or(Some(self.txn.shard))
            }
            Some(site) => shard_for(site).filter(|&shard| shard != self.txn.shard),
            None => map.site(here).nearest.iter().find_map(|&site| shard_for(site)),
        };
        let shard = shard.ok_or_else(|| Failure::refused("no_place", NO_PLACE))?;
        Ok(Destination { shard, reason: MoveReason::Order, pinned, confined_to })
    }

    /// The orders that may follow an object to `destination`: those that it meets. The rest are
    /// declined. Their callers may be gone, and one would send the object on before the others were answered.
    pub(super) fn orders_met_at(
        &mut self,
        to: &Destination,
        orders: Vec<Delivery>,
    ) -> Vec<Delivery> {
        let site = self.txn.cx.map.shard_site(to.shard);
        let is_same =
            |sites: &Vec<SiteId>| BTreeSet::from_iter(sites).into_iter().eq(&to.confined_to);
        let (met, others) = orders.into_iter().partition(|order| {
            matches!(&order.request.operation, Operation::Place(wanted)
                if wanted.site.is_none_or(|it| it == site)
                    && wanted.pin.is_none_or(|it| it == to.pinned)
                    && wanted.confine.as_ref().is_none_or(is_same))
        });
        self.fail_orders(others);
        met
    }

    pub(super) fn fail_orders(&mut self, orders: Vec<Delivery>) {
        for order in orders {
            self.txn.outputs.post_verdict(order.reply_to, Verdict::Declined(Problem::Unavailable));
        }
    }
}
