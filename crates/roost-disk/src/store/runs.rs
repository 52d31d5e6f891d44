//! Reads across sorted runs, which come newest first. A key's newest entry hides its others.

use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use lsm_tree::Result;
use roost_core::storage::{Headway, Span};
use roost_sdk::runtime::{Direction, KeyRange};
use smallvec::SmallVec;

use super::pass::RunsPass;
use super::run::Run;
use super::shared_filters::FilterEra;
use super::table::{Entry, Probe, Table};

/// An entry and the table that it is in.
pub(super) type Found<'a> = (Entry, &'a Table);

/// The tables whose filters do not rule the key out, newest first. This reads no block.
pub(super) fn suspects<'a>(runs: &'a [Run], probe: Probe<'a>) -> impl Iterator<Item = &'a Table> {
    suspects_before(runs, probe, FilterEra::NEVER)
}

/// As [`suspects`], among the tables of earlier eras.
pub(super) fn suspects_before<'a>(
    runs: &'a [Run],
    probe: Probe<'a>,
    era: FilterEra,
) -> impl Iterator<Item = &'a Table> {
    let extents = runs.iter().filter(|run| run.era < era).filter_map(|run| run.around(probe.key));
    let earlier = extents.map(|extent| &*extent.table).filter(|table| table.era() < era);
    // All the filters are asked for before any is read, so that their waits for memory overlap.
    let mut tables = SmallVec::<[&Table; 12]>::new();
    tables.extend(earlier.inspect(|table| table.prefetch_filter(probe)));
    tables.into_iter().filter(move |table| table.may_contain(probe))
}

/// Finds the tables around keys that rise. Most have the same as the key before, which takes one comparison.
pub(super) struct TablesAround<'a> {
    runs: &'a [Run],
    tables: Vec<&'a Table>,
    /// Those hold for keys below this, or with `None` for all.
    until: Option<&'a [u8]>,
}

impl<'a> TablesAround<'a> {
    pub fn new(runs: &'a [Run]) -> Self {
        Self { runs, tables: Vec::new(), until: Some(&[]) }
    }

    /// The tables whose keys lie on both sides of this one, newest first.
    pub fn of(&mut self, key: &[u8]) -> impl Iterator<Item = &'a Table> + Clone + use<'a, '_> {
        if self.until.is_some_and(|until| until <= key) {
            let next = |run: &'a Run| run.overlapping((Included(key), Unbounded)).first();
            let extents = self.runs.iter().filter_map(next);
            let around = extents.clone().filter(|it| *it.first <= *key);
            self.tables.clear();
            self.tables.extend(around.map(|it| &*it.table));
            self.until =
                extents.map(|it| if *it.first <= *key { &*it.last } else { &*it.first }).min();
        }
        self.tables.iter().copied()
    }
}

/// The first entry for the key that any of the tables has.
pub(super) fn newest<'a>(
    mut tables: impl Iterator<Item = &'a Table>,
    probe: Probe<'_>,
) -> Result<Option<Found<'a>>> {
    let found = |table: &'a Table| Some(table.get(probe).transpose()?.map(|entry| (entry, table)));
    tables.find_map(found).transpose()
}

/// Every entry of the range. Those of one key come newest first, in either direction.
pub(super) fn versions<'a>(
    runs: &'a [Run],
    range: KeyRange<'a>,
    direction: Direction,
) -> impl Iterator<Item = Result<Found<'a>>> {
    let is_ascending = direction == Direction::Ascending;
    let cursor = |run: &'a Run| {
        let mut entries = run.entries(range);
        std::iter::from_fn(move || if is_ascending { entries.next() } else { entries.next_back() })
    };
    let mut cursors = Vec::with_capacity(runs.len());
    cursors.extend(runs.iter().map(|run| cursor(run).peekable()));
    // There are few runs, so a heap would not pay.
    std::iter::from_fn(move || {
        let mut first: Option<(usize, &[u8])> = None;
        for (position, cursor) in cursors.iter_mut().enumerate() {
            let key = match cursor.peek() {
                None => continue,
                Some(Ok((entry, _))) => &*entry.key.user_key,
                Some(Err(_)) => {
                    first = Some((position, &[]));
                    break;
                }
            };
            if first.is_none_or(|(_, rival)| if is_ascending { key < rival } else { key > rival }) {
                first = Some((position, key));
            }
        }
        let (position, _) = first?;
        cursors[position].next()
    })
}

/// The newest entry of each key in the range, tombstones included.
pub(super) fn entries<'a>(
    runs: &'a [Run],
    range: KeyRange<'a>,
    direction: Direction,
) -> impl Iterator<Item = Result<Entry>> {
    let mut last = None;
    versions(runs, range, direction).map(|found| Ok(found?.0)).filter(move |entry| {
        let Ok(Entry { key, .. }) = entry else { return true };
        last.replace(key.user_key.clone()).is_none_or(|last| last != key.user_key)
    })
}

/// Drops every entry in the holes, which come in order and do not overlap.
pub(super) fn cut(runs: &mut [Run], holes: &[Span], headway: &Headway) -> Result<()> {
    for run in runs.iter_mut().filter(|_| !holes.is_empty()) {
        let mut pass = RunsPass::new(std::slice::from_ref(run), Direction::Ascending, headway);
        let mut own_holes = Vec::new();
        for hole in holes {
            if pass.has_entry_in(hole.bounds())? {
                run.count_dead(hole)?;
                own_holes.push(hole.clone());
            }
        }
        drop(pass);
        *run = run.without(&own_holes)?;
    }
    Ok(())
}

/// Each table once, by its number.
pub(super) fn tables(runs: &[Run]) -> Vec<&Arc<Table>> {
    let mut tables: Vec<_> = runs.iter().flat_map(Run::extents).map(|it| &it.table).collect();
    tables.sort_by_key(|table| table.info().id);
    tables.dedup_by(|one, other| Arc::ptr_eq(one, other));
    tables
}
