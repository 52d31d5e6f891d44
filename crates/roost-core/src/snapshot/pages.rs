//! The pages that fill a copy. Reading one holds up the node's requests, so they are small and
//! spaced out.

use std::collections::VecDeque;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Rows, Stride};

use super::feed::Feed;
use super::letter::Page;
use crate::storage::{fill_page, successor};
use crate::time::Instant;

const PAGE_BYTES: usize = 64 << 10;
const PAGE_ROWS: usize = 1024;
const MAX_ROWS_PER_SCAN: usize = 64;
const PAUSE_PER_ROW: Duration = Duration::from_micros(2);
const PAUSE_PER_KIB_SENT: Duration = Duration::from_micros(30);

pub fn read_page(source: &dyn Rows, start: &Bytes) -> Page {
    let (mut count, mut bytes) = (0, 0);
    let range = (Bound::Included(&start[..]), Bound::Unbounded);
    let Stride { rows, more_after } = fill_page(source, range, MAX_ROWS_PER_SCAN, |key, value| {
        count += 1;
        bytes += key.len() + value.len();
        count >= PAGE_ROWS || bytes >= PAGE_BYTES
    });
    Page { rows, next: more_after.as_deref().map(successor), bytes }
}

pub fn pause_after(page: &Page, receivers: usize) -> Duration {
    let sent_kib = (page.bytes * receivers) >> 10;
    PAUSE_PER_ROW * page.rows.len().max(1) as u32 + PAUSE_PER_KIB_SENT * sent_kib as u32
}

/// The feeds that have pages to send take turns, with a pause after each page.
pub struct PageTurns<K> {
    waiting: VecDeque<K>,
    next_at: Instant,
}

impl<K> Default for PageTurns<K> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), next_at: Instant::default() }
    }
}

impl<K: PartialEq + Clone> PageTurns<K> {
    pub fn enlist(&mut self, key: &K, feed: &Feed) {
        if feed.has_pages_to_send() && !self.waiting.contains(key) {
            self.waiting.push_back(key.clone());
        }
    }

    /// `send_page` is [`Feed::send_page`] of the feed with that key.
    pub fn run(&mut self, now: Instant, mut send_page: impl FnMut(&K) -> Option<Duration>) {
        while self.next_at <= now
            && let Some(key) = self.waiting.pop_front()
        {
            if let Some(pause) = send_page(&key) {
                self.next_at = now + pause;
                self.waiting.push_back(key);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_at)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn large_rows_after_many_small_ones_make_no_large_page() {
        let large = Bytes::from(vec![0; 2 << 20]);
        let row = |n: u16| {
            let value = if n < 600 { Bytes::new() } else { large.clone() };
            (Bytes::copy_from_slice(&n.to_be_bytes()), value)
        };
        let source: BTreeMap<_, _> = (0..700).map(row).collect();
        let (mut next, mut keys) = (Some(Bytes::new()), Vec::new());
        while let Some(start) = next {
            let page = read_page(&source, &start);
            assert!(page.bytes <= PAGE_BYTES + large.len());
            keys.extend(page.rows.into_iter().map(|(key, _)| key));
            next = page.next;
        }
        assert!(keys.iter().eq(source.keys()));
    }
}
