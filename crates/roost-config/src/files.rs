//! Small files, read as editors save them and replaced all at once or not at all.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{getegid, getgroups};

/// Reads UTF-8, or whichever Unicode encoding a byte-order mark names.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "{} is not UTF-8 text; save it as UTF-8", path.display());
    Ok(text.into_owned())
}

/// Reads a secret, unless other users could have read it too.
pub fn read_secret(path: &Path) -> Result<String> {
    read_unless_open(path, |_| false)
}

/// Reads a node's key, which may be open to a group that the node is in. That is how Kubernetes
/// hands a volume to a process, and how a machine's services share a key for HTTPS.
pub fn read_node_secret(path: &Path) -> Result<String> {
    let groups = [getgroups()?, vec![getegid()]].concat();
    read_unless_open(path, |group| groups.iter().any(|own| own.as_raw() == group))
}

fn read_unless_open(path: &Path, trusts_group: impl Fn(u32) -> bool) -> Result<String> {
    let (text, metadata) = (read_text(path)?, fs::metadata(path)?);
    let others = if trusts_group(metadata.gid()) { 0o007 } else { 0o077 };
    let is_private = metadata.mode() & others == 0;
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

#[test]
fn a_key_may_be_open_only_to_a_group_that_is_trusted() {
    let key = tempfile::NamedTempFile::new().unwrap();
    let reads = |mode| {
        key.as_file().set_permissions(Permissions::from_mode(mode)).unwrap();
        [read_node_secret(key.path()).is_ok(), read_secret(key.path()).is_ok()]
    };
    assert_eq!([0o600, 0o660, 0o604].map(reads), [[true, true], [true, false], [false, false]]);
}
