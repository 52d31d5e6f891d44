//! Following one leader for one term: taking its entries, and saying what is synced.

use roost_storage::copier::Pass;
use roost_storage::{Room, Storage};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::time::Instant;
use roost_types::wire::raft::{
    AppendEntries, AppendKind, AppendReject, AppendReply, CommitNews, EntryId, FollowerHas,
    LeaseGrant, LogEntry, LogPosition, Piece, PromiseLength, Rpc, SenderInfo, TermPresence,
};

use super::shortcut::OwedReports;
use crate::catch_up::{PieceOutcome, Prelude, start_copy, take_piece};
use crate::host::{Host, Observation, ReplicaOutput};
use crate::log::PersistentState;
use crate::member::Member;
use crate::timing::{LONGEST_LAG, SILENCE};

/// A follower keeps this part of [a backlog](roost_storage::copier::Limits::backlog_bytes) of applied log
/// for others, in case it comes to lead.
const KEPT_SHARE: usize = 32;

pub struct Follower {
    leader: NodeId,
    /// In answer to the latest of the leader's messages that has arrived.
    grant: LeaseGrant,
    /// The log is known to be the leader's through here.
    verified: LogIndex,
    /// The highest that the leader has announced, which may be beyond `verified`.
    commit: LogIndex,
    /// Whether the leader could commit when it last spoke.
    is_served: bool,
    /// Whether the leader heard this member when it last spoke.
    is_heard: bool,
    /// Whether it ever has.
    was_heard: bool,
    /// When it last had all that the leader had announced as committed.
    caught_up_at: Option<Instant>,
    /// The pass of the last piece of a copy, if that had to be dropped.
    missed: Option<Pass>,
    prelude: Prelude,
    owed: OwedReports,
    /// The members that the leader last called current, and when. It tells only a drained node.
    current_copies: (Vec<NodeId>, Instant),
    /// What the last ack said was stored, missed and confirmed. Any change makes another ack due,
    /// and so does `None`.
    acked: Option<(FollowerHas, Option<Pass>, bool)>,
}

impl Follower {
    pub fn new(leader: NodeId, state: &PersistentState) -> Self {
        let last = state.log().last();
        let shared = if state.is_left_behind() { LogIndex::default() } else { state.commit() };
        Self {
            leader,
            grant: LeaseGrant { asked_at: Instant::default(), length: PromiseLength::SHORTEST },
            verified: if last.term == state.term() { last.index } else { shared },
            commit: LogIndex::default(),
            is_served: false,
            is_heard: true,
            was_heard: false,
            caught_up_at: None,
            missed: None,
            prelude: Prelude::default(),
            owed: OwedReports::default(),
            current_copies: Default::default(),
            acked: None,
        }
    }

    /// The member must have made the promise that it asks for, since the next ack says so.
    pub fn on_append(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        member: &mut Member,
        from: SenderInfo,
        append: AppendEntries,
    ) {
        host.observe(cx.now.instant, from.node, Observation::Verdict { limps: append.limps });
        if matches!(append.kind, AppendKind::Heartbeat) && !append.serves {
            member.tell_if_nothing_is_lost(cx, host, from.node);
        }
        let (state, storage) = (&mut member.state, &mut *host.storage);
        match append.kind {
            AppendKind::Heartbeat => self.owe_ack(),
            AppendKind::Commit | AppendKind::StandIn(_) => {}
            AppendKind::Entries { prev, entries } => {
                self.on_entries(host, member, from, prev, entries)
            }
            AppendKind::Copy(pass, piece) => self.on_piece(state, storage, pass, *piece),
        }

        if from.sent >= self.grant.asked_at {
            self.grant = LeaseGrant { asked_at: from.sent, length: append.promise };
            (self.is_served, self.is_heard) = (append.serves, append.hears);
            self.was_heard |= append.hears;
        }
        self.commit = self.commit.max(append.commit);
        if member.state.is_whole() {
            if self.verified >= self.commit {
                self.caught_up_at = Some(cx.now.instant);
            }
            member.commit_through(cx, host, self.commit.min(self.verified));
        }
        member.state.trim(cx, append.floor, append.needed, KEPT_SHARE);
    }

    fn on_entries(
        &mut self,
        host: &mut Host<'_>,
        member: &mut Member,
        from: SenderInfo,
        prev: LogPosition,
        entries: Vec<LogEntry>,
    ) {
        let (state, log) = (&member.state, member.state.log());
        if !state.is_whole() {
            return self.owe_ack();
        }
        if !log.contains(prev) {
            self.owe_ack();
            let hint = match log.position(prev.index) {
                Some(ours) => log.index_before(ours.term).max(state.commit()),
                None => log.last_index(),
            };
            let reject = AppendReject { prev: prev.index, hint, sent: from.sent };
            return member.send(host, from.node, Rpc::AppendReject(reject));
        }
        // The leader hears of the lack of room a round trip late, and may need this member to commit.
        if !host.storage.can_log(entries.iter().map(LogEntry::bytes).sum()) {
            return self.owe_ack();
        }
        let end = LogIndex(prev.index.0 + entries.len() as u64);
        if end <= state.durable() {
            self.owe_ack(); // The leader would not ask if it had our last one.
        }
        member.state.merge(host.storage, prev.index, entries);
        self.verified = self.verified.max(end);
    }

