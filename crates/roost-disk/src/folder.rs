//! The layout of a data folder, its lock, and what becomes of it when it fails.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roost_core::cluster::ClusterMap;
use roost_core::codec::{DISK_FORMAT, OLDEST_DISK_FORMAT};
use rustix::io::Errno;

use super::label::Label;

const FORMAT: &str = "format";
const FORMAT_PREFIX: &str = "roost disk format ";
const LOG: &str = "log";
const STORE: &str = "store";
/// If this file exists, the data cannot be trusted, and the file says why.
pub(super) const CONDEMNED: &str = "condemned";
/// In the reason for data that is set aside though nothing is wrong with it.
pub(super) const LOST_WRITES: &str = "recovered without this node, and lacks writes that it has";
/// Begins the line of that file which names the data that it is about.
const CONDEMNED_DATA: &str = "data ";
/// An operator makes this file to say that data with no label is the node's own.
const ADOPT: &str = "adopt";
/// Keeps the last data that was condemned. Earlier ones are `set-aside-1` and so on. Only an operator
/// deletes any: if several disks fail together, it may hold the only copy of a write.
pub(super) const SET_ASIDE: &str = "set-aside";

/// Files are freed by this much at a time. A file system may discard a deleted file's blocks in one
/// command, which the syncs of every log on the disk then wait for.
pub(super) const SHRINK_BYTES: u64 = 2 << 20;

/// `EX_IOERR` of sysexits.h.
const FAILED_DISK_EXIT_CODE: i32 = 74;

/// An earlier release reads no newer format than its own, and can return until the upgrade is finished.
pub(super) fn format_for(map: &ClusterMap) -> u16 {
    if map.wire_9_in_force() { DISK_FORMAT } else { DISK_FORMAT - 1 }
}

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
    #[error(
        "{} holds the data of {found}, and this is {wanted}; give the node its own data, or an \
         empty folder",
        .path.display()
    )]
    Foreign { path: PathBuf, found: String, wanted: String },
    #[error(
        "{} was written by an earlier release, and does not say whose data it holds; give the node \
         an empty folder, or if you are sure that {name} of this very cluster wrote it, make a \
         file named `{ADOPT}` in it",
        .path.display()
    )]
    Unlabelled { path: PathBuf, name: String },
    #[error("{} already holds data, so it cannot found a cluster", .0.display())]
    NotEmpty(PathBuf),
    #[error("cannot use {}: {cause}", .path.display())]
    Io { path: PathBuf, cause: io::Error },
}

/// Why data cannot be trusted.
pub(super) struct Condemnation {
    pub reason: String,
    /// As in its [`Label`]. Unknown if it had none, or the disk took no more than the file's name.
    pub data: Option<u64>,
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

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn store(&self) -> PathBuf {
        self.path.join(STORE)
    }

    pub fn has_data(&self) -> io::Result<bool> {
        Ok(self.log().try_exists()? || self.store().try_exists()?)
    }

    pub(super) fn vouch_for(&self) -> io::Result<()> {
        self.write(ADOPT, "")
    }

    pub(super) fn is_vouched_for(&self) -> io::Result<bool> {
        self.path.join(ADOPT).try_exists()
    }

    pub(super) fn condemnation(&self) -> io::Result<Option<Condemnation>> {
        Ok(self.read(CONDEMNED)?.map(|text| {
            let (reason, last) = text.trim().rsplit_once('\n').unwrap_or_default();
            let data = last.strip_prefix(CONDEMNED_DATA).and_then(|it| it.parse().ok());
            Condemnation { reason: if data.is_some() { reason } else { text.trim() }.into(), data }
        }))
    }

    /// The file may be missing, since a log and a store that are put back come without it.
    pub(super) fn check_format(&self) -> io::Result<()> {
        match self.read(FORMAT)?.is_some() && self.format()?.is_none() {
            true => Err(io::Error::new(ErrorKind::InvalidData, "the format file is unreadable")),
            false => Ok(()),
        }
    }

    /// Makes the parts that a new folder lacks, so that they can be read.
    pub(super) fn lay_out(&self) -> io::Result<()> {
        fs::create_dir_all(self.log())?;
        fs::create_dir_all(self.store())?;
        self.handle.sync_all()
    }

    /// Comes before anything is written that an older build would misread. Never lowers the format.
    pub(super) fn mark_format(&self, wanted: u16) -> io::Result<()> {
        let found = self.format()?;
        if found < Some(wanted.into()) {
            self.write(FORMAT, &format!("{FORMAT_PREFIX}{wanted}"))?;
        }
        if found.is_none() {
            sync_folder(&self.path.join(".."))?;
        }
        Ok(())
    }

    /// Labels data that has passed every check, and removes the marks that concerned it no more.
    pub(super) fn take_over(&self, label: &Label) -> io::Result<()> {
        for (part, segments) in [(self.log(), label.segments), (self.store(), 0)] {
            if Label::read(&part)?.is_none() {
                Label { segments, ..label.clone() }.write(&part)?;
            }
        }
        for mark in [CONDEMNED, ADOPT].map(|name| self.path.join(name)) {
            if mark.try_exists()? {
                fs::remove_file(mark)?;
                self.handle.sync_all()?;
            }
        }
        Ok(())
    }

    /// Leaves the folder without data. If a crash interrupts this, the next start ends it.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        let aside = self.path.join(SET_ASIDE);
        tracing::error!(reason, kept_in = %aside.display(), "the disk is lost: starting empty");
        self.mark_condemned(reason)?;
        let names = [LOG, STORE, CONDEMNED];
        // The first part of an interrupted move clashes with nothing, and is joined by the rest.
        if names.iter().any(|name| self.path.join(name).exists() && aside.join(name).exists()) {
            fs::rename(&aside, self.numbered(SET_ASIDE))?;
        }
        fs::create_dir_all(&aside)?;
        for name in names {
            if self.path.join(name).try_exists()? {
                fs::rename(self.path.join(name), aside.join(name))?;
                sync_folder(&aside)?;
                self.handle.sync_all()?;
            }
        }
        Ok(())
    }

    /// A new folder that counts as set aside, for tables alone.
    pub(super) fn make_place_for_tables(&self) -> io::Result<PathBuf> {
        let place = self.numbered(&format!("{SET_ASIDE}-tables"));
        fs::create_dir(&place)?;
        self.handle.sync_all().map(|()| place)
    }

    fn numbered(&self, name: &str) -> PathBuf {
        let mut numbered = (1..u32::MAX).map(|n| self.path.join(format!("{name}-{n}")));
        numbered.find(|it| !it.exists()).expect("a number is free")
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
        roost_process::log_queue::flush();
        std::process::exit(FAILED_DISK_EXIT_CODE)
    }

    /// Ends the process, so that its next start sets the data aside.
    pub fn give_up(&self, reason: &str) -> ! {
        tracing::error!(reason, "stopping, to set the data aside");
        self.condemn(reason);
        roost_process::log_queue::flush();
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
        let label = [self.log(), self.store()].iter().find_map(|part| Label::read(part).ok()?);
        let data = label.map(|label| format!("\n{CONDEMNED_DATA}{}", label.data));
        self.write(CONDEMNED, &format!("{reason}{}", data.unwrap_or_default()))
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
    // File systems report their own failed checks and checksums by the last two.
    let codes = [Errno::IO, Errno::UCLEAN, Errno::BADMSG];
    match Errno::from_io_error(error) {
        // By this a file system says that it lacks a call, such as the sync of a folder.
        Some(Errno::INVAL) => false,
        Some(code) if codes.contains(&code) => true,
        _ => matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof),
    }
}

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
