//! The work of the log's thread: all that the log needs and that may wait for the disk.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use roost_core::storage::{Append, DiskEvent};

use super::folder::Folder;
use super::segments::Segments;
use super::space::space_of;
use super::syncs::Syncs;
use super::worker::Job;

/// How often the disk's room is measured while the node logs, or while the disk is near its reserve.
pub(super) const MEASURE_EVERY: Duration = Duration::from_secs(1);

pub(super) enum LogTask {
    Append(Append),
    /// Frames are nearing the end of this segment.
    Grow(usize),
    /// A frame that the event loop wrote has failed. To condemn the data takes a write.
    Fail(io::Error),
    MarkUpgraded {
        format: u16,
    },
    Measure,
}

pub(super) struct LogJob {
    folder: Arc<Folder>,
    segments: Segments,
    syncs: Arc<Syncs>,
    on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    was_nearly_full: bool,
    measure_at: Option<Instant>,
}

impl LogJob {
    pub fn new(
        folder: Arc<Folder>,
        segments: Segments,
        syncs: Arc<Syncs>,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> Self {
        let measure_at = Some(Instant::now());
        Self { folder, segments, syncs, on_event, was_nearly_full: false, measure_at }
    }

    fn measure(&mut self) {
        self.measure_at = Some(Instant::now() + MEASURE_EVERY);
        // If the disk cannot say, its next write will.
        let Ok(space) = space_of(self.folder.path()) else { return };
        let is_nearly_full = space.free_bytes < space.reserve_bytes();
        if !std::mem::replace(&mut self.was_nearly_full, is_nearly_full) && is_nearly_full {
            tracing::warn!("the disk is nearly full, so shards may refuse writes that add data");
        }
        (self.on_event)(DiskEvent::Measured(space));
        self.measure_at.take_if(|_| space.free_bytes / 2 >= space.reserve_bytes());
    }
}

impl Job for LogJob {
    type Task = LogTask;

    fn take(&mut self, task: LogTask) {
        let folder = &*self.folder;
        let cannot_sync = |cause| folder.fail("sync the log", cause);
        match task {
            LogTask::Append(append) => {
                self.segments.write(&append).unwrap_or_else(cannot_sync);
                self.syncs.on_synced(&append);
                (self.on_event)(DiskEvent::Synced);
            }
            LogTask::Grow(segment) => {
                let grown = folder.check_in_place().and_then(|()| self.segments.grow(segment));
                grown.unwrap_or_else(cannot_sync);
            }
            LogTask::Fail(cause) => cannot_sync(cause),
            LogTask::MarkUpgraded { format } => {
                let marked = folder.check_in_place().and_then(|()| folder.mark_format(format));
                marked.unwrap_or_else(|cause| folder.fail("mark the new format", cause));
            }
            LogTask::Measure => self.measure(),
        }
    }

    fn first_step_at(&self) -> Option<Instant> {
        self.measure_at
    }

    fn step(&mut self) -> Option<Instant> {
        if self.measure_at.is_some_and(|due| due <= Instant::now()) {
            self.measure();
        }
        self.measure_at
    }
}
