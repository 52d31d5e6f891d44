//! The replicated logs and leases of the shards that a node is a member of.
//!
//! An entry is committed once members in three of five sites have synced it, and from then on it is
//! in the log of every later leader. That holds through any loss or delay of messages, any crash,
//! and up to two members at once that return with an old or empty disk. A leader whose
//! [roll call](Leader::call_roll) is answered had everything that was committed in its log.
//!
//! The protocol is Raft, with these additions:
//!
//! - A restarted member counts only once it is *confirmed*: by the log, or by those who saw it stop
//!   cleanly. When too few are confirmed, all five *recover* in two rounds. An operator's *waiver*
//!   leaves some out, and begins a new generation of terms.
//! - Followers *promise* not to vote for a while, which makes the lease.
//! - Entries go first to the fastest two followers, who also tell a nearby gateway what they have
//!   synced. That *shortcut* saves it a hop.
//! - A shard picks its own leader and members.
//!
//! Each module uses only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `timing`, `roster` | Timeouts and promises; what follows from the cluster map |
//! | `log` | The log, and the rest of the persistent state |
//! | `host` | A replica's view of its node and its outbox; the hub, which merges all outboxes |
//! | `member` | What holds in every role: confirmation, clean stops and removal |
//! | `election`, `catch_up` | Votes and timers; copies for members that the log cannot reach |
//! | `replication` | Followers' progress, the lease, roll calls, and following a leader |
//! | `membership` | Confirming and replacing members |
//! | `leader` | One term of leading: commits and handovers |
//! | `replica` | Changes of role |
//! | `lending` | Leaders that serve, which run on threads of their own |
//! | `health`, `lender`, `stop`, `status`, `timekeeping` | The node as a whole |

mod catch_up;
mod election;
mod health;
mod host;
mod joining;
mod leader;
mod lender;
mod lending;
mod log;
mod member;
mod membership;
mod replica;
mod replication;
mod roster;
mod status;
mod stop;
#[cfg(test)]
mod tests;
mod timekeeping;
mod timing;
mod waiving;
mod widening;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_storage::{Damage, Disk, DiskEvent, Patch, Room, Space, Storage};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::time::Instant;
pub use roost_types::wire::raft::{CommitNews, Condition, EntryId, Holding, ShardMessage};
use roost_types::wire::raft::{
    LogBase, LogPosition, Membership, PromiseLength, RaftMessage, Rpc, SenderInfo, StopMessage,
};

pub use self::health::Unhealthy;
use self::health::{Health, Replicas};
pub use self::host::{AbandonedWrites, RaftOutputs, ShardEvent};
use self::host::{Hub, Peers};
pub use self::joining::Joining;
use self::leader::Leadership;
pub use self::leader::{Downtime, Leader, ReadBarrier, Withheld};
use self::lending::{Borrower, LeaderSummary, Loan};
pub use self::lending::{LedShards, RaftParcel, RaftReport, RunnerId};
pub use self::log::founding_preamble;
use self::log::{Logged, PersistentState, StateChange, preamble, restore};
pub use self::member::Service;
use self::replica::Replica;
use self::replication::DueTimers;
pub use self::replication::{ReplyOffer, RollCall};
pub use self::status::{ShardRole, ShardStatus, Status};
use self::stop::{Stop, carry_receipts_over};
use self::timekeeping::TimeNotes;
use self::timing::{HEARTBEAT, HEARTBEATS_PER_BROADCAST, SILENCE};
pub use self::waiving::waiver_for;
pub use self::widening::Widening;

