//! One shard's rows, which share nothing with another shard's but the store.
//!
//! The shard's thread changes them, and any thread may take a view. An entry is applied under one
//! hold of the lock, so no view shows part of it.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use roost_types::ids::{LogIndex, ShardId};

use super::arena::Arena;
use super::generation::Generation;
use super::layer::Layer;
use super::pins::Pins;
use super::proofs::ShardProofs;
use super::staging::Staging;
use super::tracker::{Touched, TrackedSpaces};
use super::{PINS, ShardView, Space, SpaceView, StoreView, WriteSet};

/// Whoever holds both locks takes `staging` first. They are apart so that a leader's turns keep no
/// reader of committed rows waiting.
pub(super) struct ShardRows {
    staging: Mutex<Staging>,
    committed: Mutex<Committed>,
}

pub(super) struct Committed {
    pub view: ShardView,
    pub proofs: ShardProofs,
    pub pins: Pins,
    pub tracked: TrackedSpaces,
    /// Holds the bytes of the changes in the view's current generation.
    arena: Arena,
}

impl ShardRows {
    pub fn new(shard: ShardId, store: &StoreView) -> Self {
        let (proofs, pins, tracked, arena) = Default::default();
        let committed =
            Committed { view: ShardView::stored(shard, store), proofs, pins, tracked, arena };
        Self { staging: Mutex::default(), committed: Mutex::new(committed) }
    }

    pub fn staging(&self) -> MutexGuard<'_, Staging> {
        self.staging.lock()
    }

    pub fn committed(&self) -> MutexGuard<'_, Committed> {
        self.committed.lock()
    }

    pub fn latest(&self, space: &Space) -> SpaceView {
        let staging = self.staging();
        let staged = staging.get(space).map(|staged| Layer::Tree(staged.layer.clone()));
        self.committed().view.space(space).under(staged)
    }

    /// Returns about how many bytes of memory that took.
    pub fn apply(&self, index: LogIndex, writes: &WriteSet, touched: &Touched) -> usize {
        let memory_bytes = self.committed().apply(index, writes, touched);
        // Until this is done, the staged rows only repeat the committed ones.
        self.staging().retire(index, writes);
        memory_bytes
    }

    /// As [`Self::apply`], but leaves no view pinned.
    pub fn install(&self, index: LogIndex, rows: &WriteSet, touched: &Touched) -> usize {
        let mut committed = self.committed();
        let memory_bytes = committed.apply(index, rows, touched);
        committed.pins = Pins::default();
        drop(committed);
        self.staging().retire(index, rows);
        memory_bytes
    }

    /// Returns what is to be freed.
    pub fn clear(&self, touched: &Touched) -> impl Send + use<> {
        let mut staging = self.staging();
        let Committed { view, proofs, pins, tracked, .. } = &mut *self.committed();
        *proofs = ShardProofs::default();
        tracked.on_shard_cleared(view.shard, touched);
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
    fn apply(&mut self, index: LogIndex, writes: &WriteSet, touched: &Touched) -> usize {
        let Self { view, proofs, pins, tracked, arena } = self;
        proofs.applied = proofs.applied.and(Some(index));
        let mut memory_bytes = 0;
        for (space, edits) in writes.spaces() {
            if space == PINS.0 {
                pins.apply(edits, view);
            }
            tracked.on_edits((view.shard, space), edits, writes, touched);
            memory_bytes += Arc::make_mut(&mut view.current).edit(space, edits, arena);
        }
        memory_bytes
    }
}
