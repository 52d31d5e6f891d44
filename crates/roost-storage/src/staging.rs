//! What a leader has written to its shard and not yet applied.

use std::sync::Arc;

use roost_types::collections::Map;
use roost_types::ids::LogIndex;
use roost_types::rows::edit::Edits;

use super::compact::Compact;
use super::tree::Tree;
use super::{PINS, Patch, Space, WriteSet};

#[derive(Default)]
pub(super) struct Staging {
    spaces: Map<Space, Staged>,
    /// Those that the open entry changes.
    open: Vec<Space>,
}

/// One space's changes in every unapplied entry, and perhaps in some applied ones.
#[derive(Default)]
pub(super) struct Staged {
    pub layer: Arc<Tree>,
    /// The last entry that changed the space.
    pub last: LogIndex,
    /// Applied since the layer was last swept.
    applied_edits: usize,
}

impl Staging {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn get(&self, space: &Space) -> Option<&Staged> {
        self.spaces.get(space)
    }

    pub fn stage(&mut self, index: LogIndex, space: &Space, patch: Patch) {
        let staged = self.spaces.entry(space.clone()).or_default();
        if std::mem::replace(&mut staged.last, index) != index {
            let position = if *space == PINS { 0 } else { self.open.len() };
            self.open.insert(position, space.clone());
        }
        let layer = Arc::make_mut(&mut staged.layer);
        patch.into_edits().for_each(|edit| layer.edit(edit.map(Compact::from), index));
    }

    /// However often the entry wrote a row, it carries the row once.
    pub fn seal(&mut self) -> Option<WriteSet> {
        let edits = |space| {
            let Staged { layer, last, .. } = &self.spaces[space];
            (space, layer.edits_of(*last))
        };
        let writes =
            (!self.open.is_empty()).then(|| WriteSet::of_edits(self.open.iter().map(edits)));
        self.open.clear();
        writes
    }

    /// The entry has been applied. This layer now only repeats its edits, so they are removed in bulk
    /// later, which saves a search for each.
    pub fn retire(&mut self, applied: LogIndex, writes: &WriteSet) {
        if !self.spaces.is_empty() {
            writes.spaces().for_each(|(space, edits)| self.retire_in(applied, space, edits));
        }
    }

    fn retire_in(&mut self, applied: LogIndex, space: &[u8], edits: Edits<'_>) {
        let Some(staged) = self.spaces.get_mut(space) else { return };
        staged.applied_edits += edits.count();
        if staged.last <= applied {
            self.spaces.remove(space);
        } else if 2 * staged.applied_edits >= staged.layer.len() {
            staged.applied_edits = 0;
            Arc::make_mut(&mut staged.layer).retire(applied);
        }
    }
}
