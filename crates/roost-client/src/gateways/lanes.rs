//! Picks the node of a site that would handle an object's requests anyway, which saves a hop.
//!
//! This repeats the hash by which a cluster assigns lanes. A wrong pick costs only that hop.

use xxhash_rust::xxh3::xxh3_64;

/// A cluster spreads objects over this many slots in each site, and the slots over its nodes.
const SPREAD: u64 = 240;

/// The gateways are taken `count` at a time, each group as the nodes of one site.
#[derive(Clone)]
pub(crate) struct Lanes {
    pub count: usize,
    pub tenant: String,
}

impl Lanes {
    pub fn of(&self, class: &str, id: &str) -> usize {
        if self.count <= 1 {
            return 0;
        }
        let name = ["o", &self.tenant, "/", class, "/", id].concat();
        (xxh3_64(name.as_bytes()) % SPREAD) as usize % self.count
    }

    /// Which of so many `gateways` a call in `lane` tries in the given turn: site by site, starting
    /// in each with the lane's node. So a lost site's calls do not all fall on one machine.
    pub fn gateway(&self, lane: usize, turn: usize, gateways: usize) -> usize {
        let (turn, count) = (turn % gateways, self.count.max(1));
        let first = turn - turn % count;
        first + (lane + turn - first) % count.min(gateways - first)
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Slot;
    use roost_core::ids::ObjectKey;

    use super::*;

    #[test]
    fn a_call_keeps_its_lane_in_each_site_and_tries_every_gateway() {
        let lanes = Lanes { count: 3, tenant: String::new() };
        let order = |lane| (0..9).map(|turn| lanes.gateway(lane, turn, 8)).collect::<Vec<_>>();
        assert_eq!(order(1), [1, 2, 0, 4, 5, 3, 7, 6, 1]);
        assert_eq!(order(2), [2, 0, 1, 5, 3, 4, 6, 7, 2]);
    }

    #[test]
    fn the_client_picks_the_lane_that_the_cluster_does() {
        let lanes = Lanes { count: 7, tenant: "shop".to_owned() };
        for id in (0..100).map(|number| format!("{number}@nyc1")) {
            let slot = Slot::of(&ObjectKey::new("shop", "cart", &id).unwrap());
            assert_eq!(lanes.of("cart", &id), usize::from(slot.spread) % 7);
        }
    }
}
