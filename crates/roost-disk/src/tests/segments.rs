//! How long the log's segments stay.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::thread;

use roost_core::storage::RecordSeq;
use tempfile::{TempDir, tempdir};

use super::{append, claim};
use crate::label::Label;
use crate::segments::Segments;

const MIB: u64 = 1 << 20;
const LEAST: u64 = 256 << 10;

fn label() -> Label {
    Label::new(claim().owner)
}

/// Segment 0 has records 1 to 5, and segment 1 has 6 to 10, each of a MiB.
fn filled() -> (TempDir, Segments) {
    let folder = tempdir().unwrap();
    let (mut segments, _) = Segments::open(folder.path().to_owned(), label()).unwrap();
    for n in 0..10 {
        let frame = append(n as usize / 5, n % 5 * MIB, vec![1; MIB as usize], n + 1);
        segments.write(&frame).unwrap();
    }
    (folder, segments)
}

fn lengths(folder: &Path) -> [u64; 2] {
    ["0", "1"].map(|name| fs::metadata(folder.join(name)).unwrap().len())
}

#[test]
fn segments_keep_their_length_under_load_and_shrink_once_it_has_ended() {
    let (folder, segments) = filled();
    let mut trimmer = segments.trimmer();
    trimmer.on_checkpointed(RecordSeq(10));
    assert!(!trimmer.trim().unwrap());
    assert_eq!(lengths(folder.path()), [5 * MIB; 2]);
    assert!(trimmer.trim().unwrap());
    assert_eq!(lengths(folder.path()), [LEAST; 2]);
}

#[test]
fn a_segment_keeps_every_record_that_no_checkpoint_covers() {
    let (folder, segments) = filled();
    let mut trimmer = segments.trimmer();
    trimmer.on_checkpointed(RecordSeq(9));
    while !trimmer.trim().unwrap() {}
    assert_eq!(lengths(folder.path()), [LEAST, 5 * MIB]);
}

#[test]
fn a_reused_segment_loses_only_what_lies_beyond_its_new_records() {
    let (folder, mut segments) = filled();
    let mut trimmer = segments.trimmer();
    trimmer.on_checkpointed(RecordSeq(10));
    segments.write(&append(0, 0, vec![2; MIB as usize], 11)).unwrap();
    segments.write(&append(0, MIB + 4096, "later", 12)).unwrap();
    segments.write(&append(0, MIB, "in a spare sector", 13)).unwrap();
    while !trimmer.trim().unwrap() {}
    assert_eq!(lengths(folder.path()), [MIB + LEAST, LEAST]);
}

#[test]
fn a_place_that_the_event_loop_took_is_neither_trimmed_nor_zeroed() {
    let (folder, mut segments) = filled();
    let (mut trimmer, overwrites) = (segments.trimmer(), segments.overwrites());
    trimmer.on_checkpointed(RecordSeq(10));
    let place = overwrites.reserve(&append(1, 5 * MIB - 4096, "last sector", 11)).unwrap();
    assert!(place.wants_growth);
    while !trimmer.trim().unwrap() {}
    segments.grow(1).unwrap();
    assert_eq!(lengths(folder.path()), [LEAST, 5 * MIB + LEAST]);
    assert_eq!(fs::read(folder.path().join("1")).unwrap()[5 * MIB as usize - 1..][..2], [1, 0]);

    assert!(overwrites.reserve(&append(0, LEAST, "beyond the trim", 12)).is_none());
    assert!(overwrites.reserve(&append(2, 0, "in no segment", 12)).is_none());
}

#[test]
fn a_start_waits_for_a_write_that_has_outlived_its_process() {
    let (folder, segments) = filled();
    let place = segments.overwrites().reserve(&append(1, 0, "late", 11)).unwrap();
    drop(segments);
    thread::scope(|scope| {
        let start = scope.spawn(|| Segments::open(folder.path().to_owned(), label()).unwrap().1);
        let is_locked = |name| File::open(folder.path().join(name)).unwrap().try_lock().is_err();
        while !is_locked("0") && !start.is_finished() {
            thread::yield_now();
        }
        File::options()
            .write(true)
            .open(folder.path().join("1"))
            .unwrap()
            .write_all(b"late")
            .unwrap();
        drop(place);
        assert!(start.join().unwrap()[1].to_vec().starts_with(b"late"));
    });
}

#[test]
fn segments_that_a_start_found_stay_whole_until_its_first_checkpoint() {
    let (folder, _) = filled();
    let (mut segments, _) = Segments::open(folder.path().to_owned(), label()).unwrap();
    let mut trimmer = segments.trimmer();
    trimmer.trim().unwrap();
    assert_eq!(lengths(folder.path()), [5 * MIB; 2]);

    trimmer.on_checkpointed(RecordSeq(10));
    segments.write(&append(1, 5 * MIB, "more", 11)).unwrap();
    while !trimmer.trim().unwrap() {}
    assert_eq!(lengths(folder.path()), [LEAST, 5 * MIB + LEAST]);
}
