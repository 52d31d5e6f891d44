//! Compresses what goes to snapshot copies, since each changed row is sent to every region.
//!
//! The size of a part shows what its bytes have in common. So no part may mix two tenants' data.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::codec::{MAX_FRAME_BYTES, encode_into};

/// The next level saves a sixth more, and takes twice as long. See `journal/bytes-between-nodes.md`.
const LEVEL: i32 = -1;
/// A shorter part seldom shrinks.
const LEAST_BYTES: usize = 160;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends one part: its plain length if it is compressed, its length, and its bytes.
pub fn put_part(plain: &[u8], parts: &mut Vec<u8>) {
    let compress = || COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).ok();
    let compressed = (plain.len() >= LEAST_BYTES).then(compress).flatten();
    let (plain_bytes, bytes) = match &compressed {
        Some(compressed) if compressed.len() < plain.len() => (Some(plain.len()), &compressed[..]),
        _ => (None, plain),
    };
    encode_into(&(plain_bytes, bytes.len()), parts);
    parts.extend_from_slice(bytes);
}

/// The plain bytes of all parts in turn. `None` if they are malformed, or more than a frame could hold.
pub fn join_parts(mut parts: &[u8]) -> Option<Vec<u8>> {
    let mut joined = Vec::new();
    while !parts.is_empty() {
        let (plain_bytes, bytes): (Option<usize>, &[u8]);
        ((plain_bytes, bytes), parts) = postcard::take_from_bytes(parts).ok()?;
        let Some(plain_bytes) = plain_bytes else {
            joined.extend_from_slice(bytes);
            continue;
        };
        let start = joined.len();
        joined.resize(start.checked_add(plain_bytes).filter(|&end| end <= MAX_FRAME_BYTES)?, 0);
        let decompress =
            |it: &mut Decompressor| it.decompress_to_buffer(bytes, &mut joined[start..]);
        DECOMPRESSOR.with_borrow_mut(decompress).ok().filter(|&it| it == plain_bytes)?;
    }
    Some(joined)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts_of(plains: &[&[u8]]) -> Vec<u8> {
        let mut parts = Vec::new();
        plains.iter().for_each(|plain| put_part(plain, &mut parts));
        parts
    }

    #[test]
    fn parts_are_joined_as_they_were_and_noise_grows_only_by_its_length() {
        let mut random = fastrand::Rng::with_seed(1);
        let (noise, dull) = ([(); 1000].map(|()| random.u8(..)), b"free".repeat(1000));
        let plains = [&dull[..], b"", b"short", &noise, &dull];
        assert_eq!(join_parts(&parts_of(&plains)), Some(plains.concat()));
        assert!(parts_of(&[&dull]).len() < 50 && parts_of(&[&noise]).len() == 1003);
    }

    #[test]
    fn a_part_that_is_cut_or_misstates_its_length_is_refused() {
        let whole = parts_of(&[&[7; 1000]]);
        assert!((1..whole.len()).all(|end| join_parts(&whole[..end]).is_none()));
        let (_, rest) = postcard::take_from_bytes::<Option<usize>>(&whole).unwrap();
        for length in [0, 999, 1001, MAX_FRAME_BYTES + 1, usize::MAX] {
            assert_eq!(
                join_parts(&[&crate::codec::encode(&Some(length))[..], rest].concat()),
                None
            );
        }
    }
}
