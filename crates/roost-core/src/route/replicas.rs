//! Finding a nearby object without its registrar, in the replicas of this node and its neighbours.

use std::time::Duration;

use crate::cluster::{ClusterMap, MEMBERS, Slot};
use crate::context::Context;
use crate::ids::{ObjectKey, ShardId, SiteId};
use crate::owner::Presence;
use crate::request::Location;
use crate::shard::Shards;
use crate::storage::Space;

/// An object further off than this cannot be written at local speed anyway.
const NEARBY: Duration = Duration::from_millis(7);

const MAX_WITNESSES: usize = 5;

/// Where this node's replicas last saw the object. It looks only in the object's usual shards.
pub(super) fn find(cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
    let slot = Slot::of(object);
    let is_usual = |&shard: &ShardId| {
        cx.map.has_shard(shard)
            && slot.pick(&cx.map.site(cx.map.shard_site(shard)).shards) == Some(shard)
    };
    let space = Space::from(object);
    let mut pointer: Option<Location> = None;
    // Most requests come to their object's own site, so what this node leads goes first.
    let led = shards.readable().filter(|&shard| shards.leads(shard));
    let followed = shards.readable().filter(|&shard| !shards.leads(shard));
    for shard in led.chain(followed).filter(is_usual) {
        match Presence::of(&shards.storage().committed(shard, &space)) {
            Presence::Here(header) => {
                return Some(Location { shard, move_number: header.move_number, via: None });
            }
            Presence::Left(to) if pointer.is_none_or(|old| old.move_number < to.move_number) => {
                pointer = Some(to);
            }
            Presence::Left(_) | Presence::Unknown => {}
        }
    }
    pointer
}

/// `home` and a few more sites, which together hold a replica of the shards near `home`.
pub(super) fn witnesses(map: &ClusterMap, home: SiteId) -> Vec<SiteId> {
    let holds = |witness: SiteId, site: SiteId| {
        witness == site || map.site(site).nearest.iter().take(MEMBERS - 1).any(|&s| s == witness)
    };
    let is_near = |site: SiteId| {
        let commit = map.site(site).nearest.get(1).map(|&second| map.rtt(site, second));
        map.rtt(home, site) + commit.unwrap_or_default() <= NEARBY
    };
    let near: Vec<_> = map.site(home).nearest.iter().copied().filter(|&s| is_near(s)).collect();
    let (mut witnesses, mut unseen) = (vec![home], near.clone());
    unseen.retain(|&site| !holds(home, site));
    while witnesses.len() < MAX_WITNESSES {
        let sees =
            |witness: &&SiteId| unseen.iter().filter(|&&site| holds(**witness, site)).count();
        // Of equals, the last is taken, so the nearest goes last.
        let Some(&best) = near.iter().rev().filter(|it| sees(it) > 0).max_by_key(sees) else {
            break;
        };
        unseen.retain(|&site| !holds(best, site));
        witnesses.push(best);
    }
    witnesses
}

pub(super) fn is_nearby(map: &ClusterMap, home: SiteId, site: SiteId) -> bool {
    map.rtt(home, site) <= NEARBY
}
