//! The log's files. The core decides what goes where, and this makes it durable.
//!
//! Segments are reused, so each keeps the length that the present load needs, and no more.
//! They are written by direct I/O where the file system has it, and always in whole sectors.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::storage::{Append, LogSegment, RecordSeq};
use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use super::folder::{SHRINK_BYTES, sync_folder};
use super::label::Label;
use super::sectors::{SECTOR_BYTES, Sectors};

/// A sync that grows a file must also commit the file system's journal, and costs several times
/// more. So files grow by this many zeros at once: few enough not to delay the sync that adds them.
const GROWTH_BYTES: u64 = 256 << 10;

/// A segment is grown in the background once less than this is left of it.
const GROW_AHEAD_BYTES: u64 = GROWTH_BYTES / 2;

/// A segment keeps room for so many times what was logged between two trims. That outlasts the
/// time between checkpoints, so a steady load never has to grow a segment again.
const TRIMS_OF_ROOM: u64 = 8;

pub struct Segments {
    folder: PathBuf,
    /// Counts every segment that a record was written to, so that none can go missing unnoticed.
    label: Label,
    files: Vec<Arc<Segment>>,
    shared: Arc<Mutex<Shared>>,
}

/// What the log's thread shares with the [`Trimmer`] and [`Overwrites`]. Never held during I/O.
#[derive(Default)]
struct Shared {
    files: Vec<Arc<Segment>>,
    /// How many of those the label counts.
    counted: usize,
    /// Since the last trim.
    logged_bytes: u64,
}

struct Segment {
    file: File,
    /// Held while the file's length changes, but not while it syncs.
    resizing: Mutex<()>,
    /// Never held during I/O, since the event loop takes it.
    fill: Mutex<Fill>,
}

struct Fill {
    /// Zeros are only ever written beyond this, and the event loop's frames only before it.
    length: u64,
    /// The log's thread has been asked to add to the length.
    is_growing: bool,
    /// Nothing beyond this has been written since the segment was last begun anew.
    used: u64,
    /// The last record that was written to it. Those found at start count as the first of all,
    /// since any later checkpoint covers them.
    last: RecordSeq,
}

