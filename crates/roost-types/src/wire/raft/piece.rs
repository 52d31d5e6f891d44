//! The pieces of a shard's copy, and which of them a member may take.
//!
//! Pieces hold only what is committed, so they are true whoever sends them and however late.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::entry::{LogBase, LogEntry, LogPosition};
use crate::ids::LogIndex;
use crate::rows::WriteSet;

/// A space's name and a key in it, in the order in which rows are copied.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowKey {
    pub space: Bytes,
    pub key: Bytes,
}

/// How far a member's copy has come. Every row that it holds is as of `applied`. Of the shard's
/// rows at `applied`, it holds all that lie before `next`, and all that were written after `since`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCursor {
    pub since: LogIndex,
    pub applied: LogPosition,
    pub next: RowKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// In a copy's first piece: where a member that lacks this entry is to start from.
    pub base: Option<LogBase>,
    pub prev: LogPosition,
    /// They follow `prev`, and are committed.
    pub entries: Vec<LogEntry>,
    /// The rows from `from` up to `to`, or to the end, as of the last entry.
    pub rows: WriteSet,
    pub from: RowKey,
    pub to: Option<RowKey>,
    /// Rows that were written after this entry may be left out.
    pub outline: LogIndex,
}

impl Piece {
    pub fn last(&self) -> LogPosition {
        let index = LogIndex(self.prev.index.0 + self.entries.len() as u64);
        self.entries.last().map_or(self.prev, |entry| LogPosition { term: entry.term, index })
    }
}

impl CopyCursor {
    pub fn start(base: LogPosition) -> Self {
        Self { since: base.index, applied: base, next: RowKey::default() }
    }

    /// Whether the piece has nothing new.
    pub fn has(&self, piece: &Piece) -> bool {
        self.applied.index >= piece.last().index
            && piece.to.as_ref().is_some_and(|to| self.next >= *to)
    }

    /// Whether the cursor's promise would hold after the piece: it leaves no gap in the log or the
    /// rows, its rows are not older than ours, and those that it leaves out came to us as entries.
    pub fn may_take(&self, piece: &Piece) -> bool {
        (piece.prev.index..=piece.last().index).contains(&self.applied.index)
            && piece.from <= self.next
            && self.since <= piece.outline
    }
}

#[cfg(test)]
mod tests {
    use super::super::Payload;
    use super::*;
    use crate::ids::Term;

    fn position(index: u64) -> LogPosition {
        LogPosition { term: Term::default(), index: LogIndex(index) }
    }

    fn place(key: u8) -> RowKey {
        RowKey { space: Bytes::new(), key: vec![key].into() }
    }

    fn piece(log: [u64; 2], keys: [u8; 2], outline: u64) -> Piece {
        let entry =
            LogEntry { term: Term::default(), payload: Payload::Writes(WriteSet::default()) };
        Piece {
            base: None,
            prev: position(log[0]),
            entries: vec![entry; (log[1] - log[0]) as usize],
            rows: WriteSet::default(),
            from: place(keys[0]),
            to: Some(place(keys[1])),
            outline: LogIndex(outline),
        }
    }

    #[test]
    fn a_member_takes_no_piece_that_would_leave_a_row_old_or_missing() {
        let cursor = CopyCursor { since: LogIndex(10), applied: position(20), next: place(5) };
        assert!(cursor.may_take(&piece([20, 20], [5, 6], 10)));
        assert!(cursor.may_take(&piece([18, 22], [3, 6], 15)), "an overlap does no harm");

        assert!(!cursor.may_take(&piece([21, 22], [5, 6], 10)), "an entry is missing");
        assert!(!cursor.may_take(&piece([20, 22], [6, 7], 10)), "a page is missing");
        assert!(!cursor.may_take(&piece([18, 19], [5, 6], 10)), "its rows are old");
        assert!(!cursor.may_take(&piece([20, 22], [5, 6], 9)), "it skips rows of entry 10");
    }
}
