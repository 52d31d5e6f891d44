//! Keeps a node's [`SyncMark`] in the machine's memory, where no copy of its folder has it.
//!
//! Whatever goes wrong here only loses the mark, and the next start then counts as a reboot. But a mark
//! must never outlast a sync that it does not show.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use roost_core::codec;
use roost_core::ids::{ClusterId, NodeId};
use roost_core::storage::SyncMark;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MEMORY: &str = "/dev/shm";

/// The mark cannot show that the node has run on another machine meanwhile, so it leaves little time
/// for that. A quiet node syncs once a minute.
const LASTS: Duration = Duration::from_mins(3);

/// Each write covers the last.
const FILE_BYTES: usize = 96;

pub struct MarkFile {
    path: PathBuf,
    file: File,
    /// Seeds the checksum, so that a mark counts under no other boot.
    boot: u64,
}

impl MarkFile {
    /// Erases the node's mark and returns it, with a file for the next. The data folder must be locked.
    pub fn take(
        cluster: ClusterId,
        node: NodeId,
        boot_id: &str,
    ) -> io::Result<(Self, Option<SyncMark>)> {
        let user = rustix::process::geteuid().as_raw();
        let folder = Path::new(MEMORY).join(format!("roost-{user}"));
        // It is usually there already.
        let _ = DirBuilder::new().mode(0o700).create(&folder);
        let found = fs::symlink_metadata(&folder)?;
        if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
            return Err(io::Error::other(format!("{} is not this user's alone", folder.display())));
        }
        remove_lapsed(&folder);
        Self::take_at(folder.join(format!("{:016x}-{}", cluster.0, node.0)), boot_id, uptime())
    }

    fn take_at(
        path: PathBuf,
        boot_id: &str,
        now: Duration,
    ) -> io::Result<(Self, Option<SyncMark>)> {
        let boot = xxh3_64(boot_id.as_bytes());
        let mark = fs::read(&path).ok().and_then(|bytes| decode(&bytes, boot, now));
        // A new file, so that a process which still runs from a copy of the folder cannot write to it.
        remove(&path)?;
        Ok((Self { file: File::create_new(&path)?, path, boot }, mark))
    }

    /// # Panics
    ///
    /// If the last mark can be neither replaced nor removed.
    pub fn put(&self, mark: SyncMark) {
        if self.file.write_all_at(&encode(mark, self.boot, uptime()), 0).is_err() {
            remove(&self.path).expect("an outdated mark of the last sync must not remain");
        }
    }
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the uptime is not negative")
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
}

/// Those of nodes that never returned.
fn remove_lapsed(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if matches!(age, Ok(Ok(age)) if age > LASTS) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// A checksum, and then the mark and its time.
fn encode(mark: SyncMark, boot: u64, now: Duration) -> [u8; FILE_BYTES] {
    let mut bytes = [0; FILE_BYTES];
    let (checksum, rest) = bytes.split_at_mut(size_of::<u64>());
    codec::with_encoded(&(mark, now), |it| rest[..it.len()].copy_from_slice(it));
    checksum.copy_from_slice(&xxh3_64_with_seed(rest, boot).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8], boot: u64, now: Duration) -> Option<SyncMark> {
    let (&checksum, rest) = bytes.split_first_chunk()?;
    (u64::from_le_bytes(checksum) == xxh3_64_with_seed(rest, boot)).then_some(())?;
    let (mark, then): (SyncMark, Duration) = postcard::from_bytes(rest).ok()?;
    (now.checked_sub(then)? < LASTS).then_some(mark)
}

#[cfg(test)]
mod tests {
    use roost_core::ids::Streak;
    use roost_core::storage::{Append, RecordSeq};

    use super::*;

    #[test]
    fn a_mark_is_taken_once_and_only_soon_under_its_own_boot_from_its_latest_writer() {
        let folder = tempfile::tempdir().unwrap();
        let take = |boot, later| {
            MarkFile::take_at(folder.path().join("mark"), boot, uptime() + later).unwrap()
        };
        let (bytes, last) = (vec![0xff; 32].into(), RecordSeq(u64::MAX));
        let mark = SyncMark::of(
            Streak(u64::MAX),
            &Append { segment: usize::MAX, offset: u64::MAX, bytes, last },
        );
        let (soon, found) = (LASTS / 2, |boot, later| take(boot, later).1);
        for (boot, later, expected) in
            [("a", soon, Some(mark)), ("b", soon, None), ("a", LASTS, None)]
        {
            take("a", soon).0.put(mark);
            assert_eq!([found(boot, later), found("a", soon)], [expected, None]);
        }
        let (earlier, _later) = (take("a", soon).0, take("a", soon).0);
        earlier.put(mark);
        assert_eq!(found("a", soon), None);
    }
}