impl Segments {
    /// Also returns a way to read each.
    pub fn open(folder: PathBuf, label: Label) -> io::Result<(Self, Vec<LogSegment>)> {
        let mut segments = Self { folder, label, files: Vec::new(), shared: Arc::default() };
        let mut contents = Vec::new();
        loop {
            let file = match File::options().read(true).write(true).open(segments.next_path()) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                file => file?,
            };
            // A write by `io_uring` can outlive a killed process, and could then land on a later
            // frame. It keeps that process's handle open until it ends, and so this lock.
            file.lock()?;
            // A killed process may also have left writes that can be read but are not yet durable.
            file.sync_data()?;
            // After a failed sync, the cache may hold a frame that it will never write. What the
            // node builds on must come from the disk.
            fadvise(&file, 0, None, Advice::DontNeed)?;
            // Replay takes any failed read for damage, so the first reading of each byte is done here.
            let length = io::copy(&mut BufReader::with_capacity(1 << 20, &file), &mut io::sink())?;
            let found = FoundSegment(File::open(segments.next_path())?);
            contents.push(LogSegment::new(length as usize, move |range| found.read(range)));
            segments.add(file, length);
        }
        segments.check_none_is_missing()?;
        sync_folder(&segments.folder)?;
        segments.shared.lock().counted = segments.label.segments;
        Ok((segments, contents))
    }

    /// Segments are made in order and never removed, and those that are counted are never cut short.
    fn check_none_is_missing(&self) -> io::Result<()> {
        let mut missing = Some(self.full_segments()).filter(|&full| full < self.label.segments);
        for entry in fs::read_dir(&self.folder)? {
            let number = entry?.file_name().to_string_lossy().parse::<usize>();
            if number.is_ok_and(|number| number > self.files.len()) {
                missing.get_or_insert(self.files.len());
            }
        }
        let why = |number| format!("log segment {number} is missing or cut short");
        missing.map_or(Ok(()), |number| Err(io::Error::new(ErrorKind::NotFound, why(number))))
    }

    fn full_segments(&self) -> usize {
        self.files.iter().take_while(|it| it.fill.lock().length >= GROWTH_BYTES).count()
    }

    /// Counts the segments that an earlier release has made.
    pub fn count_found(&mut self) -> io::Result<()> {
        self.count(self.full_segments())
    }

    /// Once this returns, the first `count` segments are durable at their least length, and then
    /// the label that says so.
    fn count(&mut self, count: usize) -> io::Result<()> {
        if count <= self.label.segments {
            return Ok(());
        }
        while self.files.len() < count {
            let file = File::create(self.next_path())?;
            file.lock()?;
            self.add(file, 0);
            sync_folder(&self.folder)?;
        }
        for segment in &self.files[self.label.segments..count] {
            segment.grow_to(GROWTH_BYTES)?;
            segment.sync()?;
        }
        self.label.segments = count;
        self.label.write(&self.folder)?;
        self.shared.lock().counted = count;
        Ok(())
    }

    pub fn write(&mut self, append: &Append) -> io::Result<()> {
        self.count(append.segment + 1)?;
        let segment = &self.files[append.segment];
        let (resizing, end) = (segment.resizing.lock(), end_of(append));
        let mut fill = segment.fill.lock();
        let logged = fill.take(append);
        let padded_to = if end > fill.length { end.next_multiple_of(GROWTH_BYTES) } else { end };
        fill.length = fill.length.max(padded_to);
        drop(fill);
        self.shared.lock().logged_bytes += logged;
        segment.write(append.offset, &append.bytes, padded_to)?;
        drop(resizing);
        segment.sync()
    }

    /// Adds zeros ahead of the frames, so that those go on overwriting.
    pub fn grow(&mut self, number: usize) -> io::Result<()> {
        let segment = &self.files[number];
        let used = segment.fill.lock().used;
        segment.grow_to((used + GROW_AHEAD_BYTES).next_multiple_of(GROWTH_BYTES))?;
        segment.fill.lock().is_growing = false;
        sync_apart(&self.folder, number).map_err(sync_failure)
    }

    pub fn overwrites(&self) -> Overwrites {
        Overwrites(self.shared.clone())
    }

    pub fn trimmer(&self) -> Trimmer {
        Trimmer { folder: self.folder.clone(), shared: self.shared.clone(), covered: None }
    }

    fn add(&mut self, file: File, length: u64) {
        // A file system that refuses this is written through the page cache.
        let _ = set_direct(&file, true);
        let fill = Fill { length, is_growing: false, used: length, last: RecordSeq::default() };
        self.files.push(Arc::new(Segment { file, resizing: Mutex::new(()), fill: fill.into() }));
        self.shared.lock().files.clone_from(&self.files);
    }

    fn next_path(&self) -> PathBuf {
        self.folder.join(self.files.len().to_string())
    }
}

/// A handle for replay, which reads through the page cache and leaves nothing in it.
struct FoundSegment(File);

impl FoundSegment {
    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        let mut bytes = vec![0; range.len()];
        self.0.read_exact_at(&mut bytes, range.start as u64)?;
        Ok(bytes.into())
    }
}

impl Drop for FoundSegment {
    fn drop(&mut self) {
        // If this fails, the kernel drops those pages as frames are written over them.
        let _ = fadvise(&self.0, 0, None, Advice::DontNeed);
    }
}

impl Segment {
    /// Writes `bytes` at `offset`, and zeros from there to `end`.
    fn write(&self, offset: u64, bytes: &[u8], end: u64) -> io::Result<()> {
        let length = (end - offset) as usize;
        let mut buffer = Sectors::with_room_for(length);
        let sectors = buffer.fill(bytes, length);
        match self.file.write_all_at(sectors, offset) {
            // Direct I/O on this disk needs larger sectors, or a short write has ended within one.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                set_direct(&self.file, false)?;
                self.file.write_all_at(sectors, offset)
            }
            written => written,
        }
    }

    fn grow_to(&self, length: u64) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        let found = self.fill.lock().length;
        if found < length {
            // A file that ends within a sector reads as zeros to the end of it.
            self.write(found.next_multiple_of(SECTOR_BYTES as u64), &[], length)?;
            self.fill.lock().length = length;
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(sync_failure)
    }
}

