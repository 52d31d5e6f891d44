//! Rules out most of the keys that a large tree or a stored table lacks, with one read of memory.
//!
//! A fresh idempotency key, or a new buyer's row, is looked for and not found. In a tree that has
//! outgrown the processor's caches, that search waits for memory at each level.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roost_types::prefetch::prefetch;

const BITS_SET_PER_KEY: u64 = 5;

/// A Bloom filter of keys' hashes, with all of a key's bits in one word. Clones share it: a key that one of
/// them adds only costs the others a search in vain. Whatever passes it to another thread orders the bits too.
#[derive(Clone)]
pub struct KeyFilter<Words = Arc<[AtomicU64]>>(Words);

impl KeyFilter {
    pub fn of(bytes: usize, hashes: impl Iterator<Item = u64>) -> Self {
        let words = bytes.div_ceil(size_of::<AtomicU64>()).max(1);
        let filter = Self((0..words).map(|_| AtomicU64::new(0)).collect());
        hashes.for_each(|hash| _ = filter.add(hash));
        filter
    }
}

impl<Words: Deref<Target = [AtomicU64]>> KeyFilter<Words> {
    /// There must be a word at least.
    pub fn empty_in(zeros: Words) -> Self {
        Self(zeros)
    }

    /// Returns whether the key is surely new. Only one thread at a time may add.
    #[inline]
    pub fn add(&self, hash: u64) -> bool {
        let (word, bits) = (self.word_of(hash), bits_of(hash));
        let before = word.load(Relaxed);
        word.store(before | bits, Relaxed);
        !before & bits != 0
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        !self.word_of(hash).load(Relaxed) & bits_of(hash) == 0
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.word_of(hash), 1);
    }

    #[inline]
    fn word_of(&self, hash: u64) -> &AtomicU64 {
        &self.0[((u128::from(hash) * self.0.len() as u128) >> u64::BITS) as usize]
    }
}

#[inline]
fn bits_of(hash: u64) -> u64 {
    (0..BITS_SET_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_has_every_key_that_was_added_and_few_others() {
        let hashes = Vec::from_iter((0..600_000u32).map(|key| xxh3_64(&key.to_be_bytes())));
        let (added, others) = hashes.split_at(500_000);
        let filter = KeyFilter::of(1 << 20, added.iter().copied());
        assert!(added.iter().all(|&hash| filter.may_contain(hash)));
        assert!(others.iter().filter(|&&it| filter.may_contain(it)).count() < others.len() / 100);
    }
}
