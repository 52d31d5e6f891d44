//! A node's rows and its write-ahead log.
//!
//! A shard's state is an ordered map of spaces, each an ordered map of rows. A read passes down
//! through layers: uncommitted (on the leader), committed, being checkpointed, and the store.
//! Only changes are held in memory, so a space that was not written lately costs none.
//!
//! After a crash, [`Storage::open`] gives the rows and preamble of one whole checkpoint and every
//! record that was synced after it, or it reports [`Damage`].
//!
//! Each shard's rows have their own locks, and the log has one, so threads that work on different
//! shards meet only when they log. No lock is held while the store is read.

mod arena;
mod backlog;
mod checkpoint;
mod compact;
pub mod copier;
mod cow_map;
mod cursor;
mod disk;
mod empty_spans;
mod fresh_rows;
mod generation;
mod headway;
mod kept_log;
mod key_filter;
mod layer;
mod log;
mod memory;
mod packed;
mod pins;
mod proofs;
mod reading;
mod reads;
mod rebuilt;
mod repeats;
mod room;
mod schedule;
mod segment;
mod shard_rows;
mod staging;
mod store;
mod sync_mark;
#[cfg(test)]
mod tests;
mod tracker;
mod tree;
mod unsorted_rows;
mod view;
mod wal;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use bytes::Bytes;
use fastrand::Rng;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, ShardId};
pub use roost_types::rows::{
    Patch, ShortKey, Space, Span, WriteSet, end_of, fill_page, join, successor, with_joined,
};
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use self::checkpoint::Summary;
pub use self::checkpoint::{Change, Checkpoint};
pub use self::cow_map::{CowMap, RowRef};
pub use self::disk::{Append, Damage, Disk, DiskEvent, DiskTask};
use self::generation::Generation;
pub use self::headway::Headway;
pub use self::kept_log::KEPT_LOG;
pub use self::key_filter::KeyFilter;
use self::log::{NodeLog, SharedLog};
pub use self::memory::{MemoryDisk, MemoryStore, SharedRows};
pub use self::pins::PINS;
pub use self::proofs::{ProvedRows, RowsProof};
pub use self::reading::{PendingRead, ReadTask};
pub use self::reads::OpenReads;
pub use self::rebuilt::RebuiltShard;
pub use self::room::{DiskSpace, OwedBytes, Room};
pub use self::segment::LogSegment;
use self::shard_rows::{AppliedNews, ShardRows};
pub use self::staging::OpenRows;
pub use self::store::{CHECKPOINT_KEY, StoreView, first_stride, space_prefix};
pub use self::sync_mark::SyncMark;
pub use self::tracker::Tracker;
pub use self::view::{ShardView, SpaceView};
pub use self::wal::Records;

/// A record's position in the node's log. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordSeq(pub u64);

/// What the shards left on the disk.
pub struct Replay {
    /// As passed to the last [`Storage::checkpoint`] that finished. `None` if there was none.
    pub preamble: Option<Bytes>,
    /// Every whole record logged since that call, in order.
    pub records: Records,
}

/// A handle to the node's rows and its log. Clones share both, and may be used on any thread.
///
/// One thread at a time may change a given shard. One thread alone calls [`Self::flush`],
/// [`Self::drain_tasks`], [`Self::on_disk`] and [`Self::checkpoint`].
#[derive(Clone)]
pub struct Storage(Arc<Parts>);

struct Parts {
    /// Replaced as a whole, which is rare, so finding a shard takes no lock.
    table: ArcSwap<ShardTable>,
    news: Arc<AppliedNews>,
    log: SharedLog,
}

#[derive(Clone)]
struct ShardTable {
    shards: Map<ShardId, Arc<ShardRows>>,
    /// For shards that have had no change yet. The others keep their own.
    store: StoreView,
}

impl Storage {
    pub fn open(random: &mut Rng, mut disk: Disk) -> Result<(Self, Replay), Damage> {
        let summary = Summary::read(&disk.store)?;
        let (log, records) = NodeLog::open(random, &mut disk, summary.as_ref().map(|it| it.log))?;
        let table = ArcSwap::from_pointee(ShardTable { shards: Map::default(), store: disk.store });
        let parts = Parts { table, news: Arc::default(), log: SharedLog::new(log) };
        let preamble = summary.map(|summary| summary.preamble);
        Ok((Self(Arc::new(parts)), Replay { preamble, records }))
    }

