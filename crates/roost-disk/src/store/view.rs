//! Reads of the store as of one checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use roost_core::storage::{OpenReads, first_stride};
use roost_sdk::runtime::{Direction, KeyRange, Rows, Stride};

use super::recent::Recent;
use super::run::Run;
use super::shared_filters::SharedFilters;
use super::table::{Entry, Probe, key_of};
use super::{OnFailure, into_io, runs};

/// Rows are copied out of their blocks, so that a kept row does not keep its block in memory.
pub(super) struct View {
    pub runs: Arc<[Run]>,
    pub filters: SharedFilters,
    pub recent: Arc<Recent>,
    pub reads: Arc<OpenReads>,
    pub on_failure: OnFailure,
}

impl View {
    fn rows<'a>(
        &'a self,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = lsm_tree::Result<(Bytes, Bytes)>> {
        let copy = |row: Entry| (key_of(&row), Bytes::copy_from_slice(&row.value));
        let mut entries = self.reads.during(|| runs::entries(&self.runs, range, direction));
        std::iter::from_fn(move || self.reads.during(|| entries.next()))
            .filter(|entry| !entry.as_ref().is_ok_and(Entry::is_tombstone))
            .map(move |row| row.map(copy))
    }

    fn checked<T: Default>(&self, result: lsm_tree::Result<T>) -> T {
        result.map_err(|error| (self.on_failure)(into_io(error))).unwrap_or_default()
    }
}

impl Rows for View {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let probe = Probe::new(key);
        let absent_from = self.filters.absent_from(probe.hash);
        self.runs.iter().find(|run| run.era < absent_from)?;
        let mut suspects = runs::suspects_before(&self.runs, probe, absent_from).peekable();
        // Most rows that are asked for do not exist, and would crowd out those that do.
        suspects.peek()?;
        let read = || {
            let (row, _) = self.checked(self.reads.during(|| runs::newest(suspects, probe)))?;
            (!row.is_tombstone()).then(|| Bytes::copy_from_slice(&row.value))
        };
        self.recent.get(key, read)
    }

    fn prefetch(&self, key: &[u8]) {
        self.filters.prefetch(Probe::new(key).hash);
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let read = || self.checked(self.rows(range, direction).take(limit).collect());
        self.recent.scan(range, direction, limit, read)
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let rows = self.rows(range, Direction::Ascending);
        first_stride(rows.map_while(|row| self.checked(row.map(Some))), limit)
    }
}
