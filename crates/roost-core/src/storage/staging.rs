//! What a leader has written to its shard and not yet applied.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use super::compact::Compact;
use super::layer::Layer;
use super::patch::Edit;
use super::{Patch, Space, WriteSet};
use crate::collections::Map;
use crate::ids::LogIndex;

#[derive(Default)]
pub(super) struct Staging {
    /// The changes of every unapplied entry, and the last such entry, for each space.
    spaces: Map<Space, (Arc<Layer>, LogIndex)>,
    /// The open entry. However often it writes a row, it carries the row once.
    open: Map<Space, Patch>,
}

impl Staging {
    pub fn get(&self, space: &Space) -> Option<&(Arc<Layer>, LogIndex)> {
        self.spaces.get(space)
    }

    pub fn stage(&mut self, index: LogIndex, space: &Space, patch: Patch) {
        let (layer, last) = self.spaces.entry(space.clone()).or_default();
        *last = index;
        let layer = Arc::make_mut(layer);
        patch.edits().for_each(|edit| layer.edit(edit.map(Compact::from), index));
        match self.open.entry(space.clone()) {
            Entry::Occupied(open) => open.into_mut().absorb(patch),
            Entry::Vacant(open) => drop(open.insert(patch)),
        }
    }

    pub fn seal(&mut self) -> Option<WriteSet> {
        if self.open.is_empty() {
            return None;
        }
        let writes = WriteSet::of(&self.open);
        // Walking a table costs its capacity, so one large entry must not tax all that follow.
        let spaces = self.open.len();
        self.open.clear();
        self.open.shrink_to(4 * spaces);
        Some(writes)
    }

    /// Lets go of the edits of an entry that has been applied.
    pub fn retire(&mut self, applied: LogIndex, space: &[u8], edits: &[Edit<&[u8]>]) {
        match self.spaces.get_mut(space) {
            Some((_, last)) if *last <= applied => drop(self.spaces.remove(space)),
            Some((layer, _)) => {
                let layer = Arc::make_mut(layer);
                edits.iter().for_each(|edit| layer.retire(edit, applied));
            }
            None => {}
        }
    }
}
