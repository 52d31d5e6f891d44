//! Picks the node of a site that would handle an object's requests anyway, which saves a hop.
//!
//! This repeats the hash by which a cluster assigns lanes. A wrong pick costs only that hop.

use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::gateways::Gateways;

/// A cluster spreads objects over this many slots in each site, and the slots over its nodes.
const SPREAD: u64 = 240;

pub(crate) struct Lanes {
    /// For each node of the client's site, the gateways in the order that begins with it.
    gateways: Vec<Gateways>,
    tenant: String,
}

impl Lanes {
    /// The first `count` of `urls` are one site's nodes.
    pub fn new(urls: &[String], count: usize, tenant: String) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::Invalid("a client needs at least one gateway".to_owned()));
        }
        let count = count.clamp(1, urls.len());
        let beginning_with = |lane| {
            let mut urls = urls.to_vec();
            urls[..count].rotate_left(lane);
            Gateways::new(&urls)
        };
        Ok(Self { gateways: (0..count).map(beginning_with).collect::<Result<_, _>>()?, tenant })
    }

    pub fn get(&self, lane: usize) -> &Gateways {
        &self.gateways[lane]
    }

    pub fn of(&self, class: &str, id: &str) -> usize {
        if self.gateways.len() == 1 {
            return 0;
        }
        let name = ["o", &self.tenant, "/", class, "/", id].concat();
        (xxh3_64(name.as_bytes()) % SPREAD) as usize % self.gateways.len()
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Slot;
    use roost_core::ids::ObjectKey;

    use super::*;

    #[test]
    fn the_client_picks_the_lane_that_the_cluster_does() {
        let urls: Vec<_> = (0..9).map(|node| format!("http://node-{node}.invalid")).collect();
        let lanes = Lanes::new(&urls, 7, "shop".to_owned()).unwrap();
        for id in (0..100).map(|number| format!("{number}@nyc1")) {
            let slot = Slot::of(&ObjectKey::new("shop", "cart", &id).unwrap());
            let first = &lanes.get(lanes.of("cart", &id)).get(0).url;
            assert_eq!(*first, urls[usize::from(slot.spread) % 7]);
        }
    }
}
