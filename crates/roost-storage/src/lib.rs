//! A node's rows and its write-ahead log.
//!
//! A shard's state is an ordered map of spaces, each an ordered map of rows. A read passes down
//! through layers: uncommitted (on the leader), committed, being checkpointed, and the store.
//! Only changes are held in memory, so a space that was not written lately costs none.
//!
//! After a crash, [`Storage::open`] gives the rows and preamble of one whole checkpoint and every
//! record that was synced after it, or it reports [`Damage`].

mod arena;
mod checkpoint;
mod compact;
pub mod copier;
mod cursor;
mod disk;
mod empty_spans;
mod generation;
mod layer;
mod memory;
mod packed;
mod pins;
mod reads;
mod schedule;
mod staging;
mod store;
#[cfg(test)]
mod tests;
mod tracker;
mod tree;
mod view;
mod wal;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, ShardId};
pub use roost_types::rows::{
    Patch, ShortKey, Space, Span, WriteSet, end_of, fill_page, join, successor,
};
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use self::arena::Arena;
use self::checkpoint::Summary;
pub use self::checkpoint::{Change, Checkpoint};
pub use self::disk::{Append, Damage, Disk, DiskEvent, DiskTask, Room};
use self::generation::Generation;
use self::layer::Layer;
pub use self::memory::{MemoryDisk, MemoryStore};
pub use self::pins::PINS;
use self::pins::Pins;
pub use self::reads::OpenReads;
use self::schedule::Schedule;
use self::staging::Staging;
pub use self::store::{StoreView, first_stride, space_prefix};
pub use self::tracker::Tracker;
pub use self::view::{ShardView, SpaceView};
use self::wal::Wal;

/// A record's position in the node's log. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordSeq(pub u64);

/// What the shards left on the disk.
pub struct Replay {
    /// As passed to the last [`Storage::checkpoint`] that finished. `None` if there was none.
    pub preamble: Option<Bytes>,
    /// Every whole record logged since that call, in order.
    pub records: Vec<Bytes>,
}

pub struct Storage {
    shards: Map<ShardId, ShardRows>,
    /// Holds the bytes of every shard's committed changes.
    arena: Arena,
    store: StoreView,
    reads: Arc<OpenReads>,
    /// Since when a read of the store has been seen to be open.
    reading_since: Option<Instant>,
    room: Room,
    /// What has been installed since the disk came to its last room.
    copied_into_last_bytes: usize,
    wal: Wal,
    tracker: Tracker,
    checkpoint_bytes: usize,
    schedule: Schedule,
    /// The last record that the checkpoint in flight sums up, and when it began.
    checkpointing: Option<(RecordSeq, Instant)>,
    /// Of shards that were cleared since the last flush, to be freed on another thread.
    garbage: Vec<(Arc<Generation>, Pins)>,
    /// For the disk.
    tasks: Vec<DiskTask>,
}

struct ShardRows {
    staging: Staging,
    committed: ShardView,
    pins: Pins,
}

impl ShardRows {
    fn new(shard: ShardId, store: &StoreView) -> Self {
        Self {
            staging: Staging::default(),
            committed: ShardView::stored(shard, store),
            pins: Pins::default(),
        }
    }
}

impl Storage {
    pub fn open(random: &mut Rng, disk: Disk) -> Result<(Self, Replay), Damage> {
        let Disk { store, reads, segments, checkpoint_bytes } = disk;
        let summary = Summary::read(&store)?;
        let log_start = summary.as_ref().map(|summary| summary.log);
        let (wal, records) = Wal::open(&segments, log_start, random.u64(..))?;
        let mut schedule = Schedule::new(checkpoint_bytes, random);
        schedule.on_replayed(records.iter().map(Bytes::len).sum());
        let (shards, arena, tracker) = Default::default();
        let storage = Self {
            shards,
            arena,
            store,
            reads,
            reading_since: None,
            room: Room::Ample,
            copied_into_last_bytes: 0,
            wal,
            tracker,
            checkpoint_bytes,
            schedule,
            checkpointing: None,
            garbage: Vec::new(),
            tasks: Vec::new(),
        };
        Ok((storage, Replay { preamble: summary.map(|summary| summary.preamble), records }))
    }

    /// Adds a record to the next group commit, which begins at once.
    pub fn log(&mut self, record: &impl Serialize) -> RecordSeq {
        self.log_by(record, Instant::default())
    }

