//! One node's part in one shard: its state, and which role handles each note.

use super::election::Campaign;
use super::election::{EarlyPolls, POLL_AHEAD};
use super::follower::Following;
use super::handover::Backoff;
use super::host::Host;
use super::leadership::Leadership;
use super::leadership::RENEWAL_GAP;
use super::ledger::{Holding, Ledger, Record};
use super::message::{Body, Note, Sender, Standing};
use super::replication::Due;
use super::rest::Rest;
use super::timing::PROMISE;
use super::timing::Promise;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, Term};
use crate::storage::RecordSeq;
use crate::time::Instant;

pub struct Replica {
    pub ledger: Ledger,
    pub role: Role,
    /// Whether this incarnation is known to have all that any earlier one acknowledged. Until then
    /// its votes and acks count only towards a recovery.
    pub confirmed: bool,
    /// The entry that named this incarnation is committed, and lies at or before this index.
    named_by: Option<LogIndex>,
    /// The witnesses of the last clean stop that have vouched for this incarnation.
    pub vouchers: Vec<NodeId>,
    /// This term's vote is spent, or may have been.
    pub has_voted: bool,
    /// The current term is durable once this record is.
    pub term_record: RecordSeq,
    pub promise: Promise,
    pub early_polls: EarlyPolls,
    /// No leader of this term or an earlier one has a lease.
    pub released: Term,
    /// When a replica that does not lead next acts by itself.
    pub timeout: Instant,
    /// Campaigns since it last knew a leader.
    pub attempts: u32,
    /// The members whose last ballot said that their disk was lost.
    pub blank_members: Vec<NodeId>,
    pub handover_backoff: Backoff,
}

pub enum Role {
    /// Knows of no leader, but may know who is about to be one.
    Waiting {
        heir: Option<NodeId>,
    },
    Following(Following),
    Campaigning(Campaign),
    Leading(Box<Leadership>),
}

impl Replica {
    pub fn new(cx: &Context, host: &Host, ledger: Ledger) -> Self {
        let mut replica = Self {
            ledger,
            role: Role::Waiting { heir: None },
            confirmed: Bug::UnconfirmedVote.is_planted(),
            named_by: None,
            vouchers: Vec::new(),
            has_voted: true,
            term_record: RecordSeq::default(),
            promise: Promise::none_since(host.started),
            early_polls: EarlyPolls::default(),
            released: Term::default(),
            timeout: Instant::default(),
            attempts: 0,
            blank_members: Vec::new(),
            handover_backoff: Backoff::default(),
        };
        replica.await_turn(cx, cx.now.instant.max(host.started + PROMISE), None);
        replica
    }

    pub fn on_note(&mut self, cx: &mut Context, host: &mut Host, from: Sender, note: Note) {
        self.stir();
        let Note { term, body, .. } = note;
        if term > self.ledger.term() {
            self.enter_term(cx, host, term);
        }
        let is_current = term == self.ledger.term();
        match body {
            Body::Lead(lead) if is_current => self.on_lead(cx, host, from, lead),
            Body::Lead(_) => self.send(host, from.node, Body::Outdated),
            Body::Ack(ack) if is_current => self.on_ack(cx, host, from, ack),
            Body::Gap { prev, hint, sent } if is_current => {
                self.on_gap(cx, host, from, prev, hint, sent);
            }
            Body::Ack(_) | Body::Gap { .. } | Body::Outdated => {}
            Body::Release { term, successor } => {
                self.on_release(cx, host, from.node, term, successor);
            }
            Body::Canvass(canvass) => {
                self.offer_tail(host, from.node, canvass.last);
                self.on_canvass(cx, host, from, is_current, canvass);
            }
            Body::Tail(tail) => self.on_tail(cx, host, tail),
            Body::Stop(message) => self.on_stop_message(cx, host, from, message),
            Body::Ballot(ballot) => self.on_ballot(cx, host, from, is_current, ballot),
            Body::Report { index, gateway } => {
                if let Role::Following(following) = &mut self.role
                    && is_current
                {
                    following.owed.add(index, gateway);
                }
            }
            Body::Enquiry => self.tell_of_members(host, from.node, true),
            Body::Members(base) => self.on_members(cx, host, base),
        }
    }

    pub fn on_synced(&mut self, cx: &Context, host: &mut Host) {
        let was_durable = self.ledger.durable();
        self.ledger.on_synced(host.storage.synced());
        if self.ledger.durable() != was_durable {
            self.stir();
            self.check_confirmation(cx);
            self.advance_commit(cx, host);
        }
    }

    fn stir(&mut self) {
        if let Role::Leading(leadership) = &mut self.role {
            leadership.stir();
        }
    }

