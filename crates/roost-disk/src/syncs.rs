//! What follows each sync of the log, before the core hears of it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roost_core::ids::Streak;
use roost_core::storage::{Append, SyncMark};

use super::MarkFile;

#[derive(Default)]
pub(super) struct Syncs {
    count: AtomicU64,
    marks: OnceLock<(MarkFile, Streak)>,
}

impl Syncs {
    pub fn mark_in(&self, file: MarkFile, streak: Streak) {
        assert!(self.count() == 0 && self.marks.set((file, streak)).is_ok(), "a sync has no mark");
    }

    pub fn on_synced(&self, append: &Append) {
        self.count.fetch_add(1, Relaxed);
        self.marks.get().inspect(|(file, streak)| file.put(SyncMark::of(*streak, append)));
    }

    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }
}