    /// Adds a record to the next group commit, which begins at once.
    pub fn log(&self, record: &impl Serialize) -> RecordSeq {
        self.log_by(record, Instant::default())
    }

    /// As [`Self::log`], for a record that need not be durable before it is `wanted`.
    pub fn log_by(&self, record: &impl Serialize, wanted: Instant) -> RecordSeq {
        self.0.log.change(|log| log.add(record, wanted))
    }

    /// All that has been logged is `wanted` by then at the latest.
    pub fn hurry(&self, wanted: Instant) {
        self.0.log.change(|log| log.wal.hurry(wanted));
    }

    /// Every record up to this one is durable.
    pub fn synced(&self) -> RecordSeq {
        self.0.log.synced()
    }

    /// When [`Self::flush`] will next start a group commit.
    pub fn sync_due_at(&self) -> Option<Instant> {
        self.0.log.read().wal.due_at()
    }

    /// Starts a group commit, if one is due.
    pub fn flush(&self, now: Instant) {
        self.0.log.change(|log| {
            self.count_memory(log);
            log.flush(now);
        });
    }

    /// What the disk is to do, in order. Every task must be given to it.
    pub fn drain_tasks(&self) -> impl Iterator<Item = DiskTask> + use<> {
        let orderings = std::mem::take(&mut *self.0.news.tasks.lock());
        let tasks = self.0.log.change(|log| std::mem::take(&mut log.tasks));
        tasks.into_iter().chain(orderings.into_iter().map(DiskTask::Read))
    }

    /// Has another thread run the task.
    pub fn read_aside(&self, task: ReadTask) {
        self.0.log.change(|log| log.tasks.push(DiskTask::Read(task)));
    }

    /// Has another thread free it.
    pub fn discard(&self, garbage: impl Send + 'static) {
        self.0.log.change(|log| log.garbage.push(Box::new(garbage)));
    }

    pub fn on_disk(&self, now: Instant, event: DiskEvent) {
        match event {
            DiskEvent::Synced => self.0.log.change(|log| log.on_synced(now)),
            DiskEvent::Checkpointed(store) => {
                self.0.log.change(|log| log.on_checkpointed());
                self.replace_store(&store, |view| view.previous.take());
            }
            DiskEvent::Read => {}
            DiskEvent::Measured(space) => self.0.log.change(|log| log.on_measured(space)),
            DiskEvent::Merged(store) => self.replace_store(&store, |_| None),
        }
    }

    /// When the sync in flight began, so that a hung disk can be noticed.
    pub fn syncing_since(&self) -> Option<Instant> {
        self.0.log.read().wal.syncing_since()
    }

    /// When the sync in flight will end, if it takes as long as the last few.
    pub fn sync_ends_at(&self) -> Option<Instant> {
        self.0.log.read().wal.sync_ends_at()
    }

    /// A read of the store has been open since then at least, as of the last flush.
    pub fn reading_since(&self) -> Option<Instant> {
        self.0.log.read().reading_since
    }

    pub fn room(&self) -> Room {
        self.0.log.room()
    }

    /// Whether so many more bytes would fit in the log, and then in a checkpoint.
    pub fn can_log(&self, bytes: u64) -> bool {
        self.room() == Room::Ample || bytes <= self.0.log.read().account.loggable_bytes()
    }

    /// Whether the next checkpoint may keep so much of the log for a continuous backup.
    pub fn reserve_for_backlog(&self, bytes: u64) -> bool {
        self.0.log.change(|log| log.account.reserve_for_backlog(bytes))
    }

    /// Pieces of a copy can come faster than checkpoints take them, and can be more than the disk holds.
    /// Small shards fit even in the last room.
    pub fn takes_copies(&self) -> bool {
        self.0.log.read().takes_copies()
    }

    /// False once copies have used up their part of the last room.
    pub fn has_room_for_copies(&self) -> bool {
        self.0.log.read().has_room_for_copies()
    }

    /// When the checkpoint in flight began, or was last seen to make [`Headway`].
    pub fn checkpoint_advanced_at(&self) -> Option<Instant> {
        self.0.log.read().checkpoint_advanced_at()
    }

