//! Adds a checkpoint to the runs.
//!
//! The work follows the size of the checkpoint, not that of the store or of the ranges it clears.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::panic::resume_unwind;
use std::thread;

use bytes::Bytes;
use fastrand::Rng;
use lsm_tree::{Result, ValueType};
use roost_core::storage::{CHECKPOINT_KEY, Change, Headway, Span};
use roost_sdk::runtime::Direction::{Ascending, Descending};
use roost_sdk::runtime::KeyRange;

use super::pass::RunsPass;
use super::policy::TABLE_BYTES;
use super::run::{Extent, Run};
use super::runs::{self, TablesAround};
use super::table::{
    Entry, Probe, Table, TableName, TableWriter, Tables, WrittenTable, bytes_of, key_of,
    stands_alone,
};

/// A range with this many entries is cut out of the runs. Fewer get tombstones, since each cut
/// lengthens the manifest, and a scan passes so few about as fast as it seeks.
const ENTRIES_FOR_CUT: usize = 64;
/// So is one with this many bytes, which then need not be read to be freed.
const BYTES_FOR_CUT: u64 = 256 << 10;
/// Bounds the memory that clearing many small ranges takes. Further ones are cut.
const MAX_CLEARED_KEYS: usize = 1 << 18;

/// Looking round a tombstone costs two seeks, so it is done for one in this many.
const TOMBSTONES_PER_LOOK: u32 = 16;

/// About one overwritten row is read for each so many bytes, to estimate what has died.
const BYTES_PER_SAMPLE: u64 = 4 << 10;

/// Clears the ranges, which come in order and do not overlap, and then makes the changes.
pub(super) fn ingest(
    runs: &mut Vec<Run>,
    tables: &mut Tables,
    cleared: impl Iterator<Item = Span>,
    changes: impl Iterator<Item = Change>,
    random: &mut Rng,
    helpers: usize,
    headway: &Headway,
) -> Result<()> {
    let mut removed = clear(runs, cleared, headway)?.into_iter().peekable();
    let mut changes = changes.peekable();
    let changes = std::iter::from_fn(|| {
        let comes_first = |key: &Bytes| changes.peek().is_none_or(|(rival, _)| key < rival);
        if let Some(key) = removed.next_if(comes_first) {
            return Some((key, None));
        }
        changes.next().inspect(|(key, _)| drop(removed.next_if_eq(key)))
    });
    let mut older = TablesAround::new(runs);
    let changes = changes.inspect(|_| headway.note());
    let entries = changes.filter_map(|change| entry_of(&mut older, change, random).transpose());
    let run = write_run(tables, entries, helpers)?;
    runs.insert(0, run);
    drop_old_summaries(runs);
    cut_tombstones(runs, 1, random, headway)
}

/// Each can be megabytes, and all that is left of a run. Small ones wait for a merge, as any dead row does.
fn drop_old_summaries(runs: &mut [Run]) {
    let has_summary = |run: &&mut Run| run.around(CHECKPOINT_KEY).is_some();
    for run in runs.iter_mut().filter(has_summary).skip(1) {
        if let [rows @ .., last] = run.extents()
            && last.first == CHECKPOINT_KEY
            && last.table.has_large_block()
        {
            *run = Run::new(rows.to_vec(), run.is_draining);
        }
    }
}

/// Cuts the large ranges out, and returns the keys in the small ones.
fn clear(
    runs: &mut [Run],
    cleared: impl Iterator<Item = Span>,
    headway: &Headway,
) -> Result<Vec<Bytes>> {
    let mut pass = RunsPass::new(runs, Ascending, headway);
    let (mut holes, mut keys) = (Vec::new(), Vec::new());
    for span in cleared {
        let (before, mut bytes) = (keys.len(), 0);
        let is_large = |keys: &[Bytes], bytes| {
            keys.len() >= MAX_CLEARED_KEYS.min(before + ENTRIES_FOR_CUT) || bytes >= BYTES_FOR_CUT
        };
        for entry in pass.entries(span.bounds())? {
            let entry = entry?;
            bytes += bytes_of(&entry);
            keys.push(key_of(&entry));
            if is_large(&keys, bytes) {
                keys.truncate(before);
                holes.push(span.clone());
                break;
            }
        }
    }
    drop(pass);
    runs::cut(runs, &holes, headway)?;
    Ok(keys)
}

fn entry_of(
    older: &mut TablesAround<'_>,
    (key, value): Change,
    random: &mut Rng,
) -> Result<Option<Entry>> {
    let (tables, probe) = (older.of(&key), Probe::new(&key));
    let Some(value) = value else {
        // Most removed rows came and went between two checkpoints, and need no tombstone.
        return Ok(count_removed(tables, probe)?.then(|| Entry::new_tombstone(key, 0)));
    };
    count_overwritten(tables, probe, random)?;
    Ok(Some(Entry::from_components(key, value, 0, ValueType::Value)))
}

