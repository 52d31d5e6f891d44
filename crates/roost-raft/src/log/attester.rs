//! What the members of a shard remember of each other's [clean stops](crate::stop).
//!
//! It is kept in memory only, so an attester that restarts vouches for nobody.

use std::collections::BTreeMap;

use roost_types::bugs::Bug;
use roost_types::ids::{Incarnation, NodeId};
use roost_types::wire::raft::{Membership, StopReceipt};

/// By attester.
pub type StopReceipts = BTreeMap<NodeId, StopReceipt>;

/// How many of a stop's attesters must vouch. Any two such groups share an attester, and each has
/// one among any three of the stopped member's four peers.
pub fn vouchers_needed(attesters: usize) -> usize {
    if Bug::OneVoucher.is_planted() { 1 } else { (attesters / 2 + 1).max(2) }
}

/// At most one for each other voter.
#[derive(Default)]
pub struct AttestedStops(Vec<AttestedStop>);

struct AttestedStop {
    node: NodeId,
    receipt: StopReceipt,
    voters: Vec<NodeId>,
    stopped: Incarnation,
    /// The incarnation that the log named then. It is an earlier one, if that one was vouched for.
    named: Option<Incarnation>,
    /// The only incarnation that may be vouched for: the first to ask, or to be named in the log.
    successor: Option<Incarnation>,
}

impl AttestedStop {
    fn admits(&mut self, incarnation: Incarnation) -> bool {
        *self.successor.get_or_insert(incarnation) == incarnation
    }
}

impl AttestedStops {
    pub fn add(
        &mut self,
        node: NodeId,
        stopped: Incarnation,
        receipt: StopReceipt,
        membership: &Membership,
    ) {
        assert!(!membership.is_joint() && membership.voters.contains(&node));
        self.0.retain(|stop| stop.node != node);
        let named = membership.incarnations.get(&node).copied();
        let voters = membership.voters.clone();
        self.0.push(AttestedStop { node, receipt, voters, stopped, named, successor: None });
    }

    /// The log takes a membership. If that names a new incarnation, it may confirm it without any
    /// voucher. If it changes the voters, later ones may do so without any attester knowing.
    pub fn observe(&mut self, membership: &Membership) {
        if Bug::VouchDespiteLog.is_planted() {
            return;
        }
        self.0.retain_mut(|stop| {
            let named = membership.incarnations.get(&stop.node).copied();
            let new = named.filter(|&it| it != stop.stopped && named != stop.named);
            stop.voters == membership.voters && new.is_none_or(|new| stop.admits(new))
        });
    }

    pub fn has_stopped(&self, node: NodeId, incarnation: Option<Incarnation>) -> bool {
        self.0.iter().any(|stop| stop.node == node && Some(stop.stopped) == incarnation)
    }

    /// Whether this incarnation is the first, as far as this attester knows, to follow the stop.
    pub fn vouch(&mut self, node: NodeId, incarnation: Incarnation, receipt: StopReceipt) -> bool {
        let stop = self.0.iter_mut().find(|stop| (stop.node, stop.receipt) == (node, receipt));
        stop.is_some_and(|stop| stop.admits(incarnation) || Bug::VouchTwice.is_planted())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);
    const RECEIPT: StopReceipt = StopReceipt(7);

    fn naming(incarnation: u128) -> Membership {
        let mut membership = Membership::of(&[0, 1, 2, 3, 4].map(NodeId));
        membership.incarnations.insert(NODE, Incarnation(incarnation));
        membership
    }

    /// Incarnation 2 has stopped, and the log still names 1.
    fn attester() -> AttestedStops {
        let mut stops = AttestedStops::default();
        stops.add(NODE, Incarnation(2), RECEIPT, &naming(1));
        stops
    }

    #[test]
    fn an_attester_vouches_for_one_incarnation_however_often_it_asks() {
        let mut stops = attester();
        assert!(!stops.vouch(NODE, Incarnation(3), StopReceipt(8)), "it is of another stop");
        assert!(stops.vouch(NODE, Incarnation(4), RECEIPT));
        assert!(stops.vouch(NODE, Incarnation(4), RECEIPT));
        assert!(!stops.vouch(NODE, Incarnation(5), RECEIPT));
    }

    #[test]
    fn an_attester_vouches_for_no_other_incarnation_than_the_one_that_its_log_has_named() {
        let mut stops = attester();
        [1, 2, 3].into_iter().for_each(|named| stops.observe(&naming(named)));
        assert!(!stops.vouch(NODE, Incarnation(4), RECEIPT));
        assert!(stops.vouch(NODE, Incarnation(3), RECEIPT));

        stops.observe(&naming(4));
        assert!(!stops.vouch(NODE, Incarnation(4), RECEIPT), "3 may have been confirmed");
    }

    #[test]
    fn an_attester_vouches_for_nobody_after_a_change_of_voters() {
        let mut stops = attester();
        stops.observe(&naming(1).with_learner(Some(NodeId(5))).promoting_learner(NodeId(4)));
        stops.observe(&naming(1));
        assert!(!stops.vouch(NODE, Incarnation(3), RECEIPT));
    }
}
