//! Notes the cluster's time in the node's log, so that it does not go back when all nodes restart.

use std::time::Duration;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::time::Timestamp;

use crate::log::{Logged, StateChange};

/// No write in the log is much later than the note before it.
const NOTE_EVERY: Duration = Duration::from_secs(1);

/// A note rides with the next sync. A quiet node has none, and keeps the time in its checkpoints.
const SYNC_WITHIN: Duration = Duration::from_mins(1);

pub struct TimeNotes {
    /// The last in the log, by this start or an earlier one.
    pub last: Option<Timestamp>,
}

impl TimeNotes {
    pub fn note(&mut self, cx: &Context, storage: &mut Storage) {
        let now = cx.now;
        let gap = self.last.map_or(NOTE_EVERY, |last| last.since(now.wall) + now.wall.since(last));
        if gap < NOTE_EVERY || !cx.clock.keeps_time() || !cx.map.wire_5_in_force() {
            return;
        }
        // After a jump back, the last note would prove a time that the cluster has given up.
        let wait = if self.last.is_some_and(|last| last > now.wall) {
            Duration::ZERO
        } else {
            SYNC_WITHIN
        };
        storage.log_by(&Logged::<StateChange>::Time(now.wall), now.instant + wait);
        self.last = Some(now.wall);
    }
}
