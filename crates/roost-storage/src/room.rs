//! The room on a node's disk. A node takes no byte for which it has not kept room in the log and in
//! the next checkpoint.
//!
//! The disk is measured only now and then. So each byte counts from the moment that it is logged: once
//! until a measurement has seen it in the log, and once until a checkpoint has it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Bounds both the memory that changed rows take and the log that a restart replays. At a quarter
/// of this, a site's peak adds runs to the store faster than a slow machine merges them.
const CHECKPOINT_BYTES: u64 = 128 << 20;

/// The log and a checkpoint together can take ten times that. On a small disk they must leave most
/// of it to the rows.
const MIN_CHECKPOINTS_PER_DISK: u64 = 64;
const MIN_CHECKPOINT_BYTES: u64 = 1 << 20;

/// Entries that others can commit end while there is room for those ten. Copies end sooner, and growth
/// sooner still: at 2 GiB, or a quarter of a small disk.
const CHECKPOINTS_KEPT_FROM_ENTRIES: u64 = 10;
const CHECKPOINTS_KEPT_FROM_COPIES: u64 = 12;
const CHECKPOINTS_RESERVED: u64 = 16;

/// What the shards have in flight does not shrink with the disk. A tiny one keeps half instead.
const LEAST_RESERVE_BYTES: u64 = 192 << 20;

/// For what no record counts: a checkpoint's summary, and the zeros ahead of the log. A tiny disk keeps less.
const UNCOUNTED_BYTES: u64 = 12 << 20;
const CHECKPOINTS_UNCOUNTED: u64 = 3;

/// Each checkpoint writes a backup's backlog anew, and the earlier copies stay until a sweep.
const COPIES_OF_A_BACKLOG: u64 = 4;

/// How much of the disk is free. A full one could not even take the checkpoint that frees a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Ample,
    /// What is left is for deletions, and for work that has begun.
    Short,
    /// Nor is there any for a large copy of a shard.
    Last,
    /// More entries could fill it, so the node takes them only where a shard needs it to commit.
    Exhausted,
}

/// As measured.
#[derive(Clone, Copy)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl DiskSpace {
    pub const UNLIMITED: Self = Self { free_bytes: u64::MAX, size_bytes: u64::MAX };

    /// A large disk with as much free as that room allows.
    pub fn with_room(room: Room) -> Self {
        let checkpoints = match room {
            Room::Ample => return Self::UNLIMITED,
            Room::Short => CHECKPOINTS_RESERVED,
            Room::Last => CHECKPOINTS_KEPT_FROM_COPIES,
            Room::Exhausted => CHECKPOINTS_KEPT_FROM_ENTRIES,
        };
        Self { free_bytes: checkpoints * CHECKPOINT_BYTES - 1, ..Self::UNLIMITED }
    }

    pub fn checkpoint_bytes(self) -> u64 {
        (self.size_bytes / MIN_CHECKPOINTS_PER_DISK).clamp(MIN_CHECKPOINT_BYTES, CHECKPOINT_BYTES)
    }

    /// With less than this free, the disk is nearly full.
    pub fn reserve_bytes(self) -> u64 {
        let least = LEAST_RESERVE_BYTES.min(self.size_bytes / 2);
        least.max(CHECKPOINTS_RESERVED * self.checkpoint_bytes())
    }
}

/// The bytes that the node has taken and its disk has yet to get. Merges must leave them free.
#[derive(Clone, Default)]
pub struct OwedBytes(Arc<AtomicU64>);

impl OwedBytes {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub(super) struct RoomAccount {
    /// Less what has been written since it was measured.
    space: DiskSpace,
    /// Logged, and yet to be synced. The first part is in flight.
    syncing: u64,
    unsynced: u64,
    /// For the checkpoint in flight, and for the one after it.
    checkpointing: u64,
    unsaved: u64,
    owed: OwedBytes,
}

impl RoomAccount {
    pub fn new(owed: OwedBytes) -> Self {
        let (syncing, unsynced, checkpointing, unsaved) = Default::default();
        Self { space: DiskSpace::UNLIMITED, syncing, unsynced, checkpointing, unsaved, owed }
    }

