//! Remembers what the latest reads of one store view found.
//!
//! A view never changes, so nothing here goes stale. Each read has one slot and takes it from
//! whatever was there, so there is no bookkeeping and no burst of evictions.

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::codec;
use roost_sdk::runtime::{Direction, KeyRange, Rows};
use xxhash_rust::xxh3::xxh3_64;

/// For each of gets and scans.
const SLOTS: usize = 1 << 12;
/// With `SLOTS`, this bounds the memory.
const MAX_ENTRY_BYTES: usize = 1 << 10;

pub struct RecentReads<R> {
    store: R,
    gets: Slots<Option<Bytes>>,
    scans: Slots<Vec<(Bytes, Bytes)>>,
}

impl<R> RecentReads<R> {
    pub fn of(store: R) -> Self {
        Self { store, gets: Slots::default(), scans: Slots::default() }
    }
}

impl<R: Rows> Rows for RecentReads<R> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.gets.recall(key, || self.store.get(key), |value| value.as_ref().map_or(0, Bytes::len))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let question = codec::encode(&(range, direction == Direction::Ascending, limit));
        let size = |rows: &Vec<(Bytes, Bytes)>| {
            size_of_val(&rows[..])
                + rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
        };
        self.scans.recall(&question, || self.store.scan(range, direction, limit), size)
    }
}

#[derive(Default)]
struct Slots<A>(Mutex<Vec<Slot<A>>>);

#[derive(Default)]
struct Slot<A> {
    /// The hash of the last question that missed. Most are asked once, and are not worth keeping.
    missed: u64,
    kept: Option<Box<(Box<[u8]>, A)>>,
}

impl<A: Clone + Default> Slots<A> {
    fn recall(
        &self,
        question: &[u8],
        read: impl FnOnce() -> A,
        size: impl FnOnce(&A) -> usize,
    ) -> A {
        let hash = xxh3_64(question);
        let position = hash as usize % SLOTS;
        let is_repeat = {
            let mut slots = self.0.lock();
            slots.resize_with(SLOTS, Slot::default);
            match &mut slots[position] {
                Slot { kept: Some(kept), .. } if *kept.0 == *question => return kept.1.clone(),
                Slot { missed, .. } => std::mem::replace(missed, hash) == hash,
            }
        };
        let answer = read();
        if is_repeat && question.len() + size(&answer) <= MAX_ENTRY_BYTES {
            self.0.lock()[position].kept = Some(Box::new((question.into(), answer.clone())));
        }
        answer
    }
}
