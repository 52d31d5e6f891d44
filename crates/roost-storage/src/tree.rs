//! A layer that can take any number of edits, each at a cost that hardly grows with its size.

use std::sync::Arc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use roost_api::runtime::Direction;
use roost_types::ids::LogIndex;
use roost_types::rows::Span;
use roost_types::rows::edit::{Edit, Edits};

use super::arena::Arena;
use super::cow_map::{CowMap, Cuttings, NewRow, PREFETCHED_KEYS, RowRef, SoughtKey};
use super::cursor::{Cursor, overlay, overlay_by, uncleared};
use super::empty_spans::EmptySpans;
use super::fresh_rows::{FreshEdits, FreshRows};
use super::key_filter::KeyFilter;
use super::reading::ReadTasks;
use super::repeats::RepeatedReads;
use super::unsorted_rows::UnsortedRows;

/// How many removed rows in a row are worth noting as an empty span. Where a scan begins it can
/// skip one for nothing, but midway it must seek again.
const REMOVED_AT_START: usize = 3;
const REMOVED_MIDWAY: usize = 64;

/// Each may hide a stored row with dozens of the store's marks after it.
const REMOVED_PER_STRIDE: usize = 256;

/// Fewer cleared rows than this are freed at once.
const MANY_ROWS: usize = 256;

/// A tree of this many rows is as large as a filter, and no longer fits a core's own cache.
const FILTERED_FROM_ROWS: usize = 8192;

/// About ten bits for each row of the largest tree that a checkpoint allows.
const FILTER_BYTES: usize = 1 << 20;

/// Only a rush or a copy brings a space this many bytes of edits at once. Other trees are spared a second map.
const RUSH_BYTES: usize = 512;

/// A fresh row is copied twice, which for a longer one costs more than its insertion.
const MAX_FRESH_BYTES: usize = 512;

/// A tree of fewer rows is about as quick as a hash table.
const UNSORTED_FROM_ROWS: usize = if cfg!(test) { 4 } else { 64 };

/// An object that needed its staged rows sorted will most likely do so again within so many entries.
const SORTED_ENTRIES: u64 = if cfg!(test) { 0 } else { 64 };

/// Each edit with its key and its encoding.
type EditBatch<'a> = ArrayVec<(SoughtKey<'a>, Edit<&'a [u8]>, &'a [u8]), PREFETCHED_KEYS>;

/// Cheap to clone, whatever its size. Each edit is marked with the low bits of its entry's index.
#[derive(Clone, Default)]
pub(super) struct Tree {
    /// Prefixes that hide the rows beneath.
    cleared: CowMap,
    /// One with no value hides the row beneath.
    rows: CowMap,
    /// These lie beneath `rows`, and above all else. Only a tree with a filter has any.
    fresh: Option<Box<FreshRows>>,
    /// Rows that were cleared. They are freed with the tree, which is not on the core's thread.
    garbage: Vec<Arc<Cuttings>>,
    empty_spans: EmptySpans,
    /// If there is one, it has every key of `rows` and `fresh`.
    filter: Option<KeyFilter>,
    /// Only in a layer of many staged rows.
    pub repeats: Option<Box<RepeatedReads>>,
    /// Likewise. These lie above `rows`.
    unsorted: Option<Box<UnsortedRows>>,
    /// No row is left unsorted before this entry.
    sorts_until: LogIndex,
}

impl Tree {
    /// Stages an edit. `share` is asked for a value that is too long to copy.
    #[inline]
    pub fn edit(
        &mut self,
        edit: Edit<&[u8]>,
        index: LogIndex,
        share: &mut dyn FnMut(&[u8]) -> Bytes,
    ) {
        let (key, mark) = (&SoughtKey::new(edit.key()), mark_of(index));
        if let Some(unsorted) = &mut self.unsorted {
            if let (Edit::Set(_, value), true) = (edit, unsorted.takes(edit.size())) {
                unsorted.set(key, value, mark);
                self.note_set(key, value);
                return;
            }
            self.sort(index);
        }
        self.edit_at(key, edit, mark, share);
    }

    /// Lets the rows that are staged from this entry on go unsorted, if that is likely to pay.
    pub fn defer_sorting(&mut self, index: LogIndex) {
        if self.unsorted.is_none() && self.len() >= UNSORTED_FROM_ROWS && index >= self.sorts_until
        {
            self.unsorted = Some(Box::default());
        }
    }

    #[cold]
    fn sort(&mut self, index: LogIndex) {
        let Some(mut unsorted) = self.unsorted.take() else { return };
        let sorted = std::mem::take(&mut self.rows);
        self.rows = unsorted.scanned.take().unwrap_or_else(|| unsorted.sorted_into(sorted));
        self.sorts_until = LogIndex(index.0 + SORTED_ENTRIES);
    }

