//! The changes of role that an [election](crate::election) brings.

use std::time::Duration;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{NodeId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{Holding, RequestVote, Rpc, SenderInfo, Trust, VoteReply, VoteRound};

use super::{Replica, Role};
use crate::election::{Campaign, Mandate, VoteSpeed, vote_time};
use crate::host::{Host, Observation};
use crate::leader::{Leadership, StepDown};
use crate::member::Member;
use crate::roster;
use crate::timing::{DISK_TIMEOUT, PRE_VOTE_AHEAD, SLACK};

impl Replica {
    pub(super) fn on_timeout(&mut self, cx: &mut Context, host: &mut Host<'_>) {
        self.member.ask_for_vouchers(cx, host);
        if self.member.state.holding() == Holding::Tombstone {
            self.role = Role::LEADERLESS;
            return self.timer.set(Instant(u64::MAX));
        }
        if self.awaits_disks(cx) {
            self.remind_voters(cx, host);
            return self.timer.set(cx.now.instant + vote_time(cx, &self.member));
        }
        let is_willing = self.timer.on_timeout(cx, host, &self.member);
        let is_soon_free = !self.is_bound_at(cx.now.instant + PRE_VOTE_AHEAD);
        if self.member.can_stand(cx) && is_willing && is_soon_free {
            if self.is_bound_at(cx.now.instant) {
                self.early.wait_until(self.voter.free_at(&self.member));
            }
            self.campaign(cx, host, VoteRound::PreVote);
        } else {
            self.role = Role::LEADERLESS;
        }
        self.member.ask_members(cx, host, self.is_pre_voting());
    }

    /// Whether a lease may then rest on this member's not voting.
    fn is_bound_at(&self, at: Instant) -> bool {
        let is_bound = at < self.voter.free_at(&self.member) || self.leadership().is_some();
        is_bound && !Bug::VoteDuringLease.is_planted()
    }

    /// Whether this term's election waits for a sync, which a new term would only start again.
    fn awaits_disks(&self, cx: &Context) -> bool {
        let awaits_own = self.syncs_term_since.is_some() && self.takes_part_in_vote();
        let awaits_backers = |campaign: &Campaign| campaign.awaits_backers(cx.now.instant);
        awaits_own || matches!(&self.role, Role::Campaigning(it) if awaits_backers(it))
    }

    /// Whether it stands in this term, or waits for another that does.
    fn takes_part_in_vote(&self) -> bool {
        match &self.role {
            Role::Waiting { successor } => successor.is_some(),
            Role::Campaigning(campaign) => campaign.round() == VoteRound::Vote,
            Role::Following(_) | Role::Leading(_) => false,
        }
    }

    /// Its own vote counts from now on. The others' disks may be as slow as its own, and busy too.
    pub(super) fn on_term_synced(&mut self, cx: &mut Context, host: &mut Host<'_>, took: Duration) {
        if self.takes_part_in_vote() {
            self.timer.set(self.timer.at() + 2 * took.min(DISK_TIMEOUT));
            self.count_votes(cx, host);
        }
    }

    fn stand(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        backers: Vec<NodeId>,
        needs_all: bool,
    ) {
        self.campaign(cx, host, VoteRound::Vote);
        if let Role::Campaigning(campaign) = &mut self.role {
            campaign.await_backers(cx, backers, needs_all);
        }
    }

    fn campaign(&mut self, cx: &mut Context, host: &mut Host<'_>, round: VoteRound) {
        if round == VoteRound::Vote {
            let term = self.member.state.term().next();
            self.enter_term(cx, host, term);
            assert!(self.voter.vote(), "a new term has a new vote");
            // Two who split a vote must not try again in step.
            let wait = vote_time(cx, &self.member).mul_f32(1.0 + cx.random.f32() / 2.0);
            self.timer.set(cx.now.instant + wait);
            tracing::debug!(shard = %self.member.state.shard, %term, "standing");
        }
        // Pre-votes add up, so they can succeed over links that are slower than the retries.
        if round == VoteRound::Vote || !self.is_pre_voting() {
            self.role = Role::Campaigning(Campaign::new(round, cx.now.instant));
        }
        let (state, request) = (&self.member.state, self.request_vote(round));
        // The voters sync the term while the candidate does. If it restarts before it has, their
        // votes are void, since they name its incarnation.
        let send = if round == VoteRound::Vote { Member::send } else { Member::send_once_synced };
        for voter in state.electorate().into_iter().filter(|&voter| voter != cx.me) {
            send(&self.member, host, voter, Rpc::RequestVote(request.clone()));
        }
    }

    fn request_vote(&self, round: VoteRound) -> RequestVote {
        RequestVote {
            round,
            last: self.member.state.log().last(),
            confirmed: self.member.is_confirmed(),
            is_settled: self.member.state.is_settled(),
            released: self.voter.released(),
        }
    }

    /// The request or the vote may have been lost. One that has voted refuses, which ends the wait.
    fn remind_voters(&self, cx: &Context, host: &mut Host<'_>) {
        let Role::Campaigning(campaign) = &self.role else { return };
        let electorate = self.member.state.electorate().into_iter();
        for voter in electorate.filter(|&it| it != cx.me && campaign.awaits_vote_of(it)) {
            self.member.send(host, voter, Rpc::RequestVote(self.request_vote(VoteRound::Vote)));
        }
    }

    pub(super) fn on_request_vote(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        from: SenderInfo,
        is_current: bool,
        request: RequestVote,
    ) {
        self.member.tell_of_members(host, from.node, request.is_settled);
        self.voter.on_release(request.released);
        if self.follower().is_some() && request.released >= self.member.state.term() {
            self.await_successor(cx, None, self.leader(cx.me));
        }
        let (round, is_bound) = (request.round, self.is_bound_at(cx.now.instant));
        if let Role::Campaigning(campaign) = &mut self.role
            && is_current
            && round == VoteRound::Vote
        {
            // A rival has voted for itself, and its refusal may wait for a disk that has hung.
            campaign.on_answered(from.node);
        }
        let granted = !is_bound
            && match round {
                VoteRound::PreVote if self.awaits_disks(cx) => false,
                VoteRound::PreVote => self.grant_pre_vote(cx, host, from.node, &request),
                VoteRound::Vote => is_current && self.grant_vote(cx, from.node, &request),
            };
        if is_bound && round == VoteRound::PreVote && self.leadership().is_none() {
            self.early.keep(from, request, self.voter.free_at(&self.member));
        }
        let (candidate, trust) = (from.incarnation, self.member.trust(cx));
        let reply = VoteReply { round, candidate, granted, is_deferred: false, trust };
        self.member.send_once_synced(host, from.node, Rpc::VoteReply(reply));
    }

    /// Also waits for a candidate that is granted the pre-vote, and hurries to stand in place of
    /// one that is not.
    fn grant_pre_vote(
        &mut self,
        cx: &Context,
        host: &Host<'_>,
        candidate: NodeId,
        request: &RequestVote,
    ) -> bool {
        let (now, member) = (cx.now.instant, &self.member);
        let (last, order) = (member.state.log().last(), member.succession(cx));
        let is_ahead = order.iter().find(|&&it| it == cx.me || it == candidate) == Some(&cx.me);
        // A recovery needs every vote, so all must agree on one of two equal candidates.
        let is_recovery = !(member.is_confirmed() && request.confirmed);
        let wins_tie = is_recovery && is_ahead && member.can_stand(cx) && !host.avoids_leading();
        let is_better = request.last > last || (request.last == last && !wins_tie);
        let granted = is_better && !member.is_before_landmark(cx, request.last);
        let is_late = host.peers.votes_late(now, candidate);
        if granted && (request.confirmed || !member.is_confirmed()) {
            self.timer.set(self.timer.at().max(now + member.exchange_time(cx)));
            // A candidate that is far from all lets the others try first, so they must not wait for it.
            let is_better_placed = is_late
                && matches!(&self.role, Role::Campaigning(it) if !it.is_far_from_all(cx.me));
            if request.last == last && !is_ahead && self.is_pre_voting() && !is_better_placed {
                self.role = Role::LEADERLESS;
            }
        } else if !granted && self.leader(cx.me).is_none() && !is_late {
            let rank = order.iter().take_while(|&&node| node != cx.me).count();
            self.timer.set(self.timer.at().min(now + SLACK / 4 * (1 + rank as u32)));
        }
        granted
    }

    fn grant_vote(&mut self, cx: &Context, candidate: NodeId, request: &RequestVote) -> bool {
        let granted = request.last >= self.member.state.log().last()
            && !self.member.is_before_landmark(cx, request.last)
            && self.voter.vote();
        if granted {
            self.role = Role::Waiting { successor: Some(candidate) };
            let decided_by = cx.now.instant + vote_time(cx, &self.member);
            self.timer.await_turn(cx, &self.member, decided_by, None);
        }
        granted
    }

    /// The promise has ended, so it backs the best of the candidates that it had to refuse.
    pub(super) fn answer_early_pre_votes(&mut self, cx: &mut Context, host: &mut Host<'_>) {
        let now = cx.now.instant;
        match self.early.take_best(cx, &self.member, self.is_pre_voting()) {
            _ if self.is_bound_at(now) => {}
            Some((from, request)) if self.grant_pre_vote(cx, host, from.node, &request) => {
                // The candidate's own promise may end that much later.
                let decided_by = now + PRE_VOTE_AHEAD + self.member.exchange_time(cx);
                self.timer.set(self.timer.at().max(decided_by));
                self.role = Role::LEADERLESS;
                let (round, candidate, trust) =
                    (request.round, from.incarnation, self.member.trust(cx));
                let reply = VoteReply { round, candidate, granted: true, is_deferred: true, trust };
                self.member.send_once_synced(host, from.node, Rpc::VoteReply(reply));
            }
            _ => self.count_votes(cx, host),
        }
    }

    pub(super) fn on_vote_reply(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        from: SenderInfo,
        is_current: bool,
        reply: VoteReply,
    ) {
        let now = cx.now.instant;
        if reply.trust != Trust::Blank {
            self.blank_members.remove(&from.node);
        } else if reply.granted {
            // A tombstone that refuses has lost nothing: this candidate is behind.
            self.blank_members.insert(from.node);
        }
        let took = from.sent_after.map_or(Duration::ZERO, |asked| now - asked);
        // A deferred reply says nothing of the link, but the refusal before it did.
        let speed = match reply.is_deferred {
            true if host.peers.votes_late(now, from.node) => VoteSpeed::BeyondLease,
            true => VoteSpeed::Prompt,
            false => VoteSpeed::of(cx, &self.member, took),
        };
        if !reply.is_deferred {
            host.observe(now, from.node, Observation::Voted { is_late: speed > VoteSpeed::Prompt });
        }
        let Role::Campaigning(campaign) = &mut self.role else { return };
        let is_ours = reply.round == campaign.round() && reply.candidate == cx.incarnation;
        let counts = is_current || reply.round == VoteRound::PreVote;
        if is_ours && counts {
            campaign.on_answered(from.node);
        }
        if is_ours && reply.granted && counts {
            campaign.on_granted(cx, &self.member, from, reply.trust, speed);
            self.count_votes(cx, host);
        }
    }

    /// Goes on from the pre-vote to the vote, or takes the lead, if enough have been granted.
    fn count_votes(&mut self, cx: &mut Context, host: &mut Host<'_>) {
        let Role::Campaigning(campaign) = &self.role else { return };
        let Some(mandate) = campaign.mandate(cx, &self.member) else { return };
        match campaign.round() {
            // To stand is to vote for oneself, which has to wait for the promise to end.
            VoteRound::PreVote if self.is_bound_at(cx.now.instant) => {}
            VoteRound::PreVote if !campaign.could_lead(&self.member, &mandate) => {}
            VoteRound::PreVote
                if campaign.is_far_from_all(cx.me)
                    && !self.timer.has_let_others_try(cx.now.instant) => {}
            VoteRound::PreVote => {
                cx.counters.failovers += 1;
                let backers = campaign.granted_by().collect();
                self.stand(cx, host, backers, matches!(mandate, Mandate::Recovery(_)));
            }
            // After a restart it could vote again in a term that its disk does not have.
            VoteRound::Vote if !self.member.is_term_synced(host) => {}
            VoteRound::Vote => {
                self.timer.on_elected();
                let promise = self.voter.last_promise();
                let mut leadership =
                    Leadership::begin(cx, host, &mut self.member, mandate, promise);
                leadership.downtime = self.downtime;
                leadership.expect_first_answers_within(campaign.time_taken());
                self.role = Role::Leading(Box::new(leadership));
            }
        }
    }

    pub(super) fn on_release(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        leader: NodeId,
        term: Term,
        successor: Option<NodeId>,
    ) {
        self.voter.on_release(term);
        let own_term = self.member.state.term();
        let has_moved_on = term < own_term && self.leader(cx.me).is_some();
        if has_moved_on || term < self.voter.released() {
            return;
        }
        let successor = successor.filter(|&node| roster::is_present(&cx.map, node));
        let can_take_over =
            self.member.is_confirmed() && self.member.can_stand(cx) && !host.view.draining;
        if successor == Some(cx.me) && can_take_over && term == own_term {
            // No pre-vote has shown whose votes it will need, and one of those may be slow.
            let voters = self.member.state.electorate().into_iter().collect();
            self.stand(cx, host, voters, false);
        } else {
            self.await_successor(cx, successor.filter(|&node| node != cx.me), Some(leader));
        }
    }

    /// If it leads: gives up the lead and the lease for the rest of the term.
    pub(super) fn step_down(&mut self, cx: &Context, host: &mut Host<'_>, step: StepDown) {
        if let Role::Leading(leadership) = &self.role {
            leadership.end(host, &self.member, step);
            self.downtime = leadership.downtime;
            self.voter.on_release(self.member.state.term());
            self.await_successor(cx, step.successor, None);
        }
    }

    /// The leader has released its followers, so there is no promise to wait out. The member only
    /// gives the successor time to win.
    fn await_successor(&mut self, cx: &Context, successor: Option<NodeId>, leader: Option<NodeId>) {
        self.role = Role::Waiting { successor };
        // On a full network its request for votes may be queued, and a rival would depose it.
        let is_queued = cx.must_spare_network();
        let wait =
            if is_queued { vote_time(cx, &self.member) } else { self.member.exchange_time(cx) };
        self.timer.await_turn(cx, &self.member, cx.now.instant + wait, leader);
    }
}
