//! The paths from this node to one peer, as the map has them.

use std::time::Duration;

use roost_types::Context;
use roost_types::ids::{NodeId, SiteId};
use roost_types::wire::packet::Path;

use super::beat::BEAT;

/// Longer links are many and little used, so their acknowledgements are not hurried.
const LONGEST_SHORT: Duration = Duration::from_millis(20);
const MIN_TOLERANCE: Duration = Duration::from_micros(250);
/// The part of a round trip by which the map may be out.
const MAP_ERROR: u32 = 8;

#[derive(Clone, Copy)]
pub(super) struct PathTable {
    pub peer: NodeId,
    /// The peer's.
    pub site: SiteId,
}

impl PathTable {
    pub fn new(cx: &Context, peer: NodeId) -> Self {
        Self { peer, site: cx.map.node(peer).site }
    }

    /// The path that the cluster's distances suppose.
    pub fn planned(self, cx: &Context) -> Path {
        let relay = cx.map.relay(cx.site(), self.site);
        relay.and_then(|site| cx.map.counterpart(cx.me, site)).map_or(Path::Direct, Path::Relay)
    }

    /// Whether a datagram from the peer came by its planned path, whose relay may be in another
    /// lane.
    pub fn came_as_planned(self, cx: &Context, path: Path) -> bool {
        path.relay().map(|relay| cx.map.node(relay).site) == cx.map.relay(cx.site(), self.site)
    }

    /// The direct path, and one through this node's counterpart in each third site. Shortest first.
    pub fn all(self, cx: &Context) -> Vec<Path> {
        let is_third = |site: &&SiteId| **site != self.site;
        let sites = cx.map.site(cx.site()).nearest.iter().filter(is_third);
        let relays = sites.filter_map(|&site| cx.map.counterpart(cx.me, site));
        let mut paths: Vec<_> = [Path::Direct].into_iter().chain(relays.map(Path::Relay)).collect();
        paths.sort_by_cached_key(|&path| self.rtt(cx, path));
        paths
    }

    pub fn rtt(self, cx: &Context, path: Path) -> Duration {
        let hop = path.relay().map_or(self.site, |relay| cx.map.node(relay).site);
        cx.map.direct_rtt(cx.site(), hop) + cx.map.direct_rtt(hop, self.site)
    }

    /// By the planned path.
    pub fn distance(self, cx: &Context) -> Duration {
        cx.map.rtt(cx.site(), self.site)
    }

    /// Two paths that differ by less are as good as each other.
    pub fn tolerance(self, cx: &Context) -> Duration {
        // A round trip waits for four beats, and on average for half of each.
        let beats = if cx.map.is_far_link(cx.me, self.peer) { 2 * BEAT } else { Duration::ZERO };
        MIN_TOLERANCE + self.distance(cx) / MAP_ERROR + beats
    }

    pub fn joins_sites(self, cx: &Context) -> bool {
        self.site != cx.site()
    }

    /// Whether it joins two sites that are close enough for milliseconds to matter.
    pub fn is_short(self, cx: &Context) -> bool {
        self.joins_sites(cx) && self.distance(cx) <= LONGEST_SHORT
    }

    /// Whether the path is so much longer than the map's that a leader which needed it would be slow.
    pub fn is_long_detour(self, cx: &Context, path: Path) -> bool {
        path != Path::Direct && self.rtt(cx, path) > self.distance(cx) + 2 * LONGEST_SHORT
    }
}
