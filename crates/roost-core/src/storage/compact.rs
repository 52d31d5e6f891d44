//! Keys and values that lie in a layer's own nodes if they are short, as most are.
//!
//! A follower's layers are cold in the processor's cache. Following a pointer for each comparison,
//! and for each value that is replaced, was most of the cost of applying an entry.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Deref;

use bytes::Bytes;

/// All that fits beside the tag and the length, at no more size than `Shared` needs.
const INLINE_BYTES: usize = 38;

#[derive(Clone)]
pub(super) enum Compact {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Bytes),
}

impl Compact {
    /// `part` lies within `whole`, which it keeps in memory if it is long.
    pub fn slice(whole: &Bytes, part: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        match inline.get_mut(..part.len()) {
            Some(room) => room.copy_from_slice(part),
            None => return Self::Shared(whole.slice_ref(part)),
        }
        Self::Inline(part.len() as u8, inline)
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Inline(..) => Bytes::copy_from_slice(self),
            Self::Shared(bytes) => bytes.clone(),
        }
    }
}

impl From<&Bytes> for Compact {
    fn from(bytes: &Bytes) -> Self {
        Self::slice(bytes, bytes)
    }
}

impl Deref for Compact {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Compact {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Ord for Compact {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl PartialOrd for Compact {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Compact {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Compact {}
