//! One node's part in one shard: which role it has, and which part handles each input.
//!
//! Only a [`Replica`] changes roles. A role's state lives in the role, so none outlasts it.

mod election;

use std::collections::BTreeSet;

use roost_storage::{RecordSeq, Storage};
use roost_types::Context;
use roost_types::ids::{NodeId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{AppendEntries, Holding, RaftMessage, Rpc, SenderInfo, VoteRound};

use crate::election::{Campaign, EarlyPreVotes, ElectionTimer, Voter};
use crate::host::{Host, HostView, Observation};
use crate::leader::{DowntimeWatch, HandoverBackoff, Leader, Leadership, StepDown, Withheld};
use crate::log::{PersistentState, StateChange, StopReceipts};
use crate::member::Member;
use crate::replication::{DueTimers, Follower};
use crate::timing::PROMISE;

pub struct Replica {
    member: Member,
    role: Role,
    voter: Voter,
    timer: ElectionTimer,
    early: EarlyPreVotes,
    /// When it entered this term, until it has seen that synced.
    syncs_term_since: Option<Instant>,
    handover_backoff: HandoverBackoff,
    /// While it leads, its leadership has this.
    downtime: DowntimeWatch,
    /// The members whose last vote said that their disk was lost. Only the status uses it.
    blank_members: BTreeSet<NodeId>,
}

pub enum Role {
    /// Knows of no leader, but may know who is about to be one.
    Waiting {
        successor: Option<NodeId>,
    },
    Following(Follower),
    Campaigning(Campaign),
    Leading(Box<Leadership>),
}

impl Role {
    const LEADERLESS: Self = Self::Waiting { successor: None };
}

impl Replica {
    pub fn new(cx: &Context, view: &HostView, state: PersistentState) -> Self {
        let (member, mut timer) = (Member::new(state), ElectionTimer::default());
        timer.await_turn(cx, &member, cx.now.instant.max(view.started + PROMISE), None);
        Self {
            member,
            role: Role::LEADERLESS,
            voter: Voter::new(view.started),
            timer,
            early: EarlyPreVotes::default(),
            syncs_term_since: None,
            handover_backoff: HandoverBackoff::default(),
            downtime: view
                .stopped_at
                .map_or(DowntimeWatch::served_at(cx.now.instant), DowntimeWatch::stopped_at),
            blank_members: BTreeSet::new(),
        }
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        from: SenderInfo,
        RaftMessage { term, body, .. }: RaftMessage,
    ) {
        self.keep_up_with(cx, host, term);
        self.handover_backoff.rest.note_term(cx, self.member.state.term());
        if let Role::Leading(leadership) = &mut self.role {
            leadership.wake();
        }
        let is_current = term == self.member.state.term();
        let member = &mut self.member;
        match (body, &mut self.role) {
            (Rpc::AppendEntries(append), _) if is_current => self.on_append(cx, host, from, append),
            (Rpc::AppendEntries(_), _) => member.send(host, from.node, Rpc::Outdated),
            (Rpc::AppendReply(reply), Role::Leading(leadership)) if is_current => {
                if let Err(step) = leadership.on_reply(cx, host, member, from, reply) {
                    self.step_down(cx, host, step);
                }
            }
            (Rpc::AppendReject(reject), Role::Leading(leadership)) if is_current => {
                leadership.on_reject(cx, host, member, from, reject);
            }
            (Rpc::ShortOfRoom, Role::Leading(leadership)) if is_current => {
                host.observe(cx.now.instant, from.node, Observation::ShortOfRoom);
                leadership.on_short_of_room(from.node);
            }
            (Rpc::OutOfRoom, Role::Leading(leadership)) if is_current => {
                host.observe(cx.now.instant, from.node, Observation::OutOfRoom);
                leadership.on_out_of_room(from.node);
            }
            (Rpc::NothingLost, Role::Leading(leadership)) if is_current => {
                leadership.on_nothing_lost()
            }
            (Rpc::Report { index, gateway }, Role::Following(follower)) if is_current => {
                follower.owe_report(index, gateway);
            }
            (Rpc::Reports { index, gateways }, Role::Following(follower)) if is_current => {
                gateways.into_iter().for_each(|gateway| follower.owe_report(index, gateway));
            }
            (Rpc::ReportPresences { gateways }, Role::Following(_)) if is_current => {
                gateways
                    .into_iter()
                    .for_each(|it| Follower::report_presence(host, member, from, it));
            }
            (Rpc::ReportPresence { gateway }, Role::Following(_)) if is_current => {
                Follower::report_presence(host, member, from, gateway);
            }
            (Rpc::CurrentCopies(nodes), Role::Following(follower)) if is_current => {
                follower.on_current_copies(cx.now.instant, nodes);
            }
            (Rpc::Release { term, successor }, _) => {
                self.on_release(cx, host, from.node, term, successor);
            }
            (Rpc::RequestVote(request), _) => {
                self.on_request_vote(cx, host, from, is_current, request)
            }
            (Rpc::VoteReply(reply), _) => self.on_vote_reply(cx, host, from, is_current, reply),
            (Rpc::LogTail(_), _) => {}
            (Rpc::Stop(message), role) => {
                let was_confirmed = member.is_confirmed();
                member.on_stop_message(cx, host, from, message);
                if !was_confirmed && member.is_confirmed() && !matches!(role, Role::Following(_)) {
                    self.timer.await_turn(cx, member, cx.now.instant, None);
                }
            }
            (Rpc::AskMembers, _) => member.tell_of_members(host, from.node, true),
            (Rpc::Members(base), Role::Waiting { .. } | Role::Campaigning(_)) => {
                if let Some(base) = member.learn_members(cx, host, base) {
                    member.retire(host, base);
                    self.role = Role::LEADERLESS;
                }
            }
            // These are late, or for a role that it no longer has.
            (Rpc::AppendReply(_) | Rpc::AppendReject(_) | Rpc::OutOfRoom, _) => {}
            (Rpc::Report { .. } | Rpc::ReportPresence { .. } | Rpc::NothingLost, _) => {}
            (Rpc::Reports { .. } | Rpc::ReportPresences { .. }, _) => {}
            (Rpc::Members(_) | Rpc::Outdated | Rpc::CurrentCopies(_) | Rpc::ShortOfRoom, _) => {}
        }
    }

    fn on_append(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        from: SenderInfo,
        append: AppendEntries,
    ) {
        let (shard, term) = (self.member.state.shard, self.member.state.term());
        if term <= self.voter.released() {
            return; // Overtaken by the news that its sender has stepped down.
        }
        assert!(self.leadership().is_none(), "shard {shard} has two leaders");
        if self.follower().is_none() {
            tracing::debug!(%shard, %term, leader = %from.node, "following");
            self.role = Role::Following(Follower::new(from.node, &self.member.state));
        }
        self.timer.on_leader(self.voter.promise(term, cx.now.instant, append.promise));
        self.early.forget();
        if append.serves {
            self.downtime.on_heard_serving(from);
        }
        self.member.remember_if_empty(cx, host);
        if let Role::Following(follower) = &mut self.role
            && self.member.may_take(cx, host, &append.kind)
        {
            follower.on_append(cx, host, &mut self.member, from, append);
        }
    }

    /// Enters the term, or the least that the map allows, if either is later than its own.
    fn keep_up_with(&mut self, cx: &Context, host: &mut Host<'_>, term: Term) {
        let term = term.max(cx.map.least_term(self.member.state.shard));
        if term > self.member.state.term() {
            self.enter_term(cx, host, term);
        }
    }

    fn enter_term(&mut self, cx: &Context, host: &mut Host<'_>, term: Term) {
        match &self.role {
            Role::Leading(_) => {
                self.step_down(cx, host, StepDown::because("a later term has begun"))
            }
            // A pre-vote is about the term after the latest, whichever that is.
            _ if self.is_pre_voting() => {}
            _ => self.role = Role::LEADERLESS,
        }
        self.member.enter_term(host, term);
        self.syncs_term_since.get_or_insert(cx.now.instant);
        self.voter.on_new_term();
        self.timer.on_new_term();
        self.early.forget();
    }

    pub fn on_synced(&mut self, cx: &Context, host: &mut Host<'_>) {
        if !self.member.on_synced(cx, host) {
            return;
        }
        match &mut self.role {
            Role::Leading(leadership) => {
                leadership.wake();
                leadership.advance_commit(cx, host, &mut self.member);
            }
            Role::Following(follower) => follower.report(cx, host, &self.member),
            Role::Waiting { .. } | Role::Campaigning(_) => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, host: &mut Host<'_>) {
        let now = cx.now.instant;
        self.keep_up_with(cx, host, Term::default());
        if let Some(since) = self.syncs_term_since.take_if(|_| self.member.is_term_synced(host)) {
            self.on_term_synced(cx, host, now - since);
        }
        match &mut self.role {
            Role::Leading(leadership) => {
                if let Err(step) = leadership.tick(cx, &self.member) {
                    self.step_down(cx, host, step);
                }
            }
            _ if now < self.timer.at() => {}
            Role::Following(_) if self.timer.extend_if_late(now) => {}
            _ => self.on_timeout(cx, host),
        }
        if self.early.due().is_some_and(|due| due <= now) {
            self.answer_early_pre_votes(cx, host);
        }
    }

    /// Ends the batch.
    pub fn flush(&mut self, cx: &mut Context, host: &mut Host<'_>, due: DueTimers) {
        match &mut self.role {
            Role::Leading(leadership) => {
                let backoff = &mut self.handover_backoff;
                if let Err(step) = leadership.flush(cx, host, &mut self.member, backoff, due) {
                    self.step_down(cx, host, step);
                }
            }
            Role::Following(follower) => follower.flush(cx, host, &self.member),
            Role::Waiting { .. } | Role::Campaigning(_) => {}
        }
        if !self.member.has_seen_these_members_serve() && self.is_served(cx.now.instant) {
            self.member.note_service();
        }
        let applied = self.member.is_readable().then(|| self.member.state.commit());
        host.storage.set_applied(self.member.state.shard, applied);
    }

    pub fn wake_at(&self) -> Instant {
        match &self.role {
            Role::Leading(leadership) => leadership.wake_at(&self.member.state),
            _ => self.early.due().map_or(self.timer.at(), |due| due.min(self.timer.at())),
        }
    }

    /// Gives up whatever role it has.
    pub fn withdraw(&mut self, cx: &Context, host: &mut Host<'_>, why: &'static str) {
        self.step_down(cx, host, StepDown::because(why));
        self.role = Role::LEADERLESS;
    }

    /// Has a follower tell its leader of itself at the next flush.
    pub fn owe_ack(&mut self) {
        if let Role::Following(follower) = &mut self.role {
            follower.owe_ack();
        }
    }

    pub fn log_receipts(&mut self, storage: &mut Storage, receipts: StopReceipts) -> RecordSeq {
        self.member.state.record(storage, StateChange::Stopped(receipts))
    }

    /// `Some` while it serves.
    pub fn handle<'a>(&'a mut self, host: Host<'a>) -> Option<Leader<'a>> {
        let Role::Leading(leadership) = &mut self.role else { return None };
        Leader::of(leadership, &self.member, host)
    }

    pub fn into_state(self) -> PersistentState {
        self.member.state
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    pub fn role(&self) -> &Role {
        &self.role
    }

    pub fn blank_members(&self) -> &BTreeSet<NodeId> {
        &self.blank_members
    }

    pub fn leadership(&self) -> Option<&Leadership> {
        if let Role::Leading(leadership) = &self.role { Some(leadership) } else { None }
    }

    pub fn leadership_mut(&mut self) -> Option<&mut Leadership> {
        if let Role::Leading(leadership) = &mut self.role { Some(leadership) } else { None }
    }

    pub fn follower(&self) -> Option<&Follower> {
        if let Role::Following(follower) = &self.role { Some(follower) } else { None }
    }

    fn is_pre_voting(&self) -> bool {
        matches!(&self.role, Role::Campaigning(it) if it.round() == VoteRound::PreVote)
    }

    /// Who leads, or is about to.
    pub fn leader(&self, me: NodeId) -> Option<NodeId> {
        match &self.role {
            Role::Waiting { successor } => *successor,
            Role::Following(follower) => Some(follower.leader()),
            Role::Campaigning(_) if self.is_pre_voting() => None,
            Role::Campaigning(_) | Role::Leading(_) => Some(me),
        }
    }

    /// From [`Leading`](crate::ShardEvent::Leading) until it steps down.
    pub fn is_serving(&self) -> bool {
        self.leadership().is_some_and(|it| it.lease().is_serving())
    }

    pub fn withheld(&self) -> Option<Withheld> {
        self.leadership()?.withheld()
    }

    pub fn has_gone_back(&self) -> bool {
        matches!(self.withheld(), Some(Withheld::GoneBack { .. }))
    }

    pub fn is_member(&self) -> bool {
        self.member.state.holding() != Holding::Tombstone || self.follower().is_some()
    }

    /// Whether this node leads and can commit, or follows a leader that last said so.
    pub fn is_served(&self, now: Instant) -> bool {
        self.leadership().is_some_and(|it| it.can_commit(now, &self.member.state))
            || self.follower().is_some_and(Follower::is_served)
    }

    /// Whether it is confirmed, and has lately had all that it knew to be committed.
    pub fn is_caught_up(&self, now: Instant) -> bool {
        self.member.is_readable() && self.follower().is_none_or(|it| it.is_caught_up(now))
    }

    pub fn validate(&self, me: NodeId) {
        let state = &self.member.state;
        self.member.validate();
        self.voter.validate(state.term());
        self.early.validate();
        match &self.role {
            Role::Waiting { .. } => return,
            Role::Campaigning(campaign) => campaign.validate(me),
            Role::Following(follower) => follower.validate(me, state),
            Role::Leading(leadership) => leadership.validate(me, state),
        }
        assert!(self.is_pre_voting() || self.voter.has_voted(), "it could back a second leader");
    }
}
