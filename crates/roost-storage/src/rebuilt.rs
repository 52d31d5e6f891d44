//! A shard's rows in memory, put together from write sets outside any node.

use std::sync::Arc;

use bytes::Bytes;
use roost_types::ids::ShardId;
use roost_types::rows::edit::Edit;

use super::{ShardView, SharedRows, Span, StoreView, WriteSet, store};

pub struct RebuiltShard {
    shard: ShardId,
    rows: SharedRows,
}

impl RebuiltShard {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, rows: SharedRows::default() }
    }

    /// It copies what it keeps, so that one row does not hold a whole file in memory.
    pub fn apply(&mut self, writes: &WriteSet, wants_space: impl Fn(&[u8]) -> bool) {
        let SharedRows(rows) = &mut self.rows;
        for (space, edits) in writes.spaces().filter(|(space, _)| wants_space(space)) {
            let full = |key| Bytes::copy_from_slice(&store::row_key(self.shard, space, key));
            for edit in edits {
                match edit {
                    Edit::Clear(it) => drop(rows.remove_range(Span::of_prefix(&full(it)).bounds())),
                    Edit::Set(key, None) => rows.remove(&full(key)),
                    Edit::Set(key, Some(value)) => rows.insert(full(key), value),
                }
            }
        }
    }

    pub fn into_view(self) -> ShardView {
        ShardView::stored(self.shard, &(Arc::new(self.rows) as StoreView))
    }
}
