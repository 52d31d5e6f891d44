//! Following a leader: taking its entries, promising not to replace it, and saying what is synced.

use super::election::POLL_AHEAD;
use super::host::Host;
use super::ledger::Ledger;
use super::log::{Entry, Position};
use super::message::{Ack, Body, Has, Lead, Sender, Task};
use super::replica::{Replica, Role};
use super::shortcut::{EntryId, OwedReports};
use super::timing::{Grant, PromiseLength};
use crate::bugs::Bug;
use crate::context::Context;
use crate::copier::Pass;
use crate::ids::{LogIndex, NodeId};
use crate::time::Instant;

/// A follower keeps this part of [a backlog](crate::copier::Limits::backlog_bytes) of applied log
/// for others, in case it comes to lead.
const KEPT_SHARE: usize = 32;

pub struct Following {
    pub leader: NodeId,
    /// In answer to the latest of the leader's notes that has arrived.
    grant: Grant,
    /// Since then this node has been held up itself, and has given the leader more time for that.
    pub has_overslept: bool,
    /// The log is known to be the leader's through here.
    pub verified: LogIndex,
    /// The highest that the leader has announced, which may be beyond `verified`.
    commit: LogIndex,
    /// Whether the leader could commit when it last spoke.
    pub is_served: bool,
    /// Whether the leader heard this member when it last spoke.
    pub is_heard: bool,
    /// When it last had all that the leader had announced as committed.
    pub caught_up_at: Option<Instant>,
    /// The pass of the last piece of a copy, if that had to be dropped.
    pub missed: Option<Pass>,
    pub owed: OwedReports,
    /// `None` if an ack is due even with nothing new to report.
    reported: Option<(Has, Option<Pass>)>,
}

impl Following {
    fn new(leader: NodeId, ledger: &Ledger) -> Self {
        let last = ledger.log().last();
        Self {
            leader,
            grant: Grant { asked_at: Instant::default(), length: PromiseLength::SHORTEST },
            has_overslept: false,
            verified: if last.term == ledger.term() { last.index } else { ledger.commit() },
            commit: LogIndex::default(),
            is_served: false,
            is_heard: true,
            caught_up_at: None,
            missed: None,
            owed: OwedReports::default(),
            reported: None,
        }
    }
}

impl Replica {
    pub fn on_lead(&mut self, cx: &Context, host: &mut Host, from: Sender, lead: Lead) {
        let term = self.ledger.term();
        if term <= self.released {
            return; // Overtaken by the news that its sender has stepped down.
        }
        assert!(self.leadership().is_none(), "shard {} has two leaders", self.ledger.shard);
        if !matches!(self.role, Role::Following(_)) {
            tracing::debug!(shard = %self.ledger.shard, %term, leader = %from.node, "following");
            self.role = Role::Following(Following::new(from.node, &self.ledger));
            (self.has_voted, self.attempts) = (true, 0);
        }
        self.promise.renew(term, cx.now.instant, lead.promise);
        self.timeout = self.promise.until - POLL_AHEAD;
        self.early_polls.forget();
        host.peers.on_verdict(cx.now.instant, from.node, lead.limps);

        match lead.task {
            Task::Heartbeat => self.owe_ack(),
            Task::Notice => {}
            Task::Append { prev, entries } => self.on_append(host, from, prev, entries),
            Task::Copy(pass, piece) => self.on_piece(host, pass, *piece),
            Task::StandIn(base) => self.on_stand_in(host, base),
        }

        let Role::Following(following) = &mut self.role else { return };
        following.has_overslept = false;
        if from.sent >= following.grant.asked_at {
            following.grant = Grant { asked_at: from.sent, length: lead.promise };
            (following.is_served, following.is_heard) = (lead.serves, lead.hears);
        }
        following.commit = following.commit.max(lead.commit);
        if self.ledger.is_whole() || (self.ledger.takes_entries() && !lead.copies) {
            if following.verified >= following.commit {
                following.caught_up_at = Some(cx.now.instant);
            }
            let commit = following.commit.min(following.verified);
            self.commit_through(cx, host, commit);
        }
        self.ledger.advance_backed(lead.backed);
        self.ledger.trim(lead.floor, lead.needed, cx.pacer.limits.backlog_bytes, KEPT_SHARE);
    }

    fn on_append(&mut self, host: &mut Host, from: Sender, prev: Position, entries: Vec<Entry>) {
        if !self.ledger.takes_entries() {
            return self.owe_ack();
        }
        if !self.ledger.log().contains(prev) {
            self.owe_ack();
            let gap = Body::Gap { prev: prev.index, hint: self.hint(prev), sent: from.sent };
            return self.send(host, from.node, gap);
        }
        let end = LogIndex(prev.index.0 + entries.len() as u64);
        if end <= self.ledger.durable() {
            self.owe_ack(); // The leader would not ask if it had our last one.
        }
        self.ledger.merge(&mut host.storage, prev.index, entries);
        if let Role::Following(following) = &mut self.role {
            following.verified = following.verified.max(end);
        }
    }

    /// Where the logs may agree, given that they do not at `prev`.
    fn hint(&self, prev: Position) -> LogIndex {
        let log = self.ledger.log();
        match log.position(prev.index) {
            Some(ours) => log.index_before(ours.term).max(self.ledger.commit()),
            None => log.last_index(),
        }
    }

    pub fn owe_ack(&mut self) {
        if let Role::Following(following) = &mut self.role {
            following.reported = None;
        }
    }

    /// Tells the gateways that wait for it what an ack would tell the leader, if that would count.
    pub fn flush_reports(&mut self, cx: &mut Context) {
        let Role::Following(following) = &mut self.role else { return };
        if self.ledger.takes_entries() && (self.confirmed || Bug::UnconfirmedReport.is_planted()) {
            let index = match Bug::ReportBeforeSync.is_planted() {
                true => following.verified,
                false => following.verified.min(self.ledger.durable()),
            };
            let (shard, term) = (self.ledger.shard, self.ledger.term());
            following.owed.send(cx, EntryId { shard, term, index });
        }
    }

    /// Sends one ack for the whole batch, if it has anything to say.
    pub fn flush_ack(&mut self, host: &mut Host) {
        let Role::Following(following) = &mut self.role else { return };
        let synced = following.verified.min(self.ledger.durable());
        let has = match self.ledger.cursor().cloned().map(Box::new) {
            Some(cursor) if self.ledger.takes_entries() => Has::LogAndPart(synced, cursor),
            Some(cursor) => Has::Part(cursor),
            None if self.ledger.is_whole() => Has::Log(synced),
            None => Has::Nothing,
        };
        let report = (has, following.missed.filter(|_| !host.storage.is_behind()));
        if following.reported.as_ref() != Some(&report) {
            let (has, missed) = following.reported.insert(report).clone();
            let (leader, grant) = (following.leader, following.grant);
            let limping = host.peers.say_it_limps();
            let ack = Ack {
                grant,
                limping,
                confirmed: self.confirmed,
                draining: host.draining,
                has,
                missed,
            };
            self.send(host, leader, Body::Ack(ack));
        }
    }
}
