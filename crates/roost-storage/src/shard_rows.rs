//! One shard's rows, which share nothing with another shard's but the store.
//!
//! The shard's thread changes them, and any thread may take a view. An entry is applied under one
//! hold of the lock, so no view shows part of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arrayvec::ArrayVec;
use parking_lot::{Mutex, MutexGuard};
use roost_types::ids::{LogIndex, ShardId};

use super::arena::Arena;
use super::backlog::EntryBacklog;
use super::generation::Generation;
use super::pins::Pins;
use super::proofs::ShardProofs;
use super::reading::ReadTasks;
use super::staging::Staging;
use super::tracker::{Touched, TrackedSpaces};
use super::{PINS, ShardView, Space, SpaceView, StoreView, WriteSet};

/// So many spaces' layers come from memory together.
const PREFETCHED_SPACES: usize = 16;

/// The locks are taken in this order. Staged rows have their own so that a leader's turns keep no reader
/// of committed rows waiting.
pub(super) struct ShardRows {
    staging: Mutex<Staging>,
    committed: Mutex<Committed>,
    /// Entries leave it only while `committed` is locked, and are applied before that is unlocked.
    backlog: Mutex<EntryBacklog>,
    /// `committed` is not up to date with the backlog. It changes only under the backlog's lock.
    is_behind: AtomicBool,
    news: Arc<AppliedNews>,
}

/// What applying tells the node of, for all shards, on whichever thread it happens.
#[derive(Default)]
pub(super) struct AppliedNews {
    pub touched: Touched,
    pub tasks: ReadTasks,
    /// About how much memory it has taken since this was last emptied.
    pub memory_bytes: AtomicUsize,
    /// Some backlog has grown long since this was last cleared.
    pub has_long_backlog: AtomicBool,
}

pub(super) struct Committed {
    pub view: ShardView,
    pub proofs: ShardProofs,
    pub pins: Pins,
    pub tracked: TrackedSpaces,
    /// Holds the bytes of the changes in the view's current generation.
    arena: Arena,
    /// Empty, and kept for its capacity.
    spare: Vec<WriteSet>,
}

impl ShardRows {
    pub fn new(shard: ShardId, store: &StoreView, news: Arc<AppliedNews>) -> Self {
        let (proofs, pins, tracked, arena, spare) = Default::default();
        let view = ShardView::stored(shard, store);
        let committed = Mutex::new(Committed { view, proofs, pins, tracked, arena, spare });
        let (staging, backlog, is_behind) = Default::default();
        Self { staging, committed, backlog, is_behind, news }
    }

