//! How long a link's round trips should take, and how much longer they may before it is the link.

use std::time::Duration;

use super::congestion::HARMLESS;
use super::pacer;
use super::packet::{Path, Urgency};
use super::restraint::Lateness;
use crate::context::Context;
use crate::ids::{NodeId, SiteId};
use crate::time::Instant;

pub(super) const NEAR_ACK_DELAY: Duration = Duration::from_millis(3);
const FAR_ACK_DELAY: Duration = Duration::from_millis(30);
/// Longer links are many and little used, so their acknowledgements are not hurried.
pub(super) const LONGEST_SHORT: Duration = Duration::from_millis(20);
const MIN_TOLERANCE: Duration = Duration::from_micros(250);
/// The part of a round trip by which the map may be out.
const MAP_ERROR: u32 = 8;
/// A round trip that is this late is no mere noise.
const SLOW: Duration = Duration::from_millis(20);

pub(super) struct Gauge {
    pub peer: NodeId,
    /// Of acknowledgements, so that a busy peer is not mistaken for a slow link.
    pub lateness: Lateness,
    /// How long packets queue at either end, which no path would spare them.
    pub own_backlog: Duration,
    pub peer_backlog: Duration,
}

impl Gauge {
    pub fn new(peer: NodeId) -> Self {
        let (own_backlog, peer_backlog) = (Duration::ZERO, Duration::ZERO);
        Self { peer, lateness: Lateness::default(), own_backlog, peer_backlog }
    }

    /// The round trip that the map promises.
    pub fn expected(&self, cx: &Context, path: Path) -> Duration {
        match path {
            Path::Direct => cx.map.direct_rtt(cx.site(), self.site(cx)),
            Path::Relay(relay) => self.through(cx, cx.map.node(relay).site),
        }
    }

    /// This node's counterparts in third sites, by the length of the way through them.
    pub fn relays(&self, cx: &Context) -> Vec<NodeId> {
        let others = cx.map.site(cx.site()).nearest.iter().copied();
        let is_third = |&site: &SiteId| self.joins_sites(cx) && site != self.site(cx);
        let mut sites: Vec<_> = others.filter(is_third).collect();
        sites.sort_by_key(|&site| self.through(cx, site));
        sites.into_iter().filter_map(|site| cx.map.counterpart(cx.me, site)).collect()
    }

    /// The peer's.
    pub fn site(&self, cx: &Context) -> SiteId {
        cx.map.node(self.peer).site
    }

    pub fn joins_sites(&self, cx: &Context) -> bool {
        self.site(cx) != cx.site()
    }

    /// Whether it joins two sites that are close enough for milliseconds to matter.
    pub fn is_short(&self, cx: &Context) -> bool {
        self.joins_sites(cx) && self.expected(cx, Path::Direct) <= LONGEST_SHORT
    }

    /// The same at both ends.
    pub fn ack_delay(&self, cx: &Context, urgency: Urgency) -> Option<Duration> {
        match urgency {
            Urgency::Lazy => None,
            Urgency::Hedge { .. } => Some(Duration::ZERO),
            Urgency::Prompt if !self.is_short(cx) => Some(FAR_ACK_DELAY),
            Urgency::Prompt => Some(NEAR_ACK_DELAY.max(self.expected(cx, Path::Direct) / 2)),
        }
    }

    /// How late a round trip may be without suspicion.
    pub fn slack(&self, cx: &Context, at: Instant) -> Duration {
        self.tolerance(cx) + self.queueing().max(2 * self.lateness.get(at))
    }

    /// How much of a round trip the map does not account for.
    pub fn excess(&self, cx: &Context, path: Path, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.expected(cx, path) + self.tolerance(cx))
    }

    pub fn is_slow(&self, cx: &Context, path: Path, round_trip: Duration) -> bool {
        round_trip > self.expected(cx, path) + SLOW + self.queueing()
    }

    /// Whether either end is so far behind that any extra packet would do harm.
    pub fn is_congested(&self) -> bool {
        self.backlog() > HARMLESS
    }

    /// Allows for a queue that is still growing.
    pub fn queueing(&self) -> Duration {
        2 * self.backlog()
    }

    /// How long a congested peer may hold an acknowledgement back.
    pub fn pause(&self) -> Duration {
        if self.is_congested() { pacer::GAIN * self.backlog() } else { Duration::ZERO }
    }

    fn backlog(&self) -> Duration {
        self.own_backlog.max(self.peer_backlog)
    }

    pub fn tolerance(&self, cx: &Context) -> Duration {
        MIN_TOLERANCE.max(self.expected(cx, Path::Direct) / MAP_ERROR)
    }

    fn through(&self, cx: &Context, site: SiteId) -> Duration {
        cx.map.direct_rtt(cx.site(), site) + cx.map.direct_rtt(site, self.site(cx))
    }
}
