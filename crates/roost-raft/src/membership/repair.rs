//! Confirming members that have restarted, and replacing members.
//!
//! One rule covers a dead member, a node that returns and a changed map. The shard should have a
//! working node in each of the five sites nearest its anchor, of which a wide shard takes only two
//! in a metro. It moves towards that one member at a time: a learner, then a joint membership, then
//! the new one.
//!
//! While a voter has failed, ending a copy matters more than where it goes. So the shard keeps the
//! learner that it has, and passes over nodes that keep failing or have little room. It moves to the nearest afterwards.
//!
//! A silent voter has time to restart, unless every commit waits for a distant one meanwhile and near
//! spares could end that.
//!
//! A node whose time is far from the leader's counts as down, even if that leaves no spare.

use roost_types::Context;
use roost_types::cluster::ClusterMap;
use roost_types::ids::{LogIndex, NodeId, SiteId};
use roost_types::wire::raft::{Membership, QUORUM};

use crate::host::{Host, Observation, Reachability};
use crate::log::PersistentState;
use crate::replication::{FollowerProgress, Followers};
use crate::roster;
use crate::timing::REPAIR_GRACE;

enum RepairPlan {
    Keep,
    /// It is not yet known whether a voter or a wanted node answers.
    Wait,
    Swap {
        incoming: NodeId,
        outgoing: NodeId,
    },
}

/// Which nodes may become members.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Choice {
    Any,
    /// None that has no room left.
    NotFull,
    /// None that has little room.
    Roomy,
    /// None that keeps failing, or has little room.
    Reliable,
}

/// The only sites in which members may be added.
#[derive(Default)]
pub struct Confinement {
    /// `None` allows any.
    sites: Option<Vec<SiteId>>,
    /// Until this entry commits, a new member's copy would hold rows that `sites` ignores.
    as_of: LogIndex,
}

impl Confinement {
    pub fn new(sites: Option<Vec<SiteId>>, as_of: LogIndex) -> Self {
        Self { sites, as_of }
    }

    fn allows(&self, site: SiteId) -> bool {
        self.sites.as_ref().is_none_or(|sites| sites.contains(&site))
    }
}

/// One review of a shard's members.
pub struct Repair<'a> {
    cx: &'a Context,
    state: &'a PersistentState,
    followers: &'a Followers,
    confinement: &'a Confinement,
    /// The members that have been silent for long enough to be replaced, or are out of room.
    overdue: Vec<NodeId>,
}

impl<'a> Repair<'a> {
    pub fn review(
        cx: &'a Context,
        host: &mut Host<'_>,
        state: &'a PersistentState,
        followers: &'a Followers,
        confinement: &'a Confinement,
    ) -> Self {
        let now = cx.now.instant;
        // Silence is counted across terms, or a shard whose leaders kept changing would never be repaired.
        let silent = followers.iter().filter(|it| it.is_silent(now));
        let overdue = silent.filter(|it| {
            let waited = it.heard.quiet_for(now);
            host.observe(now, it.node, Observation::Silent(waited));
            waited.max(host.peers.missed_for(now, it.node)) >= REPAIR_GRACE
        });
        let spared = followers.iter().filter(|it| it.is_spared);
        let overdue = overdue.chain(spared).map(|it| it.node).collect();
        Self { cx, state, followers, confinement, overdue }
    }

    /// What the leader should append now, if anything.
    pub fn next_membership(&self, host: &mut Host<'_>, may_replace: bool) -> Option<Membership> {
        let may_replace = may_replace && self.confinement.as_of <= self.state.commit();
        self.confirmation().or_else(|| {
            let next = may_replace.then(|| self.replacement(host))??;
            (!next.is_joint() || self.could_commit(host, &next)).then_some(next)
        })
    }

    /// The membership that names the incarnations that are waiting for it, if any are.
    fn confirmation(&self) -> Option<Membership> {
        let current = self.state.log().membership();
        let waiting = self.followers.iter().filter(|follower| !follower.confirmed);
        let mut unnamed = waiting
            .filter_map(|follower| Some((follower.node, follower.incarnation()?)))
            .filter(|(node, incarnation)| current.incarnations.get(node) != Some(incarnation))
            .peekable();
        unnamed.peek()?;
        let mut next = Membership::clone(current);
        next.incarnations.extend(unnamed);
        Some(next)
    }

    /// The next step of a replacement. The last step must have committed.
    fn replacement(&self, host: &mut Host<'_>) -> Option<Membership> {
        let Self { cx, state, followers, .. } = *self;
        let (log, current) = (state.log(), state.log().membership());
        if current.is_joint() {
            return Some(current.leaving_joint());
        }
        if !self.could_commit(host, current) {
            return None;
        }
        let is_up_to_date =
            |node| followers.get(node).is_some_and(|it| it.is_up_to_date(cx.now.instant, log));
        match self.plan(host) {
            RepairPlan::Wait => None,
            RepairPlan::Keep => current.learner.map(|_| current.with_learner(None)),
            RepairPlan::Swap { incoming, .. } if current.learner != Some(incoming) => {
                Some(current.with_learner(Some(incoming)))
            }
            RepairPlan::Swap { incoming, .. } if !is_up_to_date(incoming) => None,
            RepairPlan::Swap { incoming, .. } if cx.clock.has_foreign_time(incoming) => None,
            RepairPlan::Swap { incoming, outgoing } => {
                let (new, old) = (roster::name(&cx.map, incoming), roster::name(&cx.map, outgoing));
                tracing::info!(shard = %self.state.shard, new, old, "replacing a member");
                Some(current.promoting_learner(outgoing))
            }
        }
    }

