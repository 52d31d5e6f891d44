//! Views of rows that stay as they were when they were taken.

use std::cell::LazyCell;
use std::ops::{Bound, Deref};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_types::ids::ShardId;
use roost_types::rows::{ShortKey, Span};

use super::Space;
use super::cow_map::SoughtKey;
use super::cursor::Cursor;
use super::generation::Generation;
use super::layer::Layer;
use super::store::{self, Paging, StoreView, first_stride};
use super::tree::Tree;

/// One space as it was at some moment. Cheap to take, and later writes do not show in it.
/// While it is held, a write copies only the few nodes of a tree that lead to its row.
#[derive(Clone)]
pub struct SpaceView {
    staged: Option<Arc<Tree>>,
    beneath: Beneath,
}

#[derive(Clone)]
enum Beneath {
    Own(CommittedSpace),
    Shared(Arc<CommittedSpace>),
}

#[derive(Clone)]
pub(super) struct CommittedSpace {
    shard: ShardId,
    space: Space,
    /// Since the last checkpoint began, and being checkpointed.
    layers: [Option<Layer>; 2],
    store: Option<StoreView>,
}

impl From<CommittedSpace> for SpaceView {
    fn from(committed: CommittedSpace) -> Self {
        Self { staged: None, beneath: Beneath::Own(committed) }
    }
}

impl From<Arc<CommittedSpace>> for SpaceView {
    fn from(committed: Arc<CommittedSpace>) -> Self {
        Self { staged: None, beneath: Beneath::Shared(committed) }
    }
}

impl SpaceView {
    #[inline]
    pub(super) fn under(mut self, staged: Arc<Tree>) -> Self {
        self.staged = Some(staged);
        self
    }

    #[inline]
    fn committed(&self) -> &CommittedSpace {
        match &self.beneath {
            Beneath::Own(committed) => committed,
            Beneath::Shared(committed) => committed,
        }
    }

    fn cursor(&self, span: Span, direction: Direction, paging: Paging) -> Cursor<'_> {
        let beneath = move |span| self.committed().cursor(0, span, direction, paging);
        match &self.staged {
            Some(staged) => staged.scan(span, direction, beneath),
            None => beneath(span),
        }
    }
}

impl CommittedSpace {
    /// Asks for the filters of a large space. `stored_key` is the key as the store has it.
    #[inline]
    fn prefetch(&self, key: &SoughtKey<'_>, stored_key: &impl Deref<Target = ShortKey>) {
        let large =
            || self.layers.iter().flatten().filter_map(Layer::tree).filter(|it| it.is_large());
        large().for_each(|tree| tree.prefetch_filter(key));
        if let (Some(store), Some(_)) = (&self.store, large().next()) {
            store.prefetch(stored_key);
        }
    }

    #[inline]
    fn stored_key(&self, key: &[u8]) -> impl Deref<Target = ShortKey> {
        LazyCell::new(|| store::row_key(self.shard, &self.space.0, key))
    }

    fn get(&self, key: &SoughtKey<'_>) -> Option<Bytes> {
        let stored_key = self.stored_key(key.key);
        self.prefetch(key, &stored_key);
        let recent = self.layers.iter().flatten().find_map(|layer| layer.get(key));
        recent.unwrap_or_else(|| self.store.as_ref()?.get(&stored_key))
    }

    fn cursor(&self, depth: usize, span: Span, direction: Direction, paging: Paging) -> Cursor<'_> {
        let beneath = move |span| self.cursor(depth + 1, span, direction, paging);
        match (self.layers.get(depth), &self.store) {
            (Some(Some(layer)), _) => layer.scan(span, direction, beneath),
            (Some(None), _) => beneath(span),
            (None, Some(store)) => {
                let prefix = store::row_key(self.shard, &self.space.0, &[]);
                let rows = store::scan(&**store, span.under(&prefix), direction, paging);
                let skipped = prefix.len();
                Box::new(rows.map(move |(mut key, value)| {
                    key.advance(skipped);
                    (key, value)
                }))
            }
            (None, None) => Box::new(std::iter::empty()),
        }
    }
}

