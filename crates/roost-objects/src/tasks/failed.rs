//! Work whose last try failed: a message, a timer, a callback or an effect.
//!
//! The work itself stays in its object's task queue, and is tried again with backoff, or at once by
//! a new owner, which is what a deploy brings. This module keeps a record beside it, so that it can
//! be counted, listed, retried and discarded. The records are rows of the object, and so go
//! wherever it goes.

use bytes::Bytes;
use roost_api::failed::{Cause, History, Kind};
use roost_api::runtime::Failure;
use roost_storage::Patch;
use roost_types::background::{Job, OBJECT_COST, SLICE};
use roost_types::codec;
use roost_types::ids::ObjectKey;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::Tasks;
use super::blocked::BlockedMessage;
use super::failed_index::FailedCounts;
use super::queue::Task;
use crate::object::Object;
use crate::rows::{PatchExt, RowsExt, TaskId, decode, number, row};

// An object's rows under `layout::FAILED`, by prefix. This is part of the disk format.

/// Id: a [`FailedWork`].
const RECORD: &[u8] = b"xr";
/// The [`FailedCounts`] of those.
pub(super) const COUNTS_ROW: &[u8] = b"xc";
/// Sender: the id of its message that has failed.
pub(super) const BLOCKER: &[u8] = b"xb";
/// Sender, a zero and a task's row: a message that waits behind that one.
pub(super) const BEHIND: &[u8] = b"xq";
/// The digest of a message or a reply that may have been here before: nothing. Only restores make these.
pub(super) const DOUBTFUL: &[u8] = b"xd";

/// A new owner tries this much of an object's work at once, so that its requests pass between.
const REVIEWED_AT_ONCE: usize = 32;

/// Its id is that of its effect, or else the serial of its task.
#[derive(Serialize, Deserialize)]
pub struct FailedWork {
    pub kind: Kind,
    /// Of the method or the effect.
    pub name: String,
    /// The sender of a message.
    pub from: Option<ObjectKey>,
    /// When it was first due. A later owner's time may be earlier, and a timer must not ring then.
    /// For an effect that is being run again, when that run must have ended.
    pub not_before: Timestamp,
    /// Its next try.
    pub task: TaskId,
    pub history: History,
}

pub(super) fn record_row(id: u64) -> Bytes {
    row(&[RECORD, &id.to_be_bytes()])
}

/// Whether the owner could use this row of an import.
pub fn is_failed_work_row(row: &[u8], value: &[u8]) -> bool {
    match row.split_at_checked(RECORD.len()) {
        Some((RECORD, id)) => id.len() == 8 && codec::decode::<FailedWork>(value).is_ok(),
        Some((COUNTS_ROW, [])) => codec::decode::<FailedCounts>(value).is_ok(),
        Some((BLOCKER, _)) => codec::decode::<u64>(value).is_ok(),
        Some((BEHIND, _)) => codec::decode::<BlockedMessage>(value).is_ok(),
        Some((DOUBTFUL, _)) => value.is_empty(),
        _ => false,
    }
}

/// `None` unless the exported row is the record of a failed timer.
pub fn failed_timer_in(row: &[u8], value: &[u8]) -> Option<FailedWork> {
    let work: FailedWork = row.starts_with(RECORD).then(|| codec::decode(value).ok())??;
    (work.kind == Kind::Timer).then_some(work)
}

/// Whether the exported row is the record of work that a block has kept. Only its error says so.
pub fn is_blocked_work(row: &[u8], value: impl FnOnce() -> Vec<u8>) -> bool {
    let is_blocked = |FailedWork { history, .. }| {
        history.cause == Cause::Crashed && history.error.contains("is blocked")
    };
    row.starts_with(RECORD) && codec::decode(&value()).is_ok_and(is_blocked)
}

impl Tasks<'_, '_> {
    pub fn failed_work(&self, object: &Object, id: u64) -> Option<FailedWork> {
        self.read_if_any_failed(&object.space, &record_row(id))
    }

    /// The history of the work `id`, with one more failure.
    pub fn history_after(&self, object: &Object, id: u64, failure: &Failure) -> History {
        let earlier = self.failed_work(object, id).map(|work| work.history);
        History::after(earlier, failure, object.time(self.txn.cx.now.wall))
    }

    /// Before any failure moved it.
    pub(super) fn first_due(&self, object: &Object, task: TaskId) -> Timestamp {
        self.failed_work(object, task.serial).map_or(task.due, |it| it.not_before)
    }

    /// Adds or replaces the record.
    pub(super) fn keep_failed(&mut self, object: &Object, id: u64, work: &FailedWork) {
        let FailedWork { kind, name, history: History { cause, error, .. }, .. } = work;
        let earlier = self.failed_work(object, id).map(|work| work.history.cause);
        if earlier != Some(*cause) {
            tracing::warn!(
                object = ?object.key, id, %kind, name, %cause, error,
                "work failed and is kept; `roost failed list` shows it"
            );
            self.recount_failed(object, earlier, Some(*cause));
        }
        if let Some(sender) = work.blocked_sender() {
            self.block_sender(object, sender, id);
        }
        self.txn.write(&object.space, Patch::default().with(record_row(id), work));
    }

    /// The work has ended, whether it had failed before or not.
    pub(super) fn forget_failed(&mut self, object: &mut Object, id: u64) {
        let Some(work) = self.failed_work(object, id) else { return };
        self.txn.write(&object.space, Patch::default().remove(record_row(id)));
        if let Some(sender) = work.blocked_sender() {
            self.unblock_sender(object, sender);
        }
        self.recount_failed(object, Some(work.history.cause), None);
    }

    /// Makes the work due now.
    pub(super) fn make_due(&mut self, object: &mut Object, id: u64, work: FailedWork) {
        let due = object.time(self.txn.cx.now.wall).max(work.not_before);
        if work.task.due > due
            && let Some(task) = self.reschedule(object, work.task, due)
        {
            self.keep_failed(object, id, &FailedWork { task, ..work });
        }
    }

    /// Makes due the failed work that another build may be able to run, and the messages that were held
    /// while the object was closing, for ids above `after`.
    pub(super) fn review_failed(&mut self, object: &mut Object, after: u64) {
        let (records, mut last) = (self.failed_after(object, after, REVIEWED_AT_ONCE), after);
        let mut has_more = records.len() == REVIEWED_AT_ONCE;
        self.txn.cx.scheduler.charge(
            Job::Alarms,
            self.txn.cx.now.instant,
            OBJECT_COST * records.len() as u32,
        );
        for (id, work) in records {
            // Rescheduling writes the work again with its arguments, which may fill the entry.
            if self.txn.is_entry_full() {
                has_more = true;
                break;
            }
            let cause = work.history.cause;
            if work.lists_deadline() {
                if object.closing.as_ref().is_none_or(|it| it.listed != Some(id)) {
                    self.forget_failed(object, id); // An earlier owner listed it.
                }
            } else if cause.blames_the_build() || cause == Cause::Closing {
                self.make_due(object, id, work);
            }
            last = id;
        }
        if has_more {
            let due = object.time(self.txn.cx.now.wall) + 2 * SLICE;
            self.schedule(object, due, &Task::ReviewFailed { after: last }, None);
        }
    }

    pub(super) fn failed_after(
        &self,
        object: &Object,
        after: u64,
        limit: usize,
    ) -> Vec<(u64, FailedWork)> {
        let rows = self.txn.space(&object.space).under(RECORD, Some(&record_row(after)), limit);
        rows.iter().map(|(row, work)| (number(&row[RECORD.len()..]), decode(work))).collect()
    }
}