    /// Returns how many bytes of nodes it took.
    #[inline]
    fn edit_at(
        &mut self,
        key: &SoughtKey<'_>,
        edit: Edit<&[u8]>,
        mark: u32,
        share: &mut dyn FnMut(&[u8]) -> Bytes,
    ) -> usize {
        let Edit::Set(_, value) = edit else {
            self.drop_under(key.key);
            return self.cleared.set(NewRow { key, value: None, mark, share });
        };
        self.note_set(key, value);
        self.rows.set(NewRow { key, value, mark, share })
    }

    /// Returns whether the tree has surely never had the key.
    #[inline]
    fn note_set(&mut self, key: &SoughtKey<'_>, value: Option<&[u8]>) -> bool {
        if value.is_some() {
            self.empty_spans.split(key.key);
        }
        self.repeats.iter_mut().for_each(|repeats| repeats.forget(key));
        self.filter.as_ref().is_some_and(|filter| filter.add(key.hash()))
    }

    fn drop_under(&mut self, prefix: &[u8]) {
        let span = Span::of_prefix(&Bytes::copy_from_slice(prefix));
        self.repeats = None;
        self.cleared.remove_range(span.bounds());
        let fresh = self.fresh.as_mut().map(|fresh| fresh.remove_range(span.bounds()));
        let cleared = fresh.into_iter().chain([self.rows.remove_range(span.bounds())]);
        self.garbage.extend(cleared.filter(|it| it.row_count() >= MANY_ROWS).map(Arc::new));
    }

    /// As [`Self::edit`] for each committed edit in turn, with fewer waits for memory. Even a small tree
    /// has most likely left the cache since its last entry.
    pub fn edit_all(
        &mut self,
        mut edits: Edits<'_>,
        arena: &mut Arena,
        tasks: &ReadTasks,
    ) -> usize {
        let (share, mut bytes) = (&mut |value: &[u8]| arena.copy(value), 0);
        let is_rush = self.is_large() && edits.0.len() >= RUSH_BYTES;
        while !edits.0.is_empty() {
            let mut batch = EditBatch::new();
            let next = std::iter::from_fn(|| edits.next_encoded()).take(PREFETCHED_KEYS);
            batch.extend(next.map(|(edit, encoded)| (SoughtKey::new(edit.key()), edit, encoded)));
            batch.iter().for_each(|(key, ..)| self.prefetch_filter(key));
            if is_rush && batch.iter().all(|(_, edit, _)| matches!(edit, Edit::Set(..))) {
                bytes += self.take_fresh(&mut batch, tasks);
            }
            self.rows.prefetch(batch.iter().map(|(key, ..)| key));
            batch.iter().for_each(|(key, edit, _)| bytes += self.edit_at(key, *edit, 0, share));
        }
        bytes
    }

    /// Takes the rows that are new out of the batch. Returns how many bytes of nodes they will take.
    fn take_fresh(&mut self, batch: &mut EditBatch<'_>, tasks: &ReadTasks) -> usize {
        let mut fresh = FreshEdits::default();
        batch.retain(|&mut (ref key, edit, encoded)| {
            let is_fresh = encoded.len() <= MAX_FRESH_BYTES
                && matches!(edit, Edit::Set(_, value) if self.note_set(key, value));
            if is_fresh {
                fresh.hashes.push(key.hash());
                fresh.encoded.push(encoded);
            }
            !is_fresh
        });
        if fresh.hashes.is_empty() {
            0
        } else {
            self.fresh.get_or_insert_default().add(fresh, tasks)
        }
    }

    /// Returns how many bytes of memory that took.
    pub fn filter_if_large(&mut self) -> usize {
        if self.filter.is_some() || self.len() < FILTERED_FROM_ROWS {
            return 0;
        }
        let hashes = self.rows.iter().map(|row| SoughtKey::new(row.key()).hash());
        self.filter = Some(KeyFilter::of(FILTER_BYTES, hashes));
        FILTER_BYTES
    }

    /// Forgets the edits that are now beneath this layer too.
    pub fn retire(&mut self, applied: LogIndex) {
        self.garbage.clear();
        self.repeats.iter_mut().for_each(|repeats| repeats.make_room());
        // Far fewer entries are ever staged than a mark can tell apart.
        let is_later = |mark: u32| mark.wrapping_sub(mark_of(applied)).cast_signed() > 0;
        match &mut self.unsorted {
            Some(unsorted) if unsorted.scanned.get().is_none() => unsorted.retire(is_later),
            _ => self.sort(applied),
        }
        self.cleared.retain_marked(is_later);
        self.rows.retain_marked(is_later);
    }

