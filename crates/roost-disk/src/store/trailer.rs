//! Checks a table's list of sections before `lsm-tree` reads it.
//!
//! The library sets memory aside by a count in that list, and only then compares the list's checksum.
//! So one flipped bit could ask for 80 GiB, and end the process with no word of the damage.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Buf;
use xxhash_rust::xxh3::xxh3_128;

/// A table ends with the list's checksum, position and length, all little-endian.
const POINTER_BYTES: usize = 16 + 8 + 8;
/// A table has fewer than ten sections, and each takes some tens of bytes.
const MAX_LIST_BYTES: u64 = 64 << 10;

pub(super) fn check_contents(table: &Path) -> io::Result<()> {
    let corrupt = || {
        let why = format!("the store is corrupt: {} has a bad list of sections", table.display());
        io::Error::new(ErrorKind::InvalidData, why)
    };
    let (file, mut pointer) = (File::open(table)?, [0; POINTER_BYTES]);
    let at = file.metadata()?.len().checked_sub(POINTER_BYTES as u64).ok_or_else(corrupt)?;
    file.read_exact_at(&mut pointer, at)?;
    let mut fields = &pointer[..];
    let (checksum, position, length) =
        (fields.get_u128_le(), fields.get_u64_le(), fields.get_u64_le());
    if length > MAX_LIST_BYTES || position > at {
        return Err(corrupt());
    }
    let mut list = vec![0; length as usize];
    file.read_exact_at(&mut list, position)?;
    if xxh3_128(&list) == checksum { Ok(()) } else { Err(corrupt()) }
}
