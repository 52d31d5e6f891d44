//! A shard as the owner of its objects sees it.

use std::ops::Bound;

use roost_storage::{OpenRows, Patch, ReadTask, Room, ShardView, Space, SpaceView, Storage};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, ShardId, SiteId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{Condition, LogEntry, QUORUM};

use super::{Downtime, Leadership, Withheld};
use crate::host::{Host, Peers};
use crate::member::{Member, Service};
use crate::membership::Confinement;
use crate::replication::{FollowerProgress, Forecast, ReplyOffer, RollCall, gateway_condition};
use crate::roster;

/// The most that may be written and not yet committed, give or take a turn.
const UNCOMMITTED_BYTES: u64 = 2 << 20;

/// Once a leader has [passed](crate::Shards::has_passed) it, its committed rows have every write
/// that had been answered before. A gateway may answer one that the leader has yet to commit.
#[derive(Clone, Copy)]
pub struct ReadBarrier {
    term: Term,
    index: LogIndex,
    call: RollCall,
}

impl ReadBarrier {
    /// `None` if the term has ended.
    pub(crate) fn is_passed(self, leadership: &Leadership, member: &Member) -> Option<bool> {
        let is_answered = self.call < leadership.roll_calls.first_unanswered();
        (member.state.term() == self.term)
            .then(|| is_answered && member.state.commit() >= self.index)
    }
}

/// Exists only while the leader serves.
pub struct Leader<'a> {
    leadership: &'a mut Leadership,
    member: &'a Member,
    storage: &'a mut Storage,
    peers: &'a Peers,
    next_roll_call: RollCall,
}

impl<'a> Leader<'a> {
    pub(crate) fn of(
        leadership: &'a mut Leadership,
        member: &'a Member,
        host: Host<'a>,
    ) -> Option<Self> {
        let Host { storage, peers, view, .. } = host;
        let next_roll_call = RollCall(view.flushed_at);
        leadership.lease.is_serving().then_some(Self {
            leadership,
            member,
            storage,
            peers,
            next_roll_call,
        })
    }

    pub fn term(&self) -> Term {
        self.member.state.term()
    }

    pub fn withheld(&self) -> Option<Withheld> {
        self.leadership.withheld
    }

    /// The last time for which the shard served nobody, unless another leader has ended that.
    pub fn downtime(&mut self, cx: &Context) -> Option<Downtime> {
        self.leadership.note_if_serving(cx);
        self.leadership.downtime.latest(cx.now)
    }

    /// Whether another member knows that the shard needs no audit.
    pub fn has_lost_nothing(&self) -> bool {
        self.leadership.has_lost_nothing
    }

    /// Under the last membership in its log.
    pub fn service(&self) -> Service {
        self.member.service()
    }

    /// Whether a [service](Self::service) that it gave earlier in this term is surely the one now.
    pub fn serves_as(&self, service: &Service) -> bool {
        service.is_under(self.member.state.log().membership())
    }

    /// For a service that the shard's own rows tell of.
    pub fn has_lost_nothing_since(&self, cx: &Context, service: &Service) -> bool {
        self.member.has_lost_nothing_since(cx, service)
    }

    pub fn note_awaited_shards(&mut self, shards: Vec<ShardId>) {
        self.leadership.awaited_shards = shards;
    }

    pub fn withhold(&mut self, why: Option<Withheld>) {
        if std::mem::replace(&mut self.leadership.withheld, why) == why {
            return;
        }
        self.leadership.wake();
        self.leadership.needs_broadcast = true;
        if let Some(Withheld::GoneBack { witness }) = why {
            let shard = self.member.state.shard;
            tracing::error!(%shard, %witness, "the shard has lost writes that another remembers, and stops");
        }
    }

    /// With uncommitted writes.
    pub fn space(&self, space: &Space) -> SpaceView {
        self.storage.latest(self.member.state.shard, space)
    }

    /// The task begins when the node next flushes.
    pub fn read_aside(&self, task: ReadTask) {
        self.storage.read_aside(task);
    }

    pub fn discard(&self, garbage: impl Send + 'static) {
        self.storage.discard(garbage);
    }

    /// The first space at or after `from` that has, or lately had, committed rows.
    pub fn next_committed_space(&self, from: Bound<&Space>) -> Option<Space> {
        self.storage.shard_view(self.member.state.shard).next_known_space(from)
    }

