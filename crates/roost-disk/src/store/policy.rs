//! Chooses the store's next step. Merges keep the runs few, and cleaning gives space back.
//!
//! No step is chosen unless the disk has room for it.

use std::ops::Bound::{Included, Unbounded};
use std::ops::Range;

use super::merge::Step;
use super::run::{Run, live_bytes_of};
use super::runs;
use super::table::Table;

/// Of keys and values. A table ends with the entry that reaches this.
pub(super) const TABLE_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 4 << 20 };
const SMALL_TABLE_BYTES: u64 = TABLE_BYTES / 4;

/// A table is worth rewriting once this much of it is dead. That bounds the space that stays lost,
/// and cleaning then writes at most four bytes for each that it frees.
const WASTEFUL_SHARE: f64 = 0.2;

/// Less than this in the whole store is not worth a sweep.
const NEGLIGIBLE_BYTES: u64 = TABLE_BYTES / 4;

/// Less than this is left for the next merge or sweep, which may find more in the same tables.
const TOLERATED_BYTES: u64 = 8 * TABLE_BYTES;

/// A merge takes at least so many runs, of which the oldest is at most [`GROWTH`] times the rest.
const MIN_MERGED_RUNS: usize = 4;
const GROWTH: u64 = 3;

/// A scan seeks in every run. With more than these, checkpoints wait for merges.
pub(super) const MAX_RUNS: usize = 32;

/// How the disk is used, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub free: u64,
    /// In the tables that the manifest lists, and the part of that which is dead.
    pub listed: u64,
    pub dead: u64,
    /// In tables that only views still read, or that are about to be freed.
    pub retired: u64,
}

impl Room {
    pub fn new(runs: &[Run], all_tables_bytes: u64, free: u64) -> Self {
        let tables = runs::tables(runs);
        let listed = tables.iter().map(|table| table.file_bytes()).sum();
        let dead = tables.iter().map(|table| table.dead_file_bytes()).sum();
        Self { free, listed, dead, retired: all_tables_bytes - listed }
    }

    /// Whether giving space back matters more than taking new writes.
    pub fn is_tight(&self) -> bool {
        self.dead + self.retired > self.free / 4
    }
}

pub(super) fn is_wasteful(table: &Table) -> bool {
    table.dead_share() >= WASTEFUL_SHARE
}

pub(super) fn is_small(table: &Table) -> bool {
    table.info().bytes < SMALL_TABLE_BYTES
}

/// May mark runs as draining. A sweep cleans every wasteful table, however little is dead in all.
pub(super) fn next_step(runs: &mut [Run], room: Room, is_sweep: bool) -> Option<Step> {
    // A view that is kept for long, as a backup's is, would double all that is rewritten meanwhile.
    if room.retired > room.free {
        return merge_newest(runs, room);
    }
    let tolerated = match (room.is_tight(), is_sweep) {
        (true, _) => 0,
        (false, true) => NEGLIGIBLE_BYTES,
        (false, false) => TOLERATED_BYTES.max(room.listed / 3),
    };
    let clean = |runs: &[Run]| (room.dead > tolerated).then(|| clean(runs, room)).flatten();
    match room.is_tight() && runs.len() <= MAX_RUNS {
        true => clean(runs).or_else(|| merge(runs, room)),
        false => merge(runs, room).or_else(|| clean(runs)),
    }
}

fn clean(runs: &[Run], room: Room) -> Option<Step> {
    let extents = runs
        .iter()
        .enumerate()
        .flat_map(|(position, run)| run.extents().iter().map(move |extent| (position, extent)));
    let fits = |table: &Table| table.file_bytes() - table.dead_file_bytes() <= room.free / 2;
    let (position, extent) = extents
        .filter(|(_, extent)| is_wasteful(&extent.table) && fits(&extent.table))
        // Of equals, this takes the first: a table's first extent.
        .min_by(|(_, one), (_, other)| {
            other.table.dead_share().total_cmp(&one.table.dead_share())
        })?;
    let max_output_bytes = TABLE_BYTES.min(room.free / 2);
    Some(Step { inputs: position..position + 1, start: extent.first.clone(), max_output_bytes })
}

fn merge(runs: &mut [Run], room: Room) -> Option<Step> {
    let inputs = choose_inputs(runs)?;
    let (target, draining) = runs[inputs.clone()].split_last_mut()?;
    let heads = || draining.iter().filter_map(|run| run.extents().first());
    let first = heads().map(|extent| &extent.first).min()?;
    let start = target.around(first).map_or(first, |extent| &extent.first).clone();
    // An input's table is freed only once the merge has passed its end.
    let held: u64 = heads().map(|extent| extent.table.file_bytes()).sum();
    if held + 2 * TABLE_BYTES > room.free {
        return None;
    }
    draining.iter_mut().for_each(|run| run.is_draining = true);
    Some(Step { inputs, start, max_output_bytes: TABLE_BYTES })
}

/// Keeps the runs few with little room: it takes only the newest, which are small and seldom viewed.
fn merge_newest(runs: &mut [Run], room: Room) -> Option<Step> {
    let mut bytes = 0;
    let fits = |run: &&Run| {
        bytes += run.live_bytes();
        bytes <= room.free / 4
    };
    let newest = runs.iter().take_while(fits).count();
    let is_needed = runs.len() > MAX_RUNS / 2;
    is_needed.then(|| merge(&mut runs[..newest], room)).flatten()
}

/// A merge of newer runs goes ahead of one that has begun, so a long one lets none pile up. It must be
/// much shorter than what is left of that, or a store that is short of time would finish no merge.
fn choose_inputs(runs: &[Run]) -> Option<Range<usize>> {
    let idle = runs.iter().take_while(|run| !run.is_draining).count();
    let (mut newer_bytes, mut count) = (0, 0);
    for (position, run) in runs[..idle].iter().enumerate() {
        let bytes = run.live_bytes().max(SMALL_TABLE_BYTES);
        count = if bytes <= GROWTH * newer_bytes { position + 1 } else { count };
        newer_bytes += bytes;
    }
    let newest = (count >= MIN_MERGED_RUNS).then_some(0..count);
    let Some(draining) = runs[idle..].iter().position(|run| !run.is_draining) else {
        return newest;
    };
    let begun = idle..idle + draining + 1;
    let bytes: u64 = runs[..count].iter().map(Run::live_bytes).sum();
    newest.filter(|_| GROWTH * bytes < bytes_left(&runs[begun.clone()])).or(Some(begun))
}

/// About how much a merge that has begun has yet to read.
fn bytes_left(inputs: &[Run]) -> u64 {
    let heads = inputs.iter().filter(|run| run.is_draining).filter_map(|run| run.extents().first());
    let Some(head) = heads.map(|extent| &extent.first[..]).min() else { return 0 };
    inputs.iter().map(|run| live_bytes_of(run.overlapping((Included(head), Unbounded)))).sum()
}
