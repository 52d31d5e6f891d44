//! The keys of a tree's rows, which can nearly always be compared without following a pointer.
//!
//! An idempotency key's row is too long for a [`Compact`](super::compact::Compact). Each step of a
//! search among those would wait for memory, so even a long key keeps its first bytes in the node.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Deref;

use bytes::Bytes;

/// Enough to reach past a collection's name, or a server's.
const HEAD_BYTES: usize = 22;
/// All that fits at no more size than `Shared` needs.
const INLINE_BYTES: usize = HEAD_BYTES + size_of::<Bytes>();

#[derive(Clone)]
pub(super) enum RowKey {
    /// Padded with zeros.
    Inline([u8; INLINE_BYTES], u8),
    /// The first bytes, and then all of them.
    Shared([u8; HEAD_BYTES], Bytes),
}

impl RowKey {
    /// `share` is asked for the same bytes if they are too long to lie inline.
    pub fn new(bytes: &[u8], share: impl FnOnce() -> Bytes) -> Self {
        let mut inline = [0; INLINE_BYTES];
        match inline.get_mut(..bytes.len()) {
            Some(start) => {
                start.copy_from_slice(bytes);
                Self::Inline(inline, bytes.len() as u8)
            }
            None => Self::Shared(*bytes.first_chunk().expect("it is longer than that"), share()),
        }
    }

    /// The last word overlaps the one before.
    #[inline]
    fn head(&self) -> (u64, u64, u64) {
        let head: &[u8] = match self {
            Self::Inline(bytes, _) => &bytes[..HEAD_BYTES],
            Self::Shared(head, _) => head,
        };
        let word = |at: usize| u64::from_be_bytes(*head[at..].first_chunk().expect("it is within"));
        (word(0), word(8), word(HEAD_BYTES - 8))
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Inline(..) => Bytes::copy_from_slice(self),
            Self::Shared(_, bytes) => bytes.clone(),
        }
    }
}

impl From<&Bytes> for RowKey {
    fn from(bytes: &Bytes) -> Self {
        Self::new(bytes, || bytes.clone())
    }
}

impl Deref for RowKey {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(bytes, length) => &bytes[..usize::from(*length)],
            Self::Shared(_, bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for RowKey {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Ord for RowKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.head().cmp(&other.head()).then_with(|| (**self).cmp(other))
    }
}

impl PartialOrd for RowKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RowKey {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for RowKey {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_that_of_the_bytes_whatever_their_lengths_and_zeros() {
        let key = |length: usize, marked: usize| {
            Bytes::from_iter((0..length).map(|position| u8::from(position == marked)))
        };
        let lengths = 0..INLINE_BYTES + 3;
        let keys: Vec<_> =
            lengths.flat_map(|n| (0..=n).map(move |marked| key(n, marked))).collect();
        for (a, b) in keys.iter().flat_map(|a| keys.iter().map(move |b| (a, b))) {
            assert_eq!(RowKey::from(a).cmp(&RowKey::from(b)), a.cmp(b), "{a:?} and {b:?}");
        }
    }
}
