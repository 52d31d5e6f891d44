//! Whether this incarnation is known to have all that any earlier one acknowledged.
//!
//! A node cannot tell that its disk is old, so every start is unconfirmed, and its votes and acks
//! count only towards a recovery. Either the log or the attesters of a clean stop confirm it.

use std::collections::BTreeSet;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::wire::raft::QUORUM;

use crate::log::{PersistentState, vouchers_needed};

pub enum Confirmation {
    Pending {
        /// The entry that named this incarnation is committed, and lies at or before this index.
        named_by: Option<LogIndex>,
        /// The attesters of the last clean stop that have vouched for this incarnation.
        vouchers: BTreeSet<NodeId>,
        /// The voters that know of no fence which could hold two vouchers.
        seconders: BTreeSet<NodeId>,
    },
    Confirmed,
}

impl Confirmation {
    pub const NONE: Self =
        Self::Pending { named_by: None, vouchers: BTreeSet::new(), seconders: BTreeSet::new() };

    pub fn new() -> Self {
        if Bug::UnconfirmedVote.is_planted() { Self::Confirmed } else { Self::NONE }
    }

    /// The entry that names this incarnation was made after every earlier incarnation had ended,
    /// and was committed without this one. So the log through it holds all that they helped to
    /// commit, and no election that they voted in can still be won.
    pub fn is_proved_by_log(&mut self, cx: &Context, state: &PersistentState) -> bool {
        let Self::Pending { named_by, .. } = self else { return false };
        let membership = state.log().membership_at(state.commit());
        let is_named =
            state.is_whole() && membership.incarnations.get(&cx.me) == Some(&cx.incarnation);
        let is_proved = is_named && !state.is_left_behind();
        *named_by = is_proved.then(|| named_by.unwrap_or(state.commit()));
        named_by.is_some_and(|index| index <= state.durable())
    }

    pub fn on_vouched(&mut self, state: &PersistentState, attester: NodeId) {
        if let Self::Pending { vouchers, .. } = self
            && state.receipts().contains_key(&attester)
        {
            vouchers.insert(attester);
            self.count_vouchers(state);
        }
    }

    pub fn on_seconded(&mut self, state: &PersistentState, voter: NodeId) {
        if let Self::Pending { seconders, .. } = self {
            seconders.insert(voter);
            self.count_vouchers(state);
        }
    }

    /// Two vouchers may both have been declared lost without knowing it. A third peer would know.
    fn count_vouchers(&mut self, state: &PersistentState) {
        let Self::Pending { vouchers, seconders, .. } = self else { return };
        let is_seconded = vouchers.union(seconders).count() >= QUORUM;
        let is_vouched = vouchers.len() >= vouchers_needed(state.receipts().len());
        if is_vouched && is_seconded && !state.receipts().is_empty() && !state.is_left_behind() {
            assert!(state.is_whole(), "receipts are dropped with the rows");
            tracing::info!(shard = %state.shard, "confirmed by the attesters of a clean stop");
            *self = Self::Confirmed;
        }
    }

    pub fn validate(&self, state: &PersistentState) {
        if let Self::Pending { named_by, .. } = self {
            assert!(*named_by <= Some(state.commit()), "only a committed entry confirms");
        }
    }
}