    /// Adds to the open entry and returns its index. Visible in [`Self::space`] at once.
    pub fn write(&mut self, space: &Space, patch: Patch) -> LogIndex {
        self.write_with(space, |rows| rows.patch(&patch))
    }

    /// As [`Self::write`], with no patch to build.
    pub fn write_with(&mut self, space: &Space, write: impl FnOnce(&mut OpenRows<'_>)) -> LogIndex {
        self.leadership.wake();
        let index = self.member.state.log().last_index().next();
        let bytes = self.storage.stage_with(self.member.state.shard, index, space, write);
        *self.leadership.open_bytes.get_or_insert(0) += (space.0.len() + bytes) as u64;
        index
    }

    /// Once this is committed, all that [`Self::space`] shows now is durable.
    pub fn last_write(&self, space: &Space) -> LogIndex {
        self.storage.staged_index(self.member.state.shard, space).unwrap_or(self.committed())
    }

    /// A gateway may already know of later commits. So the rows as of this index are sure to be the
    /// latest only up to [`current_at`](crate::Shards::current_at).
    pub fn committed(&self) -> LogIndex {
        self.member.state.commit()
    }

    /// The last entry before the open one.
    pub fn sealed(&self) -> LogIndex {
        self.member.state.log().last_index()
    }

    /// The index that the open entry will have, if anything has been written to it.
    pub fn open_entry(&self) -> Option<LogIndex> {
        self.leadership.open_bytes.map(|_| self.sealed().next())
    }

    /// Has followers tell the gateway when they have synced the entry, if that would save time.
    pub fn try_shortcut(&mut self, cx: &Context, index: LogIndex, gateway: NodeId) -> bool {
        self.leadership.wake();
        let Leadership { shortcuts, fanout, followers, .. } = self.leadership;
        let forecast = Forecast { cx, peers: self.peers, followers, state: &self.member.state };
        shortcuts.try_add(&forecast, fanout, index, gateway)
    }

    /// Counts a request that came in at `site`. The counts decide who should lead, and how short
    /// the promises should be.
    pub fn count_request(&mut self, cx: &Context, site: SiteId) {
        self.leadership.lease.on_request(cx.now.instant);
        self.leadership.fanout.on_request(cx, site);
        let shard = self.member.state.shard;
        self.leadership.needs_review |= self.leadership.siting.on_request(cx, shard, site);
    }

    /// `Some` if a reply that rests on the sealed entry may go to the gateway as a provisional one.
    /// The gateway is then told when the entry commits.
    pub fn offer(&self, me: NodeId, index: LogIndex, gateway: NodeId) -> Option<ReplyOffer> {
        self.leadership.shortcuts.offer(me, self.member, index, gateway)
    }

    /// Once this has been answered, no other leader had been elected by now.
    pub fn call_roll(&mut self, now: Instant) -> RollCall {
        self.leadership.wake();
        self.leadership.roll_calls.begin(self.next_roll_call, now, None);
        self.next_roll_call
    }

    /// Calls the roll, and has followers answer it to the gateway too, if that would save time. The
    /// condition asks for no entry.
    pub fn try_read_shortcut(
        &mut self,
        cx: &Context,
        gateway: NodeId,
    ) -> Option<(RollCall, Condition)> {
        if cx.must_spare_network() {
            return None;
        }
        let condition = gateway_condition(cx.me, self.member, LogIndex::default())?;
        let Leadership { read_shortcuts, roll_calls, followers, .. } = self.leadership;
        let call = self.next_roll_call;
        if !read_shortcuts.has(call, gateway) {
            let forecast = Forecast { cx, peers: self.peers, followers, state: &self.member.state };
            let reporters = forecast.reporters_for_read(gateway)?;
            read_shortcuts.add(call, gateway, reporters);
            roll_calls.begin(call, cx.now.instant, Some(reporters));
            self.leadership.wake();
        }
        Some((call, condition))
    }

    pub fn read_barrier(&mut self, now: Instant) -> ReadBarrier {
        let index = self.member.state.log().last_index();
        ReadBarrier { term: self.term(), index, call: self.call_roll(now) }
    }

    /// Every roll call before this one has been answered.
    pub fn first_unanswered_roll_call(&self) -> RollCall {
        if Bug::UncheckedLease.is_planted() {
            return RollCall(Instant(u64::MAX));
        }
        self.leadership.roll_calls.first_unanswered()
    }

    /// False while too much is uncommitted, while the lead is being handed or taken over, while a
    /// member must catch up, and while the shard is withheld.
    /// The owner then starts no turns, so that the log drains.
    pub fn has_room(&self) -> bool {
        let log = self.member.state.log();
        let sealed = log.bytes_between(self.committed(), log.last_index());
        let open = self.open_bytes() as u64;
        sealed + open < UNCOMMITTED_BYTES
            && !self.is_handing_over()
            && !self.leadership.is_taking_over
            && self.withheld().is_none()
            && self.leadership.throttle.admits(open)
            && !self.storage.is_behind()
    }

    pub fn set_taking_over(&mut self, is_taking_over: bool) {
        self.leadership.is_taking_over = is_taking_over;
    }

    pub fn is_taking_over(&self) -> bool {
        self.leadership.is_taking_over
    }

    /// The lead passes only once all is committed, so whatever can wait should write nothing.
    pub fn is_handing_over(&self) -> bool {
        self.leadership.handover.is_some()
    }

    /// False once the shard cannot commit without a member whose disk is nearly full. Until then it
    /// goes on, so that one small disk stops no sale.
    pub fn may_grow(&self, cx: &Context) -> bool {
        let is_short = self.storage.room() != Room::Ample;
        let followers =
            || self.leadership.followers.iter().filter(|it| !it.is_silent(cx.now.instant));
        let has_room = |it: &&FollowerProgress| {
            !it.is_short_of_room && self.member.state.log().membership().learner != Some(it.node)
        };
        !is_short && !followers().any(|it| it.is_short_of_room)
            || usize::from(!is_short) + followers().filter(has_room).count() >= QUORUM
    }

    /// Has all members keep the log after this entry, up to a backlog of it. It is not stored.
    pub fn keep_log_after(&mut self, index: Option<LogIndex>) {
        self.leadership.kept_after = index;
    }

    /// As [`Self::keep_log_after`], and apart from it.
    pub fn keep_log_for_backup(&mut self, index: Option<LogIndex>) {
        self.leadership.kept_for_backup = index;
    }

    /// All the committed entries after `index`, if the log reaches back so far.
    pub fn committed_after(&self, index: LogIndex) -> Option<Vec<LogEntry>> {
        let log = self.member.state.log();
        log.position(index).filter(|_| index <= self.committed())?;
        (index.0 + 1..=self.committed().0).map(|it| log.entry(LogIndex(it)).cloned()).collect()
    }

    pub fn committed_bytes_after(&self, index: LogIndex) -> u64 {
        self.member.state.log().bytes_between(index, self.committed())
    }

    pub fn committed_space(&self, space: &Space) -> SpaceView {
        self.committed_view().space(space)
    }

    pub fn committed_view(&self) -> ShardView {
        self.storage.shard_view(self.member.state.shard)
    }

    /// What each sealed entry after `index` did to the space, if the log reaches back so far.
    pub fn changes_after(&self, index: LogIndex, space: &Space) -> Option<Vec<Patch>> {
        self.member.state.log().changes_after(index, space)
    }

    /// The size of what has been written to the open entry.
    pub fn open_bytes(&self) -> usize {
        self.leadership.open_bytes.unwrap_or(0) as usize
    }

    /// The sites of all members, learners included. A member that the map lacks is given a site
    /// that the map lacks too, which no confinement allows.
    pub fn member_sites(&self, cx: &Context) -> Vec<SiteId> {
        let members = self.member.state.log().membership().nodes();
        members.map(|node| roster::site(&cx.map, node).unwrap_or(SiteId(u16::MAX))).collect()
    }

    /// The members that hold a current copy, and those that are silent, behind or being filled.
    pub fn current_and_lagging(&self, now: Instant) -> (Vec<NodeId>, Vec<NodeId>) {
        let (log, followers) = (self.member.state.log(), &self.leadership.followers);
        log.membership().nodes().partition(|&node| followers.has_current_copy(node, now, log))
    }

    /// Keeps repair from adding a member outside `sites`. `None` allows any. It is not stored, so the
    /// owner sets it when it starts to lead, before the next tick, and when confined objects come or go.
    pub fn confine(&mut self, sites: Option<Vec<SiteId>>) {
        let last = self.member.state.log().last_index();
        let is_open = self.leadership.open_bytes.is_some();
        self.leadership.confinement =
            Confinement::new(sites, if is_open { last.next() } else { last });
    }
}
