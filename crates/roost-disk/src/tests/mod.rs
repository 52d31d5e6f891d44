mod event_loop;
mod folder;
mod labels;
mod segments;
mod store;
mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use roost_core::ids::NodeId;
use roost_core::storage::{Append, Disk, DiskEvent, RecordSeq};
use roost_sdk::runtime::{Direction, KeyRange};

use super::{Claim, DiskError, Disks, Owner};

const EVERYTHING: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

fn claim() -> Claim {
    let owner = Owner { cluster: "ours".into(), node: NodeId(0), name: "nyc-0".into() };
    Claim { owner, format: roost_core::codec::DISK_FORMAT }
}

fn found(path: &Path, preamble: Bytes) -> Result<(), DiskError> {
    super::found(path, &claim(), preamble)
}

fn open(
    path: &Path,
    on_event: impl Fn(DiskEvent) + Send + Sync + 'static,
) -> Result<(Disks, Disk), DiskError> {
    super::open(path, &claim(), on_event, Ok)
}

/// As a node does when its disk fails while it runs.
fn condemn(path: &Path, reason: &str) {
    super::Folder::lock(path).unwrap().condemn(reason);
}

fn is_founded(disk: &Disk) -> bool {
    !disk.store.scan(EVERYTHING, Direction::Ascending, 1).is_empty()
}

fn append(segment: usize, offset: u64, bytes: impl Into<Bytes>, last: u64) -> Append {
    Append { segment, offset, bytes: bytes.into(), last: RecordSeq(last) }
}

/// Every file under `folder`, with its bytes.
pub(super) fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    entries.flat_map(files).collect()
}
