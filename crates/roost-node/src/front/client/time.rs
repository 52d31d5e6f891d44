//! The core's time, for threads that may not take its lock.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use roost_core::Context;
use roost_core::time::{Era, Instant, Now, Timestamp};
use roost_core::wire::objects::EntryStamp;

use crate::clock;

#[derive(Default)]
pub struct CoreTime {
    /// The cluster's time in its era, less the monotonic clock.
    offset_ms: AtomicU64,
    is_known: AtomicBool,
    /// Zero for never.
    paused_at: AtomicU64,
    /// Of the node's [`EntryStamp`].
    entry_micros: AtomicU64,
}

impl CoreTime {
    pub fn follow(&self, Context { clock, stamp, .. }: &Context) {
        self.entry_micros.store(stamp.micros, Relaxed);
        let Now { instant, wall } = clock.now();
        self.offset_ms.store(clock.era().stamp(wall).0.wrapping_sub(millis(instant)), Relaxed);
        self.is_known.store(clock.can_tell_time(), Relaxed);
        self.paused_at.store(clock.paused_at().unwrap_or_default().0, Relaxed);
    }

    pub fn now(&self) -> Now {
        let instant = clock::instant();
        Now { instant, wall: Era::split(self.stamp_at(instant)).1 }
    }

    /// What clients go by. `None` while the time is only a guess.
    pub fn stamp(&self) -> Option<Timestamp> {
        self.is_known.load(Relaxed).then(|| self.stamp_at(clock::instant()))
    }

    /// What an answer tells its client. It is no lower than the stamp of any entry that the answer shows.
    pub fn told(&self) -> Option<Timestamp> {
        let (era, now) = Era::split(self.stamp()?);
        Some(era.stamp(self.entry_stamp().told_at(now)))
    }

    pub fn is_backed_up(&self) -> bool {
        self.entry_stamp().is_running()
    }

    fn entry_stamp(&self) -> EntryStamp {
        EntryStamp { micros: self.entry_micros.load(Relaxed), ..EntryStamp::default() }
    }

    /// As [`roost_core::time::ClusterClock::paused_at`].
    pub fn paused_at(&self) -> Option<Instant> {
        Some(Instant(self.paused_at.load(Relaxed))).filter(|at| at.0 > 0)
    }

    fn stamp_at(&self, instant: Instant) -> Timestamp {
        Timestamp(millis(instant).wrapping_add(self.offset_ms.load(Relaxed)))
    }
}

fn millis(instant: Instant) -> u64 {
    instant.0 / 1_000_000
}