    pub fn wants_checkpoint(&self, now: Instant) -> bool {
        self.checkpoint_due_at().is_some_and(|due| due <= now)
    }

    /// `None` while there is nothing to write, or a checkpoint is in flight.
    pub fn checkpoint_due_at(&self) -> Option<Instant> {
        self.0.log.read().checkpoint_due_at()
    }

    pub fn is_checkpointing(&self) -> bool {
        self.checkpoint_advanced_at().is_some()
    }

    /// Whether changes come faster than checkpoints take them. Writers must then wait, or memory
    /// would grow without bound.
    pub fn is_behind(&self) -> bool {
        self.0.log.is_behind()
    }

    /// Whether far more changes wait than this node's own writers could have made. The leaders that it
    /// follows are then faster than its store.
    pub fn is_outrun(&self) -> bool {
        self.0.log.read().is_outrun()
    }

    /// Writes all committed rows to the store, atomically with what `preamble` encodes, which must sum up every
    /// record logged so far. The log before this point is then reused.
    ///
    /// No thread may log or apply from when the preamble is made until this returns.
    pub fn checkpoint(
        &self,
        now: Instant,
        random: &mut Rng,
        preamble: impl Fn() -> Bytes + Send + Sync + 'static,
    ) {
        let table = self.0.table.load();
        let changes = table.shards.iter().map(|(&shard, rows)| (shard, rows.begin_checkpoint()));
        let shards = BTreeMap::from_iter(changes);
        let (log, headway) = self.0.log.change(|log| {
            self.count_memory(log);
            (log.begin_checkpoint(now, random), log.headway.clone())
        });
        let checkpoint = Checkpoint { shards, log, preamble: Box::new(preamble), headway };
        self.0.log.change(|log| log.tasks.push(DiskTask::Checkpoint(checkpoint)));
    }

    /// On a leader: adds to the open entry, which will have this index.
    pub fn stage(&self, shard: ShardId, index: LogIndex, space: &Space, patch: Patch) {
        self.stage_with(shard, index, space, |rows| rows.patch(&patch));
    }

    /// As [`Self::stage`], with no patch to build. `write` must not use the storage. Returns the size of
    /// the keys and values that it wrote.
    pub fn stage_with(
        &self,
        shard: ShardId,
        index: LogIndex,
        space: &Space,
        write: impl FnOnce(&mut OpenRows<'_>),
    ) -> usize {
        self.change(shard, |rows| rows.staging().stage(index, space, write))
    }

    /// Closes the open entry, if anything was staged. Its rows stay visible in [`Self::latest`].
    pub fn seal(&self, shard: ShardId) -> Option<WriteSet> {
        self.find(shard, |rows| rows.staging().seal())?
    }

    /// Forgets everything staged and not yet applied.
    pub fn discard_staged(&self, shard: ShardId) {
        self.find(shard, |rows| std::mem::take(&mut *rows.staging()));
    }

    /// Applies a committed entry, on a leader or a follower.
    pub fn apply(&self, shard: ShardId, index: LogIndex, writes: &WriteSet) {
        self.change(shard, |rows| rows.apply(index, writes));
        self.0.log.change(|log| self.count_memory(log));
    }

    /// Whether [`Self::apply_long_backlogs`] has work.
    pub fn has_long_backlog(&self) -> bool {
        self.0.news.has_long_backlog.load(Relaxed)
    }

    /// Does the work that [`Self::apply`] has put off for followed shards, which would otherwise fall
    /// to their next reader. For a thread that has time to spare.
    pub fn apply_long_backlogs(&self) {
        self.0.news.has_long_backlog.store(false, Relaxed);
        self.0.table.load().shards.values().for_each(|rows| rows.offer_to_apply());
    }

    /// Applies an entry or a chunk of a copy, on a member that lacks some of the shard's rows. It
    /// pins no view, since a reader would take that part for the whole.
    pub fn install(&self, shard: ShardId, index: LogIndex, rows: &WriteSet) {
        self.change(shard, |own| own.install(index, rows));
        self.0.log.change(|log| {
            log.on_copied(rows.len());
            self.count_memory(log);
        });
    }

    /// Drops all rows of the shard, staged ones too.
    pub fn clear_shard(&self, shard: ShardId) {
        let garbage = self.change(shard, |rows| rows.clear());
        self.0.log.change(|log| {
            log.garbage.push(Box::new(garbage));
            log.schedule.memory_bytes += size_of::<Generation>();
        });
    }

    /// With uncommitted rows.
    pub fn latest(&self, shard: ShardId, space: &Space) -> SpaceView {
        self.find(shard, |rows| rows.latest(space)).unwrap_or_else(|| self.committed(shard, space))
    }

    /// The last entry that staged a change to the space, unless that has been applied.
    pub fn staged_index(&self, shard: ShardId, space: &Space) -> Option<LogIndex> {
        self.find(shard, |rows| rows.staging().get(space).map(|staged| staged.last))?
    }

    pub fn committed(&self, shard: ShardId, space: &Space) -> SpaceView {
        let changed = self.find(shard, |rows| rows.committed_space(space));
        changed.unwrap_or_else(|| self.read(shard, |view| view.space(space)))
    }

    /// The member says that its rows are whole and as of this entry, or with `None` that they may not
    /// be read. Entries that it applies from then on count without another call.
    pub fn set_applied(&self, shard: ShardId, index: Option<LogIndex>) {
        self.change(shard, |rows| rows.set_applied(index));
    }

    pub fn prove(&self, shard: ShardId, now: Instant, proof: RowsProof) {
        self.change(shard, |rows| rows.committed_for(None).proofs.add(now, proof));
    }

    /// Committed rows, if any proof covers them.
    pub fn proved(&self, shard: ShardId, space: &Space) -> Option<ProvedRows> {
        self.find(shard, |rows| {
            let committed = rows.committed_for(Some(space));
            let RowsProof { until, leader, .. } = committed.proofs.best()?;
            Some(ProvedRows { rows: committed.view.space(space), until, leader })
        })?
    }

    pub fn shard_view(&self, shard: ShardId) -> ShardView {
        self.read(shard, ShardView::clone)
    }

    /// The view that a row of [`PINS`] names, if this node keeps it.
    pub fn pinned(&self, shard: ShardId, name: &[u8]) -> Option<ShardView> {
        self.find(shard, |rows| rows.committed().pins.get(name).cloned())?
    }

    pub fn tracker(&self) -> Tracker<'_> {
        Tracker(self)
    }

