//! Choosing a leader: by a quorum of confirmed members, or else by all of them, as a recovery.
//!
//! A candidate polls first and raises the term only if it would win. The same ballots serve both
//! kinds of election; what differs is which of them are enough.

mod early_polls;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::early_polls::{EarlyPolls, POLL_AHEAD};
use super::host::Host;
use super::ledger::Holding;
use super::membership::QUORUM;
use super::message::{Ballot, Body, Canvass, Round, Sender, Standing};
use super::polls::LONGEST_PAUSE;
use super::replica::{Replica, Role};
use super::roster;
use super::timing::{PROMISE, SILENCE};
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{Incarnation, NodeId, Term};
use crate::time::Instant;

/// Allowed for scheduling and a sync, on top of any round trip.
const SLACK: Duration = Duration::from_millis(20);

/// Added for a vote, since starting again costs a term. It covers a link that has turned slow.
const VOTE_SLACK: Duration = Duration::from_millis(250);

/// More than a failover takes. Later polls go together with those of the node's other shards.
const LONE_ATTEMPTS: u32 = 8;

pub struct Campaign {
    round: Round,
    grants: BTreeMap<NodeId, Grant>,
}

struct Grant {
    incarnation: Incarnation,
    standing: Standing,
    at: Instant,
}

impl Campaign {
    pub fn is_binding(&self) -> bool {
        self.round == Round::Vote
    }
}

/// How an election was won.
pub enum Mandate {
    Quorum,
    /// By all of these. Nothing commits until each has synced the term's first entry.
    Recovery(BTreeMap<NodeId, Incarnation>),
}

impl Replica {
    /// Stands after `from`, once those ahead in the succession have had their chance.
    pub fn await_turn(&mut self, cx: &Context, from: Instant, former_leader: Option<NodeId>) {
        let order = self.succession(cx);
        let ahead = order.into_iter().take_while(|&node| node != cx.me);
        let rank = ahead.filter(|&node| Some(node) != former_leader).count() as u32;
        // Even the first waits a little, for the promises of those who heard the leader later.
        self.timeout = from + SLACK + self.exchange_time(cx) * rank;
    }

    pub fn succession(&self, cx: &Context) -> Vec<NodeId> {
        roster::succession(&cx.map, self.ledger.shard, &self.ledger.log().membership().voters)
    }

    /// How long it should take to ask every voter and hear back.
    pub fn exchange_time(&self, cx: &Context) -> Duration {
        let voters = self.ledger.log().membership().voters.iter();
        SLACK
            + voters.map(|&node| roster::direct_rtt(&cx.map, cx.me, node)).max().unwrap_or_default()
    }

    pub fn on_timeout(&mut self, cx: &mut Context, host: &mut Host) {
        if self.ledger.holding() == Holding::Tombstone {
            (self.role, self.timeout) = (Role::Waiting { heir: None }, Instant(u64::MAX));
            return;
        }
        self.attempts += 1;
        self.timeout = self.retry_at(cx, host);
        // Such a node stands only if nobody else seems able to win.
        let holds_back = host.avoids_leading() && self.attempts < 4;
        let is_soon_free = !self.is_bound_at(cx.now.instant + POLL_AHEAD, host);
        if self.can_stand(cx) && !holds_back && is_soon_free {
            if self.is_bound(cx, host) {
                self.early_polls.due = Some(self.free_at(host));
            }
            self.campaign(cx, host, Round::Poll);
        } else {
            self.role = Role::Waiting { heir: None };
        }
        self.enquire(cx, host);
    }

    fn retry_at(&self, cx: &mut Context, host: &mut Host) -> Instant {
        let is_prompt = |voter| !host.polls.is_late(cx.now.instant, voter);
        if self.attempts > LONE_ATTEMPTS || !self.ledger.log().membership().has_quorum(is_prompt) {
            return host.polls.together_at(cx);
        }
        let pause = (self.exchange_time(cx) * (1 + self.attempts)).min(LONGEST_PAUSE);
        cx.now.instant + pause.mul_f32(1.0 + cx.random.f32())
    }

    /// How long a vote lasts at least.
    fn vote_time(&self, cx: &Context) -> Duration {
        self.exchange_time(cx) + VOTE_SLACK
    }

