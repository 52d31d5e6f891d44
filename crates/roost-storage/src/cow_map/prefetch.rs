//! Brings the nodes that many keys lead to into the processor's cache together.
//!
//! One descent of a large map waits for memory at each of its lowest levels, since a node says where the
//! next one is. Several descents in step wait only once for each level, between them.

use arrayvec::ArrayVec;
use roost_types::prefetch::prefetch;

use super::{CowMap, SoughtKey, Subtree};

/// The nodes of this many descents fit the first-level cache together.
pub const PREFETCHED_KEYS: usize = 16;

/// A node with this many rows below it is passed so often that it stays in the cache.
const WARM_FROM_ROWS: u32 = 4096;

/// The cache lines at the start of a leaf that hold its heads and slots, and those of a branch's heads.
const LEAF_INDEX_LINES: usize = 10;
const BRANCH_INDEX_LINES: usize = 5;

impl Subtree {
    /// Asks for all that a search of the node may read, which would otherwise come a line at a time.
    #[inline]
    pub(super) fn prefetch(&self) {
        match self {
            Self::Leaf(leaf) => prefetch(&**leaf, LEAF_INDEX_LINES),
            Self::Branch { branch, .. } => prefetch(&**branch, BRANCH_INDEX_LINES),
        }
    }
}

impl CowMap {
    /// Changes nothing, but makes it quicker to set these keys next.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a SoughtKey<'a>>) {
        let Some(root) = &self.root else { return };
        let mut descents = ArrayVec::<_, PREFETCHED_KEYS>::new();
        for key in keys.take(PREFETCHED_KEYS) {
            let mut node = root;
            while let Subtree::Branch { branch, len: WARM_FROM_ROWS.. } = node {
                node = branch.child_for(key);
            }
            descents.push(Some((key, node)));
        }
        while descents.iter().any(Option::is_some) {
            descents.iter().flatten().for_each(|(_, node)| node.prefetch());
            for descent in &mut descents {
                match descent.take() {
                    Some((key, Subtree::Branch { branch, .. })) => {
                        prefetch(descent.insert((key, branch.child_for(key))).1, 1);
                    }
                    Some((_, Subtree::Leaf(leaf))) => leaf.prefetch_room(),
                    None => {}
                }
            }
        }
    }
}