    /// Whether it has a quorum without the members that have stopped, or are about to. A change of
    /// voters that had none would only make the attesters forget them.
    fn could_commit(&self, host: &Host<'_>, membership: &Membership) -> bool {
        let runs = |it: &FollowerProgress| {
            // To a new leader, one that has never answered is not yet silent.
            it.has_answered()
                && !it.is_silent(self.cx.now.instant)
                && !self.state.attested.has_stopped(it.node, it.incarnation())
                && !host.peers.has_given_notice(it.node, it.incarnation())
        };
        membership.has_quorum(|node| self.followers.get(node).map_or(!host.view.stopping, runs))
    }

    fn has_failed(&self, voter: NodeId) -> bool {
        !roster::is_active(&self.cx.map, voter) || self.overdue.contains(&voter)
    }

    fn plan(&self, host: &mut Host<'_>) -> RepairPlan {
        let (now, current) = (self.cx.now.instant, self.state.log().membership());
        if current.voters.iter().any(|&voter| roster::site(&self.cx.map, voter).is_none()) {
            return RepairPlan::Wait; // Our map is older than the log.
        }
        if let Some(plan) = self.towards_near_quorum(host) {
            return plan;
        }
        if !current.voters.iter().any(|&voter| self.has_failed(voter)) {
            return self.towards_nearest(host, Choice::Roomy);
        }
        let nearest = match self.towards_nearest(host, Choice::NotFull) {
            plan @ RepairPlan::Swap { outgoing, .. } if self.has_failed(outgoing) => plan,
            RepairPlan::Wait => RepairPlan::Wait,
            _ => self.towards_nearest(host, Choice::Any),
        };

        let is_spare = |&node: &NodeId| !self.cx.clock.has_foreign_time(node);
        let learner = current.learner.filter(is_spare);
        let under_way = learner.and_then(|node| Some((node, self.failed_voter_for(node)?)));
        if let Some((incoming, outgoing)) = under_way
            && !host.peers.is_poor_spare(now, incoming)
        {
            match host.reach(now, incoming) {
                Reachability::Up => return RepairPlan::Swap { incoming, outgoing },
                Reachability::Unknown => return RepairPlan::Wait,
                Reachability::Down => {}
            }
        }
        let may_return = under_way.is_some_and(|(it, _)| !self.overdue.contains(&it));
        match (self.towards_nearest(host, Choice::Reliable), nearest) {
            (plan @ RepairPlan::Swap { outgoing, .. }, _) if self.has_failed(outgoing) => plan,
            (RepairPlan::Wait, _) => RepairPlan::Wait,
            (_, plan @ RepairPlan::Swap { outgoing, .. }) if self.has_failed(outgoing) => plan,
            // There is no other to turn to, and its copy goes on from where it stopped.
            _ if may_return => RepairPlan::Wait,
            (_, nearest) => nearest,
        }
    }

    /// `None` unless too few near voters answer, and enough near spares do to take their places.
    fn towards_near_quorum(&self, host: &mut Host<'_>) -> Option<RepairPlan> {
        let (map, now, shard) = (&*self.cx.map, self.cx.now.instant, self.state.shard);
        let Membership { voters, learner, .. } = &**self.state.log().membership();
        let home = map.shard_site(shard);
        let is_silent =
            |&node: &NodeId| self.followers.get(node).is_some_and(|it| it.is_silent(now));
        let near = || voters.iter().copied().filter(|&it| map.is_nearby(home, map.node(it).site));
        let distance = |&node: &NodeId| map.rtt(home, map.node(node).site);
        let farthest_silent = near().filter(is_silent).max_by_key(distance)?;
        let running = near().filter(|it| !is_silent(it)).count();
        if running >= QUORUM || map.is_wide(shard) {
            return None;
        }

        let mut is_spare = |&node: &NodeId| {
            !voters.contains(&node)
                && roster::is_active(map, node)
                && !host.peers.is_poor_spare(now, node)
                && host.answers(now, node)
                && !self.cx.clock.has_foreign_time(node)
        };
        let voter_in = |site| voters.iter().copied().find(|&it| map.node(it).site == site);
        let is_allowed =
            |&site: &SiteId| map.is_nearby(home, site) && self.confinement.allows(site);
        let is_vacant = |&site: &SiteId| voter_in(site).is_none_or(|it| is_silent(&it));
        let vacant = map.neighbourhood(home).filter(is_allowed).filter(is_vacant);
        let spares_in =
            |site| Vec::from_iter(map.site(site).nodes.iter().copied().filter(&mut is_spare));
        let spares = Vec::from_iter(vacant.map(spares_in).filter(|it| !it.is_empty()));
        if running + spares.len() < QUORUM {
            return None;
        }
        // A copy that is under way to another node goes on, since it restores a lost one.
        let learner = learner.filter(|it| !is_silent(it));
        let incoming =
            spares.concat().into_iter().find(|&it| learner.is_none_or(|learner| learner == it))?;
        let outgoing = voter_in(map.node(incoming).site).unwrap_or(farthest_silent);
        Some(RepairPlan::Swap { incoming, outgoing })
    }

