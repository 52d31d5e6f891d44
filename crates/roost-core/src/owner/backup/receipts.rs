//! Which files an id has had its turn with, so that no import brings back what was deleted since.
//!
//! The receipts are a row of the object, which a delete leaves. When the object retires they go to
//! its registrar, and when the id is born again they come back. So they are in one place, and that
//! is where a request for the id is served.

use bytes::Bytes;
use roost_sdk::limits::RESTORE_GAP;
use serde::{Deserialize, Serialize};

use crate::cluster::Slot;
use crate::ids::ObjectKey;
use crate::owner::layout::{Edit, RECEIPTS, row, slot_space};
use crate::owner::object::{Life, Object};
use crate::owner::tenure::Owner;
use crate::storage::Patch;

/// Names an export, and so is the same in every import of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// In the slot of an id that has retired.
fn tombstone_row(key: &ObjectKey) -> Bytes {
    row(&[RECEIPTS, key.as_bytes()])
}

impl Owner<'_> {
    /// Oldest first.
    pub(in crate::owner) fn receipts(&self, object: &Object) -> Vec<FileId> {
        // An import gives its object at least this version, which spares other births the read.
        let stored = match object.life {
            _ if object.header.version.0 < RESTORE_GAP => None,
            Life::Unborn => {
                self.read(&slot_space(Slot::of(&object.key)), &tombstone_row(&object.key))
            }
            Life::Here | Life::Left(_) => self.read(&object.space, RECEIPTS),
        };
        stored.unwrap_or_default()
    }

    /// At the registrar, as the object retires.
    pub(in crate::owner) fn bury_receipts(&mut self, key: &ObjectKey, receipts: &[FileId]) {
        if !receipts.is_empty() {
            self.put(&slot_space(Slot::of(key)), tombstone_row(key), &receipts);
        }
    }

    /// At the registrar, as the object is born.
    pub(in crate::owner) fn inherit_receipts(&mut self, object: &Object) {
        let receipts = self.receipts(object);
        if !receipts.is_empty() {
            self.remove(&slot_space(Slot::of(&object.key)), tombstone_row(&object.key));
            self.write(object, Patch::default().with(RECEIPTS.into(), &receipts));
        }
    }
}
