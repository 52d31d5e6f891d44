//! In these tests a table holds 64 KiB, so that a few megabytes make a large store.

mod leftovers;
mod model;
mod reads;
mod space;
mod space_filter;
mod summary;
mod tombstones;
mod upgrade;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use roost_core::storage::{CHECKPOINT_KEY, Change, Span};
use roost_sdk::runtime::Direction;
use tempfile::{TempDir, tempdir};

use super::{Effort, Store, runs};
use crate::tests::contents;

/// Each real checkpoint ends with a row like this.
const SUMMARY: Bytes = Bytes::from_static(CHECKPOINT_KEY);

/// By their paths within a store.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn key(number: u32) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

fn span(numbers: Range<u32>) -> Span {
    Span::of((Included(&key(numbers.start)), Excluded(&key(numbers.end))))
}

fn put(number: u32) -> Change {
    (key(number), Some(key(number).repeat(25).into()))
}

fn remove(number: u32) -> Change {
    (key(number), None)
}

fn checkpoint(store: &mut Store, changes: impl IntoIterator<Item = Change>) {
    store.write([], changes.into_iter().chain([(SUMMARY, Some(Bytes::new()))])).unwrap();
}

fn settle(store: &mut Store, effort: Effort) {
    while store.tidy(effort).unwrap().is_some() {}
}

fn rows(store: &Store) -> Vec<(Bytes, Bytes)> {
    store.view().scan((Unbounded, Unbounded), Direction::Ascending, usize::MAX)
}

/// The rows and tombstones that a scan of everything passes.
fn steps(store: &Store) -> usize {
    runs::entries(&store.runs, (Unbounded, Unbounded), Direction::Ascending).count()
}

fn bytes_read_by_this_thread() -> usize {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

fn files(folder: &Path) -> Files {
    let within =
        |(path, bytes): (PathBuf, _)| (path.strip_prefix(folder).unwrap().to_owned(), bytes);
    contents(folder).into_iter().map(within).collect()
}

fn folder_of(files: &Files) -> TempDir {
    let folder = tempdir().unwrap();
    fs::create_dir(folder.path().join("tables")).unwrap();
    files.iter().for_each(|(path, bytes)| fs::write(folder.path().join(path), bytes).unwrap());
    folder
}

/// Of every file, whether the store knows of it or not.
fn disk_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        file if file.is_file() => file.len(),
        _ => disk_bytes(&entry.path()),
    };
    fs::read_dir(folder).unwrap().map(Result::unwrap).map(size).sum()
}
