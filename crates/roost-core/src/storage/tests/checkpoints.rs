//! The memory that changes take, and how checkpoints give it back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use roost_sdk::runtime::{Direction, KeyRange, Rows, Stride};

use super::{EVERYTHING, Rig, SHARD, SPACE};
use crate::storage::store::row_key;
use crate::storage::{DiskEvent, DiskTask, MemoryStore, Patch, StoreView};
use crate::time::Instant;

#[test]
fn a_small_object_takes_little_more_memory_than_its_rows() {
    let mut rig = Rig::new();
    rig.install(Patch::default().put("d", vec![1; 100]).put("h", vec![2; 50]));
    assert!((150..350).contains(&rig.storage.schedule.memory_bytes));
}

#[test]
fn a_space_that_grows_row_by_row_keeps_them_all_at_a_cost_in_proportion() {
    let mut rig = Rig::new();
    let keys: Vec<_> = (0..1000).map(|n| Bytes::from(format!("{n:04}"))).collect();
    for key in &keys {
        rig.install(Patch::default().put(key.clone(), "a value"));
    }
    let view = rig.storage.committed(SHARD, &SPACE);
    let rows = view.scan(EVERYTHING, Direction::Ascending, usize::MAX);
    assert!(rows.iter().map(|(key, _)| key).eq(&keys));
    assert!(rig.storage.schedule.memory_bytes < 200 * keys.len());
}

#[test]
fn writers_are_held_back_only_while_checkpoints_lag() {
    let mut rig = Rig::new();
    let megabyte = Patch::default().put("row", vec![1; 1 << 20]);
    assert_eq!(rig.storage.checkpoint_due_at(), None);
    rig.install(megabyte.clone());
    assert!(rig.storage.wants_checkpoint(Instant(0)) && !rig.storage.is_behind());
    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
    rig.install(megabyte);
    assert!(rig.storage.is_behind() && !rig.storage.wants_checkpoint(Instant(0)));
    rig.settle();
    assert!(!rig.storage.is_behind());
}

#[test]
fn a_merge_that_ends_during_a_checkpoint_hides_none_of_its_rows() {
    let mut rig = Rig::new();
    rig.install(Patch::default().put("row", "new"));
    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
    rig.storage.on_disk(&mut rig.cx, DiskEvent::Merged(rig.disk.open().store));
    assert!(rig.storage.is_checkpointing());
    assert_eq!(rig.storage.committed(SHARD, &SPACE).get(b"row"), Some("new".into()));
}

/// Ends each stride after two rows, and notes the most bytes that one read gave.
struct Weighed(StoreView, AtomicUsize);

impl Rows for Weighed {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.scan(range, direction, limit);
        self.1.fetch_max(rows.iter().map(|(_, value)| value.len()).sum(), Ordering::Relaxed);
        rows
    }

    fn stride(&self, range: KeyRange<'_>, _: usize) -> Stride {
        Stride::of(self.scan(range, Direction::Ascending, 2), 2)
    }
}

#[test]
fn a_checkpoint_reads_the_large_rows_that_it_removes_a_few_at_a_time() {
    let mut rig = Rig::new();
    let megabyte = Bytes::from(vec![1; 1 << 20]);
    let row =
        |n: u16| (row_key(SHARD, &SPACE.0, &n.to_be_bytes()).to_vec().into(), megabyte.clone());
    let rows = Arc::new(MemoryStore((0..2000).map(row).collect()));
    let store = Arc::new(Weighed(rows, AtomicUsize::new(0)));
    rig.storage.clear_shard(SHARD);
    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
    let DiskTask::Checkpoint(checkpoint) = rig.take_task(0) else { panic!("no checkpoint") };

    let view: StoreView = store.clone();
    assert_eq!(checkpoint.changes(&view).filter(|(_, value)| value.is_none()).count(), 2000);
    assert_eq!(store.1.load(Ordering::Relaxed), 2 << 20);
}