/// With any `helpers`, this thread only gathers each table's entries, and so many others write them.
fn write_run(
    tables: &mut Tables,
    entries: impl Iterator<Item = Result<Entry>>,
    helpers: usize,
) -> Result<Run> {
    let (mut entries, mut written) = (entries.peekable(), Vec::new());
    thread::scope(|scope| -> Result<()> {
        let mut writing = VecDeque::new();
        while entries.peek().is_some() {
            let (table, own) = (tables.name_next(), one_table_of(&mut entries));
            if helpers == 0 {
                written.push(fill(table, own)?);
                continue;
            }
            let own = Vec::from_iter(own);
            writing.push_back(thread::Builder::new().spawn_scoped(scope, || fill(table, own))?);
            let may_go_on = if entries.peek().is_some() { helpers } else { 0 };
            for helper in writing.drain(..writing.len().saturating_sub(may_go_on)) {
                written.push(helper.join().unwrap_or_else(|panic| resume_unwind(panic))?);
            }
        }
        Ok(())
    })?;
    let adopted = written.into_iter().flatten().map(|it| tables.adopt(it).map(Extent::whole));
    Ok(Run::new(adopted.collect::<Result<_>>()?, false))
}

fn one_table_of(
    entries: &mut Peekable<impl Iterator<Item = Result<Entry>>>,
) -> impl Iterator<Item = Result<Entry>> {
    let mut bytes = 0;
    std::iter::from_fn(move || {
        if let Ok(next) = entries.peek()? {
            if bytes >= TABLE_BYTES || bytes > 0 && stands_alone(next) {
                return None;
            }
            bytes += bytes_of(next);
        }
        entries.next()
    })
}

fn fill(
    name: TableName,
    entries: impl IntoIterator<Item = Result<Entry>>,
) -> Result<Option<WrittenTable>> {
    let mut table = TableWriter::create(name, false)?;
    entries.into_iter().try_for_each(|entry| table.add(entry?))?;
    table.finish()
}

/// Reads one in several of a table's rows if they are all small, and counts it that many times.
fn count_overwritten<'a>(
    tables: impl Iterator<Item = &'a Table> + Clone,
    probe: Probe<'_>,
    random: &mut Rng,
) -> Result<()> {
    let one_in = |table: &Table| (BYTES_PER_SAMPLE / table.info().largest_entry.max(1)).max(1);
    let draw = random.f64();
    let is_sampled = |table: &Table| draw * (one_in(table) as f64) < 1.0;
    // The draw comes first, since asking every filter would be most of a checkpoint's work.
    if !tables.clone().any(|table| is_sampled(table) && table.may_contain(probe)) {
        return Ok(());
    }
    for table in tables.filter(|it| it.may_contain(probe)).take_while(|table| is_sampled(table)) {
        if let Some(entry) = table.get(probe)? {
            table.add_dead(bytes_of(&entry) * one_in(table));
            break;
        }
    }
    Ok(())
}

/// Returns whether there was a row to remove.
fn count_removed<'a>(tables: impl Iterator<Item = &'a Table>, probe: Probe<'_>) -> Result<bool> {
    let found = runs::newest(tables.filter(|it| it.may_contain(probe)), probe)?;
    let row = found.filter(|(entry, _)| !entry.is_tombstone());
    Ok(row.inspect(|(entry, table)| table.add_dead(bytes_of(entry))).is_some())
}

/// Cuts out the long stretches with no row that the tombstones of the newest `count` runs lie in.
///
/// A consumed queue or a trimmed log leaves millions in a row. Passing them one by one would hold
/// the node's thread up past its leases.
pub(super) fn cut_tombstones(
    runs: &mut [Run],
    count: usize,
    random: &mut Rng,
    headway: &Headway,
) -> Result<()> {
    let mut leads = Vec::new();
    let extents = runs[..count].iter().flat_map(Run::extents);
    for extent in extents.filter(|extent| extent.table.has_tombstones()) {
        headway.note();
        for entry in extent.entries(extent.range()) {
            let entry = entry?;
            let is_lead = entry.is_tombstone() && random.u32(..TOMBSTONES_PER_LOOK) == 0;
            leads.extend(is_lead.then(|| key_of(&entry)));
        }
    }
    leads.sort_unstable();
    let holes = long_stretches(runs, &leads, headway)?;
    runs::cut(runs, &holes, headway)
}

/// One pass finds where the stretch around each of the sorted `leads` ends, and one where it begins.
fn long_stretches(runs: &[Run], mut leads: &[Bytes], headway: &Headway) -> Result<Vec<Span>> {
    let (mut pass, mut ends) = (RunsPass::new(runs, Ascending, headway), Vec::new());
    while let Some(lead) = leads.first() {
        let (before, above) = first_row(&mut pass, (Included(lead), Unbounded))?;
        // An old tombstone's key may have a row again, which then ends its own stretch.
        leads = &leads[leads.partition_point(|it| before.as_ref().is_none_or(|end| it <= end))..];
        ends.push((lead, before, above));
    }
    let (mut pass, mut holes) = (RunsPass::new(runs, Descending, headway), Vec::new());
    for (lead, before, above) in ends.into_iter().rev() {
        let (after, below) = first_row(&mut pass, (Unbounded, Excluded(lead)))?;
        let (after, before) = (after.as_deref(), before.as_deref());
        let stretch = (after.map_or(Unbounded, Excluded), before.map_or(Unbounded, Excluded));
        holes.extend((below + above >= ENTRIES_FOR_CUT).then(|| Span::of(stretch)));
    }
    holes.reverse();
    Ok(holes)
}

/// Its key, and how many tombstones come before it.
fn first_row(pass: &mut RunsPass<'_>, range: KeyRange<'_>) -> Result<(Option<Bytes>, usize)> {
    let mut tombstones = 0;
    for entry in pass.entries(range)? {
        match entry? {
            entry if entry.is_tombstone() => tombstones += 1,
            row => return Ok((Some(key_of(&row)), tombstones)),
        }
    }
    Ok((None, tombstones))
}
