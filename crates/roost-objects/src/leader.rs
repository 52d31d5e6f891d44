//! A shard's leader: the parts that it holds, and the only way to reach one of its objects.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_raft::{Leader, RollCall};
use roost_storage::{Patch, Space, SpaceView};
use roost_types::Context;
use roost_types::background::Job;
use roost_types::bugs::Bug;
use roost_types::cluster::Slot;
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId, Term};
use roost_types::request::{Location, Verdict};
use roost_types::time::{Instant, Now, Timestamp};

use super::backup::Cuts;
use super::channel::Channels;
use super::dedup::Attempts;
use super::directory::{Standing, StraySlots, send_slot};
use super::gates::{Broadcasts, InputGate, OutputGate, PromisedTries, disown};
use super::growth::RemovalAllowance;
use super::messages::EffectTicket;
use super::migration::{MigrationState, Migrations};
use super::node_shared::NodeShared;
use super::object::{
    Agreement, Alarms, Conversions, InstanceId, LastLeap, Life, LifespanSweep, Object, Objects,
    OutageRecord, RunQueue, save, save_with,
};
use super::rows::{ALARMS, Header, Presence};
use super::tasks::{FailedCounts, FirstWait, OldAskSearch, OldTimerSearch, TaskState, Tasks};
use super::time_checks::TimeChecks;
use super::txn::{OwnerOutputs, RowWriter, Txn};

/// Chores such as evicting idle objects have no timer, and are done by a flush this often at least,
/// if there is one.
const CHORES_EVERY: Duration = Duration::from_millis(5);

/// All that a leader holds beyond the shard's rows, for one term. None of it is needed to take
/// over.
pub(super) struct LeaderState {
    pub term: Term,
    /// As the term began. A shard loses writes only between two terms.
    pub recoveries: u64,
    /// Private, so that an object can be changed only through a [`Checkout`].
    objects: Objects,
    pub input: InputGate,
    pub time_checks: TimeChecks,
    pub overrun: roost_load::Overrun<Instant, roost_types::ids::NodeId>,
    pub output: OutputGate,
    pub promised: PromisedTries,
    pub broadcasts: Broadcasts,
    pub attempts: Attempts,
    pub removals: RemovalAllowance,
    pub alarms: Alarms,
    pub lifespans: LifespanSweep,
    pub old_asks: OldAskSearch,
    pub old_timers: OldTimerSearch,
    pub channels: Channels,
    pub stray_slots: StraySlots,
    pub tasks: TaskState,
    pub migrations: MigrationState,
    pub conversions: Conversions,
    pub cuts: Cuts,
    /// Effects' results that wait for the next entry, or for a handover to fail. A later leader runs the effects again.
    pub results_in_handover: Vec<(EffectTicket, Result<Bytes, Failure>)>,
    /// As last seen, to notice that it has been set back.
    last_wall: Timestamp,
    pub last_leap: LastLeap,
    outages: OutageRecord,
    /// When the last flush was and what it saw of the log, unless something has happened since.
    flushed: Option<(Instant, LogState)>,
    /// No turn starts until [`may_start_work`] holds again.
    pub log_full: bool,
}

/// The facts about the log on which the gates depend. A change calls for a flush.
#[derive(Clone, Copy, PartialEq)]
struct LogState {
    committed: LogIndex,
    unanswered: RollCall,
    has_room: bool,
}

/// False while the log has no room, or the time may be late by a pause that has just shown.
pub(super) fn may_start_work(cx: &Context, log: &Leader<'_>) -> bool {
    log.has_room() && !cx.clock.is_checking_pause()
}

impl LogState {
    fn of(cx: &Context, log: &Leader<'_>) -> Self {
        Self {
            committed: log.committed(),
            unanswered: log.first_unanswered_roll_call(),
            has_room: may_start_work(cx, log),
        }
    }
}

