//! A sorted run: parts of tables that follow each other and do not overlap.
//!
//! A range is cut out of a run by listing less of its tables, so no row is rewritten for that.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::{Result, Slice};
use roost_core::storage::Span;
use roost_sdk::runtime::KeyRange;

use super::shared_filters::FilterEra;
use super::space_filter::SpaceHash;
use super::table::{Entry, Table, bytes_of, key_of};

/// The entries of a table from `first` to `last`. The table has both of these keys.
#[derive(Clone)]
pub(super) struct Extent {
    pub table: Arc<Table>,
    pub first: Bytes,
    pub last: Bytes,
}

impl Extent {
    pub fn whole(table: Arc<Table>) -> Self {
        let (first, last) = table.keys();
        Self { first: Bytes::copy_from_slice(first), last: Bytes::copy_from_slice(last), table }
    }

    pub fn is_whole(&self) -> bool {
        self.table.keys() == (&self.first[..], &self.last[..])
    }

    pub fn range(&self) -> KeyRange<'_> {
        (Included(&self.first), Included(&self.last))
    }

    fn is_within(&self, span: &Span) -> bool {
        span.contains(&self.first) && span.contains(&self.last)
    }

    /// `range` must overlap the extent.
    pub fn entries(
        &self,
        range: KeyRange<'_>,
    ) -> impl DoubleEndedIterator<Item = Result<Entry>> + use<'_> {
        let tighter = |own: &Bytes, bound: Bound<&[u8]>| match contains(range, own) {
            true => Included(Slice::from(own.clone())),
            false => bound.map(Slice::from),
        };
        self.table.entries((tighter(&self.first, range.0), tighter(&self.last, range.1)))
    }

    /// What lies before the hole and after it. A hole that has none of its keys leaves it in one.
    fn split(self, hole: &Span) -> Result<(Option<Self>, Option<Self>)> {
        if self.is_within(hole) {
            return Ok((None, None));
        }
        let is_beside =
            self.last < hole.start || hole.end.as_ref().is_some_and(|end| *end <= self.first);
        if is_beside || self.entries(hole.bounds()).next().transpose()?.is_none() {
            return Ok((None, Some(self)));
        }
        let key =
            |entry: Option<Result<Entry>>| entry.map(|it| it.map(|it| key_of(&it))).transpose();
        let last = match self.first < hole.start {
            true => key(self.entries((Unbounded, Excluded(&hole.start))).next_back())?,
            false => None,
        };
        let first = match &hole.end {
            Some(end) if *end <= self.last => key(self.entries((Included(end), Unbounded)).next())?,
            _ => None,
        };
        Ok((
            last.map(|last| Self { last, ..self.clone() }),
            first.map(|first| Self { first, ..self }),
        ))
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Run {
    extents: Arc<[Extent]>,
    /// Its entries are on their way into the next older run that is not draining.
    pub is_draining: bool,
    /// The earliest of its tables'.
    pub era: FilterEra,
}

impl Run {
    pub fn new(extents: Vec<Extent>, is_draining: bool) -> Self {
        assert!(extents.is_sorted_by(|one, next| one.last < next.first), "a run's extents overlap");
        let era = extents.iter().map(|it| it.table.era()).min().unwrap_or_default();
        Self { extents: extents.into(), is_draining, era }
    }

    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }

    pub fn live_bytes(&self) -> u64 {
        live_bytes_of(&self.extents)
    }

    pub fn around(&self, key: &[u8]) -> Option<&Extent> {
        let reaching = self.extents.partition_point(|extent| *extent.last < *key);
        self.extents.get(reaching).filter(|extent| *extent.first <= *key)
    }

    pub fn overlapping(&self, (start, end): KeyRange<'_>) -> &[Extent] {
        let ends_before = |it: &Extent| !contains((start, Unbounded), &it.last);
        let rest = &self.extents[self.extents.partition_point(ends_before)..];
        &rest[..rest.partition_point(|it| contains((Unbounded, end), &it.first))]
    }

    /// The extents that may have an entry in the range. This reads no block.
    pub fn suspects(&self, range: KeyRange<'_>) -> impl DoubleEndedIterator<Item = &Extent> {
        let space = SpaceHash::of_range(range);
        let is_suspect =
            move |it: &&Extent| space.is_none_or(|space| it.table.may_contain_space(space));
        self.overlapping(range).iter().filter(is_suspect)
    }

    pub fn entries<'a>(
        &'a self,
        range: KeyRange<'a>,
    ) -> impl DoubleEndedIterator<Item = Result<(Entry, &'a Table)>> {
        self.suspects(range).flat_map(move |extent| {
            extent.entries(range).map(move |entry| Ok((entry?, &*extent.table)))
        })
    }

    /// Counts what lies in the hole as dead. It reads only the tables that reach beyond the hole.
    pub fn count_dead(&self, hole: &Span) -> Result<()> {
        let stays = |extent: &&Extent| {
            let (first, last) = extent.table.keys();
            !(hole.contains(first) && hole.contains(last))
        };
        for extent in self.overlapping(hole.bounds()).iter().filter(stays) {
            for entry in extent.entries(hole.bounds()) {
                extent.table.add_dead(bytes_of(&entry?));
            }
        }
        Ok(())
    }

    /// The holes come in order, and do not overlap.
    pub fn without(&self, mut holes: &[Span]) -> Result<Self> {
        let mut kept = Vec::with_capacity(self.extents.len());
        for extent in self.extents.iter() {
            let is_passed = |hole: &Span| hole.end.as_ref().is_some_and(|end| *end <= extent.first);
            holes = &holes[holes.partition_point(is_passed)..];
            let mut rest = Some(extent.clone());
            for hole in holes.iter().take_while(|hole| hole.start <= extent.last) {
                let Some(whole) = rest else { break };
                let before;
                (before, rest) = whole.split(hole)?;
                kept.extend(before);
            }
            kept.extend(rest);
        }
        Ok(Self::new(kept, self.is_draining))
    }

    /// The run must have nothing within the extent's range.
    pub fn with(&self, extent: Extent) -> Self {
        let mut extents = self.extents.to_vec();
        extents.insert(extents.partition_point(|it| it.last < extent.first), extent);
        Self::new(extents, self.is_draining)
    }
}

/// About how much of the disk they would take if they were rewritten.
pub(super) fn live_bytes_of(extents: &[Extent]) -> u64 {
    let tables = extents.chunk_by(|one, next| Arc::ptr_eq(&one.table, &next.table));
    tables.map(|it| it[0].table.file_bytes() - it[0].table.dead_file_bytes()).sum()
}

pub(super) fn contains(range: KeyRange<'_>, key: &[u8]) -> bool {
    RangeBounds::<[u8]>::contains(&range, key)
}