    /// As [`Self::log`], for a record that need not be durable before it is `wanted`.
    pub fn log_by(&mut self, record: &impl Serialize, wanted: Instant) -> RecordSeq {
        let (seq, bytes) = self.wal.log(record, wanted);
        self.schedule.log_bytes += bytes;
        seq
    }

    /// All that has been logged is `wanted` by then at the latest.
    pub fn hurry(&mut self, wanted: Instant) {
        self.wal.hurry(wanted);
    }

    /// Every record up to this one is durable.
    pub fn synced(&self) -> RecordSeq {
        self.wal.synced()
    }

    /// When [`Self::flush`] will next start a group commit.
    pub fn sync_due_at(&self) -> Option<Instant> {
        self.wal.due_at()
    }

    /// Starts a group commit, if one is due.
    pub fn flush(&mut self, now: Instant) {
        self.schedule.observe(now);
        self.reading_since = (!self.reads.try_swap()).then(|| self.reading_since.unwrap_or(now));
        if !self.garbage.is_empty() {
            let garbage = std::mem::take(&mut self.garbage);
            self.discard(garbage);
        }
        if let Some(append) = self.wal.next_append(now) {
            self.tasks.push(DiskTask::Append(append));
        }
    }

    /// What the disk is to do, in order. Every task must be given to it.
    pub fn drain_tasks(&mut self) -> impl Iterator<Item = DiskTask> {
        self.tasks.drain(..)
    }

    pub fn on_disk(&mut self, now: Instant, event: DiskEvent) {
        match event {
            DiskEvent::Synced => self.wal.on_synced(now),
            DiskEvent::Checkpointed(store) => {
                let (covered, _) = self.checkpointing.take().expect("a checkpoint was in flight");
                self.wal.on_checkpointed(covered);
                let shards = self.shards.values_mut();
                let written: Vec<_> = shards.map(|rows| rows.committed.previous.take()).collect();
                let old = self.replace_store(store);
                self.discard((written, old));
            }
            DiskEvent::Room(room) => (self.room, self.copied_into_last_bytes) = (room, 0),
            DiskEvent::Merged(store) => {
                let old = self.replace_store(store);
                self.discard(old);
            }
        }
    }

    /// When the sync in flight began, so that a hung disk can be noticed.
    pub fn syncing_since(&self) -> Option<Instant> {
        self.wal.syncing_since()
    }

    /// A read of the store has been open since then at least, as of the last flush.
    pub fn reading_since(&self) -> Option<Instant> {
        self.reading_since
    }

    pub fn room(&self) -> Room {
        self.room
    }

    /// Pieces of a copy can come faster than checkpoints take them, and can be more than the disk holds.
    /// Small shards fit even in the last room.
    pub fn takes_copies(&self) -> bool {
        !self.is_behind() && self.copied_into_last_bytes < self.checkpoint_bytes / 2
    }

    pub fn checkpointing_since(&self) -> Option<Instant> {
        self.checkpointing.map(|(_, began)| began)
    }

    pub fn wants_checkpoint(&self, now: Instant) -> bool {
        self.checkpoint_due_at().is_some_and(|due| due <= now)
    }

    /// `None` while there is nothing to write, or a checkpoint is in flight.
    pub fn checkpoint_due_at(&self) -> Option<Instant> {
        self.schedule.due_at().filter(|_| !self.is_checkpointing())
    }

    pub fn is_checkpointing(&self) -> bool {
        self.checkpointing.is_some()
    }

    /// Whether changes come faster than checkpoints take them. Writers must then wait, or memory
    /// would grow without bound.
    pub fn is_behind(&self) -> bool {
        self.is_checkpointing() && self.schedule.is_far_overdue()
    }

    /// Writes all committed rows to the store, atomically with `preamble`, which must sum up every
    /// record logged so far. The log before this point is then reused.
    pub fn checkpoint(&mut self, now: Instant, random: &mut Rng, preamble: Bytes) {
        assert!(!self.is_checkpointing(), "only one checkpoint may be in flight");
        let log = self.wal.cut();
        self.checkpointing = Some((log.after, now));
        self.schedule = Schedule::new(self.checkpoint_bytes, random);
        self.arena = Arena::default();
        let mut shards = BTreeMap::new();
        for (&shard, rows) in &mut self.shards {
            let generation = std::mem::take(&mut rows.committed.current);
            shards.insert(shard, generation.clone());
            rows.committed.previous = Some(generation);
        }
        let checkpoint = Checkpoint { shards, summary: Summary { log, preamble } };
        self.tasks.push(DiskTask::Checkpoint(checkpoint));
    }

