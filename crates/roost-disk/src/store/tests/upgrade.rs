//! Stores that `lsm-tree` kept, as in disk formats 1 and 2.

use std::sync::Arc;

use fastrand::Rng;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, Config, SeqNo, SequenceNumberCounter};
use roost_core::storage::MemoryStore;

use super::*;
use crate::folder::is_damage;
use crate::store::policy::TABLE_BYTES;

/// Written as those formats were. The merges end early, so the last runs are as they came.
fn old_store(
    checkpoints: impl IntoIterator<Item = Vec<Change>>,
    merged: usize,
) -> (Files, MemoryStore) {
    let (folder, mut model) = (tempdir().unwrap(), MemoryStore::default());
    let counter = SequenceNumberCounter::default;
    let tree = Config::new(folder.path(), counter(), counter())
        .filter_block_partitioning_policy(PinningPolicy::all(false))
        .index_block_partitioning_policy(PinningPolicy::new([false, true]))
        .open()
        .unwrap();
    for (number, changes) in checkpoints.into_iter().enumerate() {
        let mut run = tree.ingestion().unwrap();
        for (key, value) in changes.clone() {
            match value {
                Some(value) => run.write(key, value).unwrap(),
                None => run.write_tombstone(key).unwrap(),
            }
        }
        run.finish().unwrap();
        model.apply(changes);
        for _ in 0..3 * usize::from(number < merged) {
            let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
            tree.compact(strategy, SeqNo::MAX).unwrap();
        }
    }
    drop(tree);
    fs::write(folder.path().join("gaps"), "no longer read").unwrap();
    (files(folder.path()), model)
}

fn random_store() -> (Files, MemoryStore) {
    let mut random = Rng::with_seed(1);
    let changes = |_| {
        let first = random.u32(..6000);
        let numbers = (first..first + random.u32(1..4000)).step_by(random.usize(1..3));
        let value = (random.u8(..3) > 0).then(|| Bytes::from(vec![random.u8(..); 80]));
        numbers.map(|number| (key(number), value.clone())).collect()
    };
    old_store((0..24).map(changes), 21)
}

fn assert_opens_whole(files: &Files, model: &MemoryStore) {
    let folder = folder_of(files);
    let mut store = Store::open_intact(folder.path());
    for _ in 0..2 {
        let view = store.view();
        let backwards = view.scan((Unbounded, Unbounded), Direction::Descending, usize::MAX);
        assert!(rows(&store).into_iter().eq(model.0.clone()));
        assert!(backwards.into_iter().rev().eq(model.0.clone()));
        assert!(
            (0..10_000).step_by(7).map(key).all(|it| view.get(&it).as_ref() == model.0.get(&it))
        );
        settle(&mut store, Effort::Sweep);
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2, "the manifest and the tables");
}

#[test]
fn an_old_store_opens_whole_after_a_crash_at_any_point_of_its_upgrade() {
    let (mut left, model) = random_store();
    assert_opens_whole(&left, &model);
    let upgraded = folder_of(&left);
    drop(Store::open_intact(upgraded.path()));
    let manifest = files(upgraded.path()).remove(Path::new("manifest")).unwrap();

    left.insert("manifest.new".into(), manifest[..manifest.len() / 2].to_vec());
    assert_opens_whole(&left, &model);
    left.remove(Path::new("manifest.new"));
    left.insert("manifest".into(), manifest);
    assert_opens_whole(&left, &model);
    let is_old = |path: &&PathBuf| !path.starts_with("tables") && !path.starts_with("manifest");
    for deleted in left.keys().filter(is_old) {
        let mut left = left.clone();
        left.remove(deleted);
        assert_opens_whole(&left, &model);
    }
}

#[test]
fn what_an_old_store_never_gave_back_is_freed_after_its_upgrade() {
    let scattered = (20_000..30_000).filter(|number| number % 50 > 0);
    let removed = (5..20_000).chain(scattered).map(remove).collect();
    let (old, model) = old_store([(0..30_000).map(put).collect(), removed], 1);
    let folder = folder_of(&old);
    let before = disk_bytes(folder.path());
    let mut store = Store::open_intact(folder.path());
    assert!(steps(&store) <= 5 + 10_000);
    settle(&mut store, Effort::Sweep);
    assert!(disk_bytes(folder.path()) < before / 20 && rows(&store).into_iter().eq(model.0));
}

#[test]
fn an_old_list_of_tables_that_is_damaged_or_missing_is_not_believed() {
    let (old, _) = random_store();
    let version = u64::from_le_bytes(*old[Path::new("current")].first_chunk().unwrap());
    for name in [PathBuf::from("current"), format!("v{version}").into()] {
        let (mut flipped, mut missing) = (old.clone(), old.clone());
        flipped.get_mut(&name).unwrap()[12] ^= 1;
        missing.remove(&name);
        for files in [flipped, missing] {
            let opened = Store::open(folder_of(&files).path(), drop);
            assert!(opened.is_err_and(|error| is_damage(&error)), "{name:?}");
        }
    }
}