    pub fn is_polling(&self) -> bool {
        matches!(&self.role, Role::Campaigning(campaign) if !campaign.is_binding())
    }

    pub fn can_stand(&self, cx: &Context) -> bool {
        let has_rows = self.ledger.is_whole() || Bug::LeaderWithoutRows.is_planted();
        has_rows && self.ledger.sides().any(|side| side.contains(&cx.me))
    }

    /// Whether a lease may rest on this member's not voting.
    pub fn is_bound(&self, cx: &Context, host: &Host) -> bool {
        self.is_bound_at(cx.now.instant, host)
    }

    fn is_bound_at(&self, at: Instant, host: &Host) -> bool {
        let is_bound = at < self.free_at(host) || self.leadership().is_some();
        is_bound && !Bug::VoteDuringLease.is_planted()
    }

    /// When its promise ends, and any that an earlier incarnation may have given.
    fn free_at(&self, host: &Host) -> Instant {
        let own = (self.released < self.promise.term).then_some(self.promise.until);
        let earlier = (!self.confirmed).then_some(host.started + PROMISE);
        own.max(earlier).unwrap_or_default()
    }

    pub fn campaign(&mut self, cx: &mut Context, host: &mut Host, round: Round) {
        if round == Round::Vote {
            self.enter_term(cx, host, self.ledger.term().next());
            self.has_voted = true;
            // Two who split a vote must not try again in step.
            self.timeout = cx.now.instant + self.vote_time(cx).mul_f32(1.0 + cx.random.f32() / 2.0);
            tracing::debug!(shard = %self.ledger.shard, term = %self.ledger.term(), "standing");
        }
        // Polls add up, so one can succeed over links that are slower than its retries.
        if round == Round::Vote || !self.is_polling() {
            self.role = Role::Campaigning(Campaign { round, grants: BTreeMap::new() });
        }
        let (last, confirmed, released) = (self.ledger.log().last(), self.confirmed, self.released);
        let is_settled = self.ledger.is_settled();
        let note =
            self.note(Body::Canvass(Canvass { round, last, confirmed, is_settled, released }));
        for voter in self.ledger.electorate().into_iter().filter(|&voter| voter != cx.me) {
            host.outbox.send_once_synced(self.term_record, voter, note.clone());
        }
    }

    pub fn on_canvass(
        &mut self,
        cx: &Context,
        host: &mut Host,
        from: Sender,
        is_current: bool,
        canvass: Canvass,
    ) {
        self.tell_of_members(host, from.node, canvass.is_settled);
        if matches!(self.role, Role::Following(_)) && canvass.released >= self.ledger.term() {
            self.await_heir(cx, canvass.released, None, self.leader(cx.me));
        }
        self.learn_of_release(canvass.released);
        let round = canvass.round;
        let is_bound = self.is_bound(cx, host);
        let granted = !is_bound
            && match round {
                Round::Poll => self.weigh_poll(cx, host, from.node, &canvass),
                Round::Vote => is_current && self.cast_vote(cx, from.node, &canvass),
            };
        if is_bound && round == Round::Poll && self.leadership().is_none() {
            self.early_polls.keep(from, canvass, self.free_at(host));
        }
        let (candidate, standing) = (from.incarnation, self.standing());
        let ballot = Ballot { round, candidate, granted, is_deferred: false, standing };
        host.outbox.send_once_synced(self.term_record, from.node, self.note(Body::Ballot(ballot)));
    }

    pub fn learn_of_release(&mut self, term: Term) {
        self.released = self.released.max(term);
    }

    /// Makes way for a candidate that is fit to lead, and hurries to stand in place of one that
    /// is not.
    pub fn weigh_poll(
        &mut self,
        cx: &Context,
        host: &Host,
        candidate: NodeId,
        poll: &Canvass,
    ) -> bool {
        let now = cx.now.instant;
        let last = self.ledger.log().last();
        let order = self.succession(cx);
        let is_ahead = order.iter().find(|&&it| it == cx.me || it == candidate) == Some(&cx.me);
        // A recovery needs every vote, so all must agree on one of two equal candidates.
        let is_recovery = !(self.confirmed && poll.confirmed);
        let wins_tie = is_recovery && is_ahead && self.can_stand(cx) && !host.avoids_leading();
        let granted = poll.last > last || (poll.last == last && !wins_tie);
        if granted && (poll.confirmed || !self.confirmed) {
            self.timeout = self.timeout.max(now + self.exchange_time(cx));
            if poll.last == last && !is_ahead && self.is_polling() {
                self.role = Role::Waiting { heir: None };
            }
        } else if !granted && self.leader(cx.me).is_none() && !host.polls.is_late(now, candidate) {
            let rank = order.iter().take_while(|&&node| node != cx.me).count();
            self.timeout = self.timeout.min(now + SLACK / 4 * (1 + rank as u32));
        }
        granted
    }

