//! Scans that meet long stretches of rows which were removed since the last checkpoint.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};

use super::{EVERYTHING, Rig, SHARD, SPACE};
use crate::{Disk, MemoryStore, Patch, Storage, StoreView};

const ROWS: usize = 5000;
const DIRECTIONS: [Direction; 2] = [Direction::Ascending, Direction::Descending];

/// Counts the rows that scans take from it.
struct CountingStore(StoreView, AtomicUsize);

impl Rows for CountingStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.scan(range, direction, limit);
        self.1.fetch_add(rows.len(), Ordering::Relaxed);
        rows
    }
}

fn key(number: usize) -> Bytes {
    format!("{number:04}").into()
}

fn changing(numbers: Range<usize>, value: Option<Bytes>) -> Patch {
    Patch { rows: numbers.map(|number| (key(number), value.clone())).collect(), cleared: vec![] }
}

fn stored_queue() -> (Rig, Arc<CountingStore>) {
    let mut rig = Rig::new();
    rig.install(changing(0..ROWS, Some("row".into())));
    rig.checkpoint();
    let store = Arc::new(CountingStore(rig.disk.open().store, AtomicUsize::new(0)));
    let disk = Disk { store: store.clone(), ..rig.disk.open() };
    rig.storage = Storage::open(&mut rig.random, disk).unwrap().0;
    (rig, store)
}

/// Takes each row of a stored queue but the first few, and returns how many the store gave.
fn rows_read_to_drain(direction: Direction, stuck: usize) -> usize {
    let (mut rig, store) = stored_queue();
    for _ in stuck..ROWS {
        let mut rows = rig.storage.latest(SHARD, &SPACE).scan(EVERYTHING, direction, stuck + 1);
        rig.install(Patch::default().remove(rows.remove(stuck).0));
    }
    store.1.load(Ordering::Relaxed)
}

#[test]
fn draining_a_stored_queue_does_not_step_over_its_removed_rows_again() {
    for direction in DIRECTIONS {
        assert!(rows_read_to_drain(direction, 0) < 10 * ROWS);
    }
}

#[test]
fn nor_does_draining_one_whose_first_row_stays() {
    for direction in DIRECTIONS {
        assert!(rows_read_to_drain(direction, 1) < 300 * ROWS);
    }
}

#[test]
fn nor_does_draining_many_queues_of_one_object_in_turn() {
    const QUEUES: usize = 20;
    for direction in DIRECTIONS {
        let (mut rig, store) = stored_queue();
        for first in (0..ROWS).step_by(ROWS / QUEUES).cycle().take(ROWS) {
            let (start, end) = (key(first), key(first + ROWS / QUEUES));
            let queue = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let mut rows = rig.storage.latest(SHARD, &SPACE).scan(queue, direction, 1);
            rig.install(Patch::default().remove(rows.remove(0).0));
        }
        let read = store.1.load(Ordering::Relaxed);
        assert!(read < 10 * ROWS, "{read} rows were read");
    }
}

/// Every row by strides, and the most that the store gave for one of them.
fn read_in_strides(rig: &Rig, store: &CountingStore) -> (Vec<(Bytes, Bytes)>, usize) {
    let (mut all, mut after, mut most) = (Vec::new(), None::<Bytes>, 0);
    loop {
        let start = after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let Stride { rows, more_after } =
            rig.storage.latest(SHARD, &SPACE).stride((start, Bound::Unbounded), 32);
        all.extend(rows);
        most = most.max(store.1.swap(0, Ordering::Relaxed));
        match more_after {
            None => return (all, most),
            more_after => after = more_after,
        }
    }
}

#[test]
fn a_stride_passes_few_of_the_rows_that_were_removed_with_no_scan_to_note_it() {
    let (mut rig, store) = stored_queue();
    rig.install(changing(10..ROWS - 10, None));
    let (rows, most_read) = read_in_strides(&rig, &store);
    assert_eq!(rows.len(), 20);
    assert!(most_read < 300, "{most_read}");
}

#[test]
fn what_a_scan_has_noted_as_empty_never_hides_a_row() {
    for seed in 0..20 {
        let mut random = Rng::with_seed(seed);
        let (mut rig, store) = stored_queue();
        let mut model = MemoryStore::default();
        model.apply(changing(0..ROWS, Some("row".into())).rows);
        for _ in 0..300 {
            let first = random.usize(..ROWS);
            let patch = match random.bool() {
                true => changing(first..first + random.usize(..300), None),
                false => changing(first..first + random.usize(..3), Some("new".into())),
            };
            model.apply(patch.rows.clone());
            rig.install(patch);

            let [start, end] = [(); 2].map(|()| key(random.usize(..ROWS)));
            let some = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let range = if random.bool() { some } else { EVERYTHING };
            let (direction, limit) = (DIRECTIONS[random.usize(..2)], random.usize(..100));
            let rows = rig.storage.latest(SHARD, &SPACE).scan(range, direction, limit);
            assert_eq!(rows, model.scan(range, direction, limit), "seed {seed}");
            if random.u8(..20) == 0 {
                let (rows, _) = read_in_strides(&rig, &store);
                assert!(rows.into_iter().eq(model.0.clone()), "seed {seed}");
            }
        }
    }
}