pub struct Shards {
    /// All but those that are lent.
    replicas: BTreeMap<ShardId, Replica>,
    loans: BTreeMap<ShardId, Loan>,
    runners: Vec<Borrower>,
    /// The copy that parcels carry, and when it was made.
    lent_peers: Option<(Instant, Arc<Peers>)>,
    /// A runner's lock was not to be had, so none is tried again before this.
    try_locks_at: Instant,
    /// What the disk holds of shards that the map lacks. An old map is no fault of the disk, so they
    /// wait for news from a peer.
    unmapped: BTreeMap<ShardId, PersistentState>,
    /// What it holds of void shards, which is kept only so that checkpoints stay whole.
    void: Vec<PersistentState>,
    /// How many logs without rows it dropped as it started.
    pub emptied_stand_ins: usize,
    hub: Hub,
    /// Shards with lower ids are never founded here: if this disk lacks one, it has lost it.
    known_shards: u32,
    heartbeat_at: Instant,
    /// Heartbeats since the last broadcast.
    heartbeats: u32,
    /// The timers that the coming flush acts on.
    due: DueTimers,
    /// The last pause of the monotonic clock that has been acted on.
    paused_at: Option<Instant>,
    time_notes: TimeNotes,
    /// The version of the map whose nodes the clock was last told of.
    clock_knows_map: Option<u64>,
    health: Health,
    /// As of the last heartbeat.
    forked: Option<ShardId>,
    stop: Option<Stop>,
}

impl Shards {
    pub fn open(cx: &mut Context, disk: Disk) -> Result<Self, Damage> {
        let now = cx.now.instant;
        let (mut storage, replay) = Storage::open(&mut cx.random, disk)?;
        let restored = restore(&mut storage, replay)?;
        let mut shards = Self {
            replicas: BTreeMap::new(),
            loans: BTreeMap::new(),
            runners: Vec::new(),
            lent_peers: None,
            try_locks_at: now,
            unmapped: restored.states,
            void: Vec::new(),
            emptied_stand_ins: restored.emptied_stand_ins,
            hub: Hub::new(cx.me, storage, now),
            known_shards: restored.known_shards.unwrap_or(0),
            heartbeat_at: now,
            heartbeats: 0,
            due: DueTimers::default(),
            paused_at: None,
            time_notes: TimeNotes { last: restored.time },
            clock_knows_map: None,
            health: Health::new(if restored.known_shards.is_some() { now } else { now + SILENCE }),
            forked: None,
            stop: None,
        };
        shards.hub.view.stopped_at = restored.time.map(|note| note.time);
        shards.resume_mapped(cx);
        if let Some(shard) = shards.unmapped.keys().next() {
            tracing::warn!(%shard, "the configuration is older than the data, and waits for news");
        }
        shards.join_as_founder(cx, restored.known_shards.is_some());
        if cx.map.is_joining(cx.me) {
            cx.clock.join(restored.time);
        } else if restored.known_shards != Some(0) {
            cx.clock.resume_from(restored.time);
        }
        shards.tell_clock_of_peers(cx);
        cx.now = cx.clock.now();
        Ok(shards)
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, message: ShardMessage) {
        if let Some(stop) = &mut self.stop {
            message.messages.iter().for_each(|part| stop.on_message(cx, from, part));
            if stop.is_silent() {
                return;
            }
        }
        if self.health.fault().is_some() || from == cx.me || !roster::is_present(&cx.map, from) {
            return;
        }
        let sender = SenderInfo {
            node: from,
            incarnation: message.from.incarnation,
            sent: message.from.at,
            sent_after: message.echo.filter(|it| it.incarnation == cx.incarnation).map(|it| it.at),
            arrived: cx.now.instant,
        };
        cx.clock.learn_era(message.clock.era);
        if let Some(echoed) = sender.sent_after {
            cx.clock.hear(from, message.clock, echoed);
            cx.clock.hear_stopwatch(from, sender.incarnation, sender.sent);
            cx.now = cx.clock.now();
        }
        self.check_pause(cx);
        self.hub.peers.on_message(cx.now.instant, sender);
        if message.ping {
            self.hub.batch.answer_ping(from);
        }
        message.messages.into_iter().for_each(|part| self.on_part(cx, sender, part));
    }

