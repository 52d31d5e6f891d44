//! Keeps the gaps true as checkpoints add rows, and finds new ones as they add marks.
//!
//! The work follows the size of a checkpoint, not of the store: it reads the checkpoint's own
//! tables, and looks round some of their marks.

use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use lsm_tree::{InternalValue, Result, SeqNo};
use roost_sdk::runtime::{Direction, KeyRange};
use xxhash_rust::xxh3::xxh3_64;

use super::gaps::{Gap, Gaps, Step};
use super::runs::Runs;

/// Fewer are passed about as fast as they are jumped.
const MARKS_FOR_GAP: usize = 64;

/// Looking round a mark costs two seeks, so it is done for one in this many. A stretch that keeps
/// growing is soon found all the same, and from then on is followed exactly.
const SAMPLE: usize = 16;

/// The keys whose changes matter to the gaps, each list in order.
#[derive(Default)]
struct News {
    /// Rows that were written within a gap.
    intruders: Vec<Bytes>,
    /// Marks that may be part of a new gap, or of a wider one.
    leads: Vec<Bytes>,
}

/// The gaps of `runs`, given those from before its entries numbered `since` and higher.
pub(super) fn survey(old: &Gaps, runs: &Runs, since: SeqNo) -> Result<Gaps> {
    let News { intruders, leads } = read_news(old, runs, since)?;
    let mut intruders = &intruders[..];
    let mut kept = Gaps::default();
    for (gap, is_sampled) in old.0.iter().zip(sample(since)) {
        let within;
        (within, intruders) = intruders.split_at(intruders.partition_point(|it| gap.contains(it)));
        // A gap whose marks a merge has dropped does no harm, so there is no hurry to notice.
        match within.is_empty() && !is_sampled {
            true => kept.0.push(gap.clone()),
            false => kept.0.extend(parts_worth_keeping(gap, within, runs)?),
        }
    }
    let found = follow_leads(&leads, &kept, runs)?;
    Ok(kept.widened_by(found))
}

/// True once in [`SAMPLE`] times, from a start that differs between checkpoints.
fn sample(seed: SeqNo) -> impl Iterator<Item = bool> {
    let start = xxh3_64(&seed.to_le_bytes()) as usize % SAMPLE;
    (start..).map(|turn| turn % SAMPLE == 0)
}

fn read_news(gaps: &Gaps, runs: &Runs, since: SeqNo) -> Result<News> {
    let (mut news, mut sample) = (News::default(), sample(since));
    let tables = runs.tables().filter(|table| table.get_highest_seqno() >= since);
    for table in tables.filter(|table| table.tombstone_count() > 0 || !gaps.0.is_empty()) {
        for entry in table.scan()? {
            let entry = entry?;
            let key = &*entry.key.user_key;
            if entry.key.seqno < since {
                continue;
            } else if !entry.is_tombstone() {
                news.intruders.extend(gaps.around(key).map(|_| Bytes::copy_from_slice(key)));
            } else if sample.next() == Some(true) || gaps.is_bounded_by(key) {
                news.leads.push(Bytes::copy_from_slice(key));
            }
        }
    }
    news.intruders.sort();
    news.leads.sort();
    Ok(news)
}

/// Cuts the gap at each intruder. It seeks once for each part that it keeps, however many go.
fn parts_worth_keeping(gap: &Gap, intruders: &[Bytes], runs: &Runs) -> Result<Vec<Gap>> {
    let mut parts = Vec::new();
    let mut from = &gap.after;
    while let Some(mark) = mark_that_makes_a_gap(runs, (Excluded(from), gap.range().1))? {
        let (below, above) = intruders.split_at(intruders.partition_point(|it| **it < *mark));
        let after = below.last().unwrap_or(&gap.after).clone();
        parts.push(Gap { after, before: above.first().or(gap.before.as_ref()).cloned() });
        let Some(next) = above.first() else { break };
        from = next;
    }
    Ok(parts)
}

fn mark_that_makes_a_gap(runs: &Runs, range: KeyRange<'_>) -> Result<Option<Bytes>> {
    let mut marks = 0;
    for entry in runs.range(range) {
        let entry = entry?;
        marks += usize::from(entry.is_tombstone());
        if marks == MARKS_FOR_GAP {
            return Ok(Some(key_of(&entry)));
        }
    }
    Ok(None)
}

/// The gaps that the leads lie in, each from one row to the next.
fn follow_leads(mut leads: &[Bytes], known: &Gaps, runs: &Runs) -> Result<Gaps> {
    let mut found = Gaps::default();
    while let Some((lead, rest)) = leads.split_first() {
        let look = |range, direction| first_row(known.walk(runs, range, direction));
        let (after, marks_below) = look((Unbounded, Excluded(&lead[..])), Direction::Descending)?;
        let (before, marks_above) = look((Included(&lead[..]), Unbounded), Direction::Ascending)?;
        let stretch = Gap { after: after.unwrap_or_default(), before };
        // A lead may have been written again since, and so be the row that ends this stretch.
        let is_followed =
            |lead: &Bytes| stretch.before.as_ref().is_none_or(|before| lead <= before);
        leads = &rest[rest.partition_point(is_followed)..];
        found.0.extend((marks_below + marks_above >= MARKS_FOR_GAP).then_some(stretch));
    }
    Ok(found)
}

/// Its key, and how many marks at least come before it.
fn first_row(walk: impl Iterator<Item = Result<Step>>) -> Result<(Option<Bytes>, usize)> {
    let mut marks = 0;
    for step in walk {
        match step? {
            Step::Row(row) => return Ok((Some(key_of(&row)), marks)),
            Step::Mark => marks += 1,
            Step::Jump => marks += MARKS_FOR_GAP,
        }
    }
    Ok((None, marks))
}

/// A copy, since the entry's own key may keep its whole block in memory.
fn key_of(entry: &InternalValue) -> Bytes {
    Bytes::copy_from_slice(&entry.key.user_key)
}
