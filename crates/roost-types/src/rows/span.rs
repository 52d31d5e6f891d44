//! Half-open ranges of keys, which are simpler to cut and compare than pairs of bounds.

use std::ops::Bound;

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange};
use smallvec::SmallVec;

/// A key that is put together for one read. Most need no allocation.
pub type ShortKey = SmallVec<[u8; SHORT_KEY_BYTES]>;

const SHORT_KEY_BYTES: usize = 128;

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub start: Bytes,
    /// `None` is past every key.
    pub end: Option<Bytes>,
}

impl Span {
    pub fn of((start, end): KeyRange<'_>) -> Self {
        let start = match start {
            Bound::Included(key) => Bytes::copy_from_slice(key),
            Bound::Excluded(key) => successor(key),
            Bound::Unbounded => Bytes::new(),
        };
        let end = match end {
            Bound::Included(key) => Some(successor(key)),
            Bound::Excluded(key) => Some(Bytes::copy_from_slice(key)),
            Bound::Unbounded => None,
        };
        Self { start, end }
    }

    /// Every key that begins with `prefix`.
    pub fn of_prefix(prefix: &Bytes) -> Self {
        Self { start: prefix.clone(), end: end_of(prefix).map(Bytes::from) }
    }

    /// The same keys with `prefix` before each.
    pub fn under(&self, prefix: &[u8]) -> Self {
        let join = |key: &[u8]| Bytes::from([prefix, key].concat());
        let end = self.end.as_deref().map(join).or_else(|| end_of(prefix).map(Bytes::from));
        Self { start: join(&self.start), end }
    }

    /// An empty span gives bounds that are equal, never crossed.
    pub fn bounds(&self) -> KeyRange<'_> {
        let end = self.end.as_ref().map(|end| &end.max(&self.start)[..]);
        (Bound::Included(&self.start), end.map_or(Bound::Unbounded, Bound::Excluded))
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    /// The part before `key`.
    pub fn below(&self, key: &Bytes) -> Self {
        let end = if self.ends_after(key) { Some(key.clone()) } else { self.end.clone() };
        Self { start: self.start.clone(), end }
    }

    /// The part after `key`.
    pub fn above(&self, key: &[u8]) -> Self {
        Self { start: successor(key).max(self.start.clone()), end: self.end.clone() }
    }

    /// The part that a scan has left once it has passed `key`.
    pub fn past(&self, key: &Bytes, direction: Direction) -> Self {
        match direction {
            Direction::Ascending => self.above(key),
            Direction::Descending => self.below(key),
        }
    }

    /// The part that a scan goes through before it comes to `key`.
    pub fn short_of(&self, key: &Bytes, direction: Direction) -> Self {
        match direction {
            Direction::Ascending => self.below(key),
            Direction::Descending => self.above(key),
        }
    }

    /// The keys of both, unless some lie between them.
    pub fn joined(&self, other: &Self) -> Option<Self> {
        let (first, second) = if self.start <= other.start { (self, other) } else { (other, self) };
        let touch = first.end.as_ref().is_none_or(|end| *end >= second.start);
        let end = || Some(first.end.as_ref()?.max(second.end.as_ref()?).clone());
        touch.then(|| Self { start: first.start.clone(), end: end() })
    }

    /// The parts on either side of `hole`, in order and without empty ones.
    pub fn without(&self, hole: &Self) -> impl DoubleEndedIterator<Item = Self> + use<> {
        let after = (hole.end.as_ref())
            .map(|end| Self { start: end.max(&self.start).clone(), end: self.end.clone() });
        [Some(self.below(&hole.start)), after].into_iter().flatten().filter(|part| !part.is_empty())
    }
}

/// The least key above all that start with `prefix`, if there is one.
pub fn end_of(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

/// The first key after `key`.
pub fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// Lends `prefix` followed by `key`, which spares the copies that returning it would take.
#[inline]
pub fn with_joined<T>(prefix: &[u8], key: &[u8], read: impl FnOnce(&[u8]) -> T) -> T {
    let (mut short, long) = ([0; SHORT_KEY_BYTES], &mut Vec::new());
    let length = prefix.len() + key.len();
    let joined = short.get_mut(..length).unwrap_or_else(|| {
        long.resize(length, 0);
        long
    });
    joined[..prefix.len()].copy_from_slice(prefix);
    joined[prefix.len()..].copy_from_slice(key);
    read(joined)
}

#[inline]
pub fn join(parts: &[&[u8]]) -> ShortKey {
    // Extending a `SmallVec` part by part takes four times the instructions.
    let (mut bytes, mut length) = ([0; SHORT_KEY_BYTES], 0);
    for part in parts {
        match bytes.get_mut(length..length + part.len()) {
            Some(room) => room.copy_from_slice(part),
            None => return parts.concat().into(),
        }
        length += part.len();
    }
    ShortKey::from_buf_and_len(bytes, length)
}
