//! Reads of the store as of one checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::InternalValue;
use roost_core::codec;
use roost_sdk::runtime::{Direction, KeyRange, Rows, Stride};
use xxhash_rust::xxh3::xxh3_64;

use super::gaps::Gaps;
use super::recent::Recent;
use super::runs::{self, Probe, Runs};
use super::{OnFailure, into_io};

/// A stride ends with the row that reaches this size, or a thousand large ones would take gigabytes.
const STRIDE_BYTES: usize = 1 << 20;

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

    fn rows<'a>(
        &'a self,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = lsm_tree::Result<(Bytes, Bytes)>> {
        let copy = |row: InternalValue| {
            (Bytes::copy_from_slice(&row.key.user_key), Bytes::copy_from_slice(&row.value))
        };
        let steps = self.gaps.walk(&self.runs, range, direction);
        steps.filter_map(move |step| step.map(|step| step.into_row().map(copy)).transpose())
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
        let read = || self.checked(self.rows(range, direction).take(limit).collect());
        let size = |rows: &Vec<(Bytes, Bytes)>| {
            size_of_val(&rows[..])
                + rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
        };
        let question = codec::encode(&(range, direction == Direction::Ascending, limit));
        self.scans.recall(&question, xxh3_64(&question), read, size)
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let read = || {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            for row in self.rows(range, Direction::Ascending).take(limit) {
                let (key, value) = rows.push_mut(row?);
                bytes += value.len();
                if bytes >= STRIDE_BYTES {
                    return Ok(Stride { more_after: Some(key.clone()), rows });
                }
            }
            Ok(Stride::of(rows, limit))
        };
        self.checked(read())
    }
}
