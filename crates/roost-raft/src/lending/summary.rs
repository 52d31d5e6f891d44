//! What a node knows of a leader that it has lent, without asking its runner.

use std::sync::Arc;

use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::Membership;

use crate::replica::Replica;

/// The shard's committed rows may be later than this, but are never earlier.
pub struct LeaderSummary {
    pub commit: LogIndex,
    pub commit_term: Option<Term>,
    pub is_withheld: bool,
    pub is_readable: bool,
    pub membership: Arc<Membership>,
    /// It steps down then, unless it hears from a quorum.
    pub supported_until: Instant,
    /// A follower has synced an entry whose own copy is not yet durable.
    pub awaits_sync: bool,
    pub needs_every_ack: bool,
    lease_until: Instant,
    can_commit: bool,
    /// From then on, a gateway may know of a commit that the leader does not.
    ahead_of_gateways_until: Instant,
}

impl LeaderSummary {
    /// `None` unless the replica serves.
    pub fn of(now: Instant, replica: &Replica) -> Option<Self> {
        let leadership = replica.leadership().filter(|it| it.lease().is_serving())?;
        let (member, state) = (replica.member(), &replica.member().state);
        let commit = state.commit();
        Some(Self {
            commit,
            commit_term: state.log().position(commit).map(|position| position.term),
            is_withheld: leadership.withheld().is_some(),
            is_readable: member.is_readable(),
            membership: Arc::clone(state.log().membership()),
            supported_until: leadership.lease().supported_until(),
            awaits_sync: leadership.awaits_own_sync(state),
            needs_every_ack: leadership.needs_every_ack(now, member),
            lease_until: leadership.lease().held_until(),
            can_commit: leadership.can_commit(now, state),
            ahead_of_gateways_until: leadership.ahead_of_gateways_at(Instant(u64::MAX), commit),
        })
    }

    pub fn holds_lease(&self, now: Instant) -> bool {
        now < self.lease_until || Bug::UncheckedLease.is_planted()
    }

    pub fn forfeit_lease(&mut self) {
        self.lease_until = Instant::default();
    }

    pub fn can_commit(&self, now: Instant) -> bool {
        self.can_commit && self.holds_lease(now)
    }

    /// The latest moment at which no gateway can have known of a commit after [`Self::commit`].
    pub fn ahead_of_gateways_at(&self, now: Instant) -> Instant {
        self.ahead_of_gateways_until.min(now)
    }
}
