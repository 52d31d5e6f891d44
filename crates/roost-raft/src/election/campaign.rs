//! A candidate's count of the votes, or the pre-votes, that it has been granted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::Waiver;
use roost_types::ids::{Incarnation, LogIndex, NodeId};
use roost_types::time::Instant;
use roost_types::wire::raft::{Incarnations, PromiseLength, QUORUM, SenderInfo, Trust, VoteRound};

use super::vote_time;
use crate::member::Member;
use crate::roster;
use crate::timing::{DISK_TIMEOUT, SILENCE};

/// How long a candidate waits for a voter that has just backed it, and is probably syncing its vote.
/// That may have to wait for another sync to end.
const BACKER_PATIENCE: Duration = DISK_TIMEOUT.saturating_mul(2);

/// How long it waits if a quorum has answered. Those can elect one of them in a new term, and the
/// backer's disk may have hung.
const NEEDLESS_BACKER_PATIENCE: Duration = Duration::from_secs(1);

pub struct Campaign {
    round: VoteRound,
    began: Instant,
    /// Includes the candidate's own, unless it is empty.
    votes: BTreeMap<NodeId, GrantedVote>,
    /// Those that led it to stand, and have yet to vote either way. Each has been awaited since then.
    backers: BTreeMap<NodeId, Instant>,
    /// The others that have voted, either way.
    answered: BTreeSet<NodeId>,
    /// Its pre-votes were those of a recovery.
    needs_all: bool,
}

struct GrantedVote {
    incarnation: Incarnation,
    trust: Trust,
    at: Instant,
    speed: VoteSpeed,
}

/// How long a voter took to answer. The quickest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum VoteSpeed {
    Prompt,
    /// Quicker members could have had an election meanwhile.
    Late,
    /// A lease that rested on this voter would end before the leader had heard of it.
    BeyondLease,
}

/// How an election was won.
pub enum Mandate {
    Quorum,
    /// By all of these. Nothing commits until each has synced the term's first entry.
    Recovery(Incarnations),
}

impl VoteSpeed {
    pub fn of(cx: &Context, member: &Member, took: Duration) -> Self {
        match () {
            () if took <= vote_time(cx, member) * 3 / 2 => Self::Prompt,
            () if took < PromiseLength::LONGEST.lease() => Self::Late,
            () => Self::BeyondLease,
        }
    }
}

impl Campaign {
    pub fn new(round: VoteRound, began: Instant) -> Self {
        Self {
            round,
            began,
            votes: BTreeMap::new(),
            backers: BTreeMap::new(),
            answered: BTreeSet::new(),
            needs_all: false,
        }
    }

    pub fn granted_by(&self) -> impl Iterator<Item = NodeId> {
        self.votes.keys().copied()
    }

    pub fn await_backers(&mut self, cx: &Context, backers: Vec<NodeId>, needs_all: bool) {
        self.needs_all = needs_all;
        let others = backers.into_iter().filter(|&node| node != cx.me);
        self.backers = others.map(|node| (node, cx.now.instant)).collect();
    }

    pub fn awaits_vote_of(&self, voter: NodeId) -> bool {
        self.round == VoteRound::Vote && !self.answered.contains(&voter)
    }

    pub fn on_answered(&mut self, voter: NodeId) {
        self.backers.remove(&voter);
        self.answered.insert(voter);
    }

    /// Whether a new term would only make a slow disk start again.
    pub fn awaits_backers(&self, now: Instant) -> bool {
        let is_needed = self.needs_all || self.answered.len() + 1 < QUORUM;
        let patience = if is_needed { BACKER_PATIENCE } else { NEEDLESS_BACKER_PATIENCE };
        self.backers.values().any(|&since| now - since < patience)
    }

    pub fn round(&self) -> VoteRound {
        self.round
    }

    pub fn on_granted(
        &mut self,
        cx: &Context,
        member: &Member,
        from: SenderInfo,
        trust: Trust,
        speed: VoteSpeed,
    ) {
        let now = cx.now.instant;
        // A vote holds for its term, but a pre-vote only says how things were.
        self.votes.retain(|_, vote| self.round == VoteRound::Vote || now - vote.at < SILENCE);
        let vote = |incarnation, trust, speed| GrantedVote { incarnation, trust, at: now, speed };
        self.votes.insert(from.node, vote(from.incarnation, trust, speed));
        self.votes.insert(cx.me, vote(cx.incarnation, member.trust(cx), VoteSpeed::Prompt));
    }

