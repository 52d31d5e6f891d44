//! The index of a node's keys: the start that they share, and the next eight bytes of each as a number.
//!
//! A search compares these numbers, which fill a few cache lines, and reads a key only on a tie. Keys are
//! taken as padded with zeros, so heads never disagree with the order of the keys.

use std::cell::{Cell, OnceCell};
use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64;

const WORD_BYTES: usize = size_of::<u64>();

pub(super) const MAX_HEADS: usize = 32;
const GROUP_HEADS: usize = 8;

/// Keys that share more than this have equal heads, which only makes their search slower.
const SHARED_WORDS: usize = 4;

/// A key that is ready to be looked for in any number of nodes.
pub struct SoughtKey<'a> {
    pub key: &'a [u8],
    start: OnceCell<KeyStart>,
    /// Zero until it is asked for.
    hash: Cell<u64>,
}

impl<'a> SoughtKey<'a> {
    #[inline]
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, start: OnceCell::new(), hash: Cell::new(0) }
    }

    /// For filters, which only large trees have.
    #[inline]
    pub fn hash(&self) -> u64 {
        if self.hash.get() == 0 {
            self.hash.set(xxh3_64(self.key));
        }
        self.hash.get()
    }

    /// Most keys of a hot object are found, or ruled out, by their hashes alone.
    #[inline]
    fn start(&self) -> &KeyStart {
        self.start.get().unwrap_or_else(|| {
            _ = self.start.set(KeyStart::of(self.key));
            self.start.get().expect("it has just been set")
        })
    }
}

/// A key's first bytes, as big-endian words.
#[derive(Clone, Copy, Default)]
struct KeyStart([u64; SHARED_WORDS + 1]);

impl KeyStart {
    #[inline]
    fn of(key: &[u8]) -> Self {
        Self(std::array::from_fn(|nth| word_of(key, nth * WORD_BYTES)))
    }

    /// The eight bytes from `at` on.
    #[inline]
    fn word(&self, at: usize) -> u64 {
        let word = |nth: usize| self.0[nth.min(SHARED_WORDS)];
        let both = u128::from(word(at / WORD_BYTES)) << 64 | u128::from(word(at / WORD_BYTES + 1));
        (both << (8 * (at % WORD_BYTES)) >> 64) as u64
    }

    /// How many bytes come before the first that differs.
    #[inline]
    fn shared_with(&self, other: &Self) -> usize {
        for nth in 0..SHARED_WORDS {
            let difference = self.0[nth] ^ other.0[nth];
            if difference != 0 {
                return nth * WORD_BYTES + difference.leading_zeros() as usize / 8;
            }
        }
        SHARED_WORDS * WORD_BYTES
    }
}

/// The eight bytes from `at` on. Copying a short rest into a padded buffer would stall the read of it.
#[inline]
fn word_of(key: &[u8], at: usize) -> u64 {
    let from = at.min(key.len().saturating_sub(WORD_BYTES));
    let word = match key[from..].first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => key.iter().rev().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
    };
    word.unbounded_shl(8 * (at - from) as u32)
}

#[derive(Clone)]
#[repr(C)]
pub(super) struct Heads {
    /// Every key begins with the first `shared` bytes of this.
    sample: KeyStart,
    shared: usize,
    len: usize,
    /// In the order of the keys. Those past `len` are the highest number, so a search need not stop there.
    heads: [u64; MAX_HEADS],
}

impl Default for Heads {
    fn default() -> Self {
        Self { sample: KeyStart::default(), shared: 0, len: 0, heads: [u64::MAX; _] }
    }
}

impl Heads {
    /// The keys must rise.
    pub fn of<'a>(keys: impl DoubleEndedIterator<Item = &'a [u8]> + Clone) -> Self {
        let [sample, last] = [keys.clone().next(), keys.clone().next_back()]
            .map(|key| KeyStart::of(key.unwrap_or_default()));
        let mut all = Self { sample, shared: sample.shared_with(&last), ..Self::default() };
        for key in keys {
            all.heads[all.len] = word_of(key, all.shared);
            all.len += 1;
        }
        all
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Where the key is, or else where it would go.
    #[inline(always)]
    pub fn search<'a>(
        &self,
        sought: &SoughtKey<'_>,
        key_at: impl Fn(usize) -> &'a [u8],
    ) -> Result<usize, usize> {
        let shared = sought.start().shared_with(&self.sample);
        if shared < self.shared {
            let is_lower = sought.start().word(shared) < self.sample.word(shared);
            return Err(if is_lower { 0 } else { self.len });
        }
        // Two rounds of comparisons that do not wait for each other are quicker than five halvings.
        let head = sought.start().word(self.shared);
        let (groups, _) = self.heads.as_chunks::<GROUP_HEADS>();
        let is_below = |own: &u64| usize::from(*own < head);
        let passed = groups[..groups.len() - 1].iter().map(|[.., last]| is_below(last));
        let group: usize = passed.sum();
        let mut low = group * GROUP_HEADS + groups[group].iter().map(is_below).sum::<usize>();
        let mut high = low;
        while self.heads.get(high) == Some(&head) && high < self.len {
            high += 1;
        }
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
        if self.len == 0 {
            (self.sample, self.shared) = (*new.start(), SHARED_WORDS * WORD_BYTES);
        }
        let shared = new.start().shared_with(&self.sample);
        if shared < self.shared {
            self.share_only(shared);
        }
        self.heads.copy_within(at..self.len, at + 1);
        self.heads[at] = new.start().word(self.shared);
        self.len += 1;
    }

    /// The bytes that are no longer shared move into the front of each head.
    fn share_only(&mut self, shared: usize) {
        let bits = 8 * (std::mem::replace(&mut self.shared, shared) - shared) as u32;
        let front = self.sample.word(shared) & !u64::MAX.unbounded_shr(bits);
        self.heads[..self.len].iter_mut().for_each(|head| *head = front | head.unbounded_shr(bits));
    }

    #[inline]
    pub fn copy(&mut self, from: usize, to: usize) {
        self.heads[to] = self.heads[from];
    }

    pub fn truncate(&mut self, len: usize) {
        self.heads[len..].fill(u64::MAX);
        self.len = len;
    }
}