    /// On a leader: adds to the open entry, which will have this index.
    pub fn stage(&mut self, shard: ShardId, index: LogIndex, space: &Space, patch: Patch) {
        assert!(!space.0.contains(&0), "{space:?} has a zero byte in its name");
        self.rows(shard).staging.stage(index, space, patch);
    }

    /// Closes the open entry, if anything was staged. Its rows stay visible in [`Self::latest`].
    pub fn seal(&mut self, shard: ShardId) -> Option<WriteSet> {
        self.shards.get_mut(&shard)?.staging.seal()
    }

    /// Forgets everything staged and not yet applied.
    pub fn discard_staged(&mut self, shard: ShardId) {
        self.rows(shard).staging = Staging::default();
    }

    /// Applies a committed entry, on a leader or a follower.
    pub fn apply(&mut self, shard: ShardId, index: LogIndex, writes: &WriteSet) {
        let rows = self.shards.entry(shard).or_insert_with(|| ShardRows::new(shard, &self.store));
        let ShardRows { staging, committed, pins } = rows;
        for (space, edits) in writes.spaces() {
            if space == PINS.0 {
                pins.apply(edits, committed);
            }
            staging.retire(index, space, edits);
            self.tracker.on_edits(shard, space, edits, writes);
            let generation = Arc::make_mut(&mut committed.current);
            self.schedule.memory_bytes += generation.edit(space, edits, &mut self.arena);
        }
    }

    /// Applies an entry or a chunk of a copy, on a member that lacks some of the shard's rows. It
    /// pins no view, since a reader would take that part for the whole.
    pub fn install(&mut self, shard: ShardId, index: LogIndex, rows: &WriteSet) {
        if self.room == Room::Last {
            self.copied_into_last_bytes += rows.len();
        }
        self.apply(shard, index, rows);
        self.rows(shard).pins = Pins::default();
    }

    /// Drops all rows of the shard, staged ones too.
    pub fn clear_shard(&mut self, shard: ShardId) {
        self.discard_staged(shard);
        self.tracker.on_shard_cleared(shard);
        let ShardRows { committed, pins, .. } = self.rows(shard);
        let changes = std::mem::replace(&mut committed.current, Arc::new(Generation::cleared()));
        let pins = std::mem::take(pins);
        self.garbage.push((changes, pins));
        self.schedule.memory_bytes += size_of::<Generation>();
    }

    /// With uncommitted rows.
    pub fn latest(&self, shard: ShardId, space: &Space) -> SpaceView {
        let staged = self.shards.get(&shard).and_then(|rows| rows.staging.get(space));
        self.committed(shard, space).under(staged.map(|staged| Layer::Tree(staged.layer.clone())))
    }

    /// The last entry that staged a change to the space, unless that has been applied.
    pub fn staged_index(&self, shard: ShardId, space: &Space) -> Option<LogIndex> {
        self.shards.get(&shard)?.staging.get(space).map(|staged| staged.last)
    }

    pub fn committed(&self, shard: ShardId, space: &Space) -> SpaceView {
        match self.shards.get(&shard) {
            Some(rows) => rows.committed.space(space),
            None => self.shard_view(shard).space(space),
        }
    }

    pub fn shard_view(&self, shard: ShardId) -> ShardView {
        let known = self.shards.get(&shard).map(|rows| rows.committed.clone());
        known.unwrap_or_else(|| ShardView::stored(shard, &self.store))
    }

    /// The view that a row of [`PINS`] names, if this node keeps it.
    pub fn pinned(&self, shard: ShardId, name: &[u8]) -> Option<ShardView> {
        self.shards.get(&shard)?.pins.get(name).cloned()
    }

    pub fn tracker(&mut self) -> &mut Tracker {
        &mut self.tracker
    }

    fn discard(&mut self, garbage: impl Send + 'static) {
        self.tasks.push(DiskTask::Discard(Box::new(garbage)));
    }

    fn replace_store(&mut self, store: StoreView) -> StoreView {
        self.shards.values_mut().for_each(|rows| rows.committed.store = store.clone());
        std::mem::replace(&mut self.store, store)
    }

    fn rows(&mut self, shard: ShardId) -> &mut ShardRows {
        self.shards.entry(shard).or_insert_with(|| ShardRows::new(shard, &self.store))
    }
}
