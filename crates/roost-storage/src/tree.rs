//! A layer that can take any number of edits, each at a cost that hardly grows with its size.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::Direction;
use roost_types::ids::LogIndex;
use roost_types::rows::Span;
use roost_types::rows::edit::Edit;
use roost_types::rows::remove_prefix;

use super::compact::Compact;
use super::cursor::{Cursor, directed, overlay, uncleared};
use super::empty_spans::EmptySpans;

/// How many removed rows in a row are worth noting as an empty span. Where a scan begins it can
/// skip one for nothing, but midway it must seek again.
const REMOVED_AT_START: usize = 3;
const REMOVED_MIDWAY: usize = 64;

/// Each may hide a stored row with dozens of the store's marks after it.
const REMOVED_PER_STRIDE: usize = 256;

/// So few rows are removed faster than the map is split.
const ROWS_CLEARED_SINGLY: usize = 256;

type Rows = BTreeMap<Compact, (Option<Compact>, LogIndex)>;

#[derive(Clone, Default)]
pub(super) struct Tree {
    /// Prefixes that hide the rows beneath, each with the entry that cleared it.
    cleared: BTreeMap<Bytes, LogIndex>,
    /// `None` hides the row beneath.
    rows: Rows,
    /// Rows that were split off. They are freed with the tree, which is not on the core's thread.
    garbage: Vec<Arc<Rows>>,
    empty_spans: EmptySpans,
}

impl Tree {
    pub fn edit(&mut self, edit: Edit<Compact>, index: LogIndex) {
        match edit {
            Edit::Clear(prefix) => {
                let prefix = prefix.to_bytes();
                self.clear_rows(&prefix);
                remove_prefix(&mut self.cleared, &prefix);
                self.cleared.insert(prefix, index);
            }
            Edit::Set(key, value) => {
                if value.is_some() {
                    self.empty_spans.split(&key);
                }
                self.rows.insert(key, (value, index));
            }
        }
    }

    /// Costs as much as the fewest of the rows before the prefix, under it and after it.
    fn clear_rows(&mut self, prefix: &Bytes) {
        let span = Span::of_prefix(prefix);
        let rows = |start, end| self.rows.range::<[u8], _>((start, end));
        let before = rows(Unbounded, Excluded(&span.start[..]));
        let after = span.end.iter().flat_map(|end| rows(Included(&end[..]), Unbounded));
        let under = self.rows.range::<[u8], _>(span.bounds());
        let (mut sides, mut under) = (before.zip(after), under.skip(ROWS_CLEARED_SINGLY));
        loop {
            if under.next().is_none() {
                return remove_prefix(&mut self.rows, prefix);
            } else if sides.next().is_none() {
                break;
            }
        }
        drop(sides);
        let mut cleared = self.rows.split_off(&span.start[..]);
        let mut rest = span.end.map(|end| cleared.split_off(&end[..])).unwrap_or_default();
        self.garbage.push(Arc::new(cleared));
        if rest.len() > self.rows.len() {
            std::mem::swap(&mut rest, &mut self.rows);
        }
        self.rows.extend(rest);
    }

    /// Forgets the edits that are now beneath this layer too.
    pub fn retire(&mut self, applied: LogIndex) {
        self.garbage.clear();
        self.cleared.retain(|_, index| *index > applied);
        self.rows.retain(|_, (_, index)| *index > applied);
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
        match Compact::inline(key).map_or_else(|| self.rows.get(key), |key| self.rows.get(&key)) {
            Some((value, _)) => Some(value.as_ref().map(Compact::to_bytes)),
            None => self.cleared.keys().any(|prefix| key.starts_with(prefix)).then_some(None),
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// In key order.
    pub fn cleared(&self) -> impl Iterator<Item = &[u8]> {
        self.cleared.keys().map(|prefix| &**prefix)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        self.rows.iter().map(|(key, (value, _))| (&**key, value.as_ref().map(Compact::to_bytes)))
    }

    pub fn stride_end(&self, span: Span, limit: usize) -> Option<Bytes> {
        let rest = self.empty_spans.skip(span, Direction::Ascending);
        let within_reach = limit.saturating_add(REMOVED_PER_STRIDE);
        let rows = self.rows.range::<[u8], _>(rest.bounds()).take(within_reach);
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
            let own = directed(self.rows.range::<[u8], _>(rest.bounds()), direction)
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
