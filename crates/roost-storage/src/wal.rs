//! The write-ahead log: one stream of numbered records for the whole node.
//!
//! Records are written in frames, one frame for each sync. The next frame is not begun until the
//! last is durable, so a crash can tear only the final one. Replay takes every valid frame that it
//! finds in any segment, and goes by the records' numbers alone:
//!
//! - Frames that the checkpoint covers are stale, so a segment is reused without being wiped.
//! - A missing frame with none after it is a torn tail, and is forgotten.
//! - A missing frame with one after it had been synced, so the disk is damaged.
//!
//! A torn write may ruin all of each sector that it touches, so no frame is written into a sector
//! that has the only copy of a synced record. Frames begin at sectors. A short frame would then waste
//! most of its sector, so the next one repeats its records, and the two take turns in two sectors
//! until one is full.

use std::cmp::Reverse;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use roost_types::codec;
use roost_types::time::{Instant, earliest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::segment::SegmentReader;
use super::{Append, Damage, LogSegment, RecordSeq};

/// The tag, the checksum of all that follows it, the number of records before the frame, and the
/// count and bytes of its own. All are little-endian.
const HEADER_BYTES: usize = 8 + 8 + 8 + 4 + 4;
const TAG_BYTES: usize = 8;
const CHECKSUMMED_FROM: usize = 16;
/// Seeds the checksum. It does not follow the disk format: a log holds frames from before and after
/// an upgrade, and an older frame that failed its checksum would pass for a torn tail.
const FRAME_FORMAT: u64 = 1;

/// The most that a torn write can damage beyond its own bytes: the kernel writes whole pages, and
/// disks write whole physical sectors.
const SECTOR_BYTES: usize = 4096;

/// Where replay begins.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LogStart {
    /// Opens each frame. It is random, so that no user's data can pass for a frame.
    pub tag: u64,
    pub after: RecordSeq,
}

pub(super) struct Wal {
    tag: u64,
    /// `synced <= submitted <= logged`.
    synced: RecordSeq,
    submitted: RecordSeq,
    logged: RecordSeq,
    /// Room for a header, and the records after `submitted`.
    frame: Vec<u8>,
    /// When the most pressing of those records wants its sync to begin.
    due: Option<Instant>,
    syncing_since: Option<Instant>,
    /// How long a sync takes, smoothed.
    sync_time: Duration,
    /// The last record in each segment. A segment is free once `covered` has reached that.
    segment_ends: Vec<RecordSeq>,
    /// The last record that a durable checkpoint sums up.
    covered: RecordSeq,
    /// `None` starts on a free segment.
    tail: Option<Tail>,
}

/// The end of the log.
struct Tail {
    segment: usize,
    /// Where the first sector begins that is past all live frames.
    end: usize,
    /// `None` after a start, and after the first frame of a segment. That one is never written over,
    /// since a disk with no checkpoint takes the log's tag from it.
    last: Option<LastFrame>,
}

struct LastFrame {
    after: RecordSeq,
    offset: usize,
    bytes: Bytes,
    /// A sector whose frame this one has repeated.
    spare: Option<usize>,
}

impl Wal {
    /// Also returns the records after `start`. A disk with no checkpoint has no `start`, and its
    /// log takes `fresh_tag` if it has no records either.
    pub fn open(
        segments: Vec<LogSegment>,
        start: Option<LogStart>,
        fresh_tag: u64,
    ) -> Result<(Self, Records), Damage> {
        let covered = start.map(|start| start.after).unwrap_or_default();
        let mut reader = SegmentReader::new(segments);
        let first_tag = reader.read(0, 0, TAG_BYTES)?.map(|mut bytes| bytes.get_u64_le());
        let tag = start.map(|start| start.tag).or(first_tag);
        let frames = tag.map_or(Ok(Vec::new()), |tag| live_frames(&mut reader, tag, covered))?;
        let is_in_use = start.is_some() || !frames.is_empty();
        let mut wal = Self {
            tag: tag.filter(|_| is_in_use).unwrap_or(fresh_tag),
            synced: covered,
            submitted: covered,
            logged: covered,
            frame: vec![0; HEADER_BYTES],
            due: None,
            syncing_since: None,
            sync_time: Duration::ZERO,
            segment_ends: vec![RecordSeq::default(); reader.segment_count()],
            covered,
            tail: None,
        };
        frames.iter().try_for_each(|frame| wal.follow(frame))?;
        (wal.synced, wal.submitted) = (wal.logged, wal.logged);
        let (tag, frames) = (wal.tag, frames.into_iter());
        Ok((wal, Records { reader, tag, covered, frames, ready: Vec::new().into_iter() }))
    }

