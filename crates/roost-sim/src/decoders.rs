//! What must hold of the wire and log decoders for any input. The property tests and the fuzz
//! targets both call these, and a panic is a failure.

use std::sync::LazyLock;

use bytes::Bytes;
use fastrand::Rng;
use roost_core::codec;
use roost_core::io::PeerMessage;
use roost_core::storage::{MemoryDisk, Storage};
use roost_core::time::Instant;

/// A packet is refused, or decodes to messages that encode and decode to themselves.
pub fn check_wire(packet: &[u8]) {
    let Ok(messages) = codec::decode::<Vec<PeerMessage>>(packet) else { return };
    let encoded = codec::encode(&messages);
    let again: Vec<PeerMessage> = codec::decode(&encoded).expect("what was encoded decodes");
    assert_eq!(codec::encode(&again), encoded);
}

/// However a log is mangled by `edits`, it is found damaged or replays a prefix of its records.
pub fn check_log(edits: &[u8]) {
    static WRITTEN: LazyLock<(MemoryDisk, Vec<Bytes>)> = LazyLock::new(written_log);
    let (disk, records) = &*WRITTEN;
    let mut disk = disk.open();
    for segment in &mut disk.segments {
        *segment = mangle(&segment.to_vec(), edits).into();
    }
    if let Ok((_, replay)) = Storage::open(&mut Rng::with_seed(1), disk) {
        let replayed: Vec<_> = replay.records.map(|it| it.expect("its frame is valid")).collect();
        assert!(records.starts_with(&replayed), "the log replayed what was not written");
        assert!(edits.len() >= EDIT_BYTES || replayed == *records);
    }
}

const EDIT_BYTES: usize = 6;

/// Reads `edits` as a list of flips, overwrites, cuts, insertions, copies and truncations.
pub fn mangle(original: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for &[kind, a, b, c, d, value] in edits.as_chunks::<EDIT_BYTES>().0 {
        let place = |low, high| usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        let (start, target) = (place(a, b), place(c, d));
        let span = start..bytes.len().min(start + usize::from(value));
        match kind % 6 {
            0 => bytes.iter_mut().skip(start).take(1).for_each(|byte| *byte ^= 1 << (value % 8)),
            1 => bytes[span].fill(c),
            2 => drop(bytes.drain(span)),
            3 => bytes.insert(start, value),
            4 => drop(bytes.splice(target..target, bytes[span].to_vec())),
            _ => bytes.truncate(start),
        }
    }
    bytes
}

/// Twelve frames of one to three records each.
fn written_log() -> (MemoryDisk, Vec<Bytes>) {
    let (now, mut disk) = (Instant::default(), MemoryDisk::founded("preamble".into()));
    let (storage, _) =
        Storage::open(&mut Rng::with_seed(1), disk.open()).expect("a new disk is sound");
    let mut records = Vec::new();
    for frame in 0..12 {
        for _ in 0..=frame % 3 {
            let record = records.len().to_string().repeat(frame);
            storage.log(&record);
            records.push(codec::encode(&record));
        }
        storage.flush(now);
        let append = storage.drain_tasks().last().expect("something was written");
        storage.on_disk(now, disk.finish(append).expect("an append ends with a sync"));
    }
    (disk, records)
}
