//! Leading for one term: what is committed, how long the lease runs, and when to give up.

mod renewal;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use self::renewal::Renewals;
pub use self::renewal::{RENEWAL_GAP, needs_renewal};
use super::ShardEvent;
use super::election::Mandate;
use super::fanout::Flight;
use super::handover::Handover;
use super::host::Host;
use super::ledger::{Ledger, Record};
use super::log::{Entry, Payload};
use super::membership::{Membership, QUORUM};
use super::message::{Ack, Body, Sender};
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::rest::Rest;
use super::shortcut::Shortcuts;
use super::siting::Siting;
use super::timing::PromiseLength;
use super::timing::SILENCE;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{Incarnation, LogIndex, NodeId, SiteId};
use crate::time::Instant;

#[derive(Default)]
pub struct Leadership {
    /// The term's first entry. Earlier ones commit only along with it.
    pub first: LogIndex,
    /// Until `first` commits, in a recovery: who must sync it.
    pub pledges: Option<BTreeMap<NodeId, Incarnation>>,
    pub followers: Vec<Progress>,
    /// No other leader can be elected before this moment.
    pub lease_until: Instant,
    pub renewals: Renewals,
    /// The leader steps down at this moment, unless it hears from a quorum.
    deadline: Instant,
    /// Whether the owner has been told that it leads.
    pub is_serving: bool,
    /// The size of what the owner has written since the last flush, if it has.
    pub open_bytes: Option<u64>,
    /// One for each uncommitted entry of this term, oldest first.
    pub uncommitted: VecDeque<Flight>,
    pub shortcuts: Shortcuts,
    /// When to stop relying on the fastest followers alone.
    pub hedge_at: Option<Instant>,
    pub handover: Option<Handover>,
    pub siting: Siting,
    /// Writers wait for a follower that is catching up, until this moment at the latest.
    pub slowed_until: Option<Instant>,
    /// They wait once the open entry is larger than this, so that those who have waited do not
    /// all rush into one entry.
    pub headroom_bytes: u64,
    /// The owner needs the log after this entry, and so would the next leader's.
    pub kept_after: Option<LogIndex>,
    /// The only sites in which members may be added.
    pub confined_to: Option<Vec<SiteId>>,
    /// Until this entry commits, a new member's copy would hold rows that `confined_to` ignores.
    pub confined_by: LogIndex,
    /// Something has happened that should not wait for the next heartbeat to be acted on.
    pub needs_review: bool,
    /// All members should hear at once that a membership has committed, or that the shard serves.
    pub needs_roll_call: bool,
    pub rest: Rest,
}

impl Leadership {
    pub fn follower(&self, node: NodeId) -> Option<&Progress> {
        self.followers.iter().find(|follower| follower.node == node)
    }

    pub fn follower_mut(&mut self, node: NodeId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|follower| follower.node == node)
    }

    pub fn holds_lease(&self, now: Instant) -> bool {
        self.is_serving && (now < self.lease_until || Bug::UncheckedLease.is_planted())
    }

    /// Leaves out the deadline and retries, which the next heartbeat is soon enough for, unless
    /// entries are waiting.
    pub fn next_timer(&self, ledger: &Ledger) -> Instant {
        if self.open_bytes.is_some() || self.needs_review || self.needs_roll_call {
            return Instant::default();
        }
        let is_waiting = ledger.commit() < ledger.log().last_index();
        let followers = self.followers.iter().filter_map(|follower| match &follower.transfer {
            Some(transfer) => transfer.wake_at(),
            None => follower.retry_at().filter(|_| is_waiting),
        });
        let handover = self.handover.as_ref().map(|handover| handover.deadline);
        let timers = [self.hedge_at, self.renewals.due_at, handover, self.slowed_until]
            .into_iter()
            .flatten();
        followers.chain(timers).fold(self.deadline, Instant::min)
    }
}

