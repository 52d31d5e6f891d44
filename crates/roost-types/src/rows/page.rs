//! Reads rows a page at a time, so that no read holds the node up for long.

use std::ops::Bound;

use bytes::Bytes;
use roost_api::runtime::{KeyRange, Rows, Stride};
use serde::{Deserialize, Serialize};

use super::successor;

const MAX_ROWS_PER_SCAN: usize = 64;

/// A row's weight in a budget. Tiny rows cost more to handle than their bytes suggest.
pub fn row_cost(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len) + 32
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<(Bytes, Bytes)>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Bytes>,
    /// Of its keys and values.
    pub bytes: usize,
    /// The work of reading it, counted as bytes.
    pub cost: usize,
}

impl Page {
    /// The rows from `start` on, up to the one that reaches `budget`. It ends sooner if it meets
    /// many removed rows, so a page may be empty and not be the last.
    pub fn read(source: &dyn Rows, start: &[u8], budget: usize) -> Self {
        let (mut bytes, mut cost) = (0, 0);
        let range = (Bound::Included(start), Bound::Unbounded);
        let Stride { rows, more_after } =
            fill_page(source, range, MAX_ROWS_PER_SCAN, |key, value| {
                bytes += key.len() + value.len();
                cost += row_cost(key, Some(value));
                cost >= budget
            });
        // A page that ended early among removed rows was as much work as a full one.
        let cost = if more_after.is_some() { cost.max(budget) } else { cost };
        Self { rows, next: more_after.as_deref().map(successor), bytes, cost }
    }

    /// Lets the next page begin at the next row that `outline` has, which is the same space at some
    /// moment since the receiver began to get its changes. The rows between were written later, so
    /// they come as changes. Without this, pages would chase the end of a growing list for ever.
    #[must_use]
    pub fn skipping_newer_than(self, outline: &dyn Rows) -> Self {
        let next = self.next.and_then(|next| {
            let mut stride = outline.stride((Bound::Included(&next), Bound::Unbounded), 1);
            stride.rows.pop().map(|(key, _)| key).or(stride.more_after.as_deref().map(successor))
        });
        Self { next, ..self }
    }
}

/// The first rows of `range`, up to the one that `fills` the page, which is asked of each in turn.
/// It ends sooner if it meets many removed rows, so a page may be empty and not be the last.
pub fn fill_page(
    source: &(impl Rows + ?Sized),
    (start, end): KeyRange<'_>,
    max_rows_per_scan: usize,
    mut fills: impl FnMut(&Bytes, &Bytes) -> bool,
) -> Stride {
    let mut page = Stride::default();
    loop {
        // Each scan doubles the page, so a few huge rows are not read by the hundred.
        let limit = page.rows.len().clamp(2, max_rows_per_scan);
        let start = page.more_after.as_deref().map_or(start, Bound::Excluded);
        let Stride { mut rows, mut more_after } = source.stride((start, end), limit);
        let filled_by = rows.iter().position(|(key, value)| fills(key, value));
        let is_done = filled_by.is_some() || rows.len() < limit;
        if let Some(last) = filled_by.filter(|last| last + 1 < rows.len()) {
            rows.truncate(last + 1);
            more_after = Some(rows[last].0.clone());
        }
        page.rows.extend(rows);
        page.more_after = more_after;
        if is_done {
            return page;
        }
    }
}
