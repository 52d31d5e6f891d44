mod folder;
mod segments;
mod store;
mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use roost_core::storage::{Append, RecordSeq};
use roost_sdk::runtime::KeyRange;

const EVERYTHING: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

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
