//! A store's files in a folder, which may be a mount that fails, hangs or is taken away at any moment.
//!
//! The folder store of `object_store` cannot serve here. It leaves out of a listing any file that it
//! cannot examine, and it makes a missing folder again by its path, even in a bare mount point.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, fsync, linkat, mkdirat, openat, renameat, statat, unlinkat,
};
use rustix::io::Errno;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use super::{IfPresent, Listed, Listing, NoBackup};
use crate::key::random;
use crate::moment::Moment;

const CALLS_AT_ONCE: usize = 16;
/// A call is then given up, since the path may lead to a new mount. It keeps its thread, so this doubles with
/// each full set of those, and a folder that hangs for a year takes under 300.
const FIRST_PATIENCE: Duration = Duration::from_mins(10);
/// With a number after it, this ends the name of a file that is still being written.
const DRAFT_MARK: char = '#';
const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// By path, since a call that hangs keeps its thread for longer than anybody keeps the store open.
static TURNS: Mutex<BTreeMap<PathBuf, Arc<Turns>>> = Mutex::new(BTreeMap::new());

/// It starts a thread whenever none is idle, so a folder that hangs takes none that other stores need. And
/// no process waits for these at its end. A new thread for each call would cost more than most calls do.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("backup").max_blocking_threads(usize::MAX / 2);
    builder.build().expect("it opens no file")
});

struct Turns {
    free: Arc<Semaphore>,
    threads: AtomicUsize,
}

#[derive(Clone)]
pub(super) struct Folder {
    path: PathBuf,
    turns: Arc<Turns>,
    pub expected_file: Option<Arc<str>>,
}

impl Folder {
    pub fn at(path: &Path) -> Self {
        let unused =
            Arc::new(Turns { free: Semaphore::new(CALLS_AT_ONCE).into(), threads: 0.into() });
        let turns = TURNS.lock().entry(path.into()).or_insert(unused).clone();
        Self { path: path.into(), turns, expected_file: None }
    }

    pub async fn get(&self, name: String) -> Result<Option<Vec<u8>>> {
        self.call(move |folder| folder.read_if_present(&name, |path| fs::read(path))).await
    }

    pub async fn list(&self, name: String) -> Result<Listing> {
        self.call(move |folder| {
            let listing = folder.read_if_present(&name, list)?;
            // Each file would seem to have been deleted, had the mount gone part of the way through.
            folder.open_root()?;
            Ok(listing.unwrap_or_default())
        })
        .await
    }

    pub async fn put(&self, name: String, contents: Bytes, if_present: IfPresent) -> Result<bool> {
        self.call(move |folder| {
            let written = write(folder.open_root()?, &name, &contents, if_present);
            written.with_context(|| folder.cannot("write", &name))
        })
        .await
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        self.call(move |folder| {
            let root = folder.open_root()?;
            names
                .iter()
                .try_for_each(|it| remove(&root, it).with_context(|| folder.cannot("delete", it)))
        })
        .await
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (folder, turn) = (self.clone(), self.turns.free.clone().acquire_owned().await?);
        let doublings = self.turns.threads.load(Relaxed) / CALLS_AT_ONCE;
        let patience = FIRST_PATIENCE * 2u32.saturating_pow(doublings as u32);
        let outcome = THREADS.spawn_blocking(move || {
            folder.turns.threads.fetch_add(1, Relaxed);
            let outcome = work(&folder);
            folder.turns.threads.fetch_sub(1, Relaxed);
            outcome
        });
        // A task keeps the turn even if the caller leaves.
        let wait = tokio::spawn(async move {
            let _turn = turn;
            tokio::time::timeout(patience, outcome).await
        });
        wait.await?.ok().with_context(|| format!("{} does not answer", self.path.display()))??
    }

    /// Whatever is written through this handle is in the store, wherever its path leads by then.
    fn open_root(&self) -> Result<OwnedFd> {
        let open = || {
            let root = openat(CWD, &self.path, FOLDER, Mode::empty())?;
            if let Some(file) = &self.expected_file {
                statat(&root, &**file, AtFlags::empty())?;
            }
            Ok(root)
        };
        Ok(if_present(open()).with_context(|| self.cannot("open", ""))?.ok_or(NoBackup)?)
    }

    fn read_if_present<T>(
        &self,
        name: &str,
        read: fn(&Path) -> io::Result<T>,
    ) -> Result<Option<T>> {
        let read =
            || if_present(read(&self.path.join(name))).with_context(|| self.cannot("read", name));
        match read()? {
            // The mount may have been away, and have come back since.
            None => self.open_root().and_then(|_| read()),
            found => Ok(found),
        }
    }

    fn cannot(&self, verb: &str, name: &str) -> String {
        format!("cannot {verb} {}", self.path.join(name).display())
    }
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn list(folder: &Path) -> io::Result<Listing> {
    let mut listing = Listing::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.contains(DRAFT_MARK) {
            continue;
        }
        // Retention may have deleted it meanwhile.
        let Some(found) = if_present(fs::metadata(entry.path()))? else { continue };
        if found.is_dir() {
            listing.folders.push(name);
        } else {
            let written = found.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
            listing.files.push(Listed {
                name,
                bytes: found.len(),
                written: Moment(0).plus(written),
            });
        }
    }
    Ok(listing)
}

