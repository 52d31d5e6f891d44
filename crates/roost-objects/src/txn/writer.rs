//! Writes rows straight into the open entry, so that a turn builds no patch.

use bytes::Bytes;
use roost_storage::{OpenRows, Patch};
use roost_types::codec;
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

    /// `None` removes the row.
    pub fn set(&mut self, key: &[u8], value: Option<&Bytes>) {
        if let Some(changes) = &mut self.capture {
            changes.note_row(Bytes::copy_from_slice(key), value.cloned());
        }
        self.rows.set(key, value);
    }

    pub fn put(&mut self, key: &[u8], value: &impl Serialize) {
        codec::with_encoded(value, |encoded| self.copy(key, encoded));
    }

    pub fn copy(&mut self, key: &[u8], value: &[u8]) {
        match self.capture {
            Some(_) => self.set(key, Some(&Bytes::copy_from_slice(value))),
            None => self.rows.put(key, value),
        }
    }
}
