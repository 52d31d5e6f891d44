//! Changes to rows, as a log entry carries them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::edit::{self, Edit, Edits, Raw};
use super::{Patch, Space};
use crate::codec::{self, DecodeError};

/// The changes of one log entry. Cheap to clone and to encode.
///
/// It is kept encoded: for each space its name, the number of its edits, and those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct WriteSet(Bytes);

impl WriteSet {
    pub fn of<'a>(patches: impl IntoIterator<Item = (&'a Space, &'a Patch)>) -> Self {
        let edits = |patch: &'a Patch| patch.edits().map(|edit| edit.map(|part| &**part));
        Self::of_edits(patches.into_iter().map(|(space, patch)| (space, edits(patch))))
    }

    pub fn of_edits<'a>(
        spaces: impl Iterator<Item = (&'a Space, impl Iterator<Item = Edit<&'a [u8]>>)>,
    ) -> Self {
        let (mut buffer, mut edits) = (Vec::with_capacity(256), Vec::new());
        for (space, changes) in spaces {
            edits.clear();
            edits.extend(changes.map(|edit| edit.map(Raw)));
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
