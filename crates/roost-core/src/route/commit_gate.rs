//! Holds each provisional reply until its entry is known to be committed.
//!
//! That is known from the leader, or sooner from three of the voters that the reply names, each of
//! which has synced the entry in the term in which it was made. It is the leader's own rule. If
//! neither is heard, the reply is dropped, and the request is sent again like any whose reply was
//! lost. Messages may come in any order, twice, or not at all.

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
    heard_at: Instant,
}

struct ProvisionalReply {
    condition: Condition,
    reply: Reply,
    since: Instant,
}

impl CommitGate {
    /// Returns the replies that may now go to their clients.
    pub fn on_provisional(
        &mut self,
        now: Instant,
        condition: Condition,
        reply: Reply,
    ) -> impl Iterator<Item = Reply> {
        let entry = condition.entry;
        let progress = self.progress(now, entry.shard, entry.term);
        progress.on_synced(condition.leader, entry.index);
        let place = progress.held.partition_point(|it| it.condition.entry.index <= entry.index);
        progress.held.insert(place, ProvisionalReply { condition, reply, since: now });
        std::iter::from_fn(move || progress.release(now))
    }

    /// Returns the replies that may now go to their clients.
    pub fn on_news(&mut self, now: Instant, news: CommitNews) -> impl Iterator<Item = Reply> {
        let (CommitNews::Synced { entry, .. } | CommitNews::Committed { entry, .. }) = news;
        let progress = self.progress(now, entry.shard, entry.term);
        match news {
            CommitNews::Synced { member, .. } => progress.on_synced(member, entry.index),
            CommitNews::Committed { .. } => {
                progress.committed = progress.committed.max(entry.index);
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
        match self.synced.iter_mut().find(|(known, _)| *known == member) {
            Some((_, through)) => *through = index.max(*through),
            None => self.synced.push((member, index)),
        }
    }

    fn is_met(&self, Condition { entry, voters, .. }: &Condition) -> bool {
        let counts =
            |(member, through): &&(NodeId, _)| voters.contains(member) && entry.index <= *through;
        let quorum = if Bug::TwoReports.is_planted() { 2 } else { QUORUM };
        entry.index <= self.committed || self.synced.iter().filter(counts).count() >= quorum
    }

    fn release(&mut self, now: Instant) -> Option<Reply> {
        self.held.front().filter(|held| self.is_met(&held.condition))?;
        let ProvisionalReply { mut reply, since, .. } = self.held.pop_front()?;
        reply.timing.commit += now - since;
        Some(reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use roost_types::request::{Timing, Verdict};
    use roost_types::wire::raft::EntryId;

    const NOW: Instant = Instant(0);
    const NONE: [u64; 0] = [];

    fn entry(term: u64, index: u64) -> EntryId {
        EntryId { shard: ShardId(0), term: Term(term), index: LogIndex(index) }
    }

    /// Node 0 leads nodes 1 to 4. The reply's try is named for its entry's index.
    fn provisional(gate: &mut CommitGate, entry: EntryId) -> Vec<u64> {
        let condition = Condition { entry, leader: NodeId(0), voters: [0, 1, 2, 3, 4].map(NodeId) };
        let (try_id, verdict) = (entry.index.0, Verdict::Elsewhere(None));
        let reply = Reply { try_id, verdict, timing: Timing::default() };
        gate.on_provisional(NOW, condition, reply).map(|reply| reply.try_id).collect()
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