    /// Ends the batch.
    pub fn flush(&mut self, cx: &mut Context, host: &mut Host, due: Due) {
        if self.leadership().is_some_and(|leadership| matches!(leadership.rest, Rest::None)) {
            self.flush_entries(cx, host, due);
            if let Role::Leading(leadership) = &mut self.role {
                leadership.begin_rest(&self.ledger);
            }
        }
        self.flush_reports(cx);
        self.flush_ack(host);
    }

    pub fn tick(&mut self, cx: &mut Context, host: &mut Host) {
        let now = cx.now.instant;
        match &mut self.role {
            Role::Leading(_) => {
                self.review_backpressure(cx);
                self.check_quorum(cx, host);
            }
            _ if now < self.timeout => {}
            // Whatever held this node up may have held its leader up too.
            Role::Following(it) if now - self.timeout > POLL_AHEAD && !it.has_overslept => {
                (it.has_overslept, self.timeout) = (true, now + RENEWAL_GAP);
            }
            _ => {
                self.ask_for_vouchers(cx, host);
                self.on_timeout(cx, host);
            }
        }
        self.settle_early_polls(cx, host);
    }

    pub fn wake_at(&self) -> Instant {
        match &self.role {
            Role::Leading(leadership) => leadership.wake_at(&self.ledger),
            _ => self.early_polls.due.map_or(self.timeout, |due| due.min(self.timeout)),
        }
    }

    pub fn leadership(&self) -> Option<&Leadership> {
        match &self.role {
            Role::Leading(leadership) => Some(leadership),
            _ => None,
        }
    }

    /// Who leads, or is about to.
    pub fn leader(&self, me: NodeId) -> Option<NodeId> {
        match &self.role {
            Role::Waiting { heir } => *heir,
            Role::Following(following) => Some(following.leader),
            Role::Campaigning(campaign) => campaign.is_binding().then_some(me),
            Role::Leading(_) => Some(me),
        }
    }

    pub fn is_following(&self) -> bool {
        matches!(self.role, Role::Following(_))
    }

    pub fn is_member(&self) -> bool {
        self.ledger.holding() != Holding::Tombstone || self.is_following()
    }

    /// Whether it counts as a member, but lacks rows.
    pub fn stands_in(&self) -> bool {
        self.confirmed && self.ledger.holding() == Holding::LogOnly
    }

    pub fn is_readable(&self) -> bool {
        self.confirmed && self.ledger.is_whole()
    }

    pub fn standing(&self) -> Standing {
        match (self.confirmed, self.ledger.holding()) {
            (true, _) => Standing::Confirmed,
            (false, Holding::Blank) => Standing::Blank,
            (false, _) => Standing::Unconfirmed,
        }
    }

    pub fn note(&self, body: Body) -> Note {
        Note { shard: self.ledger.shard, term: self.ledger.term(), body }
    }

    pub fn send(&self, host: &mut Host, to: NodeId, body: Body) {
        host.outbox.send(to, self.note(body));
    }

    pub fn enter_term(&mut self, cx: &Context, host: &mut Host, term: Term) {
        match &self.role {
            Role::Leading(_) => self.step_down(cx, host, None, "a later term has begun"),
            // A poll is about the term after the latest, whichever that is.
            _ if self.is_polling() => {}
            _ => self.role = Role::Waiting { heir: None },
        }
        self.term_record = self.ledger.record(&mut host.storage, Record::Term(term));
        self.has_voted = false;
        self.early_polls.forget();
    }

    /// Applies the log through `index`. Returns whether a membership was among the entries.
    pub fn commit_through(&mut self, cx: &Context, host: &mut Host, index: LogIndex) -> bool {
        let has_members = self.ledger.commit_through(&mut host.storage, index);
        self.check_confirmation(cx);
        has_members
    }

    /// The entry that names this incarnation was made after every earlier incarnation had ended,
    /// and was committed without this one. So the log through it holds all that they helped to
    /// commit, and no election that they voted in can still be won.
    fn check_confirmation(&mut self, cx: &Context) {
        if self.confirmed {
            return;
        }
        let commit = self.ledger.commit();
        let membership = self.ledger.log().membership_at(commit);
        // A stand-in may rest on the rows that a voter had, so a voter must have them again.
        let needs_rows = membership.is_voter(cx.me) && !Bug::ConfirmedWithoutRows.is_planted();
        let has_enough =
            if needs_rows { self.ledger.is_whole() } else { self.ledger.takes_entries() };
        let is_named = has_enough && membership.incarnations.get(&cx.me) == Some(&cx.incarnation);
        self.named_by = is_named.then(|| self.named_by.unwrap_or(commit));
        if self.named_by.is_some_and(|index| index <= self.ledger.durable()) {
            tracing::debug!(shard = %self.ledger.shard, "confirmed");
            self.confirmed = true;
            self.owe_ack();
        }
    }
}
