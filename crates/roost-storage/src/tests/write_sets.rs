//! The encoded changes that a log entry carries.

use fastrand::Rng;
use roost_types::codec;
use roost_types::ids::LogIndex;

use super::{Rig, SHARD, SPACE, random_patch};
use crate::{Patch, WriteSet};

#[test]
fn an_entry_carries_a_row_once_however_often_it_was_written() {
    let rig = Rig::new();
    for count in 0..1000 {
        let patch = Patch::default().put("count", count.to_string());
        rig.storage.stage(SHARD, LogIndex(1), &SPACE, patch);
    }
    let last = Patch::default().put("count", "999");
    assert_eq!(rig.storage.seal(SHARD), Some(WriteSet::of([(&SPACE, &last)])));
    assert_eq!(rig.storage.seal(SHARD), None);
}

#[test]
fn a_write_set_has_the_bytes_that_the_codec_gives_its_edits() {
    let mut random = Rng::with_seed(2);
    for length in [0, 127, 128, 16_383, 16_384, 3 << 20] {
        let rows = (0..length.min(200)).map(|number: usize| number.to_string());
        let patch = rows.fold(random_patch(&mut random), Patch::remove);
        let patch = patch.clear("gone").put("long", vec![1; length]);
        let expected = codec::encode(&(&SPACE, Vec::from_iter(patch.edits())));
        assert!(codec::encode(&WriteSet::of([(&SPACE, &patch)])) == codec::encode(&expected));
    }
}

#[test]
fn a_write_set_whose_rows_are_out_of_order_is_refused() {
    let patch = Patch::default().put("a", "").put("b", "");
    let valid = codec::encode(&WriteSet::of([(&SPACE, &patch)]));
    let with_first_key = |key| {
        let bytes = valid.iter().map(|&byte| if byte == b'a' { key } else { byte });
        codec::decode::<WriteSet>(&bytes.collect::<Vec<_>>())
    };
    assert!(with_first_key(b'A').is_ok());
    assert!(with_first_key(b'b').is_err() && with_first_key(b'c').is_err());
}

#[test]
fn a_changed_byte_never_panics_the_reader_of_a_write_set() {
    let mut random = Rng::with_seed(3);
    let rig = Rig::new();
    let patch = random_patch(&mut random).put("key", "value");
    let valid = codec::encode(&WriteSet::of([(&SPACE, &patch)]));
    let mut accepted = 0;
    for _ in 0..5000 {
        let mut bytes = valid.to_vec();
        bytes[random.usize(..valid.len())] = random.u8(..);
        if let Ok(writes) = codec::decode::<WriteSet>(&bytes) {
            rig.storage.apply(SHARD, LogIndex(1), &writes);
            accepted += 1;
        }
    }
    assert!((1..5000).contains(&accepted));
}
