//! A leader's care for its membership: confirming restarted members, and replacing members.
//!
//! One rule covers a dead member, a node that returns and a changed map. The shard should have a
//! working node in each of the five sites nearest its anchor, and moves towards that one member at
//! a time: a learner, then a joint membership, then the new one. A [stand-in](super::stand_in) goes
//! the same way, and goes first.

use super::host::Host;
use super::leadership::Leadership;
use super::membership::Membership;
use super::peers::Reach;
use super::replica::Replica;
use super::roster;
use super::stand_in::Substitution;
use super::timing::REPAIR_GRACE;
use crate::bugs::Bug;
use crate::cluster::{ClusterMap, MEMBERS};
use crate::context::Context;
use crate::ids::{NodeId, SiteId};

enum Plan {
    Keep,
    /// It is not yet known whether a voter or a wanted node answers.
    Wait,
    Swap {
        incoming: NodeId,
        outgoing: NodeId,
    },
}

impl Replica {
    pub fn review_members(&mut self, cx: &Context, host: &mut Host) {
        let Some(leadership) = self.leadership() else { return };
        let overdue = overdue(cx, host, leadership);
        let wanted = leadership.wanted_substitution(cx, host, &self.ledger);
        if leadership.pledges.is_none()
            && let Some(membership) = (self.confirmation(leadership))
                .or_else(|| self.replacement(cx, host, leadership, wanted, &overdue))
        {
            self.append_members(cx, host, membership);
        }
        self.direct_stand_ins(cx, wanted.map(|it| it.stand_in), &overdue);
    }

    /// The membership that names the incarnations that are waiting for it, if any are.
    fn confirmation(&self, leadership: &Leadership) -> Option<Membership> {
        let current = self.ledger.log().membership();
        let waiting = leadership.followers.iter().filter(|follower| !follower.confirmed);
        let mut unnamed = waiting
            .filter_map(|follower| Some((follower.node, follower.incarnation()?)))
            .filter(|(node, incarnation)| current.incarnations.get(node) != Some(incarnation))
            .peekable();
        unnamed.peek()?;
        let mut next = Membership::clone(current);
        next.incarnations.extend(unnamed);
        Some(next)
    }

    /// The next step of a replacement. Each waits for the last to commit, in this term.
    fn replacement(
        &self,
        cx: &Context,
        host: &mut Host,
        leadership: &Leadership,
        wanted: Option<Substitution>,
        overdue: &[NodeId],
    ) -> Option<Membership> {
        let log = self.ledger.log();
        let current = log.membership();
        let is_settled = self.ledger.is_settled() && leadership.confined_by <= self.ledger.commit();
        if !leadership.is_serving || !is_settled || leadership.handover.is_some() {
            return None;
        }
        if current.is_joint() {
            // The outgoing voter drops its rows, on which a stand-in's log may rest until then.
            let is_backed = self.ledger.backed() >= log.membership_index();
            return (is_backed || Bug::EarlyEndOfJoint.is_planted())
                .then(|| current.leaving_joint());
        }
        if !self.may_change_voters(leadership, cx.now.instant) {
            return None;
        }
        if let Some(wanted) = wanted {
            return leadership.substitute(cx, &self.ledger, wanted);
        }
        let is_fit =
            |node| leadership.follower(node).is_some_and(|it| it.is_fit(cx.now.instant, log));
        let plan = match (
            leadership.substitution(cx, current),
            self.plan(cx, host, leadership, overdue),
        ) {
            (Some(Substitution { stand_in, missed }), _)
                if leadership.has_returned(missed, cx.now.instant, log) =>
            {
                Plan::Swap { incoming: missed, outgoing: stand_in }
            }
            // Only the loss of a copy is worth dropping a member that may return without needing one.
            (Some(_), Plan::Swap { outgoing, .. }) if !has_failed(&cx.map, overdue, outgoing) => {
                Plan::Wait
            }
            (Some(_), Plan::Keep) => Plan::Wait,
            (_, plan) => plan,
        };
        match plan {
            Plan::Wait => None,
            Plan::Keep => current.learner.map(|_| current.with_learner(None)),
            Plan::Swap { incoming, .. } if current.learner != Some(incoming) => {
                Some(current.with_learner(Some(incoming)))
            }
            Plan::Swap { incoming, .. } if !is_fit(incoming) => None,
            Plan::Swap { incoming, outgoing } => {
                let (new, old) = (roster::name(&cx.map, incoming), roster::name(&cx.map, outgoing));
                tracing::info!(shard = %self.ledger.shard, new, old, "replacing a member");
                Some(current.promoting_learner(outgoing))
            }
        }
    }

