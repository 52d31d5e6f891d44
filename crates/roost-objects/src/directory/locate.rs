//! What this node's replicas say of where an object is.

use roost_raft::Shards;
use roost_storage::Space;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::Location;

use super::directory_entry;
use crate::rows::Presence;

/// Where this node's replicas last saw the object, of those that it would have today in each site.
pub fn locate(cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
    let slot = Slot::of(object);
    let is_usual = |shard| slot.pick(&cx.map.site(cx.map.shard_site(shard)).shards) == Some(shard);
    locate_among(cx, shards, object, slot, is_usual)
}

/// Where any of them last saw it. An idle object stays in its shard when its site's nodes change.
pub fn locate_anywhere(cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
    locate_among(cx, shards, object, Slot::of(object), |shard| !cx.map.is_wide(shard))
}

/// A copy of its registrar says so in one read.
fn locate_among(
    cx: &Context,
    shards: &Shards,
    object: &ObjectKey,
    slot: Slot,
    is_searched: impl Fn(ShardId) -> bool,
) -> Option<Location> {
    let registrar = cx.map.registrar(slot);
    let entry = shards.applied(registrar).and_then(|_| {
        directory_entry(object, |space| shards.storage().committed(registrar, space))
    });
    let is_searched = |&shard: &ShardId| cx.map.has_shard(shard) && is_searched(shard);
    entry.or_else(|| search(shards, object, is_searched)).filter(|at| cx.map.has_shard(at.shard))
}

fn search(
    shards: &Shards,
    object: &ObjectKey,
    is_searched: impl Fn(&ShardId) -> bool,
) -> Option<Location> {
    let space = Space::from(object);
    let mut pointer: Option<Location> = None;
    // Most requests come to their object's own site, so what this node leads goes first.
    let led = shards.readable().filter(|&shard| shards.leads(shard));
    let followed = shards.readable().filter(|&shard| !shards.leads(shard));
    for shard in led.chain(followed).filter(is_searched) {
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