impl Fill {
    /// Notes a frame before it is written. Returns how many more bytes are used.
    fn take(&mut self, append: &Append) -> u64 {
        // The core writes at the start of a segment only when a checkpoint covers all that it held.
        let used = if append.offset == 0 { 0 } else { self.used };
        (self.used, self.last) = (used.max(end_of(append)), append.last);
        self.used - used
    }
}

fn end_of(append: &Append) -> u64 {
    assert!(append.offset.is_multiple_of(SECTOR_BYTES as u64), "a frame begins within a sector");
    append.offset + append.bytes.len().next_multiple_of(SECTOR_BYTES) as u64
}

fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    let mut flags = fcntl_getfl(file)?;
    flags.set(OFlags::DIRECT, is_direct);
    Ok(fcntl_setfl(file, flags)?)
}

/// For a sync that may overlap a frame's. A failed write is reported once to each handle, so with
/// the log's own it could take the error that the frame's sync must see.
fn sync_apart(folder: &Path, number: usize) -> io::Result<()> {
    File::open(folder.join(number.to_string()))?.sync_data()
}

/// A sync that finds no room loses only its frame, which is then a torn tail. Any other failure says
/// that the disk cannot be trusted.
pub(super) fn sync_failure(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => error,
        _ => io::Error::new(ErrorKind::InvalidData, error),
    }
}

/// Finds the event loop the frames that it can write itself. It never waits for the disk, and keeps
/// every segment open.
pub struct Overwrites(Arc<Mutex<Shared>>);

/// Part of a segment that is neither trimmed nor zeroed until a checkpoint covers its frame.
pub struct Place {
    segment: Arc<Segment>,
    /// Have the log's thread call [`Segments::grow`].
    pub wants_growth: bool,
}

impl Overwrites {
    /// `None` if the frame needs a new segment or a longer one.
    pub fn reserve(&self, append: &Append) -> Option<Place> {
        let mut shared = self.0.lock();
        let segment = shared.files[..shared.counted].get(append.segment)?.clone();
        let mut fill = segment.fill.lock();
        if end_of(append) > fill.length {
            return None;
        }
        shared.logged_bytes += fill.take(append);
        let wants_growth = !fill.is_growing && fill.used + GROW_AHEAD_BYTES > fill.length;
        fill.is_growing |= wants_growth;
        drop(fill);
        Some(Place { segment, wants_growth })
    }
}

impl Place {
    pub fn file(&self) -> &File {
        &self.segment.file
    }
}

/// Shortens segments from another thread than the log's. It never cuts off a record that a start
/// would replay, and holds up a write for no longer than one slice takes to free.
pub struct Trimmer {
    folder: PathBuf,
    shared: Arc<Mutex<Shared>>,
    /// The last record that a checkpoint since the start has made durable.
    covered: Option<RecordSeq>,
}

impl Trimmer {
    pub fn on_checkpointed(&mut self, covered: RecordSeq) {
        self.covered = Some(covered);
    }

    /// Returns false if it has left room for a load that may yet end.
    pub fn trim(&mut self) -> io::Result<bool> {
        let mut shared = self.shared.lock();
        let (files, logged) = (shared.files.clone(), std::mem::take(&mut shared.logged_bytes));
        drop(shared);
        let room = (logged * TRIMS_OF_ROOM).max(1).next_multiple_of(GROWTH_BYTES);
        for (number, segment) in files.iter().enumerate() {
            while self.free_slice(segment, room)? {
                // Or else the log's next sync would wait while all the slices are discarded.
                sync_apart(&self.folder, number)?;
            }
        }
        Ok(room == GROWTH_BYTES)
    }

    fn free_slice(&self, segment: &Segment, room: u64) -> io::Result<bool> {
        let _resizing = segment.resizing.lock();
        let mut fill = segment.fill.lock();
        let needed = if Some(fill.last) <= self.covered { 0 } else { fill.used };
        let kept = needed.max(room).max(fill.length.saturating_sub(SHRINK_BYTES));
        let length = kept.next_multiple_of(GROWTH_BYTES);
        if length >= fill.length {
            return Ok(false);
        }
        fill.length = length;
        drop(fill);
        segment.file.set_len(length)?;
        Ok(true)
    }
}
