//! Leading a shard for one term: what is committed, and when to give up.
//!
//! A [`Leadership`] puts the parts of [replication](super::replication) and of
//! [membership](super::membership) in order. The owner of the shard's objects sees it as a [`Leader`].

mod downtime;
mod handle;
mod handover;
mod rest;
mod siting;

use std::sync::Arc;
use std::time::Duration;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, ShardId};
use roost_types::time::Instant;
use roost_types::wire::raft::{
    AppendReject, AppendReply, Incarnations, LogEntry, MAX_ENTRY_BYTES, Membership, Payload,
    PromiseLength, QUORUM, Rpc, SenderInfo,
};

pub use self::downtime::{Downtime, DowntimeWatch};
pub use self::handle::{Leader, ReadBarrier};
use self::handover::Handover;
pub use self::handover::HandoverBackoff;
use self::siting::Siting;
use crate::election::Mandate;
use crate::host::{Host, ReplicaOutput, ShardEvent};
use crate::log::{PersistentState, StateChange};
use crate::member::Member;
use crate::membership::{Confinement, Repair};
use crate::replication::{
    AppendSender, DueTimers, Fanout, FollowerProgress, Followers, Forecast, Lease, ReadShortcuts,
    RollCalls, Shortcuts, WriteThrottle,
};
use crate::roster;
use crate::timing::LONGEST_LAG;

/// The leader must give up the lead.
#[derive(Clone, Copy)]
pub struct StepDown {
    pub successor: Option<NodeId>,
    why: &'static str,
}

impl StepDown {
    pub fn because(why: &'static str) -> Self {
        Self { successor: None, why }
    }
}

/// Why a shard serves nobody, though its leader can commit. Only the owner of its objects ends that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withheld {
    /// It may have lost committed entries, and asks the other shards what they remember.
    ForAudit,
    /// It has forgotten what this shard remembers.
    GoneBack { witness: ShardId },
}

#[derive(Default)]
pub struct Leadership {
    /// The term's first entry. Earlier ones commit only along with it.
    first: LogIndex,
    /// Until `first` commits, in a recovery: who must sync it.
    recovery: Option<Incarnations>,
    followers: Followers,
    fanout: Fanout,
    shortcuts: Shortcuts,
    lease: Lease,
    withheld: Option<Withheld>,
    /// The replica's, for as long as it leads.
    pub downtime: DowntimeWatch,
    /// Those that kept its audit waiting, when it last asked.
    awaited_shards: Vec<ShardId>,
    /// A follower has said so.
    has_lost_nothing: bool,
    /// The owner still reads what earlier leaders left, and can start no work.
    is_taking_over: bool,
    roll_calls: RollCalls,
    read_shortcuts: ReadShortcuts,
    throttle: WriteThrottle,
    confinement: Confinement,
    handover: Option<Handover>,
    siting: Siting,
    /// The size of what the owner has written since the last flush, if it has.
    open_bytes: Option<u64>,
    /// The owner needs the log after this entry, and so would the next leader's.
    kept_after: Option<LogIndex>,
    /// Likewise for a continuous backup.
    kept_for_backup: Option<LogIndex>,
    /// Something has happened that should not wait for the next heartbeat to be acted on.
    needs_review: bool,
    /// All members should hear at once that a membership has committed, or that the shard serves.
    needs_broadcast: bool,
    /// Flushes skip this leader until then, unless it is [woken](Self::wake).
    idle_until: Option<Instant>,
}

impl Leadership {
    /// Appends the term's first entry. `promise` is what the last leader asked for.
    pub fn begin(
        cx: &mut Context,
        host: &mut Host<'_>,
        member: &mut Member,
        mandate: Mandate,
        promise: PromiseLength,
    ) -> Self {
        let recovery = match mandate {
            Mandate::Quorum => None,
            Mandate::Recovery(voters) => Some(voters),
        };
        let state = &member.state;
        let mut membership = Membership::clone(state.log().membership());
        membership.incarnations.extend(recovery.iter().flatten());
        let (shard, term, is_recovery) = (state.shard, state.term(), recovery.is_some());
        tracing::debug!(%shard, %term, is_recovery, "elected");
        cx.counters.elections += 1;

        let (first, lease) = (state.log().last_index().next(), Lease::new(cx.now.instant, promise));
        let is_new =
            state.log().last_index() == LogIndex::default() || cx.map.awaits_enlistment(shard);
        let mut leadership = Self { first, recovery, lease, ..Self::default() };
        leadership.kept_for_backup = host.storage.log_kept_after(shard);
        leadership.append_members(cx, host, member, membership);
        leadership.withheld =
            (!is_new && member.may_have_gone_back(cx)).then_some(Withheld::ForAudit);
        leadership
    }

