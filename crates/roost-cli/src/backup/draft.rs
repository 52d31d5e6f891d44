//! A file that appears under its name only once it is whole and durable.
//!
//! Until then it has no name at all, so nothing is left if the command is killed. Where the file
//! system cannot do that, the draft lies beside the file under a name that says what it is.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use tempfile::{Builder, NamedTempFile};

pub struct Draft {
    path: PathBuf,
    file: DraftFile,
}

enum DraftFile {
    Unnamed(File),
    Named(NamedTempFile),
}

impl Draft {
    /// `path` is absolute.
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = match unnamed::create(folder_of(path)) {
            Ok(file) => DraftFile::Unnamed(file),
            Err(_) => DraftFile::Named(beside(path, |names| names.tempfile_in(folder_of(path)))?),
        };
        Ok(Self { path: path.into(), file })
    }

    pub fn file(&self) -> &File {
        match &self.file {
            DraftFile::Unnamed(file) => file,
            DraftFile::Named(file) => file.as_file(),
        }
    }

    pub fn folder(&self) -> &Path {
        folder_of(&self.path)
    }

    pub fn publish(self) -> io::Result<()> {
        self.file().sync_all()?;
        let folder = folder_of(&self.path);
        let named = match self.file {
            DraftFile::Named(file) => file.into_temp_path(),
            // A link cannot replace an earlier file, but a renaming can.
            DraftFile::Unnamed(file) => {
                let link = |name: &Path| unnamed::link(&file, name);
                beside(&self.path, |names| names.make_in(folder, link))?.into_temp_path()
            }
        };
        named.persist(&self.path)?;
        File::open(folder)?.sync_all()
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new("/"))
}

/// Gives `make` names such as `monday.jsonl.unfinished-x3Fq9a`.
fn beside<T>(path: &Path, make: impl FnOnce(&Builder<'_, '_>) -> T) -> T {
    let mut prefix = path.file_name().unwrap_or_default().to_owned();
    prefix.push(".unfinished-");
    make(Builder::new().prefix(&prefix))
}

#[cfg(target_os = "linux")]
mod unnamed {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, Mode, OFlags};

    use super::{File, Path, io};

    pub fn create(folder: &Path) -> io::Result<File> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR)?);
        // Without /proc it could never get its name.
        std::fs::metadata(descriptor_path(&file)).map(|_| file)
    }

    pub fn link(file: &File, name: &Path) -> io::Result<()> {
        Ok(rustix::fs::linkat(CWD, descriptor_path(file), CWD, name, AtFlags::SYMLINK_FOLLOW)?)
    }

    fn descriptor_path(file: &File) -> String {
        format!("/proc/self/fd/{}", file.as_raw_fd())
    }
}

#[cfg(not(target_os = "linux"))]
mod unnamed {
    use super::{File, Path, io};

    pub fn create(_: &Path) -> io::Result<File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn link(_: &File, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
