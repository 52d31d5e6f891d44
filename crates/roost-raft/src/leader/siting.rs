//! Which member should lead while links nearby are slow.
//!
//! When a leader's best way to its gateways leaves the metro, no path is quick enough, but another
//! member may be within reach of them all. Handing it the lead copies nothing. Members are ranked by
//! the share of the shard's requests that would be late, by the [distances](roost_types::cluster::Distances)
//! that they all know, so the new leader sees as well as the old one why it should stay.
//!
//! A member that has no room is passed over, since it would only give the shard away again. Of those that
//! are nearly the best, the one with least heat is chosen. Shards that flee together all choose the same, so
//! that one passes hot shards on, one at a time, while that evens the nodes out.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{MEMBERS, risk_of_lateness};
use roost_types::ids::{NodeId, ShardId, SiteId};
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
/// It takes this many to tell apart members that are nearly as good.
const FULL_SAMPLE: f32 = MEMORY / 2.0;

/// Where a leader's requests have lately come in, of those that it could answer in time.
#[derive(Default)]
pub struct Siting {
    gateways: SmallVec<[GatewayLoad; 8]>,
    /// The sum of their counts.
    requests: f32,
    /// [`Distances::changes`](roost_types::cluster::Distances::changes), and whether the shard was on offer,
    /// when a review was last asked for.
    reviewed: (u64, bool),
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
        shard: ShardId,
        eligible: impl Iterator<Item = &'a NodeId>,
    ) -> Option<NodeId> {
        let sited = |&node| Some((node, roster::site(&cx.map, node)?));
        let (nodes, sites): (SmallVec<[_; MEMBERS]>, SmallVec<[_; MEMBERS]>) =
            eligible.filter_map(sited).unzip();
        let node_in = |site| {
            let position = sites.iter().position(|&it| it == site);
            position.filter(|_| site != cx.site()).map_or(cx.me, |it| nodes[it])
        };
        self.best_site(cx, shard, &sites, node_in).map(node_in)
    }

    /// Returns whether it is time to ask who is [best placed](Self::best_placed), ahead of the next heartbeat.
    pub fn on_request(&mut self, cx: &Context, shard: ShardId, site: SiteId) -> bool {
        if cx.map.rtt(cx.map.shard_site(shard), site) >= OUT_OF_REACH {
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
        let news = (cx.distances.changes(), self.offer(cx, shard).is_some());
        self.requests >= SAMPLE && std::mem::replace(&mut self.reviewed, news) != news
    }

    /// The most heat that a member may have to be passed the shard, if this refuge should do that.
    fn offer(&self, cx: &Context, shard: ShardId) -> Option<f32> {
        let may_pass_on = self.is_refuge && self.requests >= FULL_SAMPLE;
        may_pass_on.then(|| cx.spreading.heats.offer_of(shard)).flatten()
    }

    /// Of the `members` that can commit, in the order of succession, the one that should lead if
    /// slow links harm the first, or have done so until now. It may be this node's own site.
    fn best_site(
        &mut self,
        cx: &Context,
        shard: ShardId,
        members: &[SiteId],
        node_in: impl Fn(SiteId) -> NodeId,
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
        let heat = |site| cx.spreading.heats.of(node_in(site));
        let may_take = |&site: &SiteId| {
            // Or a few requests could send a shard back to the refuge that has just passed it on.
            let is_sure = home == here || heat(site) == 0.0 || self.requests >= FULL_SAMPLE;
            is_sure
                && cx.spreading.has_spare_room(shard, node_in(site))
                && !cx.distances.doubts(&cx.map, site)
        };
        let others = members.iter().copied().filter(|&it| it != here).filter(may_take);
        let others: SmallVec<[_; MEMBERS]> = others.map(|it| (heat(it), late(it), it)).collect();
        let least = others.iter().map(|it| it.1).fold(late(here), f32::min);
        let near_best = others.into_iter().filter(|it| it.1 <= least + MARGIN / 2.0);
        let coolest = near_best.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let is_worth_it = |&(heat, ..): &(f32, f32, SiteId)| {
            late(here) > least + MARGIN || self.offer(cx, shard).is_some_and(|most| heat <= most)
        };
        Some(coolest.filter(is_worth_it).map_or(here, |it| it.2))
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
