//! The work of the store's thread: checkpoints first, and merges in the time between them.
//!
//! Changes pile up in memory until their checkpoint is written, and a follower cannot refuse them.
//! Runs that wait to be merged only slow reads down.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use roost_core::storage::{Checkpoint, DiskEvent};

use super::folder::Folder;
use super::{Store, Worker};

pub(super) enum Chore {
    Checkpoint(Checkpoint),
    Discard(Box<dyn Send>),
}

pub(super) struct Chores {
    worker: Worker<Chore>,
    unfinished: Arc<AtomicUsize>,
}

impl Chores {
    pub fn start(
        folder: Arc<Folder>,
        mut store: Store,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> io::Result<Self> {
        let unfinished = Arc::new(AtomicUsize::new(0));
        let waiting = unfinished.clone();
        let worker = Worker::spawn("roost-store", move |chore| {
            match chore {
                Chore::Checkpoint(checkpoint) => {
                    let write = |()| store.write(checkpoint.changes(&store.view()));
                    let written = folder.check_in_place().and_then(write);
                    written.unwrap_or_else(|cause| folder.fail("write a checkpoint", cause));
                    on_event(DiskEvent::Checkpointed(store.view()));
                }
                Chore::Discard(garbage) => drop(garbage),
            }
            waiting.fetch_sub(1, Ordering::Relaxed);
            while waiting.load(Ordering::Relaxed) == 0 {
                let merged = folder.check_in_place().and_then(|()| store.merge());
                if !merged.unwrap_or_else(|cause| folder.fail("merge the store's tables", cause)) {
                    break;
                }
                on_event(DiskEvent::Merged(store.view()));
            }
        })?;
        Ok(Self { worker, unfinished })
    }

    pub fn send(&self, chore: Chore) {
        self.unfinished.fetch_add(1, Ordering::Relaxed);
        self.worker.send(chore);
    }
}
