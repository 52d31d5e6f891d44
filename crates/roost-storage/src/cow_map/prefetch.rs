//! Brings the nodes that many keys lead to into the processor's cache together.
//!
//! One descent of a large map waits for memory at each of its lowest levels, since a node says where the
//! next one is. Several descents in step wait only once for each level, between them.

use std::hint::black_box;

use arrayvec::ArrayVec;

use super::{CowMap, SoughtKey, Subtree};

/// The nodes of this many descents fit the first-level cache together.
pub const PREFETCHED_KEYS: usize = 16;

/// A node with this many rows below it is passed so often that it stays in the cache.
const WARM_FROM_ROWS: u32 = 4096;

impl CowMap {
    /// Changes nothing, but makes it quicker to find or set these keys next.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a SoughtKey<'a>>) {
        let Some(root) = &self.root else { return };
        let past_warm_nodes = |key| {
            let mut node = root;
            while let Subtree::Branch { branch, len: WARM_FROM_ROWS.. } = node {
                node = branch.child_for(key);
            }
            (key, node)
        };
        let descents = keys.take(PREFETCHED_KEYS).map(past_warm_nodes);
        let mut descents = ArrayVec::<_, PREFETCHED_KEYS>::from_iter(descents);
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            // No read of one pass depends on another descent's, so the processor overlaps them.
            black_box(descents.iter().fold(0, |all, (_, node)| all | node.touch_lengths()));
            black_box(descents.iter().fold(0, |all, (_, node)| all | node.touch()));
            for (key, node) in &mut descents {
                if let Subtree::Branch { branch, .. } = node {
                    (*node, has_moved) = (branch.child_for(key), true);
                }
            }
        }
    }
}

impl Subtree {
    #[inline]
    fn touch_lengths(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.touch_lengths(),
            Self::Branch { branch, .. } => branch.heads.len() | branch.children.len(),
        }
    }

    #[inline]
    fn touch(&self) -> u64 {
        match self {
            Self::Leaf(leaf) => leaf.touch(),
            Self::Branch { branch, .. } => branch.heads.touch(),
        }
    }
}