    fn cast_vote(&mut self, cx: &Context, candidate: NodeId, canvass: &Canvass) -> bool {
        if self.has_voted || canvass.last < self.ledger.log().last() {
            return false;
        }
        self.has_voted = true;
        self.role = Role::Waiting { heir: Some(candidate) };
        self.await_turn(cx, cx.now.instant + self.vote_time(cx), None);
        true
    }

    pub fn on_ballot(
        &mut self,
        cx: &mut Context,
        host: &mut Host,
        from: Sender,
        is_current: bool,
        ballot: Ballot,
    ) {
        self.blank_members.retain(|&node| node != from.node);
        self.blank_members.extend((ballot.standing == Standing::Blank).then_some(from.node));

        let (now, standing) = (cx.now.instant, self.standing());
        // A deferred ballot says nothing of the link, but the refusal before it did.
        if !ballot.is_deferred {
            let is_late = |asked| now - asked > self.vote_time(cx) * 3 / 2;
            host.polls.on_ballot(now, from.node, from.sent_after.is_some_and(is_late));
        }
        let is_late = host.polls.is_late(now, from.node);
        let Role::Campaigning(Campaign { round, grants }) = &mut self.role else { return };
        let round = *round;
        let is_ours = ballot.round == round && ballot.candidate == cx.incarnation;
        // A vote that took as long as a late poll would be given up, and only cost a term.
        let counts = if round == Round::Vote { is_current } else { !is_late };
        if !is_ours || !ballot.granted || !counts {
            return;
        }
        grants.retain(|_, grant| now - grant.at < SILENCE);
        let grant = |incarnation, standing| Grant { incarnation, standing, at: now };
        grants.insert(from.node, grant(from.incarnation, ballot.standing));
        grants.insert(cx.me, grant(cx.incarnation, standing));
        self.count_ballots(cx, host);
    }

    /// Goes on to the vote, or takes the lead, if the ballots so far are enough.
    pub fn count_ballots(&mut self, cx: &mut Context, host: &mut Host) {
        let Role::Campaigning(Campaign { round, .. }) = self.role else { return };
        match (self.mandate(cx), round) {
            (None, _) => {}
            // To stand is to vote for oneself, which has to wait for the promise to end.
            (Some(_), Round::Poll) if self.is_bound(cx, host) => {}
            (Some(_), Round::Poll) => {
                cx.counters.failovers += 1;
                self.campaign(cx, host, Round::Vote);
            }
            (Some(mandate), Round::Vote) => self.take_lead(cx, host, mandate),
        }
    }

    fn mandate(&self, cx: &Context) -> Option<Mandate> {
        let Role::Campaigning(Campaign { grants, .. }) = &self.role else { return None };
        let standing = |node| grants.get(&node).map(|grant| grant.standing);
        let is_confirmed = |node| standing(node) == Some(Standing::Confirmed);
        if self.confirmed && self.ledger.log().membership().has_quorum(is_confirmed) {
            return Some(Mandate::Quorum);
        }

        let is_lost = |node| roster::is_lost(&cx.map, node);
        if self.has_lost_too_much(|node| is_lost(node) || standing(node) == Some(Standing::Blank)) {
            return None;
        }
        let needed = self.ledger.electorate().into_iter().filter(|&node| !is_lost(node));
        let pledges = needed.map(|node| Some((node, grants.get(&node)?.incarnation)));
        pledges.collect::<Option<_>>().map(Mandate::Recovery)
    }

    /// Whether a committed entry may have been on none but the disks that are gone.
    pub fn has_lost_too_much(&self, is_gone: impl Fn(NodeId) -> bool) -> bool {
        self.ledger.sides().any(|side| side.iter().filter(|&&node| is_gone(node)).count() >= QUORUM)
    }
}
