//! Reads a shard's log and rows into pieces.

use std::ops::Bound;

use crate::copier::{Limits, Page, Weight};
use crate::ids::LogIndex;
use crate::shard::ledger::Ledger;
use crate::shard::log::{Base, Entry};
use crate::shard::piece::{Cursor, Piece, Place};
use crate::storage::{Patch, ShardView, Space, Storage, WriteSet};

/// What finding a space costs, counted as bytes, so that many tiny ones are paced too.
const SPACE_COST_BYTES: usize = 256;

pub struct Source {
    /// For the first piece, unless the member has begun already.
    base: Option<Base>,
    /// The log has been read through here.
    read: LogIndex,
    /// `None` once the last page has been read.
    next: Option<Place>,
    /// The shard as of `outline_index`. It says which rows to look for, but not what is in them.
    outline: ShardView,
    outline_index: LogIndex,
}

impl Source {
    /// Goes on from `cursor`, whose entry must be committed and in the log, or else starts afresh.
    pub fn new(ledger: &Ledger, storage: &Storage, cursor: Option<&Cursor>) -> Self {
        Self {
            base: cursor.is_none().then(|| ledger.backed_base()),
            read: cursor.map_or(ledger.backed(), |cursor| cursor.applied.index),
            next: Some(cursor.map_or_else(Place::default, |cursor| cursor.next.clone())),
            outline: storage.shard_view(ledger.shard),
            outline_index: ledger.commit(),
        }
    }

    pub fn read_through(&self) -> LogIndex {
        self.read
    }

    pub fn has_more(&self) -> bool {
        self.next.is_some()
    }

    pub fn read(&mut self, ledger: &Ledger, storage: &Storage, limits: Limits) -> (Piece, Weight) {
        let prev = ledger.log().position(self.read).expect("a copy ends when the log leaves it");
        let uncopied = ledger.log().bytes_between(self.read, ledger.commit());
        let most = uncopied.min(limits.change_bytes_per_piece() as u64);
        let entries = if most > 0 { ledger.log().entries_after(self.read, most) } else { vec![] };
        self.read = LogIndex(self.read.0 + entries.len() as u64);
        assert!(self.read <= ledger.commit(), "a piece holds only committed entries");

        let from = self.next.clone().expect("the copy has more");
        // Rows can be read only as of the commit.
        let budget = if self.read == ledger.commit() { limits.page_bytes } else { 0 };
        let (rows, page_cost) = self.read_rows(ledger, storage, budget);
        let change_bytes = entries.iter().map(Entry::bytes).sum::<u64>() as usize;
        let (base, to, outline) = (self.base.take(), self.next.clone(), self.outline_index);
        let piece = Piece { base, prev, entries, rows, from, to, outline };
        (piece, Weight { change_bytes, page_cost })
    }

    fn read_rows(
        &mut self,
        ledger: &Ledger,
        storage: &Storage,
        budget: usize,
    ) -> (WriteSet, usize) {
        let (mut patches, mut cost) = (Vec::new(), 0);
        while cost < budget
            && let Some(Place { space, key }) = self.next.take()
        {
            let space = Space(space);
            let page = Page::read(&storage.committed(ledger.shard, &space), &key, budget - cost);
            cost += SPACE_COST_BYTES + page.cost;
            let Page { rows, next, .. } = match page.next {
                Some(_) => page.skipping_newer_than(&self.outline.space(&space)),
                None => page,
            };
            self.next = next.map(|key| Place { space: space.0.clone(), key }).or_else(|| {
                let Space(space) = self.outline.next_known_space(Bound::Excluded(&space))?;
                Some(Place { space, ..Place::default() })
            });
            if !rows.is_empty() {
                let rows = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
                patches.push((space, Patch { rows, ..Patch::default() }));
            }
        }
        (WriteSet::of(patches.iter().map(|(space, patch)| (space, patch))), cost)
    }
}
