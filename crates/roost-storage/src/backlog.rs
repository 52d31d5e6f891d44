//! Committed entries whose rows have yet to be written into a shard's layers.
//!
//! A node follows four shards for each that it leads, all on the thread that serves its links. Nothing
//! that thread does next waits for their rows, so it only queues the entries. They are applied by the
//! first to come of a shard thread, once they are [long](LONG_BYTES), and anyone who looks at rows that they change. So
//! no reader can tell that they waited. `journal/followed-entries.md` has the figures.

use roost_types::ids::LogIndex;
use xxhash_rust::xxh3::xxh3_64;

use super::WriteSet;

/// Whoever adds more than this applies it all, so that no reader has to apply much.
const MAX_BYTES: usize = 16 << 10;

/// A backlog of this size is worth a shard thread's visit.
const LONG_BYTES: usize = 2 << 10;

/// Of the filter of spaces. A full backlog has about a hundred.
const FILTER_WORDS: usize = 16;

#[derive(Default)]
pub(super) struct EntryBacklog {
    /// Oldest first.
    entries: Vec<WriteSet>,
    bytes: usize,
    /// A bit for each space that they change. The driver looks objects up all the time, and would
    /// otherwise apply most entries itself after all.
    spaces: [u64; FILTER_WORDS],
    /// The rows will be as of this entry once these are applied. `None` while they may not be read.
    pub ends_at: Option<LogIndex>,
    /// Some of the shard's changes are tracked, and applying them is what announces them.
    pub is_awaited: bool,
}

impl EntryBacklog {
    /// Returns whether the entries may wait.
    pub fn push(&mut self, index: LogIndex, writes: &WriteSet, is_followed: bool) -> bool {
        self.bytes += writes.len();
        self.entries.push(writes.clone());
        self.ends_at = self.ends_at.and(Some(index));
        let may_wait = is_followed && self.bytes <= MAX_BYTES && !self.is_awaited;
        if may_wait {
            let places = writes.spaces().map(|(space, _)| place_of(space));
            places.for_each(|(word, bit)| self.spaces[word] |= bit);
        } else {
            self.spaces = [u64::MAX; FILTER_WORDS];
        }
        may_wait
    }

    pub fn is_long(&self) -> bool {
        self.bytes >= LONG_BYTES
    }

    pub fn may_change(&self, space: &[u8]) -> bool {
        let (word, bit) = place_of(space);
        self.spaces[word] & bit != 0
    }

    /// Swaps the entries into `empty`.
    pub fn take(&mut self, empty: &mut Vec<WriteSet>) {
        std::mem::swap(&mut self.entries, empty);
        (self.bytes, self.spaces) = Default::default();
    }
}

fn place_of(space: &[u8]) -> (usize, u64) {
    let hash = xxh3_64(space);
    ((hash >> 6) as usize % FILTER_WORDS, 1 << (hash % 64))
}