    fn on_part(&mut self, cx: &mut Context, sender: SenderInfo, part: RaftMessage) {
        let shard = part.shard;
        // Noted first, since a leader that has answered a notice must already act on it.
        if matches!(part.body, Rpc::Stop(StopMessage::Leaving)) && self.has_replica(shard) {
            self.hub.peers.on_notice(sender);
            self.lent_peers = None;
        }
        let Some(part) = self.post(sender, part) else { return };
        let hub = &mut self.hub;
        let takes_us_for_member = matches!(part.body, Rpc::AppendEntries(_) | Rpc::RequestVote(_));
        if takes_us_for_member && shard.0 < self.known_shards && cx.map.is_live(shard) {
            let blank = || Replica::new(cx, &hub.view, PersistentState::blank(shard));
            self.replicas.entry(shard).or_insert_with(blank);
        }
        if let Some(replica) = self.replicas.get_mut(&shard) {
            hub.step(|host| replica.on_message(cx, host, sender, part));
        }
    }

    pub fn on_disk(&mut self, cx: &mut Context, event: DiskEvent) {
        match event {
            DiskEvent::Synced => self.wake_runners(DueTimers::default(), |it| it.awaits_sync),
            _ => self.wake_all_runners(),
        }
        self.hub.storage.on_disk(cx.now.instant, event);
        self.replicas
            .values_mut()
            .for_each(|replica| self.hub.step(|host| replica.on_synced(cx, host)));
    }

    /// `cx.map` has changed.
    pub fn on_map(&mut self, cx: &mut Context) {
        self.resume_mapped(cx);
        self.recall_leaders(cx);
        self.join_as_founder(cx, true);
        self.wake_all_runners();
    }

    /// Hands over every shard that this node leads, and from now on avoids leading any.
    pub fn drain(&mut self, cx: &Context) {
        self.hub.view.draining = true;
        self.heartbeat_at = cx.now.instant;
        self.replicas.values_mut().for_each(Replica::owe_ack);
    }

    /// Lets the node lead again.
    pub fn undrain(&mut self) {
        self.hub.view.draining = false;
        self.replicas.values_mut().for_each(Replica::owe_ack);
    }

    /// Meanwhile the node leads only where no other can, as the ledger's shard may need it to.
    pub fn set_awaits_admission(&mut self, awaits: bool) {
        self.hub.view.awaits_admission = awaits;
        self.replicas.values_mut().for_each(Replica::owe_ack);
    }

    /// For the simulator: leaders ask for promises of about this length, however busy they are.
    pub fn force_promises(&mut self, length: Option<Duration>) {
        self.hub.view.forced_promise = length.map(PromiseLength::of);
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, cx: &mut Context) {
        self.check_pause(cx);
        if self.health.has_just_failed(cx, &self.hub.storage) {
            self.replicas
                .values_mut()
                .for_each(|it| self.hub.step(|host| it.withdraw(cx, host, "the node has failed")));
        }
        self.recall_leaders(cx);
        self.post_unread_acks(cx.now.instant);
        self.advance_stop(cx);
        if self.health.fault().is_none() {
            self.replicas
                .values_mut()
                .for_each(|replica| self.hub.step(|host| replica.tick(cx, host)));
        }
    }

    /// Leases may have run out while the monotonic clock stood still, so new ones are asked for.
    fn check_pause(&mut self, cx: &Context) {
        if self.paused_at != cx.clock.paused_at() {
            self.paused_at = cx.clock.paused_at();
            self.heartbeat_at = cx.now.instant + Duration::from_micros(1);
            self.leaderships().for_each(Leadership::forfeit_lease);
            self.forfeit_lent_leases();
        }
    }

