//! All of a leader's followers. Code outside `replication` can read their progress, but changes it
//! only through these methods.

use std::time::Duration;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::time::Instant;
use roost_types::wire::raft::{AppendReject, AppendReply, QUORUM, SenderInfo};
use smallvec::SmallVec;

use super::progress::FollowerProgress;
use crate::catch_up::CopySender;
use crate::host::{Host, Observation, Peers};
use crate::log::{Log, PersistentState};

/// A leader keeps this part of [a backlog](roost_storage::copier::Limits::backlog_bytes) of applied log for
/// a follower that has long been silent. Beyond it that needs a copy.
const KEPT_SHARE: usize = 8;

/// Added to the latency of one that limps, which is quick between its stalls. So it comes after every
/// other near follower, and before the far ones.
const LIMP_PENALTY: Duration = Duration::from_millis(10);

/// Followers that make a quorum with their leader, the faster first.
pub type Pair = [NodeId; QUORUM - 1];

/// One for each member but the leader, and for each other voter of a recovery.
#[derive(Default)]
pub struct Followers(Vec<FollowerProgress>);

impl Followers {
    pub fn get(&self, node: NodeId) -> Option<&FollowerProgress> {
        self.iter().find(|follower| follower.node == node)
    }

    pub fn iter(&self) -> impl Iterator<Item = &FollowerProgress> {
        self.0.iter()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut FollowerProgress> {
        self.0.iter_mut()
    }

    /// Keeps what it knows of those that stay.
    pub fn set_nodes(&mut self, now: Instant, log: &Log, nodes: &[NodeId]) {
        self.0.retain(|follower| nodes.contains(&follower.node));
        for &node in nodes {
            if self.get(node).is_none() {
                self.0.push(FollowerProgress::new(node, log.last_index(), now));
            }
        }
    }

    /// `None` if the reply is stale. Otherwise, whether it is the first from that incarnation or
    /// changes whether it is confirmed.
    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        state: &mut PersistentState,
        from: SenderInfo,
        reply: &AppendReply,
    ) -> Option<bool> {
        let follower =
            self.iter_mut().find(|it| it.node == from.node && !it.is_stale(from, reply))?;
        if follower.incarnation().is_some_and(|known| known != from.incarnation) {
            *follower = FollowerProgress::new(from.node, state.log().last_index(), cx.now.instant);
        }
        (follower.is_short_of_room, follower.is_out_of_room) = (false, false);
        let is_news = !follower.has_answered() || follower.confirmed != reply.confirmed;
        if let Some(cursor) = reply.has.cursor()
            && state.log().contains(cursor.applied)
        {
            // An earlier leader committed it, and the rows that go on from it must be no older.
            state.commit_through(host.storage, cursor.applied.index);
        }
        if let Some(sample) = follower.on_reply(cx, state, host.storage, from, reply) {
            let expected = host.peers.latency(cx, from.node);
            host.observe(cx.now.instant, from.node, Observation::Latency { sample, expected });
        }
        Some(is_news)
    }

    /// It holds until the follower's next reply.
    pub fn on_short_of_room(&mut self, node: NodeId) {
        self.iter_mut().filter(|it| it.node == node).for_each(|it| it.is_short_of_room = true);
    }

    /// It holds until the follower's next reply.
    pub fn on_out_of_room(&mut self, node: NodeId) {
        self.iter_mut().filter(|it| it.node == node).for_each(|it| it.is_out_of_room = true);
    }

    /// Those that are out of room get no entries while the others can commit. Once those cannot, the
    /// owner refuses growth, so that little but deletes is left to send. One that has restarted is
    /// first confirmed, if that takes little room, so that it can vote.
    pub fn spare_full_disks(&mut self, now: Instant, log: &Log) {
        let takes_writes =
            |node| self.get(node).is_none_or(|it| !it.is_out_of_room && it.is_up_to_date(now, log));
        let can_spare =
            self.iter().any(|it| it.is_out_of_room) && log.membership().has_quorum(takes_writes);
        for follower in self.iter_mut() {
            let is_soon_confirmed = !follower.confirmed
                && follower.lacks_little(log)
                && log.membership().is_voter(follower.node);
            follower.is_spared = follower.is_out_of_room && can_spare && !is_soon_confirmed;
        }
    }

