//! A layer that can take any number of edits, each at a cost that hardly grows with its size.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use roost_sdk::runtime::Direction;
use roost_types::ids::LogIndex;
use roost_types::rows::Span;
use roost_types::rows::edit::Edit;

use super::compact::Compact;
use super::cow_map::{CowMap, Cuttings, PREFETCHED_KEYS};
use super::cursor::{Cursor, overlay, uncleared};
use super::empty_spans::EmptySpans;
use super::key_filter::KeyFilter;

/// How many removed rows in a row are worth noting as an empty span. Where a scan begins it can
/// skip one for nothing, but midway it must seek again.
const REMOVED_AT_START: usize = 3;
const REMOVED_MIDWAY: usize = 64;

/// Each may hide a stored row with dozens of the store's marks after it.
const REMOVED_PER_STRIDE: usize = 256;

/// The value, and the entry that set it. `None` hides the row beneath.
type Row = (Option<Compact>, LogIndex);

/// Fewer cleared rows than this are freed at once.
const MANY_ROWS: usize = 256;

/// A tree of this many rows is as large as a filter, and no longer fits a core's own cache.
const FILTERED_FROM_ROWS: usize = 8192;

/// Cheap to clone, whatever its size.
#[derive(Clone, Default)]
pub(super) struct Tree {
    /// Prefixes that hide the rows beneath, each with the entry that cleared it.
    cleared: CowMap<Bytes, LogIndex>,
    rows: CowMap<Compact, Row>,
    /// Rows that were cleared. They are freed with the tree, which is not on the core's thread.
    garbage: Vec<Arc<Cuttings<Compact, Row>>>,
    empty_spans: EmptySpans,
    /// If there is one, it has every key of `rows`.
    filter: Option<KeyFilter>,
}

impl Tree {
    pub fn edit(&mut self, edit: Edit<Compact>, index: LogIndex) {
        match edit {
            Edit::Clear(prefix) => {
                let prefix = prefix.to_bytes();
                let span = Span::of_prefix(&prefix);
                self.cleared.remove_range(span.bounds());
                self.cleared.insert(prefix, index);
                let cleared = self.rows.remove_range(span.bounds());
                if cleared.entry_count() >= MANY_ROWS {
                    self.garbage.push(Arc::new(cleared));
                }
            }
            Edit::Set(key, value) => {
                if value.is_some() {
                    self.empty_spans.split(&key);
                }
                self.filter.iter().for_each(|filter| filter.add(&key));
                self.rows.insert(key, (value, index));
            }
        }
    }

    /// As [`Self::edit`] for each in turn, with fewer waits for memory.
    pub fn edit_all(&mut self, mut edits: impl Iterator<Item = Edit<Compact>>, index: LogIndex) {
        while self.len() >= FILTERED_FROM_ROWS {
            let mut batch = ArrayVec::<_, PREFETCHED_KEYS>::new();
            batch.extend(edits.by_ref().take(PREFETCHED_KEYS));
            if batch.is_empty() {
                return;
            }
            let keys = || batch.iter().map(|(Edit::Clear(key) | Edit::Set(key, _))| key);
            self.filter.iter().for_each(|filter| filter.prefetch(keys().map(|key| &**key)));
            self.rows.prefetch(keys());
            batch.drain(..).for_each(|edit| self.edit(edit, index));
        }
        edits.for_each(|edit| self.edit(edit, index));
    }

    /// Returns how many bytes of memory that took.
    pub fn filter_if_large(&mut self) -> usize {
        if self.filter.is_some() || self.len() < FILTERED_FROM_ROWS {
            return 0;
        }
        self.filter = Some(KeyFilter::of(self.rows.iter().map(|(key, _)| &**key)));
        KeyFilter::BYTES
    }

    /// Forgets the edits that are now beneath this layer too.
    pub fn retire(&mut self, applied: LogIndex) {
        self.garbage.clear();
        self.cleared.retain(|index| *index > applied);
        self.rows.retain(|(_, index)| *index > applied);
    }

    /// The edits of the last entry that changed this layer, each row once.
    pub fn edits_of(&self, last: LogIndex) -> impl Iterator<Item = Edit<&[u8]>> {
        let cleared = self.cleared.iter().filter(move |(_, index)| **index == last);
        let rows = self.rows.iter().filter(move |(_, (_, index))| *index == last);
        let rows = rows.map(|(key, (value, _))| Edit::Set(&**key, value.as_deref()));
        cleared.map(|(prefix, _)| Edit::Clear(&**prefix)).chain(rows)
    }

