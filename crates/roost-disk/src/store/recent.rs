//! Remembers what the latest reads of one checkpoint's rows found.
//!
//! Those never change, so nothing here goes stale. Threads that find an answer share only a read lock.

use std::ops::Bound;

use bytes::Bytes;
use foldhash::fast::RandomState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use roost_core::storage::{ShortKey, join};
use roost_sdk::runtime::{Direction, KeyRange};

/// For each kind of read.
const CAPACITY_BYTES: usize = 4 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 120;
/// A larger answer costs little more to read than to copy.
const MAX_ENTRY_BYTES: usize = 8 << 10;
/// Of the caches' locks.
const PARTS: usize = 16;

type Row = (Bytes, Bytes);

/// Merges change no row, so the views of one checkpoint share this.
pub(super) struct Recent {
    gets: Answers<Option<Bytes>>,
    scans: Answers<Scanned>,
}

#[derive(Clone)]
enum Scanned {
    Rows(Vec<Row>),
    /// Kept under the end of a range: there is no row from this key up to that. So reading the newest
    /// items of a list, which begins somewhere else each time, does not seek in vain again and again.
    EmptyFrom(Bytes),
}

impl Default for Recent {
    fn default() -> Self {
        Self { gets: Answers::new(), scans: Answers::new() }
    }
}

impl Recent {
    pub fn get(&self, key: &[u8], read: impl FnOnce() -> Option<Bytes>) -> Option<Bytes> {
        self.gets.find(key).unwrap_or_else(|| {
            let value = read();
            self.gets.keep(key, value.as_ref().map_or(0, Bytes::len), || value.clone());
            value
        })
    }

    /// Only a range that includes its start and excludes its end is remembered. Views ask for few others.
    pub fn scan(
        &self,
        range: KeyRange<'_>,
        direction: Direction,
        limit: usize,
        read: impl FnOnce() -> Vec<Row>,
    ) -> Vec<Row> {
        let (Bound::Included(start), Bound::Excluded(end), 1..) = (range.0, range.1, limit) else {
            return read();
        };
        let of_end = join(&[b"e", end]);
        if matches!(self.scans.find(&of_end), Some(Scanned::EmptyFrom(from)) if *from <= *start) {
            return Vec::new();
        }
        let question = question_of(start, end, direction, limit);
        if let Some(Scanned::Rows(rows)) = self.scans.find(&question) {
            return rows;
        }
        let rows = read();
        if rows.is_empty() {
            let empty_from = || Scanned::EmptyFrom(Bytes::copy_from_slice(start));
            self.scans.keep(&of_end, start.len(), empty_from);
        } else {
            let bytes =
                rows.iter().map(|(key, value)| key.len() + value.len() + ENTRY_OVERHEAD_BYTES);
            self.scans.keep(&question, bytes.sum(), || Scanned::Rows(rows.clone()));
        }
        rows
    }
}

fn question_of(start: &[u8], end: &[u8], direction: Direction, limit: usize) -> ShortKey {
    let kind = if direction == Direction::Ascending { b"a" } else { b"d" };
    join(&[kind, &limit.to_le_bytes(), &start.len().to_le_bytes(), start, end])
}

/// Each with its size in bytes.
struct Answers<A>(Cache<Box<[u8]>, (A, usize), BySize, RandomState>);

impl<A: Clone> Answers<A> {
    fn new() -> Self {
        let options = OptionsBuilder::new()
            .shards(PARTS)
            .weight_capacity(CAPACITY_BYTES as u64)
            .estimated_items_capacity(CAPACITY_BYTES / (2 * ENTRY_OVERHEAD_BYTES))
            .build()
            .expect("the options are valid");
        Self(Cache::with_options(
            options,
            BySize,
            RandomState::default(),
            DefaultLifecycle::default(),
        ))
    }

    fn find(&self, question: &[u8]) -> Option<A> {
        self.0.get(question).map(|(answer, _)| answer)
    }

    fn keep(&self, question: &[u8], answer_bytes: usize, answer: impl FnOnce() -> A) {
        let bytes = question.len() + answer_bytes + ENTRY_OVERHEAD_BYTES;
        if bytes <= MAX_ENTRY_BYTES {
            self.0.insert(question.into(), (answer(), bytes));
        }
    }
}

#[derive(Clone)]
struct BySize;

impl<K, A> Weighter<K, (A, usize)> for BySize {
    fn weight(&self, _: &K, (_, bytes): &(A, usize)) -> u64 {
        *bytes as u64
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use roost_core::storage::MemoryStore;
    use roost_sdk::runtime::Rows;

    use super::*;

    fn store_of(keys: impl Iterator<Item = u8>) -> MemoryStore {
        MemoryStore(keys.map(|key| (Bytes::from(vec![key]), Bytes::from(vec![key; 3]))).collect())
    }

    #[test]
    fn whatever_it_has_been_asked_before_it_answers_as_the_store_does() {
        let mut random = fastrand::Rng::with_seed(1);
        let (store, recent) = (store_of([3, 4, 9, 10, 11].into_iter()), Recent::default());
        for _ in 0..20_000 {
            let [start, end] = [(); 2].map(|()| vec![random.u8(..14); random.usize(..3)]);
            let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let direction = [Direction::Ascending, Direction::Descending][random.usize(..2)];
            let limit = random.usize(..3);
            let read = || store.scan(range, direction, limit);
            assert_eq!(recent.scan(range, direction, limit, read), read());
            assert_eq!(recent.get(&start, || store.get(&start)), store.get(&start));
        }
    }

    #[test]
    fn the_tail_of_a_list_that_has_grown_past_the_store_is_sought_once() {
        let (store, recent, seeks) = (store_of(0..10), Recent::default(), Cell::new(0));
        for start in 10..200 {
            let range = (Bound::Included(&[start][..]), Bound::Excluded(&[255][..]));
            recent.scan(range, Direction::Ascending, 4, || {
                seeks.set(seeks.get() + 1);
                store.scan(range, Direction::Ascending, 4)
            });
        }
        assert_eq!(seeks.get(), 1);
    }
}
