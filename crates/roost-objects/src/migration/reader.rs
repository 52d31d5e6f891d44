//! Reads an object into chunks: what has changed since the last one, and then a page.
//!
//! Pages after the first are read on another thread, from a view that is taken when no change waits.
//! They all go before any later change, so none can undo one.

use bytes::Bytes;
use roost_storage::copier::{Limits, Page, Weight};
use roost_storage::{ReadTask, SpaceView};
use roost_types::ids::{LogIndex, ObjectKey};
use roost_types::request::AttemptId;

use super::bookmark::ResumePoint;
use super::pages::Pages;
use crate::dedup::Attempts;
use crate::messages::MigrationChunk;
use crate::rows::is_copied_by_move;
use crate::txn::ChangeBuffer;

/// So little is not worth another round.
const SMALL_REMAINDER_PAGES: usize = 2;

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
    pages: Pages,
    task: Option<ReadTask>,
    row_count: u32,
    /// What the chunks of this round have carried.
    round_bytes: usize,
}

impl ChunkReader {
    pub fn new(phase: Phase) -> Self {
        Self { phase, pages: Pages::default(), task: None, row_count: 0, round_bytes: 0 }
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

    /// For when the target has committed all that was sent. Says whether the changes since are to
    /// leave with the object, and otherwise begins another round.
    ///
    /// No round leaves less than a round trip's changes, so rounds go on only while they halve what is left.
    pub fn end_round(&mut self, changed_bytes: usize, limits: Limits) -> bool {
        let is_small = changed_bytes <= SMALL_REMAINDER_PAGES * limits.page_bytes;
        let has_halved = changed_bytes <= self.round_bytes / 2;
        if is_small || !has_halved && changed_bytes <= limits.window_bytes {
            return true;
        }
        (self.phase, self.round_bytes) = (Phase::Draining, 0);
        false
    }

    /// While this holds, there is no chunk to [read](Self::read).
    pub fn awaits_pages(&mut self) -> bool {
        self.pages.is_reading()
    }

    /// To be run on another thread.
    pub fn take_task(&mut self) -> Option<ReadTask> {
        self.task.take()
    }

    /// How many rows have come from pages since the last call.
    pub fn take_row_count(&mut self) -> u32 {
        std::mem::take(&mut self.row_count)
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
        let (chunk, weight) = self.next_chunk(key, rows, changes, attempts, limits);
        self.round_bytes += chunk.bytes();
        (chunk, weight)
    }

    fn next_chunk(
        &mut self,
        key: &ObjectKey,
        rows: SpaceView,
        changes: &mut ChangeBuffer,
        attempts: &Attempts,
        limits: Limits,
    ) -> (MigrationChunk, Weight) {
        let (mut chunk, mut weight) = (MigrationChunk::default(), Weight::default());
        if let Some(page) = self.pages.pop() {
            weight.page_cost = self.add_page(&mut chunk, page);
        } else {
            chunk = changes.take(limits.change_bytes_per_piece());
            weight.change_bytes = chunk.bytes();
        }
        if self.pages.has_ready() || !changes.is_empty() {
            return (chunk, weight);
        }
        if let Phase::Rows { start } = &self.phase
            && !self.pages.has_begun()
        {
            let page = self.pages.read_first(&rows, start, limits.page_bytes);
            weight.page_cost = self.add_page(&mut chunk, page);
        }
        if let Phase::Rows { start } = &self.phase {
            self.task = Some(self.pages.read_more(rows, start.clone(), limits.page_bytes));
            return (chunk, weight);
        }
        if let Phase::Attempts { after } = &mut self.phase {
            for attempt in attempts.of(key, *after) {
                if weight.page_cost >= limits.page_bytes {
                    return (chunk, weight);
                }
                (weight.page_cost, *after) = (weight.page_cost + attempt.bytes(), Some(attempt.id));
                chunk.attempts.push(attempt);
            }
        }
        self.phase = Phase::Settling;
        (chunk, weight)
    }

    /// Returns the page's cost.
    fn add_page(&mut self, chunk: &mut MigrationChunk, page: Page) -> usize {
        self.row_count += page.rows.len() as u32;
        let copied = page.rows.into_iter().filter(|(row, _)| is_copied_by_move(row));
        chunk.patch.rows.extend(copied.map(|(row, value)| (row, Some(value))));
        self.phase =
            page.next.map_or(Phase::Attempts { after: None }, |start| Phase::Rows { start });
        page.cost
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use roost_storage::{MemoryDisk, Patch, Space, Storage};
    use roost_types::ids::ShardId;
    use roost_types::rows::edit::Edit;

    use super::*;

    fn apply(rows: &mut BTreeMap<Bytes, Bytes>, patch: &Patch) {
        for edit in patch.edits() {
            match edit {
                Edit::Clear(prefix) => rows.retain(|row, _| !row.starts_with(prefix)),
                Edit::Set(row, Some(value)) => _ = rows.insert(row.clone(), value.clone()),
                Edit::Set(row, None) => _ = rows.remove(row),
            }
        }
    }

    fn any_put(random: &mut Rng) -> Patch {
        Patch::default()
            .put(vec![b'x', random.u8(..40), random.u8(..40)], random.u64(..).to_string())
    }

    #[test]
    fn rounds_go_on_only_while_they_halve_what_is_left() {
        let ends = |(round_kib, changed_kib): (usize, usize)| {
            let mut reader = ChunkReader::new(Phase::Settling);
            reader.round_bytes = round_kib << 10;
            reader.end_round(changed_kib << 10, Limits::default())
        };
        let rounds = [(9000, 10), (9000, 500), (500, 500), (9000, 9000)];
        assert_eq!(rounds.map(ends), [true, false, true, false]);
    }

    #[test]
    fn rows_that_change_while_their_pages_are_read_arrive_as_they_are_last() {
        let (key, shard) = (ObjectKey::new("t", "hall", "h").unwrap(), ShardId(0));
        let (space, limits) = (Space::from(&key), Limits::default().scaled_down(128));
        for seed in 0..50 {
            let random = &mut Rng::with_seed(seed);
            let (storage, _) = Storage::open(random, MemoryDisk::default().open()).unwrap();
            let (mut source, mut target) = (BTreeMap::new(), BTreeMap::new());
            let mut write = |patch: Patch| {
                apply(&mut source, &patch);
                storage.stage(shard, LogIndex(1), &space, patch);
            };
            (0..1000).for_each(|_| write(any_put(random)));
            let mut reader = ChunkReader::new(Phase::Rows { start: Bytes::new() });
            let (mut changes, attempts) = (ChangeBuffer::default(), Attempts::default());
            let (mut task, mut tasks) = (None, 0);
            while reader.has_more() {
                if random.bool() {
                    let patch = match random.u8(..40) {
                        0 => Patch::default().clear(vec![b'x', random.u8(..40)]),
                        1..20 => {
                            Patch::default().remove(vec![b'x', random.u8(..40), random.u8(..40)])
                        }
                        _ => any_put(random),
                    };
                    changes.note(&patch);
                    write(patch);
                } else if reader.awaits_pages() {
                    ReadTask::run(task.take().unwrap());
                    tasks += 1;
                } else {
                    let rows = storage.latest(shard, &space);
                    let (chunk, _) = reader.read(&key, rows, &mut changes, &attempts, limits);
                    apply(&mut target, &chunk.patch);
                    task = reader.take_task();
                }
            }
            assert_eq!(target, source, "seed {seed}");
            assert!(tasks > 10, "only {tasks} reads went to another thread");
        }
    }
}
