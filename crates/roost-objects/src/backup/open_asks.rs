//! Finds the asks of an export that have yet to be answered, so that their askers' deadlines wait.
//!
//! An export does not say which asks an object has made. They are read from where they are now: with the
//! asker, with the receiver, or as a reply. So the files of every release are served alike, and no
//! object waits for an answer that the file cannot give.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_api::failed::NEVER;
use roost_types::codec;
use roost_types::ids::ObjectKey;

use crate::rows::{FAILED, PROMISE, TASK, UNSENT};
use crate::tasks::{ask_in, asked_row};

/// By asker, the rows that record its asks, and for each how many more share it.
#[derive(Default)]
pub struct OpenAsks(BTreeMap<ObjectKey, BTreeMap<Bytes, u32>>);

impl OpenAsks {
    pub fn may_be_in(row: &[u8]) -> bool {
        [UNSENT, PROMISE, TASK, FAILED].iter().any(|prefix| row.starts_with(prefix))
    }

    /// Takes each row of the file. One that is damaged is left for the import to refuse.
    pub fn add(&mut self, object: &ObjectKey, row: &[u8], value: &Bytes) {
        if let Some((asker, receiver, reply)) = ask_in(object, row, value) {
            let rows = self.0.entry(asker).or_default();
            rows.entry(asked_row(&receiver, reply)).and_modify(|twins| *twins += 1).or_default();
        }
    }

    /// To import with the object, once all of the file has been added.
    pub fn rows_of(&self, object: &ObjectKey) -> impl Iterator<Item = (Bytes, Bytes)> {
        self.0
            .get(object)
            .into_iter()
            .flatten()
            .map(|(row, twins)| (row.clone(), codec::encode(&(NEVER, twins))))
    }
}
