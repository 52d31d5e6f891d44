//! The rows that a turn has set or removed.
//!
//! Most turns write a few short rows. Those lie in one buffer, where a map would take an allocation
//! for each key and each value.

use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::ops::{Deref, RangeBounds};

use bytes::Bytes;

use crate::runtime::{Direction, KeyRange};

/// Each read of the turn searches all of them. A run holds a buffer for each of its calls, and a thread of
/// jemalloc keeps 128 spare ones of this size, but only 20 of 512 bytes.
const MAX_FEW_BYTES: usize = 448;
const LENGTH_BYTES: usize = size_of::<u16>();
/// In place of a value's length.
const REMOVED: u16 = u16::MAX;

/// Each key once. A value of `None` removes its row.
pub struct RowChanges(Layout);

enum Layout {
    /// For each row, in no order: the lengths of its key and its value, and then those.
    Few(Vec<u8>),
    Many(BTreeMap<Bytes, Option<Bytes>>),
}

/// Whoever keeps it copies one that is lent, and need not copy one that is shared.
#[derive(Clone, Copy)]
pub enum RowValue<'a> {
    Lent(&'a [u8]),
    Shared(&'a Bytes),
}

impl RowValue<'_> {
    #[inline]
    pub fn to_bytes(self) -> Bytes {
        match self {
            Self::Lent(value) => Bytes::copy_from_slice(value),
            Self::Shared(value) => value.clone(),
        }
    }
}

impl Deref for RowValue<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Lent(value) => value,
            Self::Shared(value) => value,
        }
    }
}

impl RowChanges {
    #[inline]
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Layout::Few(rows) => rows.is_empty(),
            Layout::Many(rows) => rows.is_empty(),
        }
    }

    /// Whether any row has a value.
    #[inline]
    pub fn sets_any(&self) -> bool {
        self.iter().any(|(_, value)| value.is_some())
    }

    /// `None` if the row is unchanged.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<Option<RowValue<'_>>> {
        match &self.0 {
            Layout::Few(rows) => Some(FewRows(rows).find(|(own, _)| *own == key)?.1),
            Layout::Many(rows) => Some(rows.get(key)?.as_ref().map(RowValue::Shared)),
        }
    }

    /// Returns the length of the value that it replaces, if the row had been changed already.
    pub fn set(&mut self, key: &[u8], value: Option<RowValue<'_>>) -> Option<usize> {
        let value_bytes = value.as_deref().unwrap_or_default();
        if let Layout::Few(rows) = &mut self.0 {
            if rows.len() + 2 * LENGTH_BYTES + key.len() + value_bytes.len() <= MAX_FEW_BYTES {
                let replaced = remove(rows, key);
                rows.reserve_exact(MAX_FEW_BYTES - rows.len());
                rows.extend_from_slice(&(key.len() as u16).to_le_bytes());
                rows.extend_from_slice(&value.map_or(REMOVED, |it| it.len() as u16).to_le_bytes());
                rows.extend_from_slice(key);
                rows.extend_from_slice(value_bytes);
                return replaced;
            }
            self.0 = Layout::Many(self.to_map());
        }
        let Layout::Many(rows) = &mut self.0 else { unreachable!("it has just been made so") };
        let replaced = rows.insert(Bytes::copy_from_slice(key), value.map(RowValue::to_bytes))?;
        Some(replaced.map_or(0, |value| value.len()))
    }

    /// The first row of the range, which must not be backward.
    pub fn first_in(
        &self,
        range: KeyRange<'_>,
        direction: Direction,
    ) -> Option<(Bytes, Option<Bytes>)> {
        match &self.0 {
            Layout::Few(rows) => {
                let within =
                    FewRows(rows).filter(|(key, _)| RangeBounds::<[u8]>::contains(&range, *key));
                let first = match direction {
                    Direction::Ascending => within.min_by_key(|&(key, _)| key),
                    Direction::Descending => within.max_by_key(|&(key, _)| key),
                };
                first.map(owned)
            }
            Layout::Many(rows) => {
                let mut within = rows.range::<[u8], _>(range);
                let first = match direction {
                    Direction::Ascending => within.next(),
                    Direction::Descending => within.next_back(),
                };
                first.map(|(key, value)| (key.clone(), value.clone()))
            }
        }
    }

    /// In no order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<RowValue<'_>>)> {
        let (few, many) = match &self.0 {
            Layout::Few(rows) => (&rows[..], None),
            Layout::Many(rows) => (&[][..], Some(rows)),
        };
        let many = many.into_iter().flatten();
        FewRows(few)
            .chain(many.map(|(key, value)| (&key[..], value.as_ref().map(RowValue::Shared))))
    }

    fn to_map(&self) -> BTreeMap<Bytes, Option<Bytes>> {
        self.iter().map(owned).collect()
    }
}

