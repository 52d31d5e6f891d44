//! Which member should lead while links nearby are slow.
//!
//! When a leader's best way to its gateways leaves the metro, no path is quick enough, but another
//! member may be within reach of them all. Handing it the lead copies nothing. Members are ranked by
//! the share of the shard's requests that would be late, by the [distances](roost_types::cluster::Distances)
//! that they all know, so the new leader sees as well as the old one why it should stay.
//! A member that has no room is passed over, since it would only give the shard away again.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{MEMBERS, risk_of_lateness};
use roost_types::ids::{NodeId, SiteId};
use roost_types::wire::raft::QUORUM;
use smallvec::SmallVec;

use crate::roster;

/// What a relay adds to a round trip: two waits for its batch, and two more links' jitter.
const RELAYING: Duration = Duration::from_micros(600);
/// No member could answer in time a gateway that is this far from the shard's own site.
const OUT_OF_REACH: Duration = Duration::from_micros(9500);

/// A handover must spare this share of the requests. It and the handover back each hold requests
/// up for 25 ms, and a fault may last no more than a second.
const MARGIN: f32 = 0.05;

/// Fewer requests do not say where the users are.
const SAMPLE: f32 = 12.0;
/// The counts are halved at this many.
const MEMORY: f32 = 512.0;

/// Where a leader's requests have lately come in, of those that it could answer in time.
#[derive(Default)]
pub struct Siting {
    gateways: SmallVec<[GatewayLoad; 8]>,
    /// The sum of their counts.
    requests: f32,
    /// [`Distances::changes`](roost_types::cluster::Distances::changes), when a review was last asked for.
    reviewed: u64,
    /// Slow links have harmed the member that would otherwise lead.
    is_refuge: bool,
}

#[derive(Clone, Copy)]
struct GatewayLoad {
    site: SiteId,
    /// Writes and owner reads, which go the same way.
    requests: f32,
}

impl Siting {
    /// Which of the `eligible` members, given in the order of succession, should lead out of turn,
    /// if any. It may be this node.
    pub fn best_placed<'a>(
        &mut self,
        cx: &Context,
        eligible: impl Iterator<Item = &'a NodeId>,
        has_room: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let sited = |&node| Some((node, roster::site(&cx.map, node)?));
        let (nodes, sites): (SmallVec<[_; MEMBERS]>, SmallVec<[_; MEMBERS]>) =
            eligible.filter_map(sited).unzip();
        let node_in = |site| {
            let position = sites.iter().position(|&it| it == site);
            position.filter(|_| site != cx.site()).map_or(cx.me, |it| nodes[it])
        };
        self.best_site(cx, &sites, |site| has_room(node_in(site))).map(node_in)
    }

    /// Returns whether it is time to ask who is [best placed](Self::best_placed), ahead of the next heartbeat.
    pub fn on_request(&mut self, cx: &Context, home: SiteId, site: SiteId) -> bool {
        if cx.map.rtt(home, site) >= OUT_OF_REACH {
            return false;
        }
        let position = self.gateways.iter().position(|it| it.site == site).unwrap_or_else(|| {
            self.gateways.push(GatewayLoad { site, requests: 0.0 });
            self.gateways.len() - 1
        });
        self.gateways[position].requests += 1.0;
        self.requests += 1.0;
        if self.requests >= MEMORY {
            self.requests /= 2.0;
            self.gateways.iter_mut().for_each(|gateway| gateway.requests /= 2.0);
        }
        let changes = cx.distances.changes();
        self.requests >= SAMPLE && std::mem::replace(&mut self.reviewed, changes) != changes
    }

    /// Of the `members` that can commit, in the order of succession, the one that should lead if
    /// slow links harm the first, or have done so until now. It may be this node's own site.
    fn best_site(
        &mut self,
        cx: &Context,
        members: &[SiteId],
        has_room: impl Fn(SiteId) -> bool,
    ) -> Option<SiteId> {
        let (&home, here) = (members.first()?, cx.site());
        // A queue that is still draining looks like slow links, and an election would add to it.
        if cx.must_spare_network() || members.len() < QUORUM {
            return None;
        }
        self.is_refuge &= home != here;
        let way_back = self.is_refuge.then_some(home);
        if cx.distances.is_calm() {
            return way_back;
        }
        // Its requests are late for their number, and would be as late at any other leader.
        if cx.is_overworked() {
            return Some(here);
        }
        let measured = |a, b| with_relaying(cx, (a, b), cx.measured_rtt(a, b));
        let mapped = |a, b| with_relaying(cx, (a, b), cx.map.rtt(a, b));
        let harm =
            self.late_share(home, members, measured) - self.late_share(home, members, mapped);
        if harm < if home == here { MARGIN } else { MARGIN / 2.0 } {
            return way_back;
        }
        self.is_refuge = home != here;
        if self.requests < SAMPLE {
            return Some(here);
        }
        let late = |leader| self.late_share(leader, members, measured);
        let cost = |site| late(site) + if site == here { 0.0 } else { MARGIN };
        let may_take = |site| has_room(site) && !cx.distances.doubts(&cx.map, site);
        let costs =
            members.iter().filter(|&&it| it == here || may_take(it)).map(|&it| (cost(it), it));
        costs.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, site)| site)
    }

    /// A new leader has counted nothing, so each member's site counts as one request.
    fn late_share(
        &self,
        leader: SiteId,
        members: &[SiteId],
        rtt: impl Fn(SiteId, SiteId) -> Duration,
    ) -> f32 {
        let assumed = members.iter().map(|&site| GatewayLoad { site, requests: 1.0 });
        let late = |GatewayLoad { site, requests }| {
            requests * risk_of_lateness(network_time(site, leader, members, &rtt))
        };
        let late: f32 = self.gateways.iter().copied().chain(assumed).map(late).sum();
        late / (self.requests + members.len() as f32)
    }
}

/// To the leader, and back by way of the two followers that are best placed for the gateway.
fn network_time(
    gateway: SiteId,
    leader: SiteId,
    members: &[SiteId],
    rtt: impl Fn(SiteId, SiteId) -> Duration,
) -> Duration {
    let followers = members.iter().filter(|&&site| site != leader);
    let mut ways: SmallVec<[_; MEMBERS]> =
        followers.map(|&follower| rtt(leader, follower) + rtt(follower, gateway)).collect();
    ways.sort_unstable();
    let direct = rtt(gateway, leader);
    ways.get(QUORUM - 2).map_or(OUT_OF_REACH, |&back| (direct + back.max(direct)) / 2)
}

/// For the round trip of some path between the two sites.
fn with_relaying(cx: &Context, (a, b): (SiteId, SiteId), rtt: Duration) -> Duration {
    if rtt == cx.map.direct_rtt(a, b) { rtt } else { rtt + RELAYING }
}
