//! Changes to rows, as callers build them.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::span::Span;
use crate::ids::ObjectKey;

/// The name of a group of rows, such as an object's. It never holds a zero byte.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Space(pub Bytes);

impl From<&ObjectKey> for Space {
    fn from(key: &ObjectKey) -> Self {
        Self(key.as_bytes().clone())
    }
}

impl Borrow<[u8]> for Space {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// Changes to one space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// Rows with any of these prefixes go first. The empty prefix clears the space.
    pub cleared: Vec<Bytes>,
    /// `None` removes the row.
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
}

impl Patch {
    #[must_use]
    pub fn put(mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        self.rows.insert(key.into(), Some(value.into()));
        self
    }

    #[must_use]
    pub fn remove(mut self, key: impl Into<Bytes>) -> Self {
        self.rows.insert(key.into(), None);
        self
    }

    /// Also drops the rows with this prefix that the patch has so far.
    #[must_use]
    pub fn clear(mut self, prefix: impl Into<Bytes>) -> Self {
        self.wipe(prefix.into());
        self
    }

    /// The bytes of its keys and values.
    pub fn size(&self) -> usize {
        let row = |(key, value): (&Bytes, &Option<Bytes>)| {
            key.len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.rows.iter().map(row).chain(self.cleared.iter().map(Bytes::len)).sum()
    }

    pub fn wipe(&mut self, prefix: Bytes) {
        remove_prefix(&mut self.rows, &prefix);
        if !self.cleared.contains(&prefix) {
            self.cleared.push(prefix);
        }
    }

    pub fn edits(&self) -> impl Iterator<Item = Edit<&Bytes>> {
        let rows = self.rows.iter().map(|(key, value)| Edit::Set(key, value.as_ref()));
        self.cleared.iter().map(Edit::Clear).chain(rows)
    }
}

pub fn remove_prefix<K: Borrow<[u8]> + Ord + Clone, V>(rows: &mut BTreeMap<K, V>, prefix: &Bytes) {
    let span = Span::of_prefix(prefix);
    let doomed: Vec<_> = rows.range::<[u8], _>(span.bounds()).map(|(key, _)| key.clone()).collect();
    for key in doomed {
        rows.remove::<K>(&key);
    }
}
