//! Whatever way rows go, their space comes back, and that takes almost no room.

use fastrand::Rng;

use super::*;
use crate::store::policy::TABLE_BYTES;

const ROWS: u32 = 40_000;

/// A store on a disk of a given size, which no step may overfill.
struct Disk {
    folder: TempDir,
    store: Store,
}

impl Disk {
    fn new() -> Self {
        let folder = tempdir().unwrap();
        Self { store: Store::open_intact(folder.path()), folder }
    }

    fn filled() -> Self {
        let mut disk = Self::new();
        for first in (0..ROWS).step_by(4000) {
            checkpoint(&mut disk.store, (first..first + 4000).map(put));
            disk.settle(Effort::Usual);
        }
        disk
    }

    fn used(&self) -> u64 {
        disk_bytes(self.folder.path())
    }

    fn leave_free(&mut self, bytes: u64) {
        self.store.capacity = Some(self.store.tables.file_bytes() + bytes);
    }

    fn assert_fits(&self) {
        assert!(self.store.tables.file_bytes() <= self.store.capacity.unwrap_or(u64::MAX));
    }

    fn settle(&mut self, effort: Effort) {
        self.assert_fits();
        while self.store.tidy(effort).unwrap().is_some() {
            self.assert_fits();
        }
    }

    /// It may be a third more than the rows would take if they were written afresh.
    fn assert_little_is_dead(&mut self) {
        self.settle(Effort::Sweep);
        let mut fresh = Self::new();
        let rows = rows(&self.store).into_iter().map(|(key, value)| (key, Some(value)));
        fresh.store.write([], rows).unwrap();
        let (used, needed) = (self.used(), fresh.used());
        assert!(used <= needed * 4 / 3 + TABLE_BYTES / 2, "{used} bytes for {needed}");
    }
}

#[test]
fn a_cleared_range_is_freed_on_a_disk_with_a_few_kilobytes_left() {
    let mut disk = Disk::filled();
    disk.leave_free(4096);
    disk.store.write([span(3..ROWS - 3)], [put(ROWS)]).unwrap();
    disk.assert_little_is_dead();
    assert_eq!(rows(&disk.store).len(), 8);
}

#[test]
fn clearing_a_range_reads_no_table_that_lies_within_it() {
    let mut disk = Disk::filled();
    let inner = span(1000..ROWS - 1000);
    let mut ruined = 0;
    for table in runs::tables(&disk.store.runs) {
        if inner.contains(table.keys().0) && inner.contains(table.keys().1) {
            let path = disk.folder.path().join(format!("tables/{}", table.info().id));
            ruined += usize::from(fs::write(path, "unreadable").is_ok());
        }
    }
    // The first block of the range in each run is read, to tell a large range from a small one.
    disk.store.write([span(3..ROWS - 3)], []).unwrap();
    assert!(ruined > 50 && rows(&disk.store).len() == 7);
}

#[test]
fn a_log_that_is_written_and_deleted_three_times_leaves_nothing() {
    let mut disk = Disk::new();
    for round in 0..3 {
        for first in (round * ROWS..(round + 1) * ROWS).step_by(8000) {
            checkpoint(&mut disk.store, (first..first + 8000).map(put));
            disk.settle(Effort::Usual);
        }
        disk.store.write([span(0..3 * ROWS)], []).unwrap();
        disk.assert_little_is_dead();
    }
}

#[test]
fn the_space_of_a_trimmed_log_comes_back() {
    let mut disk = Disk::filled();
    checkpoint(&mut disk.store, (0..ROWS - 500).map(remove));
    disk.assert_little_is_dead();
}

#[test]
fn the_space_of_scattered_rows_comes_back_with_that_of_their_tombstones() {
    let mut disk = Disk::filled();
    checkpoint(&mut disk.store, (0..ROWS).filter(|number| number % 20 > 0).map(remove));
    disk.assert_little_is_dead();
    assert!(steps(&disk.store) < ROWS as usize / 10);
}

#[test]
fn the_space_of_many_small_cleared_ranges_comes_back() {
    let mut disk = Disk::filled();
    disk.store.write((0..ROWS).step_by(10).map(|first| span(first..first + 7)), []).unwrap();
    disk.assert_little_is_dead();
}

#[test]
fn the_space_of_overwritten_rows_comes_back_even_after_a_restart() {
    let mut disk = Disk::filled();
    checkpoint(&mut disk.store, (0..ROWS).map(|number| (key(number), Some("short".into()))));
    disk.store = Store::open_intact(disk.folder.path());
    disk.assert_little_is_dead();
}

#[test]
fn a_few_large_rows_among_many_small_ones_are_not_overlooked() {
    let mut disk = Disk::new();
    let is_large = |number: &u32| number.is_multiple_of(100);
    let row =
        |number| (key(number), Some(vec![0; if is_large(&number) { 20_000 } else { 1 }].into()));
    checkpoint(&mut disk.store, (0..20_000).map(row));
    checkpoint(&mut disk.store, (0..20_000).filter(is_large).map(put));
    disk.assert_little_is_dead();
}

#[test]
fn a_disk_that_is_four_fifths_full_takes_overwrites_for_ever() {
    let mut disk = Disk::filled();
    disk.leave_free(disk.used() / 4);
    let mut random = Rng::with_seed(1);
    for _ in 0..30 {
        checkpoint(&mut disk.store, (0..ROWS).filter(|_| random.u8(..20) == 0).map(put));
        disk.settle(Effort::Urgent);
    }
    assert_eq!(rows(&disk.store).len(), ROWS as usize + 1);
}

#[test]
fn a_merge_of_the_whole_store_needs_room_for_a_few_tables() {
    let mut disk = Disk::new();
    (0..4).for_each(|first| checkpoint(&mut disk.store, (first..ROWS).step_by(4).map(put)));
    disk.leave_free(8 * TABLE_BYTES);
    disk.settle(Effort::Usual);
    assert_eq!(disk.store.run_count(), 1);
}

#[test]
fn a_view_that_is_kept_does_not_let_merges_fill_the_disk() {
    let mut disk = Disk::new();
    (0..4).for_each(|first| checkpoint(&mut disk.store, (first..ROWS).step_by(4).map(put)));
    disk.leave_free(disk.used() / 2);
    let view = disk.store.view();
    disk.settle(Effort::Sweep);
    assert!(disk.store.has_retired_tables() && disk.store.free_bytes().unwrap() > disk.used() / 10);
    drop(view);
    disk.assert_little_is_dead();
}

#[test]
fn appended_rows_are_hardly_ever_written_twice() {
    let disk = Disk::filled();
    let tables = runs::tables(&disk.store.runs);
    assert!(tables.last().unwrap().info().id < 3 * tables.len() as u64 / 2);
}
