//! A cell, table or list whose type is declared at run time. Its rows, limits and guards are those
//! of any other field, and its caller reads and writes the JSON.

use std::fmt::Display;
use std::ops::Bound::{self, Excluded, Included};
use std::rc::Rc;

use bytes::Bytes;

use super::{Draft, Field, FieldType, KeyRef, ListPage, Scan};

pub struct GuestField {
    field: Field,
}

impl GuestField {
    pub fn new(draft: &Rc<Draft>, field: &'static FieldType) -> Self {
        Self { field: Field::new(draft, field) }
    }

    pub fn contains(&self, key: &impl KeyRef) -> bool {
        self.field.contains(key)
    }

    pub fn get<V, E: Display>(
        &self,
        key: &impl KeyRef,
        parse: impl FnOnce(&[u8]) -> Result<V, E>,
    ) -> Result<Option<V>, String> {
        let row = self.field.get_json(key);
        row.map(|(key_bytes, json)| self.decode(key_bytes, &json, parse)).transpose()
    }

    /// Of what one `get` gave, a read-only method has used only these members.
    pub fn note_members_used(&self, key: &impl KeyRef, members: &[&str]) {
        self.field.with_key(key, |row_key| self.field.draft.note_members_used(row_key, members));
    }

    pub fn set(&mut self, key: &impl KeyRef, json: Bytes) {
        self.field.set_json(key, &json);
    }

    pub fn remove(&mut self, key: &impl KeyRef) {
        self.field.remove(key);
    }

    /// Of a list.
    pub fn length(&self) -> u64 {
        self.field.length()
    }

    /// Appends to a list, and returns the item's position.
    pub fn push(&mut self, json: Bytes) -> u64 {
        self.field.push_json(json)
    }

    /// Of a list. `weigh` says how many of the page's bytes an entry's JSON counts for.
    pub fn page<V, E: Display>(
        &self,
        from: Option<i64>,
        weigh: fn(&[u8]) -> usize,
        parse: impl Fn(&[u8]) -> Result<V, E>,
    ) -> Result<ListPage<V>, String> {
        self.field.page(from, weigh, |key_bytes, json| self.decode(key_bytes, json, &parse))
    }

    /// A bound may be the first parts of a tuple, and then stands for every key that starts so.
    pub fn scan<K: KeyRef>(&self, start: Bound<&K>, end: Bound<&K>) -> Scan {
        let row_key = |key| self.field.lasting_key(key);
        let start = match start {
            Excluded(key) => Included(past_all_starting_with(&row_key(key))),
            bound => bound.map(row_key),
        };
        let end = match end {
            Included(key) => Excluded(past_all_starting_with(&row_key(key))),
            bound => bound.map(row_key),
        };
        self.field.scan(start, end)
    }

    /// The key and the value of a row that a scan gave.
    pub fn entry<K, V, E: Display>(
        &self,
        (row_key, json): (Bytes, Bytes),
        decode_key: impl FnOnce(&mut &[u8]) -> Option<K>,
        parse: impl FnOnce(&[u8]) -> Result<V, E>,
    ) -> Result<(K, V), String> {
        Ok((
            self.field.decode_key(&row_key, decode_key)?,
            self.decode(row_key.len(), &json, parse)?,
        ))
    }

    fn decode<V, E: Display>(
        &self,
        key_bytes: usize,
        json: &[u8],
        parse: impl FnOnce(&[u8]) -> Result<V, E>,
    ) -> Result<V, String> {
        self.field.decode_by(key_bytes, json, true, parse)
    }
}

/// The first key after all that have this prefix.
fn past_all_starting_with(prefix: &[u8]) -> Bytes {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a row key has a zero byte");
    [&prefix[..last], &[prefix[last] + 1]].concat().into()
}
