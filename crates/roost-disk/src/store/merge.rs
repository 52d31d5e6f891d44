//! One step of a merge: a table's worth of some neighbouring runs goes into the oldest of them.
//!
//! Each step leaves a whole store, and frees the tables that it has used up. So a merge of any size
//! needs room for little more than one table of each run.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use bytes::Bytes;
use lsm_tree::{Result, Slice};
use roost_core::storage::Span;
use roost_sdk::runtime::Direction;

use super::policy::{self, TABLE_BYTES};
use super::run::{Extent, Run};
use super::runs;
use super::table::{Entry, Probe, TableWriter, Tables, bytes_of, stands_alone};

/// Ends a step among entries that are nearly all dead, since a checkpoint may be waiting.
const MAX_READ_BYTES: u64 = 8 * TABLE_BYTES;

/// A run beyond this size keeps the indexes of its tables on the disk.
const MAX_BYTES_WITH_INDEX: u64 = 200 << 20;

pub(super) struct Step {
    /// The last of these runs gets the output. With only one, the step just drops dead entries.
    pub inputs: Range<usize>,
    /// The first key of an extent, and in no other extent of the last input.
    pub start: Bytes,
    pub max_output_bytes: u64,
}

impl Step {
    pub fn take(&self, runs: &mut [Run], tables: &mut Tables) -> Result<()> {
        let (end, output) = match self.movable(&runs[self.inputs.clone()])? {
            Some(extent) => (extent.last.clone(), Some(extent)),
            None => self.rewrite(runs, tables)?,
        };
        let hole = [Span::of((Included(&self.start), Included(&end)))];
        for run in &mut runs[self.inputs.clone()] {
            *run = run.without(&hole)?;
        }
        if let Some(extent) = output {
            runs[self.inputs.end - 1] = runs[self.inputs.end - 1].with(extent);
        }
        Ok(())
    }

    /// Appended rows, such as a log's, come in tables that need only be listed in another run.
    fn movable(&self, inputs: &[Run]) -> Result<Option<Extent>> {
        let mut draining = inputs[..inputs.len() - 1].iter();
        match draining.find_map(|run| run.around(&self.start)) {
            Some(extent) if is_in_shape(inputs, extent)? => Ok(Some(extent.clone())),
            _ => Ok(None),
        }
    }

    /// The first key of the next table that is best left as it is.
    fn stop(&self, inputs: &[Run]) -> Result<Option<Bytes>> {
        let rest = (Included(&self.start[..]), Unbounded);
        let next = inputs.iter().flat_map(|run| run.overlapping(rest).iter().take(3));
        let mut next: Vec<_> = next.filter(|extent| extent.first > self.start).collect();
        next.sort_by_key(|extent| &extent.first);
        for extent in next {
            if is_in_shape(inputs, extent)? {
                return Ok(Some(extent.first.clone()));
            }
        }
        Ok(None)
    }

    /// Returns the last key that it read, and the table of what is still needed up to there.
    fn rewrite(&self, runs: &[Run], tables: &mut Tables) -> Result<(Bytes, Option<Extent>)> {
        let (newer, older) = (&runs[..self.inputs.start], &runs[self.inputs.end..]);
        let (inputs, target) = (&runs[self.inputs.clone()], &runs[self.inputs.end - 1]);
        let stop = self.stop(inputs)?;
        let range = (Included(&self.start[..]), stop.as_deref().map_or(Unbounded, Excluded));
        let mut output =
            TableWriter::create(tables.name_next(), target.live_bytes() > MAX_BYTES_WITH_INDEX)?;
        let mut boundaries = target.overlapping(range).iter().map(|it| &it.last).peekable();
        let (mut last, mut read_bytes) = (None::<Slice>, 0);
        for found in runs::versions(inputs, range, Direction::Ascending) {
            let (entry, table) = found?;
            let key = &entry.key.user_key;
            let is_newest = last.as_ref() != Some(key);
            // Ending where a table of the target does leaves no remnant to be rewritten later.
            let is_boundary = boundaries.next_if(|end| ***end < **key).is_some();
            let room = self.max_output_bytes >> u8::from(is_boundary);
            let is_full = output.bytes() >= room || read_bytes >= MAX_READ_BYTES;
            if is_newest && last.is_some() && (is_full || stands_alone(&entry)) {
                break;
            }
            read_bytes += bytes_of(&entry);
            table.add_dead(bytes_of(&entry));
            if is_newest {
                last = Some(key.clone());
                if is_needed(&entry, newer, older)? {
                    output.add(entry)?;
                }
            }
        }
        let last = Bytes::copy_from_slice(&last.expect("a step starts at an entry"));
        let table = output.finish()?.map(|it| tables.adopt(it)).transpose()?;
        Ok((last, table.map(Extent::whole)))
    }
}

/// Whether rewriting the extent would gain nothing: no other input has a key within it.
fn is_in_shape(inputs: &[Run], extent: &Extent) -> Result<bool> {
    if !extent.is_whole() || policy::is_wasteful(&extent.table) || policy::is_small(&extent.table) {
        return Ok(false);
    }
    let mut runs_within = 0;
    for run in inputs {
        runs_within += usize::from(run.entries(extent.range()).next().transpose()?.is_some());
    }
    Ok(runs_within == 1)
}

fn is_needed(entry: &Entry, newer: &[Run], older: &[Run]) -> Result<bool> {
    if newer.is_empty() && !entry.is_tombstone() {
        return Ok(true);
    }
    let probe = Probe::new(&entry.key.user_key);
    if let Some((successor, table)) = runs::newest(runs::suspects(newer, probe), probe)? {
        // A tombstone dies with the last entry that it hides, and this may be that one.
        table.add_dead(if successor.is_tombstone() { bytes_of(&successor) } else { 0 });
        return Ok(false);
    }
    Ok(!entry.is_tombstone() || runs::newest(runs::suspects(older, probe), probe)?.is_some())
}
