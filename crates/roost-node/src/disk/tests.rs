use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::sync::atomic::AtomicBool;

use fastrand::Rng;
use roost_core::storage::{Change, MemoryStore};
use roost_sdk::runtime::{Direction, KeyRange, Rows};
use tempfile::tempdir;

use super::*;

const EVERYTHING: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

fn is_founded(disk: &Disk) -> bool {
    !disk.store.scan(EVERYTHING, Direction::Ascending, 1).is_empty()
}

/// Every file under `folder`, with its bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    entries.flat_map(files).collect()
}

#[test]
fn appends_are_there_after_a_restart() {
    let folder = tempdir().unwrap();
    let (events, synced) = mpsc::channel();
    let (disks, _) = open(folder.path(), move |event| events.send(event).unwrap()).unwrap();
    for (segment, offset, bytes) in [(0, 0, "old old"), (1, 0, "two"), (0, 0, "one"), (1, 3, "!")] {
        disks.submit(DiskTask::Append(Append { segment, offset, bytes: bytes.into() }));
        assert!(matches!(synced.recv(), Ok(DiskEvent::Synced)));
    }
    drop(disks);
    let (_, disk) = open(folder.path(), drop).unwrap();
    assert!(disk.segments[0].starts_with(b"one old\0") && disk.segments[1].starts_with(b"two!\0"));
}

#[test]
fn a_worker_takes_up_its_jobs_again_after_a_rest() {
    let (done, jobs) = mpsc::channel();
    let work = move |job| done.send((job, thread::current().id())).unwrap();
    let worker = Worker::spawn("worker", work).unwrap();
    worker.send(1);
    let (first, first_thread) = jobs.recv().unwrap();
    thread::sleep(2 * SPELL_ENDS_AFTER);
    worker.send(2);
    drop(worker);
    let (second, second_thread) = jobs.try_recv().unwrap();
    assert!((first, second) == (1, 2) && first_thread != second_thread);
}

#[test]
fn checkpoints_are_reported_at_once_and_merged_afterwards() {
    let folder = tempdir().unwrap();
    let (events, heard) = mpsc::channel();
    let (disks, _) = open(folder.path(), move |event| events.send(event).unwrap()).unwrap();
    disks.submit(DiskTask::Checkpoint(Checkpoint::founding("first".into(), 1)));
    let (Ok(DiskEvent::Checkpointed(before)), Ok(DiskEvent::Merged(after))) =
        (heard.recv(), heard.recv())
    else {
        panic!("the first run moves to the last level, after it was reported");
    };
    let rows = |view: &dyn Rows| view.scan(EVERYTHING, Direction::Ascending, 9);
    assert!(rows(&*before).len() == 1 && rows(&*before) == rows(&*after));
}

#[test]
fn runs_do_not_pile_up_although_there_is_never_time_to_merge() {
    let folder = tempdir().unwrap();
    let mut store = Store::open(folder.path(), |error| panic!("{error}")).unwrap();
    for _ in 0..50 {
        store.write([("row".into(), Some("value".into()))].into_iter()).unwrap();
    }
    assert!(contents(&folder.path().join("tables")).len() <= 32);
}

#[test]
fn merged_tables_are_freed_by_the_store_and_never_by_a_view() {
    let folder = tempdir().unwrap();
    let mut store = Store::open(folder.path(), |error| panic!("{error}")).unwrap();
    let mut random = Rng::with_seed(1);
    (0..8).for_each(|_| store.write(random_changes(&mut random).into_iter()).unwrap());
    let view = store.view();
    while store.merge().unwrap() {}
    let tables = || contents(&folder.path().join("tables"));
    let before = tables();

    drop(view);
    assert!(tables() == before);
    store.merge().unwrap();
    assert!(tables().len() < before.len());
}

#[test]
fn a_stride_counts_removed_rows_and_so_bounds_a_scan() {
    let folder = tempdir().unwrap();
    let mut store = Store::open(folder.path(), |error| panic!("{error}")).unwrap();
    let key = |number: u8| Bytes::from(vec![number]);
    store.write((0..100).map(|number| (key(number), Some("row".into())))).unwrap();
    store.write((0..90).map(|number| (key(number), None))).unwrap();

    assert_eq!(store.view().stride(EVERYTHING, 10), Some((10, key(9))));
    assert_eq!(store.view().stride(EVERYTHING, 500), Some((100, key(99))));
}

