//! The rows that a run's calls have written so far, laid over those from before it.

use std::ops::{Range, RangeBounds};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use hashbrown::HashTable;
use parking_lot::Mutex;
use roost_api::runtime::{Direction, KeyRange, RowChanges, Rows};
use roost_types::bugs::Bug;
use xxhash_rust::xxh3::xxh3_64;

/// A scan looks at each of them.
const MAX_ROWS: usize = 256;
const MAX_BYTES: usize = 64 << 10;

/// A guess, to spare most runs any growing.
const USUAL_BYTES_PER_CALL: usize = 96;

pub struct SharedRunRows {
    /// The [`mark_of`] each key, so that reads of fields which the run has not written mostly take no lock.
    /// Whatever passes the run to another thread orders these too.
    marks: AtomicU64,
    pub rows: Mutex<RunRows>,
}

impl SharedRunRows {
    pub fn for_calls(calls: usize) -> Self {
        Self { marks: AtomicU64::new(0), rows: Mutex::new(RunRows::for_calls(calls)) }
    }

    /// Returns false if they do not fit. It may then have some of them, and no call may read it.
    #[must_use]
    pub fn add(&self, changes: &RowChanges) -> bool {
        let mut rows = self.rows.lock();
        let marks =
            changes.iter().fold(self.marks.load(Relaxed), |all, (key, _)| all | mark_of(key));
        self.marks.store(marks, Relaxed);
        rows.add(changes)
    }

    /// `None` if the answer lies beneath.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        (self.marks.load(Relaxed) & mark_of(key) != 0).then(|| self.rows.lock().get(key))?
    }
}

/// A key begins with its field's name.
#[inline]
fn mark_of(key: &[u8]) -> u64 {
    1 << ((key.len() + usize::from(key.first().copied().unwrap_or(0))) % 64)
}

pub struct RunRows {
    rows: HashTable<RunRow>,
    /// Keys and values, with those that have been replaced.
    bytes: Vec<u8>,
}

struct RunRow {
    hash: u64,
    key: Range<usize>,
    /// `None` if the row is removed.
    value: Option<Range<usize>>,
}

impl RunRows {
    fn for_calls(calls: usize) -> Self {
        let bytes = Vec::with_capacity(calls * USUAL_BYTES_PER_CALL);
        Self { rows: HashTable::with_capacity(calls + calls / 2), bytes }
    }

    fn add(&mut self, changes: &RowChanges) -> bool {
        let Self { rows, bytes } = self;
        changes.iter().all(|(key, value)| {
            let size = key.len() + value.map_or(0, |it| it.len());
            if rows.len() >= MAX_ROWS || bytes.len() + size > MAX_BYTES {
                return false;
            }
            let hash = xxh3_64(key);
            let entry = rows.entry(hash, |row| row.is_of(hash, key, bytes), |row| row.hash);
            let row =
                entry.or_insert_with(|| RunRow { hash, key: append(bytes, key), value: None });
            row.into_mut().value = value.map(|value| append(bytes, &value));
            true
        })
    }

    #[inline]
    fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        Some(self.find(key)?.value.clone().map(|value| self.copy(value)))
    }

    /// As [`Rows::scan`].
    pub fn scan(
        &self,
        beneath: &impl Rows,
        range: KeyRange<'_>,
        direction: Direction,
        limit: usize,
    ) -> Vec<(Bytes, Bytes)> {
        let is_within =
            |row: &&RunRow| RangeBounds::<[u8]>::contains(&range, &self.bytes[row.key.clone()]);
        let own = Vec::from_iter(self.rows.iter().filter(is_within));
        if own.is_empty() || Bug::ScanMissesRun.is_planted() {
            return beneath.scan(range, direction, limit);
        }
        // Rows may be large, so more than `limit` are fetched only if some turn out to be hidden.
        let mut wanted = limit;
        let mut rows = loop {
            let mut rows = beneath.scan(range, direction, wanted);
            let are_all = rows.len() < wanted;
            rows.retain(|(key, _)| self.find(key).is_none());
            if are_all || rows.len() >= limit {
                break rows;
            }
            wanted = wanted.saturating_mul(2).min(limit.saturating_add(own.len()));
        };
        let set = |row: &RunRow| Some((self.copy(row.key.clone()), self.copy(row.value.clone()?)));
        rows.extend(own.into_iter().filter_map(set));
        rows.sort_unstable_by(|(one, _), (other, _)| match direction {
            Direction::Ascending => one.cmp(other),
            Direction::Descending => other.cmp(one),
        });
        rows.truncate(limit);
        rows
    }

    #[inline]
    fn find(&self, key: &[u8]) -> Option<&RunRow> {
        let hash = xxh3_64(key);
        self.rows.find(hash, |row| row.is_of(hash, key, &self.bytes))
    }

    #[inline]
    fn copy(&self, part: Range<usize>) -> Bytes {
        Bytes::copy_from_slice(&self.bytes[part])
    }
}

impl RunRow {
    #[inline]
    fn is_of(&self, hash: u64, key: &[u8], bytes: &[u8]) -> bool {
        self.hash == hash && bytes[self.key.clone()] == *key
    }
}

#[inline]
fn append(bytes: &mut Vec<u8>, part: &[u8]) -> Range<usize> {
    bytes.extend_from_slice(part);
    bytes.len() - part.len()..bytes.len()
}
