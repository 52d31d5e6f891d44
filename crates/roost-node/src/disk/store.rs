//! The store: a log-structured merge tree that checkpoints add whole sorted runs to.
//!
//! Every block is checked against its checksum when it is read from the disk. A view holds its
//! own list of tables, because the tree's readers wait on a lock that a writer holds while it
//! syncs.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{PinningPolicy, RestartIntervalPolicy};
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, InternalValue, SeqNo, SequenceNumberCounter, Slice, Table,
};
use roost_core::storage::{Change, StoreView};
use roost_sdk::runtime::{Direction, KeyRange, Rows};
use xxhash_rust::xxh3::xxh3_128;

use super::recent::RecentReads;

/// Small, since the kernel's page cache lies behind it.
const CACHE_BYTES: u64 = 8 << 20;

/// A seek within a block decodes up to this many rows.
const ROWS_PER_RESTART: u8 = 4;

/// Small, so that writing one holds up the log's syncs only briefly.
const TABLE_BYTES: u64 = 4 << 20;

type OnFailure = Arc<dyn Fn(io::Error) + Send + Sync>;

pub struct Store {
    tree: AnyTree,
    on_failure: OnFailure,
}

impl Store {
    /// `on_failure` hears of each read that failed. If it returns, the read finds nothing.
    pub fn open(
        folder: &Path,
        on_failure: impl Fn(io::Error) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        check_table_list(folder)?;
        let seqno = SequenceNumberCounter::default();
        let config = Config::new(folder, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(ROWS_PER_RESTART))
            // A whole filter or index can be too large for the cache, and is then read each time.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true));
        let tree = config.open().map_err(into_io)?;
        seqno.set(tree.get_highest_persisted_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { tree, on_failure: Arc::new(on_failure) })
    }

    pub fn view(&self) -> StoreView {
        let version = self.tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec());
        Arc::new(RecentReads::of(View {
            runs: runs.collect(),
            on_failure: self.on_failure.clone(),
        }))
    }

    /// Makes all of the changes durable in one step. Their keys must rise.
    pub fn write(&self, changes: impl Iterator<Item = Change>) -> io::Result<()> {
        let write = || {
            let mut run = self.tree.ingestion()?;
            for (key, value) in changes {
                match value {
                    Some(value) => run.write(key, value)?,
                    None => run.write_tombstone(key)?,
                }
            }
            run.finish()?;
            self.compact()
        };
        write().map_err(into_io)
    }

    /// Views keep their tables, so the tree need keep no older value of any row.
    fn compact(&self) -> lsm_tree::Result<()> {
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
        loop {
            let before = self.tree.current_version().id();
            self.tree.compact(strategy.clone(), SeqNo::MAX)?;
            if self.tree.current_version().id() == before {
                return Ok(());
            }
        }
    }
}

/// The tree's `current` file names its list of tables and that list's checksum, but the tree
/// itself never compares them.
fn check_table_list(folder: &Path) -> io::Result<()> {
    let current = match fs::read(folder.join("current")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        current => current?,
    };
    let corrupt =
        || io::Error::new(ErrorKind::InvalidData, "the store's list of tables is corrupt");
    let (version, rest) = current.split_first_chunk().ok_or_else(corrupt)?;
    let list = fs::read(folder.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if rest.starts_with(&xxh3_128(&list).to_le_bytes()) { Ok(()) } else { Err(corrupt()) }
}

fn into_io(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        other => io::Error::new(ErrorKind::InvalidData, format!("the store is corrupt: {other}")),
    }
}

struct View {
    /// Newest first. The tables of a run are in order and do not overlap.
    runs: Vec<Vec<Table>>,
    on_failure: OnFailure,
}

impl View {
    fn checked<T: Default>(&self, result: lsm_tree::Result<T>) -> T {
        result.map_err(|error| (self.on_failure)(into_io(error))).unwrap_or_default()
    }
}

impl Rows for View {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let hash = standard_bloom::Builder::get_hash(key);
        let only = (Bound::Included(key), Bound::Included(key));
        let mut tables = self.runs.iter().flat_map(|run| overlapping(run, only));
        let newest = tables.find_map(|table| table.get(key, SeqNo::MAX, hash).transpose());
        let row = self.checked(newest.transpose())?;
        (!row.is_tombstone()).then(|| Bytes::copy_from_slice(&row.value))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let bounds = (range.0.map(Slice::from), range.1.map(Slice::from));
        let runs =
            self.runs.iter().map(|run| overlapping(run, range)).filter(|run| !run.is_empty());
        let runs = runs.map(|run| run.iter().flat_map(|table| table.range(bounds.clone())));
        let rows = MvccStream::new(Merger::new(runs.collect()))
            .filter(|row| !row.as_ref().is_ok_and(InternalValue::is_tombstone))
            .map(|row| {
                row.map(|row| (row.key.user_key.into(), Bytes::copy_from_slice(&row.value)))
            });
        self.checked(match direction {
            Direction::Ascending => rows.take(limit).collect(),
            Direction::Descending => rows.rev().take(limit).collect(),
        })
    }
}

/// The tables of a run that may hold keys of the range.
fn overlapping<'a>(run: &'a [Table], (start, end): KeyRange<'_>) -> &'a [Table] {
    let key = |bound| match bound {
        Bound::Included(key) | Bound::Excluded(key) => Some(key),
        Bound::Unbounded => None,
    };
    let (start, end): (Option<&[u8]>, Option<&[u8]>) = (key(start), key(end));
    let run = &run[run.partition_point(|table| Some(&**table.metadata.key_range.max()) < start)..];
    let begins_in_time =
        |table: &Table| end.is_none_or(|end| **table.metadata.key_range.min() <= *end);
    &run[..run.partition_point(begins_in_time)]
}