    /// Whether its backers are quick enough for a leader to get anywhere, so that standing would not
    /// only cost a term. A recovery needs no lease, and leaves the quicker members able to elect.
    pub fn could_lead(&self, member: &Member, mandate: &Mandate) -> bool {
        let bears_lease =
            |node| self.votes.get(&node).is_some_and(|it| it.speed < VoteSpeed::BeyondLease);
        matches!(mandate, Mandate::Recovery(_))
            || member.state.log().membership().has_quorum(bears_lease)
    }

    /// From its start to its last vote. No voter is awaited for longer than the cap, so any more
    /// was the candidate's own delay, as in a pause.
    pub fn time_taken(&self) -> Duration {
        let took = self.votes.values().map(|vote| vote.at - self.began).max();
        took.unwrap_or_default().min(BACKER_PATIENCE)
    }

    /// Whether all its backers were late, so that the slow one is probably this member.
    pub fn is_far_from_all(&self, me: NodeId) -> bool {
        self.votes.iter().all(|(&node, vote)| node == me || vote.speed > VoteSpeed::Prompt)
    }

    /// `None` unless the votes so far are enough. The argument for a recovery is in
    /// `docs/internals/replication.md`, and `roost-check` has a model of it.
    pub fn mandate(&self, cx: &Context, member: &Member) -> Option<Mandate> {
        let state = &member.state;
        let trust = |node| self.votes.get(&node).map(|vote| vote.trust);
        let is_confirmed = |node| trust(node) == Some(Trust::Confirmed);
        if member.is_confirmed() && state.log().membership().has_quorum(is_confirmed) {
            return Some(Mandate::Quorum);
        }

        let is_current = |it: &&Waiver| it.first_term == state.term().first_of_generation();
        let under_waiver = |waiver: &Waiver| {
            let voters = self.recovery_without(cx, member, &waiver.without)?;
            let are_witnesses = voters.iter().all(|(&node, &it)| waiver.has_witness(node, it));
            (are_witnesses && voters.contains_key(&cx.me)).then_some(voters)
        };
        self.recovery_without(cx, member, &[])
            .or_else(|| cx.map.waivers_of(state.shard).filter(is_current).find_map(under_waiver))
            .map(Mandate::Recovery)
    }

    /// The voters of a recovery, if all have voted but the fenced and those that are `left_out`.
    fn recovery_without(
        &self,
        cx: &Context,
        member: &Member,
        left_out: &[NodeId],
    ) -> Option<Incarnations> {
        let state = &member.state;
        let is_lost = |node| roster::is_lost(&cx.map, node) || left_out.contains(&node);
        let is_emptied = |node| self.votes.get(&node).is_some_and(|it| it.trust == Trust::Blank);
        // Every founder syncs a shard's first entry before anything commits. So one whose log is
        // intact and empty shows that the emptied disks held nothing.
        let is_unfounded = state.log().last_index() == LogIndex::default()
            && !is_emptied(cx.me)
            && cx.map.has_shard(state.shard)
            && cx.map.is_joining(cx.map.shard(state.shard).anchor);
        if member.is_before_landmark(cx, state.log().last())
            || state.has_lost_too_much(|node| is_lost(node) || (is_emptied(node) && !is_unfounded))
        {
            return None;
        }
        let needed = state.electorate().into_iter().filter(|&node| !is_lost(node));
        let voters = needed.map(|node| Some((node, self.votes.get(&node)?.incarnation)));
        voters.collect()
    }

    pub fn validate(&self, me: NodeId) {
        assert!(self.votes.is_empty() || self.votes.contains_key(&me), "it votes for itself");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_backer_is_awaited_long_only_while_no_quorum_has_answered() {
        let mut campaign = Campaign::new(VoteRound::Vote, Instant::default());
        campaign.backers = (1..=3).map(|id| (NodeId(id), Instant::default())).collect();
        let later = Instant::default() + DISK_TIMEOUT;
        campaign.on_answered(NodeId(1));
        assert!(campaign.awaits_backers(later));
        campaign.on_answered(NodeId(2));
        assert!(campaign.awaits_backers(Instant::default()) && !campaign.awaits_backers(later));
    }
}
