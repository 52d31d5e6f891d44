//! Tables: files of sorted entries that never change. An entry is a row or a tombstone.
//!
//! Their format is `lsm-tree`'s, which checks each block's checksum when it is read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{Cache, Checksum, DescriptorTable, InternalValue, Result, SeqNo, Slice, TableId};
use parking_lot::Mutex;
use roost_core::storage::{CHECKPOINT_KEY, KeyFilter};
use roost_process::descriptors::Descriptors;
use serde::{Deserialize, Serialize};

use super::shared_filters::{FilterEra, SharedFilters};
use super::space_filter::{SpaceFilter, SpaceFilterBuilder, SpaceHash};
use super::trailer;
use crate::folder::{SHRINK_BYTES, sync_folder};

/// For reads that follow each other through a block. The kernel's page cache does the rest.
const CACHE_BYTES: u64 = 1 << 20;

/// `lsm-tree` ends a block with the entry that reaches this.
pub(super) const BLOCK_BYTES: u64 = 4 << 10;

/// An entry over this size makes its block dear to load, and perhaps too large for the cache.
const LARGE_ENTRY_BYTES: u64 = 4 * BLOCK_BYTES;

/// A seek within a block decodes up to this many rows.
const ROWS_PER_RESTART: u8 = 4;

/// Takes a disk about as long as one sync of the log. If it got a whole table at once, the syncs
/// of every log on it would queue behind that.
const SYNC_BYTES: u64 = 256 << 10;

/// About one absent key in fifty then goes on to the stored filter.
const FILTER_BITS_PER_KEY: usize = 10;

/// The caches tell trees apart, and serve only one.
const TREE: lsm_tree::TreeId = 0;

pub(super) type Entry = InternalValue;

pub(super) fn bytes_of(entry: &Entry) -> u64 {
    (entry.key.user_key.len() + entry.value.len()) as u64
}

/// Whether the entry needs a table of its own. A checkpoint's summary can be megabytes, and no cache
/// holds it. In a table with rows, each read that came near their end would load and check all of it.
pub(super) fn stands_alone(entry: &Entry) -> bool {
    bytes_of(entry) > BLOCK_BYTES && *entry.key.user_key == *CHECKPOINT_KEY
}

/// A copy, since the entry's own key may keep its whole block in memory.
pub(super) fn key_of(entry: &Entry) -> Bytes {
    Bytes::copy_from_slice(&entry.key.user_key)
}

pub(super) fn stamp_of(file: &lsm_tree::Table) -> u128 {
    *file.metadata.created_at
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

/// What the manifest says of a table. Sizes are of keys and values.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct TableInfo {
    pub id: TableId,
    /// When the file was written. It only tells this table from another store's of the same number.
    pub stamp: u128,
    pub bytes: u64,
    pub largest_entry: u64,
    /// An estimate of what rewriting the table would leave out. Reads never depend on it.
    pub dead_bytes: u64,
}

/// An open table, with its Bloom filter and its index in memory.
pub(super) struct Table {
    file: lsm_tree::Table,
    info: TableInfo,
    filters: Option<OwnFilters>,
    /// Supersedes the figure in `info`. Only the store's thread uses it.
    dead_bytes: AtomicU64,
    /// Kept only beside a large block, which each absent key that passes the filters would load.
    last_gap: Mutex<Range<Bytes>>,
}

/// These are made as a table is written, and are not stored.
struct OwnFilters {
    spaces: SpaceFilter,
    /// The stored filter takes several waits for memory, and lets one absent key in a hundred read a block.
    keys: KeyFilter,
    era: FilterEra,
}

impl Table {
    pub fn info(&self) -> TableInfo {
        TableInfo { dead_bytes: self.dead_bytes.load(Relaxed).min(self.info.bytes), ..self.info }
    }

