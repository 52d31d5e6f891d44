//! What this node's replicas say of where an object is.

use roost_raft::Shards;
use roost_storage::Space;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::Location;

use super::directory_entry;
use crate::rows::Presence;

/// Where this node's replicas last saw the object. A copy of its registrar says so in one read.
pub fn locate(cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
    let slot = Slot::of(object);
    let registrar = cx.map.registrar(slot);
    let entry = shards.applied(registrar).and_then(|_| {
        directory_entry(object, |space| shards.storage().committed(registrar, space))
    });
    entry.or_else(|| search(cx, shards, object, slot)).filter(|at| cx.map.has_shard(at.shard))
}

/// Looks in the shard that the object would have in each site.
fn search(cx: &Context, shards: &Shards, object: &ObjectKey, slot: Slot) -> Option<Location> {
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
