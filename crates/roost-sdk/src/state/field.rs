//! The rows of one field of a class, which no other field can reach.

use std::ops::{Bound, RangeBounds};
use std::rc::Rc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::scan::Scan;
use super::{Draft, Key, KeyRef};
use crate::call::to_json;
use crate::limits;

pub struct Field {
    draft: Rc<Draft>,
    name: &'static str,
}

impl Field {
    pub fn new(draft: &Rc<Draft>, name: &'static str) -> Self {
        Self { draft: Rc::clone(draft), name }
    }

    pub(super) fn contains(&self, key: &(impl KeyRef + ?Sized)) -> bool {
        self.draft.get(&self.row_key(key)).is_some()
    }

    pub(super) fn get<V: DeserializeOwned>(&self, key: &(impl KeyRef + ?Sized)) -> Option<V> {
        let row_key = self.row_key(key);
        self.draft.get(&row_key).map(|json| self.decode(&row_key, &json))
    }

    pub(super) fn set(&mut self, key: &(impl KeyRef + ?Sized), value: &impl Serialize) {
        self.draft.set_row(self.lasting_key(key), Some(to_json(value)));
    }

    pub(super) fn remove(&mut self, key: &(impl KeyRef + ?Sized)) {
        self.draft.set_row(self.lasting_key(key), None);
    }

    pub(super) fn range<K: Key, V: DeserializeOwned>(
        &self,
        keys: impl RangeBounds<K>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> {
        let start = match keys.start_bound() {
            Bound::Unbounded => Bound::Included(self.row_key(&()).into()),
            bound => bound.map(|key| self.row_key(key).into()),
        };
        let end = match keys.end_bound() {
            Bound::Unbounded => Bound::Excluded([self.name.as_bytes(), &[1]].concat().into()),
            bound => bound.map(|key| self.row_key(key).into()),
        };
        Scan::new(&self.draft, start, end).map(|(row_key, json)| {
            let mut rest = &row_key[self.name.len() + 1..];
            let key = K::decode(&mut rest).filter(|_| rest.is_empty());
            let key = key.unwrap_or_else(|| panic!("`{}` has a key of another type", self.name));
            (key, self.decode(&row_key, &json))
        })
    }

    fn row_key(&self, key: &(impl KeyRef + ?Sized)) -> Vec<u8> {
        let mut row_key = Vec::with_capacity(48);
        row_key.extend_from_slice(self.name.as_bytes());
        row_key.push(0);
        key.encode(&mut row_key);
        limits::enforce(row_key.len(), limits::KEY_BYTES, "a key may take");
        row_key
    }

    fn lasting_key(&self, key: &(impl KeyRef + ?Sized)) -> Bytes {
        self.row_key(key).into_boxed_slice().into()
    }

    fn decode<V: DeserializeOwned>(&self, row_key: &[u8], json: &[u8]) -> V {
        self.draft.count_read(row_key.len() + json.len());
        serde_json::from_slice(json).unwrap_or_else(|error| {
            panic!("`{}` holds a value of another type, and needs a migration: {error}", self.name)
        })
    }
}
