//! Which members of a shard hold a current copy, and whether they are enough to commit.
//!
//! A lease does not show that. A member that has fallen behind, or is being sent a copy, still
//! answers heartbeats and so renews the lease, while no write can count on it.

use std::time::Duration;

use super::leader::Leader;
use super::leadership::Leadership;
use super::ledger::Ledger;
use super::replica::{Replica, Role};
use crate::ids::NodeId;
use crate::time::Instant;

/// A follower that has lacked committed entries for this long is not caught up, and a shard whose
/// oldest write has waited this long does not commit. Several heartbeats fit in it.
const LONGEST_LAG: Duration = Duration::from_secs(2);

impl Leadership {
    pub fn has_current_copy(&self, member: NodeId, now: Instant, ledger: &Ledger) -> bool {
        // The one member that is no follower is the leader.
        self.follower(member).is_none_or(|follower| follower.is_fit(now, ledger.log()))
    }

    /// Whether a write that was made now would soon commit.
    pub fn can_commit(&self, now: Instant, ledger: &Ledger) -> bool {
        let is_current = |member| self.has_current_copy(member, now, ledger);
        self.holds_lease(now)
            && ledger.log().membership().has_quorum(is_current)
            && self.uncommitted.front().is_none_or(|oldest| now - oldest.sent_at < LONGEST_LAG)
    }
}

impl Replica {
    /// Whether this node leads and can commit, or follows a leader that last said so.
    pub fn is_served(&self, now: Instant) -> bool {
        match &self.role {
            Role::Leading(leadership) => leadership.can_commit(now, &self.ledger),
            Role::Following(following) => following.is_served,
            Role::Waiting { .. } | Role::Campaigning(_) => false,
        }
    }

    /// Whether it follows a leader that does not hear it. It can then pass on no call.
    pub fn is_mute(&self) -> bool {
        matches!(&self.role, Role::Following(following) if !following.is_heard)
    }

    /// Whether it is confirmed, and has lately had all that it knew to be committed.
    pub fn is_caught_up(&self, now: Instant) -> bool {
        let keeps_up = match &self.role {
            Role::Following(it) => it.caught_up_at.is_some_and(|at| now - at < LONGEST_LAG),
            Role::Leading(_) | Role::Waiting { .. } | Role::Campaigning(_) => true,
        };
        self.is_readable() && keeps_up
    }
}

impl Leader<'_> {
    /// The members that hold a current copy, and those that are silent, behind or being filled.
    pub fn current_and_lagging(&self, now: Instant) -> (Vec<NodeId>, Vec<NodeId>) {
        let members = self.ledger.log().membership().nodes();
        members.partition(|&member| self.leadership.has_current_copy(member, now, self.ledger))
    }
}
