//! The node's one log: what is to be synced, when a checkpoint is due, and how the disk is faring.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use fastrand::Rng;
use parking_lot::Mutex;
use roost_types::time::Instant;
use serde::Serialize;

use super::room::RoomAccount;
use super::schedule::Schedule;
use super::wal::{LogStart, Records, Wal};
use super::{Damage, Disk, DiskSpace, DiskTask, Headway, OpenReads, RecordSeq, Room};

/// The log for many threads. What they ask for in each turn is kept outside the lock too.
pub(super) struct SharedLog {
    log: Mutex<NodeLog>,
    synced: AtomicU64,
    room: AtomicU8,
    is_behind: AtomicBool,
}

impl SharedLog {
    pub fn new(log: NodeLog) -> Self {
        let (synced, room, is_behind) = Default::default();
        let shared = Self { log: Mutex::new(log), synced, room, is_behind };
        shared.change(|_| {});
        shared
    }

    pub fn read(&self) -> impl Deref<Target = NodeLog> {
        self.log.lock()
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut NodeLog) -> T) -> T {
        let mut log = self.log.lock();
        let result = change(&mut log);
        log.review_room();
        self.synced.store(log.wal.synced().0, Release);
        self.room.store(log.room as u8, Relaxed);
        self.is_behind.store(log.is_behind(), Relaxed);
        result
    }

    pub fn synced(&self) -> RecordSeq {
        RecordSeq(self.synced.load(Acquire))
    }

    pub fn room(&self) -> Room {
        [Room::Ample, Room::Short, Room::Last, Room::Exhausted]
            [usize::from(self.room.load(Relaxed))]
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }
}

pub(super) struct NodeLog {
    pub wal: Wal,
    pub schedule: Schedule,
    checkpoint_bytes: usize,
    /// The last record that the checkpoint in flight sums up, and when it last advanced.
    checkpointing: Option<(RecordSeq, Instant)>,
    pub headway: Headway,
    reads: Arc<OpenReads>,
    /// Since when a read of the store has been seen to be open.
    pub reading_since: Option<Instant>,
    pub account: RoomAccount,
    room: Room,
    /// What has been installed since the disk came to its last room.
    copied_into_last_bytes: usize,
    /// Rows that were dropped since the last flush, to be freed on another thread.
    pub garbage: Vec<Box<dyn Send>>,
    /// For the disk.
    pub tasks: Vec<DiskTask>,
}

impl NodeLog {
    /// Also returns the records after `start`.
    pub fn open(
        random: &mut Rng,
        disk: &mut Disk,
        start: Option<LogStart>,
    ) -> Result<(Self, Records), Damage> {
        let (wal, records) = Wal::open(std::mem::take(&mut disk.segments), start, random.u64(..))?;
        let mut schedule = Schedule::new(disk.checkpoint_bytes, random);
        schedule.on_replayed(records.bytes());
        let log = Self {
            wal,
            schedule,
            checkpoint_bytes: disk.checkpoint_bytes,
            checkpointing: None,
            headway: Headway::default(),
            reads: disk.reads.clone(),
            reading_since: None,
            account: RoomAccount::new(disk.owed.clone()),
            room: Room::Ample,
            copied_into_last_bytes: 0,
            garbage: Vec::new(),
            tasks: Vec::new(),
        };
        Ok((log, records))
    }

    pub fn add(&mut self, record: &impl Serialize, wanted: Instant) -> RecordSeq {
        let (seq, bytes) = self.wal.log(record, wanted);
        self.schedule.log_bytes += bytes;
        self.account.on_logged(bytes);
        seq
    }

    pub fn flush(&mut self, now: Instant) {
        self.schedule.observe(now);
        if let Some((_, advanced_at)) = &mut self.checkpointing
            && self.headway.take()
        {
            *advanced_at = now;
        }
        self.reading_since = (!self.reads.try_swap()).then(|| self.reading_since.unwrap_or(now));
        if !self.garbage.is_empty() {
            self.tasks.push(DiskTask::Discard(Box::new(std::mem::take(&mut self.garbage))));
        }
        if let Some(append) = self.wal.next_append(now) {
            self.account.on_sync_begun();
            self.tasks.push(DiskTask::Append(append));
        }
    }

    pub fn on_synced(&mut self, now: Instant) {
        self.wal.on_synced(now);
        self.account.on_synced();
    }

    pub fn on_measured(&mut self, space: DiskSpace) {
        self.account.on_measured(space);
    }

    fn review_room(&mut self) {
        self.account.settle(self.schedule.bytes());
        self.room = self.account.room();
        if matches!(self.room, Room::Ample | Room::Short) {
            self.copied_into_last_bytes = 0;
        }
    }

    pub fn on_copied(&mut self, bytes: usize) {
        // They count twice, so that a node which is being filled checkpoints sooner.
        self.schedule.log_bytes += bytes;
        if matches!(self.room, Room::Last | Room::Exhausted) {
            self.copied_into_last_bytes += bytes;
        }
    }

    pub fn takes_copies(&self) -> bool {
        // Writers may run several checkpoints ahead, but a copy can wait for the one in flight.
        let must_wait = self.checkpointing.is_some() && self.schedule.is_full();
        !must_wait && self.has_room_for_copies()
    }

    pub fn has_room_for_copies(&self) -> bool {
        self.copied_into_last_bytes < self.checkpoint_bytes / 2
    }

    fn is_behind(&self) -> bool {
        self.checkpointing.is_some() && self.schedule.is_far_overdue()
    }

    pub fn is_outrun(&self) -> bool {
        self.schedule.is_outrun(self.checkpoint_bytes)
    }

    pub fn checkpoint_due_at(&self) -> Option<Instant> {
        self.schedule.due_at().filter(|_| self.checkpointing.is_none())
    }

    pub fn checkpoint_advanced_at(&self) -> Option<Instant> {
        self.checkpointing.map(|(_, at)| at)
    }

    /// Returns where replay will begin once the checkpoint is durable.
    pub fn begin_checkpoint(&mut self, now: Instant, random: &mut Rng) -> LogStart {
        assert!(self.checkpointing.is_none(), "only one checkpoint may be in flight");
        let start = self.wal.cut();
        self.checkpointing = Some((start.after, now));
        self.account.settle(self.schedule.bytes());
        self.account.on_checkpoint_begun();
        self.schedule = Schedule::new(self.checkpoint_bytes, random);
        start
    }

    pub fn on_checkpointed(&mut self) {
        let (covered, _) = self.checkpointing.take().expect("a checkpoint was in flight");
        self.wal.on_checkpointed(covered);
        self.account.on_checkpointed();
    }
}
