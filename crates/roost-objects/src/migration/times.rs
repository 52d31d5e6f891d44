//! Keeps objects out of shards whose time is foreign, where their timers would ring early or late.

use roost_types::cluster::NodeState;
use roost_types::ids::{ShardId, SiteId};
use roost_types::request::{Delivery, SendTime};

use super::Migrations;

impl Migrations<'_, '_> {
    /// Whether the shard has this one's time. `None` until it has answered, which takes a round trip.
    pub(super) fn shares_time_with(&mut self, shard: ShardId) -> Option<bool> {
        let cx = &mut *self.txn.cx;
        let (map, info) = (&cx.map, cx.map.shard(shard));
        let members = std::iter::once(info.anchor).chain(info.founders.iter().copied());
        cx.clock.shares_time_with(members.filter(|&it| map.node(it).state != NodeState::Gone))
    }

    /// Whether the shard is known to have this one's time, with no wait. A gateway whose stamp is
    /// refused is doubted, so a write that was [`stamped_in`] the shard's site may stand for an answer.
    pub(super) fn is_known_to_share_time(
        &mut self,
        shard: ShardId,
        stamped_in: Option<SiteId>,
    ) -> bool {
        let (cx, site) = (&*self.txn.cx, self.txn.cx.map.shard_site(shard));
        let is_doubted = || cx.map.site(site).nodes.iter().any(|&node| cx.clock.doubts(node));
        stamped_in == Some(site) && !is_doubted() || self.shares_time_with(shard) == Some(true)
    }
}

/// The site that the request came from, if its stamp shows the time there. A gateway backdates a
/// keyed write that its client has not stamped.
pub fn stamped_in(origin: Option<SiteId>, delivery: &Delivery) -> Option<SiteId> {
    let request = &delivery.request;
    let is_true = request.key.is_none() || matches!(request.sent, Some(SendTime::At(_)));
    origin.filter(|_| delivery.attempt.is_some() && is_true)
}
