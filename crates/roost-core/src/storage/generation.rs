//! The committed changes to one shard between two checkpoints.

use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::Space;
use super::layer::Layer;
use super::patch::Edit;
use crate::collections::Map;
use crate::ids::LogIndex;

/// Roughly what a changed space and a changed row take in memory, beyond their bytes.
const SPACE_OVERHEAD_BYTES: usize = 1000;
const ROW_OVERHEAD_BYTES: usize = 100;

#[derive(Clone, Default)]
pub(super) struct Generation {
    /// The shard was cleared, so nothing older shows through.
    pub hides_older: bool,
    layers: Map<Space, Arc<Layer>>,
    /// The keys of `layers`. Requests need no order, so they do not pay for it.
    sorted: OnceLock<Vec<Space>>,
}

impl Generation {
    pub fn cleared() -> Self {
        Self { hides_older: true, ..Self::default() }
    }

    pub fn layer(&self, space: &Space) -> Option<&Arc<Layer>> {
        self.layers.get(space)
    }

    pub fn spaces(&self) -> &[Space] {
        self.sorted.get_or_init(|| {
            let mut spaces: Vec<_> = self.layers.keys().cloned().collect();
            spaces.sort_unstable();
            spaces
        })
    }

    pub fn next_space(&self, from: Bound<&Space>) -> Option<&Space> {
        let spaces = self.spaces();
        spaces.get(spaces.partition_point(|space| match from {
            Bound::Included(from) => space < from,
            Bound::Excluded(from) => space <= from,
            Bound::Unbounded => false,
        }))
    }

    /// Returns the bytes of overhead that this added.
    pub fn edit(&mut self, space: Space, edits: impl Iterator<Item = Edit<Bytes>>) -> usize {
        let mut overhead = 0;
        let layer = self.layers.entry(space).or_insert_with(|| {
            overhead = SPACE_OVERHEAD_BYTES;
            self.sorted.take();
            Arc::default()
        });
        let layer = Arc::make_mut(layer);
        let rows_before = layer.len();
        edits.for_each(|edit| layer.edit(edit, LogIndex::default()));
        overhead + layer.len().saturating_sub(rows_before) * ROW_OVERHEAD_BYTES
    }
}
