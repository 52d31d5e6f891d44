//! The layout of a data folder, its lock, and what becomes of it when it fails.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roost_core::codec::{DISK_FORMAT, OLDEST_DISK_FORMAT};

const FORMAT: &str = "format";
const FORMAT_PREFIX: &str = "roost disk format ";
const LOG: &str = "log";
const STORE: &str = "store";
/// If this file exists, the data cannot be trusted, and the file says why.
const CONDEMNED: &str = "condemned";
/// Keeps the last data that was condemned. Earlier ones are `set-aside-1` and so on. Only an operator
/// deletes any: if several disks fail together, it may hold the only copy of a write.
pub(super) const SET_ASIDE: &str = "set-aside";

/// Files are freed by this much at a time. A file system may discard a deleted file's blocks in one
/// command, which the syncs of every log on the disk then wait for.
pub(super) const SHRINK_BYTES: u64 = 2 << 20;

/// `EX_IOERR` of sysexits.h.
const FAILED_DISK_EXIT_CODE: i32 = 74;

/// Why a data folder cannot be used. It has not been changed.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("{} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error(
        "{} has disk format {found}, and this version of Roost knows only formats \
         {OLDEST_DISK_FORMAT} to {DISK_FORMAT}",
        .path.display()
    )]
    UnknownFormat { path: PathBuf, found: u64 },
    #[error("{} already holds data, so it cannot found a cluster", .0.display())]
    NotEmpty(PathBuf),
    #[error("cannot use {}: {cause}", .path.display())]
    Io { path: PathBuf, cause: io::Error },
}

/// A data folder that no other process is using and that is of no unknown format.
pub struct Folder {
    path: PathBuf,
    /// The lock is on the folder itself, so that taking it writes nothing.
    handle: File,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Self, DiskError> {
        let failed = |cause| DiskError::Io { path: path.to_owned(), cause };
        fs::create_dir_all(path).map_err(failed)?;
        let folder = Self { path: path.to_owned(), handle: File::open(path).map_err(failed)? };
        folder.handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DiskError::Locked(path.to_owned()),
            TryLockError::Error(cause) => failed(cause),
        })?;
        let known = u64::from(OLDEST_DISK_FORMAT)..=u64::from(DISK_FORMAT);
        match folder.format().map_err(failed)? {
            Some(found) if !known.contains(&found) => {
                Err(DiskError::UnknownFormat { path: path.to_owned(), found })
            }
            _ => Ok(folder),
        }
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn store(&self) -> PathBuf {
        self.path.join(STORE)
    }

    pub fn has_data(&self) -> bool {
        self.log().exists() || self.store().exists()
    }

    /// Lays out an empty folder, or checks that a used one may be read. One of an older format is
    /// marked as of this one first, since an older build would misread what is written next.
    pub fn prepare(&self) -> io::Result<()> {
        if let Some(reason) = self.read(CONDEMNED)? {
            return Err(io::Error::new(ErrorKind::InvalidData, reason.trim()));
        }
        let format = self.format()?;
        if format.is_none() && self.has_data() {
            return Err(io::Error::new(ErrorKind::InvalidData, "the format file is unreadable"));
        }
        if format != Some(DISK_FORMAT.into()) {
            self.write(FORMAT, &format!("{FORMAT_PREFIX}{DISK_FORMAT}"))?;
        }
        if format.is_none() {
            sync_folder(&self.path.join(".."))?;
        }
        fs::create_dir_all(self.log())?;
        fs::create_dir_all(self.store())?;
        self.handle.sync_all()
    }

    /// Leaves the folder without data. If a crash interrupts this, the next start ends it.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        let aside = self.path.join(SET_ASIDE);
        tracing::error!(reason, kept_in = %aside.display(), "the disk is lost: starting empty");
        self.mark_condemned(reason)?;
        let names = [LOG, STORE, CONDEMNED];
        // The first part of an interrupted move clashes with nothing, and is joined by the rest.
        if names.iter().any(|name| self.path.join(name).exists() && aside.join(name).exists()) {
            let mut numbered = (1..u32::MAX).map(|n| self.path.join(format!("{SET_ASIDE}-{n}")));
            fs::rename(&aside, numbered.find(|it| !it.exists()).expect("a number is free"))?;
        }
        fs::create_dir_all(&aside)?;
        for name in names {
            if self.path.join(name).exists() {
                fs::rename(self.path.join(name), aside.join(name))?;
                sync_folder(&aside)?;
                self.handle.sync_all()?;
            }
        }
        Ok(())
    }

    /// Files are opened by name. If the folder was swapped for another, they would land in that.
    pub fn check_in_place(&self) -> io::Result<()> {
        let identity = |folder: fs::Metadata| (folder.dev(), folder.ino());
        if fs::metadata(&self.path).map(identity).ok() == Some(identity(self.handle.metadata()?)) {
            return Ok(());
        }
        Err(io::Error::other("the data folder was removed or replaced while the node ran"))
    }

    pub fn condemn(&self, reason: &str) {
        if let Err(error) = self.check_in_place().and_then(|()| self.mark_condemned(reason)) {
            tracing::error!(%error, path = %self.path.display(), "cannot mark the disk as lost");
        }
    }

    /// Ends the process. If the disk had merely run out of something, its data is kept.
    pub fn fail(&self, action: &str, cause: io::Error) -> ! {
        let reason = format!("cannot {action}: {cause}");
        tracing::error!(reason, path = %self.path.display(), "the disk has failed: stopping");
        if is_damage(&cause) {
            self.condemn(&reason);
        }
        crate::log_queue::flush();
        std::process::exit(FAILED_DISK_EXIT_CODE)
    }

    pub fn error(&self, cause: io::Error) -> DiskError {
        DiskError::Io { path: self.path.clone(), cause }
    }

    fn format(&self) -> io::Result<Option<u64>> {
        let text = self.read(FORMAT)?;
        Ok(text.and_then(|text| text.trim().strip_prefix(FORMAT_PREFIX)?.parse().ok()))
    }

    fn read(&self, name: &str) -> io::Result<Option<String>> {
        match fs::read(self.path.join(name)) {
            Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The file's name is the mark, so it is made first: a failing disk may take no more than that.
    fn mark_condemned(&self, reason: &str) -> io::Result<()> {
        File::options().create(true).append(true).open(self.path.join(CONDEMNED))?;
        self.write(CONDEMNED, reason)
    }

    fn write(&self, name: &str, line: &str) -> io::Result<()> {
        replace_file(&self.path, name, format!("{line}\n").as_bytes())
    }
}

/// A crash leaves the old file or the new one, and never a part of either.
pub fn replace_file(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = folder.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(name))?;
    sync_folder(folder)
}

/// Whether the error casts doubt on the data, as a full disk or a missing permission does not.
pub fn is_damage(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
        || rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
