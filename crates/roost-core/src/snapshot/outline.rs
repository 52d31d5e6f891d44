//! Mending a copy whose missed changes nobody knows, as after a move or a failover.
//!
//! The copy sends a hash for each chunk of its rows, and pages leave out the chunks that are still
//! right. The copy checks each of those again as the page arrives, so an outline that has gone out
//! of date costs a page and never a wrong row.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use roost_storage::SharedRows;
use roost_storage::copier::Page;
use roost_types::wire::snapshot::RangeHash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A chunk that lies across two pages is sent, so a page must have many.
const CHUNKS_PER_PAGE: usize = 64;
const MAX_CHUNKS: usize = 4096;

pub fn matches<'a>(chunk: &RangeHash, rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> bool {
    rows.fold(0, |hash, (key, value)| with_row(hash, key, value)) == chunk.hash
}

fn with_row(hash: u64, key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64_with_seed(key, hash))
}

/// Chunks that cover every key, in order. `bytes` is the size of the rows.
pub fn of(rows: &SharedRows, bytes: usize, page_bytes: usize) -> VecDeque<RangeHash> {
    let chunk_bytes = (bytes / MAX_CHUNKS).max(page_bytes / CHUNKS_PER_PAGE).max(1);
    let starting = |start| RangeHash { start, end: None, hash: 0 };
    let (mut chunks, mut open, mut open_bytes) = (VecDeque::new(), starting(Bytes::new()), 0);
    for (key, value) in rows.starting_at(b"") {
        if open_bytes >= chunk_bytes {
            let end = open.end.insert(Bytes::copy_from_slice(key)).clone();
            chunks.push_back(std::mem::replace(&mut open, starting(end)));
            open_bytes = 0;
        }
        open.hash = with_row(open.hash, key, value);
        open_bytes += key.len() + value.len();
    }
    chunks.push_back(open);
    chunks
}

/// The page that begins at `start`, without the chunks that match, and those chunks. The outline
/// loses all that the page has passed.
pub fn thin(
    page: Arc<Page>,
    start: &Bytes,
    outline: &mut VecDeque<RangeHash>,
) -> (Arc<Page>, Vec<RangeHash>) {
    let ends_within = |chunk: &mut RangeHash| match (&chunk.end, &page.next) {
        (_, None) => true,
        (end, Some(next)) => end.as_ref().is_some_and(|end| end <= next),
    };
    let is_right = |chunk: &RangeHash| {
        let first = page.rows.partition_point(|(key, _)| *key < chunk.start);
        let rows = page.rows[first..].iter().map(|(key, value)| (&key[..], &value[..]));
        chunk.start >= *start && matches(chunk, rows.take_while(|(key, _)| chunk.contains(key)))
    };
    let kept: Vec<_> =
        std::iter::from_fn(|| outline.pop_front_if(ends_within)).filter(is_right).collect();
    if kept.is_empty() {
        return (page, kept);
    }
    let differs = |(key, _): &&(Bytes, Bytes)| !kept.iter().any(|chunk| chunk.contains(key));
    let rows = page.rows.iter().filter(differs).cloned().collect();
    (Arc::new(Page { rows, next: page.next.clone(), ..*page }), kept)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: usize = 32 << 10;

    fn seats(sold: impl Fn(u32) -> bool) -> SharedRows {
        let row = |seat: u32| {
            let value = if sold(seat) { "sold" } else { "free" };
            (Bytes::copy_from_slice(&seat.to_be_bytes()), Bytes::from(value))
        };
        SharedRows((0..20_000).map(row).collect())
    }

    /// The rows that pages of `new` carry to a copy of `old`.
    fn rows_sent(old: &SharedRows, new: &SharedRows) -> Vec<(Bytes, Bytes)> {
        let (mut outline, mut sent) = (of(old, 8 * old.0.len(), PAGE_BYTES), Vec::new());
        let mut next = Some(Bytes::new());
        while let Some(start) = next {
            let (page, _) =
                thin(Arc::new(Page::read(new, &start, PAGE_BYTES)), &start, &mut outline);
            sent.extend(page.rows.iter().cloned());
            next = page.next.clone();
        }
        sent
    }

    #[test]
    fn every_changed_row_is_sent_and_few_others() {
        let sent = rows_sent(&seats(|_| false), &seats(|seat| seat % 4000 == 7));
        assert_eq!(sent.iter().filter(|(_, value)| value == "sold").count(), 5);
        assert!(sent.len() < 2000, "{} of 20,000 rows", sent.len());
    }

    #[test]
    fn a_chunk_that_lost_a_row_is_not_kept() {
        let (old, mut new) = (seats(|_| false), seats(|_| false));
        new.0.remove(&3_u32.to_be_bytes()[..]);
        assert_eq!(rows_sent(&old, &new)[0].0, 0_u32.to_be_bytes()[..]);
    }
}
