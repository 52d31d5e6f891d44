//! The size and free space of a data folder's disk, and the limits that follow from them.

use std::io;
use std::path::Path;

use roost_core::storage::Room;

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

#[derive(Clone, Copy)]
pub(super) struct DiskSpace {
    pub free_bytes: u64,
    size_bytes: u64,
}

impl DiskSpace {
    pub fn of(path: &Path) -> io::Result<Self> {
        let space = rustix::fs::statvfs(path)?;
        // A file system with no limit gives its size as zero.
        let bytes = |blocks| if space.f_blocks == 0 { u64::MAX } else { blocks * space.f_frsize };
        Ok(Self { free_bytes: bytes(space.f_bavail), size_bytes: bytes(space.f_blocks) })
    }

    pub fn checkpoint_bytes(self) -> u64 {
        (self.size_bytes / MIN_CHECKPOINTS_PER_DISK).clamp(MIN_CHECKPOINT_BYTES, CHECKPOINT_BYTES)
    }

    pub fn room(self) -> Room {
        let least = LEAST_RESERVE_BYTES.min(self.size_bytes / 2);
        let reserve = least.max(CHECKPOINTS_RESERVED * self.checkpoint_bytes());
        match self.free_bytes {
            free if free >= reserve => Room::Ample,
            free if free >= CHECKPOINTS_KEPT_FROM_COPIES * self.checkpoint_bytes() => Room::Short,
            free if free >= CHECKPOINTS_KEPT_FROM_ENTRIES * self.checkpoint_bytes() => Room::Last,
            _ => Room::Exhausted,
        }
    }
}
