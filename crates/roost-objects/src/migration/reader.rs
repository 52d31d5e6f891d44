//! Reads an object into chunks: what has changed since the last one, and then a page.

use bytes::Bytes;
use roost_storage::SpaceView;
use roost_storage::copier::{Limits, Page, Weight};
use roost_types::ids::{LogIndex, ObjectKey};
use roost_types::request::AttemptId;

use super::bookmark::ResumePoint;
use crate::dedup::Attempts;
use crate::messages::MigrationChunk;
use crate::rows::HEADER_ROW;
use crate::txn::ChangeBuffer;

/// What may be left for the cut-over after the first round. It doubles with each further one, up
/// to a window, so that an object which changes quickly still gets away.
const FIRST_REMAINDER_PAGES: usize = 2;

/// Which page goes next.
pub enum Phase {
    Rows {
        start: Bytes,
    },
    Attempts {
        after: Option<AttemptId>,
    },
    /// No page is left, and changes go until there are none.
    Draining,
    /// Changes gather while the target commits what it was sent.
    Settling,
}

pub struct ChunkReader {
    phase: Phase,

    /// The object after its first page, if that was not its last.
    outline: Option<SpaceView>,
    rounds: u32,
}

impl ChunkReader {
    pub fn new(phase: Phase) -> Self {
        Self { phase, outline: None, rounds: 0 }
    }

    /// Where the chunks so far end, if no changes are waiting. All that is `committed` has been
    /// sent then.
    pub fn mark(&self, committed: LogIndex) -> ResumePoint {
        let start =
            if let Phase::Rows { start } = &self.phase { Some(start.clone()) } else { None };
        ResumePoint { written: committed, start }
    }

    pub fn has_more(&self) -> bool {
        !matches!(self.phase, Phase::Settling)
    }

    /// For when the target has committed all that was sent. Says whether the changes since are few
    /// enough to leave with the object, and otherwise begins another round.
    pub fn end_round(&mut self, changed_bytes: usize, limits: Limits) -> bool {
        let allowed = (FIRST_REMAINDER_PAGES * limits.page_bytes) << self.rounds.min(8);
        if changed_bytes <= allowed.min(limits.window_bytes) {
            return true;
        }
        (self.phase, self.rounds) = (Phase::Draining, self.rounds + 1);
        false
    }

    /// `rows` and `attempts` are the object's as they are now.
    pub fn read(
        &mut self,
        key: &ObjectKey,
        rows: SpaceView,
        changes: &mut ChangeBuffer,
        attempts: &Attempts,
        limits: Limits,
    ) -> (MigrationChunk, Weight) {
        let mut chunk = changes.take(limits.change_bytes_per_piece());
        let mut weight = Weight { change_bytes: chunk.bytes(), page_cost: 0 };

        if !changes.is_empty() {
            return (chunk, weight);
        }
        if let Phase::Rows { start } = &self.phase {
            let mut page = Page::read(&rows, start, limits.page_bytes);
            if page.next.is_some() {
                page = page.skipping_newer_than(self.outline.get_or_insert(rows));
            }
            let copied = page.rows.into_iter().filter(|(row, _)| row != HEADER_ROW);
            chunk.patch.rows.extend(copied.map(|(row, value)| (row, Some(value))));
            weight.page_cost = page.cost;
            self.phase =
                page.next.map_or(Phase::Attempts { after: None }, |start| Phase::Rows { start });
        }
        if let Phase::Attempts { after } = &mut self.phase {
            self.outline = None;
            for attempt in attempts.of(key, *after) {
                if weight.page_cost >= limits.page_bytes {
                    return (chunk, weight);
                }
                (weight.page_cost, *after) = (weight.page_cost + attempt.bytes(), Some(attempt.id));
                chunk.attempts.push(attempt);
            }
        }
        if !matches!(self.phase, Phase::Rows { .. }) {
            self.phase = Phase::Settling;
        }
        (chunk, weight)
    }
}
