//! Which gaps the store finds, keeps and forgets, and what they save a scan.

use std::fs;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use fastrand::Rng;
use roost_core::storage::{Change, MemoryStore};
use roost_sdk::runtime::{Direction, Rows};
use tempfile::{TempDir, tempdir};

use super::Store;

const ROWS: u32 = 50_000;
const DIRECTIONS: [Direction; 2] = [Direction::Ascending, Direction::Descending];

fn key(number: u32) -> Bytes {
    format!("{number:06}").into()
}

fn put(number: u32) -> Change {
    (key(number), Some("row".into()))
}

fn remove(number: u32) -> Change {
    (key(number), None)
}

/// The last row stands for the summary that each real checkpoint ends with.
fn checkpoint(store: &mut Store, changes: impl IntoIterator<Item = Change>) {
    store.write(changes.into_iter().chain([put(999_999)])).unwrap();
}

fn filled() -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    checkpoint(&mut store, (0..ROWS).map(put));
    (folder, store)
}

/// The rows, marks and jumps of a scan of everything, in the direction that has more.
fn steps(store: &Store) -> usize {
    let gaps = store.gap_file.gaps();
    let count = |direction| gaps.walk(&store.runs, (Unbounded, Unbounded), direction).count();
    DIRECTIONS.map(count).into_iter().max().unwrap()
}

#[test]
fn a_scan_jumps_the_marks_of_a_deleted_object_from_the_checkpoint_that_writes_them() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, (1..ROWS - 1).map(remove));
    assert_eq!(steps(&store), 4);
}

#[test]
fn a_gap_grows_with_the_consumed_head_of_a_queue_however_slowly() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, (0..ROWS - 20).map(remove));
    for head in ROWS - 20..ROWS {
        checkpoint(&mut store, [remove(head), put(head + 20)]);
    }
    assert_eq!(steps(&store), 1 + 20 + 1);
}

#[test]
fn rows_that_were_removed_in_no_order_leave_one_gap() {
    let (_folder, mut store) = filled();
    let mut numbers: Vec<_> = (0..ROWS).collect();
    Rng::with_seed(1).shuffle(&mut numbers);
    for batch in numbers.chunks_mut(ROWS as usize / 25) {
        batch.sort_unstable();
        checkpoint(&mut store, batch.iter().copied().map(remove));
    }
    assert_eq!(steps(&store), 2);
}

#[test]
fn rows_that_are_put_into_a_gap_leave_only_its_long_parts() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, (0..ROWS).map(remove));
    checkpoint(&mut store, (20_000..30_000).map(put));
    assert_eq!((store.gap_file.gaps().0.len(), steps(&store)), (2, 2 + 10_000 + 1));
}

#[test]
fn a_gap_is_forgotten_once_merges_have_dropped_its_marks() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, (0..ROWS).map(remove));
    for _ in 0..100 {
        checkpoint(&mut store, []);
        while store.merge().unwrap() {}
    }
    assert!(store.gap_file.gaps().0.is_empty());
}

#[test]
fn gaps_outlast_a_restart_with_their_file_or_without() {
    let (folder, mut store) = filled();
    checkpoint(&mut store, (0..ROWS).map(remove));
    drop(store);
    assert_eq!(steps(&Store::open_intact(folder.path())), 2);
    fs::remove_file(folder.path().join("gaps")).unwrap();
    assert_eq!(steps(&Store::open_intact(folder.path())), 2);
}

#[test]
fn a_start_after_merges_takes_the_file_as_it_is() {
    let (folder, mut store) = filled();
    (0..8).for_each(|_| checkpoint(&mut store, (0..100).map(remove)));
    while store.merge().unwrap() {}
    drop(store);
    let inode = || fs::metadata(folder.path().join("gaps")).unwrap().ino();
    let before = inode();
    Store::open_intact(folder.path());
    assert_eq!(inode(), before);
}

#[test]
fn a_file_that_is_newer_than_the_tables_hides_no_row() {
    let [(older, mut behind), (newer, mut ahead)] = [filled(), filled()];
    checkpoint(&mut behind, (0..100).map(remove));
    checkpoint(&mut ahead, (0..100).map(remove));
    checkpoint(&mut ahead, (100..ROWS).map(remove));
    drop(behind);
    fs::copy(newer.path().join("gaps"), older.path().join("gaps")).unwrap();

    let view = Store::open_intact(older.path()).view();
    assert_eq!(view.scan((Unbounded, Unbounded), Direction::Ascending, 1)[0].0, key(100));
}

#[test]
fn the_file_of_another_store_hides_no_row() {
    for later_checkpoints in 0..2 {
        let [(own, mut store), (foreign, mut other)] = [filled(), filled()];
        let summary = (key(999_999), Some("of another log".into()));
        other.write((0..ROWS).map(remove).chain([summary])).unwrap();
        checkpoint(&mut store, (0..100).map(remove));
        (0..later_checkpoints).for_each(|_| checkpoint(&mut store, []));
        drop(store);
        fs::copy(foreign.path().join("gaps"), own.path().join("gaps")).unwrap();

        let view = Store::open_intact(own.path()).view();
        assert_eq!(view.scan((Unbounded, Unbounded), Direction::Ascending, 1)[0].0, key(100));
    }
}

/// An old file is what a crash just after a checkpoint leaves, or a spell under an older version.
#[test]
fn no_gap_hides_a_row_through_merges_and_restarts_with_an_old_file() {
    for seed in 0..8 {
        let (folder, mut random) = (tempdir().unwrap(), Rng::with_seed(seed));
        let (mut store, mut model) = (Store::open_intact(folder.path()), MemoryStore::default());
        let (file, mut old_file) = (folder.path().join("gaps"), Vec::new());
        for _ in 0..60 {
            let first = random.u32(..3000);
            let stretch = (first..first + random.u32(..1500)).step_by(random.usize(1..3));
            let changes: Vec<_> = match random.u8(..4) {
                0 => stretch.map(put).collect(),
                1 => stretch.step_by(random.usize(1..200)).map(put).collect(),
                _ => stretch.map(remove).collect(),
            };
            model.apply(changes.iter().cloned().chain([put(999_999)]));
            checkpoint(&mut store, changes);
            match random.u8(..10) {
                0 => while store.merge().unwrap() {},
                1 | 2 => old_file = fs::read(&file).unwrap(),
                3 | 4 => {
                    drop(store);
                    fs::write(&file, &old_file).unwrap();
                    store = Store::open_intact(folder.path());
                }
                _ => {}
            }
            let [start, end] = [(); 2].map(|()| key(random.u32(..4500)));
            for range in [(Unbounded, Unbounded), (Included(&start[..]), Excluded(&end[..]))] {
                for direction in DIRECTIONS {
                    let rows = store.view().scan(range, direction, usize::MAX);
                    assert!(rows == model.scan(range, direction, usize::MAX), "seed {seed}");
                }
            }
        }
    }
}
