//! How rows are laid out in the store, the one ordered map beneath all layers.
//!
//! A row's key is its shard as four big-endian bytes, its space, a zero byte and its own key.

use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::{Direction, Rows, Stride};
use roost_types::ids::ShardId;
use roost_types::rows::{ShortKey, Span, join};

use super::Space;

/// The store as of one checkpoint: an ordered map that never changes.
pub type StoreView = Arc<dyn Rows>;

/// Holds what the last checkpoint says of the log. It sorts after every shard's rows.
pub const CHECKPOINT_KEY: &[u8] = b"\xff\xff\xff\xffcheckpoint";

const MAX_PAGE_ROWS: usize = 1024;

/// A stride ends with the row that reaches this size, or a thousand large ones would take gigabytes.
const STRIDE_BYTES: usize = 1 << 20;

pub(super) fn shard_prefix(shard: ShardId) -> Bytes {
    Bytes::copy_from_slice(&shard.0.to_be_bytes())
}

pub(super) fn row_key(shard: ShardId, space: &[u8], key: &[u8]) -> ShortKey {
    join(&[&shard.0.to_be_bytes(), space, &[0], key])
}

/// The start of `key` that all rows of its space share, if it is long enough to name one.
pub fn space_prefix(key: &[u8]) -> Option<&[u8]> {
    let name_bytes = key.get(size_of::<ShardId>()..)?.iter().position(|&byte| byte == 0)?;
    Some(&key[..=size_of::<ShardId>() + name_bytes])
}

pub(super) fn space_of(row_key: &Bytes) -> Space {
    let prefix = space_prefix(row_key).expect("a zero byte ends each space's name");
    Space(row_key.slice(size_of::<ShardId>()..prefix.len() - 1))
}

/// As many of `rows` as one stride holds.
pub fn first_stride(rows: impl Iterator<Item = (Bytes, Bytes)>, limit: usize) -> Stride {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for row in rows.take(limit) {
        let (key, value) = taken.push_mut(row);
        bytes += value.len();
        if bytes >= STRIDE_BYTES {
            return Stride { more_after: Some(key.clone()), rows: taken };
        }
    }
    Stride::of(taken, limit)
}

/// How the store is read, with the number of rows that are expected.
#[derive(Clone, Copy)]
pub(super) enum Paging {
    Scans(usize),
    /// Only in ascending order. Each is bounded in bytes too.
    Strides(usize),
}

/// Scans in pages that start small and grow, so that the cost follows what is used.
pub(super) fn scan(
    store: &dyn Rows,
    span: Span,
    direction: Direction,
    paging: Paging,
) -> impl Iterator<Item = (Bytes, Bytes)> {
    let (Paging::Scans(expected) | Paging::Strides(expected)) = paging;
    let mut rest = Some(span);
    let mut limit = expected.clamp(1, MAX_PAGE_ROWS);
    let pages = std::iter::from_fn(move || {
        let span = rest.take().filter(|span| !span.is_empty())?;
        let page = match paging {
            Paging::Scans(_) => Stride::of(store.scan(span.bounds(), direction, limit), limit),
            Paging::Strides(_) => store.stride(span.bounds(), limit),
        };
        rest = page.more_after.map(|last| span.past(&last, direction));
        limit = (limit * 4).min(MAX_PAGE_ROWS);
        Some(page.rows)
    });
    pages.flatten()
}
