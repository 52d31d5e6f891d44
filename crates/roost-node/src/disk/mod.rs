//! A node's data folder, and the two threads that write to it.
//!
//! An event is reported only once its task is durable. A disk that fails while the node runs ends
//! the process, with the reason in the log: no answer may rest on a read that failed its checksum,
//! and a sync that failed once proves nothing by succeeding later. The next start sets such a disk
//! aside, and the node catches up from the other members of its shards. A disk that was only full
//! keeps all that it had synced.

mod folder;
mod segments;
mod store;
mod store_job;
#[cfg(test)]
mod tests;
mod usage;
mod worker;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use roost_core::storage::{Append, Checkpoint, Disk, DiskEvent, DiskTask};

pub use self::folder::DiskError;
use self::folder::Folder;
use self::segments::Segments;
pub use self::store::{Effort, Store, Tidied};
use self::store_job::{StoreJob, StoreTask};
pub use self::usage::Usage;
pub(crate) use self::usage::UsageMeter;
use self::worker::{Job, Worker};

pub(crate) const LOG_THREAD: &str = "roost-log";

/// Bounds both the memory that changed rows take and the log that a restart replays. At a quarter
/// of this, a site's peak adds runs to the store faster than a slow machine merges them.
const CHECKPOINT_BYTES: u64 = 128 << 20;

/// The log and a checkpoint together can take ten times that. On a small disk they must leave most
/// of it to the rows.
const MIN_CHECKPOINTS_PER_DISK: u64 = 64;
const MIN_CHECKPOINT_BYTES: u64 = 1 << 20;

/// Writes a founding disk into a folder that holds no data yet.
pub fn found(path: &Path, preamble: Bytes) -> Result<(), DiskError> {
    let folder = Folder::lock(path)?;
    if folder.has_data() {
        return Err(DiskError::NotEmpty(path.to_owned()));
    }
    let checkpoint = Checkpoint::founding(preamble, fastrand::u64(..));
    let write = || {
        folder.prepare()?;
        let mut store = Store::open(&folder.store(), |_| {})?;
        store.write(checkpoint.cleared(), checkpoint.changes())
    };
    write().map_err(|cause| folder.error(cause))
}

/// Locks and reads the folder, which is created if need be. `on_event` is called on other threads.
pub fn open(
    path: &Path,
    on_event: impl Fn(DiskEvent) + Send + Sync + 'static,
) -> Result<(Disks, Disk), DiskError> {
    let folder = Arc::new(Folder::lock(path)?);
    let start = || {
        let (segments, store, disk) = match load(&folder) {
            Err(damage) if folder::is_damage(&damage) => {
                folder.set_aside(&damage.to_string())?;
                load(&folder)?
            }
            loaded => loaded?,
        };
        Ok((Disks::start(folder.clone(), segments, store, Arc::new(on_event))?, disk))
    };
    start().map_err(|cause| folder.error(cause))
}

fn load(folder: &Arc<Folder>) -> io::Result<(Segments, Store, Disk)> {
    folder.prepare()?;
    let (segments, contents) = Segments::open(folder.log())?;
    let on_failure = folder.clone();
    let store =
        Store::open(&folder.store(), move |cause| on_failure.fail("read the store", cause))?;
    let space = rustix::fs::statvfs(folder.store())?;
    // A file system with no limit gives its size as zero.
    let size = Some(space.f_blocks * space.f_frsize).filter(|&size| size > 0).unwrap_or(u64::MAX);
    let checkpoint_bytes =
        (size / MIN_CHECKPOINTS_PER_DISK).clamp(MIN_CHECKPOINT_BYTES, CHECKPOINT_BYTES) as usize;
    let disk = Disk { store: store.view(), segments: contents, checkpoint_bytes };
    Ok((segments, store, disk))
}

/// The running disk. Dropping it waits for the tasks that were submitted.
pub struct Disks {
    log: Worker<Append>,
    background: Worker<StoreTask>,
    fsyncs: Arc<AtomicU64>,
    folder: Arc<Folder>,
}

impl Disks {
    fn start(
        folder: Arc<Folder>,
        segments: Segments,
        store: Store,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> io::Result<Self> {
        let fsyncs = Arc::new(AtomicU64::new(0));
        let job = StoreJob::new(folder.clone(), store, segments.trimmer(), on_event.clone());
        let syncs = Syncs { folder: folder.clone(), segments, count: fsyncs.clone(), on_event };
        let log = Worker::spawn(LOG_THREAD, syncs)?;
        let background = Worker::spawn("roost-store", job)?;
        Ok(Self { log, background, fsyncs, folder })
    }

    /// Never blocks.
    pub fn submit(&self, task: DiskTask) {
        match task {
            DiskTask::Append(append) => self.log.send(append),
            DiskTask::Checkpoint(checkpoint) => {
                self.background.send(StoreTask::Checkpoint(checkpoint))
            }
            DiskTask::Discard(garbage) => self.background.send(StoreTask::Discard(garbage)),
        }
    }

    /// Of the log, since the node started.
    pub fn fsyncs(&self) -> u64 {
        self.fsyncs.load(Ordering::Relaxed)
    }

    /// Makes the next [`open`] set this disk aside and begin an empty one.
    pub fn condemn(self, reason: &str) {
        self.folder.condemn(reason);
    }
}

/// The work of the log's thread.
struct Syncs {
    folder: Arc<Folder>,
    segments: Segments,
    count: Arc<AtomicU64>,
    on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
}

impl Job for Syncs {
    type Task = Append;

    fn take(&mut self, append: Append) {
        self.segments
            .write(&append)
            .unwrap_or_else(|cause| self.folder.fail("sync the log", cause));
        self.count.fetch_add(1, Ordering::Relaxed);
        (self.on_event)(DiskEvent::Synced);
    }
}
