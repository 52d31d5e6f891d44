//! Takes over the *stand-ins* that a leader of release 0.2.0 has started, and brings them to an end.
//! This release starts none. A stand-in is a silent voter's sibling, which holds only the log.
//!
//! A stand-in starts from a [backed](PersistentState::backed) entry, is confirmed as a
//! learner, and enters by a joint change like any voter. It then votes, promises and helps to
//! commit, but it neither leads nor answers reads until it has been copied the rows too.
//!
//! The voter that it replaces stays on as the learner until the stand-in is whole. If it returns
//! within [`REPAIR_GRACE`](crate::timing::REPAIR_GRACE) the two change places again, and no row is
//! copied.
//!
//! An entry that a stand-in helped to commit survives any two losses. One of the three members that
//! synced it is left, and so is one of the three whole members that hold the backed entry. Nobody
//! drops the log after that entry, so the first can bring the second up to date with a `LogTail`.

use std::time::Duration;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::time::Instant;
use roost_types::wire::raft::{Holding, Incarnations, Membership, QUORUM};

use crate::log::PersistentState;
use crate::replication::{FollowerProgress, Followers};
use crate::roster;

/// A voter that has left an entry unanswered for this long is missed. A false alarm costs a few
/// entries and no copy.
const MISSED_AFTER: Duration = Duration::from_millis(400);

/// A stand-in takes at most this part of [a backlog](roost_storage::copier::Limits::backlog_bytes) beyond
/// the backed entry, since every member keeps that much in memory and in its checkpoints.
const UNBACKED_SHARE: usize = 8;

#[derive(Clone, Copy)]
pub struct Substitution {
    pub stand_in: NodeId,
    pub missed: NodeId,
}

pub(super) fn is_missed(follower: &FollowerProgress, now: Instant) -> bool {
    follower.is_silent(now)
        || follower.waited(now).min(follower.heard.quiet_for(now)) >= MISSED_AFTER
}

/// What a review found of the members that do not answer.
pub struct SilentMembers {
    /// Silent for long enough to be replaced, or out of room.
    pub overdue: Vec<NodeId>,
    pub wanted: Option<Substitution>,
}

/// A leader's view of its shard, for decisions about stand-ins.
#[derive(Clone, Copy)]
pub struct StandIns<'a> {
    pub cx: &'a Context,
    pub state: &'a PersistentState,
    pub followers: &'a Followers,
}

