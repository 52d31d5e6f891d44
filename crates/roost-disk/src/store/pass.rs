//! One pass through the runs, which visits many ranges in order and keeps its place between them.
//!
//! A seek loads the block of the next entry, however far off that is, and no cache holds a large
//! one. Seeking afresh for each range would load such a block once for every range before it.

use std::ops::Bound::Unbounded;

use lsm_tree::Result;
use roost_core::storage::Headway;
use roost_sdk::runtime::Direction::{self, Ascending, Descending};
use roost_sdk::runtime::KeyRange;

use super::run::{Extent, Run, contains};
use super::table::{BLOCK_BYTES, Entry, bytes_of};

pub(super) struct RunsPass<'a> {
    /// Newest first.
    places: Vec<Place<'a>>,
    direction: Direction,
    headway: &'a Headway,
}

impl<'a> RunsPass<'a> {
    pub fn new(runs: &'a [Run], direction: Direction, headway: &'a Headway) -> Self {
        let start = |run: &'a Run| Place { run, direction, ahead: run.extents(), open: None };
        Self { places: runs.iter().map(start).collect(), direction, headway }
    }

    /// The newest entry of each key in the range, tombstones included. The range must begin beyond
    /// every entry that the pass has given.
    pub fn entries(&mut self, range: KeyRange<'_>) -> Result<impl Iterator<Item = Result<Entry>>> {
        let (direction, headway) = (self.direction, self.headway);
        let mut places = self.enter(range)?;
        let mut next = move || {
            headway.note();
            let keys = places.iter().enumerate().filter_map(|(nth, it)| Some((nth, it.key()?)));
            let nearest = keys.min_by(|(_, one), (_, other)| match direction {
                Ascending => one.cmp(other),
                Descending => other.cmp(one),
            });
            let Some((newest, _)) = nearest.filter(|(_, key)| contains(range, key)) else {
                return Ok(None);
            };
            let entry = places[newest].take()?;
            for older in places.iter_mut().filter(|it| it.key() == Some(&entry.key.user_key)) {
                older.take()?;
            }
            Ok(Some(entry))
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// This reads no extent that lies wholly within the range.
    pub fn has_entry_in(&mut self, range: KeyRange<'_>) -> Result<bool> {
        Ok(self.enter(range)?.iter().filter_map(|it| it.key()).any(|key| contains(range, key)))
    }

    /// The places of the runs that may have an entry in the range, each brought up to it.
    fn enter(&mut self, range: KeyRange<'_>) -> Result<Vec<&mut Place<'a>>> {
        self.headway.note();
        let is_suspect = |place: &&mut Place<'_>| place.run.suspects(range).next().is_some();
        let suspects = self.places.iter_mut().filter(is_suspect);
        suspects.map(|place| place.skip_to(range).map(|()| place)).collect()
    }
}

type ExtentRest<'a> = Box<dyn Iterator<Item = Result<Entry>> + 'a>;

/// How far the pass has come in one run.
struct Place<'a> {
    run: &'a Run,
    direction: Direction,
    /// The extents that it has not left yet.
    ahead: &'a [Extent],
    /// The next entry and those after it, once the nearest extent has been read.
    open: Option<(Entry, ExtentRest<'a>)>,
}

impl<'a> Place<'a> {
    /// With the first and the last of its keys that the pass meets.
    fn nearest(&self) -> Option<(&'a Extent, &'a [u8], &'a [u8])> {
        match self.direction {
            Ascending => self.ahead.first().map(|it| (it, &*it.first, &*it.last)),
            Descending => self.ahead.last().map(|it| (it, &*it.last, &*it.first)),
        }
    }

    /// Of the next entry. This reads no block.
    fn key(&self) -> Option<&[u8]> {
        match &self.open {
            Some((entry, _)) => Some(&entry.key.user_key),
            None => self.nearest().map(|(_, near_end, _)| near_end),
        }
    }

    fn take(&mut self) -> Result<Entry> {
        if self.open.is_none() {
            self.seek((Unbounded, Unbounded))?;
        }
        let (entry, rest) = self.open.take().expect("an extent has its first and last key");
        self.go_on(rest).map(|()| entry)
    }

    fn skip_to(&mut self, (start, end): KeyRange<'_>) -> Result<()> {
        let rest = if self.direction == Ascending { (start, Unbounded) } else { (Unbounded, end) };
        let mut passed_bytes = 0;
        while let Some((extent, _, far_end)) = self.nearest()
            && self.key().is_some_and(|key| !contains(rest, key))
        {
            let may_be_in_large_block =
                self.open.is_some() && extent.table.has_large_block() && passed_bytes < BLOCK_BYTES;
            if !contains(rest, far_end) {
                self.leave_extent();
            } else if may_be_in_large_block {
                passed_bytes += bytes_of(&self.take()?);
            } else {
                self.seek(rest)?;
            }
        }
        Ok(())
    }

    fn seek(&mut self, range: KeyRange<'_>) -> Result<()> {
        let (extent, ..) = self.nearest().expect("only a place with a key is read");
        let entries = extent.entries(range);
        match self.direction {
            Ascending => self.go_on(Box::new(entries)),
            Descending => self.go_on(Box::new(entries.rev())),
        }
    }

    fn go_on(&mut self, mut rest: ExtentRest<'a>) -> Result<()> {
        match rest.next().transpose()? {
            Some(entry) => self.open = Some((entry, rest)),
            None => self.leave_extent(),
        }
        Ok(())
    }

    fn leave_extent(&mut self) {
        self.open = None;
        match self.direction {
            Ascending => self.ahead.split_off_first(),
            Descending => self.ahead.split_off_last(),
        };
    }
}