    /// Decides which of the node's timers the [flush](Self::flush) that must follow acts on, and
    /// tells the runners of them.
    pub fn plan_flush(&mut self, cx: &Context) {
        let now = cx.now.instant;
        let lazy = self.hub.view.lazy_at.take_if(|at| *at <= now).is_some();
        let heartbeat = self.heartbeat_at <= now;
        if heartbeat {
            (self.heartbeat_at, self.heartbeats) =
                (now + HEARTBEAT, (self.heartbeats + 1) % HEARTBEATS_PER_BROADCAST);
        }
        let due = DueTimers { heartbeat, broadcast: heartbeat && self.heartbeats == 0, lazy };
        self.due = due;
        if due.any() {
            self.wake_runners(due, |_| true);
        }
    }

    /// Stamps and sends what every replica has had to say, and starts the group commit.
    pub fn flush(&mut self, cx: &mut Context) {
        let (now, due) = (cx.now.instant, std::mem::take(&mut self.due));
        self.leaderships().for_each(|leadership| leadership.plan_flush(now, due.any()));
        let hub = &mut self.hub;
        self.replicas
            .values_mut()
            .for_each(|replica| hub.step(|host| replica.flush(cx, host, due)));
        cx.clock.take_pings().into_iter().for_each(|node| hub.batch.ping(node));
        hub.flush_messages(cx);
        if self.stop.is_none() && self.health.fault().is_none() {
            self.time_notes.note(cx, &mut hub.storage);
        }
        if hub.storage.wants_checkpoint(now) {
            self.try_gathered(cx, Self::checkpoint);
        }
        self.hub.storage.flush(cx.now.instant);
        if due.heartbeat {
            self.hub.peers.review(cx, self.health.holds_up_writes(now));
            self.tell_clock_of_peers(cx);
            cx.clock.witnesses().into_iter().for_each(|node| self.hub.batch.ping(node));
            self.health.sample(cx, Replicas { own: &self.replicas, lent: &self.loans });
            let members = || self.replicas.values().map(Replica::member);
            let forked = members().find(|it| it.has_forked()).map(|it| it.state.shard);
            if forked.is_some() && self.forked.is_none() {
                // The node now stops, perhaps before its other shards' leaders have reached it.
                self.hub.abandoned.extend(members().filter_map(|it| it.abandoned_writes(cx)));
            }
            self.forked = forked;
        }
    }

    /// Stamps and sends what waits, if any of it is urgent and nothing has left within the `gap`.
    pub fn flush_urgent(&mut self, cx: &mut Context, gap: Duration) {
        if self.hub.batch.is_urgent && cx.now.instant - self.hub.view.flushed_at >= gap {
            self.hub.flush_messages(cx);
        }
    }

    /// Its preamble sums up every record that has been logged, so no runner may be in a step.
    fn checkpoint(&mut self, cx: &mut Context) {
        let states = self.replicas.values().map(|replica| &replica.member().state);
        let states = states.chain(self.unmapped.values()).chain(&self.void);
        let preamble = preamble(&self.hub.storage, self.known_shards, states, self.time_notes.last);
        self.hub.storage.checkpoint(cx.now.instant, &mut cx.random, preamble);
        for replica in self.replicas.values_mut() {
            carry_receipts_over(&mut self.stop, &mut self.hub.storage, replica);
        }
    }

    pub fn wake_at(&self) -> Instant {
        if !self.hub.batch.is_empty() {
            return Instant::default();
        }
        let replicas = self.replicas.values().filter(|_| self.health.fault().is_none());
        let storage = &self.hub.storage;
        let checkpoint = storage.checkpoint_due_at().map(|due| due.max(self.try_locks_at));
        let timers = [
            self.hub.view.lazy_at,
            storage.sync_due_at(),
            checkpoint,
            self.unread_acks_due(),
            self.recall_due_at(),
        ];
        let stop = self.stop.as_ref().and_then(Stop::wake_at).map(|at| at.max(self.try_locks_at));
        let timers = timers.into_iter().flatten().chain(stop).fold(self.heartbeat_at, Instant::min);
        replicas.map(Replica::wake_at).fold(timers, Instant::min)
    }

    pub fn outputs(&mut self) -> &mut RaftOutputs {
        &mut self.hub.batch.outputs
    }

