//! Holds each provisional reply until its entry is known to be committed.
//!
//! That is known from the leader, or sooner from three of the voters that the reply names, each of
//! which has synced the entry in the term in which it was made. It is the leader's own rule. If
//! neither is heard, the reply is dropped, and the request is sent again like any whose reply was
//! lost. Messages may come in any order, twice, or not at all.
//!
//! A reply that logged nothing first waits for its roll call, likewise: its leader and two other
//! voters must have been in its term after it was made.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::bugs::Bug;
use roost_types::cluster::MEMBERS;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::request::Reply;
use roost_types::time::Instant;
use roost_types::wire::raft::{CommitNews, Condition, QUORUM};
use smallvec::SmallVec;

/// Longer than any request waits.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct CommitGate {
    terms: Map<(ShardId, Term), TermProgress>,
    sweep_at: Instant,
}

/// What is known of the log of one term's leader. No index in it falls.
#[derive(Default)]
struct TermProgress {
    committed: LogIndex,
    /// One for each member.
    synced: SmallVec<[(NodeId, LogIndex); MEMBERS]>,
    /// Sorted by index.
    held: VecDeque<ProvisionalReply>,
    /// The latest of the leader's stamps for which a quorum was present, by the leader's word.
    quorum_present: Instant,
    /// The same for each follower, by its own.
    present: SmallVec<[(NodeId, Instant); MEMBERS]>,
    /// Each with the stamp that those must be later than, and sorted by that.
    reads: VecDeque<(Instant, ProvisionalReply)>,
    heard_at: Instant,
}

struct ProvisionalReply {
    condition: Condition,
    reply: Box<Reply>,
    since: Instant,
}

impl CommitGate {
    /// Returns the replies that may now go to their clients. One that logged nothing has a `call`.
    pub fn on_provisional(
        &mut self,
        now: Instant,
        condition: Condition,
        call: Option<Instant>,
        reply: Box<Reply>,
    ) -> impl Iterator<Item = Box<Reply>> {
        let entry = condition.entry;
        let progress = self.progress(now, entry.shard, entry.term);
        if call.is_none() {
            progress.on_synced(condition.leader, entry.index);
        }
        let held = ProvisionalReply { condition, reply, since: now };
        match call {
            Some(call) => progress
                .reads
                .insert(progress.reads.partition_point(|it| it.0 <= call), (call, held)),
            None => progress.hold(held),
        }
        std::iter::from_fn(move || progress.release(now))
    }

    /// Returns the replies that may now go to their clients.
    pub fn on_news(&mut self, now: Instant, news: CommitNews) -> impl Iterator<Item = Box<Reply>> {
        let (shard, term) = match news {
            CommitNews::Synced { entry, .. } | CommitNews::Committed { entry, .. } => {
                (entry.shard, entry.term)
            }
            CommitNews::Present { presence, .. } | CommitNews::QuorumPresent { presence, .. } => {
                (presence.shard, presence.term)
            }
        };
        let progress = self.progress(now, shard, term);
        match news {
            CommitNews::Synced { entry, member } => progress.on_synced(member, entry.index),
            CommitNews::Committed { entry, .. } => {
                progress.committed = progress.committed.max(entry.index);
            }
            CommitNews::Present { presence, member } => {
                raise(&mut progress.present, member, presence.asked_at)
            }
            CommitNews::QuorumPresent { presence, .. } => {
                progress.quorum_present = progress.quorum_present.max(presence.asked_at);
            }
        }
        std::iter::from_fn(move || progress.release(now))
    }

    /// Forgets the terms of which nothing has been heard for long. It needs no timer.
    pub fn tick(&mut self, now: Instant) {
        if now >= self.sweep_at {
            self.sweep_at = now + KEPT_FOR;
            self.terms.retain(|_, progress| now - progress.heard_at < KEPT_FOR);
        }
    }

    pub fn validate(&self) {
        for progress in self.terms.values() {
            assert!(progress.held.iter().is_sorted_by_key(|held| held.condition.entry.index));
            let first = progress.held.front();
            assert!(first.is_none_or(|it| !progress.is_met(&it.condition)), "a reply is overdue");
            assert!(progress.reads.iter().is_sorted_by_key(|(call, _)| call));
        }
    }

    fn progress(&mut self, now: Instant, shard: ShardId, term: Term) -> &mut TermProgress {
        let term = if Bug::ReportsOfAnyTerm.is_planted() { Term::default() } else { term };
        let progress = self.terms.entry((shard, term)).or_default();
        progress.heard_at = now;
        progress
    }
}

