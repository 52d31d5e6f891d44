//! Where objects are, as far as this node can tell without asking.
//!
//! It looks in a bounded cache of what replies have said, then in its part of the region's
//! directory, and then in its own replicas.

use std::mem;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::collections::Map;
use roost_types::ids::{MoveNumber, ObjectKey};
use roost_types::request::Location;
use roost_types::wire::residents::DirectoryMessage;

use super::directory::Directory;
use crate::outbox::Outbox;

/// The most hints in a generation of the cache. They fill a table of 2^17 places, about 6 MiB.
const TABLE_ENTRIES: usize = 114_000;

#[derive(Default)]
pub(super) struct Locations {
    /// The cache, by hash: a collision is one more wrong hint. What goes unused for a generation
    /// is dropped.
    young: Map<u64, Location>,
    old: Map<u64, Location>,
    pub directory: Directory,
}

impl Locations {
    pub fn find(&mut self, cx: &Context, shards: &Shards, object: &ObjectKey) -> Option<Location> {
        // A replica of the registrar hears of a move later than the object's new neighbours do.
        let listed = |shard| Location { shard, move_number: MoveNumber(0), via: None };
        (self.cached(object))
            .or_else(|| self.directory.find(object).map(listed))
            .or_else(|| self.newer_of(cx, object, roost_objects::locate(cx, shards, object)))
    }

    pub fn cached(&self, object: &ObjectKey) -> Option<Location> {
        let hash = object.stable_hash();
        self.young.get(&hash).or_else(|| self.old.get(&hash)).copied()
    }

    /// The newer of what the cache and any of this node's replicas say. It reads them all, so it is
    /// for when the usual way leads nowhere.
    pub fn search_replicas(
        &mut self,
        cx: &Context,
        shards: &Shards,
        object: &ObjectKey,
    ) -> Option<Location> {
        self.newer_of(cx, object, roost_objects::locate_anywhere(cx, shards, object))
    }

    fn newer_of(
        &mut self,
        cx: &Context,
        object: &ObjectKey,
        found: Option<Location>,
    ) -> Option<Location> {
        if found.is_some() {
            self.learn(cx, object, found);
        }
        self.cached(object)
    }

    /// Keeps the newer of this location and the one that it has. `None` forgets the object.
    pub fn learn(&mut self, cx: &Context, object: &ObjectKey, location: Option<Location>) {
        let hash = object.stable_hash();
        let Some(location) = location.filter(|location| cx.map.has_shard(location.shard)) else {
            return self.forget(hash);
        };
        if self.young.get(&hash) == Some(&location) {
            return;
        }
        let newer = self.cached(object).filter(|known| known.move_number > location.move_number);
        if self.young.len() >= TABLE_ENTRIES {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(hash, newer.unwrap_or(location));
    }

    /// Replaces all hints by its owner's word. With `None`, the id is unborn at its registrar.
    pub fn correct(&mut self, cx: &Context, object: &ObjectKey, location: Option<Location>) {
        let shard = cx.map.registrar(Slot::of(object));
        let at_registrar = Location { shard, move_number: MoveNumber(0), via: None };
        self.directory.keep_only(object, location.map(|at| at.shard));
        self.forget(object.stable_hash());
        self.learn(cx, object, location.or(Some(at_registrar)));
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        message: DirectoryMessage,
    ) {
        let Self { young, old, directory } = self;
        // The cache may point to where they came from, which can be an ocean away.
        directory.on_message(cx, out, shards, message, |hash| {
            _ = (young.remove(&hash), old.remove(&hash))
        });
    }

    fn forget(&mut self, hash: u64) {
        self.young.remove(&hash);
        self.old.remove(&hash);
    }
}
