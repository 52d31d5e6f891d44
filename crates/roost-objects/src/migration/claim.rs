//! Places the empty claim that an import sends ahead of a pinned or confined object.
//!
//! A confinement that held in the old cluster may fit no shard here, since nearer sites have been
//! added or round trips differ. The claim has no rows, so it may go to any shard. That shard then
//! takes the confinement on, and replaces its members outside it before the rows come. A pin or
//! a confinement that the id has already stays in force.

use roost_sdk::runtime::Failure;
use roost_types::cluster::{ClusterMap, MEMBERS};
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::Placement;

use super::confinement::{common_confinement, lies_within, set_confinement, would_lie_within};
use super::place::shard_in;
use super::{Destination, Migrations};
use crate::messages::MoveReason;
use crate::object::Object;

const NO_PLACE: &str = "it needs five sites, and that of any pin, within both the file's \
                        confinement and any that its id has here";

/// The caller saves the object after each.
pub enum ClaimPlaced {
    Done,
    /// The order must be [parked](Migrations::park), and follows the claim.
    Moving,
    /// The shard still has members outside the confinement.
    NotYet,
    Never(Failure),
}

impl Migrations<'_, '_> {
    pub fn place_claim(&mut self, object: &mut Object, order: &Placement) -> ClaimPlaced {
        if self.is_moving_by_order(&object.key) {
            return ClaimPlaced::Moving;
        }
        let (header, here) = (&object.header, self.txn.shard);
        let (earlier, was_pinned) = (header.confined_to.clone(), header.pinned);
        let pinned = order.pin.unwrap_or(was_pinned);
        let wanted = if was_pinned && pinned { Some(self.txn.site()) } else { order.site };
        let place = narrowed(&earlier, order.confine.as_deref()).and_then(|sites| {
            // An earlier run may have brought it here because the wanted shard had no room.
            if !pinned && !sites.is_empty() && sites == earlier {
                return Some((here, sites));
            }
            let shard = self.shard_for_claim(&object.key, wanted, pinned, &sites)?;
            (shard == here || would_lie_within(&self.txn.cx.map, shard, &earlier))
                .then_some((shard, sites))
        });
        let Some((shard, sites)) = place else { return refuse(object) };
        object.header.placed = true;
        if shard != here {
            self.begin_transfer(object, Destination::new(shard, MoveReason::Order, &object.header));
            return ClaimPlaced::Moving;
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
            return refuse(object);
        }
        object.header.pinned = pinned;
        if is_within { ClaimPlaced::Done } else { ClaimPlaced::NotYet }
    }

    /// In the `wanted` site if that is allowed. Or else in the nearest that is, and if possible one
    /// whose shard need not change.
    fn shard_for_claim(
        &self,
        key: &ObjectKey,
        wanted: Option<SiteId>,
        is_pinned: bool,
        sites: &[SiteId],
    ) -> Option<ShardId> {
        let map = &*self.txn.cx.map;
        let fitting = |site| shard_in(map, site, key, sites);
        let allowed = |site| match sites.contains(&site) && has_room(map, sites) {
            true => shard_in(map, site, key, &[]),
            false => fitting(site),
        };
        if let Some(site) = wanted
            && (is_pinned || allowed(site).is_some())
        {
            return allowed(site);
        }
        let start = wanted.filter(|&site| map.has_site(site)).unwrap_or(self.txn.site());
        let nearest = || std::iter::once(start).chain(map.site(start).nearest.iter().copied());
        nearest().find_map(fitting).or_else(|| nearest().find_map(allowed))
    }
}

fn refuse(Object { header, .. }: &mut Object) -> ClaimPlaced {
    header.placed = header.pinned || !header.confined_to.is_empty();
    ClaimPlaced::Never(Failure::refused("no_place", NO_PLACE))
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
fn has_room(map: &ClusterMap, sites: &[SiteId]) -> bool {
    let has_node = |&&site: &&SiteId| map.has_site(site) && !map.site(site).nodes.is_empty();
    sites.iter().filter(has_node).count() >= MEMBERS
}
