//! The work of the store's thread: checkpoints first, and merging and cleaning between them.
//!
//! Changes pile up in memory until their checkpoint is written, and a follower cannot refuse them.
//! Runs that wait to be merged only slow reads down, and dead rows only take room. So a checkpoint
//! waits for those only when they have got out of hand, and then for a bounded amount of work.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use roost_core::storage::{Checkpoint, DiskEvent};

use super::folder::Folder;
use super::segments::Trimmer;
use super::spare_time::SpareTime;
use super::store::{Effort, Store, Tidied};
use super::worker::Job;

/// How long dead rows may wait for a sweep, so that one sweep frees many. With the longest time
/// between checkpoints, this stays under a minute.
const SWEEP_AFTER: Duration = Duration::from_secs(10);

/// Nothing says when the last view of a table is dropped on another thread.
const POLL_VIEWS_EVERY: Duration = Duration::from_secs(1);

/// Enough to win back several times the space that a checkpoint takes.
const MAX_STEPS_BEFORE_CHECKPOINT: usize = 128;

/// A checkpoint that comes this soon after the last has ended shows that they set the node's pace, as they
/// do while it is rebuilt. Only then is it worth taking more of the cores and the disk from requests.
const HURRIED_WITHIN: Duration = Duration::from_millis(500);
/// So many keep up with the thread that gathers their rows.
const HELPERS: usize = 2;

pub(super) enum StoreTask {
    Checkpoint(Checkpoint),
    Discard(Box<dyn Send>),
}

pub(super) struct StoreJob {
    folder: Arc<Folder>,
    store: Store,
    trimmer: Trimmer,
    spare_time: SpareTime,
    on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    /// With the number of steps that have gone ahead of it.
    waiting: Option<(Checkpoint, usize)>,
    /// When the store's tables are next swept, and the log's segments trimmed.
    sweep_at: Option<Instant>,
    trim_at: Option<Instant>,
    checkpointed_at: Option<Instant>,
}

impl StoreJob {
    pub fn new(
        folder: Arc<Folder>,
        store: Store,
        trimmer: Trimmer,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> Self {
        // The last run of the process may have ended with space still to give back.
        let sweep_at = Some(Instant::now() + SWEEP_AFTER);
        Self {
            folder,
            store,
            trimmer,
            spare_time: SpareTime::default(),
            on_event,
            waiting: None,
            sweep_at,
            trim_at: None,
            checkpointed_at: None,
        }
    }

    fn checkpoint(&mut self, checkpoint: &Checkpoint) {
        let is_hurried = checkpoint.replaces_a_shard()
            || self.checkpointed_at.is_some_and(|at| at.elapsed() < HURRIED_WITHIN);
        self.store.helpers = if is_hurried { HELPERS } else { 0 };
        checkpoint.order_fresh_rows();
        self.attempt("write a checkpoint", |this| {
            let mut write = || this.store.write(checkpoint.cleared(), checkpoint.changes());
            if is_hurried { write() } else { this.spare_time.run(write) }
        });
        self.checkpointed_at = Some(Instant::now());
        (self.on_event)(DiskEvent::Checkpointed(self.store.view()));
        self.trimmer.on_checkpointed(checkpoint.covers());
        self.sweep_at.get_or_insert(Instant::now() + SWEEP_AFTER);
        // A trim keeps room for the load since the last one, so an idle log shrinks only at the
        // second.
        self.trim_at.get_or_insert_with(Instant::now);
    }

    /// Returns false if there was nothing to do.
    fn tidy(&mut self, effort: Effort) -> bool {
        let tidied = self.attempt("tidy the store", |this| match effort {
            Effort::Urgent => this.store.tidy(effort),
            _ => this.spare_time.run(|| this.store.tidy(effort)),
        });
        if tidied == Some(Tidied::Rewrote) {
            (self.on_event)(DiskEvent::Merged(self.store.view()));
        }
        tidied.is_some()
    }

    fn attempt<T>(&mut self, action: &str, work: impl FnOnce(&mut Self) -> io::Result<T>) -> T {
        let done = self.folder.check_in_place().and_then(|()| work(self));
        done.unwrap_or_else(|cause| self.folder.fail(action, cause))
    }
}

impl Job for StoreJob {
    type Task = StoreTask;

    fn take(&mut self, task: StoreTask) {
        match task {
            StoreTask::Checkpoint(checkpoint) => {
                self.store.headway = checkpoint.headway();
                let earlier = self.waiting.replace((checkpoint, 0));
                assert!(earlier.is_none(), "only one checkpoint may be in flight");
            }
            StoreTask::Discard(garbage) => self.spare_time.run(|| drop(garbage)),
        }
    }

    fn first_step_at(&self) -> Option<Instant> {
        self.sweep_at
    }

    fn step(&mut self) -> Option<Instant> {
        let now = Instant::now();
        if let Some((checkpoint, steps)) = self.waiting.take() {
            match steps < MAX_STEPS_BEFORE_CHECKPOINT && self.tidy(Effort::Urgent) {
                true => self.waiting = Some((checkpoint, steps + 1)),
                false => self.checkpoint(&checkpoint),
            }
            return Some(now);
        }
        if self.trim_at.is_some_and(|due| due <= now) {
            let is_done = self.attempt("trim the log", |this| this.trimmer.trim());
            self.trim_at = (!is_done).then_some(now + SWEEP_AFTER);
        }
        let is_sweep = self.sweep_at.is_some_and(|due| due <= now);
        if self.tidy(if is_sweep { Effort::Sweep } else { Effort::Usual }) {
            return Some(now);
        }
        let poll_at = self.store.has_retired_tables().then_some(now + POLL_VIEWS_EVERY);
        if is_sweep {
            // Retired tables may have left the sweep no room to finish.
            self.sweep_at = poll_at.map(|_| now + SWEEP_AFTER);
        }
        [poll_at, self.sweep_at, self.trim_at].into_iter().flatten().min()
    }

    fn finish(&mut self) {
        if let Some((checkpoint, _)) = self.waiting.take() {
            self.checkpoint(&checkpoint);
        }
    }
}
