//! Rules out most of the keys that a large tree lacks, with one read of memory.
//!
//! A fresh idempotency key, or a new buyer's row, is looked for and not found. In a tree that has
//! outgrown the processor's caches, that search waits for memory at each level.

use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use xxhash_rust::xxh3::xxh3_64;

/// About ten bits for each row of the largest tree that a checkpoint allows.
const WORDS: usize = 1 << 17;
const BITS_PER_KEY: u64 = 5;

/// A Bloom filter with all of a key's bits in one word. Clones share it: a key that one of them adds
/// only costs the others a search in vain. Whatever passes a tree to another thread orders the bits too.
#[derive(Clone)]
pub(super) struct KeyFilter(Arc<[AtomicU64]>);

impl KeyFilter {
    pub const BYTES: usize = WORDS * size_of::<AtomicU64>();

    pub fn of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let filter = Self((0..WORDS).map(|_| AtomicU64::new(0)).collect());
        keys.for_each(|key| filter.add(key));
        filter
    }

    pub fn add(&self, key: &[u8]) {
        let (word, bits) = self.place_of(key);
        word.fetch_or(bits, Relaxed);
    }

    pub fn may_contain(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place_of(key);
        word.load(Relaxed) & bits == bits
    }

    /// Reads the words of these keys together, where adding them would wait for each in turn.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        black_box(keys.fold(0, |all, key| all | self.place_of(key).0.load(Relaxed)));
    }

    #[inline]
    fn place_of(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64(key);
        let bits = (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        (&self.0[(hash >> 32) as usize % WORDS], bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_key_that_was_added_and_few_others() {
        let keys = Vec::from_iter((0..600_000u32).map(u32::to_be_bytes));
        let (added, others) = keys.split_at(500_000);
        let filter = KeyFilter::of(added.iter().map(|key| &key[..]));
        assert!(added.iter().all(|key| filter.may_contain(key)));
        assert!(others.iter().filter(|key| filter.may_contain(*key)).count() < others.len() / 100);
    }
}
