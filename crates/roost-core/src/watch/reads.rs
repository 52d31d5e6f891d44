//! What one run of a method has read, which is all that its answer depends on.
//!
//! A read-only method sees neither the time, nor the version, nor its caller. So it gives the same
//! answer for as long as its build, the object's schema and these rows stay the same.
//!
//! A TypeScript method also says which members of a row it has used. The others may then change.

use std::ops::{Bound, Range};
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange, Rows};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A run that makes more reads counts as having read from its least key to its greatest. That bounds
/// what a watch keeps.
const MAX_READS: usize = 256;

/// One end of a half-open span of keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyEdge {
    At(Bytes),
    End,
}

impl KeyEdge {
    fn before(key: &[u8]) -> Self {
        Self::At(Bytes::copy_from_slice(key))
    }

    /// No key lies between a key and that key with a zero appended.
    fn after(key: &[u8]) -> Self {
        Self::At([key, &[0]].concat().into())
    }

    pub fn around(key: &[u8]) -> Range<Self> {
        Self::before(key)..Self::after(key)
    }
}

/// Rows that were absent count too.
#[derive(Default, PartialEq)]
pub struct ReadSet {
    /// Hashes of keys, and of [members](hash_of_member). Two that share one cost only a needless run.
    pub keys: Vec<u64>,
    pub spans: Vec<Range<KeyEdge>>,
}

impl ReadSet {
    pub fn everything() -> Self {
        Self { keys: Vec::new(), spans: vec![KeyEdge::before(&[])..KeyEdge::End] }
    }
}

pub fn hash_of(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// With no member, it stands for any part of that row.
pub fn hash_of_member(key_hash: u64, member: Option<&str>) -> u64 {
    member.map_or(!key_hash, |member| xxh3_64_with_seed(member.as_bytes(), key_hash))
}

/// Rows that note what is read of them.
pub struct RecordingRows {
    rows: Arc<dyn Rows>,
    record: Mutex<ReadRecord>,
}

#[derive(Default)]
struct ReadRecord {
    reads: ReadSet,
    count: usize,
    /// From the least key that was read to the greatest.
    hull: Option<Range<KeyEdge>>,
}

impl ReadRecord {
    /// Returns whether there is room to keep the read itself.
    fn count(&mut self, span: &Range<KeyEdge>) -> bool {
        let hull = self.hull.get_or_insert_with(|| span.clone());
        if span.start < hull.start {
            hull.start = span.start.clone();
        }
        if span.end > hull.end {
            hull.end = span.end.clone();
        }
        self.count += 1;
        self.count <= MAX_READS
    }
}

impl RecordingRows {
    pub fn new(rows: Arc<dyn Rows>) -> Self {
        Self { rows, record: Mutex::default() }
    }

    pub fn take_reads(&self) -> ReadSet {
        let ReadRecord { mut reads, count, hull } = self.with_record(std::mem::take);
        if count > MAX_READS {
            return ReadSet { keys: Vec::new(), spans: hull.into_iter().collect() };
        }
        reads.keys.sort_unstable();
        reads.keys.dedup();
        reads.keys.shrink_to_fit();
        reads.spans.shrink_to_fit();
        reads
    }

    fn with_record<T>(&self, work: impl FnOnce(&mut ReadRecord) -> T) -> T {
        work(&mut self.record.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Rows for RecordingRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.with_record(|record| {
            if record.count(&KeyEdge::around(key)) {
                record.reads.keys.push(hash_of(key));
            }
        });
        self.rows.get(key)
    }

    fn notes_members(&self) -> bool {
        true
    }

    fn note_members_used(&self, key: &[u8], members: &[&str]) {
        let hash = hash_of(key);
        self.with_record(|ReadRecord { reads: ReadSet { keys, .. }, .. }| {
            // Another `get` of the same row stays on record.
            if let Some(whole) = keys.iter().position(|&it| it == hash) {
                keys[whole] = hash_of_member(hash, None);
                keys.extend(members.iter().map(|&member| hash_of_member(hash, Some(member))));
            }
        });
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.rows.scan(range, direction, limit);
        let mut start = match range.0 {
            Bound::Included(key) => KeyEdge::before(key),
            Bound::Excluded(key) => KeyEdge::after(key),
            Bound::Unbounded => KeyEdge::before(&[]),
        };
        let mut end = match range.1 {
            Bound::Included(key) => KeyEdge::after(key),
            Bound::Excluded(key) => KeyEdge::before(key),
            Bound::Unbounded => KeyEdge::End,
        };
        // A scan that reached its limit has seen nothing beyond its last row.
        match (rows.last().filter(|_| rows.len() == limit), direction) {
            (Some((last, _)), Direction::Ascending) => end = KeyEdge::after(last),
            (Some((last, _)), Direction::Descending) => start = KeyEdge::before(last),
            (None, _) => {}
        }
        let span = start..end;
        self.with_record(|record| {
            if !span.is_empty() && record.count(&span) {
                record.reads.spans.push(span);
            }
        });
        rows
    }
}