impl LeaderState {
    pub fn load(log: &Leader<'_>, cx: &Context) -> Self {
        let now = cx.now;
        Self {
            term: log.term(),
            recoveries: cx.map.recoveries(),
            objects: Objects::default(),
            input: InputGate::default(),
            time_checks: TimeChecks::default(),
            overrun: roost_load::Overrun::default(),
            output: OutputGate::default(),
            promised: PromisedTries::default(),
            broadcasts: Broadcasts::default(),
            attempts: Attempts::load(log),
            removals: RemovalAllowance::default(),
            alarms: Alarms::load(log),
            lifespans: LifespanSweep::load(log),
            old_asks: OldAskSearch::load(log),
            old_timers: OldTimerSearch::load(log),
            channels: Channels::load(log),
            stray_slots: StraySlots::default(),
            tasks: TaskState::load(log, now.instant),
            migrations: MigrationState::load(log, now.instant),
            conversions: Conversions::default(),
            cuts: Cuts::load(log, now.instant),
            results_in_handover: Vec::new(),
            last_wall: now.wall,
            last_leap: LastLeap::load(log),
            outages: OutageRecord::load(log),
            flushed: None,
            log_full: false,
        }
    }

    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    pub fn has_turns(&self, queue: RunQueue, now: Now) -> bool {
        let would_ring = queue == RunQueue::Alarms && self.alarms.is_due(now.wall);
        !self.log_full && (would_ring || !self.objects.queues.is_empty(queue))
    }

    /// Its first effects that wait for a place, unless the log could not take their runs.
    pub fn first_waits(&self, shard: ShardId) -> impl Iterator<Item = FirstWait> {
        self.tasks.waiting_effects.firsts(shard).filter(|_| !self.log_full)
    }

    pub fn needs_flush(&self, cx: &Context, log: &Leader<'_>) -> bool {
        let now = cx.now.instant;
        self.flushed.is_none_or(|(at, seen)| {
            now - at >= CHORES_EVERY
                || seen != LogState::of(cx, log)
                || self.wake_at(cx).is_some_and(|at| at <= now)
        })
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let now = cx.now;
        if self.flushed.is_none() || self.has_turns(RunQueue::Foreground, now) {
            return Some(now.instant);
        }
        let alarm = self.alarms.next().map(|at| now.instant + at.since(now.wall));
        let queued = |queue| self.has_turns(queue, now).then_some(now.instant);
        let reviews = [
            self.alarms.survey.wake_at(),
            self.lifespans.wake_at(),
            self.tasks.wake_at(),
            self.old_asks.wake_at(),
            self.old_timers.wake_at(),
        ];
        let background = [
            (Job::Alarms, queued(RunQueue::Alarms).or(alarm)),
            (Job::Backups, queued(RunQueue::Imports)),
            (Job::Reviews, reviews.into_iter().flatten().min()),
        ];
        let background = background
            .into_iter()
            .filter_map(|(job, at)| Some(at?.max(cx.scheduler.ready_at(job))));
        // While the log is full, the commit that makes room is itself an input.
        let writes = background.chain(self.migrations.wake_at()).filter(|_| !self.log_full);
        let resends = self.channels.wake_at().into_iter().chain(self.tasks.addressing.wake_at());
        writes
            .chain(resends)
            .chain((!self.attempts.is_read()).then_some(now.instant))
            .chain(self.cuts.barrier.wake_at())
            .chain(self.broadcasts.wake_at())
            .chain(self.attempts.wake_at())
            .min()
    }

    pub fn send_slot(&mut self, txn: &mut Txn<'_>, stray: (Slot, ShardId)) {
        let entries = send_slot(txn, &mut self.channels, &self.attempts, &self.objects, stray);
        self.stray_slots.on_sent(txn.cx.now.instant, entries);
    }

    /// Tells every waiting request what is known of it.
    pub fn end(
        self,
        out: &mut OwnerOutputs,
        now: Instant,
        shard: ShardId,
        committed: LogIndex,
        leader: Option<NodeId>,
    ) {
        self.output.close(out, now, (shard, self.cuts.epoch()), committed, leader);
        self.promised.close(out, shard);
        self.broadcasts.close(out, now, (shard, self.term));
        let waiting = self.objects.into_waiting().chain(self.input.into_early());
        let barred = self.cuts.barrier.into_writes();
        for delivery in waiting.chain(self.migrations.into_orders()).chain(barred) {
            disown(out, shard, leader, delivery.reply_to);
        }
    }

    /// `view` shows the shard's rows, with uncommitted writes.
    pub fn validate(&self, view: impl Fn(&Space) -> SpaceView) {
        self.objects.validate(&view);
        self.objects.iter().for_each(|object| Alarms::validate(&view(&ALARMS), object));
        self.input.validate(self.objects.iter().map(|object| &object.waiting));
        self.output.validate();
        self.attempts.validate();
        self.channels.validate();
        self.tasks.validate(&view);
        self.migrations.validate(&view);
        self.cuts.validate();
    }
}

