//! The one encoding of everything on the wire and on disk.
//!
//! It is positional: changing the fields or the order of variants of an encoded type changes the
//! format. So an encoded type only gains variants, at its end, and they are used only once the
//! cluster's map has the [`WIRE_VERSION`] that added them. `docs/internals/links.md` has the steps.

use std::cell::Cell;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The newest that this build speaks, and the one that it founds clusters with.
pub const WIRE_VERSION: u16 = 9;
/// At most the previous release's newest, so that the two can share a cluster.
pub const OLDEST_WIRE_VERSION: u16 = 8;
/// Each format only adds to the one before, so one reader serves all.
pub const DISK_FORMAT: u16 = 8;
pub const OLDEST_DISK_FORMAT: u16 = 1;

/// The largest encoded message that a link carries. Whatever must arrive has to fit.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub use postcard::Error as DecodeError;

/// A longer value keeps the buffer that it was written in.
const MAX_COPIED_BYTES: usize = 4 << 10;

/// A short value is written in a buffer that is used again, so that it takes one allocation.
pub fn encode(value: &impl Serialize) -> Bytes {
    with_encoded(value, |buffer| match buffer.len() > MAX_COPIED_BYTES {
        true => std::mem::take(buffer).into(),
        false => Bytes::copy_from_slice(buffer),
    })
}

/// Lends the encoded value, which for a short one takes no allocation.
pub fn with_encoded<R>(value: &impl Serialize, read: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

    let mut buffer = SCRATCH.take();
    buffer.clear();
    encode_into(value, &mut buffer);
    let is_short = buffer.len() <= MAX_COPIED_BYTES;
    let result = read(&mut buffer);
    if is_short {
        SCRATCH.set(buffer);
    }
    result
}

pub fn encode_into(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(buffer))
        .expect("encoding into memory cannot fail");
}

const LONGEST_NUMBER_BYTES: usize = 10;

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Every number comes this way, and a call to copy one costs far more than its bytes.
        match bytes.len() {
            ..=LONGEST_NUMBER_BYTES => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encoded_len(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
}