#[test]
fn a_folder_serves_one_node_at_a_time() {
    let folder = tempdir().unwrap();
    let first = open(folder.path(), drop).unwrap();
    assert!(matches!(open(folder.path(), drop), Err(DiskError::Locked(_))));
    drop(first);
    assert!(open(folder.path(), drop).is_ok());
}

#[test]
fn a_folder_with_data_is_never_founded_again() {
    let folder = tempdir().unwrap();
    found(folder.path(), "first".into()).unwrap();
    assert!(matches!(found(folder.path(), "second".into()), Err(DiskError::NotEmpty(_))));
}

#[test]
fn an_unknown_format_is_refused_by_name_and_left_untouched() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    fs::write(folder.path().join("format"), "roost disk format 7\n").unwrap();
    let before = contents(folder.path());
    let refusal = open(folder.path(), drop).err().unwrap().to_string();
    assert!(refusal.contains("has disk format 7") && refusal.contains("only format 1"));
    assert_eq!(contents(folder.path()), before);
}

#[test]
fn a_node_leaves_alone_a_folder_that_has_taken_the_place_of_its_own() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("data");
    let (old, _) = open(&path, drop).unwrap();
    fs::remove_dir_all(&path).unwrap();
    found(&path, Bytes::new()).unwrap();
    assert!(old.folder.check_in_place().is_err());
    old.condemn("its files have gone");
    assert!(is_founded(&open(&path, drop).unwrap().1));
}

#[test]
fn a_condemned_disk_is_set_aside_with_the_reason() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    let (disks, disk) = open(folder.path(), drop).unwrap();
    assert!(is_founded(&disk));
    drop(disk);
    disks.condemn("a bit flipped");
    assert!(!is_founded(&open(folder.path(), drop).unwrap().1));
    let reason = fs::read_to_string(folder.path().join("set-aside/condemned")).unwrap();
    assert_eq!(reason, "a bit flipped\n");
}

fn random_changes(random: &mut Rng) -> BTreeMap<Bytes, Option<Bytes>> {
    let change = |_| {
        let value = (random.u8(..4) > 0).then(|| random.u64(..).to_string().into());
        (random.u16(..400).to_string().into(), value)
    };
    (0..100).map(change).collect()
}

fn apply(model: &mut MemoryStore, changes: impl Iterator<Item = Change>) {
    for (key, value) in changes {
        match value {
            Some(value) => model.0.insert(key, value),
            None => model.0.remove(&key),
        };
    }
}

#[test]
fn each_view_stays_as_it_was_through_compactions_and_the_last_through_restarts() {
    let folder = tempdir().unwrap();
    let mut random = Rng::with_seed(1);
    let mut model = MemoryStore::default();
    for _ in 0..4 {
        let mut store = Store::open(folder.path(), |error| panic!("{error}")).unwrap();
        let mut views = vec![(store.view(), model.clone())];
        for _ in 0..7 {
            let changes = random_changes(&mut random);
            store.write(changes.clone().into_iter()).unwrap();
            apply(&mut model, changes.into_iter());
            views.push((store.view(), model.clone()));
            while store.merge().unwrap() {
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
    let mut store = Store::open(folder.path(), |error| panic!("{error}")).unwrap();
    let row = |n: u16| (Bytes::from(format!("{n:04}")), Bytes::from(n.to_le_bytes().repeat(2500)));
    for first in 0..5 {
        let rows = (first..2500).step_by(5).map(row);
        store.write(rows.map(|(key, value)| (key, Some(value)))).unwrap();
    }
    while store.merge().unwrap() {}
    let view = store.view();
    assert!((0..2500).map(row).all(|(key, value)| view.get(&key) == Some(value)));
    assert!(view.scan(EVERYTHING, Direction::Ascending, 9999).into_iter().eq((0..2500).map(row)));
}

#[test]
fn a_flipped_bit_in_the_store_never_changes_a_row_unnoticed() {
    let folder = tempdir().unwrap();
    let mut random = Rng::with_seed(2);
    let mut model = MemoryStore::default();
    let mut store = Store::open(folder.path(), drop).unwrap();
    for _ in 0..2 {
        let changes = random_changes(&mut random);
        store.write(changes.clone().into_iter()).unwrap();
        while store.merge().unwrap() {}
        apply(&mut model, changes.into_iter());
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