    pub fn add_dead(&self, bytes: u64) {
        self.dead_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn dead_share(&self) -> f64 {
        self.info().dead_bytes as f64 / self.info.bytes.max(1) as f64
    }

    /// Leaves out the filter and the index.
    pub fn file_bytes(&self) -> u64 {
        self.file.metadata.file_size
    }

    pub fn dead_file_bytes(&self) -> u64 {
        (self.file_bytes() as f64 * self.dead_share()) as u64
    }

    pub fn has_large_block(&self) -> bool {
        self.info.largest_entry > LARGE_ENTRY_BYTES
    }

    pub fn has_tombstones(&self) -> bool {
        self.file.tombstone_count() > 0
    }

    /// The first and the last.
    pub fn keys(&self) -> (&[u8], &[u8]) {
        let range = &self.file.metadata.key_range;
        (range.min(), range.max())
    }

    pub fn era(&self) -> FilterEra {
        self.filters.as_ref().map(|own| own.era).unwrap_or_default()
    }

    pub fn prefetch_filter(&self, probe: Probe<'_>) {
        self.filters.iter().for_each(|own| own.keys.prefetch(probe.hash));
    }

    /// Reads no block.
    pub fn may_contain(&self, probe: Probe<'_>) -> bool {
        let filter = self.file.pinned_filter_block.as_ref();
        self.filters.as_ref().is_none_or(|own| own.keys.may_contain(probe.hash))
            && filter.is_none_or(|filter| filter.maybe_contains_hash(probe.hash).unwrap_or(true))
    }

    /// Reads no block.
    pub fn may_contain_space(&self, space: SpaceHash) -> bool {
        self.filters.as_ref().is_none_or(|own| own.spaces.may_contain(space))
    }

    pub fn get(&self, probe: Probe<'_>) -> Result<Option<Entry>> {
        if !self.has_large_block() {
            return self.file.get(probe.key, SeqNo::MAX, probe.hash);
        }
        let key = Bytes::copy_from_slice(probe.key);
        if self.last_gap.lock().contains(&key) {
            return Ok(None);
        }
        let mut rest = self.entries((Bound::Included(probe.key.into()), Bound::Unbounded));
        match rest.next().transpose()? {
            Some(next) if *next.key.user_key != *key => {
                *self.last_gap.lock() = key..key_of(&next);
                Ok(None)
            }
            found => Ok(found),
        }
    }

    pub fn entries(
        &self,
        bounds: (Bound<Slice>, Bound<Slice>),
    ) -> impl DoubleEndedIterator<Item = Result<Entry>> {
        self.file.range(bounds)
    }
}

/// The folder of tables. It holds every table too, so that no view is ever the last to let go of
/// one: views are dropped on the node's thread, which must not wait for the disk.
pub(super) struct Tables {
    folder: PathBuf,
    cache: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    open: BTreeMap<TableId, Arc<Table>>,
    /// Above that of every file.
    next_id: TableId,
    pub shared_filters: SharedFilters,
}

impl Tables {
    pub const FOLDER: &str = "tables";

    /// Opens the tables that are `listed`.
    pub fn open(store: &Path, listed: &[TableInfo]) -> Result<Self> {
        let mut tables = Self {
            folder: store.join(Self::FOLDER),
            cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)),
            descriptors: Arc::new(DescriptorTable::new(Descriptors::of_process().tables)),
            open: BTreeMap::new(),
            next_id: 0,
            shared_filters: SharedFilters::default(),
        };
        fs::create_dir_all(&tables.folder)?;
        for &info in listed {
            let file = tables.read(info.id)?;
            if (file.id(), stamp_of(&file)) != (info.id, info.stamp) {
                let why = format!("the file of table {} holds another table", info.id);
                return Err(io::Error::new(ErrorKind::InvalidData, why).into());
            }
            tables.hold(file, info, None);
        }
        tables.next_id = tables.file_ids()?.into_iter().max().map_or(0, |id| id + 1);
        Ok(tables)
    }

    /// They are what a crash left, and may be all that fills the disk.
    pub fn delete_unlisted(&self) -> io::Result<()> {
        self.unlisted()?.try_for_each(|id| fs::remove_file(self.path(id)))
    }

    /// Gives them second names in a folder of the same file system.
    pub fn link_unlisted(&self, folder: &Path) -> io::Result<()> {
        let link = |id: TableId| fs::hard_link(self.path(id), folder.join(id.to_string()));
        self.unlisted()?.try_for_each(link)?;
        sync_folder(folder)
    }

    /// A table that a crash has torn has none.
    pub fn unlisted_summaries(&self) -> io::Result<impl Iterator<Item = Bytes>> {
        let probe = Probe::new(CHECKPOINT_KEY);
        Ok(self.unlisted()?.filter_map(move |id| {
            let found = self.read(id).and_then(|file| file.get(probe.key, SeqNo::MAX, probe.hash));
            // An open file would keep its space when it is deleted.
            self.descriptors.remove_for_table(&(TREE, id).into());
            Some(Bytes::copy_from_slice(&found.ok()??.value))
        }))
    }

    fn unlisted(&self) -> io::Result<impl Iterator<Item = TableId>> {
        Ok(self.file_ids()?.into_iter().filter(|id| !self.open.contains_key(id)))
    }

    fn file_ids(&self) -> io::Result<Vec<TableId>> {
        let files = fs::read_dir(&self.folder)?.collect::<io::Result<Vec<_>>>()?;
        Ok(files.iter().filter_map(|it| it.file_name().to_string_lossy().parse().ok()).collect())
    }

    pub fn get(&self, id: TableId) -> Option<&Arc<Table>> {
        self.open.get(&id)
    }

    /// Of every table that has not been freed.
    pub fn file_bytes(&self) -> u64 {
        self.open.values().map(|table| table.file_bytes()).sum()
    }

    pub fn name_next(&mut self) -> TableName {
        let id = self.next_id;
        self.next_id += 1;
        TableName { id, path: self.path(id) }
    }

    pub fn adopt(&mut self, table: WrittenTable) -> Result<Arc<Table>> {
        let WrittenTable { info, spaces, keys, hashes } = table;
        let file = self.read(info.id)?;
        let info = TableInfo { stamp: stamp_of(&file), ..info };
        let others = self.open.values().filter(|it| it.filters.is_some());
        let other_keys = || others.map(|it| it.file.metadata.item_count as usize).sum();
        let era = self.shared_filters.add_table(&hashes, other_keys);
        Ok(self.hold(file, info, Some(OwnFilters { spaces, keys, era })))
    }

    /// Deletes one table that neither the store nor any view reads. Returns false if there is none.
    pub fn free_one(&mut self) -> io::Result<bool> {
        let unread = |(&id, table)| (Arc::strong_count(table) == 1).then_some(id);
        let Some(id) = self.open.iter().find_map(unread) else {
            return Ok(false);
        };
        self.open.remove(&id);
        self.descriptors.remove_for_table(&(TREE, id).into());
        let file = File::options().write(true).open(self.path(id))?;
        let slices = file.metadata()?.len().div_ceil(SHRINK_BYTES);
        (0..slices).rev().try_for_each(|rest| file.set_len(rest * SHRINK_BYTES))?;
        fs::remove_file(self.path(id))?;
        // Freed blocks are discarded when the file system next commits. That would be in a sync of
        // the log, and for all the tables that were freed since the last.
        sync_folder(&self.folder)?;
        Ok(true)
    }

    fn read(&self, id: TableId) -> Result<lsm_tree::Table> {
        let (cache, descriptors) = (self.cache.clone(), Some(self.descriptors.clone()));
        // Nothing compares the checksum of a whole file, and the order of runs stands for sequence.
        let (path, checksum, seqno, pin) = (self.path(id), Checksum::from_raw(0), 0, true);
        trailer::check_contents(&path)?;
        lsm_tree::Table::recover(path, checksum, seqno, TREE, cache, descriptors, pin, pin)
    }

    fn hold(
        &mut self,
        file: lsm_tree::Table,
        info: TableInfo,
        filters: Option<OwnFilters>,
    ) -> Arc<Table> {
        let (dead_bytes, last_gap) = (info.dead_bytes.into(), Mutex::default());
        let table = Arc::new(Table { file, info, filters, dead_bytes, last_gap });
        self.open.insert(info.id, table.clone());
        table
    }

    fn path(&self, id: TableId) -> PathBuf {
        self.folder.join(id.to_string())
    }
}

