//! The log's files. The core decides what goes where, and this makes it durable.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use roost_core::storage::Append;
use rustix::fs::{Advice, fadvise};

use super::folder::sync_folder;

/// A sync that grows a file must also commit the file system's journal, and costs several times
/// more. So files grow by this many zeros at once: few enough not to delay the sync that adds them.
const GROWTH_BYTES: usize = 256 << 10;
static ZEROS: [u8; GROWTH_BYTES] = [0; GROWTH_BYTES];

pub struct Segments {
    folder: PathBuf,
    /// Each with its length.
    files: Vec<(File, u64)>,
}

impl Segments {
    /// Also returns the bytes of each.
    pub fn open(folder: PathBuf) -> io::Result<(Self, Vec<Bytes>)> {
        let mut segments = Self { folder, files: Vec::new() };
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
            segments.files.push((file, bytes.len() as u64));
            contents.push(bytes.into());
        }
        segments.check_none_is_missing()?;
        sync_folder(&segments.folder)?;
        Ok((segments, contents))
    }

    /// Segments are made in order and never removed.
    fn check_none_is_missing(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let number = entry?.file_name().to_string_lossy().parse::<usize>();
            if number.is_ok_and(|number| number > self.files.len()) {
                let why = format!("log segment {} is missing", self.files.len());
                return Err(io::Error::new(ErrorKind::NotFound, why));
            }
        }
        Ok(())
    }

    pub fn write(&mut self, append: &Append) -> io::Result<()> {
        while self.files.len() <= append.segment {
            self.files.push((File::create(self.next_path())?, 0));
            sync_folder(&self.folder)?;
        }
        let (file, length) = &mut self.files[append.segment];
        file.write_all_at(&append.bytes, append.offset)?;
        let end = append.offset + append.bytes.len() as u64;
        if end > *length {
            *length = end.next_multiple_of(GROWTH_BYTES as u64);
            file.write_all_at(&ZEROS[..(*length - end) as usize], end)?;
        }
        // A sync that finds no room loses only this frame, which is then a torn tail. Any other
        // failure says that the disk cannot be trusted.
        file.sync_data().map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => error,
            _ => io::Error::new(ErrorKind::InvalidData, error),
        })
    }

    fn next_path(&self) -> PathBuf {
        self.folder.join(self.files.len().to_string())
    }
}
