//! A stored ordered map.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::RangeBounds;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Field, Key, KeyRef};
use crate::shape::describe::Stored;

pub fn table_layout(key: &str) -> String {
    format!("Table<{key}, _>")
}

/// An ordered map with one row for each entry.
pub struct Table<K, V>(Field, PhantomData<(K, V)>);

impl<K, V> From<Field> for Table<K, V> {
    fn from(field: Field) -> Self {
        Self(field, PhantomData)
    }
}

impl<K: Key, V> Stored for Table<K, V> {
    type Value = V;

    fn layout() -> String {
        table_layout(&K::layout())
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Table<K, V> {
    pub fn get<Q: KeyRef + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.0.get(key)
    }

    pub fn contains<Q: KeyRef + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.0.contains(key)
    }

    pub fn insert<Q: KeyRef + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        self.0.set(key, value);
    }

    /// Counts as a write even if the key is absent, since finding out would cost a read.
    pub fn remove<Q: KeyRef + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        self.0.remove(key);
    }

    /// The entries within `keys`, in order, read as they are asked for.
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (K, V)> {
        self.0.range(keys)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (K, V)> {
        self.range(..)
    }
}
