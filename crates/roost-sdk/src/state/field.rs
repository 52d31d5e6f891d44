//! The rows of one field of a class, which no other field can reach.

use std::fmt::Display;
use std::ops::{Bound, RangeBounds};
use std::rc::Rc;

use bytes::Bytes;
use roost_api::json_text::{lasting, with_scratch};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::scan::Scan;
use super::{Draft, Key, KeyRef, value};
use crate::limits;
use crate::runtime::RowValue;
use crate::shape::describe::{Described, Stored};
use crate::shape::{Declared, FieldShape, KeyText, Views, shape_of};

/// What `#[derive(State)]` finds out about a field.
pub struct FieldType {
    pub name: &'static str,
    pub shape: FieldShape,
    pub views: Views,
    /// Of a table whose key is declared at run time.
    pub key_texts: Vec<KeyText>,
}

impl FieldType {
    pub fn of<F: Stored<Value: Described>>(name: &'static str) -> Self {
        let shape = FieldShape { layout: F::layout(), value: shape_of::<F::Value>() };
        Self { name, shape, views: Views::of::<F::Value>(), key_texts: Vec::new() }
    }

    pub fn declared(name: &'static str, layout: String, value: &'static dyn Declared) -> Self {
        let shape = FieldShape { layout, value: value.shape() };
        Self { name, shape, views: value.views(), key_texts: Vec::new() }
    }
}

pub struct Field {
    pub(super) draft: Rc<Draft>,
    pub(super) name: &'static str,
    views: &'static Views,
}

impl Field {
    pub fn new(draft: &Rc<Draft>, FieldType { name, views, .. }: &'static FieldType) -> Self {
        Self { draft: Rc::clone(draft), name, views }
    }

    pub(super) fn contains(&self, key: &(impl KeyRef + ?Sized)) -> bool {
        self.get_json(key).is_some()
    }

    pub(super) fn get<V: Serialize + DeserializeOwned>(
        &self,
        key: &(impl KeyRef + ?Sized),
    ) -> Option<V> {
        self.get_json(key).map(|(key_bytes, json)| self.decode(key_bytes, &json))
    }

    /// With the length of the row's key.
    pub(super) fn get_json(&self, key: &(impl KeyRef + ?Sized)) -> Option<(usize, Bytes)> {
        self.draft.pace(0);
        self.with_key(key, |row_key| {
            let row = self.draft.written(row_key).unwrap_or_else(|| self.draft.stored(row_key));
            Some((row_key.len(), row?))
        })
    }

    pub(super) fn set<V: Serialize + DeserializeOwned>(
        &mut self,
        key: &(impl KeyRef + ?Sized),
        value: &V,
    ) {
        with_scratch(|row| {
            self.write_value(value, row);
            let value_bytes = row.len();
            self.write_key(key, row);
            let (json, row_key) = row.split_at(value_bytes);
            self.set_row(row_key, RowValue::Lent(json), !value::is_plain::<V>());
        });
    }

    pub(super) fn set_json(&mut self, key: &(impl KeyRef + ?Sized), json: &Bytes) {
        self.with_key(key, |row_key| self.set_row(row_key, RowValue::Shared(json), true));
    }

    fn set_row(&self, row_key: &[u8], json: RowValue<'_>, may_have_members: bool) {
        // The new value may be an edit of the old one, made by a client that read it earlier.
        if may_have_members
            && (self.is_watched() || self.views.has_opaque_part)
            && self.draft.written(row_key).is_none()
            && let Some(old) = self.draft.stored(row_key)
        {
            self.draft.guard.inspect(self.name, self.views, &old);
            if self.views.has_opaque_part {
                self.draft.guard.stop_if_misread(self.name, self.views, &old);
            }
        }
        self.draft.set_row(row_key, Some(json));
    }

    /// Of a list.
    pub(super) fn length(&self) -> u64 {
        self.get(&()).unwrap_or(0)
    }

    /// Appends to a list. The item's row cannot be there yet, so no old value is inspected.
    pub(super) fn push_json(&mut self, item: Bytes) -> u64 {
        let position = self.length();
        self.branch_if_due(position);
        self.with_key(&position, |key| self.draft.set_row(key, Some(RowValue::Shared(&item))));
        self.set(&(), &(position + 1));
        position
    }