    /// The failed voter whose place the node could take, if it may have one.
    fn failed_voter_for(&self, node: NodeId) -> Option<NodeId> {
        let (map, voters) = (&*self.cx.map, &self.state.log().membership().voters);
        if !roster::is_active(map, node) || !self.confinement.allows(map.node(node).site) {
            return None;
        }
        self.first_to_go(node, voters.iter().copied()).filter(|&voter| self.has_failed(voter))
    }

    /// Which of the voters should make way. No site has two.
    fn first_to_go(
        &self,
        incoming: NodeId,
        voters: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        let map = &*self.cx.map;
        let anchor = map.shard(self.state.shard).anchor;
        voters.max_by_key(|&voter| {
            let (site, new_site) = (map.node(voter).site, map.node(incoming).site);
            let would_crowd = map.is_wide(self.state.shard) && map.share_a_metro(site, new_site);
            (site == new_site, self.has_failed(voter), would_crowd, roster::rtt(map, anchor, voter))
        })
    }

    /// The plan that leads to the five nearest sites.
    fn towards_nearest(&self, host: &mut Host<'_>, choice: Choice) -> RepairPlan {
        let (map, now) = (&*self.cx.map, self.cx.now.instant);
        let voters = &self.state.log().membership().voters;
        let has_failed = |voter| self.has_failed(voter);
        let mut reach = |node| {
            let is_allowed = self.confinement.allows(map.node(node).site);
            if voters.contains(&node) {
                // An import may confine a shard that has voters outside, to have them replaced.
                if has_failed(node) || !is_allowed { Reachability::Down } else { Reachability::Up }
            } else if node == self.cx.me
                || !is_allowed
                || !roster::is_active(map, node)
                || (choice == Choice::NotFull && host.peers.is_out_of_room(now, node))
                || (choice == Choice::Roomy && host.peers.is_short_of_room(now, node))
                || (choice == Choice::Reliable && host.peers.is_poor_spare(now, node))
            {
                Reachability::Down
            } else {
                // It is pinged in any case, or nobody would learn that its time was put right.
                let reach = host.reach(now, node);
                if self.cx.clock.has_foreign_time(node) { Reachability::Down } else { reach }
            }
        };

        let anchor = map.shard(self.state.shard).anchor;
        let best = |site| best_in_site(map, anchor, site, voters, &mut reach);
        let wanted = map.choose_members(self.state.shard, best);
        if wanted.iter().any(|&(_, reach)| reach == Reachability::Unknown) {
            return RepairPlan::Wait;
        }

        let is_wanted = |node| wanted.iter().any(|&(wanted, _)| wanted == node);
        let swap = |incoming| {
            let unwanted = voters.iter().copied().filter(|&voter| !is_wanted(voter));
            Some((incoming, self.first_to_go(incoming, unwanted)?))
        };
        let swaps = wanted.iter().filter(|(node, _)| !voters.contains(node));
        // Restoring a lost copy comes before moving a good one.
        let first = swaps.filter_map(|&(node, _)| swap(node)).min_by_key(|it| !has_failed(it.1));
        let is_in_doubt = |&voter: &NodeId| {
            !has_failed(voter) && self.followers.get(voter).is_some_and(|it| !it.has_answered())
        };
        match first {
            Some((incoming, outgoing)) => RepairPlan::Swap { incoming, outgoing },
            // An earlier leader may have given that voter up, and its learner must not be dropped.
            None if voters.iter().any(is_in_doubt) => RepairPlan::Wait,
            None => RepairPlan::Keep,
        }
    }
}

/// The anchor's counterpart in the site, or else the voter that is there, or else any sibling.
fn best_in_site(
    map: &ClusterMap,
    anchor: NodeId,
    site: SiteId,
    voters: &[NodeId],
    reach: &mut impl FnMut(NodeId) -> Reachability,
) -> Option<(NodeId, Reachability)> {
    let is_home = map.node(anchor).site == site;
    let counterpart = if is_home { Some(anchor) } else { map.counterpart(anchor, site) };
    let voter = voters.iter().copied().find(|&voter| map.node(voter).site == site);
    let siblings = map.site(site).nodes.iter().copied();
    let mut undecided = None;
    // All are asked at once, so a dead site is found out in one wait and not one for each node.
    for node in counterpart.into_iter().chain(voter).chain(siblings) {
        match reach(node) {
            Reachability::Up => return undecided.or(Some((node, Reachability::Up))),
            Reachability::Unknown => undecided = undecided.or(Some((node, Reachability::Unknown))),
            Reachability::Down => {}
        }
    }
    undecided
}
