//! What a leader has written to its shard and not yet applied.

use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::RowValue;
use roost_types::bugs::Bug;
use roost_types::collections::Map;
use roost_types::ids::LogIndex;
use roost_types::rows::WriteSetBuilder;
use roost_types::rows::edit::{Edit, Edits};

use super::tree::Tree;
use super::view::CommittedSpace;
use super::{PINS, Patch, Space, SpaceView, WriteSet};

/// A space with this many staged rows has several calls in each commit.
const HOT_FROM_ROWS: usize = 16;

/// Room for more of one space's edits is made as they are found.
const EXPECTED_EDITS: usize = 256;

#[derive(Default)]
pub(super) struct Staging {
    spaces: Map<Space, Staged>,
    /// Those that the open entry changes.
    open: Vec<Space>,
    /// Those that may have a view of what lies `beneath` them.
    viewed: Vec<Space>,
}

/// One space's changes in every unapplied entry, and perhaps in some applied ones.
#[derive(Default)]
pub(super) struct Staged {
    pub layer: Arc<Tree>,
    /// Only for a hot space, whose turns would each take the same. No entry has been applied since.
    beneath: Option<Arc<CommittedSpace>>,
    /// The last entry that changed the space.
    pub last: LogIndex,
    /// Applied since the layer was last swept.
    applied_edits: usize,
}

/// Writes to one space in the open entry. Each shows in the next view that is taken.
pub struct OpenRows<'a> {
    layer: &'a mut Tree,
    index: LogIndex,
    /// Of the keys and values that it has been given.
    bytes: usize,
}

impl OpenRows<'_> {
    pub fn patch(&mut self, patch: &Patch) {
        for prefix in &patch.cleared {
            self.edit(Edit::Clear(prefix), &mut Bytes::copy_from_slice);
        }
        patch
            .rows
            .iter()
            .for_each(|(key, value)| self.set(key, value.as_ref().map(RowValue::Shared)));
    }

    /// `None` removes the row.
    #[inline]
    pub fn set(&mut self, key: &[u8], value: Option<RowValue<'_>>) {
        let share = &mut |_: &[u8]| value.map(RowValue::to_bytes).unwrap_or_default();
        self.edit(Edit::Set(key, value.as_deref()), share);
    }

    /// All that the open entry has done to the space so far, each row once.
    pub fn edits(&self) -> Vec<Edit<&[u8]>> {
        let mut edits = Vec::new();
        self.layer.list_edits(self.index, &mut edits);
        edits
    }

    fn edit(&mut self, edit: Edit<&[u8]>, share: &mut dyn FnMut(&[u8]) -> Bytes) {
        self.bytes += edit.size();
        self.layer.edit(edit, self.index, share);
    }
}

impl Staging {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn get(&self, space: &Space) -> Option<&Staged> {
        self.spaces.get(space)
    }

    /// The space's staged rows over its `committed` ones.
    pub fn view(&mut self, space: &Space, committed: impl FnOnce() -> CommittedSpace) -> SpaceView {
        let Some(staged) = self.spaces.get_mut(space) else { return committed().into() };
        let layer = Arc::clone(&staged.layer);
        if layer.repeats.is_none() {
            return SpaceView::from(committed()).under(layer);
        }
        let beneath = staged.beneath.get_or_insert_with(|| {
            self.viewed.push(space.clone());
            Arc::new(committed())
        });
        SpaceView::from(Arc::clone(beneath)).under(layer)
    }

    /// For when committed rows are to change. The views would make that copy them, and keep the old ones.
    pub fn drop_views(&mut self) {
        if Bug::StaleViewBeneath.is_planted() {
            return;
        }
        for space in self.viewed.drain(..) {
            self.spaces.get_mut(&space).into_iter().for_each(|staged| staged.beneath = None);
        }
    }

    /// Returns the size of the keys and values that were written.
    pub fn stage(
        &mut self,
        index: LogIndex,
        space: &Space,
        write: impl FnOnce(&mut OpenRows<'_>),
    ) -> usize {
        let staged = match self.spaces.get_mut(space) {
            Some(staged) => staged,
            None => self.spaces.entry(space.clone()).or_default(),
        };
        if std::mem::replace(&mut staged.last, index) != index {
            assert!(!space.0.contains(&0), "{space:?} has a zero byte in its name");
            let position = if *space == PINS { 0 } else { self.open.len() };
            self.open.insert(position, space.clone());
        }
        let mut rows = OpenRows { layer: Arc::make_mut(&mut staged.layer), index, bytes: 0 };
        write(&mut rows);
        if rows.layer.len() >= HOT_FROM_ROWS {
            rows.layer.repeats.get_or_insert_default();
            rows.layer.defer_sorting(index);
        }
        rows.bytes
    }

    /// However often the entry wrote a row, it carries the row once.
    pub fn seal(&mut self) -> Option<WriteSet> {
        if self.open.is_empty() {
            return None;
        }
        let (mut writes, mut edits) = (WriteSetBuilder::default(), Vec::new());
        for space in self.open.drain(..) {
            let Staged { layer, last, .. } = &self.spaces[&space];
            edits.clear();
            edits.reserve(layer.len().min(EXPECTED_EDITS));
            layer.list_edits(*last, &mut edits);
            writes.add(&space, &edits);
        }
        Some(writes.finish())
    }

    /// The entry has been applied. This layer now only repeats its edits, so they are removed in bulk
    /// later, which saves a search for each.
    pub fn retire(&mut self, applied: LogIndex, writes: &WriteSet) {
        self.drop_views();
        if !self.spaces.is_empty() {
            writes.spaces().for_each(|(space, edits)| self.retire_in(applied, space, edits));
        }
    }

    fn retire_in(&mut self, applied: LogIndex, space: &[u8], edits: Edits<'_>) {
        let Some(staged) = self.spaces.get_mut(space) else { return };
        if staged.last <= applied {
            return drop(self.spaces.remove(space));
        }
        staged.applied_edits += edits.count();
        if 2 * staged.applied_edits >= staged.layer.len() {
            staged.applied_edits = 0;
            Arc::make_mut(&mut staged.layer).retire(applied);
        }
    }
}
