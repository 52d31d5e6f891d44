//! Recent changes to one space, laid over whatever is beneath them.

use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::Direction;
use roost_types::prefetch::{prefetch, prefetch_whole};
use roost_types::rows::Span;
use roost_types::rows::edit::Edits;

use super::arena::Arena;
use super::cow_map::SoughtKey;
use super::cursor::Cursor;
use super::packed::Packed;
use super::reading::ReadTasks;
use super::tree::Tree;

/// The cache lines that a small object's changes take.
const USUAL_PACKED_LINES: usize = 4;

/// Cheap to clone, and later edits do not show in the clone.
#[derive(Clone)]
pub(super) enum Layer {
    Packed(Packed),
    Tree(Arc<Tree>),
}

impl Default for Layer {
    fn default() -> Self {
        Self::Packed(Packed::default())
    }
}

impl Layer {
    /// Applies committed edits. Returns about how many bytes of memory that took.
    pub fn edit(&mut self, edits: Edits<'_>, arena: &mut Arena, tasks: &ReadTasks) -> usize {
        match self {
            Self::Packed(packed) if let Some(merged) = packed.with(edits, arena) => {
                *packed = merged;
                packed.edits().0.len()
            }
            Self::Packed(packed) => {
                let mut tree = Tree::default();
                let bytes = grow(&mut tree, packed.edits(), arena, tasks)
                    + grow(&mut tree, edits, arena, tasks);
                *self = Self::Tree(Arc::new(tree));
                size_of::<Tree>() + bytes
            }
            Self::Tree(tree) => grow(Arc::make_mut(tree), edits, arena, tasks),
        }
    }

    pub fn prefetch(&self) {
        match self {
            Self::Packed(packed) => prefetch(packed.edits().0, USUAL_PACKED_LINES),
            Self::Tree(tree) => prefetch_whole(&**tree),
        }
    }

    pub fn tree(&self) -> Option<&Tree> {
        if let Self::Tree(tree) = self { Some(tree) } else { None }
    }

    /// `None` if the answer lies beneath.
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<Option<Bytes>> {
        match self {
            Self::Packed(packed) => packed.get(key.key),
            Self::Tree(tree) => tree.get(key),
        }
    }

    /// The rows of `span`, where `beneath` scans what this layer covers.
    pub fn scan<'a>(
        &'a self,
        span: Span,
        direction: Direction,
        beneath: impl Fn(Span) -> Cursor<'a> + Copy + 'a,
    ) -> Cursor<'a> {
        match self {
            Self::Packed(packed) => packed.scan(span, direction, beneath),
            Self::Tree(tree) => tree.scan(span, direction, beneath),
        }
    }

    /// The prefixes that hide the rows beneath, in order.
    pub fn cleared(&self) -> Vec<&[u8]> {
        match self {
            Self::Packed(packed) => packed.edits().cleared().collect(),
            Self::Tree(tree) => tree.cleared().collect(),
        }
    }

    /// In order. `None` hides the row beneath.
    pub fn rows(&self) -> Box<dyn Iterator<Item = (&[u8], Option<Bytes>)> + '_> {
        match self {
            Self::Packed(packed) => Box::new(packed.rows()),
            Self::Tree(tree) => Box::new(tree.rows()),
        }
    }
}

fn grow(tree: &mut Tree, edits: Edits<'_>, arena: &mut Arena, tasks: &ReadTasks) -> usize {
    edits.0.len() + tree.edit_all(edits, arena, tasks) + tree.filter_if_large()
}
