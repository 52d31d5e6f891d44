//! Lines of JSON on standard output, with the cursor in a file.
//!
//! The file is written after the lines, so a reader that is killed gives some again and misses none.
//! That does not hold of whoever reads a pipe, so a pipe is a doubt.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail, ensure};
use serde_json::json;

use super::lines::Line;
use super::sink::{Bookmark, Opening, Sink};
use crate::backup::draft::Draft;
use crate::doubts::{Doubt, Doubts};

/// A pipe takes this much whole or not at all, so a kill cuts no line that is shorter.
const WRITE_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
#[error("cannot write {0}")]
struct CannotWrite(String);

pub struct Printer {
    path: PathBuf,
    bookmark: Option<Bookmark>,
    output: File,
    /// Whole lines.
    unwritten: Vec<u8>,
    has_unsynced: bool,
    _lock: File,
}

impl Printer {
    pub fn open(file: &Path) -> Result<Self> {
        // Through any link, so that two names for the cursor have one lock.
        let path = file.canonicalize().or_else(|_| std::path::absolute(file))?;
        let cannot_use = || format!("cannot use {} as the cursor", path.display());
        ensure!(path.is_file() || !path.exists(), "{}: it is not a plain file", cannot_use());
        let lock = lock_beside(&path).with_context(cannot_use)?;
        let bookmark = read_bookmark(&path).with_context(cannot_use)?;
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let unwritten = Vec::from_iter(ends_within_a_line(&output).then_some(b'\n'));
        Ok(Self { path, bookmark, output, unwritten, has_unsynced: false, _lock: lock })
    }

    fn print(&mut self, line: &impl serde::Serialize) -> Result<()> {
        let mut text = serde_json::to_vec(line)?;
        // A value may be stored as it was sent. In JSON these are only ever white space.
        text.retain(|byte| !matches!(byte, b'\n' | b'\r'));
        text.push(b'\n');
        if self.unwritten.len() + text.len() > WRITE_BYTES {
            self.write()?;
        }
        self.unwritten.append(&mut text);
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        self.has_unsynced |= !self.unwritten.is_empty();
        self.output
            .write_all(&self.unwritten)
            .with_context(|| CannotWrite("the changes".into()))?;
        self.unwritten.clear();
        Ok(())
    }

    fn keep(&self, bookmark: &Bookmark) -> io::Result<()> {
        let draft = Draft::create(&self.path)?;
        draft.file().write_all(&serde_json::to_vec(bookmark)?)?;
        draft.publish()
    }
}

impl Sink for Printer {
    fn bookmark(&self) -> Option<Bookmark> {
        self.bookmark.clone()
    }

    async fn begin_again(&mut self, bookmark: &Bookmark) -> Result<()> {
        self.commit(bookmark).await?;
        if bookmark.owed != Some(Opening::Resync) {
            return Ok(());
        }
        self.print(&json!({
            "change": "reset", "tenant": null, "class": null, "id": null, "version": null,
            "schema": null, "time": bookmark.cursor.time(), "field": null, "key": null, "value": null,
        }))
    }

    fn add(&mut self, line: &Line<'_>) -> Result<()> {
        self.print(line)
    }

    async fn commit(&mut self, bookmark: &Bookmark) -> Result<()> {
        self.write()?;
        if std::mem::take(&mut self.has_unsynced) && is_plain_file(&self.output) {
            self.output.sync_data().with_context(|| CannotWrite("the changes".into()))?;
        }
        self.keep(bookmark).with_context(|| CannotWrite(self.path.display().to_string()))
    }

    fn is_lasting(error: &Error) -> bool {
        error.is::<CannotWrite>()
    }
}

/// Nothing tells a writer what the reader of a pipe or a socket has stored.
pub fn doubt_output(doubts: &Doubts) -> Result<()> {
    let kind = File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?.file_type();
    if kind.is_fifo() || kind.is_socket() {
        let why = "the lines go to a pipe, so the cursor passes those that its reader has yet to store, \
                   and they are lost if it stops. A file loses none: `>> FILE`";
        doubts.raise(Doubt::UnstoredLines, why);
    }
    Ok(())
}

/// The cursor itself is replaced at each step, so the lock is on another file.
fn lock_beside(path: &Path) -> Result<File> {
    let lock = File::options().create(true).append(true).open(path.with_added_extension("lock"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another reader has it"),
        locked => Ok(locked.map(|()| lock)?),
    }
}

/// An empty file, as `mktemp` makes, is a new cursor.
fn read_bookmark(path: &Path) -> Result<Option<Bookmark>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Ok(json) if json.is_empty() => Ok(None),
        json => Bookmark::parse(&String::from_utf8_lossy(&json?)).map(Some),
    }
}

fn is_plain_file(output: &File) -> bool {
    output.metadata().is_ok_and(|it| it.is_file())
}

/// A reader that was killed may have left half a line in the file, which would spoil the next one.
fn ends_within_a_line(output: &File) -> bool {
    let last_byte = || {
        let (file, mut byte) = (File::open("/proc/self/fd/1").ok()?, [0]);
        file.read_exact_at(&mut byte, file.metadata().ok()?.len().checked_sub(1)?).ok()?;
        Some(byte[0])
    };
    is_plain_file(output) && last_byte().is_some_and(|byte| byte != b'\n')
}