    fn count_memory(&self, log: &mut NodeLog) {
        log.schedule.memory_bytes += self.0.news.memory_bytes.swap(0, Relaxed);
    }

    /// `written` takes from a shard's view the changes that the new store holds.
    fn replace_store(
        &self,
        store: &StoreView,
        written: fn(&mut ShardView) -> Option<Arc<Generation>>,
    ) {
        // A shard that is added after this gets the new store, and any other is in the old table.
        let old =
            self.0.table.rcu(|old| ShardTable { store: store.clone(), ..ShardTable::clone(old) });
        let replace = |rows: &Arc<ShardRows>| {
            let mut staging = rows.staging();
            staging.drop_views();
            let view = &mut rows.committed().view;
            (written(view), std::mem::replace(&mut view.store, store.clone()))
        };
        let replaced: Vec<_> = old.shards.values().map(replace).collect();
        self.0.log.change(|log| log.tasks.push(DiskTask::Discard(Box::new((replaced, old)))));
    }

    fn read<T>(&self, shard: ShardId, read: impl FnOnce(&ShardView) -> T) -> T {
        let table = self.0.table.load();
        match table.shards.get(&shard) {
            Some(rows) => read(&rows.committed().view),
            None => read(&ShardView::stored(shard, &table.store)),
        }
    }

    /// `None` if the shard has had no change since the node started.
    fn find<T>(&self, shard: ShardId, visit: impl FnOnce(&ShardRows) -> T) -> Option<T> {
        self.0.table.load().shards.get(&shard).map(|rows| visit(rows))
    }

    fn change<T>(&self, shard: ShardId, change: impl FnOnce(&ShardRows) -> T) -> T {
        loop {
            if let Some(rows) = self.0.table.load().shards.get(&shard) {
                return change(rows);
            }
            self.0.table.rcu(|old| {
                let mut table = ShardTable::clone(old);
                let unchanged = || Arc::new(ShardRows::new(shard, &old.store, self.0.news.clone()));
                table.shards.entry(shard).or_insert_with(unchanged);
                table
            });
        }
    }
}
