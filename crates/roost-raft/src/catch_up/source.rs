//! Reads a shard's log and rows into pieces.

use std::ops::Bound;

use roost_storage::copier::{Limits, Page, Weight};
use roost_storage::{Patch, ShardView, Space, Storage, WriteSet};
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{CopyCursor, LogBase, LogEntry, Piece, RowKey};

use crate::log::PersistentState;

/// What finding a space costs, counted as bytes, so that many tiny ones are paced too.
const SPACE_COST_BYTES: usize = 256;

pub struct PieceReader {
    /// For the first piece, unless the member has begun already.
    base: Option<LogBase>,
    /// The log has been read through here.
    read: LogIndex,
    /// `None` once the last page has been read.
    next: Option<RowKey>,
    /// The shard as of `outline_index`. It says which rows to look for, but not what is in them.
    outline: ShardView,
    outline_index: LogIndex,
}

impl PieceReader {
    /// Goes on from `cursor`, whose entry must be committed and in the log, or else starts afresh.
    pub fn new(state: &PersistentState, storage: &Storage, cursor: Option<&CopyCursor>) -> Self {
        Self {
            base: cursor.is_none().then(|| state.backed_base()),
            read: cursor.map_or(state.backed(), |cursor| cursor.applied.index),
            next: Some(cursor.map_or_else(RowKey::default, |cursor| cursor.next.clone())),
            outline: storage.shard_view(state.shard),
            outline_index: state.commit(),
        }
    }

    pub fn read_through(&self) -> LogIndex {
        self.read
    }

    pub fn has_more(&self) -> bool {
        self.next.is_some()
    }

    pub fn read(
        &mut self,
        state: &PersistentState,
        storage: &Storage,
        limits: Limits,
    ) -> (Piece, Weight) {
        let prev = state.log().position(self.read).expect("a copy ends when the log leaves it");
        let uncopied = state.log().bytes_between(self.read, state.commit());
        let most = uncopied.min(limits.change_bytes_per_piece() as u64);
        let entries = if most > 0 { state.log().entries_after(self.read, most) } else { vec![] };
        self.read = LogIndex(self.read.0 + entries.len() as u64);
        assert!(self.read <= state.commit(), "a piece holds only committed entries");

        let from = self.next.clone().expect("the copy has more");
        // Rows can be read only as of the commit.
        let budget = if self.read == state.commit() { limits.page_bytes } else { 0 };
        let (rows, page_cost) = self.read_rows(state, storage, budget);
        let change_bytes = entries.iter().map(LogEntry::bytes).sum::<u64>() as usize;
        let (base, to, outline) = (self.base.take(), self.next.clone(), self.outline_index);
        let piece = Piece { base, prev, entries, rows, from, to, outline };
        (piece, Weight { change_bytes, page_cost })
    }

    fn read_rows(
        &mut self,
        state: &PersistentState,
        storage: &Storage,
        budget: usize,
    ) -> (WriteSet, usize) {
        let (mut patches, mut cost) = (Vec::new(), 0);
        while cost < budget
            && let Some(RowKey { space, key }) = self.next.take()
        {
            let space = Space(space);
            let page = Page::read(&storage.committed(state.shard, &space), &key, budget - cost);
            cost += SPACE_COST_BYTES + page.cost;
            let Page { rows, next, .. } = match page.next {
                Some(_) => page.skipping_newer_than(&self.outline.space(&space)),
                None => page,
            };
            self.next = next.map(|key| RowKey { space: space.0.clone(), key }).or_else(|| {
                let Space(space) = self.outline.next_known_space(Bound::Excluded(&space))?;
                Some(RowKey { space, ..RowKey::default() })
            });
            if !rows.is_empty() {
                let rows = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
                patches.push((space, Patch { rows, ..Patch::default() }));
            }
        }
        (WriteSet::of(patches.iter().map(|(space, patch)| (space, patch))), cost)
    }
}
