//! When each watched object's shard had no lease, as seen from outside all nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use roost_core::ids::{ObjectKey, ShardId};

use crate::Sim;
use crate::dice::ms;

const LOOK_EVERY: Duration = ms(2);

#[derive(Default)]
pub struct Outages {
    looked_at: Duration,
    /// Each with when it began, and the objects that the shard then had.
    under_way: BTreeMap<ShardId, (Duration, Vec<ObjectKey>)>,
    /// In true time.
    by_object: BTreeMap<ObjectKey, Vec<Range<Duration>>>,
}

impl Sim {
    pub(crate) fn watch_outages_of(&mut self, object: ObjectKey) {
        self.outages.get_or_insert_default().by_object.entry(object).or_default();
    }

    /// Those that are over.
    pub(crate) fn outages_of(&self, object: &ObjectKey) -> &[Range<Duration>] {
        self.outages.as_ref().and_then(|it| it.by_object.get(object)).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn look_for_outages(&mut self) {
        let now = self.now;
        let Some(mut outages) = self.outages.take_if(|it| now >= it.looked_at + LOOK_EVERY) else {
            return;
        };
        outages.looked_at = now;
        let served = BTreeSet::from_iter(self.leases().map(|(shard, _)| shard));
        for shard in self.map.shard_ids() {
            let is_in =
                |it: &&ObjectKey| self.nodes().any(|id| self.header(id, shard, it).is_some());
            let objects = outages.by_object.keys().filter(is_in).cloned();
            if !served.contains(&shard) {
                outages.under_way.entry(shard).or_insert_with(|| (now, objects.collect()));
            } else if let Some((start, earlier)) = outages.under_way.remove(&shard) {
                // Nobody may have known at the start that an object's first entry had committed.
                for object in BTreeSet::from_iter(objects.chain(earlier)) {
                    outages.by_object.entry(object).or_default().push(start..now);
                }
            }
        }
        self.outages = Some(outages);
    }
}
