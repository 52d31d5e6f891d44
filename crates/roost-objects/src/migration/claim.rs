//! Places the empty claim that an import sends ahead of a pinned or confined object.
//!
//! A confinement that held in the old cluster may fit no shard here, since nearer sites have been
//! added or round trips differ. The claim has no rows, so it may go to any shard. That shard then
//! takes the confinement on, and replaces its members outside it before the rows come. A pin or
//! a confinement that the id has already stays in force.
//!
//! A shard whose other objects leave no room for the confinement passes the claim to the next shard
//! of its site.

use roost_api::runtime::Failure;
use roost_types::cluster::{ClusterMap, MEMBERS};
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::Placement;

use super::confinement::{
    check_backup, common_confinement, lies_within, set_confinement, would_lie_within,
};
use super::place::shard_in;
use super::{Destination, Migrations};
use crate::messages::MoveReason;
use crate::object::Object;

pub const NO_PLACE: &str = "it needs five sites, and that of any pin, within the file's confinement, \
                            any that its id has here, and those of its shard's other objects";

/// The caller saves the object after each.
pub enum ClaimPlaced {
    Done,
    /// The order must be [parked](Migrations::park), and follows the claim.
    Moving,
    /// The shard still has members outside the confinement.
    NotYet,
    Never(Failure),
}

/// A claimed id, with the place that it has so far.
pub struct Claim<'a> {
    pub key: &'a ObjectKey,
    pub shard: ShardId,
    pub pinned: bool,
    pub confined_to: &'a [SiteId],
}

impl Claim<'_> {
    /// The first shard to try for the order, and the confinement that it must take on.
    pub fn aim(&self, map: &ClusterMap, order: &Placement) -> Option<(ShardId, Vec<SiteId>)> {
        let pinned = order.pin.unwrap_or(self.pinned);
        let sites = narrowed(self.confined_to, order.confine.as_deref())?;
        let here = map.shard_site(self.shard);
        let wanted = if self.pinned && pinned { Some(here) } else { order.site };
        // An earlier claim may have come here because the wanted shard had no room.
        if (self.pinned || !pinned) && !sites.is_empty() && sites == self.confined_to {
            return Some((self.shard, sites));
        }
        let shard = self.shard_near(map, wanted, pinned, &sites)?;
        self.may_enter(map, shard).then_some((shard, sites))
    }

    /// The other shards of its site to which the claim is passed from `shard`, in order.
    pub fn shards_after(&self, map: &ClusterMap, shard: ShardId) -> Vec<ShardId> {
        let site = map.shard_site(shard);
        let (all, home) = (&map.site(site).shards, map.home_shard(site, self.key));
        let after = all.iter().chain(all).copied().skip_while(|&it| it != shard).skip(1);
        after.take_while(|&it| Some(it) != home).filter(|&it| self.may_enter(map, it)).collect()
    }

    fn may_enter(&self, map: &ClusterMap, shard: ShardId) -> bool {
        shard == self.shard || would_lie_within(map, shard, self.confined_to)
    }

    /// In the `wanted` site if that is allowed. Or else in the nearest that is, and if possible one
    /// whose shard need not change.
    fn shard_near(
        &self,
        map: &ClusterMap,
        wanted: Option<SiteId>,
        is_pinned: bool,
        sites: &[SiteId],
    ) -> Option<ShardId> {
        let fitting = |site| shard_in(map, site, self.key, sites);
        let allowed = |site| match sites.contains(&site) && has_room(map, sites) {
            true => shard_in(map, site, self.key, &[]),
            false => fitting(site),
        };
        if let Some(site) = wanted
            && (is_pinned || allowed(site).is_some())
        {
            return allowed(site);
        }
        let start = wanted.filter(|&site| map.has_site(site)).unwrap_or(map.shard_site(self.shard));
        let nearest = || std::iter::once(start).chain(map.site(start).nearest.iter().copied());
        nearest().find_map(fitting).or_else(|| nearest().find_map(allowed))
    }
}

impl Migrations<'_, '_> {
    pub fn place_claim(&mut self, object: &mut Object, order: &Placement) -> ClaimPlaced {
        if self.is_moving_by_order(&object.key) {
            return ClaimPlaced::Moving;
        }
        let (map, header, here) = (&*self.txn.cx.map, &object.header, self.txn.shard);
        let (earlier, pinned) = (header.confined_to.clone(), header.pinned);
        let claim = Claim { key: &object.key, shard: here, pinned, confined_to: &earlier };
        let Some((first, sites)) = claim.aim(map, order) else { return refuse(object, no_place()) };
        let was_passed_here = header.placed && claim.shards_after(map, first).contains(&here);
        let next = claim.shards_after(map, here).first().copied();
        if let Err(failure) = check_backup(self.txn, &sites) {
            return refuse(object, failure);
        }
        object.header.placed = true;
        if first != here && !was_passed_here {
            return self.send_claim(object, first);
        }
        self.abort_transfer(&object.key);
        set_confinement(self.txn, object, sites);
        let is_within = lies_within(self.txn, &object.header.confined_to);
        // Even one that fits the present members must leave room for a claim that waits for others.
        let is_out_of_reach = |common: Vec<SiteId>| {
            common.is_empty()
                || !lies_within(self.txn, &common) && !has_room(&self.txn.cx.map, &common)
        };
        if common_confinement(self.txn).is_some_and(is_out_of_reach) {
            set_confinement(self.txn, object, earlier);
            return match next {
                Some(next) => self.send_claim(object, next),
                None => refuse(object, no_place()),
            };
        }
        object.header.pinned = order.pin.unwrap_or(pinned);
        if is_within { ClaimPlaced::Done } else { ClaimPlaced::NotYet }
    }

    fn send_claim(&mut self, object: &Object, to: ShardId) -> ClaimPlaced {
        self.begin_transfer(object, Destination::new(to, MoveReason::Order, &object.header));
        ClaimPlaced::Moving
    }
}

fn no_place() -> Failure {
    Failure::refused("no_place", NO_PLACE)
}

fn refuse(Object { header, .. }: &mut Object, failure: Failure) -> ClaimPlaced {
    header.placed = header.pinned || !header.confined_to.is_empty();
    ClaimPlaced::Never(failure)
}

/// The sites that both the id's confinement and the order's allow, sorted. `None` if there are none.
/// An order for no sites lifts it, as anywhere.
fn narrowed(earlier: &[SiteId], ordered: Option<&[SiteId]>) -> Option<Vec<SiteId>> {
    let mut sites = ordered.unwrap_or(earlier).to_vec();
    let allows_any = sites.is_empty();
    sites.retain(|site| earlier.is_empty() || earlier.contains(site));
    sites.sort_unstable();
    sites.dedup();
    (allows_any || !sites.is_empty()).then_some(sites)
}

/// Whether all of a shard's members could lie within `sites`.
pub fn has_room(map: &ClusterMap, sites: &[SiteId]) -> bool {
    let has_node = |&&site: &&SiteId| map.has_site(site) && !map.site(site).nodes.is_empty();
    sites.iter().filter(has_node).count() >= MEMBERS
}
