//! Measures a data folder's disk.

use std::io;
use std::path::Path;

use roost_core::storage::DiskSpace;

pub(super) fn space_of(path: &Path) -> io::Result<DiskSpace> {
    let space = rustix::fs::statvfs(path)?;
    // A file system with no limit gives its size as zero.
    let bytes = |blocks| if space.f_blocks == 0 { u64::MAX } else { blocks * space.f_frsize };
    Ok(DiskSpace { free_bytes: bytes(space.f_bavail), size_bytes: bytes(space.f_blocks) })
}