    fn follow(&mut self, frame: &Frame) -> Result<(), Damage> {
        let &Frame { segment, offset, after, last, payload_bytes } = frame;
        // Only the first frame may begin among the records that the checkpoint covers.
        if after > self.logged || (after < self.logged && self.tail.is_some()) {
            let found = format!("record {} follows record {}", after.0 + 1, self.logged.0);
            return Err(frame.damage(&format!("{found}, so a synced write is missing or corrupt")));
        }
        let end = (offset + HEADER_BYTES + payload_bytes).next_multiple_of(SECTOR_BYTES);
        self.tail = Some(Tail { segment, end, last: None });
        (self.logged, self.segment_ends[segment]) = (last, last);
        Ok(())
    }

    /// Also returns the record's size in bytes. Until it is `wanted`, the record waits for the
    /// chance to share another's sync.
    pub fn log(&mut self, record: &impl Serialize, wanted: Instant) -> (RecordSeq, usize) {
        self.due = earliest(self.due, self.start_for(wanted));
        let start = self.frame.len();
        self.frame.put_u32_le(0);
        codec::encode_into(record, &mut self.frame);
        let length = self.frame.len() - start - size_of::<u32>();
        (&mut self.frame[start..]).put_u32_le(narrow(length));
        self.logged.0 += 1;
        (self.logged, length)
    }

    /// The records that wait, if any do, are now `wanted` sooner.
    pub fn hurry(&mut self, wanted: Instant) {
        self.due = self.due.map(|due| due.min(self.start_for(wanted)));
    }

    /// Leaves time for a sync, and for one that is in flight by then.
    fn start_for(&self, wanted: Instant) -> Instant {
        wanted - 2 * self.sync_time
    }

    /// When the next frame is to be written. `None` while one is in flight or none is needed.
    pub fn due_at(&self) -> Option<Instant> {
        self.due.filter(|_| self.syncing_since.is_none())
    }

    /// The next frame, if it is due.
    pub fn next_append(&mut self, now: Instant) -> Option<Append> {
        self.due_at().filter(|&due| due <= now)?;
        self.due = None;
        let mut next = Vec::with_capacity(self.frame.len().min(1 << 16) * 2);
        next.resize(HEADER_BYTES, 0);
        let mut frame = std::mem::replace(&mut self.frame, next);
        let Tail { segment, end, last } = match self.tail.take() {
            Some(tail) => tail,
            None => Tail { segment: self.free_segment(), end: 0, last: None },
        };
        let fits = |last: &LastFrame| last.bytes.len() + frame.len() - HEADER_BYTES <= SECTOR_BYTES;
        let (after, offset, spare) = match last.filter(fits) {
            Some(last) => {
                frame = [&last.bytes[..], &frame[HEADER_BYTES..]].concat();
                (last.after, last.spare.unwrap_or(end), Some(last.offset))
            }
            None => (self.submitted, end, None),
        };
        let bytes = self.seal(frame, after);
        let end = end.max((offset + bytes.len()).next_multiple_of(SECTOR_BYTES));
        let last = (offset > 0).then(|| LastFrame { after, offset, bytes: bytes.clone(), spare });
        self.tail = Some(Tail { segment, end, last });
        self.segment_ends[segment] = self.logged;
        self.submitted = self.logged;
        self.syncing_since = Some(now);
        Some(Append { segment, offset: offset as u64, bytes, last: self.logged })
    }