impl StandIns<'_> {
    /// Whether three whole members pass the test, the leader among them. They are of the latest
    /// five voters, or the one that made way for a stand-in if that has caught up.
    pub(super) fn has_three_copies(self, counts: impl Fn(&FollowerProgress) -> bool) -> bool {
        let Self { state, followers, .. } = self;
        let is_current = |&node: &NodeId| {
            followers.get(node).is_some_and(|it| it.matched_whole >= state.backed())
        };
        let returned = self.current().map(|it| it.missed).filter(is_current);
        let members = state.log().membership().voters.iter().copied().chain(returned);
        members.filter(|&node| followers.get(node).is_none_or(&counts)).count() >= QUORUM
    }

    /// The last entry that may be sent to a member that holds only the log. What it is not sent it
    /// cannot help to commit, whether by an ack or by a report to a gateway. `first` is the term's
    /// first entry.
    pub fn limit(self, first: LogIndex) -> LogIndex {
        let Self { cx, state, followers } = self;
        if !followers.iter().any(FollowerProgress::is_log_only) {
            return LogIndex::default();
        }
        // A stand-in's log begins at an entry that was backed, in this term or before it, and older
        // rows are of no use to it. So it also waits for an incoming voter that lags.
        let latest_base = state.backed().max(first);
        let backs = |it: &FollowerProgress| {
            let joins_on = it.matched >= latest_base || Bug::EarlyEndOfJoint.is_planted();
            it.holding == Holding::Whole && joins_on && !it.is_silent(cx.now.instant)
        };
        if !self.has_three_copies(backs) && !Bug::StandInWithoutCopies.is_planted() {
            return LogIndex::default();
        }
        let most_bytes = (cx.scheduler.limits.backlog_bytes / UNBACKED_SHARE) as u64;
        state.log().index_reaching(state.backed(), most_bytes)
    }

    /// The last committed entry that three whole voters have synced. While a change of voters may
    /// still be undone, that holds for both sides. `first` is the term's first entry.
    pub fn backed_index(
        self,
        is_confirmed: bool,
        recovery: Option<&Incarnations>,
        first: LogIndex,
    ) -> LogIndex {
        let Self { cx, state, followers } = self;
        // Members in a recovery are unconfirmed. With no stand-in, no log needs another's rows.
        let is_plain_recovery = recovery.is_some_and(|voters| {
            let mut voters = voters.keys().filter_map(|&node| followers.get(node));
            voters.all(|it| it.has_answered() && !it.is_log_only())
        });
        if is_plain_recovery || Bug::UnbackedLog.is_planted() {
            return state.commit();
        }
        let synced = |node| match followers.get(node) {
            Some(follower) => follower.matched_whole,
            None if node == cx.me && is_confirmed => state.durable(),
            None => LogIndex::default(),
        };
        let (log, commit) = (state.log(), state.commit());
        let backed = match log.membership() {
            joint if joint.is_joint() && log.membership_at(commit).is_joint() => {
                Membership::of(&joint.voters).reached_by(QUORUM, synced)
            }
            membership => membership.reached_by(QUORUM, synced),
        };
        // A log that ends in an earlier term may yet be replaced by a stand-in's stale one.
        if backed >= first { backed.min(commit) } else { LogIndex::default() }
    }

    /// The voter that holds only the log, and the member that it stands in for if that is still
    /// the learner.
    pub fn current(self) -> Option<Substitution> {
        let (map, missed) = (&*self.cx.map, self.state.log().membership().learner?);
        let is_sibling = |&node: &NodeId| roster::site(map, node) == roster::site(map, missed);
        let stand_in = self.log_only_voter().filter(is_sibling)?;
        roster::is_active(map, missed).then_some(Substitution { stand_in, missed })
    }

    pub(super) fn log_only_voter(self) -> Option<NodeId> {
        let mut voters = self.state.log().membership().voters.iter().copied();
        voters.find(|&node| self.followers.get(node).is_some_and(FollowerProgress::is_log_only))
    }

    /// Whether the member that made way for a stand-in could take its place again.
    pub fn has_returned(self, missed: NodeId) -> bool {
        let (now, log) = (self.cx.now.instant, self.state.log());
        self.followers
            .get(missed)
            .is_some_and(|it| it.is_up_to_date(now, log) && !is_missed(it, now))
    }
}

/// Decides which member is to take the log without the rows, and which now needs them too.
pub fn direct_stand_ins(
    cx: &Context,
    state: &PersistentState,
    followers: &mut Followers,
    silent: &SilentMembers,
) {
    let (stand_ins, membership) = (StandIns { cx, state, followers }, state.log().membership());
    let has_copies = stand_ins.has_three_copies(|it| {
        // A joint change ends only once three of the new voters are whole, and the member that made
        // way cannot return before that.
        let counts = !membership.is_joint() || membership.voters.contains(&it.node);
        // A new leader gives its followers time to answer.
        let is_whole = !it.has_answered() || it.holding == Holding::Whole;
        counts && is_whole && !it.is_silent(cx.now.instant)
    });
    let brief = stand_ins.current().filter(|it| has_copies && !silent.overdue.contains(&it.missed));
    followers.direct_stand_ins(silent.wanted.map(|it| it.stand_in), |follower| {
        // One that has restarted is confirmed only once it is whole.
        let is_brief = follower.confirmed && brief.is_some_and(|it| it.stand_in == follower.node);
        // A learner that is no longer wanted is dropped as soon as the membership is settled.
        let stays = membership.voters.contains(&follower.node)
            || (!has_copies && membership.is_voter(follower.node))
            || (state.is_settled() && membership.learner == Some(follower.node));
        stays && !is_brief
    });
}
