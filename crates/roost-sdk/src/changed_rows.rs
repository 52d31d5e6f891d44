//! The rows that a turn has written or removed, in the order of their keys.
//!
//! Most turns change a few short rows. Those share one buffer, where a map would take an allocation for
//! each key and each value. `journal/call-groups.md` has what that gains.

use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::ops::{Deref, RangeBounds};

use bytes::Bytes;

use crate::runtime::{Direction, KeyRange};

/// Each search reads them all.
const MAX_PACKED_BYTES: usize = 512;
const USUAL_PACKED_BYTES: usize = 128;
/// In place of a value's length. A key or a value is packed only if it is shorter.
const REMOVED: u8 = u8::MAX;
const LENGTH_BYTES: usize = 2;

/// One of its two parts is always empty.
#[derive(Default)]
pub struct ChangedRows {
    /// For each row: the lengths of its key and its value, and then those.
    packed: Vec<u8>,
    map: BTreeMap<Bytes, Option<Bytes>>,
}

#[derive(Clone, Copy)]
pub enum ChangedValue<'a> {
    Packed(&'a [u8]),
    /// It may be long, so whoever keeps it should clone it and not copy it.
    Shared(&'a Bytes),
}

impl Deref for ChangedValue<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match *self {
            Self::Packed(value) => value,
            Self::Shared(value) => value,
        }
    }
}

impl ChangedRows {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty() && self.map.is_empty()
    }

    /// `None` removes the row.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<ChangedValue<'_>>)> {
        let packed = self.packed().map(|(key, value)| (key, value.map(ChangedValue::Packed)));
        let mapped = self.map.iter();
        packed.chain(mapped.map(|(key, it)| (&key[..], it.as_ref().map(ChangedValue::Shared))))
    }

    /// `None` if the row has not changed.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        match self.packed().find(|(own, _)| *own == key) {
            Some((_, value)) => Some(value.map(Bytes::copy_from_slice)),
            None => self.map.get(key).cloned(),
        }
    }

    pub(crate) fn first(&self, range: KeyRange, from: Direction) -> Option<(Bytes, Option<Bytes>)> {
        let mut packed = self.packed().filter(|it| RangeBounds::<[u8]>::contains(&range, it.0));
        let mut mapped = self.map.range::<[u8], _>(range);
        let (packed, mapped) = match from {
            Direction::Ascending => (packed.next(), mapped.next()),
            Direction::Descending => (packed.last(), mapped.next_back()),
        };
        packed.map(copy_row).or_else(|| mapped.map(|(key, value)| (key.clone(), value.clone())))
    }

    /// Returns the size of the value that it replaces, if the row had changed already.
    pub(crate) fn set(&mut self, key: &[u8], value: Option<ChangedValue<'_>>) -> Option<usize> {
        let value_bytes = value.map_or(0, |value| value.len());
        let fits = key.len().max(value_bytes) < REMOVED.into()
            && self.packed.len() + LENGTH_BYTES + key.len() + value_bytes <= MAX_PACKED_BYTES;
        if fits && self.map.is_empty() {
            return self.pack(key, value.as_deref());
        }
        if !self.packed.is_empty() {
            *self = Self { map: self.packed().map(copy_row).collect(), packed: Vec::new() };
        }
        let value = value.map(|value| match value {
            ChangedValue::Packed(value) => Bytes::copy_from_slice(value),
            ChangedValue::Shared(value) => value.clone(),
        });
        let replaced = self.map.insert(Bytes::copy_from_slice(key), value)?;
        Some(replaced.map_or(0, |value| value.len()))
    }

    fn pack(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<usize> {
        let (mut start, mut replaced) = (0, None);
        for (own, value) in self.packed() {
            let value_bytes = value.map_or(0, <[u8]>::len);
            if own >= key {
                replaced = (own == key).then_some(value_bytes);
                break;
            }
            start += LENGTH_BYTES + own.len() + value_bytes;
        }
        let packed = &mut self.packed;
        if packed.capacity() == 0 {
            *packed = Vec::with_capacity(USUAL_PACKED_BYTES);
        }
        let lengths = [key.len() as u8, value.map_or(REMOVED, |value| value.len() as u8)];
        let (value, value_at) = (value.unwrap_or_default(), start + LENGTH_BYTES + key.len());
        let rest = replaced.map_or(start, |bytes| value_at + bytes)..packed.len();
        let (end, length) = (value_at + value.len(), value_at + value.len() + rest.len());
        packed.resize(length.max(rest.end), 0);
        packed.copy_within(rest, end);
        packed.truncate(length);
        packed[start..][..LENGTH_BYTES].copy_from_slice(&lengths);
        packed[start + LENGTH_BYTES..value_at].copy_from_slice(key);
        packed[value_at..end].copy_from_slice(value);
        replaced
    }

    #[inline]
    fn packed(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut rest = &self.packed[..];
        std::iter::from_fn(move || {
            let (key_bytes, value_bytes) = (*rest.split_off_first()?, *rest.split_off_first()?);
            let key = rest.split_off(..usize::from(key_bytes))?;
            match value_bytes {
                REMOVED => Some((key, None)),
                _ => Some((key, Some(rest.split_off(..usize::from(value_bytes))?))),
            }
        })
    }
}

fn copy_row((key, value): (&[u8], Option<&[u8]>)) -> (Bytes, Option<Bytes>) {
    (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice))
}

impl IntoIterator for ChangedRows {
    type Item = (Bytes, Option<Bytes>);
    type IntoIter = btree_map::IntoIter<Bytes, Option<Bytes>>;

    fn into_iter(self) -> Self::IntoIter {
        if self.map.is_empty() { self.packed().map(copy_row).collect() } else { self.map }
            .into_iter()
    }
}

impl PartialEq for ChangedValue<'_> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl PartialEq for ChangedRows {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for ChangedRows {}

impl fmt::Debug for ChangedRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.iter().map(|(key, value)| copy_row((key, value.as_deref())));
        f.debug_map().entries(rows).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_whether_its_rows_are_packed_or_not() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let (mut rows, mut model) = (ChangedRows::default(), BTreeMap::new());
            for _ in 0..random.usize(..40) {
                let mut text = |lengths: &[usize]| {
                    Bytes::from(vec![random.u8(..4); lengths[random.usize(..lengths.len())]])
                };
                let (key, sought) = (text(&[0, 1, 2, 9]), text(&[0, 1, 2]));
                let value = text(&[[0, 1, 7, 30].repeat(10), vec![254, 255]].concat());
                let value = (random.u8(..4) > 0).then_some(value);
                let replaced = rows.set(&key, value.as_deref().map(ChangedValue::Packed));
                let size = |value: Option<Bytes>| value.map_or(0, |it| it.len());
                assert_eq!(replaced, model.insert(key, value).map(size));
                assert_eq!(rows.get(&sought), model.get(&sought).cloned());

                let range = (Bound::Excluded(&sought[..]), Bound::Included(&[3, 3, 3][..]));
                let within = model.range::<[u8], _>(range).map(|(k, v)| (k.clone(), v.clone()));
                assert_eq!(rows.first(range, Direction::Ascending), within.clone().next());
                assert_eq!(rows.first(range, Direction::Descending), within.clone().next_back());
            }
            assert!(rows.iter().map(|(k, v)| copy_row((k, v.as_deref()))).eq(model.clone()));
            assert!(rows.into_iter().eq(model));
        }
    }
}
