//! Restoring a near quorum at once: a silent voter's sibling *stands in* for it with only the log.
//!
//! A stand-in starts from a [backed](super::ledger::Ledger::backed) entry, is confirmed as a
//! learner, and enters by a joint change like any voter. It then votes, promises and helps to
//! commit, but it neither leads nor answers reads until it has been copied the rows too.
//!
//! The voter that it replaces stays on as the learner. If that returns within
//! [`REPAIR_GRACE`](super::timing::REPAIR_GRACE) the two change places again, and no row is copied.
//!
//! An entry that a stand-in helped to commit survives any two losses. One of the three members that
//! synced it is left, and so is one of the three whole members that hold the backed entry. Nobody
//! drops the log after that entry, so the first can bring the second up to date (`tail`).

use std::time::Duration;

use super::Shards;
use super::host::Host;
use super::leadership::Leadership;
use super::ledger::{Holding, Ledger};
use super::log::Log;
use super::membership::{Membership, QUORUM};
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::roster;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId};
use crate::time::Instant;

/// A voter that has left an entry unanswered for this long is missed. A false alarm costs a few
/// entries and no copy.
const MISSED_AFTER: Duration = Duration::from_millis(400);

/// A stand-in must shorten the round trip of a commit by this much.
const LEAST_GAIN: Duration = Duration::from_millis(5);

/// A stand-in takes at most this part of [a backlog](crate::copier::Limits::backlog_bytes) beyond
/// the backed entry, since every member keeps that much in memory and in its checkpoints.
const UNBACKED_SHARE: usize = 8;

#[derive(Clone, Copy)]
pub struct Substitution {
    pub stand_in: NodeId,
    pub missed: NodeId,
}

fn is_missed(follower: &Progress, now: Instant) -> bool {
    follower.is_silent(now) || follower.waited(now).min(now - follower.heard) >= MISSED_AFTER
}

impl Leadership {
    /// Whether three whole members pass the test, the leader among them. They are of the latest
    /// five voters, or the one that made way for a stand-in if that has caught up.
    fn has_three_copies(
        &self,
        cx: &Context,
        ledger: &Ledger,
        counts: impl Fn(&Progress) -> bool,
    ) -> bool {
        let membership = ledger.log().membership();
        let is_current =
            |node| self.follower(node).is_some_and(|it| it.matched_whole >= ledger.backed());
        let returned =
            self.substitution(cx, membership).map(|it| it.missed).filter(|&it| is_current(it));
        let members = membership.voters.iter().copied().chain(returned);
        members.filter(|&node| self.follower(node).is_none_or(&counts)).count() >= QUORUM
    }

    /// The last entry that may be sent to a member that holds only the log. What it is not sent it
    /// cannot help to commit, whether by an ack or by a report to a gateway.
    pub fn stand_in_limit(&self, cx: &Context, ledger: &Ledger) -> LogIndex {
        // A stand-in's log begins at an entry that was backed, in this term or before it, and older
        // rows are of no use to it. So it also waits for an incoming voter that lags.
        let latest_base = ledger.backed().max(self.first);
        let joins_on =
            |it: &Progress| it.matched >= latest_base || Bug::EarlyEndOfJoint.is_planted();
        let backs = |it: &Progress| {
            it.holding == Holding::Whole && joins_on(it) && !it.is_silent(cx.now.instant)
        };
        if !self.has_three_copies(cx, ledger, backs) && !Bug::StandInWithoutCopies.is_planted() {
            return LogIndex::default();
        }
        let most_bytes = (cx.pacer.limits.backlog_bytes / UNBACKED_SHARE) as u64;
        ledger.log().index_reaching(ledger.backed(), most_bytes)
    }

    /// The last committed entry that three whole voters have synced. While a change of voters may
    /// still be undone, that holds for both sides.
    pub fn backed_index(&self, me: NodeId, is_confirmed: bool, ledger: &Ledger) -> LogIndex {
        // Members in a recovery are unconfirmed. With no stand-in, no log rests on another's rows.
        let is_plain = |it: &Progress| it.latest.is_some() && it.holding != Holding::LogOnly;
        let is_plain_recovery = self.pledges.as_ref().is_some_and(|pledges| {
            pledges.keys().filter_map(|&node| self.follower(node)).all(is_plain)
        });
        if is_plain_recovery || Bug::UnbackedLog.is_planted() {
            return ledger.commit();
        }
        let synced = |node| match self.follower(node) {
            Some(follower) => follower.matched_whole,
            None if node == me && is_confirmed => ledger.durable(),
            None => LogIndex::default(),
        };
        let (log, commit) = (ledger.log(), ledger.commit());
        let backed = match log.membership() {
            joint if joint.is_joint() && log.membership_at(commit).is_joint() => {
                Membership::of(&joint.voters).reached_by(QUORUM, synced)
            }
            membership => membership.reached_by(QUORUM, synced),
        };
        backed.min(commit)
    }

    /// The voter that holds only the log, and the member that it stands in for if that is still
    /// the learner.
    pub fn substitution(&self, cx: &Context, membership: &Membership) -> Option<Substitution> {
        let missed = membership.learner?;
        let is_beside =
            |&node: &NodeId| roster::site(&cx.map, node) == roster::site(&cx.map, missed);
        let stand_in = self.log_only_voter(membership).filter(is_beside)?;
        roster::is_active(&cx.map, missed).then_some(Substitution { stand_in, missed })
    }

