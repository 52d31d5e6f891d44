//! What operators and the simulator ask of all the shards that a node leads.

use std::cmp::Reverse;

use roost_objects::{
    ChannelReport, ConversionReport, EffectLoad, FailedCounts, HotObject, Owners, backup,
};
use roost_raft::Shards;
use roost_types::Context;
use roost_types::ids::ShardId;
use roost_types::time::Instant;

use super::{Ports, SharedRunner};

/// Each question waits for the runners' present steps to end, so it is not for the path of a request.
pub struct AllOwners<'a>(pub(crate) &'a Ports);

impl AllOwners<'_> {
    /// `None` unless this node leads the shard.
    pub fn cut_status(&self, shards: &Shards, shard: ShardId) -> Option<backup::CutStatus> {
        let runner = self.0.runner(shards.runner_of(shard)?).lock();
        let led = &mut runner.shards.lock();
        led.leader(shard).filter(|it| it.withheld().is_none())?;
        runner.owners.cut_status(shards.storage(), shard)
    }

    pub fn channel_report(
        &self,
        cx: &Context,
        shards: &Shards,
        recovering: &[ShardId],
    ) -> ChannelReport {
        let mut report = ChannelReport::of(cx, shards, recovering);
        self.0.ids().for_each(|id| report.add_acknowledgements(&self.0.runner(id).lock().owners));
        report
    }

    /// The caller can lock it after it has let go of the node, so that the node does not wait too.
    pub fn runner_of(&self, shards: &Shards, shard: ShardId) -> Option<SharedRunner> {
        Some(self.0.runner(shards.runner_of(shard)?).clone())
    }

    /// The objects with the most turns in the last second, busiest first.
    pub fn hot_objects(&self, now: Instant, limit: usize) -> Vec<HotObject> {
        let mut hot = Vec::from_iter(self.each(|it| it.hot_objects(now, limit)).flatten());
        hot.sort_by_key(|it| Reverse(it.turns_per_second));
        hot.truncate(limit);
        hot
    }

    pub fn failed_work(&self) -> FailedCounts {
        self.each(Owners::failed_work).sum()
    }

    pub fn conversions(&self) -> Vec<ConversionReport> {
        self.each(Owners::conversions).flatten().collect()
    }

    pub fn shards_with_no_old_asks(&self) -> Vec<ShardId> {
        self.each(Owners::shards_with_no_old_asks).flatten().collect()
    }

    pub fn effects(&self, now: Instant) -> EffectLoad {
        self.0.shared.effects(now)
    }

    /// How many objects are in memory.
    pub fn live_objects(&self) -> usize {
        self.each(Owners::live_objects).sum()
    }

    /// Panics if an invariant of any part is broken. For the simulator, between batches.
    pub fn validate(&self) {
        let runners = Vec::from_iter(self.0.ids().map(|id| self.0.runner(id).lock()));
        runners.iter().for_each(|runner| runner.owners.validate(&mut runner.shards.lock()));
        Owners::validate_shared(&self.0.shared, runners.iter().map(|runner| &runner.owners));
    }

    fn each<T>(&self, ask: impl Fn(&Owners) -> T) -> impl Iterator<Item = T> {
        self.0.ids().map(move |id| ask(&self.0.runner(id).lock().owners))
    }
}
