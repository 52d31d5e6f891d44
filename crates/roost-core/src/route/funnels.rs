//! Spares a crowded node its long links.
//!
//! Far requests come from hundreds of sites, each in a packet of its own. So a node that gets many
//! has them, and their answers, cross the ocean at its *funnels*: its counterparts in the nearest
//! sites. Those are its followers too, so for the last hop an envelope can ride on a packet that
//! goes anyway. A funnel that is dead is passed over, like any other forwarder.

use std::time::Duration;

use super::envelope::Envelope;
use super::flow::Flow;
use crate::cluster::{ClusterMap, MEMBERS};
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

/// A round trip beside which a few milliseconds more are little.
const FAR: Duration = Duration::from_millis(20);
/// Far envelopes a second, whose packets take about a sixth of a node's time.
const CROWD: u32 = 800;
/// How long a node counts as crowded after the last sign of it.
const CROWDED_FOR: Duration = Duration::from_secs(2);
/// Funnels that add no more than this to a round trip share the far sites between them.
const SMALL_DETOUR: Duration = Duration::from_millis(3);
/// A site that has no funnel within this keeps its own link.
const MAX_DETOUR: Duration = Duration::from_millis(6);
const MAX_WAIT_FOR_RIDE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Funnels {
    from_afar: Flow<CROWD>,
    /// Of this node and of far ones.
    crowded_until: Map<NodeId, Instant>,
}

impl Funnels {
    /// Sees every envelope that is for this node or passes it.
    pub fn observe(&mut self, cx: &Context, envelope: &Envelope) {
        let (origin, now) = (envelope.origin, cx.now.instant);
        if !envelope.is_routine() || !cx.map.has_node(origin) || !is_far(&cx.map, cx.me, origin) {
            return;
        }
        if envelope.target == cx.me && self.from_afar.count(now) {
            self.crowded_until.insert(cx.me, now + CROWDED_FOR);
        }
        if envelope.from_crowded {
            self.crowded_until.insert(origin, now + CROWDED_FOR);
        } else {
            self.crowded_until.remove(&origin);
        }
    }

    /// This node's own funnels, best first, if an envelope that it has made should leave by one.
    pub fn exits(&self, cx: &Context, envelope: &Envelope) -> Vec<NodeId> {
        let applies =
            envelope.origin == cx.me && envelope.is_routine() && self.is_crowded(cx, cx.me);
        if applies { funnels(&cx.map, cx.me, envelope.target) } else { Vec::new() }
    }

    /// The target's funnels, best first, if the envelope should arrive by one.
    pub fn entrances(&self, cx: &Context, envelope: &Envelope) -> Vec<NodeId> {
        let applies = envelope.is_routine() && self.is_crowded(cx, envelope.target);
        if applies { funnels(&cx.map, envelope.target, cx.me) } else { Vec::new() }
    }

    fn is_crowded(&self, cx: &Context, node: NodeId) -> bool {
        self.crowded_until.get(&node).is_some_and(|&until| cx.now.instant < until)
    }
}

/// How long the envelope may wait for a packet that goes to `next` anyway. Only the short hop
/// between a funnel and its node has such packets.
pub(super) fn wait_for_ride(cx: &Context, envelope: &Envelope, next: NodeId) -> Duration {
    let (map, Envelope { origin, target, .. }) = (&cx.map, envelope);
    let is_far_going = map.has_node(*origin) && is_far(map, *origin, *target);
    let site = map.node(next).site;
    let is_short_hop = site != cx.site() && map.is_nearby(cx.site(), site);
    let may_wait = is_far_going && is_short_hop && envelope.is_routine();
    if may_wait { MAX_WAIT_FOR_RIDE } else { Duration::ZERO }
}

/// Those between a `crowded` node and a `distant` one, unless that is not far.
fn funnels(map: &ClusterMap, crowded: NodeId, distant: NodeId) -> Vec<NodeId> {
    let (here, there) = (map.node(crowded).site, map.node(distant).site);
    let nearest = map.site(here).nearest.iter().copied().take(MEMBERS - 1);
    let direct = map.rtt(here, there);
    let detour = |site| (map.rtt(here, site) + map.rtt(site, there)).saturating_sub(direct);
    let is_useful = |&site: &_| map.is_nearby(here, site) && detour(site) <= MAX_DETOUR;
    let mut sites: Vec<_> = nearest.filter(|site| direct > FAR && is_useful(site)).collect();
    let turn = usize::from(there.0).checked_rem(sites.len());
    sites.rotate_left(turn.unwrap_or(0));
    sites.sort_by_key(|&site| detour(site).max(SMALL_DETOUR));
    sites.into_iter().filter_map(|site| map.counterpart(crowded, site)).collect()
}

fn is_far(map: &ClusterMap, a: NodeId, b: NodeId) -> bool {
    map.rtt(map.node(a).site, map.node(b).site) > FAR
}
