//! What operators and the simulator ask of all the shards that a node leads.

use std::cmp::Reverse;
use std::time::Duration;

use parking_lot::MutexGuard;
use roost_objects::{
    ChannelReport, ConversionReport, FailedCounts, HotObject, NodeShared, Owners, backup,
};
use roost_raft::Shards;
use roost_types::Context;
use roost_types::ids::ShardId;
use roost_types::time::Instant;

use super::{Ports, Runner, SharedRunner};

/// A runner is locked for one step, unless something holds its thread up.
const STEP: Duration = Duration::from_millis(1);

/// A node's runners, apart from the node.
pub struct Runners(Vec<SharedRunner>);

impl Runners {
    pub(crate) fn of(ports: &Ports) -> Self {
        Self(ports.ids().map(|id| ports.runner(id).clone()).collect())
    }

    /// `None` if one of them is held up.
    pub fn try_hold(&self) -> Option<AllOwners<'_>> {
        self.0.iter().map(|it| it.try_lock_for(STEP)).collect::<Option<_>>().map(AllOwners)
    }
}

/// While this lives no runner is in a step, so nothing that the node asks of its shards waits for one.
/// It is not for the path of a request.
pub struct AllOwners<'a>(Vec<MutexGuard<'a, Runner>>);

impl<'a> AllOwners<'a> {
    pub(crate) fn of(ports: &'a Ports) -> Self {
        Self(ports.ids().map(|id| ports.runner(id).lock()).collect())
    }

    /// `None` unless this node leads the shard.
    pub fn cut_status(&self, shards: &Shards, shard: ShardId) -> Option<backup::CutStatus> {
        let runner = &self.0[shards.runner_of(shard)?.0];
        runner.shards.lock().leader(shard).filter(|it| it.withheld().is_none())?;
        runner.owners.cut_status(shards.storage(), shard)
    }

    pub fn channel_report(
        &self,
        cx: &Context,
        shards: &Shards,
        recovering: &[ShardId],
    ) -> ChannelReport {
        let mut report = ChannelReport::of(cx, shards, recovering);
        self.0.iter().for_each(|runner| report.add_acknowledgements(&runner.owners));
        report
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

    /// How many objects are in memory.
    pub fn live_objects(&self) -> usize {
        self.each(Owners::live_objects).sum()
    }

    /// Panics if an invariant of any part is broken.
    pub(crate) fn validate(&self, shared: &NodeShared) {
        self.0.iter().for_each(|runner| runner.owners.validate(&mut runner.shards.lock()));
        Owners::validate_shared(shared, self.0.iter().map(|runner| &runner.owners));
    }

    fn each<T>(&self, ask: impl Fn(&Owners) -> T) -> impl Iterator<Item = T> {
        self.0.iter().map(move |runner| ask(&runner.owners))
    }
}