/// Of a table that is yet to be written. Unlike a writer, it can go to another thread.
pub(super) struct TableName {
    id: TableId,
    path: PathBuf,
}

pub(super) struct TableWriter {
    writer: lsm_tree::table::Writer,
    /// A second handle, since the writer itself syncs only at the end.
    file: File,
    info: TableInfo,
    spaces: SpaceFilterBuilder,
    /// Of its keys.
    hashes: Vec<u64>,
    synced_bytes: u64,
}

impl TableWriter {
    /// An index `in_pieces` is read as it is needed. A whole one stays in memory.
    pub fn create(TableName { id, path }: TableName, in_pieces: bool) -> Result<Self> {
        let writer = lsm_tree::table::Writer::new(path.clone(), id, 0)?
            .use_data_block_restart_interval(ROWS_PER_RESTART);
        Ok(Self {
            writer: if in_pieces { writer.use_partitioned_index() } else { writer },
            file: File::open(path)?,
            info: TableInfo { id, ..TableInfo::default() },
            spaces: SpaceFilterBuilder::default(),
            hashes: Vec::new(),
            synced_bytes: 0,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.info.bytes
    }

    /// Keys must rise.
    pub fn add(&mut self, mut entry: Entry) -> Result<()> {
        if self.info.bytes - self.synced_bytes >= SYNC_BYTES {
            self.synced_bytes = self.info.bytes;
            self.file.sync_data()?;
        }
        self.info.bytes += bytes_of(&entry);
        self.info.largest_entry = self.info.largest_entry.max(bytes_of(&entry));
        self.spaces.add(&entry.key.user_key);
        self.hashes.push(Probe::new(&entry.key.user_key).hash);
        entry.key.seqno = 0;
        self.writer.write(entry)
    }

    /// Makes the table and its name durable. An empty one leaves no file.
    pub fn finish(self) -> Result<Option<WrittenTable>> {
        let Self { writer, info, spaces, hashes, .. } = self;
        let keys = KeyFilter::of(hashes.len() * FILTER_BITS_PER_KEY / 8, hashes.iter().copied());
        Ok(writer.finish()?.map(|_| WrittenTable { info, spaces: spaces.build(), keys, hashes }))
    }
}

/// A table that has yet to be [adopted](Tables::adopt).
pub(super) struct WrittenTable {
    info: TableInfo,
    spaces: SpaceFilter,
    keys: KeyFilter,
    hashes: Vec<u64>,
}
