//! The index of a node's keys: the start that they share, and the next eight bytes of each as a number.
//!
//! A search compares these numbers, which fill a few cache lines, and reads a key only on a tie. Keys are
//! taken as padded with zeros, so heads never disagree with the order of the keys.

use std::cell::OnceCell;
use std::cmp::Ordering;

use arrayvec::ArrayVec;
use xxhash_rust::xxh3::xxh3_64;

const WORD_BYTES: usize = size_of::<u64>();

/// Keys that share more than this have equal heads, which only makes their search slower.
const MAX_SHARED_BYTES: usize = 4 * WORD_BYTES;

/// A key that is ready to be looked for in any number of nodes.
pub struct SoughtKey<'a> {
    pub key: &'a [u8],
    start: KeyStart,
    hash: OnceCell<u64>,
}

impl<'a> SoughtKey<'a> {
    #[inline]
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, start: KeyStart::of(key), hash: OnceCell::new() }
    }

    /// For filters, which only large trees have.
    #[inline]
    pub fn hash(&self) -> u64 {
        *self.hash.get_or_init(|| xxh3_64(self.key))
    }
}

#[derive(Clone, Copy)]
struct KeyStart([u8; MAX_SHARED_BYTES + WORD_BYTES]);

impl KeyStart {
    #[inline]
    fn of(key: &[u8]) -> Self {
        let mut start = Self([0; _]);
        let length = key.len().min(start.0.len());
        start.0[..length].copy_from_slice(&key[..length]);
        start
    }

    #[inline]
    fn word(&self, at: usize) -> u64 {
        self.0[at.min(MAX_SHARED_BYTES)..].first_chunk().copied().map_or(0, u64::from_be_bytes)
    }

    /// How many bytes come before the first that differs.
    #[inline]
    fn shared_with(&self, other: &Self) -> usize {
        for at in [0, WORD_BYTES, 2 * WORD_BYTES, 3 * WORD_BYTES] {
            let difference = self.word(at) ^ other.word(at);
            if difference != 0 {
                return at + difference.leading_zeros() as usize / 8;
            }
        }
        MAX_SHARED_BYTES
    }
}

#[derive(Clone)]
#[repr(C)]
pub(super) struct Heads<const N: usize> {
    /// Every key begins with the first `shared` bytes of this.
    sample: KeyStart,
    shared: usize,
    /// In the order of the keys.
    heads: ArrayVec<u64, N>,
}

impl<const N: usize> Default for Heads<N> {
    fn default() -> Self {
        Self { sample: KeyStart([0; _]), shared: 0, heads: ArrayVec::new() }
    }
}

impl<const N: usize> Heads<N> {
    /// The keys must rise.
    pub fn of<'a>(keys: impl DoubleEndedIterator<Item = &'a [u8]> + Clone) -> Self {
        let [sample, last] = [keys.clone().next(), keys.clone().next_back()]
            .map(|key| KeyStart::of(key.unwrap_or_default()));
        let shared = sample.shared_with(&last);
        Self { sample, shared, heads: keys.map(|key| KeyStart::of(key).word(shared)).collect() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.heads.len()
    }

    /// Where the key is, or else where it would go.
    #[inline]
    pub fn search<'a>(
        &self,
        sought: &SoughtKey<'_>,
        key_at: impl Fn(usize) -> &'a [u8],
    ) -> Result<usize, usize> {
        let shared = sought.start.shared_with(&self.sample);
        if shared < self.shared {
            let is_lower = sought.start.word(shared) < self.sample.word(shared);
            return Err(if is_lower { 0 } else { self.heads.len() });
        }
        let head = sought.start.word(self.shared);
        let mut low = self.heads.partition_point(|&own| own < head);
        let mut high = low + self.heads[low..].iter().take_while(|&&own| own == head).count();
        while low < high {
            let middle = low.midpoint(high);
            match key_at(middle).cmp(sought.key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    #[inline]
    pub fn insert(&mut self, at: usize, new: &SoughtKey<'_>) {
        if self.heads.is_empty() {
            (self.sample, self.shared) = (new.start, MAX_SHARED_BYTES);
        }
        let shared = new.start.shared_with(&self.sample);
        if shared < self.shared {
            self.share_only(shared);
        }
        self.heads.insert(at, new.start.word(self.shared));
    }

    /// The bytes that are no longer shared move into the front of each head.
    fn share_only(&mut self, shared: usize) {
        let bits = 8 * (std::mem::replace(&mut self.shared, shared) - shared) as u32;
        let front = self.sample.word(shared) & !u64::MAX.unbounded_shr(bits);
        self.heads.iter_mut().for_each(|head| *head = front | head.unbounded_shr(bits));
    }

    #[inline]
    pub fn copy(&mut self, from: usize, to: usize) {
        self.heads[to] = self.heads[from];
    }

    pub fn truncate(&mut self, len: usize) {
        self.heads.truncate(len);
    }
}
