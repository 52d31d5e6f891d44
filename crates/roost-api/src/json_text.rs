//! Writes JSON with one allocation for each text.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use serde::Serialize;

/// The most arrays and objects, one inside the other, that `serde_json` reads.
pub const MAX_DEPTH: usize = 127;

/// The members of a JSON object that is being written.
#[derive(Default)]
pub struct Members(Vec<u8>);

impl Members {
    /// Continues an object that `close` returned.
    pub fn reopen(object: &[u8]) -> Self {
        let inside = object.strip_prefix(b"{").and_then(|rest| rest.strip_suffix(b"}"));
        Self(inside.unwrap_or_default().to_vec())
    }

    pub fn with(self, name: &str, value: &(impl Serialize + ?Sized)) -> Self {
        self.with_json(name, &to_json(value))
    }

    pub fn with_json(mut self, name: &str, json: &[u8]) -> Self {
        if !self.0.is_empty() {
            self.0.push(b',');
        }
        for part in [&to_json(name), &b":"[..], json] {
            self.0.extend_from_slice(part);
        }
        self
    }

    pub fn close(self) -> Bytes {
        [b"{", &self.0[..], b"}"].concat().into()
    }
}

pub fn to_json(value: &(impl Serialize + ?Sized)) -> Bytes {
    lasting(|json| serde_json::to_writer(json, value).expect("the value has no JSON form"))
}

/// Stops as soon as the text is longer than `limit` bytes, so a longer one is not whole.
pub fn to_json_within(value: &(impl Serialize + ?Sized), limit: usize) -> Bytes {
    struct Bounded<'a>(&'a mut Vec<u8>, usize);

    impl io::Write for Bounded<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.write_all(bytes).map(|()| bytes.len())
        }

        #[inline]
        fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
            self.0.extend_from_slice(bytes);
            if self.0.len() > self.1 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    lasting(|json| {
        let written = serde_json::to_writer(Bounded(json, limit), value);
        if json.len() <= limit {
            written.expect("the value has no JSON form");
        }
    })
}

/// What `write` appends, sized exactly because the host may keep it for long. Small texts are
/// written in a buffer that is used again, so that each takes one allocation.
pub fn lasting(write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    with_scratch(|scratch| {
        write(scratch);
        match scratch.capacity() > MAX_SCRATCH_BYTES {
            true => std::mem::take(scratch).into_boxed_slice().into(),
            false => Bytes::copy_from_slice(scratch),
        }
    })
}

const MAX_SCRATCH_BYTES: usize = 16 << 10;

/// Lends an empty buffer, which most often needs no allocation.
#[inline]
pub fn with_scratch<R>(work: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    thread_local!(static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

    SCRATCH.with(|scratch| match scratch.try_borrow_mut() {
        Ok(mut scratch) => {
            scratch.clear();
            let result = work(&mut scratch);
            if scratch.capacity() > MAX_SCRATCH_BYTES {
                *scratch = Vec::new();
            }
            result
        }
        // A type of the tenant's may build a call while it is being written.
        Err(_) => work(&mut Vec::new()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_stops_at_its_limit() {
        let numbers = vec![1; 1_000_000];
        assert_eq!(to_json_within(&numbers, 100).len(), 101);
        assert_eq!(to_json_within(&numbers[..2], 5), "[1,1]");
    }
}
