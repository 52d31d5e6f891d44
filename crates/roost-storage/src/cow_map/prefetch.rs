//! Brings the nodes that many keys lead to into the processor's cache together.
//!
//! One descent of a large map waits for memory at each of its lowest levels, since a node says where the
//! next one is. Several descents in step wait only once for each level, between them.

use std::borrow::Borrow;
use std::hint::black_box;

use arrayvec::ArrayVec;

use super::{CowMap, Subtree, child_for};

/// The nodes of this many descents fit the first-level cache together.
pub const PREFETCHED_KEYS: usize = 16;

/// A node with this many entries below it is passed so often that it stays in the cache.
const WARM_FROM_ENTRIES: u32 = 4096;

impl<K: Ord + Clone + Borrow<[u8]>, V: Clone> CowMap<K, V> {
    /// Changes nothing, but makes it quicker to find or insert these keys next.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a K>)
    where
        K: 'a,
    {
        let Some(root) = &self.root else { return };
        let descents = keys.take(PREFETCHED_KEYS).map(|key| (key, root));
        let mut descents = ArrayVec::<_, PREFETCHED_KEYS>::from_iter(descents);
        while !descents.is_empty() {
            // No read of one pass depends on another descent's, so the processor overlaps them.
            black_box(descents.iter().fold(0, |all, (_, node)| all | node.read_length()));
            black_box(descents.iter().fold(0, |all, (_, node)| all | node.read_keys()));
            descents.retain(|(key, node)| {
                let Subtree::Branch { children, .. } = node else { return false };
                *node = &children[child_for::<K, _, K>(children, key)].1;
                true
            });
        }
    }
}

impl<K: Borrow<[u8]>, V> Subtree<K, V> {
    fn read_length(&self) -> usize {
        match self {
            Self::Leaf(entries) => entries.len(),
            Self::Branch { children, .. } => children.len(),
        }
    }

    fn read_keys(&self) -> u8 {
        let read = |all: u8, key: &K| all | key.borrow().first().copied().unwrap_or_default();
        match self {
            Self::Leaf(entries) => entries.iter().map(|(key, _)| key).fold(0, read),
            Self::Branch { len: WARM_FROM_ENTRIES.., .. } => 0,
            Self::Branch { children, .. } => children.iter().map(|(key, _)| key).fold(0, read),
        }
    }
}