fn write(root: OwnedFd, name: &str, contents: &[u8], if_present: IfPresent) -> io::Result<bool> {
    let (folders, name) = name.rsplit_once('/').unwrap_or(("", name));
    let folder = &folders.split_terminator('/').try_fold(root, enter)?;
    let number = u64::from_le_bytes(random().map_err(io::Error::other)?);
    let draft = &format!("{name}{DRAFT_MARK}{number}");
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(folder, draft, flags, Mode::from(0o666))?);
    let placed = file.write_all(contents).and_then(|()| file.sync_all()).and_then(|()| {
        Ok(match if_present {
            IfPresent::Replace => renameat(folder, draft, folder, name),
            IfPresent::Keep => linkat(folder, draft, folder, name, AtFlags::empty()),
        }?)
    });
    drop(file);
    _ = unlinkat(folder, draft, AtFlags::empty());
    match (placed, if_present) {
        (Err(error), IfPresent::Keep) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        (placed, _) => placed.and_then(|()| Ok(fsync(folder)?)).map(|()| true),
    }
}

/// Makes the folder first, if it is missing.
fn enter(parent: OwnedFd, name: &str) -> io::Result<OwnedFd> {
    match mkdirat(&parent, name, Mode::from(0o777)) {
        Err(Errno::EXIST) => {}
        made => made.and_then(|()| fsync(&parent))?,
    }
    Ok(openat(&parent, name, FOLDER, Mode::empty())?)
}

/// Also removes the folders that this leaves empty, as a bucket has none.
fn remove(root: &OwnedFd, name: &str) -> io::Result<()> {
    if_present(unlinkat(root, name, AtFlags::empty()).map_err(Into::into))?;
    let mut folders = Path::new(name).ancestors().skip(1);
    _ = folders.try_for_each(|folder| unlinkat(root, folder, AtFlags::REMOVEDIR));
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use rustix::fs::mkfifoat;

    use super::*;
    use crate::names::{ERASED, IDENTITY};
    use crate::{Access, Address, Archive, Key, Reader, Store};

    async fn claim(path: &Path) -> Archive {
        fs::create_dir_all(path).unwrap();
        let store = Store::open(&Address::Folder(path.into()), &Access::default()).unwrap();
        Archive::claim(store, Key::generate().unwrap(), "ours").await.unwrap()
    }

    #[tokio::test]
    async fn no_reader_opens_while_an_erasure_cannot_be_examined() {
        let disk = tempfile::tempdir().unwrap();
        let archive = claim(disk.path()).await;
        let erasure = disk.path().join(ERASED).join("id-1-1-1");
        fs::create_dir(disk.path().join(ERASED)).unwrap();
        // Every look at a link to itself fails, as one does on a bad disk.
        std::os::unix::fs::symlink(&erasure, &erasure).unwrap();
        let error = Reader::open(archive).await.err().unwrap();
        assert!(error.to_string().contains(ERASED), "{error}");
    }

    #[tokio::test]
    async fn a_bare_mount_point_is_neither_written_nor_taken_for_an_empty_store() {
        let disk = tempfile::tempdir().unwrap();
        let [mounted, away] = ["mounted", "away"].map(|it| disk.path().join(it));
        let store = claim(&mounted).await.store;
        store.put("shards/0/first", Vec::new()).await.unwrap();
        fs::rename(&mounted, &away).unwrap();
        fs::create_dir(&mounted).unwrap();
        assert!(store.put("shards/0/second", Vec::new()).await.is_err());
        assert!(store.get("shards/0/first").await.is_err());
        assert!(store.all_under("shards").await.is_err());
        fs::rename(&away, &mounted).unwrap();
        assert_eq!(store.all_under("shards").await.unwrap(), ["shards/0/first"]);
    }

    #[tokio::test]
    async fn calls_that_never_return_do_not_block_their_folder_for_good() {
        let disk = tempfile::tempdir().unwrap();
        let store = claim(disk.path()).await.store;
        mkfifoat(CWD, disk.path().join("pipe"), Mode::from(0o600)).unwrap();
        tokio::time::pause();
        let reads = join_all((0..CALLS_AT_ONCE).map(|_| store.get("pipe")));
        let reads = tokio::time::timeout(Duration::from_hours(1), reads).await.unwrap();
        assert!(reads.iter().all(Result::is_err));
        tokio::time::resume();
        assert!(store.get(IDENTITY).await.unwrap().is_some());
    }

    #[test]
    fn a_folder_that_hangs_holds_up_no_other() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(CALLS_AT_ONCE).build().unwrap();
        let disk = tempfile::tempdir().unwrap();
        let was_written = runtime.block_on(async {
            let hung = claim(&disk.path().join("hung")).await.store;
            let healthy = claim(&disk.path().join("healthy")).await.store;
            // Opening a pipe waits for its other end.
            mkfifoat(CWD, disk.path().join("hung/pipe"), Mode::from(0o600)).unwrap();
            let reads = join_all((0..2 * CALLS_AT_ONCE).map(|_| hung.get("pipe")));
            let write = async {
                healthy.get(IDENTITY).await?;
                healthy.put("file", Vec::new()).await
            };
            tokio::select! {
                biased;
                _ = reads => unreachable!("nothing writes to the pipe"),
                written = write => written.is_ok(),
                () = tokio::time::sleep(std::time::Duration::from_mins(1)) => false,
            }
        });
        runtime.shutdown_background();
        assert!(was_written);
    }
}