    pub(super) fn remove(&mut self, key: &(impl KeyRef + ?Sized)) {
        self.with_key(key, |row_key| self.draft.set_row(row_key, None));
    }

    pub(super) fn range<K: Key, V: Serialize + DeserializeOwned>(
        &self,
        keys: impl RangeBounds<K>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> {
        let row_key = |key| self.lasting_key(key);
        let rows = self.scan(keys.start_bound().map(row_key), keys.end_bound().map(row_key));
        rows.map(|(row_key, json)| {
            let key = self.decode_key(&row_key, K::decode).unwrap_or_else(|why| panic!("{why}"));
            (key, self.decode(row_key.len(), &json))
        })
    }

    /// An open end is that of the field.
    pub(super) fn scan(&self, mut start: Bound<Bytes>, mut end: Bound<Bytes>) -> Scan {
        if start == Bound::Unbounded {
            start = Bound::Included(self.lasting_key(&()));
        }
        if end == Bound::Unbounded {
            end = Bound::Excluded([self.name.as_bytes(), &[1]].concat().into());
        }
        Scan::new(Rc::clone(&self.draft), start, end)
    }

    pub(super) fn decode_key<K>(
        &self,
        row_key: &[u8],
        decode: impl FnOnce(&mut &[u8]) -> Option<K>,
    ) -> Result<K, String> {
        let mut rest = &row_key[self.name.len() + 1..];
        let key = decode(&mut rest).filter(|_| rest.is_empty());
        key.ok_or_else(|| format!("`{}` has a key of another type", self.name))
    }

    fn write_key(&self, key: &(impl KeyRef + ?Sized), out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(self.name.as_bytes());
        out.push(0);
        key.encode(out);
        limits::enforce(out.len() - start, limits::KEY_BYTES, "a key may take");
    }

    #[inline]
    pub(super) fn with_key<T>(
        &self,
        key: &(impl KeyRef + ?Sized),
        work: impl FnOnce(&[u8]) -> T,
    ) -> T {
        with_scratch(|row_key| {
            self.write_key(key, row_key);
            work(row_key)
        })
    }

    pub(super) fn lasting_key(&self, key: &(impl KeyRef + ?Sized)) -> Bytes {
        lasting(|row_key| self.write_key(key, row_key))
    }

    pub(super) fn encode<V: Serialize + DeserializeOwned>(&self, value: &V) -> Bytes {
        lasting(|json| self.write_value(value, json))
    }

    /// `json` must be empty.
    fn write_value<V: Serialize + DeserializeOwned>(&self, value: &V, json: &mut Vec<u8>) {
        let checked = value::encode(value, json).and_then(|read_back| {
            read_back.map_or(Ok(()), |it| self.views.check_read_back(self.name, (value, json), &it))
        });
        if let Err(why) = checked {
            panic!("`{}` was given a value that could not be read back: {why}", self.name);
        }
    }

    pub(super) fn decode<V: Serialize + DeserializeOwned>(
        &self,
        key_bytes: usize,
        json: &[u8],
    ) -> V {
        let parse = |json: &[u8]| value::decode(json, self.views.shape());
        self.decode_by(key_bytes, json, !value::is_plain::<V>(), parse)
            .unwrap_or_else(|why| panic!("{why}"))
    }

    pub(super) fn decode_by<V, E: Display>(
        &self,
        key_bytes: usize,
        json: &[u8],
        may_have_members: bool,
        parse: impl FnOnce(&[u8]) -> Result<V, E>,
    ) -> Result<V, String> {
        self.draft.count_read(key_bytes + json.len());
        let rest = self.draft.guard.without_retired(self.views, json);
        let json = rest.as_ref().map_or(json, String::as_bytes);
        if may_have_members && self.is_watched() {
            self.draft.guard.inspect(self.name, self.views, json);
        }
        if may_have_members {
            self.draft.guard.note_untyped(self.views, json);
        }
        self.draft.guard.stop_if_misread(self.name, self.views, json);
        parse(json).map_err(|error| {
            self.draft.guard.stop_if_named(json);
            format!("`{}` holds a value of another type, and needs a migration: {error}", self.name)
        })
    }

    fn is_watched(&self) -> bool {
        self.draft.guard.watches(self.name, self.views)
    }
}
