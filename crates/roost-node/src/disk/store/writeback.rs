//! Sends a table to the disk in slices while it is being written.
//!
//! The tree syncs a table only when it is complete. The disk would then get megabytes at once, and
//! the syncs of every log on it would queue behind them.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use lsm_tree::TableId;
use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};
use lsm_tree::file::TABLES_FOLDER;

/// Takes a disk about as long as one sync of the log.
const SLICE_BYTES: usize = 256 << 10;

/// Used by one thread at a time, though the tree demands that it can be shared.
pub(super) struct Writeback {
    folder: PathBuf,
    /// The table that is being written, or one of those just before it.
    table: AtomicU64,
    unsynced_bytes: AtomicUsize,
}

impl Writeback {
    pub fn new(store: &Path) -> Self {
        Self { folder: store.join(TABLES_FOLDER), table: 0.into(), unsynced_bytes: 0.into() }
    }

    /// The tree is about to write this table, and then as many of the next as it needs.
    pub fn start_at(&self, table: TableId) {
        self.table.store(table, Relaxed);
        self.unsynced_bytes.store(0, Relaxed);
    }

    /// The tree is about to write a row of this size.
    pub fn add(&self, bytes: usize) -> io::Result<()> {
        if self.unsynced_bytes.fetch_add(bytes, Relaxed) < SLICE_BYTES {
            return Ok(());
        }
        self.unsynced_bytes.store(bytes, Relaxed);
        let path = |ahead: u64| self.folder.join((self.table.load(Relaxed) + ahead).to_string());
        while path(1).exists() {
            self.table.fetch_add(1, Relaxed);
        }
        File::open(path(0))?.sync_data()
    }
}

/// A filter that keeps every row, since the tree has no other way to tell of a merge's progress.
pub(super) struct Merges(pub Arc<Writeback>);

impl Factory for Merges {
    fn name(&self) -> &str {
        "writeback"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Self(self.0.clone()))
    }
}

impl CompactionFilter for Merges {
    fn filter_item(&mut self, row: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.0.add(row.key().len() + row.value()?.len())?;
        Ok(Verdict::Keep)
    }
}
