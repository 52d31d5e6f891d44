//! Which node of a region holds a key, for whatever a region keeps about the rest of the world.
//!
//! It follows from the map alone, so a gateway and a far leader pick the same node without asking
//! anybody, and an object keeps its holder wherever it moves. Two maps that differ cost a miss.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::map::QUICK;
use super::{ClusterMap, Slot};
use crate::ids::{NodeId, ObjectKey, SiteId};

/// A region's holders all send to each other, so their number is bounded. Those nearest to the rest
/// of the region are chosen, which also shortens the way to them.
const MAX_HOLDING_SITES: usize = 8;
/// Up to so many sites, idle nodes may as well all be linked.
const MAX_FULLY_LINKED_SITES: usize = 64;

/// The regions of one version of the map. A region is named by its centre, as in
/// [`SiteInfo::region`](super::SiteInfo::region).
#[derive(Default)]
pub struct Regions {
    map_version: Option<u64>,
    /// By a region's centre. Each has nodes in service.
    holding_sites: Vec<Vec<SiteId>>,
}

impl ClusterMap {
    pub fn is_sparsely_linked(&self) -> bool {
        self.sites.len() > MAX_FULLY_LINKED_SITES && self.wire_6_in_force()
    }

    /// Whether two nodes deal with each other only through distributors while they are idle. A node then
    /// keeps about two links for each region, however many sites those have.
    pub fn keeps_apart(&self, a: NodeId, b: NodeId) -> bool {
        self.is_sparsely_linked()
            && self.site_of(a).region != self.site_of(b).region
            && self.rtt(self.node(a).site, self.node(b).site) >= QUICK
    }
}

impl Regions {
    /// Cheap unless the map has changed. The other methods must be given this same map.
    pub fn follow(&mut self, map: &ClusterMap) {
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        self.holding_sites = vec![Vec::new(); map.sites.len()];
        for site in map.site_ids().filter(|&site| !map.site(site).nodes.is_empty()) {
            self.holding_sites[usize::from(map.site(site).region.0)].push(site);
        }
        for sites in &mut self.holding_sites {
            let all = sites.clone();
            sites.sort_by_cached_key(|&site| {
                all.iter().map(|&other| map.rtt(site, other)).sum::<Duration>()
            });
            sites.truncate(MAX_HOLDING_SITES);
        }
    }

    /// The sites whose nodes hold keys for the region of `site`. Empty if none is in service.
    pub fn holding_sites(&self, map: &ClusterMap, site: SiteId) -> &[SiteId] {
        assert_eq!(self.map_version, Some(map.version), "regions must follow the map");
        &self.holding_sites[usize::from(map.site(site).region.0)]
    }

    /// The node that holds the object for the region of `site`.
    pub fn holder(&self, map: &ClusterMap, site: SiteId, object: &ObjectKey) -> Option<NodeId> {
        self.holder_of_hash(map, site, object.stable_hash())
    }

    /// The same, by its [`ObjectKey::stable_hash`].
    pub fn holder_of_hash(&self, map: &ClusterMap, site: SiteId, hash: u64) -> Option<NodeId> {
        self.best_holder(map, site, hash, |_| true)
    }

    /// Its holder in each region.
    pub fn holders(&self, map: &ClusterMap, object: &ObjectKey) -> impl Iterator<Item = NodeId> {
        let centres = map.site_ids().filter(|&site| map.site(site).region == site);
        centres.filter_map(|centre| self.holder(map, centre, object))
    }

    /// The best holder of those that `will_do`. A site that comes or goes takes only its own keys.
    pub fn holder_among(
        &self,
        map: &ClusterMap,
        site: SiteId,
        object: &ObjectKey,
        will_do: impl FnMut(NodeId) -> bool,
    ) -> Option<NodeId> {
        self.best_holder(map, site, object.stable_hash(), will_do)
    }

    fn best_holder(
        &self,
        map: &ClusterMap,
        site: SiteId,
        hash: u64,
        mut will_do: impl FnMut(NodeId) -> bool,
    ) -> Option<NodeId> {
        (self.holding_sites(map, site).iter())
            .filter_map(|&site| Some((site, Slot::pick_by_hash(hash, &map.site(site).nodes)?)))
            .filter(|&(_, node)| will_do(node))
            .max_by_key(|(site, _)| xxh3_64_with_seed(&hash.to_le_bytes(), site.0.into()))
            .map(|(_, node)| node)
    }

    /// The nodes through which the region of `site` may deal with `leader`, best first.
    pub fn distributors<'a>(
        &'a self,
        map: &'a ClusterMap,
        site: SiteId,
        leader: NodeId,
    ) -> impl Iterator<Item = NodeId> + 'a {
        let sites = self.holding_sites(map, site);
        let first = usize::from(map.node(leader).site.0).checked_rem(sites.len()).unwrap_or(0);
        let (earlier, later) = sites.split_at(first);
        later.iter().chain(earlier).filter_map(move |&site| map.counterpart(leader, site))
    }

    /// The nodes that stay linked to both of two that are [kept apart](ClusterMap::keeps_apart), with the
    /// shorter way first. Each is one end's distributor in the other's region.
    pub fn bridges(&self, map: &ClusterMap, a: NodeId, b: NodeId) -> Vec<NodeId> {
        let site = |node| map.node(node).site;
        let bridge = |(near, far)| self.distributors(map, site(near), far).next();
        let mut bridges = Vec::from_iter([(a, b), (b, a)].into_iter().filter_map(bridge));
        bridges.retain(|it| ![a, b].contains(it));
        let way = |it| map.direct_rtt(site(a), site(it)) + map.direct_rtt(site(it), site(b));
        bridges.sort_by_key(|&it| (way(it), it));
        bridges
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::cluster::Topology;

    #[test]
    fn a_regions_sites_agree_on_holders_that_are_among_them_and_evenly_loaded() {
        let topology = Topology::parse(include_str!("../../../../topologies/world-240.json"));
        let (map, mut regions) = (ClusterMap::found(&topology.unwrap(), 1), Regions::default());
        regions.follow(&map);
        let mut held = BTreeMap::<NodeId, usize>::new();
        for number in 0..800 {
            let object = ObjectKey::new("default", "seatmap", &number.to_string()).unwrap();
            let holders: Vec<_> = regions.holders(&map, &object).collect();
            holders.iter().for_each(|&holder| *held.entry(holder).or_default() += 1);
            let site = SiteId(number % 240);
            let holder = regions.holder(&map, site, &object).unwrap();
            assert!(holders.contains(&holder));
            assert_eq!(map.site_of(holder).region, map.site(site).region);
        }
        for (holder, count) in held {
            let share = 800 / regions.holding_sites(&map, map.node(holder).site).len();
            assert!(count.abs_diff(share) < share / 2, "{holder} holds {count} for {share}");
        }
    }
}
