//! A checkpoint: the committed changes since the last one, as the store wants them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_types::codec;
use roost_types::ids::ShardId;
use roost_types::rows::Span;
use serde::{Deserialize, Serialize};

use super::generation::Generation;
use super::layer::Layer;
use super::store::{self, CHECKPOINT_KEY, StoreView};
use super::wal::LogStart;
use super::{Damage, Headway, RecordSeq};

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

/// The driver makes all of [`cleared`](Self::cleared) and [`changes`](Self::changes) durable, or none.
pub struct Checkpoint {
    pub(super) shards: BTreeMap<ShardId, Arc<Generation>>,
    pub(super) log: LogStart,
    /// It may be megabytes, so it is encoded on the disk's thread.
    pub(super) preamble: Box<dyn Fn() -> Bytes + Send + Sync>,
    pub(super) headway: Headway,
}

/// A key of the store and its new value. `None` removes it.
pub type Change = (Bytes, Option<Bytes>);

impl Checkpoint {
    /// The first checkpoint of a founding disk. `log_tag` is a random number.
    pub fn founding(preamble: Bytes, log_tag: u64) -> Self {
        let log = LogStart { tag: log_tag, after: RecordSeq::default() };
        Self {
            shards: BTreeMap::new(),
            log,
            preamble: Box::new(move || preamble.clone()),
            headway: Headway::default(),
        }
    }

    /// The node takes its disk for hung if this hears of no step for long.
    pub fn headway(&self) -> Headway {
        self.headway.clone()
    }

    /// The last record of the log that it sums up.
    pub fn covers(&self) -> RecordSeq {
        self.log.after
    }

    /// Whether a shard starts afresh in it, as one does when its copy begins.
    pub fn replaces_a_shard(&self) -> bool {
        self.shards.values().any(|generation| generation.hides_older)
    }

    /// The ranges of the store whose rows go before any change is made, in order and apart.
    pub fn cleared(&self) -> impl Iterator<Item = Span> {
        let mut prefixes = Vec::new();
        for (&shard, generation) in &self.shards {
            prefixes.extend(generation.hides_older.then(|| store::shard_prefix(shard)));
            for (space, layer) in generation.layers() {
                prefixes.extend(layer.cleared().into_iter().map(|it| stored_key(shard, space, it)));
            }
        }
        prefixes.sort_unstable();
        prefixes.dedup_by(|prefix, outer| prefix.starts_with(outer));
        prefixes.into_iter().map(|prefix| Span::of_prefix(&prefix))
    }

    /// Does the part of [`changes`](Self::changes) that takes locks for which turns may wait. A thread
    /// that is about to lower its priority must call this first.
    pub fn order_fresh_rows(&self) {
        for (_, layer) in self.shards.values().flat_map(|generation| generation.layers()) {
            if let Layer::Tree(tree) = layer {
                tree.order_fresh_rows();
            }
        }
    }

    /// In rising order of keys and with no key twice. A removed row may never have been stored.
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let rows = self.shards.iter().flat_map(|(&shard, generation)| {
            generation.sorted_layers().flat_map(move |(space, layer)| {
                layer.rows().map(move |(key, value)| (stored_key(shard, space, key), value))
            })
        });
        let summary = Summary { log: self.log, preamble: (self.preamble)() };
        rows.chain([(Bytes::from_static(CHECKPOINT_KEY), Some(codec::encode(&summary)))])
    }
}

fn stored_key(shard: ShardId, space: &[u8], key: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&store::row_key(shard, space, key))
}
