//! The changes to a migrating object that its target has yet to be sent.

use std::collections::btree_map::Entry;

use bytes::Bytes;
use roost_storage::Patch;
use roost_storage::copier::row_cost;

use crate::messages::{Attempt, MigrationChunk};
use crate::rows::HEADER_ROW;

#[derive(Default)]
pub struct ChangeBuffer {
    /// A row that is written often is here once.
    changes: MigrationChunk,
    /// The size of `changes`.
    bytes: usize,
}

impl ChangeBuffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn note(&mut self, patch: &Patch) {
        let Patch { cleared, rows } = &mut self.changes.patch;
        for prefix in &patch.cleared {
            let dropped = rows.extract_if(prefix.clone().., |key, _| key.starts_with(prefix));
            dropped.for_each(|(key, value)| self.bytes -= row_cost(&key, value.as_ref()));
            if !cleared.contains(prefix) {
                cleared.push(prefix.clone());
            }
        }
        patch.rows.iter().for_each(|(key, value)| self.note_row(key.clone(), value.clone()));
    }

    /// Leaves out the header, which travels only with the object itself.
    pub fn note_row(&mut self, key: Bytes, value: Option<Bytes>) {
        if key == HEADER_ROW {
            return;
        }
        self.bytes += row_cost(&key, value.as_ref());
        match self.changes.patch.rows.entry(key) {
            Entry::Vacant(row) => _ = row.insert(value),
            Entry::Occupied(mut row) => {
                self.bytes -= row_cost(row.key(), row.get().as_ref());
                row.insert(value);
            }
        }
    }

    pub fn note_attempt(&mut self, attempt: Attempt) {
        self.bytes += attempt.bytes();
        self.changes.attempts.push(attempt);
    }

    /// Takes out about `budget` bytes.
    pub fn take(&mut self, budget: usize) -> MigrationChunk {
        let chunk = self.changes.split_off(budget);
        self.bytes -= chunk.bytes();
        chunk
    }

    pub fn take_all(&mut self) -> MigrationChunk {
        std::mem::take(self).changes
    }

    pub(super) fn validate(&self) {
        assert_eq!(self.bytes, self.changes.bytes());
    }
}

#[cfg(test)]
mod tests {
    use roost_types::ids::Version;
    use roost_types::request::{Answer, AttemptId};

    use super::*;

    #[test]
    fn the_records_of_an_attempt_leave_in_the_order_in_which_they_came() {
        let (mut buffer, id) =
            (ChangeBuffer::default(), AttemptId { stamp: Default::default(), nonce: 1 });
        for version in (0..5).map(Version) {
            buffer.note_attempt(Attempt {
                object: 1,
                id,
                answer: Answer { result: Ok("1".into()), version },
            });
        }
        let sent =
            [buffer.take(buffer.bytes() / 2), buffer.take_all()].map(|it| it.attempts).concat();
        assert!(sent.iter().map(|it| it.answer.version.0).eq(0..5));
    }
}