    /// Fills in the header of a frame that holds every record that follows `after`.
    fn seal(&self, mut frame: Vec<u8>, after: RecordSeq) -> Bytes {
        let payload_bytes = narrow(frame.len() - HEADER_BYTES);
        let mut header = &mut frame[CHECKSUMMED_FROM..];
        header.put_u64_le(after.0);
        header.put_u32_le(narrow(self.logged.0 - after.0));
        header.put_u32_le(payload_bytes);
        let checksum = checksum(self.tag, &frame);
        let mut header = &mut frame[..];
        header.put_u64_le(self.tag);
        header.put_u64_le(checksum);
        frame.into()
    }

    fn free_segment(&mut self) -> usize {
        self.segment_ends.iter().position(|&end| end <= self.covered).unwrap_or_else(|| {
            self.segment_ends.push(RecordSeq::default());
            self.segment_ends.len() - 1
        })
    }

    pub fn on_synced(&mut self, now: Instant) {
        let began = self.syncing_since.take().expect("a sync finished that never began");
        self.sync_time = (self.sync_time * 7 + (now - began)) / 8;
        self.synced = self.submitted;
    }

    /// Leaves the current segment, so that a checkpoint of all records so far will free it.
    pub fn cut(&mut self) -> LogStart {
        self.tail = None;
        LogStart { tag: self.tag, after: self.logged }
    }

    pub fn on_checkpointed(&mut self, covered: RecordSeq) {
        self.covered = covered;
    }

    pub fn synced(&self) -> RecordSeq {
        self.synced
    }

    pub fn syncing_since(&self) -> Option<Instant> {
        self.syncing_since
    }

    pub fn sync_ends_at(&self) -> Option<Instant> {
        Some(self.syncing_since? + self.sync_time)
    }
}

/// Every whole record after a checkpoint, in order. Each frame is read again as its turn comes.
pub struct Records {
    reader: SegmentReader,
    tag: u64,
    covered: RecordSeq,
    frames: std::vec::IntoIter<Frame>,
    ready: std::vec::IntoIter<Bytes>,
}

impl Records {
    /// Of those that are still to be read, about.
    pub(super) fn bytes(&self) -> usize {
        self.frames.as_slice().iter().map(|frame| frame.payload_bytes).sum()
    }

    fn of(&mut self, frame: &Frame) -> Result<Vec<Bytes>, Damage> {
        let (mut payload, mut records) = (frame.payload(&mut self.reader, self.tag)?, Vec::new());
        for number in frame.after.0 + 1..=frame.last.0 {
            let length = payload.try_get_u32_le().ok().map(|length| length as usize);
            let length = length.filter(|&length| length <= payload.len());
            let record = payload.split_to(length.ok_or_else(|| frame.damage("a short record"))?);
            records.extend((number > self.covered.0).then_some(record));
        }
        Ok(records)
    }
}

impl Iterator for Records {
    type Item = Result<Bytes, Damage>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.len() == 0 {
            let frame = self.frames.next()?;
            match self.of(&frame) {
                Ok(records) => self.ready = records.into_iter(),
                Err(damage) => return Some(Err(damage)),
            }
        }
        self.ready.next().map(Ok)
    }
}

/// Tells a frame from any other that a copy of the log could have in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FrameId {
    segment: usize,
    offset: usize,
    tag: u64,
    checksum: u64,
}

impl FrameId {
    pub fn of(Append { segment, offset, bytes, .. }: &Append) -> Self {
        let mut header = &bytes[..];
        let (tag, checksum) = (header.get_u64_le(), header.get_u64_le());
        Self { segment: *segment, offset: *offset as usize, tag, checksum }
    }

    /// Whether the log has it whole. Replay finds out whether any before it is missing.
    pub fn is_in(&self, segments: &[LogSegment]) -> bool {
        let (Self { segment, offset, tag, checksum }, none) = (*self, RecordSeq::default());
        let mut reader = SegmentReader::new(segments.to_vec());
        let start = [tag, checksum].map(u64::to_le_bytes);
        matches!(reader.read(segment, offset, HEADER_BYTES), Ok(Some(it)) if it.starts_with(start.as_flattened()))
            && matches!(Frame::read(&mut reader, (segment, offset), tag, none), Ok(Some(_)))
    }
}