    /// A recovery needs its slowest voter, whose silence counts only after this.
    pub fn expect_first_answers_within(&mut self, span: Duration) {
        if self.recovery.is_some() {
            self.lease.extend_support(span);
        }
    }

    /// Frees the followers from their promises, and tells the owner if it knew that it led.
    pub fn end(&self, host: &mut Host<'_>, member: &Member, StepDown { successor, why }: StepDown) {
        let (shard, term) = (member.state.shard, member.state.term());
        tracing::info!(%shard, %term, why, "stepping down");
        for follower in self.followers.iter() {
            member.send(host, follower.node, Rpc::Release { term, successor });
        }
        if self.lease.is_serving() {
            host.storage.discard_staged(shard);
            let event = ShardEvent::SteppedDown { shard, term, committed: member.state.commit() };
            host.outbox.push(ReplicaOutput::Event(event));
        }
    }

    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        member: &mut Member,
        from: SenderInfo,
        reply: AppendReply,
    ) -> Result<(), StepDown> {
        let voted = self.recovery.as_ref().and_then(|voters| voters.get(&from.node));
        if voted.is_some_and(|&incarnation| incarnation != from.incarnation) {
            return Err(StepDown::because("a member restarted during recovery"));
        }
        if let Some(is_news) = self.followers.on_reply(cx, host, &mut member.state, from, &reply) {
            self.needs_review |= is_news;
            self.advance_commit(cx, host, member);
        }
        Ok(())
    }

    pub fn on_short_of_room(&mut self, node: NodeId) {
        self.followers.on_short_of_room(node);
    }

    pub fn on_out_of_room(&mut self, node: NodeId) {
        self.followers.on_out_of_room(node);
    }

    pub fn on_reject(
        &mut self,
        cx: &mut Context,
        host: &Host<'_>,
        member: &Member,
        from: SenderInfo,
        reject: AppendReject,
    ) {
        self.followers.on_reject(cx, host.storage, &member.state, from.node, reject);
    }

    pub fn advance_commit(&mut self, cx: &Context, host: &mut Host<'_>, member: &mut Member) {
        let index = self.synced_by_enough(cx, member);
        if index >= self.first && index > member.state.commit() {
            let has_members = member.commit_through(cx, host, index);
            self.fanout.on_commit(&member.state);
            if self.recovery.take().is_some() {
                self.lease.on_support(cx.now.instant);
            }
            self.needs_review |= has_members;
            self.needs_broadcast |= has_members;
        }
        self.renew_lease(cx, host, member);
    }

    /// The last entry that enough members have synced for it to be committed.
    fn synced_by_enough(&self, cx: &Context, member: &Member) -> LogIndex {
        let synced = |node| match self.followers.get(node) {
            Some(follower) => (follower.matched, follower.confirmed),
            None if node == cx.me => (member.state.durable(), member.is_confirmed()),
            None => (LogIndex::default(), false),
        };
        if let Some(voters) = &self.recovery {
            let is_synced = voters.keys().all(|&node| synced(node).0 >= self.first);
            let is_done = is_synced || Bug::OneRoundRecovery.is_planted();
            return if is_done { self.first } else { LogIndex::default() };
        }
        let quorum = if Bug::QuorumOfTwo.is_planted() { 2 } else { QUORUM };
        member.state.log().membership().reached_by(quorum, |node| match synced(node) {
            (matched, true) => matched,
            (_, false) => LogIndex::default(),
        })
    }

    /// Also starts to serve, once the lease is held, the rows are current and the time is known.
    fn renew_lease(&mut self, cx: &Context, host: &mut Host<'_>, member: &Member) {
        if let Some(sent_at) = self.lease.renew(cx, member, &self.followers, self.recovery.as_ref())
        {
            self.roll_calls.on_quorum(sent_at);
        }
        let is_ready = || {
            member.state.commit() >= self.first
                && cx.clock.is_confirmed()
                && member.fit_leaders(cx).is_none_or(|fit| fit.contains(&cx.me))
        };
        if !self.lease.is_serving() && is_ready() && self.lease.start_serving(cx.now.instant) {
            self.needs_broadcast = true;
            let (shard, term) = (member.state.shard, member.state.term());
            tracing::debug!(%shard, %term, "serving");
            host.outbox.push(ReplicaOutput::Event(ShardEvent::Leading { shard, term }));
        }
    }

    fn append(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        state: &mut PersistentState,
        payload: Payload,
    ) {
        assert!(self.open_bytes.is_none(), "the open entry has the next index");
        let forecast = Forecast { cx, peers: host.peers, followers: &self.followers, state };
        let steered = self.shortcuts.on_append(&forecast);
        let wanted = self.fanout.on_append(cx, host.peers, &self.followers, state.log(), steered);
        let (after, commit) = (state.log().last_index(), state.commit());
        let entries = vec![LogEntry { term: state.term(), payload }];
        state.record_by(host.storage, StateChange::Entries { after, entries, commit }, wanted);
    }

    fn append_members(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        member: &mut Member,
        next: Membership,
    ) {
        let recovering = self.recovery.iter().flat_map(|voters| voters.keys().copied());
        let nodes: Vec<_> = next.nodes().chain(recovering).filter(|&it| it != cx.me).collect();
        self.followers.set_nodes(cx.now.instant, member.state.log(), &nodes);
        self.append(cx, host, &mut member.state, Payload::Members(Arc::new(next)));
        self.renew_lease(cx, host, member);
    }

    pub fn tick(&mut self, cx: &mut Context, member: &Member) -> Result<(), StepDown> {
        self.throttle.review(cx, &self.followers, member.state.log());
        let is_supported = self.lease.is_supported(cx.now.instant);
        if is_supported { Ok(()) } else { Err(StepDown::because("too few members answer")) }
    }

    fn note_if_serving(&mut self, cx: &Context) {
        if self.lease.is_held(cx.now.instant) && self.withheld.is_none() {
            self.downtime.on_serving(cx.now);
        }
    }

    /// Ends the batch: seals the open entry, reviews the members and the lead, and sends.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        member: &mut Member,
        backoff: &mut HandoverBackoff,
        mut due: DueTimers,
    ) -> Result<(), StepDown> {
        self.note_if_serving(cx);
        if self.idle_until.is_some() {
            return Ok(());
        }
        let needs_review = std::mem::take(&mut self.needs_review) || due.heartbeat;
        due.broadcast |= std::mem::take(&mut self.needs_broadcast);
        if self.lease.is_serving() {
            self.followers.spare_full_disks(cx.now.instant, member.state.log());
        }
        if self.open_bytes.take().is_some() {
            let payload =
                Payload::Writes(host.storage.seal(member.state.shard).unwrap_or_default());
            if payload.bytes() > MAX_ENTRY_BYTES {
                let (shard, bytes) = (member.state.shard, payload.bytes());
                tracing::error!(%shard, bytes, "an entry is too large to send, and is dropped");
                return Err(StepDown::because("its writes could never commit"));
            }
            cx.counters.entries += 1;
            self.lease.on_request(cx.now.instant);
            self.followers.on_written(cx, member.state.log(), payload.bytes() as usize);
            self.append(cx, host, &mut member.state, payload);
        }
        if needs_review {
            self.review_members(cx, host, member);
            self.followers.review_eligibility(cx, member.state.log());
            if self.may_reconfigure(&member.state) || self.must_make_way(cx, member) {
                self.handover = Handover::begin(
                    cx,
                    host,
                    member,
                    &self.followers,
                    &mut self.siting,
                    backoff,
                    self.kept_for_backup,
                );
            }
        }
        self.replicate(cx, host, member, due);
        if due.heartbeat {
            self.inform_drained(cx.now.instant, host, member);
        }
        if let Some(successor) =
            self.handover.and_then(|it| it.ready(&member.state, &self.followers))
        {
            return Err(StepDown { successor: Some(successor), why: "handing over" });
        }
        self.handover.take_if(|handover| cx.now.instant >= handover.deadline);
        self.idle_until = self.is_steady().then(|| self.next_timer(&member.state));
        Ok(())
    }

    /// A drained node must judge whether it can be spared, and only a leader knows who is caught up.
    fn inform_drained(&self, now: Instant, host: &mut Host<'_>, member: &Member) {
        let log = member.state.log();
        for drained in self.followers.iter().filter(|it| it.draining && !it.is_silent(now)) {
            let nodes = log.membership().nodes();
            let current = nodes.filter(|&node| self.followers.has_current_copy(node, now, log));
            member.send(host, drained.node, Rpc::CurrentCopies(current.collect()));
        }
    }

    /// Changes of the members and of the leader go one at a time.
    fn may_reconfigure(&self, state: &PersistentState) -> bool {
        self.lease.is_serving() && state.is_settled() && self.handover.is_none()
    }

    /// It was elected for its log, but its time keeps it from serving, and another's would not.
    fn must_make_way(&self, cx: &Context, member: &Member) -> bool {
        let is_free = self.recovery.is_none() && self.handover.is_none();
        let is_unfit =
            || member.fit_leaders(cx).is_some_and(|fit| !fit.is_empty() && !fit.contains(&cx.me));
        // A leaving node has no time once it is only in the shards of nodes that are still joining.
        let has_given_up_time = || {
            !cx.clock.keeps_time() && !cx.clock.seeks_time() && !roster::is_active(&cx.map, cx.me)
        };
        is_free && member.state.commit() >= self.first && (is_unfit() || has_given_up_time())
    }

    fn review_members(&mut self, cx: &Context, host: &mut Host<'_>, member: &mut Member) {
        let may_replace = self.may_reconfigure(&member.state);
        let Self { followers, confinement, .. } = self;
        let repair = Repair::review(cx, host, &member.state, followers, confinement);
        let next = self.recovery.is_none().then(|| repair.next_membership(host, may_replace));
        if let Some(membership) = next.flatten() {
            self.append_members(cx, host, member, membership);
        }
    }

    fn replicate(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        member: &mut Member,
        due: DueTimers,
    ) {
        // Until it serves, the owner has had no chance to say what it needs.
        let base = member.state.log().base_index();
        let wanted = self.kept_after.into_iter().chain(self.kept_for_backup).min();
        let kept = if self.lease.is_serving() { wanted } else { Some(base) };
        let (floor, needed) = self.followers.trim_log(cx, &mut member.state, kept);

        let (state, followers) = (&member.state, &self.followers);
        let eager =
            self.fanout.recipients(cx, host.peers, followers, state, self.handover.is_some());
        let heartbeats = self.lease.plan_heartbeats(cx, host, followers, state.log(), due);
        let unanswered = self.roll_calls.first_unanswered();
        self.read_shortcuts.announce((cx, host, member), followers, (unanswered, due.any()));
        self.shortcuts.announce(cx, host, state, followers, due.any());
        let racers = &self.fanout.racers(cx, host.peers, followers, state.log());
        let mut roll_call = self.roll_calls.plan(cx, host.peers, followers, state.log(), racers);
        if let Some(asking) = &mut roll_call {
            self.read_shortcuts.ask((cx, host, member), followers, racers, asking);
        }
        let sender = AppendSender {
            member,
            now: cx.now.instant,
            due,
            eager,
            racers,
            heartbeats,
            roll_call,
            floor,
            needed,
            serves: self.can_commit(cx.now.instant, state),
        };
        sender.replicate(cx, host, &mut self.followers);
        self.shortcuts.ask(cx, host, member, &self.followers, (eager, racers));
    }

    /// Something has happened that the next flush must see.
    pub fn wake(&mut self) {
        self.idle_until = None;
    }

    /// Decides whether the coming flush skips it. With `is_due`, one of the node's timers is.
    pub fn plan_flush(&mut self, now: Instant, is_due: bool) {
        self.idle_until =
            self.idle_until.filter(|&until| !is_due && now < until && self.is_steady());
    }

    pub fn wake_at(&self, state: &PersistentState) -> Instant {
        self.idle_until.filter(|_| self.is_steady()).unwrap_or_else(|| self.next_timer(state))
    }

    /// Whether it only replicates, so that nothing but its own inputs and timers can give it work.
    fn is_steady(&self) -> bool {
        let is_changing = self.needs_review || self.needs_broadcast || self.handover.is_some();
        let is_copying = self.followers.iter().any(FollowerProgress::is_being_copied);
        self.lease.is_serving() && !is_changing && !is_copying && self.throttle.wake_at().is_none()
    }

    fn next_timer(&self, state: &PersistentState) -> Instant {
        if self.open_bytes.is_some() || self.needs_review || self.needs_broadcast {
            return Instant::default();
        }
        let handover = self.handover.map(|handover| handover.deadline);
        let timers = [
            self.followers.wake_at(state),
            self.fanout.wake_at(),
            self.roll_calls.wake_at(),
            self.throttle.wake_at(),
            handover,
        ];
        timers.into_iter().flatten().fold(self.lease.wake_at(), Instant::min)
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn withheld(&self) -> Option<Withheld> {
        self.withheld
    }

    pub fn on_nothing_lost(&mut self) {
        self.has_lost_nothing = true;
    }

    pub fn awaited_shards(&self) -> &[ShardId] {
        if self.withheld == Some(Withheld::ForAudit) { &self.awaited_shards } else { &[] }
    }

    /// Until a quorum answers a new heartbeat.
    pub fn forfeit_lease(&mut self) {
        self.lease.forfeit();
    }

    pub fn followers(&self) -> &Followers {
        &self.followers
    }

    /// Whether its own sync may be all that a commit lacks. Otherwise the next ack is soon enough to
    /// take note of that sync.
    pub fn awaits_own_sync(&self, state: &PersistentState) -> bool {
        self.followers.iter().any(|it| it.matched > state.durable())
    }

    /// Whether an ack can give it work though it is not the second of its kind.
    pub fn needs_every_ack(&self, now: Instant, member: &Member) -> bool {
        let (state, log) = (&member.state, member.state.log());
        let is_plain = state.is_settled() && !log.membership().is_joint() && member.is_confirmed();
        !(is_plain && self.is_steady())
            || self.awaits_own_sync(state)
            || self.followers.iter().any(|it| it.is_held_back(now, log))
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Whether a write that was made now would soon commit. The lease does not show that: a member
    /// that is behind still answers heartbeats, though no write can count on it.
    pub fn can_commit(&self, now: Instant, state: &PersistentState) -> bool {
        let is_current = |node| self.followers.has_current_copy(node, now, state.log());
        self.lease.is_held(now)
            && self.withheld.is_none()
            && state.log().membership().has_quorum(is_current)
            && self.fanout.oldest_sent_at().is_none_or(|at| now - at < LONGEST_LAG)
    }

    /// The latest moment at which no gateway can have known of a commit that this leader does not.
    pub fn ahead_of_gateways_at(&self, now: Instant, commit: LogIndex) -> Instant {
        self.fanout.oldest_sent_at().filter(|_| self.shortcuts.any_after(commit)).unwrap_or(now)
    }

    pub fn validate(&self, me: NodeId, state: &PersistentState) {
        assert_eq!(state.log().last().term, state.term(), "a leader's log ends in its own term");
        assert!(state.is_whole(), "it leads without all the rows");
        let has_committed = state.commit() >= self.first;
        assert!(has_committed || !self.lease.is_serving(), "it serves rows that may be stale");
        assert!(!has_committed || self.recovery.is_none(), "a recovery ends with its entry");
        assert!(self.lease.is_serving() || self.open_bytes.is_none(), "only the owner writes");
        self.followers.validate(me, state.log());
        self.fanout.validate(state, self.first);
        self.shortcuts.validate(state.log());
    }
}
