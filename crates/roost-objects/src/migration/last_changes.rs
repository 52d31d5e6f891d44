//! Keeps the change feed from missing a write that shares its log entry with the object's departure.

use bytes::Bytes;
use roost_types::rows::edit::Edit;

use super::Migrations;
use crate::object::Object;
use crate::rows::{DATA_PREFIX, DEPARTURE_NOTES, DepartureNote};

impl Migrations<'_, '_> {
    /// Comes just before the object's space is cleared. It does nothing unless a backup runs.
    pub(super) fn note_last_changes(&mut self, object: &Object) {
        if !self.txn.outputs.stamp().is_running() {
            return;
        }
        let note = |edit: Edit<&[u8]>| match edit {
            Edit::Clear(DATA_PREFIX) => Some(DepartureNote::Cleared(object.header.version)),
            Edit::Set(row, _) if row.starts_with(DATA_PREFIX) => {
                Some(DepartureNote::Row(Bytes::copy_from_slice(row)))
            }
            _ => None,
        };
        let mut notes = Vec::new();
        self.txn.write_with(&object.space, |rows| {
            notes.extend(rows.edits().into_iter().filter_map(note));
        });
        self.txn.write_with(&DEPARTURE_NOTES, |rows| {
            rows.set(DepartureNote::ALL_NOTED, None);
            notes.iter().for_each(|note| rows.set(&note.key(&object.key), None));
        });
    }
}
