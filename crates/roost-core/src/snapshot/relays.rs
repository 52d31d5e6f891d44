//! Whom a node asks for an object's changes: the owner, its region's relay, or the owner's hub.
//!
//! A relay feeds its region. An owner feeds a few nodes itself and refers the rest to its hub, a
//! node in a site next door, so its cost does not grow with its readers.
//!
//! Every node picks the same relay and hub by the owner's site, with no agreement needed: two that
//! differ only cost one more subscription. So all of an owner's objects travel the same links, and
//! share packets.

use std::time::Duration;

use super::letter::{Rank, may_hold};
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{NodeId, ObjectKey, SiteId};
use crate::time::Instant;

/// How long a relay or hub that fell silent is passed over.
const SHUN_FOR: Duration = Duration::from_secs(20);

/// Commits wait for the owner's nearest neighbours, so those are spared being its hub.
const COMMITTING_NEIGHBOURS: usize = 2;

/// What a subscription's upstream depends on.
pub struct Need<'a> {
    pub object: &'a ObjectKey,
    pub owner: SiteId,
    pub confined_to: &'a [SiteId],
    /// By those whom it feeds.
    pub rank: Rank,
    /// The owner has no room for it.
    pub is_referred: bool,
}

#[derive(Default)]
pub struct Relays {
    /// The sites of this region, as of `map_version`.
    region: Vec<SiteId>,
    map_version: u64,
    shunned_until: Map<NodeId, Instant>,
}

impl Relays {
    /// The node to ask, or `None` for the owner, and the rank to ask with. A node that finds nobody
    /// to be its relay or hub takes that rank itself.
    pub fn choose(&mut self, cx: &Context, need: &Need) -> (Option<NodeId>, Rank) {
        let is_in_region = cx.map.site(need.owner).region == cx.map.site(cx.site()).region;
        match need.rank {
            Rank::Leaf if need.is_referred || !is_in_region => match self.relay(cx, need) {
                Some(relay) => (Some(relay), Rank::Leaf),
                None => self.choose(cx, &Need { rank: Rank::Relay, ..*need }),
            },
            Rank::Relay if need.is_referred => match self.hub(cx, need) {
                Some(hub) => (Some(hub), Rank::Relay),
                None => (None, Rank::Hub),
            },
            rank => (None, rank),
        }
    }

    pub fn shun(&mut self, now: Instant, node: NodeId) {
        self.shunned_until.insert(node, now + SHUN_FOR);
    }

    /// It was only slow, as a far node is while its link opens.
    pub fn forgive(&mut self, node: NodeId) {
        self.shunned_until.remove(&node);
    }

    fn relay(&mut self, cx: &Context, need: &Need) -> Option<NodeId> {
        let map = &cx.map;
        if self.map_version != map.version {
            let centre = map.site(cx.site()).region;
            self.region = map.site_ids().filter(|&site| map.site(site).region == centre).collect();
            self.map_version = map.version;
        }
        self.first_fit(cx, need, &self.region, usize::from(need.owner.0))
    }

    fn hub(&self, cx: &Context, need: &Need) -> Option<NodeId> {
        self.first_fit(cx, need, &cx.map.site(need.owner).nearest, COMMITTING_NEIGHBOURS)
    }

    /// The first node that will do, going round `sites` from `start`, unless that is this node.
    fn first_fit(
        &self,
        cx: &Context,
        need: &Need,
        sites: &[SiteId],
        start: usize,
    ) -> Option<NodeId> {
        let (earlier, later) = sites.split_at(start % sites.len());
        (later.iter().chain(earlier))
            .filter(|&&site| site != need.owner && may_hold(need.confined_to, site))
            .filter_map(|&site| cx.map.lane_node(site, need.object))
            .find(|node| self.shunned_until.get(node).is_none_or(|&until| until <= cx.now.instant))
            .filter(|&node| node != cx.me)
    }
}
