use fastrand::Rng;
use roost_core::storage::MemoryStore;

use super::super::space_filter::SpaceHash;
use super::*;

const OBJECTS: u32 = 400;
const RUNS: u32 = 4;

fn row_key(object: u32, row: &str) -> Bytes {
    format!("\0\0\0\0o{object:03}\0{row}").into()
}

fn scan(store: &Store, from: &[u8], to: &[u8]) -> Vec<Bytes> {
    let rows = store.view().scan((Included(from), Excluded(to)), Direction::Ascending, usize::MAX);
    rows.into_iter().map(|(key, _)| key).collect()
}

/// Each object is written in one run, and every third loses a row in one more.
fn scattered(folder: &Path) -> Store {
    let mut store = Store::open_intact(folder);
    for run in 0..RUNS {
        let objects = (run..OBJECTS).step_by(RUNS as usize);
        let keys = objects.flat_map(|object| ["b", "c"].map(|row| row_key(object, row)));
        checkpoint(&mut store, keys.map(|key| (key, Some(Bytes::new()))));
    }
    checkpoint(&mut store, (0..OBJECTS).step_by(3).map(|object| (row_key(object, "b"), None)));
    store
}

#[test]
fn scans_within_and_across_objects_find_every_row_and_no_removed_one() {
    let folder = tempdir().unwrap();
    let kept = |object| {
        ["b", "c"].map(|row| row_key(object, row))[usize::from(object % 3 == 0)..].to_vec()
    };
    let check = |store: Store| {
        for object in 1..OBJECTS {
            let end = row_key(object, "z");
            assert_eq!(scan(&store, &row_key(object, ""), &end), kept(object));
            assert_eq!(
                scan(&store, &row_key(object - 1, ""), &end),
                [kept(object - 1), kept(object)].concat()
            );
        }
    };
    check(scattered(folder.path()));
    check(Store::open_intact(folder.path()));
}

#[test]
fn a_scan_of_one_object_seeks_in_few_tables_that_lack_it() {
    let folder = tempdir().unwrap();
    let store = scattered(folder.path());
    let seeks = |object| {
        let range = (Included(&*row_key(object, "a")), Excluded(&*row_key(object, "z")));
        let space = SpaceHash::of_range(range).unwrap();
        runs::tables(&store.runs).iter().filter(|table| table.may_contain_space(space)).count()
    };
    let (seeks, needed) =
        ((0..OBJECTS).map(seeks).sum::<usize>(), (OBJECTS + OBJECTS.div_ceil(3)) as usize);
    assert!((needed..needed * 11 / 10).contains(&seeks), "{seeks} seeks where {needed} are needed");
}

/// The model's other trials have keys that are too short to name a space, and so meet no filter.
#[test]
fn scans_of_one_object_agree_with_a_model_through_clears_and_merges() {
    for seed in 0..4 {
        let (mut random, folder) = (Rng::with_seed(seed), tempdir().unwrap());
        let (mut store, mut model) = (Store::open_intact(folder.path()), MemoryStore::default());
        for _ in 0..30 {
            let (from, to) = (random.u32(..40), random.u32(..3));
            let cleared =
                Span::of((Included(&row_key(from, "3")), Excluded(&row_key(from + to, "7"))));
            let mut changes = BTreeMap::from([(SUMMARY, Some(Bytes::new()))]);
            for _ in 0..random.u8(1..6) {
                let (object, value) =
                    (random.u32(..40), random.bool().then(|| key(random.u32(..))));
                let rows = (0..random.u32(..300)).map(|_| random.u32(..500).to_string());
                changes.extend(rows.map(|row| (row_key(object, &row), value.clone())));
            }
            store.write([cleared.clone()], changes.clone()).unwrap();
            model.clear(&cleared);
            model.apply(changes);
            store.tidy(if random.u8(..4) == 0 { Effort::Sweep } else { Effort::Usual }).unwrap();

            for object in 0..40 {
                let (from, to) = (row_key(object, ""), row_key(object, "z"));
                let expected = model.0.range(from.clone()..to.clone()).map(|(key, _)| key);
                assert!(scan(&store, &from, &to).iter().eq(expected), "seed {seed}: {object}");
            }
        }
    }
}