    /// Appends the edits of the last entry that changed this layer, each row once.
    pub fn list_edits<'a>(&'a self, last: LogIndex, edits: &mut Vec<Edit<&'a [u8]>>) {
        self.cleared.visit_marked(mark_of(last), |row| edits.push(Edit::Clear(row.key())));
        let cleared = edits.len();
        self.rows.visit_marked(mark_of(last), |row| edits.push(Edit::Set(row.key(), row.value())));
        if let Some(unsorted) = &self.unsorted {
            let newer = unsorted.last_entry(mark_of(last)).into_iter();
            let newer = newer.map(|(key, value)| Edit::Set(key, value));
            match edits.split_off(cleared).into_iter() {
                older if older.len() == 0 => edits.extend(newer),
                older => {
                    edits.extend(overlay_by(newer, older, Direction::Ascending, |it| it.key()))
                }
            }
        }
    }

    pub fn is_large(&self) -> bool {
        self.filter.is_some()
    }

    #[inline]
    pub fn prefetch_filter(&self, key: &SoughtKey<'_>) {
        self.filter.iter().for_each(|filter| filter.prefetch(key.hash()));
    }

    /// `None` if the answer lies beneath.
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<Option<Bytes>> {
        if let Some(value) = self.unsorted.as_ref().and_then(|unsorted| unsorted.get(key)) {
            return Some(value);
        }
        let fresh = || self.fresh.as_ref()?.get(key);
        if self.filter.as_ref().is_none_or(|filter| filter.may_contain(key.hash()))
            && let Some(value) = self.rows.find(key).map(RowRef::owned_value).or_else(fresh)
        {
            return Some(value);
        }
        let is_cleared =
            !self.cleared.is_empty() && self.cleared().any(|it| key.key.starts_with(it));
        is_cleared.then_some(None)
    }

    pub fn order_fresh_rows(&self) {
        self.fresh.iter().for_each(|fresh| _ = fresh.in_order());
    }

    /// Leaves out fresh rows, and may count a staged key more than once.
    pub fn len(&self) -> usize {
        self.rows.len() + self.unsorted.as_ref().map_or(0, |unsorted| unsorted.len())
    }

    /// In key order.
    pub fn cleared(&self) -> impl Iterator<Item = &[u8]> {
        self.cleared.iter().map(RowRef::key)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        let rows = self.rows_of(&Span::default(), Direction::Ascending);
        rows.map(|row| (row.key(), row.owned_value()))
    }

    fn rows_of<'a>(
        &'a self,
        span: &Span,
        direction: Direction,
    ) -> impl Iterator<Item = RowRef<'a>> + use<'a> {
        let all_sorted =
            |it: &'a UnsortedRows| it.scanned.get_or_init(|| it.sorted_into(self.rows.clone()));
        let rows =
            self.unsorted.as_deref().map_or(&self.rows, all_sorted).span(span.clone(), direction);
        // Boxed, so that the scans of all other trees do not carry a second cursor about.
        let mut fresh = self.fresh.as_ref().map(|it| Box::new(it.range(span.clone(), direction)));
        let fresh = std::iter::from_fn(move || fresh.as_mut()?.next());
        overlay_by(rows, fresh, direction, |row| row.key())
    }

    pub fn stride_end(&self, span: Span, limit: usize) -> Option<Bytes> {
        let rest = self.empty_spans.skip(span, Direction::Ascending);
        let within_reach = limit.saturating_add(REMOVED_PER_STRIDE);
        let rows = self.rows_of(&rest, Direction::Ascending).take(within_reach);
        let mut removed = rows.filter(|row| row.value().is_none());
        removed.nth(REMOVED_PER_STRIDE - 1).map(RowRef::owned_key)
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
            let own =
                self.rows_of(&rest, direction).map(|row| (row.owned_key(), row.owned_value()));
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
                let empty = match &found {
                    Some((key, _)) => empty.short_of(key, direction),
                    None => empty,
                };
                self.empty_spans.note(empty, removed);
            }
            found
        }))
    }
}

fn mark_of(index: LogIndex) -> u32 {
    index.0 as u32
}

#[cfg(test)]
mod tests {
    use roost_types::codec;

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
            let encoded = Vec::from_iter((0..37).map(edit).flat_map(|it| codec::encode(&it)));
            together.edit_all(Edits(&encoded), &mut Arena::default(), &ReadTasks::default());
            together.filter_if_large();
            for edit in Edits(&encoded) {
                apart.edit(edit, LogIndex(1), &mut Bytes::copy_from_slice);
            }
        }
        assert!(together.rows().count() > 2 * FILTERED_FROM_ROWS);
        assert!(together.rows().eq(apart.rows()) && together.cleared().eq(apart.cleared()));
        assert!(apart.rows().all(|(key, value)| together.get(&SoughtKey::new(key)) == Some(value)));
    }
}
