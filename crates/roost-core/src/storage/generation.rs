//! The committed changes to one shard between two checkpoints.

use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::Space;
use super::compact::Compact;
use super::layer::Layer;
use super::patch::Edit;
use crate::collections::Map;
use crate::ids::LogIndex;

/// Roughly what a changed space and a changed row take in memory, beyond their bytes.
const SPACE_OVERHEAD_BYTES: usize = 1100;
const ROW_OVERHEAD_BYTES: usize = 140;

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
    pub fn edit(&mut self, space: &[u8], edits: impl Iterator<Item = Edit<Compact>>) -> usize {
        let edit = |layer: &mut Layer| {
            let rows_before = layer.len();
            edits.for_each(|edit| layer.edit(edit, LogIndex::default()));
            layer.len().saturating_sub(rows_before) * ROW_OVERHEAD_BYTES
        };
        if let Some(layer) = self.layers.get_mut(space) {
            return edit(Arc::make_mut(layer));
        }
        let mut layer = Layer::default();
        let overhead = SPACE_OVERHEAD_BYTES + edit(&mut layer);
        self.layers.insert(Space(Bytes::copy_from_slice(space)), Arc::new(layer));
        self.sorted.take();
        overhead
    }
}