    fn log_only_voter(&self, membership: &Membership) -> Option<NodeId> {
        let is_log_only =
            |node| self.follower(node).is_some_and(|it| it.holding == Holding::LogOnly);
        membership.voters.iter().copied().find(|&node| is_log_only(node))
    }

    /// The stand-in that would make commits quickest, if any would be worth it.
    pub fn wanted_substitution(
        &self,
        cx: &Context,
        host: &mut Host,
        ledger: &Ledger,
    ) -> Option<Substitution> {
        let (map, now, membership) = (&*cx.map, cx.now.instant, ledger.log().membership());
        let followers = membership.voters.iter().filter_map(|&node| self.follower(node));
        let (missed, present): (Vec<_>, Vec<_>) = followers.partition(|it| is_missed(it, now));
        let is_whole = |it: &Progress| it.holding == Holding::Whole && !is_missed(it, now);
        if missed.is_empty()
            || self.log_only_voter(membership).is_some()
            || !self.has_three_copies(cx, ledger, is_whole)
        {
            return None;
        }

        let commit_rtt = |extra: Option<NodeId>| {
            let nodes = present.iter().map(|it| it.node).chain(extra);
            let mut rtts: Vec<_> = nodes.map(|node| roster::rtt(map, cx.me, node)).collect();
            rtts.sort_unstable();
            rtts.get(QUORUM - 2).copied().unwrap_or(Duration::MAX)
        };
        let mut answers = |node| match self.follower(node) {
            Some(learner) => !is_missed(learner, now) && !learner.draining,
            None => node != cx.me && host.peers.answers(now, &mut host.outbox, node),
        };
        let mut choices = Vec::new();
        for missed in missed.iter().map(|it| it.node) {
            let site = roster::site(map, missed)?;
            let is_allowed = self.confined_to.as_ref().is_none_or(|sites| sites.contains(&site));
            if is_allowed && commit_rtt(Some(missed)) + LEAST_GAIN <= commit_rtt(None) {
                let siblings = map.site(site).nodes.iter().copied();
                let able = siblings.filter(|&it| it != missed && roster::is_active(map, it));
                let able = able.filter(|&node| answers(node));
                choices.extend(able.map(|stand_in| Substitution { stand_in, missed }));
            }
        }
        let is_new = |node| membership.learner != Some(node);
        choices.into_iter().min_by_key(|it| (is_new(it.stand_in), commit_rtt(Some(it.missed))))
    }

    /// Whether the member that made way for a stand-in could take its place again.
    pub fn has_returned(&self, missed: NodeId, now: Instant, log: &Log) -> bool {
        self.follower(missed).is_some_and(|it| it.is_fit(now, log) && !is_missed(it, now))
    }

    /// The next step towards a substitution, if it is ready for one.
    pub fn substitute(
        &self,
        cx: &Context,
        ledger: &Ledger,
        Substitution { stand_in, missed }: Substitution,
    ) -> Option<Membership> {
        let current = ledger.log().membership();
        if current.learner != Some(stand_in) {
            return Some(current.with_learner(Some(stand_in)));
        }
        self.follower(stand_in).filter(|it| it.keeps_up(cx.now.instant, ledger.log()))?;
        let (new, old) = (roster::name(&cx.map, stand_in), roster::name(&cx.map, missed));
        tracing::info!(shard = %ledger.shard, new, old, "standing in for a silent member");
        let next = current.promoting_learner(missed).with_learner(Some(missed));
        Some(if Bug::StandInWithoutJoint.is_planted() { next.leaving_joint() } else { next })
    }
}

impl Shards {
    /// The shards of which this node holds the log, but not all the rows.
    pub fn log_only(&self) -> impl Iterator<Item = ShardId> {
        let ledgers = self.replicas.values().map(|replica| &replica.ledger);
        ledgers.filter(|it| it.holding() == Holding::LogOnly).map(|it| it.shard)
    }
}

impl Replica {
    /// Decides which member is to take the log without the rows, and which now needs them too.
    pub fn direct_stand_ins(&mut self, cx: &Context, wanted: Option<NodeId>, failed: &[NodeId]) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let (now, ledger) = (cx.now.instant, &self.ledger);
        // A new leader gives its followers time to answer.
        let may_be_whole = |it: &Progress| {
            !it.is_silent(now) && (it.latest.is_none() || it.holding == Holding::Whole)
        };
        let has_copies = leadership.has_three_copies(cx, ledger, may_be_whole);
        let membership = ledger.log().membership();
        let substitution = leadership.substitution(cx, membership);
        let brief = substitution.filter(|it| has_copies && !failed.contains(&it.missed));
        for follower in &mut leadership.followers {
            follower.is_wanted_as_stand_in = wanted == Some(follower.node);
            // One that has restarted is confirmed only once it is whole.
            let is_brief =
                follower.confirmed && brief.is_some_and(|it| it.stand_in == follower.node);
            // A learner that is no longer wanted is dropped as soon as the membership is settled.
            let stays = membership.voters.contains(&follower.node)
                || (!has_copies && membership.is_voter(follower.node))
                || (ledger.is_settled() && membership.learner == Some(follower.node));
            follower.needs_rows = follower.holding == Holding::LogOnly
                && stays
                && !follower.is_wanted_as_stand_in
                && !is_brief;
        }
    }
}
