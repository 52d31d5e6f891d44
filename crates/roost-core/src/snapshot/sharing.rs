//! What a node remembers of who uses what, to tell shared objects from private ones.
//!
//! An object is *shared* once it has been used from two sites. It is copied to the regions that
//! make snapshot reads of its class from afar. All of this is a hint, and has a fixed size.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::ids::ObjectKey;
use roost_types::time::Instant;
use roost_types::wire::snapshot::ClassHash;

/// A region gets a class's shared objects for this long after it last read one.
const INTEREST: Duration = Duration::from_secs(60);
/// Each renewal lists them.
const MAX_CLASSES: usize = 64;

/// The classes that a holder has lately been asked for.
#[derive(Default)]
pub struct Interest {
    read_at: BTreeMap<ClassHash, Instant>,
}

impl Interest {
    /// Returns whether the class is a new one.
    pub fn note(&mut self, now: Instant, class: ClassHash) -> bool {
        let fits = self.read_at.len() < MAX_CLASSES || self.read_at.contains_key(&class);
        fits && self.read_at.insert(class, now).is_none()
    }

    /// Sorted.
    pub fn classes(&mut self, now: Instant) -> Vec<ClassHash> {
        self.read_at.retain(|_, at| now - *at < INTEREST);
        self.read_at.keys().copied().collect()
    }
}

/// The last value noted for each object. Objects that hash to one slot push each other out.
pub struct LastSeen<V, const SLOTS: usize> {
    /// Each with more bits of its object's hash. Empty until first used.
    slots: Vec<Option<(u16, V)>>,
}

impl<V, const SLOTS: usize> Default for LastSeen<V, SLOTS> {
    fn default() -> Self {
        Self { slots: Vec::new() }
    }
}

impl<V: Copy, const SLOTS: usize> LastSeen<V, SLOTS> {
    /// Returns the value before.
    pub fn replace(&mut self, object: &ObjectKey, value: V) -> Option<V> {
        let (slot, tag) = Self::place(object);
        self.slots.resize(SLOTS, None);
        self.slots[slot].replace((tag, value)).filter(|old| old.0 == tag).map(|old| old.1)
    }

    pub fn get(&self, object: &ObjectKey) -> Option<V> {
        let (slot, tag) = Self::place(object);
        self.slots.get(slot)?.filter(|it| it.0 == tag).map(|it| it.1)
    }

    /// By the hash's high bits, since the low ones pick an object's node.
    fn place(object: &ObjectKey) -> (usize, u16) {
        let hash = object.stable_hash();
        ((hash >> 16) as usize % SLOTS, (hash >> 48) as u16)
    }
}
