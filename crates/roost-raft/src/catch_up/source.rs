//! Reads a shard's log and rows into pieces, a few ahead of those that are sent.
//!
//! The leader's thread only takes entries from its log, and now and then a view. A [`ReadTask`] reads
//! the rows, so no request waits for them, however slow the store is.

use std::collections::VecDeque;
use std::time::Duration;

use roost_storage::copier::{Limits, MESSAGE_COST_BYTES, ShardPage, ShardPages, Weight};
use roost_storage::{PendingRead, ReadTask, ShardView, Storage, WriteSet};
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{CopyCursor, LogBase, LogEntry, Payload, Piece, RowKey};

use crate::log::PersistentState;

/// One task reads the pages that the pace allows in this time, so that each does not cost three threads
/// a wake-up. Newer entries wait behind those pages.
const READ_AHEAD: Duration = Duration::from_millis(8);

/// A page is paced by the bytes that it puts on the network, since reading it holds no request up. Each row
/// still costs its receiver, so a page of tiny ones counts for one part in this many of that work at least.
const MOST_DISCOUNT: usize = 3;

type Pieces = VecDeque<(Piece, Weight)>;

pub struct PieceReader {
    /// For the first piece, unless the member has begun already.
    base: Option<LogBase>,
    /// The log has been read through here.
    read: LogIndex,
    outline: LogIndex,
    /// `None` while a task has them, and once the last page has been read.
    rows: Option<UnreadRows>,
    reading: Option<PendingRead<(Pieces, Option<UnreadRows>)>>,
    ready: Pieces,
}

struct UnreadRows {
    pages: ShardPages,
    /// The entry as of which `pages` were last given a view.
    viewed: LogIndex,
    next: RowKey,
}

impl PieceReader {
    /// Goes on from `cursor`, whose entry must be committed and in the log, or else starts at `base`.
    pub fn new(
        state: &PersistentState,
        storage: &Storage,
        cursor: Option<&CopyCursor>,
        base: LogIndex,
    ) -> Self {
        let rows = UnreadRows {
            pages: ShardPages::new(storage.shard_view(state.shard)),
            viewed: state.commit(),
            next: cursor.map_or_else(RowKey::default, |cursor| cursor.next.clone()),
        };
        Self {
            base: cursor.is_none().then(|| state.log().base_at(base)),
            read: cursor.map_or(base, |cursor| cursor.applied.index),
            outline: state.commit(),
            rows: Some(rows),
            reading: None,
            ready: Pieces::new(),
        }
    }

    pub fn read_through(&self) -> LogIndex {
        self.read
    }

    pub fn has_piece(&mut self) -> bool {
        if let Some((pieces, rows)) = self.reading.as_ref().and_then(PendingRead::take) {
            self.ready.extend(pieces);
            (self.rows, self.reading) = (rows, None);
        }
        !self.ready.is_empty()
    }

    pub fn take_piece(&mut self) -> (Piece, Weight) {
        self.ready.pop_front().expect("it has a piece")
    }

    /// The task that makes the next pieces, if few are ready.
    pub fn read_ahead(
        &mut self,
        state: &PersistentState,
        storage: &Storage,
        limits: Limits,
    ) -> Option<ReadTask> {
        let ready = self.ready.iter().map(|(_, weight)| weight.change_bytes + weight.page_cost);
        let task_bytes = limits.bytes_in(READ_AHEAD).clamp(1, limits.window_bytes);
        let has_room = ready.sum::<usize>() < task_bytes;
        let rows = self.rows.take_if(|_| has_room)?;

        let prev = state.log().position(self.read).expect("a copy ends when the log leaves it");
        let uncopied = state.log().bytes_between(self.read, state.commit());
        let most = uncopied.min(limits.change_bytes_per_piece() as u64);
        let entries = if most > 0 { state.log().entries_after(self.read, most) } else { vec![] };
        self.read = LogIndex(self.read.0 + entries.len() as u64);
        assert!(self.read <= state.commit(), "a piece holds only committed entries");

        // Entries go before pages. That also keeps a page from being newer than its piece's last entry.
        let is_current = self.read == state.commit();
        let page_bytes = if is_current { limits.page_bytes } else { 0 };
        let is_outdated = is_current && rows.pages.noted_bytes() > limits.noted_bytes();
        let view = is_outdated.then(|| storage.shard_view(state.shard));
        let (base, from, outline) = (self.base.take(), rows.next.clone(), self.outline);
        let first =
            Piece { base, prev, entries, rows: WriteSet::default(), from, to: None, outline };
        let (reading, task) =
            PendingRead::of(move || rows.read(first, view, page_bytes, task_bytes));
        self.reading = Some(reading);
        Some(task)
    }
}

impl UnreadRows {
    /// Gives `piece` its page, and follows it with more that have no entries. `view` is as of its last.
    fn read(
        mut self,
        mut piece: Piece,
        view: Option<ShardView>,
        page_bytes: usize,
        task_bytes: usize,
    ) -> (Pieces, Option<Self>) {
        let (last, outline) = (piece.last(), piece.outline);
        if let Some(view) = view {
            self.pages.renew(view);
            self.viewed = last.index;
        }
        for (index, entry) in (piece.prev.index.0 + 1..).zip(&piece.entries) {
            match &entry.payload {
                Payload::Writes(writes) if index > self.viewed.0 => self.pages.note(writes),
                _ => {}
            }
        }
        let (mut pieces, mut spent) = (Pieces::new(), 0);
        loop {
            let ShardPage { rows, next, cost } = self.pages.read(piece.from.clone(), page_bytes);
            let change_bytes = piece.entries.iter().map(LogEntry::bytes).sum::<u64>() as usize;
            let page_cost = rows.len().max(MESSAGE_COST_BYTES).clamp(cost / MOST_DISCOUNT, cost);
            let weight = Weight { change_bytes, page_cost };
            pieces.push_back((Piece { rows, to: next.clone(), ..piece }, weight));
            spent += cost;
            let Some(from) = next else { return (pieces, None) };
            if cost == 0 || spent >= task_bytes {
                return (pieces, Some(Self { next: from, ..self }));
            }
            let (entries, rows) = Default::default();
            piece = Piece { base: None, prev: last, entries, rows, from, to: None, outline };
        }
    }
}
