//! Small files, read as editors save them and replaced all at once or not at all.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

/// Reads UTF-8, or whichever Unicode encoding a byte-order mark names.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "{} is not UTF-8 text; save it as UTF-8", path.display());
    Ok(text.into_owned())
}

/// Reads a secret, unless other users could have read it too.
pub fn read_secret(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let is_private = fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "{0} is open to other users; run: chmod 600 {0}", path.display());
    Ok(text)
}

pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace(path, contents.as_ref(), 0o644)
}

/// Writes a file that only its owner can ever have read.
pub fn write_secret(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace(path, contents.as_ref(), 0o600)
}

fn replace(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let attempt = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().context("it is not a file")?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(contents)?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        Ok(File::open(folder)?.sync_all()?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

/// Claims a folder until the returned file is dropped or the process ends.
pub fn lock_folder(folder: &Path) -> Result<File> {
    /// A process that was just killed takes a moment to let go.
    const PATIENCE: Duration = Duration::from_secs(2);

    let lock = File::open(folder).with_context(|| format!("cannot open {}", folder.display()))?;
    let began = Instant::now();
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) if began.elapsed() < PATIENCE => {
                std::thread::sleep(PATIENCE / 100);
            }
            Err(TryLockError::WouldBlock) => {
                bail!("{} is in use by another roost process", folder.display())
            }
            Err(TryLockError::Error(error)) => {
                return Err(error).with_context(|| format!("cannot lock {}", folder.display()));
            }
        }
    }
}