    /// `None` if the answer lies beneath.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        // Inline keys compare faster with each other than with a slice.
        let search =
            || Compact::inline(key).map_or_else(|| self.rows.get(key), |key| self.rows.get(&key));
        match self.filter.as_ref().is_none_or(|it| it.may_contain(key)).then(search).flatten() {
            Some((value, _)) => Some(value.as_ref().map(Compact::to_bytes)),
            None => self.cleared().any(|prefix| key.starts_with(prefix)).then_some(None),
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// In key order.
    pub fn cleared(&self) -> impl Iterator<Item = &[u8]> {
        self.cleared.iter().map(|(prefix, _)| &**prefix)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        self.rows.iter().map(|(key, (value, _))| (&**key, value.as_ref().map(Compact::to_bytes)))
    }

    fn rows_of<'a>(
        &'a self,
        span: &Span,
        direction: Direction,
    ) -> impl Iterator<Item = (&'a Compact, &'a Row)> + use<'a> {
        let end = span.end.as_ref().map_or(Unbounded, |end| Excluded(Compact::from(end)));
        self.rows.range((Included(Compact::from(&span.start)), end), direction)
    }

    pub fn stride_end(&self, span: Span, limit: usize) -> Option<Bytes> {
        let rest = self.empty_spans.skip(span, Direction::Ascending);
        let within_reach = limit.saturating_add(REMOVED_PER_STRIDE);
        let rows = self.rows_of(&rest, Direction::Ascending).take(within_reach);
        let mut removed = rows.filter(|(_, (value, _))| value.is_none());
        removed.nth(REMOVED_PER_STRIDE - 1).map(|(key, _)| key.to_bytes())
    }

    /// The rows of `span`, where `beneath` scans what this layer covers.
    pub fn scan<'a>(
        &'a self,
        span: Span,
        direction: Direction,
        beneath: impl Fn(Span) -> Cursor<'a> + Copy + 'a,
    ) -> Cursor<'a> {
        let open = move |span| {
            let rest = self.empty_spans.skip(span, direction);
            let own = self
                .rows_of(&rest, direction)
                .map(|(key, (value, _))| (key.to_bytes(), value.as_ref().map(Compact::to_bytes)));
            overlay(own, uncleared(rest, self.cleared(), direction).flat_map(beneath), direction)
        };
        let (mut rows, mut is_first) = (open(span.clone()), true);
        Box::new(std::iter::from_fn(move || {
            let mut empty = std::mem::take(&mut is_first).then(|| span.clone());
            let worth_noting = if empty.is_some() { REMOVED_AT_START } else { REMOVED_MIDWAY };
            let mut removed = 0;
            let found = loop {
                let key = match rows.next() {
                    Some((key, None)) => key,
                    row => break row.and_then(|(key, value)| Some((key, value?))),
                };
                removed += 1;
                empty.get_or_insert_with(|| span.past(&key, direction));
                if removed % REMOVED_MIDWAY == 0 && self.empty_spans.contains(&key) {
                    rows = open(span.past(&key, direction));
                }
            };
            if let Some(empty) = empty.filter(|_| removed >= worth_noting) {
                self.empty_spans.note(match &found {
                    Some((key, _)) => empty.short_of(key, direction),
                    None => empty,
                });
            }
            found
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_tree_takes_many_edits_as_it_takes_each() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut together, mut apart) = (Tree::default(), Tree::default());
        for _ in 0..1000 {
            let edit = |_| {
                let key = format!("{:0<1$}", random.u16(..), [5, 50][random.usize(..2)]);
                match random.u8(..) {
                    0 => Edit::Clear(Bytes::from(key).slice(..3)),
                    1..20 => Edit::Set(key.into(), None),
                    value => Edit::Set(key.into(), Some(vec![value].into())),
                }
            };
            let edits = Vec::from_iter((0..37).map(edit).map(|it| it.map(Compact::from)));
            together.edit_all(edits.iter().cloned(), LogIndex(1));
            together.filter_if_large();
            edits.into_iter().for_each(|edit| apart.edit(edit, LogIndex(1)));
        }
        assert!(together.len() > 2 * FILTERED_FROM_ROWS);
        assert!(together.rows().eq(apart.rows()) && together.cleared().eq(apart.cleared()));
        assert!(apart.rows().all(|(key, value)| together.get(key) == Some(value)));
    }
}
