//! The tree's tables as of one checkpoint, each with its Bloom filter in memory.
//!
//! Reads go to them directly, because the tree's own wait on a lock that a writer holds while it
//! syncs.

use std::collections::HashMap;
use std::ops::Bound;
use std::sync::Arc;

use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, Result, SeqNo, Slice, Table};
use roost_sdk::runtime::KeyRange;

use super::keeper::{Keeper, Keepers};

/// Newest first. The tables of a run are in order and do not overlap.
#[derive(Clone, Default)]
pub(super) struct Runs(Arc<[Box<[Pinned]>]>);

#[derive(Clone)]
struct Pinned {
    table: Table,
    /// One for each table, however many views have it. It is dropped after `table`.
    _keeper: Arc<Keeper>,
}

/// A key with the hash that the filters know it by.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub key: &'a [u8],
    pub hash: u64,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, hash: standard_bloom::Builder::get_hash(key) }
    }
}

impl Runs {
    /// The tables that the tree has now.
    pub fn update(&self, tree: &AnyTree, keepers: &mut Keepers) -> Result<Self> {
        let known: HashMap<_, _> = self.0.iter().flatten().map(|it| (it.table.id(), it)).collect();
        let mut pin = |table: &Table| {
            if let Some(&pinned) = known.get(&table.id()) {
                return Ok(pinned.clone());
            }
            // The tree pins what it merged or found at start, but not what a checkpoint added.
            let is_pinned = table.pinned_filter_size() > 0 || table.regions.filter_tli.is_some();
            let pinned = if is_pinned { table.clone() } else { reopen(tree, table)? };
            Ok(Pinned { table: pinned, _keeper: keepers.keep(table.clone()) })
        };
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        runs.map(|run| run.iter().map(&mut pin).collect()).collect::<Result<_>>().map(Self)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.0.iter().flatten().map(|pinned| &pinned.table)
    }

    /// Above that of every entry. A checkpoint's entries share one, and merges leave it as it is.
    pub fn next_seqno(&self) -> SeqNo {
        self.tables().map(|table| table.get_highest_seqno() + 1).max().unwrap_or_default()
    }

    /// The tables whose filters do not rule the key out, newest first. This reads no block.
    pub fn suspects(&self, probe: Probe<'_>) -> impl Iterator<Item = &Table> {
        let tables = self.0.iter().filter_map(move |run| reaching(run, probe.key).first());
        tables.map(|pinned| &pinned.table).filter(move |table| {
            let filter = table.pinned_filter_block.as_ref();
            filter.is_none_or(|filter| filter.maybe_contains_hash(probe.hash).unwrap_or(true))
        })
    }

    /// The newest value of each key in the range, removals included.
    pub fn range(
        &self,
        range: KeyRange<'_>,
    ) -> impl DoubleEndedIterator<Item = Result<InternalValue>> {
        let bounds = (range.0.map(Slice::from), range.1.map(Slice::from));
        let runs = self.0.iter().map(|run| overlapping(run, range)).filter(|run| !run.is_empty());
        let runs = runs.map(|run| {
            let bounds = bounds.clone();
            run.iter().flat_map(move |pinned| pinned.table.range(bounds.clone()))
        });
        MvccStream::new(Merger::new(runs.collect()))
    }
}

/// The newest value of the key, or its removal, among tables that come newest first.
pub(super) fn newest<'a>(
    mut tables: impl Iterator<Item = &'a Table>,
    probe: Probe<'_>,
) -> Result<Option<InternalValue>> {
    tables.find_map(|table| table.get(probe.key, SeqNo::MAX, probe.hash).transpose()).transpose()
}

fn reopen(tree: &AnyTree, table: &Table) -> Result<Table> {
    let config = tree.tree_config();
    let (cache, files) = (config.cache.clone(), config.descriptor_table.clone());
    let (path, pin) = (table.path.to_path_buf(), true);
    Table::recover(path, table.checksum(), table.global_seqno(), tree.id(), cache, files, pin, pin)
}

/// The run from the only table that could hold the key. The last needs no look at its bounds.
fn reaching<'a>(run: &'a [Pinned], key: &[u8]) -> &'a [Pinned] {
    let ends_before = |pinned: &Pinned| **pinned.table.metadata.key_range.max() < *key;
    &run[run[..run.len().saturating_sub(1)].partition_point(ends_before)..]
}

/// The tables of a run that may hold keys of the range.
fn overlapping<'a>(run: &'a [Pinned], (start, end): KeyRange<'_>) -> &'a [Pinned] {
    let key = |bound| match bound {
        Bound::Included(key) | Bound::Excluded(key) => Some(key),
        Bound::Unbounded => None,
    };
    let run = reaching(run, key(start).unwrap_or_default());
    let begins_in_time = |pinned: &Pinned| {
        key(end).is_none_or(|end: &[u8]| **pinned.table.metadata.key_range.min() <= *end)
    };
    &run[..run.partition_point(begins_in_time)]
}
