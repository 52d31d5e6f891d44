//! Starts stand-ins as a leader of release 0.2.0 does, so that simulations can test what this release
//! inherits in a rolling upgrade. No real node turns it on.

use std::cell::Cell;
use std::time::Duration;

use roost_types::bugs::Bug;
use roost_types::ids::{NodeId, SiteId};
use roost_types::wire::raft::{Holding, Membership, QUORUM};

use super::stand_in::{StandIns, Substitution, is_missed};
use crate::host::Host;
use crate::replication::FollowerProgress;
use crate::roster;

/// A stand-in must shorten the round trip of a commit by this much.
const LEAST_GAIN: Duration = Duration::from_millis(5);

thread_local! {
    static ARE_IMITATED: Cell<bool> = const { Cell::new(false) };
}

/// Until this is dropped, every leader that the thread drives starts stand-ins.
#[must_use]
pub struct OldLeaders(());

impl OldLeaders {
    pub fn imitate() -> Self {
        ARE_IMITATED.set(true);
        Self(())
    }
}

impl Drop for OldLeaders {
    fn drop(&mut self) {
        ARE_IMITATED.set(false);
    }
}

impl StandIns<'_> {
    /// The stand-in that would make commits quickest, if any would be worth it.
    pub fn wanted(
        self,
        host: &mut Host<'_>,
        is_allowed: impl Fn(SiteId) -> bool,
    ) -> Option<Substitution> {
        if !ARE_IMITATED.get() {
            return None;
        }
        let Self { cx, state, followers } = self;
        let (map, now, membership) = (&*cx.map, cx.now.instant, state.log().membership());
        let voters = membership.voters.iter().filter_map(|&node| followers.get(node));
        let (missed, present): (Vec<_>, Vec<_>) = voters.partition(|it| is_missed(it, now));
        let is_whole = |it: &FollowerProgress| it.holding == Holding::Whole && !is_missed(it, now);
        if missed.is_empty() || self.log_only_voter().is_some() || !self.has_three_copies(is_whole)
        {
            return None;
        }

        let commit_rtt = |extra: Option<NodeId>| {
            let nodes = present.iter().map(|it| it.node).chain(extra);
            let mut rtts: Vec<_> = nodes.map(|node| roster::rtt(map, cx.me, node)).collect();
            rtts.sort_unstable();
            rtts.get(QUORUM - 2).copied().unwrap_or(Duration::MAX)
        };
        let mut answers = |node| match followers.get(node) {
            Some(learner) => !is_missed(learner, now) && !learner.draining,
            None => node != cx.me && host.answers(now, node),
        };
        let mut choices = Vec::new();
        for missed in missed.iter().map(|it| it.node) {
            let site = roster::site(map, missed)?;
            if is_allowed(site) && commit_rtt(Some(missed)) + LEAST_GAIN <= commit_rtt(None) {
                let siblings = map.site(site).nodes.iter().copied();
                let able = siblings.filter(|&it| it != missed && roster::is_active(map, it));
                let able = able.filter(|&node| answers(node) && !cx.clock.has_foreign_time(node));
                choices.extend(able.map(|stand_in| Substitution { stand_in, missed }));
            }
        }
        let is_new = |node| membership.learner != Some(node);
        choices.into_iter().min_by_key(|it| (is_new(it.stand_in), commit_rtt(Some(it.missed))))
    }

    /// The next membership on the way to a substitution, if the shard is ready for it.
    pub fn next_step(self, Substitution { stand_in, missed }: Substitution) -> Option<Membership> {
        let Self { cx, state, followers } = self;
        let current = state.log().membership();
        if current.learner != Some(stand_in) {
            return Some(current.with_learner(Some(stand_in)));
        }
        followers.get(stand_in).filter(|it| it.keeps_up(cx.now.instant, state.log()))?;
        let (new, old) = (roster::name(&cx.map, stand_in), roster::name(&cx.map, missed));
        tracing::info!(shard = %state.shard, new, old, "standing in for a silent member");
        let next = current.promoting_learner(missed).with_learner(Some(missed));
        Some(if Bug::StandInWithoutJoint.is_planted() { next.leaving_joint() } else { next })
    }
}