fn owned((key, value): (&[u8], Option<RowValue<'_>>)) -> (Bytes, Option<Bytes>) {
    (Bytes::copy_from_slice(key), value.map(RowValue::to_bytes))
}

/// Returns the length of the row's value, if there was such a row.
fn remove(rows: &mut Vec<u8>, key: &[u8]) -> Option<usize> {
    let mut rest = FewRows(rows);
    let (_, value) = rest.find(|(own, _)| *own == key)?;
    let (value_bytes, end) = (value.map_or(0, |it| it.len()), rows.len() - rest.0.len());
    rows.drain(end - (2 * LENGTH_BYTES + key.len() + value_bytes)..end);
    Some(value_bytes)
}

struct FewRows<'a>(&'a [u8]);

impl<'a> Iterator for FewRows<'a> {
    type Item = (&'a [u8], Option<RowValue<'a>>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (&key_bytes, rest) = self.0.split_first_chunk()?;
        let (&value_bytes, rest) = rest.split_first_chunk()?;
        let (key, rest) = rest.split_at(u16::from_le_bytes(key_bytes).into());
        let value_bytes = Some(u16::from_le_bytes(value_bytes)).filter(|&it| it != REMOVED);
        let (value, rest) = rest.split_at(value_bytes.unwrap_or(0).into());
        self.0 = rest;
        Some((key, value_bytes.map(|_| RowValue::Lent(value))))
    }
}

impl Default for RowChanges {
    #[inline]
    fn default() -> Self {
        Self(Layout::Few(Vec::new()))
    }
}

impl IntoIterator for RowChanges {
    type Item = (Bytes, Option<Bytes>);
    type IntoIter = btree_map::IntoIter<Bytes, Option<Bytes>>;

    /// In the order of their keys.
    fn into_iter(self) -> Self::IntoIter {
        self.to_map().into_iter()
    }
}

impl PartialEq for RowChanges {
    fn eq(&self, other: &Self) -> bool {
        self.to_map() == other.to_map()
    }
}

impl Eq for RowChanges {}

impl fmt::Debug for RowChanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_map().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Included, Unbounded};

    use super::*;

    #[test]
    fn it_behaves_as_a_map_whether_its_rows_are_few_or_many() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut ended_as_few = 0;
        for _ in 0..500 {
            let (mut changes, mut map) = (RowChanges::default(), BTreeMap::new());
            let longest = [4, 40, 600][random.usize(..3)];
            for _ in 0..random.usize(..40) {
                let mut key = || Bytes::from(vec![random.u8(..6); random.usize(..4)]);
                let (set, other, end) = (key(), key(), key());
                let value = Bytes::from(vec![random.u8(..); random.usize(..longest)]);
                let value = Some(value).filter(|_| random.u8(..4) > 0);
                let replaced = changes.set(&set, value.as_deref().map(RowValue::Lent));
                let old: Option<Option<Bytes>> = map.insert(set, value);
                assert_eq!(replaced, old.map(|it| it.unwrap_or_default().len()));
                let found = changes.get(&other).map(|value| value.map(RowValue::to_bytes));
                assert_eq!(found.as_ref(), map.get(&other));
                let end = if end > other { Included(&end[..]) } else { Unbounded };
                let range = (Excluded(&other[..]), end);
                let within = || map.range::<[u8], _>(range).map(|(k, v)| (k.clone(), v.clone()));
                assert_eq!(changes.first_in(range, Direction::Ascending), within().next());
                assert_eq!(changes.first_in(range, Direction::Descending), within().next_back());
            }
            ended_as_few += usize::from(matches!(changes.0, Layout::Few(_)));
            assert_eq!(changes.sets_any(), map.values().any(Option::is_some));
            assert_eq!(changes.iter().count(), map.len());
            assert!(changes.into_iter().eq(map));
        }
        assert!((100..400).contains(&ended_as_few));
    }
}
