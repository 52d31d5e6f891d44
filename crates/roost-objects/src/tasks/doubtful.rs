//! Keeps for an operator each message that a partial export cannot vouch for.
//!
//! It was on its way to a missing shard, and its receiver has come from there, perhaps with the message
//! already applied. The export, or an import that fills its gaps, marks it in the receiver's rows.
//! When it arrives again it becomes failed work, which runs only if an operator retries it, and holds up
//! no other message.

use bytes::Bytes;
use roost_api::limits::RESTORE_GAP;
use roost_api::runtime::Failure;
use roost_types::codec;
use roost_types::ids::ObjectKey;
use xxhash_rust::xxh3::xxh3_128;

use super::Tasks;
use super::failed::{DOUBTFUL, FailedWork};
use super::queue::Task;
use crate::messages::MailItem;
use crate::object::Object;
use crate::rows::{Lineage, RowsExt, row};

const WHY: &str = "a shard that the export lacked may have delivered it already; retry it if it has \
                   had no effect, and otherwise discard it";

/// An item has its lineage, so no other is equal to it.
pub fn doubtful_row(sender: &ObjectKey, item: &MailItem) -> Bytes {
    row(&[DOUBTFUL, &xxh3_128(&codec::encode(&(sender, item))).to_be_bytes()])
}

impl FailedWork {
    pub(super) fn is_doubtful(&self) -> bool {
        self.history.error == WHY
    }
}

impl Tasks<'_, '_> {
    /// Removes the item's mark, and says whether it had one.
    pub(super) fn take_doubt(
        &mut self,
        object: &Object,
        from: &ObjectKey,
        item: &MailItem,
    ) -> bool {
        // Few objects have any, and a digest of each message would cost them all.
        let may_have_marks = object.header.version.0 >= RESTORE_GAP
            && !self.txn.space(&object.space).under(DOUBTFUL, None, 1).is_empty();
        let row = may_have_marks.then(|| doubtful_row(from, item));
        let marked = row.filter(|row| self.txn.read::<()>(&object.space, row).is_some());
        marked.map(|row| self.txn.remove(&object.space, row)).is_some()
    }

    pub(super) fn keep_doubtful(
        &mut self,
        object: &mut Object,
        task: &Task,
        lineage: Option<Lineage>,
    ) {
        self.set_aside(object, task, lineage, &Failure::refused("doubtful", WHY));
    }
}
