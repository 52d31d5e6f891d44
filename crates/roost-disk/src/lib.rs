//! A node's data folder, and the two threads that write to it.
//!
//! An event is reported only once its task is durable. A disk that fails while the node runs ends
//! the process, with the reason in the log: no answer may rest on a read that failed its checksum,
//! and a sync that failed once proves nothing by succeeding later. The next start sets such a disk
//! aside, and the node catches up from the other members of its shards. A disk that was only full
//! keeps all that it had synced. A start checks all of a folder before it changes any of it.

mod abandoned;
mod admission;
pub mod fields;
mod folder;
mod label;
mod log;
mod log_job;
mod mark_file;
mod read_job;
mod ring;
mod sectors;
mod segments;
mod space;
mod spare_time;
mod store;
mod store_job;
mod syncs;
#[cfg(test)]
mod tests;
mod usage;
mod worker;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::task::Context;

use bytes::Bytes;
use roost_config::ClusterConfig;
use roost_core::cluster::ClusterMap;
use roost_core::ids::{ShardId, Streak};
use roost_core::shard::AbandonedWrites;
use roost_core::storage::{Checkpoint, Damage, Disk, DiskEvent, DiskTask, ReadTask};

pub use self::admission::Claim;
pub use self::folder::DiskError;
use self::folder::Folder;
use self::label::Label;
pub use self::label::Owner;
use self::log::Log;
pub use self::mark_file::MarkFile;
use self::read_job::ReadJob;
use self::segments::Segments;
use self::space::space_of;
pub use self::store::{Effort, Store, Tidied};
use self::store_job::{StoreJob, StoreTask};
pub use self::usage::{Usage, UsageMeter};
use self::worker::Worker;

/// Writes a founding disk into a folder that holds no data yet.
pub fn found(path: &Path, claim: &Claim, preamble: Bytes) -> Result<(), DiskError> {
    let folder = Folder::lock(path)?;
    if folder.has_data().map_err(|cause| folder.error(cause))? {
        return Err(DiskError::NotEmpty(path.to_owned()));
    }
    let checkpoint = Checkpoint::founding(preamble, fastrand::u64(..));
    let write = || {
        folder.mark_format(claim.format)?;
        folder.lay_out()?;
        folder.take_over(&Label::new(claim.owner.clone()))?;
        let mut store = Store::open(&folder.store(), |_| {})?;
        store.write(checkpoint.cleared(), checkpoint.changes())
    };
    write().map_err(|cause| folder.error(cause))
}

/// Lets the next start take data with no label, as releases before 0.2.0 left it, for the node's own.
pub fn adopt(path: &Path) -> Result<(), DiskError> {
    let folder = Folder::lock(path)?;
    folder.vouch_for().map_err(|cause| folder.error(cause))
}

/// Gives the contents of a stopped node's folder to `read`. It changes no data. A row that
/// is found damaged ends the process as it would end a node, and the next call fails at once.
pub fn inspect<T>(
    path: &Path,
    claim: &Claim,
    read: impl FnOnce(Disk) -> T,
) -> Result<T, DiskError> {
    let folder = Arc::new(Folder::lock(path)?);
    let load = || {
        if let Some(mark) = folder.condemnation()? {
            return Err(io::Error::new(io::ErrorKind::InvalidData, mark.reason));
        }
        Ok(read(contents_of(&folder, claim.owner.clone())?))
    };
    load().map_err(|cause| folder.error(cause))
}

/// The same for a folder that a node has set aside, which also says whose it was.
pub fn inspect_set_aside<T>(
    path: &Path,
    read: impl FnOnce(Owner, Disk) -> T,
) -> Result<T, DiskError> {
    // Locking would create it.
    path.metadata().map_err(|cause| DiskError::Io { path: path.to_owned(), cause })?;
    let folder = Arc::new(Folder::lock(path)?);
    let load = || {
        let label = Label::read(&folder.log())?;
        let Label { owner, .. } = label.ok_or_else(|| io::Error::other("it has no node's log"))?;
        Ok(read(owner.clone(), contents_of(&folder, owner)?))
    };
    load().map_err(|cause| folder.error(cause))
}

fn contents_of(folder: &Arc<Folder>, owner: Owner) -> io::Result<Disk> {
    let (_, segments) = Segments::open(folder.log(), Label::new(owner))?;
    let on_failure = folder.clone();
    let store =
        Store::read(&folder.store(), move |cause| on_failure.fail("read the store", cause))?;
    let checkpoint_bytes = space_of(&folder.store())?.checkpoint_bytes() as usize;
    Ok(Disk {
        store: store.view(),
        reads: store.reads(),
        owed: store.owed.clone(),
        segments,
        checkpoint_bytes,
    })
}

/// Locks and reads the folder, which is created if need be, and gives its contents to `replay`.
/// Data that either finds damaged is set aside, and `replay` then gets an empty disk. `on_event` is
/// called on other threads.
pub fn open<T>(
    path: &Path,
    claim: &Claim,
    on_event: impl Fn(DiskEvent) + Send + Sync + 'static,
    mut replay: impl FnMut(Disk) -> Result<T, Damage>,
) -> Result<(Disks, T), DiskError> {
    let folder = Arc::new(Folder::lock(path)?);
    let (segments, store, replayed) = match load(&folder, claim, &mut replay) {
        Err(DiskError::Io { cause, .. }) if folder::is_damage(&cause) => {
            folder.set_aside(&cause.to_string()).map_err(|cause| folder.error(cause))?;
            load(&folder, claim, &mut replay)?
        }
        loaded => loaded?,
    };
    let disks = Disks::start(folder.clone(), claim, segments, store, Arc::new(on_event));
    Ok((disks.map_err(|cause| folder.error(cause))?, replayed))
}

