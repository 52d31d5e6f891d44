//! However rows are removed, a scan does not have to pass long stretches of them.

use fastrand::Rng;

use super::*;

const ROWS: u32 = 50_000;

fn filled() -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    checkpoint(&mut store, (0..ROWS).map(|number| (key(number), Some("row".into()))));
    (folder, store)
}

#[test]
fn rows_that_are_removed_one_by_one_leave_nothing_to_pass_even_after_a_restart() {
    let (folder, mut store) = filled();
    checkpoint(&mut store, (1..ROWS - 1).map(remove));
    assert_eq!(steps(&store), 3);
    drop(store);
    assert_eq!(steps(&Store::open_intact(folder.path())), 3);
}

#[test]
fn the_consumed_head_of_a_queue_stays_short_however_slowly_it_grows() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, (0..ROWS - 20).map(remove));
    for head in (ROWS - 20..ROWS + 580).step_by(6) {
        let heads = head..head + 6;
        checkpoint(&mut store, heads.clone().map(remove).chain(heads.map(|it| put(it + 20))));
        assert!(steps(&store) < 200);
    }
}

#[test]
fn rows_that_are_removed_in_no_order_leave_nothing_to_pass() {
    let (_folder, mut store) = filled();
    let mut numbers: Vec<_> = (0..ROWS).collect();
    Rng::with_seed(1).shuffle(&mut numbers);
    for batch in numbers.chunks_mut(ROWS as usize / 25) {
        batch.sort_unstable();
        checkpoint(&mut store, batch.iter().copied().map(remove));
    }
    assert_eq!(steps(&store), 1);
}

#[test]
fn rows_that_are_put_into_a_cleared_range_are_all_that_it_holds() {
    let (_folder, mut store) = filled();
    store.write([span(10..ROWS)], (20_000..21_000).map(put)).unwrap();
    assert_eq!(steps(&store), 10 + 1000 + 1);
    settle(&mut store, Effort::Sweep);
    assert_eq!(rows(&store).len(), 10 + 1000 + 1);
}

#[test]
fn a_row_that_came_and_went_between_checkpoints_leaves_no_tombstone() {
    let (_folder, mut store) = filled();
    checkpoint(&mut store, [remove(ROWS + 1)]);
    assert_eq!(steps(&store), ROWS as usize + 1);
}
