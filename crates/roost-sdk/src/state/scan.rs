//! Walks a range of rows from either end, merging the turn's writes with what is stored. It
//! fetches in growing batches, so stopping early is cheap.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::rc::Rc;
use std::vec;

use bytes::Bytes;

use super::Draft;
use crate::runtime::{Direction, KeyRange};

const FIRST_BATCH_ROWS: usize = 4;
const MAX_BATCH_ROWS: usize = 256;
/// Rows count against a turn's limit only as they are used, so few large ones are fetched at once.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub struct Scan {
    draft: Rc<Draft>,
    /// The part of the range that has not been walked yet.
    start: Bound<Bytes>,
    end: Bound<Bytes>,
    batch: Option<Batch>,
}

/// The next stored rows at one end of the range.
struct Batch {
    direction: Direction,
    /// The draft's, when they were fetched.
    steps_taken: u64,
    rows: vec::IntoIter<(Bytes, Bytes)>,
    /// How many rows to fetch after these, or `None` if no more are stored.
    next_size: Option<usize>,
}

impl Scan {
    pub(super) fn new(draft: Rc<Draft>, start: Bound<Bytes>, end: Bound<Bytes>) -> Self {
        Self { draft, start, end, batch: None }
    }

    fn step(&mut self, direction: Direction) -> Option<(Bytes, Bytes)> {
        loop {
            self.draft.pace(0);
            let range = remaining(&self.start, &self.end)?;
            let stored = refill(&mut self.batch, &self.draft, range, direction);
            let written = self.draft.first_written(range, direction);
            let order = stored.as_slice().first().map(|(stored, _)| match (&written, direction) {
                (None, _) => std::cmp::Ordering::Less,
                (Some((written, _)), Direction::Ascending) => stored.cmp(written),
                (Some((written, _)), Direction::Descending) => written.cmp(stored),
            });
            // On a tie the stored row is taken too, and the written one hides it.
            let taken = order.filter(|order| order.is_le()).and_then(|_| stored.next());
            let (key, value) = match order {
                Some(std::cmp::Ordering::Less) => taken.map(|(key, value)| (key, Some(value)))?,
                _ => written?,
            };
            match direction {
                Direction::Ascending => self.start = Excluded(key.clone()),
                Direction::Descending => self.end = Excluded(key.clone()),
            }
            if let Some(value) = value {
                return Some((key, value));
            }
        }
    }
}

fn refill<'b>(
    batch: &'b mut Option<Batch>,
    draft: &Draft,
    range: KeyRange,
    direction: Direction,
) -> &'b mut vec::IntoIter<(Bytes, Bytes)> {
    let (steps_taken, next_size) = (draft.steps_taken.get(), Some(FIRST_BATCH_ROWS));
    batch.take_if(|batch| (batch.direction, batch.steps_taken) != (direction, steps_taken));
    let empty = || Batch { direction, steps_taken, rows: Default::default(), next_size };
    let batch = batch.get_or_insert_with(empty);
    if let Some(size) = batch.next_size.filter(|_| batch.rows.len() == 0) {
        batch.rows = draft.scan(range, direction, size).into_iter();
        batch.next_size = (batch.rows.len() == size).then(|| {
            let bytes: usize = batch.rows.as_slice().iter().map(|(_, value)| value.len()).sum();
            (size * MAX_BATCH_BYTES / bytes.max(1)).clamp(1, MAX_BATCH_ROWS.min(size * 4))
        });
    }
    &mut batch.rows
}

/// `None` once the bounds have met, because ordered maps panic on a backward range.
fn remaining<'b>(start: &'b Bound<Bytes>, end: &'b Bound<Bytes>) -> Option<KeyRange<'b>> {
    let open = match (start, end) {
        (Unbounded, _) | (_, Unbounded) => true,
        (Included(start), Included(end)) => start <= end,
        (Included(start) | Excluded(start), Included(end) | Excluded(end)) => start < end,
    };
    open.then(|| (start.as_ref().map(|key| &key[..]), end.as_ref().map(|key| &key[..])))
}

impl Iterator for Scan {
    type Item = (Bytes, Bytes);

    fn next(&mut self) -> Option<Self::Item> {
        self.step(Direction::Ascending)
    }
}

impl DoubleEndedIterator for Scan {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.step(Direction::Descending)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::runtime::Rows;

    struct Counted(BTreeMap<Bytes, Bytes>, AtomicUsize);

    impl Rows for Counted {
        fn get(&self, key: &[u8]) -> Option<Bytes> {
            self.0.get(key).cloned()
        }

        fn scan(&self, range: KeyRange<'_>, from: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
            let rows = self.0.scan(range, from, limit);
            self.1.fetch_add(rows.len(), Relaxed);
            rows
        }
    }

    #[test]
    fn a_scan_of_large_rows_fetches_no_more_than_the_turn_may_read() {
        let value = Bytes::from(vec![0; 1 << 20]);
        let rows = (0..=255).map(|key| (vec![key].into(), value.clone())).collect();
        let rows = Arc::new(Counted(rows, 0.into()));
        let draft = Rc::new(Draft::new(rows.clone(), Default::default()));
        assert_eq!(Scan::new(draft.clone(), Unbounded, Unbounded).take(32).count(), 32);
        assert_eq!(rows.1.load(Relaxed), 32);
        assert_eq!(Scan::new(draft, Unbounded, Unbounded).count(), 256);
    }
}
