//! The rows of one field of a class, which no other field can reach.

use std::cell::Cell;
use std::ops::{Bound, RangeBounds};
use std::rc::Rc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::scan::Scan;
use super::{Draft, Key, KeyRef, value};
use crate::call::{lasting, with_scratch};
use crate::limits;
use crate::shape::{Fields, Shape};

pub struct Field {
    draft: Rc<Draft>,
    name: &'static str,
    /// Those of its class.
    fields: fn() -> &'static Fields,
    /// The stored row that was read last, with its key. A rewrite most often needs both again.
    last_read: Cell<Option<(Bytes, Option<Bytes>)>>,
}

impl Field {
    pub fn new(draft: &Rc<Draft>, name: &'static str, fields: fn() -> &'static Fields) -> Self {
        Self { draft: Rc::clone(draft), name, fields, last_read: Cell::new(None) }
    }

    pub(super) fn contains(&self, key: &(impl KeyRef + ?Sized)) -> bool {
        self.row(self.lasting_key(key)).is_some()
    }

    pub(super) fn get<V: DeserializeOwned>(&self, key: &(impl KeyRef + ?Sized)) -> Option<V> {
        let row_key = self.lasting_key(key);
        let key_bytes = row_key.len();
        self.row(row_key).map(|json| self.decode(key_bytes, &json))
    }

    /// Keeps the members of the row that `V` does not know.
    pub(super) fn set<V: Serialize + DeserializeOwned>(
        &mut self,
        key: &(impl KeyRef + ?Sized),
        value: &V,
    ) {
        let ((row_key, read), mut json) = (self.key_to_write(key), self.encode(value));
        if !value::is_plain::<V>()
            && json.contains(&b'{')
            && !self.draft.is_migrating()
            && let Some(old) = self.row_to_replace(&row_key, read)
            && let Some(merged) = value::keep_unknown::<V>(&old, &json, &|| self.shape())
        {
            json = merged.into_bytes().into_boxed_slice().into();
        }
        self.draft.set_row(row_key, Some(json));
    }

    /// Spares the read of a row that has no members to keep.
    pub(super) fn set_anew<V: Serialize + DeserializeOwned>(
        &mut self,
        key: &(impl KeyRef + ?Sized),
        value: &V,
    ) {
        self.draft.set_row(self.lasting_key(key), Some(self.encode(value)));
    }

    pub(super) fn remove(&mut self, key: &(impl KeyRef + ?Sized)) {
        self.draft.set_row(self.key_to_write(key).0, None);
    }

    pub(super) fn range<K: Key, V: DeserializeOwned>(
        &self,
        keys: impl RangeBounds<K>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> {
        let start = match keys.start_bound() {
            Bound::Unbounded => Bound::Included(self.lasting_key(&())),
            bound => bound.map(|key| self.lasting_key(key)),
        };
        let end = match keys.end_bound() {
            Bound::Unbounded => Bound::Excluded([self.name.as_bytes(), &[1]].concat().into()),
            bound => bound.map(|key| self.lasting_key(key)),
        };
        Scan::new(&self.draft, start, end).map(|(row_key, json)| {
            let mut rest = &row_key[self.name.len() + 1..];
            let key = K::decode(&mut rest).filter(|_| rest.is_empty());
            let key = key.unwrap_or_else(|| panic!("`{}` has a key of another type", self.name));
            (key, self.decode(row_key.len(), &json))
        })
    }

    fn row(&self, row_key: Bytes) -> Option<Bytes> {
        self.draft.written(&row_key).unwrap_or_else(|| {
            let stored = self.draft.stored(&row_key);
            self.last_read.set(Some((row_key, stored.clone())));
            stored
        })
    }

    fn row_to_replace(&self, row_key: &[u8], read: Option<Option<Bytes>>) -> Option<Bytes> {
        self.draft.written(row_key).or(read).unwrap_or_else(|| self.draft.stored(row_key))
    }

    /// The row's key, and what was stored under it if that was the last read.
    fn key_to_write(&self, key: &(impl KeyRef + ?Sized)) -> (Bytes, Option<Option<Bytes>>) {
        with_scratch(|row_key| {
            self.write_key(key, row_key);
            match self.last_read.take() {
                Some((key, stored)) if key == *row_key => (key, Some(stored)),
                _ => (Bytes::copy_from_slice(row_key), None),
            }
        })
    }

    fn write_key(&self, key: &(impl KeyRef + ?Sized), row_key: &mut Vec<u8>) {
        row_key.extend_from_slice(self.name.as_bytes());
        row_key.push(0);
        key.encode(row_key);
        limits::enforce(row_key.len(), limits::KEY_BYTES, "a key may take");
    }

    fn lasting_key(&self, key: &(impl KeyRef + ?Sized)) -> Bytes {
        lasting(|row_key| self.write_key(key, row_key))
    }

    fn encode<V: Serialize + DeserializeOwned>(&self, value: &V) -> Bytes {
        lasting(|json| {
            if let Err(why) = value::encode(value, json) {
                panic!("`{}` was given a value that could not be read back: {why}", self.name);
            }
        })
    }

    fn decode<V: DeserializeOwned>(&self, key_bytes: usize, json: &[u8]) -> V {
        self.draft.count_read(key_bytes + json.len());
        value::decode(json, &|| self.shape()).unwrap_or_else(|error| {
            panic!("`{}` holds a value of another type, and needs a migration: {error}", self.name)
        })
    }

    fn shape(&self) -> &'static Shape {
        &(self.fields)()[self.name].value
    }
}
