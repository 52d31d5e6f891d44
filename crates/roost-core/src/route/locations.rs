//! A bounded cache of where objects were last seen.

use std::mem;

use super::replicas;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::ObjectKey;
use crate::request::Location;
use crate::shard::Shards;

/// Fills a table of 2^17 places, about 6 MiB.
const GENERATION: usize = 114_000;

/// Keyed by hash: a collision is one more wrong hint. What goes unused for a generation is dropped.
#[derive(Default)]
pub(super) struct Locations {
    young: Map<u64, Location>,
    old: Map<u64, Location>,
}

impl Locations {
    /// From the cache, or else from this node's replicas.
    pub fn find(&mut self, cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
        self.cached(object).or_else(|| self.refresh(cx, shards, object))
    }

    pub fn cached(&self, object: &ObjectKey) -> Option<Location> {
        let hash = object.stable_hash();
        self.young.get(&hash).or_else(|| self.old.get(&hash)).copied()
    }

    /// The newer of what the cache and this node's replicas say.
    pub fn refresh(
        &mut self,
        cx: &Context,
        shards: &Shards,
        object: &ObjectKey,
    ) -> Option<Location> {
        if let Some(location) = replicas::find(cx, shards, object) {
            self.learn(cx, object, Some(location));
        }
        self.cached(object)
    }

    /// Keeps the newer of this location and the one that it has. `None` forgets the object.
    pub fn learn(&mut self, cx: &Context, object: &ObjectKey, location: Option<Location>) {
        let hash = object.stable_hash();
        let Some(location) = location.filter(|location| cx.map.has_shard(location.shard)) else {
            self.young.remove(&hash);
            self.old.remove(&hash);
            return;
        };
        let newer = self.cached(object).filter(|known| known.move_number > location.move_number);
        if self.young.len() >= GENERATION {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(hash, newer.unwrap_or(location));
    }
}