    /// For a node with no runners.
    #[cfg(test)]
    fn poll_event(&mut self) -> Option<ShardEvent> {
        self.hub.events.pop_front()
    }

    /// `Some` if the replica serves and is not lent.
    fn leader(&mut self, shard: ShardId) -> Option<Leader<'_>> {
        self.replicas.get_mut(&shard)?.handle(self.hub.host())
    }

    /// From [`ShardEvent::Leading`] until the node hears that the replica has stepped down.
    pub fn leads(&self, shard: ShardId) -> bool {
        self.summary(shard).is_some() || self.replicas.get(&shard).is_some_and(Replica::is_serving)
    }

    /// Whether this node leads and, if its clock has run on, no other can have been elected by `now`.
    pub fn holds_lease(&self, shard: ShardId, now: Instant) -> bool {
        let leadership = || self.replicas.get(&shard).and_then(Replica::leadership);
        self.summary(shard).is_some_and(|it| it.holds_lease(now))
            || leadership().is_some_and(|it| it.lease().is_held(now))
    }

    /// Whether this node leads the shard, and it is [`Withheld`].
    pub fn withholds(&self, shard: ShardId) -> bool {
        self.summary(shard).is_some_and(|it| it.is_withheld)
            || self.replicas.get(&shard).is_some_and(|it| it.withheld().is_some())
    }

    /// For a read of the committed rows of a shard that this node leads.
    pub fn begin_read(&mut self, cx: &Context, shard: ShardId) -> Option<ReadBarrier> {
        let begin = |shards: &mut Self| {
            let mut leader = shards.leader(shard).filter(|it| it.withheld().is_none())?;
            Some(leader.read_barrier(cx.now.instant))
        };
        let barrier = self.gathered(cx, begin);
        self.wake_all_runners();
        barrier
    }

    /// `None` if this node no longer leads in the barrier's term.
    pub fn has_passed(&self, shard: ShardId, barrier: ReadBarrier) -> Option<bool> {
        self.read_all(|all| {
            let replica = all.iter().find(|it| it.member().state.shard == shard)?;
            barrier.is_passed(replica.leadership()?, replica.member())
        })
    }

    /// If this node holds the lease: the latest moment at which its rows, as of the entry that it has
    /// [`committed`](Self::committed), were sure to have every write that had been answered. It is
    /// `now` unless an entry with a shortcut is in flight.
    pub fn current_at(&self, shard: ShardId, now: Instant) -> Option<Instant> {
        let at = self
            .summary(shard)
            .filter(|it| it.holds_lease(now) && !it.is_withheld)?
            .ahead_of_gateways_at(now);
        Some(if Bug::UndatedProof.is_planted() { now } else { at })
    }

    /// Of a shard that this node leads.
    pub fn committed(&self, shard: ShardId) -> Option<LogIndex> {
        self.summary(shard).map(|it| it.commit)
    }

    /// Who leads, or is being handed the lead, as far as this node knows as a member. It may be
    /// this node, a few milliseconds before it [`leads`](Self::leads).
    pub fn leader_hint(&self, shard: ShardId) -> Option<NodeId> {
        let me = self.hub.view.me;
        self.summary(shard).map(|_| me).or_else(|| self.replicas.get(&shard)?.leader(me))
    }

    /// The shards in which this node is a confirmed member with whole, if lagging, state.
    pub fn readable(&self) -> impl Iterator<Item = ShardId> {
        let lent = self.loans.iter().filter(|(_, loan)| loan.summary.is_readable);
        let own = self.replicas.iter().filter(|(_, replica)| replica.member().is_readable());
        lent.map(|(&shard, _)| shard).chain(own.map(|(&shard, _)| shard))
    }

    /// If the shard is readable here, its committed rows stand as of this entry. Those of a shard
    /// that the node leads may have gone further.
    pub fn applied(&self, shard: ShardId) -> Option<LogIndex> {
        if let Some(summary) = self.loans.get(&shard).map(|loan| &loan.summary) {
            return summary.is_readable.then_some(summary.commit);
        }
        let replica = self.replicas.get(&shard).filter(|replica| replica.member().is_readable())?;
        Some(replica.member().state.commit())
    }

    /// The term in which the [applied](Self::applied) entry was made.
    pub fn applied_term(&self, shard: ShardId) -> Option<Term> {
        let applied = self.applied(shard)?;
        match self.loans.get(&shard) {
            Some(loan) => loan.summary.commit_term,
            None => Some(self.replicas[&shard].member().state.log().position(applied)?.term),
        }
    }

    /// False also if a later term has committed an entry since.
    pub fn is_committed(&self, EntryId { shard, term, index }: EntryId) -> bool {
        self.applied(shard) >= Some(index) && self.applied_term(shard) == Some(term)
    }

    /// What the entries that this node holds of the shard, beyond its rows, do to the space.
    pub fn unapplied_changes(&self, shard: ShardId, space: &Space) -> Vec<Patch> {
        let changes = self.read_all(|all| {
            let state = all.iter().map(|it| &it.member().state).find(|it| it.shard == shard)?;
            let applied = if state.is_whole() { state.commit() } else { state.log().base_index() };
            state.log().changes_after(applied, space)
        });
        changes.unwrap_or_default()
    }

    pub fn storage(&self) -> &Storage {
        &self.hub.storage
    }

    pub fn storage_mut(&mut self) -> &mut Storage {
        &mut self.hub.storage
    }

    /// Whether every shard that is anchored here can commit.
    pub fn anchored_serve(&self, cx: &Context) -> bool {
        let mut anchored =
            cx.map.live_shards().filter(|&shard| cx.map.shard(shard).anchor == cx.me);
        let is_spare = |shard| cx.map.is_wide(shard) && cx.map.awaits_enlistment(shard);
        anchored.all(|shard| is_spare(shard) || self.is_served(shard, cx.now.instant))
    }

    /// Whether this node is a member of the shard, and its leader, here or elsewhere, can commit.
    pub fn is_served(&self, shard: ShardId, now: Instant) -> bool {
        self.summary(shard).is_some_and(|it| it.can_commit(now))
            || self.replicas.get(&shard).is_some_and(|replica| replica.is_served(now))
    }

    /// Whether each shard in which this node votes serves, and has a quorum of other voters that
    /// answer, are caught up, and that `stays` accepts. They are pinged for as long as somebody keeps
    /// asking. Only a drained node is told who is caught up.
    pub fn can_spare_this_node(&mut self, cx: &Context, stays: impl FnMut(NodeId) -> bool) -> bool {
        self.gathered(cx, |shards| shards.can_spare_its_replicas(cx, stays))
    }

    fn can_spare_its_replicas(
        &mut self,
        cx: &Context,
        mut stays: impl FnMut(NodeId) -> bool,
    ) -> bool {
        let (now, hub) = (cx.now.instant, &mut self.hub);
        let mut can_spare = true;
        for replica in self.replicas.values().filter(|replica| replica.is_member()) {
            let membership = replica.member().state.log().membership();
            if !membership.sides().any(|side| side.contains(&cx.me))
                || replica.member().awaits_its_anchor(cx)
            {
                continue;
            }
            let others = membership.nodes().filter(|&node| node != cx.me && cx.map.has_node(node));
            let is_current = |&node: &NodeId| {
                replica.follower().is_some_and(|it| it.has_current_copy(now, node))
            };
            let rest: Vec<_> = others
                .filter(|&node| hub.step(|host| host.answers(now, node)) && stays(node))
                .filter(is_current)
                .collect();
            can_spare &=
                replica.is_served(now) && membership.has_quorum(|node| rest.contains(&node));
        }
        can_spare
    }

    /// Whether the node leads no shard, and is not about to.
    pub fn leads_nothing(&self) -> bool {
        let me = self.hub.view.me;
        self.loans.is_empty() && self.members().all(|replica| replica.leader(me) != Some(me))
    }

    pub fn status(&self, cx: &Context) -> Status {
        Status {
            fault: self.health.fault().map(|fault| fault.to_string()),
            incarnation: cx.incarnation.tag(),
            draining: self.hub.view.draining,
            limping: self.limps(),
            is_out_of_room: self.hub.storage.room() == Room::Exhausted,
            shards: self.read_all(|all| {
                let members = all.iter().filter(|replica| replica.is_member());
                members.map(|replica| ShardStatus::of(cx, &self.hub.peers, replica)).collect()
            }),
        }
    }

    /// How far each shard has committed, and under which members, for every shard in which this
    /// node is confirmed or from which it has been removed.
    pub fn committed_bases(&self) -> Vec<(ShardId, LogBase)> {
        self.read_all(|all| {
            let members = all.iter().map(|replica| replica.member());
            let sure =
                members.filter(|it| it.is_confirmed() || it.state.holding() == Holding::Tombstone);
            sure.map(|it| (it.state.shard, it.state.committed_base())).collect()
        })
    }

    /// A shard that has recovered without this node, and lacks entries that it has applied. The node
    /// can rejoin it only with an empty disk.
    pub fn forked(&self) -> Option<ShardId> {
        self.forked
    }

    /// It only grows. The node must have saved these before it submits any later task to its disk.
    pub fn abandoned_writes(&self) -> &[AbandonedWrites] {
        &self.hub.abandoned
    }

    /// The shards that this node leads, and that have lost writes which another shard remembers.
    pub fn gone_back(&self) -> Vec<ShardId> {
        self.read_all(|all| {
            all.iter().filter(|it| it.has_gone_back()).map(|it| it.member().state.shard).collect()
        })
    }

    /// The shards of which this node holds all the rows, however old. It leaves out those that are lent.
    pub fn held_whole(&self) -> impl Iterator<Item = ShardId> {
        let states = self.replicas.values().map(|replica| &replica.member().state);
        states.filter(|it| it.is_whole()).map(|it| it.shard)
    }

    /// Whether the node's votes and acks count in all its shards. Its disk is then known to be good.
    pub fn is_confirmed(&self, cx: &Context) -> bool {
        self.unmapped.is_empty() && self.health.is_confirmed(cx, self.all())
    }

    /// `Ok` while the node is confirmed and caught up in all its shards, and they can commit.
    pub fn check_health(&self, cx: &Context) -> Result<(), Unhealthy> {
        self.health.check(cx, self.all())?;
        self.unmapped.is_empty().then_some(()).ok_or(Unhealthy::CatchingUp)
    }

    /// Forgives what [`Self::check_health`] finds in single shards, while any other commits and hears
    /// this node. Otherwise one stopped shard would take its five members out of a load balancer.
    pub fn check_contact(&self, cx: &Context) -> Result<(), Unhealthy> {
        let now = cx.now.instant;
        let is_in_touch = |replica: &Replica| {
            replica.member().is_confirmed()
                && replica.is_served(now)
                && replica.follower().is_none_or(|it| !it.is_mute())
        };
        let leads_any = || self.loans.keys().any(|&shard| self.is_served(shard, now));
        match self.check_health(cx) {
            Err(Unhealthy::ShardStopped | Unhealthy::CatchingUp | Unhealthy::Mute)
                if leads_any() || self.replicas.values().any(is_in_touch) =>
            {
                Ok(())
            }
            health => health,
        }
    }

    pub fn healthy(&self, cx: &Context) -> bool {
        self.check_health(cx).is_ok()
    }

    /// Whether the node keeps others waiting again and again.
    pub fn limps(&self) -> bool {
        self.hub.peers.is_limping()
    }

    /// Ends the node's part in its shards for good. It should run on until it [has
    /// stopped](Self::has_stopped).
    pub fn stop(&mut self, cx: &mut Context) {
        self.stop.get_or_insert(Stop::begin(cx.now.instant));
        self.hub.view.stopping = true;
        self.advance_stop(cx);
    }

    fn advance_stop(&mut self, cx: &mut Context) {
        if self.stop.is_some() {
            self.try_gathered(cx, |Self { stop, hub, health, replicas, .. }, cx| {
                stop.iter_mut()
                    .for_each(|it| hub.step(|host| it.advance(cx, host, health, replicas)));
            });
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn has_stopped(&self) -> bool {
        matches!(self.stop, Some(Stop::Logged(seq)) if seq <= self.hub.storage.synced())
    }

    /// Panics if any part has broken an invariant. Tests and the simulator call it.
    pub fn validate(&self) {
        self.read_all(|all| {
            assert_eq!(
                all.len(),
                self.replicas.len() + self.loans.len(),
                "each loan has a replica"
            );
            all.iter().for_each(|replica| replica.validate(self.hub.view.me));
        });
    }

    /// `Some` while the shard is lent and has not been recalled.
    fn summary(&self, shard: ShardId) -> Option<&LeaderSummary> {
        self.loans.get(&shard)?.leading()
    }

    fn has_replica(&self, shard: ShardId) -> bool {
        self.replicas.contains_key(&shard) || self.loans.contains_key(&shard)
    }

    fn all(&self) -> Replicas<'_> {
        Replicas { own: &self.replicas, lent: &self.loans }
    }

    /// Of every shard that the node is a member of.
    fn memberships(&self) -> impl Iterator<Item = (ShardId, &Membership)> {
        let own = self.members().map(|it| &it.member().state);
        let lent = self.loans.iter().map(|(&shard, it)| (shard, &*it.summary.membership));
        own.map(|state| (state.shard, &**state.log().membership())).chain(lent)
    }

    fn leaderships(&mut self) -> impl Iterator<Item = &mut Leadership> {
        self.replicas.values_mut().filter_map(Replica::leadership_mut)
    }

    /// But for those that are lent.
    fn members(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().filter(|replica| replica.is_member())
    }

    /// Starts a replica for each stored shard that is now in the map, and stops the replicas of shards
    /// that the map has voided.
    fn resume_mapped(&mut self, cx: &Context) {
        for (shard, mut state) in self.unmapped.extract_if(.., |&shard, _| cx.map.has_shard(shard))
        {
            state.drop_unsendable_entries(&mut self.hub.storage);
            self.replicas.insert(shard, Replica::new(cx, &self.hub.view, state));
        }
        for (_, mut replica) in self.replicas.extract_if(.., |&shard, _| !cx.map.is_live(shard)) {
            self.hub.step(|host| replica.withdraw(cx, host, "the shard is void"));
            self.void.push(replica.into_state());
        }
    }

    /// Starts a replica for each shard that is new to this disk and names this node as a founder.
    /// It starts with an empty log, and the shard comes to life by an ordinary recovery.
    fn join_as_founder(&mut self, cx: &Context, may_found: bool) {
        let storage = &mut self.hub.storage;
        let mut states = Vec::new();
        for shard in cx.map.live_shards().filter(|shard| shard.0 >= self.known_shards) {
            let founders = &cx.map.shard(shard).founders;
            if founders.contains(&cx.me) && !self.replicas.contains_key(&shard) {
                let state = states.push_mut(PersistentState::blank(shard));
                let membership = Arc::new(Membership::of(founders));
                let base = LogBase { position: LogPosition::default(), membership };
                let holding = if may_found { Holding::Whole } else { Holding::Blank };
                state.record(storage, StateChange::Reset { base, holding });
            }
        }
        if (self.known_shards as usize) < cx.map.shards.len() {
            self.known_shards = cx.map.shards.len() as u32;
            storage.log(&Logged::<StateChange>::KnownShards(self.known_shards));
        }
        for state in states {
            self.replicas.insert(state.shard, Replica::new(cx, &self.hub.view, state));
        }
    }
}
