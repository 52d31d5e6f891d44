//! Picks the node of a site that would handle an object's requests anyway, which saves a hop.
//!
//! This repeats the hash by which a cluster assigns lanes. A wrong pick costs only that hop.

use xxhash_rust::xxh3::xxh3_64;

/// A cluster spreads objects over this many slots in each site, and the slots over its nodes.
const SPREAD: u64 = 240;

/// The first `count` gateways are the nodes of one site.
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

    /// The gateway that a call in `lane` tries in the given turn: the site's own nodes, starting
    /// with the lane's, and then the rest in order.
    pub fn gateway(&self, lane: usize, turn: usize) -> usize {
        if turn < self.count { (lane + turn) % self.count } else { turn }
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Slot;
    use roost_core::ids::ObjectKey;

    use super::*;

    #[test]
    fn the_client_picks_the_lane_that_the_cluster_does() {
        let lanes = Lanes { count: 7, tenant: "shop".to_owned() };
        for id in (0..100).map(|number| format!("{number}@nyc1")) {
            let slot = Slot::of(&ObjectKey::new("shop", "cart", &id).unwrap());
            assert_eq!(lanes.of("cart", &id), usize::from(slot.spread) % 7);
        }
    }
}