impl Replica {
    pub fn take_lead(&mut self, cx: &mut Context, host: &mut Host, mandate: Mandate) {
        let mut membership = Membership::clone(self.ledger.log().membership());
        let pledges = match mandate {
            Mandate::Quorum => None,
            Mandate::Recovery(pledges) => Some(pledges),
        };
        membership.incarnations.extend(pledges.iter().flatten());
        let (shard, term, is_recovery) = (self.ledger.shard, self.ledger.term(), pledges.is_some());
        tracing::debug!(%shard, %term, is_recovery, "elected");
        cx.counters.elections += 1;

        self.attempts = 0;
        self.role = Role::Leading(Box::new(Leadership {
            first: self.ledger.log().last_index().next(),
            pledges,
            renewals: Renewals::after(cx.now.instant, self.promise.last_length),
            deadline: cx.now.instant + SILENCE,
            ..Leadership::default()
        }));
        self.append_members(cx, host, membership);
    }

    pub fn append(&mut self, cx: &Context, host: &mut Host, payload: Payload) {
        let Role::Leading(leadership) = &mut self.role else { return };
        assert!(leadership.open_bytes.is_none(), "the open entry has the next index");
        let (after, commit) = (self.ledger.log().last_index(), self.ledger.commit());
        let entries = vec![Entry { term: self.ledger.term(), payload }];
        let wanted = leadership.launch(cx, &host.peers, self.ledger.log());
        self.ledger.record_by(
            &mut host.storage,
            Record::Entries { after, entries, commit },
            wanted,
        );
    }

