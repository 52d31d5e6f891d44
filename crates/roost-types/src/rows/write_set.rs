//! Changes to rows, as a log entry carries them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::edit::{self, Edit, Edits};
use super::{Patch, Space};
use crate::codec::DecodeError;

/// The changes of one log entry. Cheap to clone and to encode.
///
/// It is kept encoded: for each space its name, the number of its edits, and those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct WriteSet(Bytes);

impl WriteSet {
    pub fn of<'a>(patches: impl IntoIterator<Item = (&'a Space, &'a Patch)>) -> Self {
        let mut writes = WriteSetBuilder::default();
        for (space, patch) in patches {
            writes.add(space, &Vec::from_iter(patch.edits().map(|edit| edit.map(|it| &it[..]))));
        }
        writes.finish()
    }

    /// In bytes.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What it changes in one space.
    pub fn patch_of(&self, space: &Space) -> Option<Patch> {
        let (_, edits) = self.spaces().find(|(name, _)| **name == *space.0)?;
        let rows =
            edits.rows().map(|(key, value)| (self.share(key), value.map(|it| self.share(it))));
        let cleared = edits.cleared().map(|prefix| self.share(prefix)).collect();
        Some(Patch { cleared, rows: rows.collect() })
    }

    /// The name and the edits of each space.
    pub fn spaces(&self) -> impl Iterator<Item = (&[u8], Edits<'_>)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_space(&mut rest))
    }

    /// Shares the bytes of a name, key or value that [`Self::spaces`] gave.
    pub fn share(&self, part: &[u8]) -> Bytes {
        self.0.slice_ref(part)
    }
}

/// The most that the encoding adds to an edit with a short key and value.
const USUAL_FRAMING_BYTES: usize = 4;

pub struct WriteSetBuilder(Vec<u8>);

impl Default for WriteSetBuilder {
    fn default() -> Self {
        Self(Vec::with_capacity(256))
    }
}

impl WriteSetBuilder {
    /// The edits must be in the order of [`Edits`].
    pub fn add(&mut self, space: &Space, edits: &[Edit<&[u8]>]) {
        edit::put_slice(&mut self.0, &space.0);
        edit::put_number(&mut self.0, edits.len());
        self.0.reserve(edits.iter().map(|edit| edit.size() + USUAL_FRAMING_BYTES).sum());
        edits.iter().for_each(|edit| edit.put(&mut self.0));
    }

    pub fn finish(self) -> WriteSet {
        WriteSet(self.0.into())
    }
}

fn take_space<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], Edits<'a>)> {
    let (space, count) = (edit::take_slice(bytes)?, edit::take_number(bytes)?);
    Some((space, Edits::take(bytes, count)?))
}

impl TryFrom<Bytes> for WriteSet {
    type Error = DecodeError;

    fn try_from(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            take_space(&mut rest)
                .filter(|(space, edits)| !space.contains(&0) && edits.are_in_order())
                .ok_or(DecodeError::DeserializeBadEncoding)?;
        }
        Ok(Self(bytes))
    }
}
