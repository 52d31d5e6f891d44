//! Which site an object goes to after its birth: by its demand or a person's order.

use roost_sdk::runtime::Failure;

use super::birth::SET_UP_TIME;
use super::confinement::would_lie_within;
use super::letters::Record;
use super::moves::{Destination, Reason};
use super::object::{Life, Object};
use super::output_gate::Held;
use super::tenure::Owner;
use super::turns::{Applied, NULL, Serving};
use crate::cluster::ClusterMap;
use crate::ids::{ObjectKey, ShardId, SiteId};
use crate::placement::{Advice, Demand, Grounds, Situation, Tally};
use crate::request::{Delivery, Location, Placement, Problem, Verdict};
use crate::storage::Patch;
use crate::time::age;

const MAX_ORDERS: usize = 16;
const NO_PLACE: &str = "an object's five copies lie in its site and the four nearest, which must \
                        exist and be within its confinement";

/// The object's shard in `site`, if the site exists and the shard lies within `confined_to`.
pub(super) fn shard_in(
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

impl Owner<'_> {
    /// The site where a request came in, unless this node's map is too old to know it.
    pub fn origin(&self, delivery: &Delivery) -> Option<SiteId> {
        self.cx.map.find_node(delivery.reply_to.gateway).map(|node| node.site)
    }

    pub fn follow_demand(&mut self, object: &mut Object, origin: SiteId, delivery: &Delivery) {
        let (now, header) = (self.cx.now.wall, &object.header);
        let is_set_up = header.set_up_from.is_some_and(|(office, until)| {
            office == origin && age(until, now + SET_UP_TIME) < SET_UP_TIME
        });
        let writes = delivery.request.operation.writes();
        self.log.count_request(self.cx, origin, writes);
        if object.life != Life::Here {
            return;
        }
        // A second copy of a request is no second request.
        if header.pinned || is_set_up || delivery.has_twin {
            return object.demand.note_bystander(origin);
        }
        let map = &*self.cx.map;
        let shard_for = |site| shard_in(map, site, &object.key, &header.confined_to);
        let allows = |site| shard_for(site).is_some();
        let (here, instant) = (self.site(), self.cx.now.instant);
        let turns = object.rate.per_second(instant);
        // Only nodes nearby tell of their load, so a far one is taken to be as full as this one.
        let neighbour_in =
            |site| map.lane_node(site, &object.key).filter(|_| map.is_nearby(here, site));
        let surcharge = |site| {
            neighbour_in(site).map_or(0.0, |it| self.capacity.loads.surcharge(instant, it, turns))
        };
        let hysteresis = header.hysteresis;
        let situation =
            Situation { map, site: here, hysteresis, allows: &allows, surcharge: &surcharge };
        match object.demand.on_request(situation, origin, writes, now) {
            Advice::Move(site, grounds) if self.may_move(object) => {
                let shard = shard_for(site).expect("the site was allowed");
                let destination = Destination::new(shard, Reason::Demand(grounds), header);
                if let Some(neighbour) = neighbour_in(site) {
                    self.capacity.loads.book(instant, neighbour, turns);
                }
                // An object that is sent to a shard which cannot commit is out of reach until it
                // can. So it goes uninvited only on the word of a site in the same metro.
                let is_vouched_for = delivery.site_commits && map.is_nearby(origin, site);
                if !(self.tenure.channels.is_stalled(shard)
                    || is_vouched_for && self.depart_if_small(object, &destination))
                {
                    self.begin_transfer(object, destination);
                }
            }
            Advice::Stay => {
                let transfer = self.tenure.transfers.get(&object.key);
                let reason = transfer.map(|transfer| transfer.destination.reason);
                if let Some(Reason::Demand(Grounds { follows: true, .. })) = reason {
                    self.abort_transfer(&object.key);
                }
            }
            Advice::Move(..) | Advice::Wait => {}
        }
    }

    /// Tells the sites that have used an object where it has just gone, and its new owner of them.
    pub fn hand_on_demand(&mut self, object: &Object, location: Location, reason: Reason) {
        let follows = matches!(reason, Reason::Demand(Grounds { follows: true, .. }));
        let history = object.demand.history_after(follows);
        let departure = self.log.last_write(&object.space);
        for (site, _) in history.sources() {
            for &gateway in &self.cx.map.site(site).nodes {
                let hint = Held::Located(gateway, object.key.clone(), location);
                self.tenure.output.hold(departure, hint);
            }
        }
        self.send_record(location.shard, &Record::Demand { object: object.key.clone(), history });
    }

    pub fn inherit_demand(&mut self, key: &ObjectKey, history: Tally) {
        if let Some(mut object) = self.wake(key) {
            object.demand = Demand::inherit(&self.cx.map, history, self.cx.now.wall);
            self.put_back(object);
        }
    }

    pub fn may_move(&self, object: &Object) -> bool {
        self.capacity.has_room_for_transfer() && !self.tenure.transfers.contains_key(&object.key)
    }

    /// An order waits for the move, follows the object, and is answered where it finds it in place.
    pub fn place(&mut self, object: &mut Object, placement: Placement, serving: Serving) {
        // Orders take turns. If each replaced the last, their retries would undo one another.
        let transfer = self.tenure.transfers.get(&object.key);
        if transfer.is_some_and(|transfer| transfer.destination.reason == Reason::Order) {
            return self.park(serving.delivery);
        }
        let destination = match self.destination(object, placement) {
            Ok(destination) => destination,
            Err(failure) => return self.conclude(object, serving, Err(failure), None),
        };
        object.header.placed = true;
        if destination.shard == self.shard {
            self.abort_transfer(&object.key);
            object.header.pinned = destination.pinned;
            self.set_confinement(object, destination.confined_to);
            return self.conclude(object, serving, Ok(NULL), Some(Applied::default()));
        }
        self.save(object, Patch::default());
        self.begin_transfer(object, destination);
        self.park(serving.delivery);
    }

    fn park(&mut self, order: Delivery) {
        let transfer = self.tenure.transfers.get_mut(&order.request.object);
        let orders = &mut transfer.expect("an order waits for a transfer").orders;
        orders.push(order);
        let oldest = orders.drain(..orders.len().saturating_sub(MAX_ORDERS)).collect();
        self.fail_orders(oldest);
    }

    fn destination(&self, object: &Object, placement: Placement) -> Result<Destination, Failure> {
        let mut confined_to =
            placement.confine.unwrap_or_else(|| object.header.confined_to.clone());
        confined_to.sort_unstable();
        confined_to.dedup();
        let (map, here) = (&self.cx.map, self.site());
        let shard_for = |site| shard_in(map, site, &object.key, &confined_to);
        let shard = match placement.site {
            site if site.is_none_or(|site| site == here) && self.lies_within(&confined_to) => {
                Some(self.shard)
            }
            Some(site) => shard_for(site).filter(|&shard| shard != self.shard),
            None => map.site(here).nearest.iter().find_map(|&site| shard_for(site)),
        };
        let shard = shard.ok_or_else(|| Failure::refused("no_place", NO_PLACE))?;
        let pinned = placement.pin.unwrap_or(object.header.pinned);
        Ok(Destination { shard, reason: Reason::Order, pinned, confined_to })
    }

    pub fn fail_orders(&mut self, orders: Vec<Delivery>) {
        for order in orders {
            self.decline(order.reply_to, Verdict::Declined(Problem::Unavailable));
        }
    }
}
