//! Names and keys that lie in a table's or a tree's own nodes if they are short, as most are.
//!
//! A follower's layers are cold in the processor's cache. Following a pointer for each comparison
//! was most of the cost of applying an entry.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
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
    /// `share` is asked for the same bytes if they are too long to lie inline.
    #[inline]
    pub fn new(bytes: &[u8], share: impl FnOnce() -> Bytes) -> Self {
        Self::inline(bytes).unwrap_or_else(|| Self::Shared(share()))
    }

    /// `None` if the bytes are too long.
    #[inline]
    pub fn inline(bytes: &[u8]) -> Option<Self> {
        let mut inline = [0; INLINE_BYTES];
        inline.get_mut(..bytes.len())?.copy_from_slice(bytes);
        Some(Self::Inline(bytes.len() as u8, inline))
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Inline(..) => Bytes::copy_from_slice(self),
            Self::Shared(bytes) => bytes.clone(),
        }
    }
}

impl Deref for Compact {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Compact {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl Hash for Compact {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl Ord for Compact {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        let (Self::Inline(own_length, own), Self::Inline(length, bytes)) = (self, other) else {
            return (**self).cmp(other);
        };
        // Inline bytes are padded with zeros, so whole words can be compared, with no call. The keys
        // of one collection share their first bytes. The last word overlaps the one before.
        for start in [0, 8, 16, 24, INLINE_BYTES - 8] {
            let word = |it: &[u8]| it[start..].first_chunk().copied().map(u64::from_be_bytes);
            if word(own) != word(bytes) {
                return word(own).cmp(&word(bytes));
            }
        }
        own_length.cmp(length)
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
            let [one, other] = [a, b].map(|key| Compact::new(key, || key.clone()));
            assert_eq!(one.cmp(&other), a.cmp(b), "{a:?} and {b:?}");
        }
    }
}
