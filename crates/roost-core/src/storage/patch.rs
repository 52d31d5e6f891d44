//! Changes to rows: as callers build them, and as a log entry carries them.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::compact::Compact;
use super::span::Span;
use crate::codec::{self, DecodeError};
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

    pub(super) fn wipe(&mut self, prefix: Bytes) {
        remove_prefix(&mut self.rows, &prefix);
        if !self.cleared.contains(&prefix) {
            self.cleared.push(prefix);
        }
    }

    pub(super) fn edits(&self) -> impl Iterator<Item = Edit<&Bytes>> {
        let rows = self.rows.iter().map(|(key, value)| Edit::Set(key, value.as_ref()));
        self.cleared.iter().map(Edit::Clear).chain(rows)
    }
}

pub(super) fn remove_prefix<K: Borrow<[u8]> + Ord + Clone, V>(
    rows: &mut BTreeMap<K, V>,
    prefix: &Bytes,
) {
    let span = Span::of_prefix(prefix);
    let doomed: Vec<_> = rows.range::<[u8], _>(span.bounds()).map(|(key, _)| key.clone()).collect();
    for key in doomed {
        rows.remove::<K>(&key);
    }
}

/// One step of a patch, over owned or borrowed bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Edit<B> {
    Clear(B),
    Set(B, Option<B>),
}

impl<B> Edit<B> {
    pub fn map<C>(self, convert: impl Fn(B) -> C) -> Edit<C> {
        match self {
            Self::Clear(prefix) => Edit::Clear(convert(prefix)),
            Self::Set(key, value) => Edit::Set(convert(key), value.map(convert)),
        }
    }
}

/// Encodes as bytes, where a bare slice would go one element at a time.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// The changes of one log entry. Cheap to clone and to encode.
///
/// It is kept encoded: for each space its name, the number of its edits, and those. A follower
/// applies it without allocating for a key or a value, since rows can be slices of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct WriteSet(Bytes);

impl WriteSet {
    pub fn of<'a>(patches: impl IntoIterator<Item = (&'a Space, &'a Patch)>) -> Self {
        let edits = |patch: &'a Patch| patch.edits().map(|edit| edit.map(|part| &**part));
        Self::of_edits(patches.into_iter().map(|(space, patch)| (space, edits(patch))))
    }

    pub(super) fn of_edits<'a>(
        spaces: impl Iterator<Item = (&'a Space, impl Iterator<Item = Edit<&'a [u8]>>)>,
    ) -> Self {
        let (mut buffer, mut edits) = (Vec::with_capacity(256), Vec::new());
        for (space, changes) in spaces {
            let changes = changes.map(|edit| edit.map(Raw));
            edits.clear();
            edits.extend(changes);
            codec::encode_into(&(space, &edits), &mut buffer);
        }
        Self(buffer.into())
    }

    /// In bytes.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Shares the bytes of a name, key or value that [`Self::for_each_space`] gave.
    pub(super) fn share(&self, part: &[u8]) -> Bytes {
        self.0.slice_ref(part)
    }

    pub(super) fn compact(&self, part: &[u8]) -> Compact {
        Compact::slice(&self.0, part)
    }

    pub(super) fn for_each_space<'a>(&'a self, visit: impl FnMut(&'a [u8], &[Edit<&'a [u8]>])) {
        self.parse(visit).expect("checked on construction");
    }

    fn parse<'a>(
        &'a self,
        mut visit: impl FnMut(&'a [u8], &[Edit<&'a [u8]>]),
    ) -> Result<(), DecodeError> {
        let mut rest = &self.0[..];
        let mut edits = Vec::new();
        while !rest.is_empty() {
            let (space, count): (&[u8], usize);
            ((space, count), rest) = postcard::take_from_bytes(rest)?;
            if space.contains(&0) {
                return Err(DecodeError::DeserializeBadEncoding);
            }
            edits.clear();
            for _ in 0..count {
                let edit;
                (edit, rest) = postcard::take_from_bytes(rest)?;
                edits.push(edit);
            }
            visit(space, &edits);
        }
        Ok(())
    }
}

impl TryFrom<Bytes> for WriteSet {
    type Error = DecodeError;

    fn try_from(bytes: Bytes) -> Result<Self, DecodeError> {
        let writes = Self(bytes);
        writes.parse(|_, _| {})?;
        Ok(writes)
    }
}
