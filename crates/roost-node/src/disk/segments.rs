//! The log's files. The core decides what goes where, and this makes it durable.
//!
//! Segments are reused, so each keeps the length that the present load needs, and no more.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::storage::{Append, RecordSeq};
use rustix::fs::{Advice, fadvise};

use super::folder::{SHRINK_BYTES, sync_folder};
use super::label::Label;

/// A sync that grows a file must also commit the file system's journal, and costs several times
/// more. So files grow by this many zeros at once: few enough not to delay the sync that adds them.
const GROWTH_BYTES: usize = 256 << 10;
static ZEROS: [u8; GROWTH_BYTES] = [0; GROWTH_BYTES];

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

/// What the log's thread tells the [`Trimmer`].
#[derive(Default)]
struct Shared {
    files: Vec<Arc<Segment>>,
    /// Since the last trim.
    logged_bytes: u64,
}

struct Segment {
    file: File,
    /// Held while the file's length or bytes change, but not while it syncs.
    fill: Mutex<Fill>,
}

struct Fill {
    length: u64,
    /// Nothing beyond this has been written since the segment was last begun anew.
    used: u64,
    /// The last record that was written to it. Those found at start count as the first of all,
    /// since any later checkpoint covers them.
    last: RecordSeq,
}

impl Segments {
    /// Also returns the bytes of each.
    pub fn open(folder: PathBuf, label: Label) -> io::Result<(Self, Vec<Bytes>)> {
        let mut segments = Self { folder, label, files: Vec::new(), shared: Arc::default() };
        let mut contents = Vec::new();
        loop {
            let mut file = match File::options().read(true).write(true).open(segments.next_path()) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                file => file?,
            };
            // A killed process may have left writes that can be read but are not yet durable.
            file.sync_data()?;
            // After a failed sync, the cache may hold a frame that it will never write. What the
            // node builds on must come from the disk.
            fadvise(&file, 0, None, Advice::DontNeed)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            segments.add(file, bytes.len() as u64);
            contents.push(bytes.into());
        }
        segments.check_none_is_missing()?;
        sync_folder(&segments.folder)?;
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
        self.files.iter().take_while(|it| it.fill.lock().length >= GROWTH_BYTES as u64).count()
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
            self.add(File::create(self.next_path())?, 0);
            sync_folder(&self.folder)?;
        }
        for segment in &self.files[self.label.segments..count] {
            let length = &mut segment.fill.lock().length;
            if let Some(zeros) = ZEROS.get(*length as usize..) {
                segment.file.write_all_at(zeros, *length)?;
                *length = GROWTH_BYTES as u64;
                sync(&segment.file)?;
            }
        }
        self.label.segments = count;
        self.label.write(&self.folder)
    }

    pub fn write(&mut self, append: &Append) -> io::Result<()> {
        self.count(append.segment + 1)?;
        let Segment { file, fill } = &*self.files[append.segment];
        let mut fill = fill.lock();
        file.write_all_at(&append.bytes, append.offset)?;
        let end = append.offset + append.bytes.len() as u64;
        if end > fill.length {
            fill.length = end.next_multiple_of(GROWTH_BYTES as u64);
            file.write_all_at(&ZEROS[..(fill.length - end) as usize], end)?;
        }
        // The core writes at the start of a segment only when a checkpoint covers all that it held.
        let used = if append.offset == 0 { 0 } else { fill.used };
        (fill.used, fill.last) = (used.max(end), append.last);
        drop(fill);
        self.shared.lock().logged_bytes += end.saturating_sub(used);
        sync(file)
    }

    pub fn trimmer(&self) -> Trimmer {
        Trimmer { folder: self.folder.clone(), shared: self.shared.clone(), covered: None }
    }

    fn add(&mut self, file: File, length: u64) {
        let fill = Mutex::new(Fill { length, used: length, last: RecordSeq::default() });
        self.files.push(Arc::new(Segment { file, fill }));
        self.shared.lock().files.clone_from(&self.files);
    }

    fn next_path(&self) -> PathBuf {
        self.folder.join(self.files.len().to_string())
    }
}

/// A sync that finds no room loses only its frame, which is then a torn tail. Any other failure says
/// that the disk cannot be trusted.
fn sync(segment: &File) -> io::Result<()> {
    segment.sync_data().map_err(|error| match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => error,
        _ => io::Error::new(ErrorKind::InvalidData, error),
    })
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
        let room = (logged * TRIMS_OF_ROOM).max(1).next_multiple_of(GROWTH_BYTES as u64);
        for (number, segment) in files.iter().enumerate() {
            while self.free_slice(segment, room)? {
                // Or else the log's next sync would wait while all the slices are discarded. A failed
                // write is reported once to each handle, so this must not use the log's own.
                File::open(self.folder.join(number.to_string()))?.sync_data()?;
            }
        }
        Ok(room == GROWTH_BYTES as u64)
    }

    fn free_slice(&self, segment: &Segment, room: u64) -> io::Result<bool> {
        let mut fill = segment.fill.lock();
        let needed = if Some(fill.last) <= self.covered { 0 } else { fill.used };
        let kept = needed.max(room).max(fill.length.saturating_sub(SHRINK_BYTES));
        let length = kept.next_multiple_of(GROWTH_BYTES as u64);
        if length >= fill.length {
            return Ok(false);
        }
        segment.file.set_len(length)?;
        fill.length = length;
        Ok(true)
    }
}
