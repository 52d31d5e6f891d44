//! The log, as the event loop sees it. Nothing here waits for the disk.
//!
//! The loop hands a frame to the kernel itself if it only overwrites part of a segment. The log's
//! thread takes the other frames, and all of them where `io_uring` is forbidden. The core has one
//! frame in flight at a time, so the two ways never overtake each other.

use std::io;
use std::sync::Arc;
use std::task::Context;
use std::time::Instant;

use roost_core::storage::{Append, DiskEvent};
use rustix::io::Errno;

use super::folder::Folder;
use super::log_job::{LogJob, LogTask, MEASURE_EVERY};
use super::ring::{MAX_WRITE_BYTES, Ring, Written};
use super::segments::{Overwrites, Segments, sync_failure};
use super::syncs::Syncs;
use super::worker::Worker;

/// The core counts each logged byte as growth until it is measured, though most only overwrite.
const MEASURE_EVERY_BYTES: usize = 4 << 20;

/// These say that a write was not tried or not allowed, and not that the disk has failed. The kernel
/// cancels a write whose thread has ended.
const REFUSALS: [Errno; 8] = [
    Errno::AGAIN,
    Errno::CANCELED,
    Errno::FBIG,
    Errno::INTR,
    Errno::INVAL,
    Errno::NOMEM,
    Errno::OPNOTSUPP,
    Errno::ROFS,
];

pub(super) struct Log {
    /// Comes first, so that its write has ended before the files are closed.
    ring: Option<Ring>,
    /// The frame that the ring is writing.
    in_ring: Option<Append>,
    overwrites: Overwrites,
    thread: Worker<LogTask>,
    /// The thread has a task that must be durable before the next frame is.
    must_queue: bool,
    measured_at: Instant,
    bytes_since_measured: usize,
    pub syncs: Arc<Syncs>,
}

impl Log {
    pub fn start(
        folder: Arc<Folder>,
        segments: Segments,
        on_event: Arc<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> io::Result<Self> {
        let (overwrites, syncs) = (segments.overwrites(), Arc::<Syncs>::default());
        let job = LogJob::new(folder, segments, syncs.clone(), on_event);
        Ok(Self {
            ring: None,
            in_ring: None,
            overwrites,
            thread: Worker::spawn("roost-log", job)?,
            must_queue: false,
            measured_at: Instant::now(),
            bytes_since_measured: 0,
            syncs,
        })
    }

    pub fn use_ring(&mut self) {
        self.ring = Ring::new().inspect_err(say_ring_is_refused).ok();
    }

    pub fn mark_upgraded(&mut self, format: u16) {
        self.must_queue = true;
        self.thread.send(LogTask::MarkUpgraded { format });
    }

    pub fn append(&mut self, append: Append) {
        let bytes = append.bytes.len();
        match !std::mem::take(&mut self.must_queue) && self.begin_in_ring(&append) {
            true => self.in_ring = Some(append),
            false => self.thread.send(LogTask::Append(append)),
        }
        self.bytes_since_measured += bytes;
        let now = Instant::now();
        if self.bytes_since_measured >= MEASURE_EVERY_BYTES
            || now >= self.measured_at + MEASURE_EVERY
        {
            (self.measured_at, self.bytes_since_measured) = (now, 0);
            self.thread.send(LogTask::Measure);
        }
    }

    fn begin_in_ring(&mut self, append: &Append) -> bool {
        if self.ring.is_none() || append.bytes.len() > MAX_WRITE_BYTES {
            return false;
        }
        let Some(place) = self.overwrites.reserve(append) else { return false };
        let begin = |ring: Ring| ring.begin(place.file(), append.offset, &append.bytes);
        self.ring = self.ring.take().and_then(|it| begin(it).inspect_err(say_ring_is_refused).ok());
        if place.wants_growth {
            self.thread.send(LogTask::Grow(append.segment));
        }
        self.ring.is_some()
    }

    pub fn has_news(&mut self, cx: &mut Context<'_>) -> bool {
        self.ring.as_mut().is_some_and(|ring| ring.has_ended(cx))
    }

    pub fn take_event(&mut self) -> Option<DiskEvent> {
        let outcome = self.ring.as_mut()?.take_outcome()?;
        let append = self.in_ring.take().expect("a write has ended that never began");
        let is_refusal =
            |error| Errno::from_io_error(error).is_some_and(|it| REFUSALS.contains(&it));
        self.thread.send(match outcome {
            Ok(Written::All) => {
                self.syncs.on_synced(&append);
                return Some(DiskEvent::Synced);
            }
            // Nobody has been told of the frame, so it can be written again from its start.
            Ok(Written::Part) => LogTask::Append(append),
            Err(ref error) if is_refusal(error) => LogTask::Append(append),
            Err(error) => LogTask::Fail(sync_failure(error)),
        });
        None
    }
}

fn say_ring_is_refused(error: &io::Error) {
    tracing::info!(%error, "cannot use io_uring, so a thread syncs the log, a little more slowly");
}
