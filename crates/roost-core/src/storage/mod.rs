//! A node's rows and its write-ahead log.
//!
//! A shard's state is an ordered map of spaces, each an ordered map of rows. A read passes down
//! through layers: uncommitted (on the leader), committed, being checkpointed, and the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Direction, KeyRange, Rows};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::ids::{LogIndex, ObjectKey, ShardId};
use crate::time::Instant;

/// The name of a group of rows, such as an object's. It never holds a zero byte.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Space(pub Bytes);

impl From<&ObjectKey> for Space {
    fn from(key: &ObjectKey) -> Self {
        Self(key.as_bytes().clone())
    }
}

/// Changes to one space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// Rows with any of these prefixes go first. The empty prefix clears the space.
    pub cleared: Vec<Bytes>,
    /// `None` removes the row.
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
}

/// The changes of one log entry. Cheap to clone and to encode.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriteSet;

/// One space as it was at some moment. Cheap to take, and later writes do not show in it.
/// Drop it before writing to the space, or the write has to copy a layer.
#[derive(Clone)]
pub struct SpaceView;

impl Rows for SpaceView {
    fn get(&self, _key: &[u8]) -> Option<Bytes> {
        todo!()
    }

    fn scan(
        &self,
        _range: KeyRange<'_>,
        _direction: Direction,
        _limit: usize,
    ) -> Vec<(Bytes, Bytes)> {
        todo!()
    }
}

/// A shard's committed state at some moment, for catching up a member, listing and export.
#[derive(Clone)]
pub struct ShardView;

impl ShardView {
    pub fn space(&self, _space: &Space) -> SpaceView {
        todo!()
    }

    /// The first space that has rows, at or after `from`.
    pub fn next_space(&self, _from: std::ops::Bound<&Space>) -> Option<Space> {
        todo!()
    }
}

/// The store as of one checkpoint: an ordered map that never changes.
pub type StoreView = Arc<dyn Rows>;

/// What a node finds on its disk at start.
pub struct Disk {
    pub store: StoreView,
    /// The bytes of each log segment.
    pub segments: Vec<Bytes>,
}

/// The disk cannot be trusted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

/// Counts the records that this incarnation has logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordSeq(pub u64);

/// Work for the disk: append and sync, or write a checkpoint.
pub enum DiskTask {}

/// A [`DiskTask`] has finished.
pub enum DiskEvent {}

/// What the shards left on the disk.
pub struct Replay {
    /// As passed to the last [`Storage::checkpoint`] that finished. `None` on an empty disk.
    pub preamble: Option<Bytes>,
    /// Every whole record logged since that call, in order.
    pub records: Vec<Bytes>,
}

pub struct Storage;

impl Storage {
    pub fn open(_cx: &mut Context, _disk: Disk) -> Result<(Self, Replay), Damage> {
        todo!()
    }

    /// Adds a record to the next group commit.
    pub fn log(&mut self, _record: &impl Serialize) -> RecordSeq {
        todo!()
    }

    /// Every record up to this one is durable.
    pub fn synced(&self) -> RecordSeq {
        todo!()
    }

    /// Starts a group commit, unless one is in flight or there is nothing to write.
    pub fn flush(&mut self, _cx: &mut Context) {
        todo!()
    }

    pub fn on_disk(&mut self, _cx: &mut Context, _event: DiskEvent) {
        todo!()
    }

    /// When the sync in flight began, so that a hung disk can be noticed.
    pub fn syncing_since(&self) -> Option<Instant> {
        todo!()
    }

    pub fn wants_checkpoint(&self, _now: Instant) -> bool {
        todo!()
    }

    /// Writes all committed rows to the store, atomically with `preamble`, which must sum up every
    /// record logged so far. The log before this point is then reused.
    pub fn checkpoint(&mut self, _cx: &mut Context, _preamble: Bytes) {
        todo!()
    }

    /// On a leader: adds to the open entry, which will have this index.
    pub fn stage(&mut self, _shard: ShardId, _index: LogIndex, _space: &Space, _patch: Patch) {
        todo!()
    }

    /// Closes the open entry, if anything was staged. Its rows stay visible in [`Self::latest`].
    pub fn seal(&mut self, _shard: ShardId) -> Option<WriteSet> {
        todo!()
    }

    /// Forgets everything staged and not yet applied.
    pub fn discard_staged(&mut self, _shard: ShardId) {
        todo!()
    }

    /// Applies a committed entry, on a leader or a follower.
    pub fn apply(&mut self, _shard: ShardId, _index: LogIndex, _writes: &WriteSet) {
        todo!()
    }

    /// Puts rows straight into the committed state, for catching up from a copy.
    pub fn install(&mut self, _shard: ShardId, _space: &Space, _patch: Patch) {
        todo!()
    }

    pub fn clear_shard(&mut self, _shard: ShardId) {
        todo!()
    }

    /// With uncommitted rows.
    pub fn latest(&self, _shard: ShardId, _space: &Space) -> SpaceView {
        todo!()
    }

    /// The last entry that staged a change to the space, unless that has been applied.
    pub fn staged_index(&self, _shard: ShardId, _space: &Space) -> Option<LogIndex> {
        todo!()
    }

    pub fn committed(&self, _shard: ShardId, _space: &Space) -> SpaceView {
        todo!()
    }

    pub fn shard_view(&self, _shard: ShardId) -> ShardView {
        todo!()
    }
}
