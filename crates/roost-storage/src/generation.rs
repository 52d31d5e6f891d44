//! The committed changes to one shard between two checkpoints.

use std::ops::Bound;
use std::sync::OnceLock;

use hashbrown::HashTable;
use roost_types::prefetch::prefetch;
use roost_types::rows::edit::Edits;
use xxhash_rust::xxh3::xxh3_64;

use super::Space;
use super::arena::Arena;
use super::compact::Compact;
use super::layer::Layer;
use super::reading::ReadTasks;

/// A place in the table, which is a little over half full on average.
const SPACE_OVERHEAD_BYTES: usize = 2 * size_of::<(Compact, Layer)>();

/// A checkpoint asks memory for layers this far ahead.
const PREFETCHED_LAYERS: usize = 4;

#[derive(Default)]
pub(super) struct Generation {
    /// The shard was cleared, so nothing older shows through.
    pub hides_older: bool,
    layers: HashTable<(Compact, Layer)>,
    /// How many spaces the generation before this one had. The table takes that size at the first edit,
    /// since growing it would stop the shard again and again after each checkpoint.
    expected_spaces: usize,
    /// The keys of `layers`. Requests need no order, so they do not pay for it.
    sorted: OnceLock<Vec<Compact>>,
}

impl Clone for Generation {
    /// A generation is cloned only to be edited, which would outdate the order.
    fn clone(&self) -> Self {
        Self { layers: self.layers.clone(), sorted: OnceLock::new(), ..*self }
    }
}

impl Generation {
    pub fn cleared() -> Self {
        Self { hides_older: true, ..Self::default() }
    }

    pub fn successor(&self) -> Self {
        Self { expected_spaces: self.layers.len(), ..Self::default() }
    }

    pub fn layer(&self, space: &Space) -> Option<&Layer> {
        Some(&self.layers.find(xxh3_64(&space.0), |(name, _)| **name == *space.0)?.1)
    }

    /// Asks for the spaces' places in the table, and then for their layers. Editing them in turn would
    /// wait for each of those.
    pub fn prefetch<'a>(&self, spaces: impl Iterator<Item = &'a [u8]> + Clone) {
        let places = spaces.filter_map(|space| self.layers.iter_hash(xxh3_64(space)).next());
        places.clone().for_each(|place| prefetch(place, 2));
        places.for_each(|(_, layer)| layer.prefetch());
    }

    pub fn layers(&self) -> impl Iterator<Item = (&[u8], &Layer)> {
        self.layers.iter().map(|(name, layer)| (&**name, layer))
    }

    pub fn sorted_layers(&self) -> impl Iterator<Item = (&[u8], &Layer)> {
        let mut layers: Vec<_> = self.layers().collect();
        layers.sort_unstable_by_key(|&(name, _)| name);
        (0..layers.len()).map(move |nth| {
            layers.get(nth + PREFETCHED_LAYERS).into_iter().for_each(|(_, later)| later.prefetch());
            layers[nth]
        })
    }

    pub fn next_space(&self, from: Bound<&Space>) -> Option<Space> {
        let names = self.sorted.get_or_init(|| {
            let mut names: Vec<_> = self.layers.iter().map(|(name, _)| name.clone()).collect();
            names.sort_unstable();
            names
        });
        let next = names.get(names.partition_point(|name| match from {
            Bound::Included(from) => **name < *from.0,
            Bound::Excluded(from) => **name <= *from.0,
            Bound::Unbounded => false,
        }));
        next.map(|name| Space(name.to_bytes()))
    }

    /// Returns about how many bytes of memory that took.
    pub fn edit(
        &mut self,
        space: &[u8],
        edits: Edits<'_>,
        arena: &mut Arena,
        tasks: &ReadTasks,
    ) -> usize {
        let (hash, hash_of) = (xxh3_64(space), |(name, _): &(Compact, Layer)| xxh3_64(name));
        if let Some((_, layer)) = self.layers.find_mut(hash, |(name, _)| **name == *space) {
            return layer.edit(edits, arena, tasks);
        }
        self.sorted.take();
        self.layers.reserve(std::mem::take(&mut self.expected_spaces), hash_of);
        let new = (Compact::new(space, || arena.copy(space)), Layer::default());
        let (_, layer) = self.layers.insert_unique(hash, new, hash_of).into_mut();
        SPACE_OVERHEAD_BYTES + layer.edit(edits, arena, tasks)
    }
}
