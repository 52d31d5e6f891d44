//! The memory that changes take, and how checkpoints give it back.

use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::{Direction, Rows};
use roost_types::time::Instant;

use super::{EVERYTHING, Rig, SHARD, SPACE};
use crate::store::row_key;
use crate::{DiskEvent, DiskTask, Patch, Span};

#[test]
fn a_small_object_takes_little_more_memory_than_its_rows() {
    let mut rig = Rig::new();
    rig.install(Patch::default().put("d", vec![1; 100]).put("h", vec![2; 50]));
    assert!((150..350).contains(&rig.memory_bytes()));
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
    assert!(rig.memory_bytes() < 200 * keys.len());
}

#[test]
fn writers_are_held_back_only_while_checkpoints_lag() {
    let mut rig = Rig::new();
    let megabyte = Patch::default().put("row", vec![1; 1 << 20]);
    assert_eq!(rig.storage.checkpoint_due_at(), None);
    rig.install(megabyte.clone());
    assert!(rig.storage.wants_checkpoint(Instant(0)) && !rig.storage.is_behind());
    rig.storage.checkpoint(rig.now, &mut rig.random, Bytes::new);
    rig.install(megabyte);
    assert!(rig.storage.is_behind() && !rig.storage.wants_checkpoint(Instant(0)));
    rig.settle();
    assert!(!rig.storage.is_behind());
}

#[test]
fn a_merge_that_ends_during_a_checkpoint_hides_none_of_its_rows() {
    let mut rig = Rig::new();
    rig.install(Patch::default().put("row", "new"));
    rig.storage.checkpoint(rig.now, &mut rig.random, Bytes::new);
    rig.storage.on_disk(rig.now, DiskEvent::Merged(rig.disk.open().store));
    assert!(rig.storage.is_checkpointing());
    assert_eq!(rig.storage.committed(SHARD, &SPACE).get(b"row"), Some("new".into()));
}

#[test]
fn a_checkpoint_names_a_cleared_range_once_and_none_of_its_rows() {
    let mut rig = Rig::new();
    rig.install(rows_under("d", 2000));
    rig.storage.checkpoint(rig.now, &mut rig.random, Bytes::new);
    rig.settle();
    rig.install(Patch::default().clear("d").clear("d1").put("d5", "new"));
    rig.storage.checkpoint(rig.now, &mut rig.random, Bytes::new);
    let DiskTask::Checkpoint(checkpoint) = rig.take_task(0) else { panic!("no checkpoint") };

    let prefix = Bytes::copy_from_slice(&row_key(SHARD, &SPACE.0, b"d"));
    assert!(checkpoint.cleared().eq([Span::of_prefix(&prefix)]));
    assert_eq!(checkpoint.changes().count(), 2, "the new row and the summary");
}

#[test]
fn clearing_many_recent_rows_keeps_those_on_both_sides() {
    for (before, after) in [(0, 0), (1, 900), (900, 1), (900, 900), (3000, 3000)] {
        let mut rig = Rig::new();
        for (prefix, count) in [("a", before), ("d", 2000), ("e", after)] {
            rig.install(rows_under(prefix, count));
        }
        rig.install(Patch::default().clear("d"));
        let view = rig.storage.committed(SHARD, &SPACE);
        let rows = view.scan(EVERYTHING, Direction::Ascending, usize::MAX);
        let kept =
            rows_under("a", before).rows.into_keys().chain(rows_under("e", after).rows.into_keys());
        assert!(rows.into_iter().map(|(key, _)| key).eq(kept));
    }
}

#[test]
fn the_rows_of_a_cleared_shard_are_freed_on_another_thread() {
    let mut rig = Rig::new();
    rig.install(rows_under("d", 2000));
    let changes = Arc::downgrade(&rig.storage.shard_view(SHARD).current);
    rig.storage.clear_shard(SHARD);
    rig.storage.flush(rig.now);
    assert!(changes.upgrade().is_some());
    rig.settle();
    assert!(changes.upgrade().is_none());
}

fn rows_under(prefix: &str, count: u32) -> Patch {
    (0..count).fold(Patch::default(), |patch, n| patch.put(format!("{prefix}{n}"), "a value"))
}
