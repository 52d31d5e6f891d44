//! A checkpoint: the committed changes since the last one, as the store wants them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::Direction;
use serde::{Deserialize, Serialize};

use super::cursor::overlay;
use super::generation::Generation;
use super::layer::Layer;
use super::span::Span;
use super::store::{self, CHECKPOINT_KEY, StoreView};
use super::wal::LogStart;
use super::{Damage, RecordSeq};
use crate::codec;
use crate::ids::ShardId;

/// Stored with the rows, so that both change in one step.
#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub log: LogStart,
    pub preamble: Bytes,
}

impl Summary {
    pub fn read(store: &StoreView) -> Result<Option<Self>, Damage> {
        let summary = store.get(CHECKPOINT_KEY).map(|bytes| codec::decode(&bytes)).transpose();
        summary.map_err(|error| Damage(format!("the last checkpoint is unreadable: {error}")))
    }
}

/// The driver writes all of [`changes`](Self::changes) durably, or none.
pub struct Checkpoint {
    pub(super) shards: BTreeMap<ShardId, Arc<Generation>>,
    pub(super) summary: Summary,
}

/// A key of the store and its new value. `None` removes it.
pub type Change = (Bytes, Option<Bytes>);

impl Checkpoint {
    /// The first checkpoint of a founding disk. `log_tag` is a random number.
    pub fn founding(preamble: Bytes, log_tag: u64) -> Self {
        let log = LogStart { tag: log_tag, after: RecordSeq::default() };
        Self { shards: BTreeMap::new(), summary: Summary { log, preamble } }
    }

    /// What to change in `store`, in rising order of keys and with no key twice.
    pub fn changes<'a>(&'a self, store: &'a StoreView) -> impl Iterator<Item = Change> + 'a {
        let rows = self.shards.iter().flat_map(move |(&shard, generation)| {
            let changes = (generation.sorted_layers())
                .flat_map(move |(space, layer)| space_changes(store, shard, space, layer));
            let cleared = generation.hides_older.then(|| store::shard_prefix(shard));
            overlay(changes, removals(store, cleared), Direction::Ascending)
        });
        let summary = (Bytes::from_static(CHECKPOINT_KEY), Some(codec::encode(&self.summary)));
        rows.chain([summary])
    }
}

fn space_changes<'a>(
    store: &'a StoreView,
    shard: ShardId,
    space: &'a [u8],
    layer: &'a Layer,
) -> Box<dyn Iterator<Item = Change> + 'a> {
    let stored_key = move |key| Bytes::copy_from_slice(&store::row_key(shard, space, key));
    let mut cleared: Vec<_> = layer.cleared().into_iter().map(stored_key).collect();
    // A prefix that lies within the one before it would remove rows twice.
    cleared.dedup_by(|prefix, outer| prefix.starts_with(outer));
    let rows = layer.rows().map(move |(key, value)| (stored_key(key), value));
    // Most removed rows came and went between two checkpoints, and need leave no mark.
    let rows = rows.filter(|(key, value)| value.is_some() || store.get(key).is_some());
    match cleared.is_empty() {
        true => Box::new(rows),
        false => Box::new(overlay(rows, removals(store, cleared), Direction::Ascending)),
    }
}

fn removals(
    store: &StoreView,
    prefixes: impl IntoIterator<Item = Bytes>,
) -> impl Iterator<Item = Change> {
    let keys = |prefix| store::keys(&**store, Span::of_prefix(&prefix));
    prefixes.into_iter().flat_map(keys).map(|key| (key, None))
}