/// An object that has been taken out of its shard's table. Only [`Owner::with`] can open it, and
/// that puts it back.
#[must_use]
pub(super) struct Checkout(Box<Object>);

pub(super) enum Lookup {
    /// It is here, or would be born here.
    Here(Checkout),
    /// The next shard to try.
    Elsewhere(Location),
    /// This shard has neither the object nor its slot.
    Unknown,
}

/// A leader at work on one input. It routes between the parts, none of which can reach it.
pub(super) struct Owner<'a> {
    pub txn: Txn<'a>,
    pub state: &'a mut LeaderState,
    pub node: &'a NodeShared,
}

impl<'t> Owner<'t> {
    pub fn new(
        mut txn: Txn<'t>,
        state: &'t mut LeaderState,
        node: &'t NodeShared,
        agreed: Option<&Agreement>,
    ) -> Self {
        state.flushed = None;
        // This comes before all else, since a turn may be the first to see a clock that was set
        // back.
        if txn.cx.now.wall < std::mem::replace(&mut state.last_wall, txn.cx.now.wall) {
            state.alarms.rewind();
        }
        state.last_leap.review(&mut txn);
        state.outages.review(&mut txn);
        state.lifespans.review(&mut txn, agreed);
        // The new code may run what the old could not.
        if txn.review_deploy() {
            state.alarms.rewind();
            state.tasks.review_all_failed();
            state.conversions.on_deploy();
        }
        Self { txn, state, node }
    }

    pub fn tasks(&mut self) -> Tasks<'_, 't> {
        let LeaderState { tasks: state, alarms, channels, output, .. } = self.state;
        Tasks { state, txn: &mut self.txn, alarms, channels, output, places: &self.node.effects }
    }

    pub fn migrations(&mut self) -> Migrations<'_, 't> {
        let LeaderState { migrations: state, alarms, attempts, channels, output, .. } = self.state;
        Migrations {
            state,
            budget: &self.node.budget,
            log_ages: &self.node.log_ages,
            txn: &mut self.txn,
            alarms,
            attempts,
            channels,
            output,
        }
    }

    pub fn save(&mut self, object: &mut Object, patch: Patch) -> LogIndex {
        save(&mut self.txn, &mut self.state.alarms, object, patch)
    }

    pub fn save_with(
        &mut self,
        object: &mut Object,
        write: impl FnOnce(&mut RowWriter<'_, '_>),
    ) -> LogIndex {
        save_with(&mut self.txn, &mut self.state.alarms, object, write)
    }

    /// Lends the object to `work`, and then queues it if it has more to do. If it has left the
    /// shard meanwhile, its requests follow it.
    pub fn with<T>(
        &mut self,
        Checkout(mut object): Checkout,
        work: impl FnOnce(&mut Self, &mut Object) -> T,
    ) -> T {
        object.review_class(&mut self.txn);
        self.state.last_leap.apply(&mut object.header, self.txn.cx.now.wall);
        self.state.lifespans.inform(&mut object);
        self.state.outages.apply(&mut object, self.txn.cx.now.wall);
        self.state.conversions.review(&mut object);
        let result = work(self, &mut object);
        self.state.conversions.review(&mut object);
        if let Life::Left(_) = object.life {
            self.tasks().index_failed(&object.key, FailedCounts::default());
            self.state.promised.on_departure(self.txn.outputs, self.txn.shard, &object.key);
            self.state.broadcasts.on_departure(&mut self.txn, &object.key);
            self.readmit(object.waiting.into_iter());
        } else {
            self.state.objects.put_back(object, self.txn.cx.now.wall);
        }
        result
    }

    /// Does [`Self::with`] if the object is here.
    pub fn with_object<T>(
        &mut self,
        key: &ObjectKey,
        work: impl FnOnce(&mut Self, &mut Object) -> T,
    ) -> Option<T> {
        let object = self.state.objects.take(key).map(Checkout).or_else(|| {
            let Presence::Here(header) = Presence::of(&self.txn.space(&key.into())) else {
                return None;
            };
            Some(self.instantiate(key, header, Life::Here))
        })?;
        Some(self.with(object, work))
    }

