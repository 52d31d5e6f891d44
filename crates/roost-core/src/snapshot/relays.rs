//! Which node of this region fetches an object's changes for all the others.
//!
//! Every node of a region picks the same one by the object's name, with no agreement needed: two
//! that differ only cost the owner one more subscriber.

use std::time::Duration;

use super::letter::may_hold;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{NodeId, ObjectKey, ShardId, SiteId};
use crate::time::Instant;

/// How long a relay that fell silent is passed over.
const SHUN_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Relays {
    /// The sites of this region, as of `map_version`.
    region: Vec<SiteId>,
    map_version: u64,
    shunned_until: Map<NodeId, Instant>,
}

impl Relays {
    /// `None` if this node is to subscribe at the shard itself.
    pub fn choose(
        &mut self,
        cx: &Context,
        object: &ObjectKey,
        shard: ShardId,
        confined_to: &[SiteId],
    ) -> Option<NodeId> {
        let map = &cx.map;
        if self.map_version != map.version {
            let centre = map.site(cx.site()).region;
            self.region = map.site_ids().filter(|&site| map.site(site).region == centre).collect();
            self.map_version = map.version;
        }
        // An owner that was its own region's relay would pay for each of that region's readers.
        let owner = map.has_shard(shard).then(|| map.shard_site(shard));
        // The hash's low bits pick the lane.
        let first = (object.stable_hash() >> 32) as usize % self.region.len();
        let sites = self.region[first..].iter().chain(&self.region[..first]);
        sites
            .filter(|&&site| may_hold(confined_to, site) && Some(site) != owner)
            .filter_map(|&site| map.lane_node(site, object))
            .find(|node| self.shunned_until.get(node).is_none_or(|&until| until <= cx.now.instant))
            .filter(|&node| node != cx.me)
    }

    pub fn shun(&mut self, now: Instant, relay: NodeId) {
        self.shunned_until.insert(relay, now + SHUN_FOR);
    }
}
