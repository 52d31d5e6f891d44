//! A log segment as a start finds it. It is read a part at a time, since the log may be many times
//! the memory that the node needs in service.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Damage;

/// The least that is read at once. Tests cross many such parts with short logs.
const PART_BYTES: usize = if cfg!(test) { 1000 } else { 1 << 20 };

type ReadRange = dyn Fn(Range<usize>) -> io::Result<Bytes> + Send + Sync;

#[derive(Clone)]
pub struct LogSegment {
    length: usize,
    read: Arc<ReadRange>,
}

impl LogSegment {
    /// `read` is asked only for ranges within `length`, and gives all of each.
    pub fn new(
        length: usize,
        read: impl Fn(Range<usize>) -> io::Result<Bytes> + Send + Sync + 'static,
    ) -> Self {
        Self { length, read: Arc::new(read) }
    }

    /// All of it, for tests.
    pub fn to_vec(&self) -> Vec<u8> {
        (self.read)(0..self.length).expect("the segment can be read").into()
    }
}

impl From<Vec<u8>> for LogSegment {
    fn from(bytes: Vec<u8>) -> Self {
        let bytes = Bytes::from(bytes);
        Self::new(bytes.len(), move |range| Ok(bytes.slice(range)))
    }
}

/// Holds the one part of the log that was last read.
pub(super) struct SegmentReader {
    segments: Vec<LogSegment>,
    /// Its segment, its offset and its bytes.
    part: (usize, usize, Bytes),
}

impl SegmentReader {
    pub fn new(segments: Vec<LogSegment>) -> Self {
        Self { segments, part: Default::default() }
    }

    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// At least `least` bytes from `offset` on. `None` if the segment has fewer.
    pub fn read(
        &mut self,
        segment: usize,
        offset: usize,
        least: usize,
    ) -> Result<Option<Bytes>, Damage> {
        let Some(found) = self.segments.get(segment).filter(|it| offset + least <= it.length)
        else {
            return Ok(None);
        };
        let (held, start, bytes) = &self.part;
        if *held != segment || offset < *start || offset + least > start + bytes.len() {
            let range = offset..found.length.min(offset + least.max(PART_BYTES));
            let unreadable =
                |error| Damage(format!("log segment {segment} is unreadable: {error}"));
            self.part = (segment, offset, (found.read)(range).map_err(unreadable)?);
        }
        let (_, start, bytes) = &self.part;
        Ok(Some(bytes.slice(offset - start..)))
    }
}
