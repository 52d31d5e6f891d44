//! A hot object's newest staged rows, in a hash table.
//!
//! Most are only looked up by their keys in the few milliseconds until they commit. So they are sorted once,
//! an entry's at a time as it is sealed, or all together if a scan comes first.

use std::sync::OnceLock;

use bytes::Bytes;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::cow_map::{CowMap, NewRow, SoughtKey};

/// These bound the work of a scan, and of a write under a view that is still held. A rush stages so
/// many rows in 50 ms, so one slow commit does not make its calls dearer just when they queue.
const MAX_ROWS: usize = 16 << 10;
const MAX_ROW_BYTES: usize = 192;

#[derive(Clone, Default)]
pub(super) struct UnsortedRows {
    /// In the order of writing, and so of their entries.
    rows: Vec<UnsortedRow>,
    bytes: Vec<u8>,
    /// The position in `rows` of each that has not been replaced.
    index: HashTable<u32>,
    /// The sorted rows beneath with all of these in them, once a scan has asked for that.
    pub scanned: OnceLock<CowMap>,
}

#[derive(Clone, Copy)]
struct UnsortedRow {
    hash: u64,
    mark: u32,
    /// Where the key begins. The value follows it.
    at: u32,
    key_length: u8,
    value_length: Option<u8>,
    is_replaced: bool,
}

impl UnsortedRow {
    #[inline]
    fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.at as usize..self.value_at()]
    }

    #[inline]
    fn value(self, bytes: &[u8]) -> Option<&[u8]> {
        Some(&bytes[self.value_at()..][..self.value_length?.into()])
    }

    #[inline]
    fn value_at(self) -> usize {
        self.at as usize + usize::from(self.key_length)
    }

    #[inline]
    fn is_of(self, key: &SoughtKey<'_>, bytes: &[u8]) -> bool {
        self.hash == key.hash() && self.key(bytes) == key.key
    }
}

impl UnsortedRows {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether [`Self::set`] may be given a row of this size.
    #[inline]
    pub fn takes(&self, bytes: usize) -> bool {
        bytes <= MAX_ROW_BYTES && self.len() < MAX_ROWS && self.scanned.get().is_none()
    }

    pub fn set(&mut self, key: &SoughtKey<'_>, value: Option<&[u8]>, mark: u32) {
        let Self { rows, bytes, index, .. } = self;
        let (hash, value_length) = (key.hash(), value.map(|value| value.len() as u8));
        let is_same = |&nth: &u32| rows[nth as usize].is_of(key, bytes);
        let entry = index.entry(hash, is_same, |&nth| rows[nth as usize].hash);
        if let Entry::Occupied(entry) = &entry {
            let old = &mut rows[*entry.get() as usize];
            if (old.mark, old.value_length) == (mark, value_length) {
                let value = value.unwrap_or_default();
                return bytes[old.value_at()..][..value.len()].copy_from_slice(value);
            }
            old.is_replaced = true;
        }
        entry.insert(rows.len() as u32);
        let (at, key_length) = (bytes.len() as u32, key.key.len() as u8);
        rows.push(UnsortedRow { hash, mark, at, key_length, value_length, is_replaced: false });
        bytes.extend_from_slice(key.key);
        bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// `None` if there is no such row.
    #[inline]
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<Option<Bytes>> {
        let is_same = |&nth: &u32| self.rows[nth as usize].is_of(key, &self.bytes);
        let row = self.rows[*self.index.find(key.hash(), is_same)? as usize];
        Some(row.value(&self.bytes).map(Bytes::copy_from_slice))
    }

    /// The rows of the last entry, which has this mark, in the order of their keys.
    pub fn last_entry(&self, mark: u32) -> Vec<(&[u8], Option<&[u8]>)> {
        let marked = self.rows.iter().rev().take_while(|row| row.mark == mark).count();
        let live = self.rows[self.len() - marked..].iter().filter(|row| !row.is_replaced);
        let mut rows = Vec::with_capacity(marked);
        rows.extend(live.map(|row| (row.key(&self.bytes), row.value(&self.bytes))));
        rows.sort_unstable_by_key(|&(key, _)| key);
        rows
    }

    /// Forgets the oldest rows, up to the first whose mark `is_later`.
    pub fn retire(&mut self, is_later: impl Fn(u32) -> bool) {
        let Self { rows, bytes, index, .. } = self;
        rows.drain(..rows.partition_point(|row| !is_later(row.mark)));
        let freed = rows.first().map_or(bytes.len() as u32, |row| row.at);
        bytes.drain(..freed as usize);
        rows.iter_mut().for_each(|row| row.at -= freed);
        index.clear();
        for (row, nth) in rows.iter().zip(0..).filter(|(row, _)| !row.is_replaced) {
            index.insert_unique(row.hash, nth, |&nth| rows[nth as usize].hash);
        }
    }

    pub fn sorted_into(&self, mut beneath: CowMap) -> CowMap {
        for row in self.rows.iter().filter(|row| !row.is_replaced) {
            let (key, value) = (&SoughtKey::new(row.key(&self.bytes)), row.value(&self.bytes));
            beneath.set(NewRow { key, value, mark: row.mark, share: &mut Bytes::copy_from_slice });
        }
        beneath
    }
}
