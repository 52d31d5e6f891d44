//! Reads an object into chunks: what has changed since the last one, and then a page.

use bytes::Bytes;

use super::bookmark::Mark;
use crate::copier::{Limits, Page, Weight, row_cost};
use crate::ids::{LogIndex, ObjectKey};
use crate::owner::attempts::{Attempt, Attempts};
use crate::owner::cargo::Cargo;
use crate::owner::layout::HEADER_ROW;
use crate::request::AttemptId;
use crate::storage::{Patch, SpaceView};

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

pub struct Source {
    phase: Phase,
    /// Not yet sent. A row that is written often is here once.
    changes: Cargo,
    changed_bytes: usize,
    /// The object after its first page, if that was not its last.
    outline: Option<SpaceView>,
    rounds: u32,
}

impl Source {
    pub fn new(phase: Phase) -> Self {
        Self { phase, changes: Cargo::default(), changed_bytes: 0, outline: None, rounds: 0 }
    }

    pub fn changed_bytes(&self) -> usize {
        self.changed_bytes
    }

    /// Where the chunks so far end, unless changes are waiting. All that is `committed` has been
    /// noted.
    pub fn mark(&self, committed: LogIndex) -> Option<Mark> {
        let start =
            if let Phase::Rows { start } = &self.phase { Some(start.clone()) } else { None };
        self.changes.is_empty().then_some(Mark { written: committed, start })
    }

    pub fn note(&mut self, patch: &Patch) {
        let Patch { cleared, rows } = &mut self.changes.patch;
        for prefix in &patch.cleared {
            let dropped = rows.extract_if(prefix.clone().., |key, _| key.starts_with(prefix));
            dropped.for_each(|(key, value)| self.changed_bytes -= row_cost(&key, value.as_ref()));
            if !cleared.contains(prefix) {
                cleared.push(prefix.clone());
            }
        }
        for (key, value) in patch.rows.iter().filter(|(key, _)| *key != HEADER_ROW) {
            self.changed_bytes += row_cost(key, value.as_ref());
            if let Some(old) = rows.insert(key.clone(), value.clone()) {
                self.changed_bytes -= row_cost(key, old.as_ref());
            }
        }
    }

    pub fn note_attempt(&mut self, attempt: Attempt) {
        self.changed_bytes += attempt.bytes();
        self.changes.attempts.push(attempt);
    }

    pub fn has_more(&self) -> bool {
        !matches!(self.phase, Phase::Settling)
    }

    /// For when the target has committed all that was sent. Returns the rest if it is small enough
    /// to leave with the object, and otherwise begins another round.
    pub fn take_remainder(&mut self, limits: Limits) -> Option<Cargo> {
        let allowed = (FIRST_REMAINDER_PAGES * limits.page_bytes) << self.rounds.min(8);
        if self.changed_bytes <= allowed.min(limits.window_bytes) {
            return Some(std::mem::take(&mut self.changes));
        }
        (self.phase, self.rounds) = (Phase::Draining, self.rounds + 1);
        None
    }

    /// `rows` and `attempts` are the object's as they are now.
    pub fn read(
        &mut self,
        key: &ObjectKey,
        rows: SpaceView,
        attempts: &Attempts,
        limits: Limits,
    ) -> (Cargo, Weight) {
        let mut chunk = self.changes.split_off(limits.change_bytes_per_piece());
        let mut weight = Weight { change_bytes: chunk.bytes(), page_cost: 0 };
        self.changed_bytes -= weight.change_bytes;
        if !self.changes.is_empty() {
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
