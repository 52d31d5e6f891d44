//! A layer that can take any number of edits, each at a cost that hardly grows with its size.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use roost_sdk::runtime::Direction;

use super::compact::Compact;
use super::cursor::{Cursor, directed, overlay, uncleared};
use super::edit::Edit;
use super::patch::remove_prefix;
use super::span::Span;
use crate::ids::LogIndex;

/// A space has a few queues at most, and each needs one gap.
const MAX_GAPS: usize = 8;

/// Stepping over fewer costs less than keeping a note of them.
const REMOVED_ROWS_FOR_GAP: usize = 3;

#[derive(Default)]
pub(super) struct Tree {
    /// Prefixes that hide the rows beneath, each with the entry that cleared it.
    cleared: BTreeMap<Bytes, LogIndex>,
    /// `None` hides the row beneath.
    rows: BTreeMap<Compact, (Option<Compact>, LogIndex)>,
    /// Spans in which a scan through this layer found nothing, oldest first. Without them, taking
    /// the head of a queue would step again over every row that was ever taken from it.
    gaps: Mutex<Vec<Span>>,
}

impl Clone for Tree {
    fn clone(&self) -> Self {
        let gaps = Mutex::new(self.gaps().clone());
        Self { cleared: self.cleared.clone(), rows: self.rows.clone(), gaps }
    }
}

impl Tree {
    pub fn edit(&mut self, edit: Edit<Compact>, index: LogIndex) {
        match edit {
            Edit::Clear(prefix) => {
                let prefix = prefix.to_bytes();
                remove_prefix(&mut self.rows, &prefix);
                remove_prefix(&mut self.cleared, &prefix);
                self.cleared.insert(prefix, index);
            }
            Edit::Set(key, value) => {
                if value.is_some() {
                    self.split_gaps(&key);
                }
                self.rows.insert(key, (value, index));
            }
        }
    }

    /// Forgets the edits that are now beneath this layer too.
    pub fn retire(&mut self, applied: LogIndex) {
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
        match self.rows.get(key) {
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

    /// The rows of `span`, where `beneath` scans what this layer covers.
    pub fn scan<'a>(
        &'a self,
        span: Span,
        direction: Direction,
        beneath: impl Fn(Span) -> Cursor<'a> + 'a,
    ) -> Cursor<'a> {
        let rest = self.skip_gaps(span.clone(), direction);
        if rest.is_empty() {
            return Box::new(std::iter::empty());
        }
        let own = self.rows.range::<[u8], _>(rest.bounds());
        let own = directed(own, direction)
            .map(|(key, (value, _))| (key.to_bytes(), value.as_ref().map(Compact::to_bytes)));
        let beneath = uncleared(rest, self.cleared(), direction).flat_map(beneath);
        let mut rows = overlay(own, beneath, direction).peekable();
        let removed = std::iter::from_fn(|| rows.next_if(|(_, value)| value.is_none())).count();
        if removed >= REMOVED_ROWS_FOR_GAP {
            self.note_gap(match (rows.peek(), direction) {
                (None, _) => span,
                (Some((first, _)), Direction::Ascending) => span.below(first),
                (Some((first, _)), Direction::Descending) => span.above(first),
            });
        }
        Box::new(rows.filter_map(|(key, value)| Some((key, value?))))
    }

    /// Drops the empty stretch, if one is known, at the end of `span` where a scan begins.
    fn skip_gaps(&self, mut span: Span, direction: Direction) -> Span {
        for gap in self.gaps().iter() {
            let leads = match (direction, &span.end) {
                (Direction::Ascending, _) => gap.contains(&span.start),
                (Direction::Descending, None) => gap.end.is_none(),
                (Direction::Descending, Some(end)) => gap.end.as_ref().is_none_or(|own| end <= own),
            };
            if leads {
                let Some(rest) = span.without(gap).next() else {
                    return span.below(&span.start);
                };
                span = rest;
            }
        }
        span
    }

    fn note_gap(&self, gap: Span) {
        let mut gaps = self.gaps();
        gaps.retain(|old| old.without(&gap).next().is_some());
        let surplus = (gaps.len() + 1).saturating_sub(MAX_GAPS);
        gaps.drain(..surplus);
        gaps.push(gap);
    }

    fn split_gaps(&mut self, key: &Compact) {
        let gaps = self.gaps.get_mut().unwrap_or_else(PoisonError::into_inner);
        while let Some(position) = gaps.iter().position(|gap| gap.contains(key)) {
            let parts = [gaps[position].below(&key.to_bytes()), gaps[position].above(key)];
            let room = if gaps.len() < MAX_GAPS { 2 } else { 1 };
            let parts = parts.into_iter().filter(|part| !part.is_empty()).take(room);
            gaps.splice(position..=position, parts);
        }
    }

    fn gaps(&self) -> MutexGuard<'_, Vec<Span>> {
        self.gaps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
