//! Tells which of a lent leader's acks are worth a step of its runner.
//!
//! A step costs as much as ten calls, and of four acks only the second commits an entry or answers a
//! roll call. The others go with the runner's next parcel. They are only late, so this cannot be unsafe.

use roost_types::cluster::MEMBERS;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::time::Instant;
use roost_types::wire::raft::{FollowerHas, QUORUM, Rpc};
use smallvec::SmallVec;

/// How far each confirmed voter has synced, and the latest of the leader's messages that it has answered.
#[derive(Default)]
pub struct AckTally(SmallVec<[(NodeId, LogIndex, Instant); MEMBERS]>);

impl AckTally {
    /// Whether a voter's message is an ordinary ack that takes no quorum any further.
    pub fn is_spare(&mut self, from: NodeId, message: &Rpc) -> bool {
        let Rpc::AppendReply(ack) = message else { return false };
        let (true, &FollowerHas::Log(index)) = (ack.confirmed, &ack.has) else {
            self.0.retain(|&mut (node, ..)| node != from);
            return false;
        };
        let before = self.of_quorum();
        let Some((_, synced, answered)) = self.0.iter_mut().find(|(node, ..)| *node == from) else {
            self.0.push((from, index, ack.grant.asked_at));
            return false;
        };
        (*synced, *answered) = (index.max(*synced), ack.grant.asked_at.max(*answered));
        let has_news = ack.draining || ack.limping || ack.missed.is_some();
        !has_news && before.is_some() && self.of_quorum() == before
    }

    /// Those who are no longer voters must not count.
    pub fn keep(&mut self, voters: &[NodeId]) {
        self.0.retain(|(node, ..)| voters.contains(node));
    }

    fn of_quorum(&self) -> Option<(LogIndex, Instant)> {
        reached(self.0.iter().map(|it| it.1)).zip(reached(self.0.iter().map(|it| it.2)))
    }
}

/// The highest that enough followers have reached to make a quorum with their leader.
fn reached<T: Ord + Copy>(of_followers: impl Iterator<Item = T>) -> Option<T> {
    let mut values = SmallVec::<[T; MEMBERS]>::from_iter(of_followers);
    values.sort_unstable();
    values.iter().rev().nth(QUORUM - 2).copied()
}

#[cfg(test)]
mod tests {
    use roost_types::wire::raft::{AppendReply, LeaseGrant, PromiseLength};

    use super::*;

    fn ack(index: u64, asked_at: u64) -> AppendReply {
        let grant = LeaseGrant { asked_at: Instant(asked_at), length: PromiseLength::SHORTEST };
        let has = FollowerHas::Log(LogIndex(index));
        AppendReply { grant, confirmed: true, draining: false, limping: false, has, missed: None }
    }

    /// Which of these followers' acks are worth a step.
    fn steps<const N: usize>(tally: &mut AckTally, from: [u32; N], ack: AppendReply) -> [bool; N] {
        from.map(|node| !tally.is_spare(NodeId(node), &Rpc::AppendReply(ack.clone())))
    }

    fn of_four() -> AckTally {
        let mut tally = AckTally::default();
        assert_eq!(steps(&mut tally, [1, 2, 3, 4], ack(1, 1)), [true; 4]);
        tally
    }

    #[test]
    fn only_the_second_ack_of_an_entry_or_a_roll_call_is_worth_a_step() {
        let tally = &mut of_four();
        assert_eq!(steps(tally, [3, 3, 1, 4, 2], ack(2, 1)), [false, false, true, false, false]);
        assert_eq!(steps(tally, [4, 2, 1, 3], ack(2, 2)), [false, true, false, false]);
    }

    #[test]
    fn an_ack_with_other_news_is_worth_a_step_and_still_counts() {
        let tally = &mut of_four();
        assert_eq!(steps(tally, [1], AppendReply { limping: true, ..ack(2, 2) }), [true]);
        assert_eq!(steps(tally, [2, 3], ack(2, 2)), [true, false]);
    }

    #[test]
    fn a_follower_that_has_restarted_or_been_replaced_stops_counting() {
        let tally = &mut of_four();
        steps(tally, [1, 2], ack(5, 5));
        assert_eq!(steps(tally, [1], AppendReply { confirmed: false, ..ack(0, 6) }), [true]);
        assert_eq!(steps(tally, [3], ack(5, 5)), [true]);
        tally.keep(&[NodeId(3), NodeId(4)]);
        assert_eq!(steps(tally, [4], ack(5, 5)), [true]);
    }
}