impl Rows for SpaceView {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let (key, committed) = (&SoughtKey::new(key), self.committed());
        let Some(staged) = &self.staged else { return committed.get(key) };
        let repeats = staged.repeats.as_deref();
        if let Some(value) = repeats.and_then(|repeats| repeats.get(key)) {
            return value.clone();
        }
        if let Some(value) = staged.get(key) {
            return value;
        }
        let value = committed.get(key);
        repeats.into_iter().for_each(|repeats| repeats.note(key, value.as_ref()));
        value
    }

    fn prefetch(&self, key: &[u8]) {
        self.committed().prefetch(&SoughtKey::new(key), &self.committed().stored_key(key));
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.cursor(Span::of(range), direction, Paging::Scans(limit)).take(limit).collect()
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let committed = self.committed().layers.iter().flatten().filter_map(Layer::tree);
        let trees = self.staged.as_deref().into_iter().chain(committed);
        let end = trees.filter_map(|tree| tree.stride_end(Span::of(range), limit)).min();
        let range = (range.0, end.as_deref().map_or(range.1, Bound::Included));
        let rows = self.cursor(Span::of(range), Direction::Ascending, Paging::Strides(limit));
        let stride = first_stride(rows, limit);
        Stride { more_after: stride.more_after.or(end), ..stride }
    }
}

/// A shard's committed state at some moment, for catching up a member, listing and export.
/// While it is held, the next write to the shard copies the table of its changed spaces.
#[derive(Clone)]
pub struct ShardView {
    pub(super) shard: ShardId,
    pub(super) current: Arc<Generation>,
    /// Being checkpointed.
    pub(super) previous: Option<Arc<Generation>>,
    pub(super) store: StoreView,
}

impl ShardView {
    /// A shard with no changes since the last checkpoint.
    pub(super) fn stored(shard: ShardId, store: &StoreView) -> Self {
        Self { shard, current: Arc::default(), previous: None, store: store.clone() }
    }

    pub fn space(&self, space: &Space) -> SpaceView {
        self.committed_space(space).into()
    }

    #[inline]
    pub(super) fn committed_space(&self, space: &Space) -> CommittedSpace {
        let (previous, store) = self.older();
        let previous = previous.and_then(|generation| generation.layer(space));
        CommittedSpace {
            shard: self.shard,
            space: space.clone(),
            layers: [self.current.layer(space).cloned(), previous.cloned()],
            store: store.cloned(),
        }
    }

    /// The first space that has rows, at or after `from`.
    pub fn next_space(&self, from: Bound<&Space>) -> Option<Space> {
        let everything = (Bound::Unbounded, Bound::Unbounded);
        let mut space = self.next_known_space(from)?;
        while self.space(&space).scan(everything, Direction::Ascending, 1).is_empty() {
            space = self.next_known_space(Bound::Excluded(&space))?;
        }
        Some(space)
    }

    /// The first space that any layer names, even if its rows have all been removed since. This
    /// takes one seek, where [`Self::next_space`] takes one for each space that was lately emptied.
    pub fn next_known_space(&self, from: Bound<&Space>) -> Option<Space> {
        let (previous, store) = self.older();
        let generations = [Some(&*self.current), previous].into_iter().flatten();
        let changed = generations.filter_map(|generation| generation.next_space(from));
        changed.chain(store.and_then(|store| self.next_stored_space(store, from))).min()
    }

    fn next_stored_space(&self, store: &StoreView, from: Bound<&Space>) -> Option<Space> {
        let mut span = Span::of_prefix(&store::shard_prefix(self.shard));
        let rows_of =
            |space: &Space| Span::default().under(&store::row_key(self.shard, &space.0, &[]));
        match from {
            Bound::Included(space) => span.start = rows_of(space).start,
            Bound::Excluded(space) => span.start = rows_of(space).end?,
            Bound::Unbounded => {}
        }
        let (key, _) = store.scan(span.bounds(), Direction::Ascending, 1).pop()?;
        Some(store::space_of(&key))
    }

    /// What lies beneath the current generation and is not hidden.
    fn older(&self) -> (Option<&Generation>, Option<&StoreView>) {
        if self.current.hides_older {
            return (None, None);
        }
        let previous = self.previous.as_deref();
        let hides_store = previous.is_some_and(|generation| generation.hides_older);
        (previous, (!hides_store).then_some(&self.store))
    }
}
