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
use crate::shape::{FieldShape, RoundTrip, Views, rewrite};

/// What `#[derive(State)]` finds out about a field.
pub struct FieldType {
    pub name: &'static str,
    pub shape: FieldShape,
    pub views: Views,
}

pub struct Field {
    draft: Rc<Draft>,
    name: &'static str,
    views: &'static Views,
    /// The stored row that was read last, with its key. A rewrite most often needs both again.
    last_read: Cell<Option<(Bytes, Option<Bytes>)>>,
}

impl Field {
    pub fn new(draft: &Rc<Draft>, FieldType { name, views, .. }: &'static FieldType) -> Self {
        Self { draft: Rc::clone(draft), name, views, last_read: Cell::new(None) }
    }

    pub(super) fn contains(&self, key: &(impl KeyRef + ?Sized)) -> bool {
        self.row(self.lasting_key(key)).is_some()
    }

    pub(super) fn get<V: Serialize + DeserializeOwned>(
        &self,
        key: &(impl KeyRef + ?Sized),
    ) -> Option<V> {
        let row_key = self.lasting_key(key);
        let key_bytes = row_key.len();
        self.row(row_key).map(|json| self.decode(key_bytes, &json))
    }

    pub(super) fn set<V: Serialize + DeserializeOwned>(
        &mut self,
        key: &(impl KeyRef + ?Sized),
        value: &V,
    ) {
        let ((row_key, read), json) = (self.key_to_write(key), self.encode(value));
        // The new value may be an edit of the old one, made by a client that read it earlier.
        if self.is_watched::<V>()
            && self.draft.written(&row_key).is_none()
            && let Some(old) = read.unwrap_or_else(|| self.draft.stored(&row_key))
        {
            self.draft.guard.inspect::<V>(self.name, self.views, &old);
        }
        self.draft.set_row(row_key, Some(json));
    }

    /// For a row that cannot be there yet, or that has no members.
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

    pub(super) fn range<K: Key, V: Serialize + DeserializeOwned>(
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
            if let Err(why) =
                value::encode(value, json).and_then(|()| self.check_variants::<V>(json))
            {
                panic!("`{}` was given a value that could not be read back: {why}", self.name);
            }
        })
    }

    fn check_variants<V: Serialize + DeserializeOwned>(&self, json: &[u8]) -> Result<(), String> {
        let views = self.views;
        let trip = views.may_confuse_variants.then(|| RoundTrip::of(json, views, rewrite::<V>));
        match trip
            .iter()
            .flatten()
            .find_map(|it| it.find(|it| !it.is_null && !views.only_writes(it)))
        {
            Some(lost) => Err(format!("`{}` would be lost", views.paths_of(lost, self.name)[0])),
            None => Ok(()),
        }
    }

    fn decode<V: Serialize + DeserializeOwned>(&self, key_bytes: usize, json: &[u8]) -> V {
        self.draft.count_read(key_bytes + json.len());
        let rest = self.draft.guard.without_retired(self.views, json);
        let json = rest.as_ref().map_or(json, String::as_bytes);
        if self.is_watched::<V>() {
            self.draft.guard.inspect::<V>(self.name, self.views, json);
        }
        value::decode(json, self.views.shape()).unwrap_or_else(|error| {
            self.draft.guard.stop_if_named(json);
            panic!("`{}` holds a value of another type, and needs a migration: {error}", self.name)
        })
    }

    fn is_watched<V>(&self) -> bool {
        !value::is_plain::<V>() && self.draft.guard.watches(self.name, self.views)
    }
}