    fn on_piece(
        &mut self,
        state: &mut PersistentState,
        storage: &mut Storage,
        pass: Pass,
        mut piece: Piece,
    ) {
        self.owe_ack();
        if self.prelude.take(state, &piece) {
            self.missed = None;
            return;
        }
        self.verified = self.prelude.finish(state, storage).unwrap_or(self.verified);
        if let Some(base) = piece.base.take() {
            self.verified = start_copy(state, storage, base).unwrap_or(self.verified);
        }
        match take_piece(state, storage, piece) {
            PieceOutcome::Taken(last) => {
                (self.verified, self.missed) = (self.verified.max(last), None)
            }
            PieceOutcome::Repeated => {}
            PieceOutcome::Dropped => self.missed = Some(pass),
        }
    }

    pub fn owe_ack(&mut self) {
        self.acked = None;
    }

    pub fn owe_report(&mut self, index: LogIndex, gateway: NodeId) {
        self.owed.add(index, gateway);
    }

    /// Needs no sync, and no promise: it says only that the member has entered no later term.
    pub fn report_presence(
        host: &mut Host<'_>,
        member: &Member,
        from: SenderInfo,
        gateway: NodeId,
    ) {
        if member.is_confirmed() || Bug::UnconfirmedReport.is_planted() {
            let (shard, term) = (member.state.shard, member.state.term());
            let presence = TermPresence { shard, term, asked_at: from.sent };
            let news = CommitNews::Present { presence, member: host.view.me };
            host.outbox.push(ReplicaOutput::TellGateway(gateway, news));
        }
    }

    /// Tells the gateways that wait what an ack would say, if it would count.
    pub fn report(&mut self, cx: &Context, host: &mut Host<'_>, member: &Member) {
        let state = &member.state;
        if state.is_whole() && (member.is_confirmed() || Bug::UnconfirmedReport.is_planted()) {
            let synced = self.synced(state);
            let index = if Bug::ReportBeforeSync.is_planted() { self.verified } else { synced };
            self.owed.send(cx, host, EntryId { shard: state.shard, term: state.term(), index });
        }
    }

    fn synced(&self, state: &PersistentState) -> LogIndex {
        self.verified.min(state.durable())
    }

    /// Sends one ack for the whole batch, if it has anything to say.
    pub fn flush(&mut self, cx: &mut Context, host: &mut Host<'_>, member: &Member) {
        self.report(cx, host, member);
        let (state, confirmed) = (&member.state, member.is_confirmed());
        let cursor = state.cursor().cloned().or_else(|| self.prelude.cursor(state));
        let has = match cursor.map(Box::new) {
            Some(cursor) => FollowerHas::Part(cursor),
            None if state.is_whole() => FollowerHas::Log(self.synced(state)),
            None => FollowerHas::Nothing,
        };
        let news = (has, self.missed.filter(|_| host.storage.takes_copies()), confirmed);
        if self.acked.as_ref() != Some(&news) {
            let (has, missed, _) = self.acked.insert(news).clone();
            let (grant, draining, limping) =
                (self.grant, host.view.draining, host.is_poor_leader());
            let reply = AppendReply { grant, confirmed, draining, limping, has, missed };
            member.send(host, self.leader, Rpc::AppendReply(reply));
            if host.storage.room() != Room::Ample {
                member.send(host, self.leader, Rpc::ShortOfRoom);
            }
            let is_stuck_learner = state.cursor().is_some()
                && !state.log().membership().is_voter(cx.me)
                && !host.storage.has_room_for_copies();
            if host.is_out_of_room() || is_stuck_learner {
                member.send(host, self.leader, Rpc::OutOfRoom);
            }
        }
    }

    pub fn on_current_copies(&mut self, now: Instant, nodes: Vec<NodeId>) {
        self.current_copies = (nodes, now);
    }

    /// Whether the leader has lately said that the member is whole and caught up.
    pub fn has_current_copy(&self, now: Instant, member: NodeId) -> bool {
        let (nodes, told_at) = &self.current_copies;
        nodes.contains(&member) && now - *told_at < SILENCE
    }

    pub fn leader(&self) -> NodeId {
        self.leader
    }

    pub fn is_served(&self) -> bool {
        self.is_served
    }

    /// Whether the leader does not hear this member, which can then pass on no call.
    pub fn is_mute(&self) -> bool {
        !self.is_heard
    }

    /// The same, unless the leader may only be waiting for its first answer.
    pub fn has_turned_mute(&self) -> bool {
        self.was_heard && !self.is_heard
    }

    pub fn is_caught_up(&self, now: Instant) -> bool {
        self.caught_up_at.is_some_and(|at| now - at < LONGEST_LAG)
    }

    pub fn validate(&self, me: NodeId, state: &PersistentState) {
        assert_ne!(self.leader, me, "it follows itself");
        assert!(self.verified <= state.log().last_index(), "it would ack an entry that it lacks");
    }
}
