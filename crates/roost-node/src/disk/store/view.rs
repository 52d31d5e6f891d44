//! Reads of the store as of one checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::InternalValue;
use roost_core::codec;
use roost_sdk::runtime::{Direction, KeyRange, Rows};
use xxhash_rust::xxh3::xxh3_64;

use super::gaps::{Gaps, Step};
use super::recent::Recent;
use super::runs::{self, Probe, Runs};
use super::{OnFailure, into_io};

/// Rows are copied out of their blocks, so that a kept row does not keep its block in memory.
pub(super) struct View {
    runs: Runs,
    gaps: Arc<Gaps>,
    gets: Recent<Option<Bytes>>,
    scans: Recent<Vec<(Bytes, Bytes)>>,
    on_failure: OnFailure,
}

impl View {
    pub fn new(runs: Runs, gaps: Arc<Gaps>, on_failure: OnFailure) -> Self {
        Self { runs, gaps, gets: Recent::default(), scans: Recent::default(), on_failure }
    }

    fn checked<T: Default>(&self, result: lsm_tree::Result<T>) -> T {
        result.map_err(|error| (self.on_failure)(into_io(error))).unwrap_or_default()
    }
}

impl Rows for View {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let probe = Probe::new(key);
        let mut suspects = self.runs.suspects(probe).peekable();
        // Most rows that are asked for do not exist, and would crowd out those that do.
        suspects.peek()?;
        let read = || {
            let row = self.checked(runs::newest(suspects, probe))?;
            (!row.is_tombstone()).then(|| Bytes::copy_from_slice(&row.value))
        };
        self.gets.recall(key, probe.hash, read, |value| value.as_ref().map_or(0, Bytes::len))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let read = || {
            let copy = |row: InternalValue| {
                (Bytes::copy_from_slice(&row.key.user_key), Bytes::copy_from_slice(&row.value))
            };
            let steps = self.gaps.walk(&self.runs, range, direction);
            let rows = steps.filter_map(|step| step.map(Step::into_row).transpose());
            self.checked(rows.take(limit).map(|row| row.map(copy)).collect())
        };
        let size = |rows: &Vec<(Bytes, Bytes)>| {
            size_of_val(&rows[..])
                + rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
        };
        let question = codec::encode(&(range, direction == Direction::Ascending, limit));
        self.scans.recall(&question, xxh3_64(&question), read, size)
    }
}
