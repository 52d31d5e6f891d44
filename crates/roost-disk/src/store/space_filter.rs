//! Tells which spaces a table has no entries of, so that a scan of one object need not seek in it.
//!
//! The filter is made as the table is written, and is not stored. A table from before a restart has
//! none, and is sought in until it is merged.

use std::ops::Bound::{Excluded, Included};

use lsm_tree::table::filter::standard_bloom::{Builder, StandardBloomFilterReader};
use roost_core::storage::space_prefix;
use roost_sdk::runtime::KeyRange;

/// About one scan in a hundred then seeks in vain.
const BITS_PER_SPACE: f32 = 10.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct SpaceHash(u64);

impl SpaceHash {
    /// `None` unless both ends of the range are in one space, and so all keys between them.
    pub fn of_range(range: KeyRange<'_>) -> Option<Self> {
        let (Included(start) | Excluded(start), Included(end) | Excluded(end)) = range else {
            return None;
        };
        space_prefix(start).filter(|prefix| end.starts_with(prefix)).map(Self::of_prefix)
    }

    fn of_prefix(prefix: &[u8]) -> Self {
        Self(Builder::get_hash(prefix))
    }
}

pub(super) struct SpaceFilter(Box<[u8]>);

impl SpaceFilter {
    pub fn may_contain(&self, SpaceHash(hash): SpaceHash) -> bool {
        StandardBloomFilterReader::new(&self.0).expect("it was built here").contains_hash(hash)
    }
}

#[derive(Default)]
pub(super) struct SpaceFilterBuilder(Vec<SpaceHash>);

impl SpaceFilterBuilder {
    pub fn add(&mut self, key: &[u8]) {
        let space = space_prefix(key).map(SpaceHash::of_prefix);
        self.0.extend(space.filter(|space| self.0.last() != Some(space)));
    }

    pub fn build(self) -> SpaceFilter {
        let mut bloom = Builder::with_bpk(self.0.len().max(1), BITS_PER_SPACE);
        self.0.into_iter().for_each(|SpaceHash(hash)| bloom.set_with_hash(hash));
        SpaceFilter(bloom.build().into())
    }
}