fn load<T>(
    folder: &Arc<Folder>,
    claim: &Claim,
    replay: impl FnOnce(Disk) -> Result<T, Damage>,
) -> Result<(Segments, Store, T), DiskError> {
    let label = admission::admit(folder, claim)?;
    let load = || {
        folder.lay_out()?;
        let (mut segments, contents) = Segments::open(folder.log(), label.clone())?;
        let on_failure = folder.clone();
        let mut store =
            Store::read(&folder.store(), move |cause| on_failure.fail("read the store", cause))?;
        let checkpoint_bytes = space_of(&folder.store())?.checkpoint_bytes() as usize;
        let (view, reads) = (store.view(), store.reads());
        let disk = Disk {
            store: view,
            reads,
            owed: store.owed.clone(),
            segments: contents,
            checkpoint_bytes,
        };
        let has_unlisted_writes = store.has_unlisted_writes(&disk)?;
        let replayed =
            replay(disk).map_err(|damage| io::Error::new(io::ErrorKind::InvalidData, damage))?;

        // The rest is an older copy, and so of use. A crash while the log lagged leaves the same.
        if has_unlisted_writes {
            let aside = folder.make_place_for_tables()?;
            tracing::error!(kept_in = %aside.display(), "tables are newer than the manifest and the log");
            store.link_unlisted(&aside)?;
        }
        // Unlisted tables go first, since they may be all that fills the disk.
        store.delete_unlisted()?;
        folder.mark_format(claim.format)?;
        folder.take_over(&label)?;
        segments.count_found()?;
        store.settle()?;
        Ok((segments, store, replayed))
    };
    load().map_err(|cause| folder.error(cause))
}

/// The running disk. Dropping it waits for the tasks that were submitted.
pub struct Disks {
    folder: Arc<Folder>,
    log: Log,
    background: Worker<StoreTask>,
    reader: Worker<ReadTask>,
    format: u16,
    abandoned_writes_saved: usize,
}

impl Disks {
    fn start(
        folder: Arc<Folder>,
        claim: &Claim,
        segments: Segments,
        store: Store,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> io::Result<Self> {
        let job = StoreJob::new(folder.clone(), store, segments.trimmer(), on_event.clone());
        let reader = Worker::spawn("roost-reader", ReadJob(on_event.clone()))?;
        let log = Log::start(folder.clone(), segments, on_event)?;
        let background = Worker::spawn("roost-store", job)?;
        Ok(Self {
            folder,
            log,
            background,
            reader,
            format: claim.format,
            abandoned_writes_saved: 0,
        })
    }

    /// From now on the caller's event loop writes most frames itself, where the kernel allows that.
    /// It must heed [`Self::has_news`] and [`Self::take_event`]. Call it within that loop's runtime.
    pub fn join_event_loop(mut self) -> Self {
        self.log.use_ring();
        self
    }

    /// Whether to call [`Self::take_event`]. If not, `cx` is woken when that changes.
    pub fn has_news(&mut self, cx: &mut Context<'_>) -> bool {
        self.log.has_news(cx)
    }

    /// The end of a write that the event loop began. Other events go to `on_event`.
    pub fn take_event(&mut self) -> Option<DiskEvent> {
        self.log.take_event()
    }

    /// Call it with the core's whole list before submitting the core's tasks, which may drop those
    /// writes from the log. It waits for the disk, once for each shard after a recovery.
    pub fn save_abandoned_writes(
        &mut self,
        all: &[AbandonedWrites],
        config: impl Fn() -> Arc<ClusterConfig>,
    ) {
        for writes in &all[self.abandoned_writes_saved..] {
            if let Err(why) = abandoned::save(self.folder.path(), &config(), writes) {
                let cause = why.downcast().unwrap_or_else(io::Error::other);
                self.folder.fail("save abandoned writes", cause);
            }
        }
        self.abandoned_writes_saved = all.len();
    }

    /// Ends the process, so that its next start sets the data aside and can rejoin the shard.
    pub fn give_up_fork(&self, shard: ShardId) -> ! {
        self.folder.give_up(&format!("shard {shard} {}", folder::LOST_WRITES))
    }

    /// Call it with the core's map before submitting the core's tasks. Once the upgrade is finished,
    /// the folder gets its new format ahead of any record that needs it.
    pub fn follow(&mut self, map: &ClusterMap) {
        if self.format < folder::format_for(map) {
            self.format = folder::format_for(map);
            self.log.mark_upgraded(self.format);
        }
    }

    /// Never blocks.
    pub fn submit(&mut self, task: DiskTask) {
        match task {
            DiskTask::Append(append) => self.log.append(append),
            DiskTask::Checkpoint(checkpoint) => {
                self.background.send(StoreTask::Checkpoint(checkpoint))
            }
            DiskTask::Read(task) => self.reader.send(task),
            DiskTask::Discard(garbage) => self.background.send(StoreTask::Discard(garbage)),
        }
    }

    /// Of the log, since the node started.
    pub fn fsyncs(&self) -> u64 {
        self.log.syncs.count()
    }

    /// Call it before the first task is submitted.
    pub fn mark_syncs_in(&self, file: MarkFile, streak: Streak) {
        self.log.syncs.mark_in(file, streak);
    }
}
