//! A checkpoint reads about as much as it changes, whatever large rows lie beside those.

use super::*;

const ROWS: u32 = 40_000;
/// No cache holds a block of this size.
const LARGE_BYTES: usize = 2 << 20;

fn large(key: Bytes) -> Change {
    (key, Some(vec![7; LARGE_BYTES].into()))
}

/// The rows lie in one run, and the `later` checkpoints add others. A restart follows, after which
/// the tables have only their weaker filters.
fn store_with(later: impl IntoIterator<Item = Vec<Change>>) -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    checkpoint(&mut store, (1..ROWS).map(put));
    later.into_iter().for_each(|changes| store.write([], changes).unwrap());
    let store = Store::open_intact(folder.path());
    (folder, store)
}

fn between_large_rows() -> (TempDir, Store) {
    store_with([vec![large(key(0)), put(ROWS)], vec![put(0), large(key(ROWS))]])
}

/// Each of the few steps of a checkpoint may read the whole store once.
fn assert_reads_little((folder, mut store): (TempDir, Store), write: impl FnOnce(&mut Store)) {
    let (stored, before) = (disk_bytes(folder.path()) as usize, bytes_read_by_this_thread());
    write(&mut store);
    let read = bytes_read_by_this_thread() - before;
    assert!(read < 12 * stored, "{read} bytes were read from a store of {stored}");
}

fn remove_every_other_row(store: &mut Store) {
    checkpoint(store, (1..ROWS).step_by(2).map(remove));
}

#[test]
fn scattered_deletes_do_not_load_old_summaries_again_and_again() {
    let store = store_with([vec![large(SUMMARY)], vec![put(0), large(SUMMARY)]]);
    assert_reads_little(store, remove_every_other_row);
}

#[test]
fn scattered_deletes_do_not_load_a_large_row_again_and_again() {
    assert_reads_little(between_large_rows(), remove_every_other_row);
}

#[test]
fn nor_do_deletes_of_many_stretches() {
    let stretches = (1..ROWS).filter(|number| number % 200 >= 100).map(remove);
    assert_reads_little(between_large_rows(), |store| checkpoint(store, stretches));
}

#[test]
fn nor_do_many_cleared_ranges() {
    let ranges = (1..ROWS).step_by(100).map(|first| span(first..first + 3));
    assert_reads_little(between_large_rows(), |store| store.write(ranges, []).unwrap());
}

#[test]
fn a_checkpoint_drops_the_large_summaries_before_it() {
    let (_folder, store) = store_with((0..3).map(|_| vec![large(SUMMARY)]));
    assert_eq!(store.run_count(), 2);
    assert_eq!(store.view().get(&SUMMARY).unwrap().len(), LARGE_BYTES);
}