    pub fn append_members(&mut self, cx: &Context, host: &mut Host, membership: Membership) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let pledged = leadership.pledges.iter().flat_map(|pledges| pledges.keys().copied());
        let nodes: Vec<_> = membership.nodes().chain(pledged).filter(|&it| it != cx.me).collect();
        leadership.followers.retain(|follower| nodes.contains(&follower.node));
        for node in nodes {
            if leadership.follower(node).is_none() {
                let sent = self.ledger.log().last_index();
                leadership.followers.push(Progress::new(node, sent, cx.now.instant));
            }
        }
        self.append(cx, host, Payload::Members(Arc::new(membership)));
        self.renew_lease(cx, host);
    }

    pub fn on_ack(&mut self, cx: &mut Context, host: &mut Host, from: Sender, ack: Ack) {
        let now = cx.now.instant;
        let Role::Leading(leadership) = &mut self.role else { return };
        let pledge = leadership.pledges.as_ref().and_then(|pledges| pledges.get(&from.node));
        if pledge.is_some_and(|&pledged| pledged != from.incarnation) {
            return self.step_down(cx, host, None, "a member restarted during recovery");
        }
        let Some(follower) = leadership.follower_mut(from.node) else { return };
        if follower.is_stale(from, &ack) {
            return;
        }
        if follower.incarnation().is_some_and(|known| known != from.incarnation) {
            *follower = Progress::new(from.node, self.ledger.log().last_index(), now);
        }
        let is_news = follower.latest.is_none() || follower.confirmed != ack.confirmed;
        if let Some(cursor) = ack.has.cursor()
            && self.ledger.log().contains(cursor.applied)
        {
            // An earlier leader committed it, and the rows that go on from it must be no older.
            self.ledger.commit_through(&mut host.storage, cursor.applied.index);
        }
        follower.follow_intake(cx, &self.ledger, &host.storage, &ack);
        if let Some(latency) = follower.on_ack(now, from, &ack) {
            host.peers.observe_latency(cx, from.node, latency);
        }
        if ack.grant.lease_until(cx.clock.paused_at()) >= follower.lease_until(cx) {
            follower.grant = Some(ack.grant);
        }
        leadership.needs_review |= is_news;
        self.advance_commit(cx, host);
    }

    pub fn advance_commit(&mut self, cx: &Context, host: &mut Host) {
        let Some(leadership) = self.leadership() else { return };
        let index = self.synced_by_enough(cx, leadership);
        if index >= leadership.first && index > self.ledger.commit() {
            let has_members = self.commit_through(cx, host, index);
            let Role::Leading(leadership) = &mut self.role else { return };
            let still_uncommitted = (self.ledger.log().last_index().0 - index.0) as usize;
            leadership.uncommitted.drain(..leadership.uncommitted.len() - still_uncommitted);
            if leadership.pledges.take().is_some() {
                leadership.deadline = cx.now.instant + SILENCE;
            }
            leadership.needs_review |= has_members;
            leadership.needs_roll_call |= has_members;
        }
        if let Role::Leading(leadership) = &mut self.role
            && self.ledger.backed() < self.ledger.commit()
        {
            let backed = leadership.backed_index(cx.me, self.confirmed, &self.ledger);
            self.ledger.advance_backed(backed);
            leadership.needs_review |= self.ledger.log().membership().is_joint();
        }
        self.renew_lease(cx, host);
    }

    /// The last entry that enough members have synced for it to be committed.
    fn synced_by_enough(&self, cx: &Context, leadership: &Leadership) -> LogIndex {
        let state = |node| match leadership.follower(node) {
            Some(follower) => (follower.matched, follower.confirmed),
            None if node == cx.me => (self.ledger.durable(), self.confirmed),
            None => (LogIndex::default(), false),
        };
        if let Some(pledges) = &leadership.pledges {
            let is_synced = pledges.keys().all(|&node| state(node).0 >= leadership.first);
            let is_done = is_synced || Bug::OneRoundRecovery.is_planted();
            return if is_done { leadership.first } else { LogIndex::default() };
        }
        let quorum = if Bug::QuorumOfTwo.is_planted() { 2 } else { QUORUM };
        self.ledger.log().membership().reached_by(quorum, |node| match state(node) {
            (matched, true) => matched,
            (_, false) => LogIndex::default(),
        })
    }

    /// Also starts to serve, once the lease is held and the rows are current.
    fn renew_lease(&mut self, cx: &Context, host: &mut Host) {
        let now = cx.now.instant;
        let Role::Leading(leadership) = &mut self.role else { return };
        let membership = self.ledger.log().membership();
        let reached = |of_follower: &dyn Fn(&Progress) -> Option<Instant>, own| {
            membership.reached_by(QUORUM, |node| match leadership.follower(node) {
                Some(follower) => of_follower(follower).filter(|_| follower.confirmed),
                None => (node == cx.me && self.confirmed).then_some(own),
            })
        };
        let granted = reached(&|it| it.promised, now);
        let leased = reached(&|it| Some(it.lease_until(cx)), now + PromiseLength::LONGEST.lease());
        leadership.lease_until = leased.unwrap_or_default();

        // A recovery has no lease, and may have to wait for a copy. It lasts while all answer.
        let supported = match &leadership.pledges {
            None => granted,
            Some(pledges) => {
                let pledged =
                    leadership.followers.iter().filter(|it| pledges.contains_key(&it.node));
                pledged.map(|follower| follower.heard).min()
            }
        };
        if let Some(at) = supported {
            leadership.deadline = leadership.deadline.max(at + SILENCE);
        }

        let is_current = self.ledger.commit() >= leadership.first;
        if !leadership.is_serving && is_current && now < leadership.lease_until {
            (leadership.is_serving, leadership.needs_roll_call) = (true, true);
            let (shard, term) = (self.ledger.shard, self.ledger.term());
            tracing::debug!(%shard, %term, "serving");
            host.events.push_back(ShardEvent::Leading { shard, term });
        }
    }

    /// Until a quorum answers a new heartbeat.
    pub fn forfeit_lease(&mut self) {
        if let Role::Leading(leadership) = &mut self.role {
            leadership.lease_until = Instant::default();
        }
    }

    pub fn check_quorum(&mut self, cx: &Context, host: &mut Host) {
        if self.leadership().is_some_and(|leadership| cx.now.instant >= leadership.deadline) {
            self.step_down(cx, host, None, "too few members answer");
        }
    }

    /// Gives up the lead and the lease for the rest of the term, and frees the followers from their
    /// promises.
    pub fn step_down(&mut self, cx: &Context, host: &mut Host, heir: Option<NodeId>, why: &str) {
        let Role::Leading(leadership) = &self.role else { return };
        let (shard, term) = (self.ledger.shard, self.ledger.term());
        tracing::info!(%shard, %term, why, "stepping down");
        for follower in &leadership.followers {
            self.send(host, follower.node, Body::Release { term, successor: heir });
        }
        if leadership.is_serving {
            host.storage.discard_staged(shard);
            let unseen =
                host.events.iter().position(|&it| it == ShardEvent::Leading { shard, term });
            match unseen {
                Some(position) => drop(host.events.remove(position)),
                None => {
                    let committed = self.ledger.commit();
                    host.events.push_back(ShardEvent::SteppedDown { shard, committed });
                }
            }
        }
        self.await_heir(cx, term, heir, None);
    }
}
