//! Runs and dead rows do not pile up, however little room or waste there is.

use super::*;
use crate::Tidied;
use crate::store::policy::{MAX_RUNS, TABLE_BYTES};
use crate::store::run::Run;

/// A view, such as an export's, keeps more in old tables than the disk has free.
#[test]
fn runs_stay_few_while_a_view_is_kept_on_a_tight_disk() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    (0..4).for_each(|first| checkpoint(&mut store, (first..40_000).step_by(4).map(put)));
    store.capacity = Some(store.tables.file_bytes() * 3 / 2);
    let _view = store.view();
    settle(&mut store, Effort::Sweep);
    for number in 0..2 * MAX_RUNS as u32 {
        checkpoint(&mut store, [put(number), put(39_000 + number)]);
        settle(&mut store, Effort::Usual);
    }
    assert!(store.free_bytes().unwrap() > 8 * TABLE_BYTES);
    assert!(store.run_count() <= MAX_RUNS, "{} runs", store.run_count());
}

/// Nearly all of a store is overwritten, but that is less than a full table.
#[test]
fn the_space_of_a_few_overwritten_rows_comes_back() {
    let [folder, fresh] = [(); 2].map(|()| tempdir().unwrap());
    let short = || (0..50).map(|number| (key(number), Some("short".into())));
    checkpoint(&mut Store::open_intact(fresh.path()), short());
    let mut store = Store::open_intact(folder.path());
    let long = Bytes::from(vec![1; 1000]);
    checkpoint(&mut store, (0..50).map(|number| (key(number), Some(long.clone()))));
    checkpoint(&mut store, short());
    settle(&mut store, Effort::Sweep);
    let (used, needed) = (disk_bytes(folder.path()), disk_bytes(fresh.path()));
    assert!(used <= needed * 4 / 3 + TABLE_BYTES / 2, "{used} bytes for {needed}");
}

/// The store's thread has time for too few steps between checkpoints, as on a starved machine.
#[test]
fn merges_that_fall_behind_are_finished_and_not_overtaken_again_and_again() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    for first in 0..40 {
        checkpoint(&mut store, (first..80_000).step_by(40).map(put));
        for _ in 0..3 {
            while store.tidy(Effort::Usual).unwrap() == Some(Tidied::Freed) {}
        }
        let ends_merge = |pair: &&[Run]| pair[0].is_draining && !pair[1].is_draining;
        let unfinished = store.runs.windows(2).filter(ends_merge).count();
        assert!(unfinished <= 2, "{unfinished} merges of {} runs", store.run_count());
    }
    assert!(store.run_count() <= MAX_RUNS, "{} runs", store.run_count());
}