    pub fn find(&mut self, key: &ObjectKey) -> Lookup {
        if let Some(object) = self.state.objects.take(key) {
            return Lookup::Here(Checkout(object));
        }
        let txn = &self.txn;
        let standing = Standing::of(key, txn.shard, &txn.cx.map, |space| txn.space(space));
        if !matches!(standing, Standing::Here(_) | Standing::Unknown) {
            self.state.stray_slots.notice_if_stray(txn, Slot::of(key));
        }
        match standing {
            Standing::Here(header) => Lookup::Here(self.instantiate(key, header, Life::Here)),
            Standing::Absent(floor) => {
                // An earlier life may have begun a move to this shard whose abort is still on its
                // way.
                self.migrations().discard_staged_copy(key);
                let version = floor.version.max(self.txn.version_floor());
                let header =
                    Header { version, move_number: floor.move_number.next(), ..Header::default() };
                Lookup::Here(self.instantiate(key, header, Life::Unborn))
            }
            Standing::Elsewhere(location) => Lookup::Elsewhere(location),
            Standing::Unknown if Bug::TrustedHint.is_planted() => {
                Lookup::Here(self.instantiate(key, Header::default(), Life::Here))
            }
            Standing::Unknown => Lookup::Unknown,
        }
    }

    pub fn instantiate(&mut self, key: &ObjectKey, header: Header, life: Life) -> Checkout {
        Checkout(self.state.objects.instantiate(&self.txn, key, header, life))
    }

    /// The instance that began a turn, unless it has been dropped since.
    pub fn take_instance(&mut self, instance: InstanceId) -> Option<Checkout> {
        self.state.objects.take_instance(instance).map(Checkout)
    }

    /// The next object of the queue. Alarms that are due bring their objects into theirs first.
    pub fn take_ready(&mut self, queue: RunQueue) -> Option<Checkout> {
        if queue == RunQueue::Alarms
            && self.state.alarms.is_due(self.txn.cx.now.wall)
            && self.state.objects.queues.wants_alarms()
        {
            for (at, row) in self.state.alarms.take_due(&mut self.txn) {
                self.ring(at, row);
            }
            self.state.objects.queues.on_alarms_rung();
        }
        self.state.objects.take_ready(queue).map(Checkout)
    }

    /// Does the work that is due, and opens the output gate as far as is safe.
    pub fn flush(&mut self) {
        self.state.attempts.go_on_reading(&mut self.txn);
        self.state.cuts.review(&mut self.txn);
        self.review_barrier();
        self.admit_waiting_results();
        self.state.channels.audit.flush(&mut self.txn, self.state.cuts.epoch());
        self.release_deferred();
        self.state.log_full = !may_start_work(self.txn.cx, self.txn.log());
        if !self.state.log_full {
            self.do_background_work();
        }
        let (now, epoch) = (self.txn.cx.now.instant, self.state.cuts.epoch());
        self.state.attempts.announce_era(&mut self.txn);
        while let Some(reply_to) = self.state.input.pop_expired(now) {
            self.decline(reply_to, Verdict::Elsewhere(None));
        }
        self.tasks().flush_addressing(epoch);
        let Self { txn, state, .. } = self;
        state.overrun.on_batch(now, !state.objects.queues.is_empty(RunQueue::Foreground));
        state.channels.flush(txn, epoch);
        state.broadcasts.flush(txn);
        state.objects.evict_idle_objects(txn);
        let seen = LogState { has_room: !state.log_full, ..LogState::of(txn.cx, txn.log()) };
        if let Some(open) = txn.log().open_entry() {
            state.output.join_open_entry(open, seen.committed);
        }
        state.output.take_read_shortcuts(|gateway| txn.try_read_shortcut(gateway));
        state.output.call_roll(|| txn.call_roll());
        state.output.pass_called(seen.unanswered);
        state.output.take_shortcuts(|index, gateway| txn.try_shortcut(index, gateway));
        let (sender, me) = ((txn.shard, epoch), txn.cx.me);
        let (out, log) = txn.outputs_and_log();
        let offer = |index, gateway| log.offer(me, index, gateway);
        let sent = state.output.send_provisional(out, now, log.sealed(), offer)
            + state.output.release(out, now, sender, seen.committed);
        txn.cx.counters.provisional_replies += sent;
        state.flushed = Some((now, seen));
    }
}
