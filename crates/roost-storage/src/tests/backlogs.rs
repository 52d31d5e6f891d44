use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_types::ids::LogIndex;
use roost_types::time::Instant;

use super::{Rig, SHARD, SPACE};
use crate::{PINS, Patch, RowsProof, SpaceView, Storage, WriteSet};

/// Entry `n` writes `n` to one row, padded to this size.
fn apply_padded(storage: &Storage, n: u64, bytes: usize) {
    let mut value = n.to_be_bytes().to_vec();
    value.resize(bytes, 0);
    let patch = Patch::default().put(Bytes::from_static(b"n"), value);
    storage.apply(SHARD, LogIndex(n), &WriteSet::of([(&SPACE, &patch)]));
}

fn apply(storage: &Storage, n: u64) {
    apply_padded(storage, n, 8);
}

fn entry_of(rows: &SpaceView) -> u64 {
    u64::from_be_bytes(*rows.get(b"n").unwrap().first_chunk().unwrap())
}

fn is_behind(storage: &Storage) -> bool {
    storage.find(SHARD, |rows| rows.is_behind()).unwrap()
}

/// Entries 1 and 2 wait.
fn with_backlog() -> Rig {
    let rig = Rig::new();
    apply(&rig.storage, 1);
    rig.storage.set_applied(SHARD, Some(LogIndex(1)));
    let proof = RowsProof { index: LogIndex(2), until: Instant(9), leader: None };
    rig.storage.prove(SHARD, Instant(0), proof);
    apply(&rig.storage, 2);
    assert!(is_behind(&rig.storage));
    rig
}

#[test]
fn no_reader_can_tell_that_entries_waited() {
    let views: [fn(&Storage) -> SpaceView; 5] = [
        |storage| storage.committed(SHARD, &SPACE),
        |storage| storage.latest(SHARD, &SPACE),
        |storage| storage.shard_view(SHARD).space(&SPACE),
        |storage| storage.proved(SHARD, &SPACE).unwrap().rows,
        |storage| {
            let pin = Patch::default().put(Bytes::from_static(b"p"), Vec::new());
            storage.apply(SHARD, LogIndex(3), &WriteSet::of([(&PINS, &pin)]));
            apply(storage, 4);
            storage.pinned(SHARD, b"p").unwrap().space(&SPACE)
        },
    ];
    views.iter().for_each(|view| assert_eq!(entry_of(&view(&with_backlog().storage)), 2));
}

#[test]
fn a_look_at_another_space_leaves_the_entries_waiting() {
    let storage = with_backlog().storage;
    assert_eq!(storage.committed(SHARD, &PINS).get(b"n"), None);
    assert!(is_behind(&storage));
}

#[test]
fn rows_that_may_no_longer_be_read_are_not_proved_by_the_entries_that_waited() {
    let storage = with_backlog().storage;
    storage.set_applied(SHARD, None);
    apply(&storage, 3);
    assert!(storage.proved(SHARD, &SPACE).is_none());
}

#[test]
fn a_checkpoint_has_the_backlog_and_a_cleared_shard_loses_it() {
    let mut rig = with_backlog();
    rig.settle();
    assert!(rig.storage.checkpoint_due_at().is_some());
    rig.checkpoint();
    assert_eq!(entry_of(&Rig::open(rig.disk).unwrap().0.storage.committed(SHARD, &SPACE)), 2);

    let storage = with_backlog().storage;
    storage.clear_shard(SHARD);
    assert_eq!(storage.committed(SHARD, &SPACE).get(b"n"), None);
}

#[test]
fn a_change_to_a_tracked_space_is_told_at_once() {
    let storage = with_backlog().storage;
    storage.tracker().track(SHARD, SPACE, b"");
    apply(&storage, 3);
    assert!(storage.tracker().take_touched().contains(&(SHARD, SPACE)));
}

#[test]
fn a_long_backlog_is_applied_by_a_thread_that_offers_and_never_grows_far() {
    let storage = with_backlog().storage;
    assert!(!storage.has_long_backlog());
    apply_padded(&storage, 3, 3000);
    assert!(storage.has_long_backlog());
    storage.apply_long_backlogs();
    assert!(!is_behind(&storage) && !storage.has_long_backlog());
    let waited = [4, 5].map(|n| {
        apply_padded(&storage, n, 10_000);
        is_behind(&storage)
    });
    assert_eq!(waited, [true, false]);
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the test is of real threads")]
fn entries_apply_in_order_whichever_threads_apply_them() {
    let storage = with_backlog().storage;
    let follower = storage.clone();
    let following = std::thread::spawn(move || {
        for n in 3..30_000 {
            apply_padded(&follower, n, 1000);
            assert!(n % 50 > 0 || entry_of(&follower.committed(SHARD, &SPACE)) == n);
        }
    });
    let mut seen = 0;
    while !following.is_finished() {
        storage.apply_long_backlogs();
        let entry = entry_of(&storage.committed(SHARD, &SPACE));
        assert!(entry >= std::mem::replace(&mut seen, entry));
    }
    following.join().unwrap();
}
