//! Writes rows straight into the open entry, so that a turn builds no patch.

use bytes::Bytes;
use roost_api::runtime::RowValue;
use roost_storage::{OpenRows, Patch};
use roost_types::codec;
use roost_types::rows::edit::Edit;
use serde::Serialize;

use super::ChangeBuffer;

/// For one space. If that is being copied to another shard, the copy gets each change too.
pub struct RowWriter<'a, 'rows> {
    pub(super) rows: &'a mut OpenRows<'rows>,
    pub(super) capture: Option<&'a mut ChangeBuffer>,
}

impl RowWriter<'_, '_> {
    pub fn patch(&mut self, patch: &Patch) {
        if let Some(changes) = &mut self.capture {
            changes.note(patch);
        }
        self.rows.patch(patch);
    }

    /// All that the open entry has done to the space so far.
    pub fn edits(&self) -> Vec<Edit<&[u8]>> {
        self.rows.edits()
    }

    /// `None` removes the row.
    pub fn set(&mut self, key: &[u8], value: Option<&Bytes>) {
        self.set_to(key, value.map(RowValue::Shared));
    }

    #[inline]
    pub fn set_to(&mut self, key: &[u8], value: Option<RowValue<'_>>) {
        if let Some(changes) = &mut self.capture {
            changes.note_row(Bytes::copy_from_slice(key), value.map(RowValue::to_bytes));
        }
        self.rows.set(key, value);
    }

    pub fn put(&mut self, key: &[u8], value: &impl Serialize) {
        codec::with_encoded(value, |encoded| self.set_to(key, Some(RowValue::Lent(encoded))));
    }
}
