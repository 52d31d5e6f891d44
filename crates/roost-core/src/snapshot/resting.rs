//! The members of a stream that nothing visits until they change.
//!
//! A beat, a proof and a renewal each pass all of a stream's other members, which would fill a thread
//! if many idle objects were watched. So an end of the stream sets a whole, current copy that is asked
//! for by name aside, and keeps only its part of the digest. Each end does so by itself.

use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, Version};
use roost_types::wire::snapshot::{Stamp, VersionDigest};

pub struct Resting<T> {
    /// Each with its part of `digest`.
    members: Map<ObjectKey, (VersionDigest, T)>,
    digest: VersionDigest,
}

impl<T> Default for Resting<T> {
    fn default() -> Self {
        Self { members: Map::default(), digest: VersionDigest::default() }
    }
}

impl<T> Resting<T> {
    /// `stamp` is any of the holder's.
    pub fn insert(&mut self, stamp: Stamp, object: ObjectKey, version: Version, state: T) {
        let mut part = VersionDigest::default();
        part.add(stamp, &object, version);
        self.digest = self.digest.with(part);
        assert!(self.members.insert(object, (part, state)).is_none(), "it rested already");
    }

    pub fn remove(&mut self, object: &ObjectKey) -> Option<T> {
        let (part, state) = self.members.remove(object)?;
        self.digest = self.digest.without(part);
        Some(state)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = (ObjectKey, T)> + use<T> {
        std::mem::take(self).members.into_iter().map(|(object, (_, state))| (object, state))
    }

    pub fn get(&self, object: &ObjectKey) -> Option<&T> {
        self.members.get(object).map(|(_, state)| state)
    }

    pub fn digest(&self) -> VersionDigest {
        self.digest
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }
}
