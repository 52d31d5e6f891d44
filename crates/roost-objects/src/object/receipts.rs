//! Which backup files have been imported for an id, so that no import brings back what was deleted
//! since. `backup::import` gives them, and says what each kind proves.
//!
//! The receipts are a row of the object, which a delete leaves. When the object retires they go to
//! its registrar, and when the id is born again they come back. So they are in one place, and that
//! is where a request for the id is served.

use bytes::Bytes;
use roost_api::limits::RESTORE_GAP;
use roost_storage::Patch;
use roost_types::cluster::Slot;
use roost_types::ids::ObjectKey;

use super::{Life, Object};
use crate::rows::{FileId, PatchExt, RECEIPTS, row, slot_space};
use crate::txn::Txn;

/// In the slot of an id that has retired.
fn tombstone_row(key: &ObjectKey) -> Bytes {
    row(&[RECEIPTS, key.as_bytes()])
}

/// Oldest first.
pub fn receipts(txn: &Txn<'_>, object: &Object) -> Vec<FileId> {
    // An import gives its object at least this version, which spares other births the read.
    let stored = match object.life {
        _ if object.header.version.0 < RESTORE_GAP => None,
        Life::Unborn => txn.read(&slot_space(Slot::of(&object.key)), &tombstone_row(&object.key)),
        Life::Here | Life::Left(_) => txn.read(&object.space, RECEIPTS),
    };
    stored.unwrap_or_default()
}

/// Keeps a retiring object's receipts in its slot.
pub fn store_retired_receipts(txn: &mut Txn<'_>, key: &ObjectKey, receipts: &[FileId]) {
    if !receipts.is_empty() {
        txn.put(&slot_space(Slot::of(key)), tombstone_row(key), &receipts);
    }
}

/// Gives a new object the receipts that an earlier life of its id left in the slot.
pub(super) fn inherit_receipts(txn: &mut Txn<'_>, object: &Object) {
    let receipts = receipts(txn, object);
    if !receipts.is_empty() {
        txn.remove(&slot_space(Slot::of(&object.key)), tombstone_row(&object.key));
        txn.write(&object.space, Patch::default().with(RECEIPTS.into(), &receipts));
    }
}