    pub fn staging(&self) -> MutexGuard<'_, Staging> {
        self.staging.lock()
    }

    /// With every entry that has been given to [`Self::apply`].
    pub fn committed(&self) -> MutexGuard<'_, Committed> {
        let mut committed = self.committed.lock();
        self.catch_up(&mut committed);
        committed
    }

    /// The same for one space, which most often leaves the backlog alone.
    pub fn committed_space(&self, space: &Space) -> SpaceView {
        self.committed_for(Some(space)).view.space(space)
    }

    /// Only the proofs and that space are sure to be up to date.
    pub fn committed_for(&self, space: Option<&Space>) -> MutexGuard<'_, Committed> {
        let mut committed = self.committed.lock();
        if self.is_behind() {
            let backlog = self.backlog.lock();
            committed.proofs.applied = backlog.ends_at;
            if space.is_some_and(|space| backlog.may_change(&space.0)) {
                drop(backlog);
                self.catch_up(&mut committed);
            }
        }
        committed
    }

    /// Applies the backlog if it is long, unless another thread is at the rows.
    pub fn offer_to_apply(&self) {
        if self.is_behind()
            && self.backlog.lock().is_long()
            && let Some(mut committed) = self.committed.try_lock()
        {
            self.catch_up(&mut committed);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Acquire)
    }

    fn catch_up(&self, committed: &mut Committed) {
        if !self.is_behind() {
            return;
        }
        let (mut backlog, mut entries) =
            (self.backlog.lock(), std::mem::take(&mut committed.spare));
        backlog.take(&mut entries);
        committed.proofs.applied = backlog.ends_at;
        self.is_behind.store(false, Release);
        drop(backlog);
        let counted = entries.iter().map(WriteSet::len).sum();
        let took = committed.apply(&entries, &self.news);
        self.news.memory_bytes.fetch_add(took.saturating_sub(counted), Relaxed);
        entries.clear();
        committed.spare = entries;
    }

    pub fn latest(&self, space: &Space) -> SpaceView {
        self.staging().view(space, || self.committed().view.committed_space(space))
    }

    /// An entry that was not staged here may be left in the backlog.
    pub fn apply(&self, index: LogIndex, writes: &WriteSet) {
        let mut staging = self.staging();
        let is_followed = staging.is_empty();
        staging.drop_views();
        drop(staging);
        // Counted at once, so that a checkpoint falls due even if nobody looks at the rows.
        self.news.memory_bytes.fetch_add(writes.len(), Relaxed);
        let mut backlog = self.backlog.lock();
        let may_wait = backlog.push(index, writes, is_followed);
        self.is_behind.store(true, Release);
        if may_wait && backlog.is_long() {
            self.news.has_long_backlog.store(true, Relaxed);
        }
        drop(backlog);
        if !may_wait {
            drop(self.committed());
            // Until this is done, the staged rows only repeat the committed ones.
            self.staging().retire(index, writes);
        }
    }

    /// Applies the rows at once, and leaves no view pinned.
    pub fn install(&self, index: LogIndex, rows: &WriteSet) {
        let mut committed = self.committed();
        let took = committed.apply(std::slice::from_ref(rows), &self.news);
        self.news.memory_bytes.fetch_add(took, Relaxed);
        committed.proofs.applied = committed.proofs.applied.and(Some(index));
        self.backlog.lock().ends_at = committed.proofs.applied;
        committed.pins = Pins::default();
        drop(committed);
        self.staging().retire(index, rows);
    }

    pub fn set_applied(&self, index: Option<LogIndex>) {
        let mut backlog = self.backlog.lock();
        if std::mem::replace(&mut backlog.ends_at, index) != index {
            self.is_behind.store(true, Release);
        }
    }

    /// While that is so, no entry waits.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.backlog.lock().is_awaited = is_awaited;
    }

    /// Returns what is to be freed.
    pub fn clear(&self) -> impl Send + use<> {
        let mut staging = self.staging();
        let Committed { view, proofs, pins, tracked, .. } = &mut *self.committed();
        *proofs = ShardProofs::default();
        self.backlog.lock().ends_at = None;
        tracked.on_shard_cleared(view.shard, &self.news.touched);
        let changes = std::mem::replace(&mut view.current, Arc::new(Generation::cleared()));
        (std::mem::take(&mut *staging), changes, std::mem::take(pins))
    }

    /// Returns the changes since the last checkpoint, which stay in view until the store has them.
    pub fn begin_checkpoint(&self) -> Arc<Generation> {
        let Committed { view, arena, .. } = &mut *self.committed();
        *arena = Arena::default();
        let next = Arc::new(view.current.successor());
        view.previous.insert(std::mem::replace(&mut view.current, next)).clone()
    }
}

impl Committed {
    /// Returns about how many bytes of memory that took.
    fn apply(&mut self, entries: &[WriteSet], news: &AppliedNews) -> usize {
        let AppliedNews { touched, tasks, .. } = news;
        let Self { view, pins, tracked, arena, .. } = self;
        let mut memory_bytes = 0;
        let mut spaces =
            entries.iter().flat_map(|writes| writes.spaces().map(move |it| (it, writes)));
        let mut batch = ArrayVec::<_, PREFETCHED_SPACES>::new();
        loop {
            batch.extend(spaces.by_ref().take(PREFETCHED_SPACES));
            if batch.is_empty() {
                return memory_bytes;
            }
            view.current.prefetch(batch.iter().map(|&((space, _), _)| space));
            for ((space, edits), writes) in batch.drain(..) {
                if space == PINS.0 {
                    pins.apply(edits, view);
                }
                tracked.on_edits((view.shard, space), edits, writes, touched);
                memory_bytes += Arc::make_mut(&mut view.current).edit(space, edits, arena, tasks);
            }
        }
    }
}
