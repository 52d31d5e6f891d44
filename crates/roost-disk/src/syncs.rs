//! What follows each sync of the log, before the core hears of it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roost_core::ids::Lineage;
use roost_core::storage::{Append, SyncMark};

use super::MarkFile;

#[derive(Default)]
pub(super) struct Syncs {
    count: AtomicU64,
    marks: OnceLock<(MarkFile, Lineage)>,
}

impl Syncs {
    pub fn mark_in(&self, file: MarkFile, lineage: Lineage) {
        assert!(self.count() == 0 && self.marks.set((file, lineage)).is_ok(), "a sync has no mark");
    }

    pub fn on_synced(&self, append: &Append) {
        self.count.fetch_add(1, Relaxed);
        self.marks.get().inspect(|(file, lineage)| file.put(SyncMark::of(*lineage, append)));
    }

    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }
}
