//! Keeps objects out of shards whose time is foreign, where their timers would ring early or late.

use roost_types::cluster::NodeState;
use roost_types::ids::{ShardId, SiteId};
use roost_types::request::Delivery;
use roost_types::time::Timestamp;

use super::Migrations;

impl Migrations<'_, '_> {
    /// Whether the shard has this one's time. `None` until it has answered, which takes a round trip.
    pub(super) fn shares_time_with(&mut self, shard: ShardId) -> Option<bool> {
        let cx = &mut *self.txn.cx;
        let (map, info) = (&cx.map, cx.map.shard(shard));
        let members = std::iter::once(info.anchor).chain(info.founders.iter().copied());
        cx.clock.shares_time_with(members.filter(|&it| map.node(it).state != NodeState::Gone))
    }

    /// Whether the shard is known to have this one's time, with no wait. `on_time` is the site, if
    /// any, of which a request has [just shown](site_on_time) that.
    pub(super) fn is_known_to_share_time(
        &mut self,
        shard: ShardId,
        on_time: Option<SiteId>,
    ) -> bool {
        on_time == Some(self.txn.cx.map.shard_site(shard))
            || self.shares_time_with(shard) == Some(true)
    }
}

/// The request's `origin`, if both a member of the object's shard there and this node find its stamp
/// close to their time.
pub fn site_on_time(origin: Option<SiteId>, delivery: &Delivery, now: Timestamp) -> Option<SiteId> {
    origin.filter(|_| delivery.site_commits && delivery.is_stamped_near(now) == Some(true))
}
