//! Leaves the messages and effects out of an object that is restored without the rest of its cut.

use bytes::Bytes;

use super::replace::belongs_to_timers;
use crate::rows::{OnImport, fates_of};
use crate::tasks::{FailedCounts, failed_timer_in};

/// It takes each object's rows in turn.
pub struct WorkFilter {
    keeps_timers: bool,
    /// Of the present object, so far.
    failed_timers: FailedCounts,
}

impl WorkFilter {
    pub fn new(keeps_timers: bool) -> Self {
        Self { keeps_timers, failed_timers: FailedCounts::default() }
    }

    /// A failed timer's task is due only at its next try, and its record keeps the object until then.
    pub fn keeps(&mut self, row: &[u8], value: &[u8]) -> bool {
        if let Some(failed) = failed_timer_in(row, value).filter(|_| self.keeps_timers) {
            self.failed_timers.add(failed.history.cause);
            return true;
        }
        fates_of(row).is_some_and(|it| match it.import {
            OnImport::State | OnImport::Keys => true,
            OnImport::Timers => self.keeps_timers && belongs_to_timers(row, value),
            OnImport::Work | OnImport::Derived | OnImport::Staged | OnImport::LeftOut => false,
        })
    }

    /// Returns any row to add to the object's last page.
    pub fn end_object(&mut self) -> Option<(Bytes, Bytes)> {
        std::mem::take(&mut self.failed_timers).object_row()
    }
}
