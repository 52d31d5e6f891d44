//! How rows are laid out in the store, the one ordered map beneath all layers.
//!
//! A row's key is its shard as four big-endian bytes, its space, a zero byte and its own key.

use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Direction, Rows};
use roost_types::ids::ShardId;
use roost_types::rows::{ShortKey, Span, join};

use super::Space;

/// The store as of one checkpoint: an ordered map that never changes.
pub type StoreView = Arc<dyn Rows>;

/// Holds what the last checkpoint says of the log. It sorts after every shard's rows.
pub(super) const CHECKPOINT_KEY: &[u8] = b"\xff\xff\xff\xffcheckpoint";

const MAX_PAGE_ROWS: usize = 1024;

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

/// Scans in pages that start at `expected` rows and grow, so that the cost follows what is used.
pub(super) fn scan(
    store: &dyn Rows,
    span: Span,
    direction: Direction,
    expected: usize,
) -> impl Iterator<Item = (Bytes, Bytes)> {
    let mut rest = Some(span);
    let mut limit = expected.clamp(1, MAX_PAGE_ROWS);
    let pages = std::iter::from_fn(move || {
        let span = rest.take().filter(|span| !span.is_empty())?;
        let page = store.scan(span.bounds(), direction, limit);
        rest = page.get(limit - 1).map(|(last, _)| span.past(last, direction));
        limit = (limit * 4).min(MAX_PAGE_ROWS);
        Some(page)
    });
    pages.flatten()
}
