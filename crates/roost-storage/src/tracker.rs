//! Collects the committed changes to chosen rows, for the feed that keeps copies current.

use std::collections::BTreeSet;

use bytes::Bytes;
use roost_types::collections::Map;
use roost_types::ids::ShardId;
use roost_types::rows::edit::{Edit, Edits};

use super::{Patch, Space, WriteSet};

#[derive(Default)]
pub struct Tracker {
    shards: Map<ShardId, Map<Space, Tracked>>,
    touched: BTreeSet<(ShardId, Space)>,
}

struct Tracked {
    prefix: &'static [u8],
    changes: Patch,
}

impl Tracker {
    /// From now on collects the changes to the space's rows that have `prefix`.
    pub fn track(&mut self, shard: ShardId, space: Space, prefix: &'static [u8]) {
        let tracked = Tracked { prefix, changes: Patch::default() };
        self.shards.entry(shard).or_default().insert(space, tracked);
    }

    pub fn untrack(&mut self, shard: ShardId, space: &Space) {
        self.shards.get_mut(&shard).map(|spaces| spaces.remove(space));
    }

    /// All that was applied since the last call, as one patch, with the prefix cut from its keys.
    pub fn take_changes(&mut self, shard: ShardId, space: &Space) -> Patch {
        let tracked = self.shards.get_mut(&shard).and_then(|spaces| spaces.get_mut(space));
        tracked.map(|tracked| std::mem::take(&mut tracked.changes)).unwrap_or_default()
    }

    /// The tracked spaces in which any row has changed since the last call.
    pub fn take_touched(&mut self) -> BTreeSet<(ShardId, Space)> {
        std::mem::take(&mut self.touched)
    }

    pub(super) fn on_edits(
        &mut self,
        shard: ShardId,
        space: &[u8],
        edits: Edits<'_>,
        writes: &WriteSet,
    ) {
        let tracked = self.shards.get_mut(&shard).and_then(|spaces| spaces.get_mut(space));
        let Some(Tracked { prefix, changes }) = tracked else { return };
        let within = |key: &[u8]| key.strip_prefix(*prefix).map(|rest| writes.share(rest));
        for edit in edits {
            match edit {
                Edit::Clear(wider) if prefix.starts_with(wider) => changes.wipe(Bytes::new()),
                Edit::Clear(other) => within(other).into_iter().for_each(|own| changes.wipe(own)),
                Edit::Set(key, value) => {
                    let value = || value.map(|value| writes.share(value));
                    changes.rows.extend(within(key).map(|key| (key, value())));
                }
            }
        }
        self.touched.insert((shard, Space(writes.share(space))));
    }

    pub(super) fn on_shard_cleared(&mut self, shard: ShardId) {
        for (space, tracked) in self.shards.get_mut(&shard).into_iter().flatten() {
            tracked.changes.wipe(Bytes::new());
            self.touched.insert((shard, space.clone()));
        }
    }
}
