//! What the log promises through syncs, crashes and damage.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use roost_types::codec;
use roost_types::time::Instant;

use super::Rig;
use crate::{Damage, Disk, DiskTask, LogSegment, MemoryDisk, MemoryStore, RecordSeq, Storage};

fn replayed(disk: Disk) -> Result<Vec<String>, Damage> {
    let (_, replay) = Storage::open(&mut Rig::new().random, disk)?;
    replay.records.map(|record| Ok(codec::decode(&record?).unwrap())).collect()
}

#[test]
fn one_sync_covers_every_record_logged_while_the_last_was_in_flight() {
    let mut rig = Rig::new();
    let first = rig.storage.log(&"a");
    rig.storage.flush(rig.now);
    rig.storage.log(&"b");
    let third = rig.storage.log(&"c");
    rig.storage.flush(rig.now);
    assert_eq!(rig.tasks().len(), 1);
    assert!(rig.storage.synced() < first);

    rig.finish_task(0);
    assert_eq!(rig.storage.synced(), first);
    rig.storage.flush(rig.now);
    rig.finish_task(0);
    assert_eq!(rig.storage.synced(), third);
}

#[test]
fn a_record_that_can_wait_shares_the_next_sync_or_gets_its_own_in_time() {
    let (mut rig, wanted) = (Rig::new(), Instant(2_000_000));
    rig.storage.log_by(&"patient", wanted);
    rig.settle();
    assert_eq!(rig.storage.synced(), RecordSeq(0));
    rig.sync("pressing");
    assert_eq!((rig.storage.synced(), rig.storage.sync_due_at()), (RecordSeq(2), None));

    rig.storage.log_by(&"alone", wanted);
    rig.now = rig.storage.sync_due_at().filter(|&due| due <= wanted).unwrap();
    rig.settle();
    assert_eq!(rig.storage.synced(), RecordSeq(3));
}

#[test]
fn a_flipped_bit_is_damage_unless_it_could_be_a_torn_tail_or_its_records_are_repeated() {
    let (mut rig, long) = (Rig::new(), "x".repeat(4050));
    let records = ["first", "second", "third", &long, "fifth", "sixth"];
    // The third frame repeats the second, and the sixth the fifth.
    let expected = [None, Some(6), None, None, Some(6), Some(5)];
    let frames = records.map(|record| {
        rig.storage.log(&record);
        rig.storage.flush(rig.now);
        let DiskTask::Append(append) = &rig.tasks()[0] else { panic!("no sync") };
        let span = append.offset as usize..append.offset as usize + append.bytes.len();
        rig.finish_task(0);
        span
    });
    for (frame, expected) in frames.into_iter().zip(expected) {
        for bit in 8 * frame.start..8 * frame.end {
            let mut disk = rig.disk.open();
            let mut segment = disk.segments[0].to_vec();
            segment[bit / 8] ^= 1 << (bit % 8);
            disk.segments[0] = segment.into();
            let found = replayed(disk).ok();
            assert_eq!(found.as_ref().map(Vec::len), expected, "bit {bit}");
            assert!(found.iter().flatten().zip(records).all(|(found, logged)| found == logged));
        }
    }
}

#[test]
fn short_frames_take_about_twice_their_records_and_not_a_sector_each() {
    let (mut rig, record) = (Rig::new(), "x".repeat(195));
    (0..200).for_each(|_| rig.sync(&record));
    assert_eq!(replayed(rig.disk.open()).unwrap().len(), 200);
    assert!(rig.disk.open().segments[0].to_vec().len() <= 21 * 4096);
}

#[test]
fn a_start_reads_a_long_log_a_frame_at_a_time() {
    let (mut rig, record) = (Rig::new(), "x".repeat(10_000));
    (0..100).for_each(|_| rig.sync(&record));
    let mut disk = rig.disk.open();
    let (bytes, parts) = (disk.segments[0].to_vec(), Mutex::new(Vec::<Bytes>::new()));
    disk.segments[0] = LogSegment::new(bytes.len(), move |range| {
        let mut parts = parts.lock();
        parts.retain(|part| !part.is_unique());
        let held = range.len() + parts.iter().map(Bytes::len).sum::<usize>();
        assert!(held < 25_000, "{held} bytes of the log are in memory");
        Ok(parts.push_mut(Bytes::copy_from_slice(&bytes[range])).clone())
    });
    assert_eq!(replayed(disk).unwrap(), vec![record; 100]);
}

#[test]
fn a_log_without_its_store_is_damage() {
    let mut rig = Rig::new();
    for _ in 0..3 {
        rig.checkpoint();
        rig.sync("record");
    }
    assert!(replayed(Disk { store: Arc::new(MemoryStore::default()), ..rig.disk.open() }).is_err());
}

#[test]
fn segments_are_reused_and_their_old_records_never_replay() {
    let mut rig = Rig::new();
    for round in 0..10 {
        (round..10).for_each(|_| rig.sync("old"));
        rig.checkpoint();
    }
    rig.sync("new");
    assert_eq!(rig.disk.open().segments.len(), 1);
    assert_eq!(replayed(rig.disk.open()).unwrap(), ["new"]);
}

/// Each record is its own position, and each preamble the count of records that it sums up.
#[test]
fn no_crash_loses_a_synced_record_or_invents_one() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let (mut rig, _) = Rig::open(MemoryDisk::default()).unwrap();
        let mut logged = 0;
        for _ in 0..300 {
            match random.u8(..12) {
                0..4 => {
                    logged = rig
                        .storage
                        .log(&(logged + 1, "x".repeat(random.usize(..90) << (3 * random.u8(..3)))))
                        .0
                }
                4..7 => rig.storage.flush(rig.now),
                7..10 if !rig.tasks().is_empty() => {
                    let position = random.usize(..rig.tasks().len());
                    rig.finish_task(position);
                }
                10 if !rig.storage.is_checkpointing() => {
                    let preamble = codec::encode(&logged);
                    rig.storage.checkpoint(rig.now, &mut rig.random, move || preamble.clone());
                }
                11 => {
                    while !rig.tasks().is_empty() {
                        let task = rig.take_task(0);
                        rig.disk.tear(task, &mut random);
                    }
                    let (synced, replay) = (rig.storage.synced().0, Rig::open(rig.disk));
                    let (restarted, replay) = replay.unwrap();
                    let mut last =
                        replay.preamble.map_or(0, |count| codec::decode(&count).unwrap());
                    for record in replay.records.map(Result::unwrap) {
                        last += 1;
                        assert_eq!(codec::decode::<u64>(&record), Ok(last), "seed {seed}");
                    }
                    assert!((synced..=logged).contains(&last), "seed {seed}");
                    (rig, logged) = (restarted, last);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn arbitrary_bytes_in_a_segment_replay_as_nothing() {
    let mut random = Rng::with_seed(3);
    for _ in 0..5000 {
        let segments = vec![Vec::from_iter((0..random.usize(..200)).map(|_| random.u8(..))).into()];
        assert!(replayed(Disk { segments, ..MemoryDisk::default().open() }).unwrap().is_empty());
    }
}
