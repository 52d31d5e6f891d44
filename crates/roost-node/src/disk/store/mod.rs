//! The store: a log-structured merge tree that checkpoints add whole sorted runs to.
//!
//! Every block is checked against its checksum when it is read from the disk.

mod gap_file;
#[cfg(test)]
mod gap_model_tests;
#[cfg(test)]
mod gap_tests;
mod gaps;
mod keeper;
mod recent;
mod runs;
mod survey;
mod view;
mod writeback;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{PinningPolicy, RestartIntervalPolicy};
use lsm_tree::file::TABLES_FOLDER;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, SeqNo, SequenceNumberCounter};
use roost_core::storage::{Change, StoreView};
use xxhash_rust::xxh3::xxh3_128;

use self::gap_file::GapFile;
use self::keeper::Keepers;
use self::runs::Runs;
use self::view::View;
use self::writeback::{Merges, Writeback};

/// For reads that follow each other through a block. The kernel's page cache does the rest.
const CACHE_BYTES: u64 = 1 << 20;

/// A seek within a block decodes up to this many rows.
const ROWS_PER_RESTART: u8 = 4;

/// The first level holds four tables, and each further one ten times more.
const TABLE_BYTES: u64 = 4 << 20;

/// By level. A whole index stays in memory, so the levels that have no bound read theirs in pieces.
const INDEX_IN_PIECES: [bool; 4] = [false, false, false, true];

/// A scan seeks in every run. With more than these, a checkpoint waits for merges.
const MAX_RUNS: usize = 32;

type OnFailure = Arc<dyn Fn(io::Error) + Send + Sync>;

pub struct Store {
    tree: AnyTree,
    runs: Runs,
    gap_file: GapFile,
    keepers: Keepers,
    writeback: Arc<Writeback>,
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
        let writeback = Arc::new(Writeback::new(folder));
        let config = Config::new(folder, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(ROWS_PER_RESTART))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::new(INDEX_IN_PIECES))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(Merges(writeback.clone()))));
        let tree = config.open().map_err(into_io)?;
        let mut keepers = Keepers::default();
        let runs = Runs::default().update(&tree, &mut keepers).map_err(into_io)?;
        seqno.set(runs.next_seqno());
        let gap_file = GapFile::open(folder, &runs).map_err(into_io)?;
        Ok(Self { tree, runs, gap_file, keepers, writeback, on_failure: Arc::new(on_failure) })
    }

    #[cfg(test)]
    pub(super) fn open_intact(folder: &Path) -> Self {
        Self::open(folder, |error| panic!("{error}")).unwrap()
    }

    pub fn view(&self) -> StoreView {
        Arc::new(View::new(self.runs.clone(), self.gap_file.gaps(), self.on_failure.clone()))
    }

    /// Makes all of the changes durable in one step. Their keys must rise.
    pub fn write(&mut self, changes: impl Iterator<Item = Change>) -> io::Result<()> {
        self.add_run(changes).and_then(|()| self.follow_tree()).map_err(into_io)?;
        self.gap_file.update(&self.runs).map_err(into_io)?;
        while self.runs.count() > MAX_RUNS && self.merge()? {}
        Ok(())
    }

    /// Takes one step towards fewer runs. Returns false if there was nothing to do.
    pub fn merge(&mut self) -> io::Result<bool> {
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
        let before = self.tree.current_version().id();
        self.writeback.start_at(self.tree.next_table_id());
        // Views keep their tables, so the tree need keep no older value of any row.
        self.tree
            .compact(strategy, SeqNo::MAX)
            .and_then(|()| self.follow_tree())
            .map_err(into_io)?;
        Ok(self.tree.current_version().id() != before)
    }

    fn follow_tree(&mut self) -> lsm_tree::Result<()> {
        self.runs = self.runs.update(&self.tree, &mut self.keepers)?;
        self.keepers.release_unread();
        Ok(())
    }

    fn add_run(&self, changes: impl Iterator<Item = Change>) -> lsm_tree::Result<()> {
        self.writeback.start_at(self.tree.next_table_id());
        let mut run = self.tree.ingestion()?;
        for (key, value) in changes {
            self.writeback.add(key.len() + value.as_ref().map_or(0, |value| value.len()))?;
            match value {
                Some(value) => run.write(key, value)?,
                None => run.write_tombstone(key)?,
            }
        }
        run.finish()
    }
}

/// The tree's `current` file names its list of tables and that list's checksum, but the tree
/// itself never compares them. Without that file, it would begin anew among the old tables.
fn check_table_list(folder: &Path) -> io::Result<()> {
    let corrupt = || {
        io::Error::new(ErrorKind::InvalidData, "the store's list of tables is missing or corrupt")
    };
    let current = match fs::read(folder.join("current")) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let tables = fs::read_dir(folder.join(TABLES_FOLDER)).map_or(0, Iterator::count);
            return if tables == 0 { Ok(()) } else { Err(corrupt()) };
        }
        current => current?,
    };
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