#[derive(PartialEq)]
struct Frame {
    segment: usize,
    offset: usize,
    after: RecordSeq,
    last: RecordSeq,
    payload_bytes: usize,
}

impl Frame {
    /// With its payload. `None` unless it is valid and has a record after `covered`.
    fn read(
        reader: &mut SegmentReader,
        (segment, offset): (usize, usize),
        tag: u64,
        covered: RecordSeq,
    ) -> Result<Option<(Self, Bytes)>, Damage> {
        let Some(header) = reader.read(segment, offset, HEADER_BYTES)? else { return Ok(None) };
        let mut header = &header[TAG_BYTES..];
        let (expected, after) = (header.get_u64_le(), RecordSeq(header.get_u64_le()));
        let last = after.0.checked_add(header.get_u32_le().into()).map(RecordSeq);
        let Some(last) = last.filter(|&last| last > covered) else { return Ok(None) };
        let payload_bytes = header.get_u32_le() as usize;
        let end = HEADER_BYTES + payload_bytes;
        let bytes = reader.read(segment, offset, end)?;
        let bytes = bytes.filter(|bytes| checksum(tag, &bytes[..end]) == expected);
        let frame = Self { segment, offset, after, last, payload_bytes };
        Ok(bytes.map(|bytes| (frame, bytes.slice(HEADER_BYTES..end))))
    }

    fn payload(&self, reader: &mut SegmentReader, tag: u64) -> Result<Bytes, Damage> {
        match Self::read(reader, (self.segment, self.offset), tag, RecordSeq::default())? {
            Some((frame, payload)) if frame == *self => Ok(payload),
            _ => Err(self.damage("a frame has changed since it was first read")),
        }
    }

    fn damage(&self, what: &str) -> Damage {
        Damage(format!("log segment {} at byte {}: {what}", self.segment, self.offset))
    }
}

/// Every valid frame with a record after `covered`, in order, but for those that another repeats.
fn live_frames(
    reader: &mut SegmentReader,
    tag: u64,
    covered: RecordSeq,
) -> Result<Vec<Frame>, Damage> {
    let tag_bytes = tag.to_le_bytes();
    let finder = memchr::memmem::Finder::new(&tag_bytes);
    let mut frames = Vec::new();
    for segment in 0..reader.segment_count() {
        let mut from = 0;
        while let Some(bytes) = reader.read(segment, from, TAG_BYTES)? {
            let Some(found) = finder.find(&bytes) else {
                // A tag may lie across the end of these bytes.
                from += bytes.len() - (TAG_BYTES - 1);
                continue;
            };
            let frame = Frame::read(reader, (segment, from + found), tag, covered)?;
            // A match that begins in the bytes before a frame must not hide that frame's own tag.
            from += found + frame.as_ref().map_or(1, |(_, payload)| HEADER_BYTES + payload.len());
            frames.extend(frame.map(|(frame, _)| frame));
        }
    }
    frames.sort_by_key(|frame| (frame.after, Reverse(frame.last)));
    let mut kept: Vec<Frame> = Vec::new();
    for frame in frames {
        let is_repeated = match kept.last().filter(|longer| longer.after == frame.after) {
            Some(longer) => longer.payload(reader, tag)?.starts_with(&frame.payload(reader, tag)?),
            None => false,
        };
        kept.extend((!is_repeated).then_some(frame));
    }
    Ok(kept)
}

fn checksum(tag: u64, frame: &[u8]) -> u64 {
    xxh3_64_with_seed(&frame[CHECKSUMMED_FROM..], tag ^ FRAME_FORMAT)
}

fn narrow(count: impl TryInto<u32>) -> u32 {
    count.try_into().ok().expect("a frame is far smaller than 4 GiB")
}
