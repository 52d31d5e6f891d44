//! Notes the cluster's time in the node's log, so that it does not go back when all nodes restart.

use std::time::Duration;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::time::TimeNote;

use crate::log::{Logged, StateChange};

/// No write in the log is much later than the note before it.
const NOTE_EVERY: Duration = Duration::from_secs(1);

/// A note rides with the next sync. A quiet node has none, and keeps the time in its checkpoints.
const SYNC_WITHIN: Duration = Duration::from_mins(1);

pub struct TimeNotes {
    /// The last in the log, by this start or an earlier one.
    pub last: Option<TimeNote>,
}

impl TimeNotes {
    pub fn note(&mut self, cx: &Context, storage: &mut Storage) {
        let Some(note) = cx.clock.note() else { return };
        let is_urgent = self.last.is_some_and(|last| note.corrects(&last));
        if !is_urgent && self.last.is_some_and(|last| note.time.since(last.time) < NOTE_EVERY) {
            return;
        }
        let wait = if is_urgent { Duration::ZERO } else { SYNC_WITHIN };
        storage.log_by(&Logged::<StateChange>::Time(note), cx.now.instant + wait);
        self.last = Some(note);
    }
}
