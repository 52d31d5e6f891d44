//! The memory that changes take, and how checkpoints give it back.

use bytes::Bytes;
use roost_sdk::runtime::{Direction, Rows};

use super::{EVERYTHING, Rig, SHARD, SPACE};
use crate::storage::{DiskEvent, Patch};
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
