//! Places the empty claim that an import sends ahead of a pinned or confined object.
//!
//! A confinement that held in the old cluster may fit no shard here, since nearer sites have been
//! added or round trips differ. The claim has no rows, so it may go to any shard. That shard then
//! takes the confinement on, and replaces its members outside it before the rows come.

use roost_sdk::runtime::Failure;
use roost_types::cluster::{ClusterMap, MEMBERS};
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::Placement;

use super::confinement::{common_confinement, lies_within, set_confinement};
use super::place::shard_in;
use super::{Destination, Migrations};
use crate::messages::MoveReason;
use crate::object::Object;

const NO_PLACE: &str = "its five copies need five sites within its confinement, among them the \
                        site of its pin; add those that this cluster lacks";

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
        let never = || ClaimPlaced::Never(Failure::refused("no_place", NO_PLACE));
        let mut sites = order.confine.clone().unwrap_or_else(|| object.header.confined_to.clone());
        sites.sort_unstable();
        sites.dedup();
        let pinned = order.pin.unwrap_or(object.header.pinned);
        let Some(shard) = self.shard_for_claim(&object.key, order.site, pinned, &sites) else {
            return never();
        };
        object.header.placed = true;
        if shard != self.txn.shard {
            let (reason, confined_to) = (MoveReason::Order, Vec::new());
            self.begin_transfer(object, Destination { shard, reason, pinned, confined_to });
            return ClaimPlaced::Moving;
        }
        self.abort_transfer(&object.key);
        object.header.pinned = pinned;
        set_confinement(self.txn, object, sites);
        if lies_within(self.txn, &object.header.confined_to) {
            ClaimPlaced::Done
        } else if common_confinement(self.txn).is_none_or(|it| has_room(&self.txn.cx.map, &it)) {
            ClaimPlaced::NotYet
        } else {
            never()
        }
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

/// Whether all of a shard's members could lie within `sites`.
fn has_room(map: &ClusterMap, sites: &[SiteId]) -> bool {
    let has_node = |&&site: &&SiteId| map.has_site(site) && !map.site(site).nodes.is_empty();
    sites.iter().filter(has_node).count() >= MEMBERS
}
