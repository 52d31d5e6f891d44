//! Gives many short runs of bytes one allocation, which is freed with the last of them.
//!
//! Changes live until the next checkpoint. As allocations of their own they would each cost a
//! cache miss to make and another to free, and would keep the pages around them from being reused.

use bytes::{Bytes, BytesMut};

const CHUNK_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Arena(BytesMut);

impl Arena {
    /// What `write` appends, which is at most `room` bytes.
    pub fn build(&mut self, room: usize, write: impl FnOnce(&mut BytesMut)) -> Bytes {
        if self.0.capacity() < room {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES.max(room));
        }
        write(&mut self.0);
        self.0.split().freeze()
    }

    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        // A long run would leave too much of a chunk unused.
        if bytes.len() > CHUNK_BYTES / 8 {
            return Bytes::copy_from_slice(bytes);
        }
        self.build(bytes.len(), |chunk| chunk.extend_from_slice(bytes))
    }
}