    fn plan(
        &self,
        cx: &Context,
        host: &mut Host,
        leadership: &Leadership,
        overdue: &[NodeId],
    ) -> Plan {
        let (map, now) = (&*cx.map, cx.now.instant);
        let voters = &self.ledger.log().membership().voters;
        if voters.iter().any(|&voter| roster::site(map, voter).is_none()) {
            return Plan::Wait; // Our map is older than the log.
        }
        let has_failed = |voter| has_failed(map, overdue, voter);
        // It returns by another rule, and must not keep other repairs undecided meanwhile.
        let missed =
            leadership.substitution(cx, self.ledger.log().membership()).map(|it| it.missed);
        let mut reach = |node| {
            let site = map.node(node).site;
            let is_allowed = leadership.confined_to.as_ref().is_none_or(|it| it.contains(&site));
            if voters.contains(&node) {
                if has_failed(node) { Reach::Down } else { Reach::Up }
            } else if node == cx.me
                || missed == Some(node)
                || !is_allowed
                || !roster::is_active(map, node)
            {
                Reach::Down
            } else {
                host.peers.reach(now, &mut host.outbox, node)
            }
        };

        let anchor = map.shard(self.ledger.shard).anchor;
        let home = map.node(anchor).site;
        let sites = std::iter::once(home).chain(map.site(home).nearest.iter().copied());
        let wanted: Vec<_> = sites
            .filter_map(|site| best_in_site(map, anchor, site, voters, &mut reach))
            .take(MEMBERS)
            .collect();
        if wanted.iter().any(|&(_, reach)| reach == Reach::Unknown) {
            return Plan::Wait;
        }

        let is_wanted = |node| wanted.iter().any(|&(wanted, _)| wanted == node);
        let swap = |incoming| {
            let unwanted = voters.iter().copied().filter(|&voter| !is_wanted(voter));
            let outgoing = unwanted.max_by_key(|&voter| {
                let shares_site = map.node(voter).site == map.node(incoming).site;
                (shares_site, has_failed(voter), roster::rtt(map, anchor, voter))
            })?;
            Some((incoming, outgoing))
        };
        let swaps = wanted.iter().filter(|(node, _)| !voters.contains(node));
        // Restoring a lost copy comes before moving a good one.
        let first = swaps.filter_map(|&(node, _)| swap(node)).min_by_key(|it| !has_failed(it.1));
        let is_in_doubt = |&voter: &NodeId| {
            !has_failed(voter) && leadership.follower(voter).is_some_and(|it| it.latest.is_none())
        };
        match first {
            Some((incoming, outgoing)) => Plan::Swap { incoming, outgoing },
            // An earlier leader may have given that voter up, and its learner must not be dropped.
            None if voters.iter().any(is_in_doubt) => Plan::Wait,
            None => Plan::Keep,
        }
    }
}

/// The members that have been silent for too long. That is counted across terms, or a shard whose
/// leaders kept changing would never be repaired.
fn overdue(cx: &Context, host: &mut Host, leadership: &Leadership) -> Vec<NodeId> {
    let now = cx.now.instant;
    let silent = leadership.followers.iter().filter(|follower| follower.is_silent(now));
    silent
        .filter(|follower| now - host.peers.miss(follower.node, follower.heard) >= REPAIR_GRACE)
        .map(|follower| follower.node)
        .collect()
}

fn has_failed(map: &ClusterMap, overdue: &[NodeId], voter: NodeId) -> bool {
    !roster::is_active(map, voter) || overdue.contains(&voter)
}

/// The anchor's counterpart in the site, or else the voter that is there, or else any sibling.
fn best_in_site(
    map: &ClusterMap,
    anchor: NodeId,
    site: SiteId,
    voters: &[NodeId],
    reach: &mut impl FnMut(NodeId) -> Reach,
) -> Option<(NodeId, Reach)> {
    let is_home = map.node(anchor).site == site;
    let counterpart = if is_home { Some(anchor) } else { map.counterpart(anchor, site) };
    let voter = voters.iter().copied().find(|&voter| map.node(voter).site == site);
    let siblings = map.site(site).nodes.iter().copied();
    let mut undecided = None;
    // All are asked at once, so a dead site is found out in one wait and not one for each node.
    for node in counterpart.into_iter().chain(voter).chain(siblings) {
        match reach(node) {
            Reach::Up => return undecided.or(Some((node, Reach::Up))),
            Reach::Unknown => undecided = undecided.or(Some((node, Reach::Unknown))),
            Reach::Down => {}
        }
    }
    undecided
}