    pub fn on_measured(&mut self, space: DiskSpace) {
        self.space = space;
    }

    pub fn on_logged(&mut self, bytes: usize) {
        self.unsynced += bytes as u64;
    }

    pub fn on_sync_begun(&mut self) {
        self.syncing = self.unsynced;
    }

    pub fn on_synced(&mut self) {
        let bytes = std::mem::take(&mut self.syncing);
        self.unsynced -= bytes;
        self.spend(bytes);
    }

    pub fn on_checkpoint_begun(&mut self) {
        self.checkpointing += std::mem::take(&mut self.unsaved);
    }

    pub fn on_checkpointed(&mut self) {
        let bytes = std::mem::take(&mut self.checkpointing);
        self.spend(bytes);
    }

    /// The next checkpoint has so many bytes of changes to write.
    pub fn settle(&mut self, unsaved: usize) {
        self.unsaved = unsaved as u64;
        self.owed.0.store(self.owed_bytes(), Relaxed);
    }

    pub fn room(&self) -> Room {
        let has = |checkpoints| self.spare_bytes() >= checkpoints * self.space.checkpoint_bytes();
        if !has(CHECKPOINTS_KEPT_FROM_ENTRIES) {
            Room::Exhausted
        } else if !has(CHECKPOINTS_KEPT_FROM_COPIES) {
            Room::Last
        } else if self.space.free_bytes < self.space.reserve_bytes() {
            Room::Short
        } else {
            Room::Ample
        }
    }

    /// The most that may still be logged.
    pub fn loggable_bytes(&self) -> u64 {
        let uncounted = UNCOUNTED_BYTES.min(CHECKPOINTS_UNCOUNTED * self.space.checkpoint_bytes());
        self.spare_bytes().saturating_sub(uncounted) / 2
    }

    /// For the checkpoint that is about to begin. A backlog gets only room that no client's write needs.
    pub fn reserve_for_backlog(&mut self, bytes: u64) -> bool {
        let beyond_reserve = self.spare_bytes().saturating_sub(self.space.reserve_bytes());
        let fits = self.checkpointing + bytes <= beyond_reserve / COPIES_OF_A_BACKLOG;
        self.checkpointing += if fits { bytes } else { 0 };
        fits
    }

    fn spend(&mut self, bytes: u64) {
        self.space.free_bytes = self.space.free_bytes.saturating_sub(bytes);
    }

    fn owed_bytes(&self) -> u64 {
        self.unsynced + self.checkpointing + self.unsaved
    }

    fn spare_bytes(&self) -> u64 {
        self.space.free_bytes.saturating_sub(self.owed_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn with_free(mebibytes: u64) -> RoomAccount {
        let mut account = RoomAccount::new(OwedBytes::default());
        account.on_measured(DiskSpace { free_bytes: mebibytes << 20, size_bytes: 1 << 30 });
        account
    }

    #[test]
    fn a_byte_counts_twice_from_when_it_is_logged_until_it_has_been_written_twice() {
        let mut account = with_free(300);
        account.on_logged(75 * MIB);
        account.settle(75 * MIB);
        let loggable = account.loggable_bytes();
        assert_eq!((account.room(), loggable), (Room::Exhausted, 69 << 20));
        account.on_sync_begun();
        account.on_checkpoint_begun();
        account.on_synced();
        account.on_checkpointed();
        account.settle(0);
        assert_eq!((account.owed.get(), account.loggable_bytes()), (0, loggable));
    }

    #[test]
    fn a_backlog_never_makes_the_disk_nearly_full() {
        let (mut account, mut saved) = (with_free(450), 0);
        for _checkpoint in 0..50 {
            saved += (0..20).filter(|_| account.reserve_for_backlog(16 << 20)).count();
            account.on_checkpointed();
            assert_eq!(account.room(), Room::Ample);
        }
        assert!(saved > 0);
    }
}
