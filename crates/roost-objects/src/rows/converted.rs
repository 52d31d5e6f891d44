//! The rows that a long migration has staged so far, laid over its object's own.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange, Rows};
use roost_storage::with_joined;

use super::header::{TenantRows, unprefixed, within};
use super::layout::STAGED_DATA;

/// In place of a staged row's value, which is otherwise JSON.
pub const REMOVED: Bytes = Bytes::new();

pub struct ConvertedRows<'a, R>(pub &'a TenantRows<R>);

impl<R: Rows> Rows for ConvertedRows<'_, R> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let staged = with_joined(STAGED_DATA, key, |row| self.0.0.get(row));
        staged.or_else(|| self.0.get(key)).filter(|value| *value != REMOVED)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let is_ascending = direction == Direction::Ascending;
        let (mut found, mut passed) = (Vec::new(), None::<Bytes>);
        while found.len() < limit {
            let range = match passed.as_deref().map(Bound::Excluded) {
                Some(start) if is_ascending => (start, range.1),
                Some(end) => (range.0, end),
                None => range,
            };
            let staged = within(STAGED_DATA, range, |it| self.0.0.scan(it, direction, limit));
            let layers = [self.0.scan(range, direction, limit), unprefixed(STAGED_DATA, staged)];
            // Nothing is known beyond the last row of a layer that may have more.
            let ends = layers.iter().filter_map(|rows| Some(rows.get(limit - 1)?.0.clone()));
            passed = if is_ascending { ends.min() } else { ends.max() };
            let mut merged = Vec::from_iter(BTreeMap::from_iter(layers.into_iter().flatten()));
            if !is_ascending {
                merged.reverse();
            }
            let known = merged.iter().position(|(key, _)| Some(key) == passed.as_ref());
            merged.truncate(known.map_or(usize::MAX, |last| last + 1));
            found.extend(merged.into_iter().filter(|(_, value)| *value != REMOVED));
            if passed.is_none() {
                break;
            }
        }
        found.truncate(limit);
        found
    }
}
