//! Whether a shard can have lost committed entries since it last served.
//!
//! That takes three bad disks. A [streak](roost_types::ids::Streak) never loses what it has synced, so
//! it cannot have happened while three voters have kept theirs, and no waiver has left any out.

use std::sync::Arc;

use roost_types::Context;
use roost_types::ids::{NodeId, Streak};
use roost_types::wire::raft::{Membership, Rpc};
use serde::{Deserialize, Serialize};

use super::Member;
use crate::host::Host;
use crate::roster;

/// The members under which a shard serves. It says something only to a log that has all which was
/// committed by then, so it is kept in a member's memory or in the shard's own rows.
#[derive(Serialize, Deserialize)]
pub struct Service {
    generation: u64,
    membership: Arc<Membership>,
}

impl Service {
    /// Whether nothing that was committed between the two can be missing from the log of the `later`.
    pub fn has_lasted_until(&self, later: &Self, is_fenced: impl Fn(NodeId) -> bool) -> bool {
        let has_run_on = |node| {
            let then = self.streak_of(node);
            then.is_some() && then == later.streak_of(node) && !is_fenced(node)
        };
        // Whatever that log lacks was committed by its own voters, who may not be the earlier ones.
        self.generation == later.generation
            && self.membership.has_quorum(has_run_on)
            && later.membership.has_quorum(has_run_on)
    }

    /// Whether it matters which of the two is kept.
    pub fn differs_from(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.membership, &other.membership);
        self.generation != other.generation
            || ours.sides().ne(theirs.sides())
            || ours.sides().flatten().any(|&it| self.streak_of(it) != other.streak_of(it))
    }

    /// That very one, and not only one with the same members.
    pub(crate) fn is_under(&self, membership: &Arc<Membership>) -> bool {
        Arc::ptr_eq(&self.membership, membership)
    }

    fn streak_of(&self, node: NodeId) -> Option<Streak> {
        Some(self.membership.incarnations.get(&node)?.streak())
    }
}

impl Member {
    pub fn has_seen_these_members_serve(&self) -> bool {
        let membership = self.state.log().membership();
        self.last_service.as_ref().is_some_and(|it| Arc::ptr_eq(&it.membership, membership))
    }

    /// As it would be under the log's last membership.
    pub fn service(&self) -> Service {
        let membership = Arc::clone(self.state.log().membership());
        Service { generation: self.state.term().generation(), membership }
    }

    pub fn note_service(&mut self) {
        self.last_service = Some(self.service());
    }

    /// A leader that has just restarted cannot know that, and would wait for its audit.
    pub fn tell_if_nothing_is_lost(&self, cx: &Context, host: &mut Host<'_>, leader: NodeId) {
        if self.state.log().last().term == self.state.term() && !self.may_have_gone_back(cx) {
            self.send(host, leader, Rpc::NothingLost);
        }
    }

    /// The log must have the first entry of the term.
    pub fn may_have_gone_back(&self, cx: &Context) -> bool {
        self.last_service.as_ref().is_none_or(|it| !self.has_lost_nothing_since(cx, it))
    }

    /// The log must have the first entry of the term.
    pub fn has_lost_nothing_since(&self, cx: &Context, service: &Service) -> bool {
        service.has_lasted_until(&self.service(), |node| roster::is_lost(&cx.map, node))
    }
}

#[cfg(test)]
mod tests {
    use roost_types::ids::Incarnation;

    use super::*;

    /// Node 6 is the learner. The `reborn` have new streaks, and the others have only restarted.
    fn service(replacing: Option<u32>, reborn: &[u32]) -> Service {
        let mut membership =
            Membership::of(&[1, 2, 3, 4, 5].map(NodeId)).with_learner(Some(NodeId(6)));
        for node in 1..=6 {
            let streak = Streak(reborn.contains(&node).into());
            membership
                .incarnations
                .insert(NodeId(node), Incarnation(fastrand::u128(..)).within(streak));
        }
        let joint = replacing.map(|node| membership.promoting_learner(NodeId(node)));
        Service { generation: 0, membership: Arc::new(joint.unwrap_or(membership)) }
    }

    #[test]
    fn service_lasts_while_three_voters_keep_their_streaks_and_none_of_those_is_fenced_or_left_out()
    {
        let before = service(None, &[]);
        assert!(before.has_lasted_until(&service(None, &[4, 5]), |_| false));
        assert!(!before.has_lasted_until(&service(None, &[3, 4, 5]), |_| false));
        assert!(!before.has_lasted_until(&service(None, &[4, 5]), |it| it == NodeId(1)));
        assert!(
            !before.has_lasted_until(&Service { generation: 1, ..service(None, &[]) }, |_| false)
        );
    }

    // Nodes 4, 5 and 6 may have ended the change, and committed anything, before they went back.
    #[test]
    fn during_a_change_of_voters_they_must_be_three_of_the_new_five_too() {
        let before = service(None, &[]);
        assert!(!before.has_lasted_until(&service(Some(3), &[4, 5, 6]), |_| false));
        assert!(before.has_lasted_until(&service(Some(4), &[4, 5, 6]), |_| false));
    }
}
