//! Keeps a sender's later messages behind one that has failed, and holds up nothing else.
//!
//! The batch's acknowledgement waits too, so the sender sends no more messages. An object therefore
//! holds one batch for each sender at most. The sender's replies go on (`passing`).

use bytes::Bytes;
use roost_storage::Patch;
use roost_types::ids::ObjectKey;
use roost_types::{codec, trace};

use super::Tasks;
use super::failed::{BEHIND, BLOCKER};
use super::queue::Task;
use crate::object::Object;
use crate::rows::{Lineage, OWED, PatchExt, RowsExt, TaskId, row};

pub type BlockedMessage = (TaskId, Task, Lineage);

/// `None` unless the exported row is one.
pub fn blocked_message_in(row: &[u8], value: &[u8]) -> Option<BlockedMessage> {
    row.starts_with(BEHIND).then(|| codec::decode(value).ok())?
}

fn owed_row(sender: &ObjectKey) -> Bytes {
    row(&[OWED, sender.as_bytes()])
}

fn blocker_row(sender: &ObjectKey) -> Bytes {
    row(&[BLOCKER, sender.as_bytes()])
}

fn behind_prefix(sender: &ObjectKey) -> Bytes {
    row(&[BEHIND, sender.as_bytes(), &[0]])
}

impl Tasks<'_, '_> {
    pub(super) fn block_sender(&mut self, object: &Object, sender: &ObjectKey, message: u64) {
        self.txn.write(&object.space, Patch::default().with(blocker_row(sender), &message));
        // Again at each try, since releases before 0.2.0 did not tell it.
        if self.txn.read::<()>(&object.space, &owed_row(sender)).is_some() {
            self.report_held_up(object, sender);
        }
    }

    /// The id of the sender's message that has failed, if one holds up its later ones.
    pub(super) fn blocker_of(&self, object: &Object, sender: &ObjectKey) -> Option<u64> {
        self.read_if_any_failed(&object.space, &blocker_row(sender))
    }

    /// Takes the task out of the task queue if it may not pass a failed message. Says whether it
    /// did.
    pub(super) fn queue_if_blocked(
        &mut self,
        object: &mut Object,
        id: TaskId,
        task: &Task,
        lineage: Lineage,
    ) -> bool {
        let (Task::Message { from: sender, .. } | Task::Acknowledge { to: sender }) = task else {
            return false;
        };
        if self.blocker_of(object, sender).is_none_or(|blocker| blocker == id.serial) {
            return false;
        }
        self.remove_task(object, id);
        // An older build may have listed it where it stood. An order could no longer reach it there.
        self.forget_failed(object, id.serial);
        let patch = if let Task::Acknowledge { .. } = task {
            self.report_held_up(object, sender);
            Patch::default().with(owed_row(sender), &())
        } else {
            let queued = trace::encode_row(&(id, task, lineage), lineage.trace.as_ref());
            Patch::default().put(row(&[&behind_prefix(sender), &id.row()]), queued)
        };
        self.txn.write(&object.space, patch);
        true
    }

    /// Each message gets its old place back, so they run in the order in which they came.
    pub(super) fn unblock_sender(&mut self, object: &mut Object, sender: &ObjectKey) {
        let mut patch = Patch::default().remove(blocker_row(sender));
        let queued = self.txn.space(&object.space).under(&behind_prefix(sender), None, usize::MAX);
        for (row, message) in queued {
            let ((id, task, lineage), trace) = trace::decode_row::<BlockedMessage>(&message)
                .expect("a row holds what its key says");
            self.insert_task(object, id, &task, Some(lineage.traced(trace)));
            patch = patch.remove(row);
        }
        if self.txn.read::<()>(&object.space, &owed_row(sender)).is_some() {
            self.schedule_now(object, &Task::Acknowledge { to: sender.clone() }, None);
            patch = patch.remove(owed_row(sender));
        }
        self.txn.write(&object.space, patch);
    }
}
