//! Where objects are, as far as this node can tell without asking.
//!
//! It looks in a bounded cache of what replies have said, then in its lists of its neighbours'
//! objects, and then in its own replicas.

use std::mem;

use super::neighbours::Neighbours;
use super::replicas;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{MoveNumber, ObjectKey};
use crate::io::{Address, Letter};
use crate::owner::ResidentsLetter;
use crate::request::Location;
use crate::shard::Shards;

/// The most hints in a generation of the cache, or in one shard's list. They fill a table of 2^17
/// places, which is about 6 MiB of the one and 640 KiB of the other.
pub(super) const TABLE_ENTRIES: usize = 114_000;

#[derive(Default)]
pub(super) struct Locations {
    /// The cache, by hash: a collision is one more wrong hint. What goes unused for a generation
    /// is dropped.
    young: Map<u64, Location>,
    old: Map<u64, Location>,
    pub neighbours: Neighbours,
}

impl Locations {
    pub fn find(&mut self, cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
        // A replica of the registrar hears of a move later than the object's new neighbours do.
        let listed = |shard| Location { shard, move_number: MoveNumber(0), via: None };
        (self.cached(object))
            .or_else(|| self.neighbours.find(object).map(listed))
            .or_else(|| self.refresh(cx, shards, object))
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
            return self.forget(hash);
        };
        let newer = self.cached(object).filter(|known| known.move_number > location.move_number);
        if self.young.len() >= TABLE_ENTRIES {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(hash, newer.unwrap_or(location));
    }

    pub fn on_letter(&mut self, cx: &mut Context, shards: &Shards, letter: ResidentsLetter) {
        match letter {
            ResidentsLetter::Ask { shard, after, asker } => {
                if let Some(page) = ResidentsLetter::page(shards, shard, after) {
                    cx.post(Address::Node(asker), Letter::Residents(page));
                }
            }
            ResidentsLetter::Page { shard, after, objects, more_after } => {
                self.neighbours.on_page(cx, shard, after, &objects, more_after);
            }
            ResidentsLetter::Arrived { shard, objects } => {
                // The cache may point to where they came from, which can be an ocean away.
                objects.iter().for_each(|&hash| self.forget(hash));
                self.neighbours.on_arrivals(shard, &objects);
            }
        }
    }

    fn forget(&mut self, hash: u64) {
        self.young.remove(&hash);
        self.old.remove(&hash);
    }
}
