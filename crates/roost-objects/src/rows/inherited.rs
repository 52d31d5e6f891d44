//! A new leader's walk over rows that wait in its shard, such as mail, a page at a time.
//!
//! One step over all of them could outlast the leases of every shard on the thread. The walk keeps its
//! own pace and is not background work, since a purchase may wait for any of them.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_storage::end_of;
use roost_types::time::Instant;

pub const ROWS_PER_PAGE: usize = 512;
pub const PAGE_GAP: Duration = Duration::from_millis(5);

/// A large row counts as one for each so many bytes.
const BYTES_PER_ROW: usize = 2048;

/// What a stride counts for at least, since it may have passed only removed rows.
const ROWS_PER_STRIDE: usize = 16;

pub struct InheritedRows {
    prefix: &'static [u8],
    /// All rows up to this key have been read. `None` once the walk has ended.
    read_through: Option<Bytes>,
    page_at: Instant,
}

impl InheritedRows {
    pub fn unread(prefix: &'static [u8], now: Instant) -> Self {
        Self { prefix, read_through: Some(Bytes::from_static(prefix)), page_at: now }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.read_through.as_ref().map(|_| self.page_at)
    }

    pub fn is_read(&self) -> bool {
        self.read_through.is_none()
    }

    pub fn next_page(&mut self, rows: &impl Rows, now: Instant) -> Vec<(Bytes, Bytes)> {
        let (mut page, mut left, end) = (Vec::new(), ROWS_PER_PAGE, end_of(self.prefix));
        while let Some(after) = self.read_through.take_if(|_| left > 0) {
            let stride =
                rows.stride((Excluded(&after), end.as_deref().map_or(Unbounded, Excluded)), left);
            let bytes: usize = stride.rows.iter().map(|(_, value)| value.len()).sum();
            let cost = stride.rows.len().max(bytes / BYTES_PER_ROW).max(ROWS_PER_STRIDE);
            left = left.saturating_sub(cost);
            page.extend(stride.rows);
            self.read_through = stride.more_after;
        }
        self.page_at = now + PAGE_GAP;
        page
    }

    /// Whether an unread row may lie between the keys. If so, the walk will also come to `before`.
    pub fn may_lie_between(&self, rows: &impl Rows, after: &Bytes, before: &Bytes) -> bool {
        let after = self.read_through.as_ref().map(|read| read.max(after));
        after.filter(|&after| after < before).is_some_and(|after| {
            let stride = rows.stride((Excluded(after), Excluded(before)), 1);
            !stride.rows.is_empty() || stride.more_after.is_some()
        })
    }
}
