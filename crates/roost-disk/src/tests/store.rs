//! The store's checkpoints, merges and views.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fastrand::Rng;
use roost_core::storage::MemoryStore;
use roost_sdk::runtime::{Direction, Rows};
use tempfile::tempdir;

use super::{EVERYTHING, contents};
use crate::{Effort, Store, folder};

fn random_changes(random: &mut Rng) -> BTreeMap<Bytes, Option<Bytes>> {
    let change = |_| {
        let value = (random.u8(..4) > 0).then(|| random.u64(..).to_string().into());
        (random.u16(..400).to_string().into(), value)
    };
    (0..100).map(change).collect()
}

#[test]
fn merged_tables_are_freed_by_the_store_and_never_by_a_view() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    let mut random = Rng::with_seed(1);
    (0..8).for_each(|_| store.write([], random_changes(&mut random)).unwrap());
    let view = store.view();
    while store.tidy(Effort::Usual).unwrap().is_some() {}
    let tables = || contents(&folder.path().join("tables"));
    let before = tables();

    drop(view);
    assert!(tables() == before);
    store.tidy(Effort::Usual).unwrap();
    assert!(tables().len() < before.len());
}

#[test]
fn each_view_stays_as_it_was_through_compactions_and_the_last_through_restarts() {
    let folder = tempdir().unwrap();
    let mut random = Rng::with_seed(1);
    let mut model = MemoryStore::default();
    for _ in 0..4 {
        let mut store = Store::open_intact(folder.path());
        let mut views = vec![(store.view(), model.clone())];
        for _ in 0..7 {
            let changes = random_changes(&mut random);
            store.write([], changes.clone()).unwrap();
            model.apply(changes);
            views.push((store.view(), model.clone()));
            while store.tidy(Effort::Usual).unwrap().is_some() {
                views.push((store.view(), model.clone()));
            }
        }
        for (view, model) in views.iter().cycle().take(400) {
            let [start, end] = [(); 2].map(|()| random.u16(..400).to_string());
            let range = (Bound::Included(start.as_bytes()), Bound::Excluded(end.as_bytes()));
            // The third reads of each kind are answered from memory.
            for direction in [Direction::Ascending, Direction::Descending].repeat(3) {
                assert_eq!(view.scan(range, direction, 50), model.scan(range, direction, 50));
                assert_eq!(view.scan(range, direction, 2), model.scan(range, direction, 2));
                assert_eq!(view.get(start.as_bytes()), model.get(start.as_bytes()));
            }
        }
    }
}

#[test]
fn checkpoints_and_merges_of_many_slices_and_tables_keep_every_row() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    let row = |n: u16| (Bytes::from(format!("{n:04}")), Bytes::from(n.to_le_bytes().repeat(2500)));
    for first in 0..5 {
        let rows = (first..2500).step_by(5).map(row);
        store.write([], rows.map(|(key, value)| (key, Some(value)))).unwrap();
    }
    while store.tidy(Effort::Usual).unwrap().is_some() {}
    let view = store.view();
    assert!((0..2500).map(row).all(|(key, value)| view.get(&key) == Some(value)));
    assert!(view.scan(EVERYTHING, Direction::Ascending, 9999).into_iter().eq((0..2500).map(row)));
}

#[test]
fn a_stride_ends_early_among_large_rows() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    let row = |key: u8| (Bytes::from(vec![key]), Some(vec![key; 600 << 10].into()));
    store.write([], (1..=3).map(row)).unwrap();
    let stride = |after: u8, limit| {
        let stride = store.view().stride((Bound::Excluded(&[after]), Bound::Unbounded), limit);
        (stride.rows.len(), stride.more_after.map(|key| key[0]))
    };
    assert_eq!(
        [stride(0, 1), stride(0, 99), stride(2, 99)],
        [(1, Some(1)), (2, Some(2)), (1, None)]
    );
}

#[test]
fn a_flipped_bit_in_the_store_never_changes_a_row_unnoticed() {
    let folder = tempdir().unwrap();
    let mut random = Rng::with_seed(2);
    let mut model = MemoryStore::default();
    let mut store = Store::open(folder.path(), drop).unwrap();
    for _ in 0..2 {
        let changes = random_changes(&mut random);
        store.write([], changes.clone()).unwrap();
        while store.tidy(Effort::Usual).unwrap().is_some() {}
        model.apply(changes);
    }
    drop(store);
    let expected = model.scan(EVERYTHING, Direction::Ascending, usize::MAX);
    let mut noticed = 0;
    for (path, intact) in contents(folder.path()) {
        for position in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[position] ^= 1 << random.u8(..8);
            fs::write(&path, bytes).unwrap();
            let failed = Arc::new(AtomicBool::new(false));
            let report = failed.clone();
            let on_failure =
                move |error| report.store(folder::is_damage(&error), Ordering::Relaxed);
            let is_right = match Store::open(folder.path(), on_failure).map(|store| store.view()) {
                Ok(view) => {
                    view.scan(EVERYTHING, Direction::Ascending, usize::MAX) == expected
                        && expected.iter().all(|(key, value)| view.get(key).as_ref() == Some(value))
                }
                Err(error) => {
                    failed.store(folder::is_damage(&error), Ordering::Relaxed);
                    false
                }
            };
            assert!(is_right || failed.load(Ordering::Relaxed), "{path:?} at {position}");
            noticed += usize::from(!is_right);
        }
        fs::write(&path, intact).unwrap();
    }
    assert!(noticed > 100);
}