impl TermProgress {
    fn on_synced(&mut self, member: NodeId, index: LogIndex) {
        raise(&mut self.synced, member, index);
    }

    fn hold(&mut self, reply: ProvisionalReply) {
        let index = reply.condition.entry.index;
        // Most come in order, and a search through a busy gate is slow.
        if self.held.back().is_none_or(|last| last.condition.entry.index <= index) {
            return self.held.push_back(reply);
        }
        self.held.insert(self.held.partition_point(|it| it.condition.entry.index <= index), reply);
    }

    fn is_answered(&self, call: Instant, Condition { leader, voters, .. }: &Condition) -> bool {
        let call = if Bug::EarlierPresence.is_planted() { Instant::default() } else { call };
        let is_present = |voter: &&NodeId| {
            *voter == leader
                || self.present.iter().any(|(member, at)| member == *voter && call < *at)
        };
        call < self.quorum_present || voters.iter().filter(is_present).count() >= QUORUM
    }

    fn is_met(&self, Condition { entry, voters, .. }: &Condition) -> bool {
        let counts =
            |(member, through): &&(NodeId, _)| voters.contains(member) && entry.index <= *through;
        let quorum = if Bug::TwoReports.is_planted() { 2 } else { QUORUM };
        entry.index <= self.committed || self.synced.iter().filter(counts).count() >= quorum
    }

    fn release(&mut self, now: Instant) -> Option<Box<Reply>> {
        while self
            .reads
            .front()
            .is_some_and(|(call, read)| self.is_answered(*call, &read.condition))
        {
            let (_, read) = self.reads.pop_front()?;
            if self.is_met(&read.condition) || Bug::UncommittedRead.is_planted() {
                return Some(read.into_reply(now));
            }
            self.hold(read);
        }
        self.held.front().filter(|held| self.is_met(&held.condition))?;
        Some(self.held.pop_front()?.into_reply(now))
    }
}

impl ProvisionalReply {
    fn into_reply(mut self, now: Instant) -> Box<Reply> {
        self.reply.timing.commit += now - self.since;
        self.reply
    }
}

