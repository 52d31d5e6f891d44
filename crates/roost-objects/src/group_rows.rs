//! What a group's calls have written so far, laid over the rows that its turn began with.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use roost_sdk::runtime::{ChangedRows, Direction, KeyRange, Rows};
use xxhash_rust::xxh3::xxh3_64;

/// Each scan looks at them all.
const MAX_ROWS: usize = 256;
/// Calls that write more gain too little from a group to pay for the copy.
const MAX_BYTES: usize = 32 << 10;

const USUAL_ROWS_OF_CALL: usize = 2;
const USUAL_ROW_BYTES: usize = 48;

pub(super) struct GroupRows {
    beneath: Arc<dyn Rows>,
    written: HashTable<GroupRow>,
    bytes: Vec<u8>,
}

struct GroupRow {
    hash: u64,
    key: Range<usize>,
    /// `None` hides the row beneath.
    value: Option<Range<usize>>,
}

impl GroupRows {
    pub fn over(beneath: Arc<dyn Rows>, calls: usize) -> Self {
        let rows = (calls + 1) * USUAL_ROWS_OF_CALL;
        let bytes = Vec::with_capacity(rows * USUAL_ROW_BYTES);
        Self { beneath, written: HashTable::with_capacity(rows), bytes }
    }

    /// Returns false if they did not all fit. It must not be read after that.
    pub fn add(&mut self, rows: &ChangedRows) -> bool {
        rows.iter().all(|(key, value)| self.add_row(key, value.as_deref()))
    }

    fn add_row(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        let Self { written, bytes, .. } = self;
        let size = key.len() + value.map_or(0, <[u8]>::len);
        if written.len() >= MAX_ROWS || bytes.len() + size > MAX_BYTES {
            return false;
        }
        let mut copy = |part: &[u8]| {
            bytes.extend_from_slice(part);
            bytes.len() - part.len()..bytes.len()
        };
        let hash = xxh3_64(key);
        let row = GroupRow { hash, key: copy(key), value: value.map(copy) };
        written.entry(hash, |it| it.is_of(hash, key, bytes), |it| it.hash).insert(row);
        true
    }

    fn copy(&self, range: &Range<usize>) -> Bytes {
        Bytes::copy_from_slice(&self.bytes[range.clone()])
    }
}

impl GroupRow {
    fn is_of(&self, hash: u64, key: &[u8], bytes: &[u8]) -> bool {
        self.hash == hash && bytes[self.key.clone()] == *key
    }
}

impl Rows for GroupRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let hash = xxh3_64(key);
        match self.written.find(hash, |it| it.is_of(hash, key, &self.bytes)) {
            Some(row) => row.value.as_ref().map(|value| self.copy(value)),
            None => self.beneath.get(key),
        }
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let is_within =
            |row: &&GroupRow| RangeBounds::<[u8]>::contains(&range, &self.bytes[row.key.clone()]);
        let written = Vec::from_iter(self.written.iter().filter(is_within));
        let removed = written.iter().filter(|row| row.value.is_none()).count();
        let stored = self.beneath.scan(range, direction, limit.saturating_add(removed));
        if written.is_empty() {
            return stored;
        }
        let mut rows = BTreeMap::from_iter(stored);
        for GroupRow { key, value, .. } in written {
            match value {
                Some(value) => rows.insert(self.copy(key), self.copy(value)),
                None => rows.remove(&self.bytes[key.clone()]),
            };
        }
        rows.scan((Bound::Unbounded, Bound::Unbounded), direction, limit)
    }

    fn tenant(&self) -> &str {
        self.beneath.tenant()
    }

    fn nonce(&self) -> u64 {
        self.beneath.nonce()
    }

    fn lives(&self) -> Vec<u64> {
        self.beneath.lives()
    }

    fn restored_from(&self) -> Option<u64> {
        self.beneath.restored_from()
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    #[test]
    fn it_reads_as_the_rows_would_with_its_writes_applied() {
        let mut random = Rng::with_seed(1);
        let byte = |random: &mut Rng| Bytes::from(vec![random.u8(..40)]);
        for _ in 0..200 {
            let mut model =
                BTreeMap::from_iter((0..30).map(|_| (byte(&mut random), byte(&mut random))));
            let mut rows = GroupRows::over(Arc::new(model.clone()), 1);
            for _ in 0..30 {
                let (key, value) = (byte(&mut random), random.bool().then(|| byte(&mut random)));
                assert!(rows.add_row(&key, value.as_deref()));
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
                let (start, end, limit) = (byte(&mut random), [random.u8(40..)], random.usize(..9));
                assert_eq!(rows.get(&start), model.get(&start).cloned());
                let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
                for way in [Direction::Ascending, Direction::Descending] {
                    assert_eq!(rows.scan(range, way, limit), model.scan(range, way, limit));
                }
            }
        }
    }
}