    pub fn on_reject(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        state: &PersistentState,
        from: NodeId,
        reject: AppendReject,
    ) {
        let follower = self.iter_mut().find(|it| it.node == from && !it.ignores(reject));
        let Some(follower) = follower else { return };
        let (AppendReject { prev, hint, .. }, base) = (reject, state.log().base_index());
        if prev > base {
            follower.resume_after(cx.now.instant, hint.clamp(base, LogIndex(prev.0 - 1)));
        } else {
            follower.copy = Some(CopySender::new(cx, state, storage, None));
        }
    }

    /// The log is about to grow by an entry of this size.
    pub fn on_written(&mut self, cx: &Context, log: &Log, bytes: usize) {
        self.iter_mut()
            .for_each(|it| it.on_written(cx.now.instant, cx.scheduler.limits, log, bytes));
    }

    /// Notes which of them could take over the lead, and since when.
    pub fn review_eligibility(&mut self, cx: &Context, log: &Log) {
        let now = cx.now.instant;
        for follower in self.iter_mut() {
            let is_able = !follower.draining && follower.is_up_to_date(now, log);
            follower.able_since = is_able.then(|| follower.able_since.unwrap_or(now));
            let would_be_slow = follower.limping || cx.far_round.contains(&follower.node);
            follower.eligible_since =
                follower.able_since.filter(|_| !would_be_slow && !follower.is_out_of_room);
        }
    }

    /// Frees the log that no follower needs, but for that after `kept`. Returns how far all of them
    /// have it, and after which entry they too should keep it.
    pub fn trim_log(
        &self,
        cx: &Context,
        state: &mut PersistentState,
        kept: Option<LogIndex>,
    ) -> (LogIndex, Option<LogIndex>) {
        let floor = self.iter().map(|it| it.matched).fold(state.durable(), LogIndex::min);
        let needed =
            self.iter().filter_map(|it| it.needs_log_after(cx.now.instant)).chain(kept).min();
        state.trim(cx, floor, needed, KEPT_SHARE);
        (floor, needed)
    }

    /// The one member that is no follower is the leader, whose copy is current.
    pub fn has_current_copy(&self, member: NodeId, now: Instant, log: &Log) -> bool {
        self.get(member).is_none_or(|follower| follower.is_up_to_date(now, log))
    }

    /// `None` unless there are two that would be enough.
    pub fn fastest(&self, cx: &Context, peers: &Peers, log: &Log) -> Option<Pair> {
        Self::fastest_of(&self.ranked(cx, peers, log), cx, log)
    }

    /// The same, for a caller that has [ranked](Self::ranked) them.
    pub fn fastest_of(ranked: &[(Duration, NodeId)], cx: &Context, log: &Log) -> Option<Pair> {
        let fastest: Pair = ranked.first_chunk()?.map(|(_, node)| node);
        let is_among = |node| node == cx.me || fastest.contains(&node);
        log.membership().has_quorum(is_among).then_some(fastest)
    }

    /// The voters that can be counted on, fastest first, each with its latency of late.
    pub fn ranked(
        &self,
        cx: &Context,
        peers: &Peers,
        log: &Log,
    ) -> SmallVec<[(Duration, NodeId); MEMBERS]> {
        let (now, voters) = (cx.now.instant, &log.membership().voters);
        let able = self
            .iter()
            .filter(|it| voters.contains(&it.node) && it.keeps_up(now, log) && !it.draining);
        let latency = |it: &FollowerProgress| {
            let penalty = if it.limping { LIMP_PENALTY } else { Duration::ZERO };
            (peers.latency(cx, it.node) + penalty).max(it.waited(now))
        };
        let mut ranked: SmallVec<_> = able.map(|it| (latency(it), it.node)).collect();
        ranked.sort_unstable();
        ranked
    }

    /// Retries count only while entries wait to commit. Otherwise the next heartbeat is soon enough.
    pub fn wake_at(&self, state: &PersistentState) -> Option<Instant> {
        let is_waiting = state.commit() < state.log().last_index();
        let timers = self.iter().filter_map(|follower| match &follower.copy {
            Some(copy) => copy.wake_at(),
            None => follower.retry_at().filter(|_| is_waiting),
        });
        timers.min()
    }

    pub fn validate(&self, me: NodeId, log: &Log) {
        for node in log.membership().nodes() {
            let count = self.iter().filter(|follower| follower.node == node).count();
            assert_eq!(count, usize::from(node != me), "each other member is a follower, once");
        }
        self.iter().for_each(|follower| follower.validate(log));
    }
}
