//! Reads rows a page at a time, so that no read holds the node up for long.

use std::ops::Bound;

use bytes::Bytes;
use roost_sdk::runtime::{KeyRange, Rows, Stride};

/// The first rows of `range`, up to the one that `fills` the page, which is asked of each in turn.
/// It ends sooner if it meets many removed rows, so a page may be empty and not be the last.
pub(crate) fn fill_page(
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
