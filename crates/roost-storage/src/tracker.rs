//! Collects the committed changes to chosen rows, for the feed that keeps copies current.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_types::collections::Map;
use roost_types::ids::ShardId;
use roost_types::rows::edit::{Edit, Edits};

use super::{Patch, Space, SpaceView, Storage, WriteSet};

/// One thread at a time may use it.
pub struct Tracker<'a>(pub(super) &'a Storage);

/// The tracked spaces of all shards that have changed. Nothing is locked under this lock.
pub(super) type Touched = Mutex<BTreeSet<(ShardId, Space)>>;

/// Those of one shard.
#[derive(Default)]
pub(super) struct TrackedSpaces(Map<Space, Tracked>);

struct Tracked {
    prefix: &'static [u8],
    changes: Patch,
}

impl Tracker<'_> {
    /// From now on collects the changes to the space's rows that have `prefix`.
    pub fn track(&self, shard: ShardId, space: Space, prefix: &'static [u8]) {
        let tracked = Tracked { prefix, changes: Patch::default() };
        self.0.change(shard, |rows| {
            rows.set_awaited(true);
            rows.committed().tracked.0.insert(space, tracked)
        });
    }

    pub fn untrack(&self, shard: ShardId, space: &Space) {
        self.0.find(shard, |rows| {
            let tracked = &mut rows.committed().tracked.0;
            tracked.remove(space);
            rows.set_awaited(!tracked.is_empty());
        });
    }

    /// All that was applied since the last call, as one patch with the prefix cut from its keys, and
    /// the committed rows in which it ends.
    pub fn take_changes(&self, shard: ShardId, space: &Space) -> (Patch, SpaceView) {
        self.0.change(shard, |rows| {
            let mut committed = rows.committed();
            let tracked = committed.tracked.0.get_mut(space);
            let changes = tracked.map(|tracked| std::mem::take(&mut tracked.changes));
            (changes.unwrap_or_default(), committed.view.space(space))
        })
    }

    /// Any thread may ask this.
    pub fn has_touched(&self) -> bool {
        !self.0.0.news.touched.lock().is_empty()
    }

    /// The tracked spaces in which any row has changed since the last call.
    pub fn take_touched(&self) -> BTreeSet<(ShardId, Space)> {
        std::mem::take(&mut self.0.0.news.touched.lock())
    }
}

impl TrackedSpaces {
    pub fn on_edits(
        &mut self,
        (shard, space): (ShardId, &[u8]),
        edits: Edits<'_>,
        writes: &WriteSet,
        touched: &Touched,
    ) {
        let Some(Tracked { prefix, changes }) = self.0.get_mut(space) else { return };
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
        touched.lock().insert((shard, Space(writes.share(space))));
    }

    pub fn on_shard_cleared(&mut self, shard: ShardId, touched: &Touched) {
        for (space, tracked) in &mut self.0 {
            tracked.changes.wipe(Bytes::new());
            touched.lock().insert((shard, space.clone()));
        }
    }
}
