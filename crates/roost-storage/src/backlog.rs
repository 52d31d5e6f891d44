//! Committed entries whose rows have yet to be written into a shard's layers.
//!
//! A node follows four shards for each that it leads, all on the thread that serves its links. Nothing
//! that thread does next waits for their rows, so it only queues the entries. They are applied by the
//! first to come of a shard thread that has ended a step, and anyone who looks at the shard's rows. So
//! no reader can tell that they waited. `journal/followed-entries.md` has the figures.

use roost_types::ids::LogIndex;

use super::WriteSet;

/// Whoever adds more than this applies it all, so that no reader has to apply much.
const MAX_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Backlog {
    /// Oldest first.
    entries: Vec<WriteSet>,
    bytes: usize,
    /// The rows will be as of this entry once these are applied. `None` while they may not be read.
    pub ends_at: Option<LogIndex>,
    /// Some of the shard's changes are tracked, and applying them is what announces them.
    pub is_awaited: bool,
}

impl Backlog {
    /// Returns whether the entries may wait.
    pub fn push(&mut self, index: LogIndex, writes: &WriteSet) -> bool {
        self.bytes += writes.len();
        self.entries.push(writes.clone());
        self.ends_at = self.ends_at.and(Some(index));
        self.bytes <= MAX_BYTES && !self.is_awaited
    }

    /// Swaps the entries into `empty`.
    pub fn take(&mut self, empty: &mut Vec<WriteSet>) {
        std::mem::swap(&mut self.entries, empty);
        self.bytes = 0;
    }
}