fn raise<T: Copy + Ord>(known: &mut SmallVec<[(NodeId, T); MEMBERS]>, member: NodeId, to: T) {
    match known.iter_mut().find(|(other, _)| *other == member) {
        Some((_, value)) => *value = to.max(*value),
        None => known.push((member, to)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use roost_types::request::{Timing, Verdict};
    use roost_types::wire::raft::{EntryId, TermPresence};

    const NOW: Instant = Instant(0);
    const NONE: [u64; 0] = [];

    fn entry(term: u64, index: u64) -> EntryId {
        EntryId { shard: ShardId(0), term: Term(term), index: LogIndex(index) }
    }

    /// Node 0 leads nodes 1 to 4. The reply's try is named for its entry's index.
    fn provisional(gate: &mut CommitGate, entry: EntryId) -> Vec<u64> {
        offer(gate, entry, None)
    }

    fn offer(gate: &mut CommitGate, entry: EntryId, call: Option<u64>) -> Vec<u64> {
        let condition = Condition { entry, leader: NodeId(0), voters: [0, 1, 2, 3, 4].map(NodeId) };
        let (try_id, verdict) = (entry.index.0, Verdict::Elsewhere(None));
        let reply = Reply { try_id, verdict, timing: Timing::default() };
        gate.on_provisional(NOW, condition, call.map(Instant), reply.into())
            .map(|reply| reply.try_id)
            .collect()
    }

    fn synced(gate: &mut CommitGate, member: u32, entry: EntryId) -> Vec<u64> {
        let news = CommitNews::Synced { entry, member: NodeId(member) };
        gate.on_news(NOW, news).map(|reply| reply.try_id).collect()
    }

    fn committed(gate: &mut CommitGate, entry: EntryId) -> Vec<u64> {
        let news = CommitNews::Committed { entry, is_awaited: false };
        gate.on_news(NOW, news).map(|reply| reply.try_id).collect()
    }

    #[test]
    fn a_reply_passes_with_the_third_member_in_whichever_order_they_are_heard() {
        for order in [[0, 1, 2], [1, 0, 2], [4, 3, 0]] {
            let gate = &mut CommitGate::default();
            let passed = order.map(|member| match member {
                0 => provisional(gate, entry(1, 7)),
                _ => synced(gate, member, entry(1, 7)),
            });
            assert_eq!(passed, [vec![], vec![], vec![7]]);
        }
    }

    #[test]
    fn a_member_counts_once_and_a_stranger_not_at_all() {
        let gate = &mut CommitGate::default();
        provisional(gate, entry(1, 7));
        for (member, index) in [(0, 8), (1, 7), (1, 7), (1, 8), (5, 7), (6, 9)] {
            assert_eq!(synced(gate, member, entry(1, index)), NONE);
        }
    }

    #[test]
    fn news_of_another_term_or_shard_or_an_earlier_entry_counts_for_nothing() {
        let gate = &mut CommitGate::default();
        provisional(gate, entry(2, 7));
        let elsewhere = EntryId { shard: ShardId(1), ..entry(2, 7) };
        for other in [entry(1, 7), entry(3, 9), entry(2, 6), elsewhere] {
            (1..5).for_each(|member| assert_eq!(synced(gate, member, other), NONE));
            assert_eq!(committed(gate, other), NONE);
        }
        assert_eq!(committed(gate, entry(2, 7)), [7]);
    }

    #[test]
    fn news_of_an_entry_covers_those_before_it_and_is_not_undone_by_older_news() {
        let gate = &mut CommitGate::default();
        [9, 7, 8].into_iter().for_each(|index| drop(provisional(gate, entry(1, index))));
        synced(gate, 1, entry(1, 9));
        synced(gate, 1, entry(1, 7));
        assert_eq!(synced(gate, 2, entry(1, 8)), [7, 8]);
        assert_eq!(synced(gate, 3, entry(1, 9)), [9]);
    }

    #[test]
    fn the_leaders_word_stands_in_for_a_late_member() {
        let gate = &mut CommitGate::default();
        provisional(gate, entry(1, 7));
        synced(gate, 1, entry(1, 7));
        assert_eq!(committed(gate, entry(1, 8)), [7]);
        assert_eq!(committed(gate, entry(1, 2)), NONE);
        assert_eq!(provisional(gate, entry(1, 8)), [8]);
    }

    fn presence(term: u64, asked_at: u64) -> TermPresence {
        TermPresence { shard: ShardId(0), term: Term(term), asked_at: Instant(asked_at) }
    }

    fn present(gate: &mut CommitGate, member: u32, presence: TermPresence) -> Vec<u64> {
        let news = CommitNews::Present { presence, member: NodeId(member) };
        gate.on_news(NOW, news).map(|reply| reply.try_id).collect()
    }

    #[test]
    fn a_read_passes_once_two_other_voters_of_its_term_were_present_after_it() {
        let gate = &mut CommitGate::default();
        assert_eq!(present(gate, 1, presence(2, 51)), NONE);
        assert_eq!(offer(gate, entry(2, 0), Some(50)), NONE);
        for (member, term, asked_at) in
            [(1, 2, 52), (1, 2, 9), (0, 2, 51), (5, 2, 51), (2, 2, 50), (2, 1, 51), (2, 3, 51)]
        {
            assert_eq!(present(gate, member, presence(term, asked_at)), NONE);
        }
        assert_eq!(present(gate, 2, presence(2, 51)), [0]);
        assert_eq!(offer(gate, entry(2, 0), Some(51)), NONE);
        assert_eq!(offer(gate, entry(2, 0), Some(49)), [0]);
    }

    #[test]
    fn a_read_that_has_seen_an_entry_needs_both_its_commit_and_its_roll_call() {
        let gate = &mut CommitGate::default();
        [7, 8].into_iter().for_each(|index| drop(offer(gate, entry(1, index), Some(50))));
        assert_eq!(committed(gate, entry(1, 7)), NONE);
        let news = CommitNews::QuorumPresent { presence: presence(1, 51), is_awaited: true };
        assert_eq!(gate.on_news(NOW, news).map(|reply| reply.try_id).collect::<Vec<_>>(), [7]);
        assert_eq!(committed(gate, entry(1, 8)), [8]);
    }

    #[test]
    fn the_wait_counts_as_time_to_commit() {
        let (gate, wait) = (&mut CommitGate::default(), Duration::from_millis(3));
        provisional(gate, entry(1, 7));
        let news = CommitNews::Committed { entry: entry(1, 7), is_awaited: true };
        assert_eq!(gate.on_news(NOW + wait, news).next().unwrap().timing.commit, wait);
    }

    #[test]
    fn a_reply_whose_leader_is_never_heard_again_is_forgotten() {
        let gate = &mut CommitGate::default();
        provisional(gate, entry(1, 7));
        gate.tick(NOW + KEPT_FOR);
        assert!(gate.terms.is_empty());
    }
}
