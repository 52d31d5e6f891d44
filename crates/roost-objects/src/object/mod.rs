//! An object that is in memory, and how its changes are saved.
//!
//! An instance is a cached header and a queue. The rows stay in storage, so waking costs one read
//! whatever the object's size, and an idle object costs no memory.

mod alarms;
mod call_share;
mod chains;
mod class;
mod clock_survey;
mod closing;
mod conversion;
mod leap;
mod lifespans;
mod mail_queue;
mod outages;
mod precedence;
mod rate;
mod receipts;
mod refused_writes;
mod reservation;
mod run_queue;
mod save;
mod table;

use std::time::Duration;

use bytes::Bytes;
use roost_api::closing::Delay;
use roost_storage::Space;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::{Flow, Location, Operation};
use roost_types::time::{Instant, Timestamp};

pub use self::alarms::{Alarms, disarm, object_of_alarm};
use self::call_share::CallShare;
use self::chains::Chains;
pub use self::class::ObjectCode;
pub use self::closing::{AwaitedStep, Closing, ClosingPhase, TaskSearch};
pub use self::conversion::{
    Conversion, ConversionProgress, ConversionReport, ConversionStage, Conversions,
};
pub use self::leap::LastLeap;
pub use self::lifespans::{Agreement, LifespanSweep, Lifespans, Rollout};
use self::mail_queue::MailQueue;
pub use self::outages::OutageRecord;
pub use self::precedence::Precedence;
use self::rate::TurnRate;
pub use self::receipts::{receipts, store_retired_receipts};
use self::reservation::Reservation;
pub use self::reservation::{Allowance, RENEW_AFTER, RESERVATION_LIFETIME, write_reservation};
pub use self::run_queue::RunQueue;
pub use self::save::{
    Applied, raise_version, rise_to_floor, save, save_deferred_header, save_with,
};
pub use self::table::Objects;
use crate::gates::FairQueue;
use crate::placement::Demand;
use crate::rows::{Header, LastWrite, TaskId};
use crate::txn::Deploys;

/// Requests that wait behind timers for this long are not shed, since they are not the overload.
const LONG_RUN_OF_TIMERS: Duration = Duration::from_millis(2);

/// More would save little, and a result that is dropped takes all the later ones with it.
pub const MAX_RUN_CALLS: usize = 32;

/// An empty object stays until its attempts have expired, so they need not go to its registrar.
const RETIRE_AFTER: Duration = Duration::from_secs(15);
const _: () = assert!(RETIRE_AFTER.as_secs() >= roost_api::hidden::TIME_TO_ENTER.as_secs());

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    /// This shard is its registrar, and has no entry for it.
    Unborn,
    Here,
    /// It has just left, and the instance is about to be dropped.
    Left(Location),
}

/// Finds an instance in its shard's table, with no name to copy, hash or compare.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct InstanceId {
    /// Of the object's key.
    hash: u64,
    /// No other instance under the same leader has it.
    number: u64,
}

pub struct Object {
    pub key: ObjectKey,
    pub space: Space,
    /// As last saved, apart from `time`. For an unborn object, made up from its slot's floor.
    pub header: Header,
    pub life: Life,
    /// Only while it is empty.
    pub reservation: Option<Reservation>,
    pub instance: InstanceId,
    /// When the next two were worked out.
    class_as_of: Option<Deploys>,
    pub code: ObjectCode,
    pub expire_after: Option<Duration>,
    /// How far that span has come among the nodes.
    pub rollout: Rollout,
    /// The revision of the shard's note of spans that it goes by.
    rollout_as_of: Option<u64>,
    /// Loaded only if its class expires, or is not known.
    pub last_write: LastWrite,
    pub waiting: FairQueue,
    /// A turn that may write is running, so no other may start.
    pub running: bool,
    /// How many calls its next turn may have. It doubles while all are kept, and falls to what was kept.
    pub run_limit: usize,
    /// While a run's calls are saved, the header waits for the last: whether it has yet to be written.
    pub deferred_header: Option<bool>,
    /// Its timers have made more work than can be handled, so its alarms do not wake it for now.
    pub is_resting: bool,
    /// A deadline is due, and waits for its unfinished work.
    pub closing: Option<Box<Closing>>,
    /// Its migration is too long for one turn, or has failed.
    pub conversion: Option<Box<Conversion>>,
    /// If a turn has been delayed under this instance.
    pub delay: Option<Box<Delay>>,
    /// Where it waits for a turn.
    queued: Option<RunQueue>,
    /// The last of its tasks that somebody waits for: a message, an effect or its result.
    pub awaited_task: Option<TaskId>,
    /// Since when it has run timers and nothing for its callers.
    pub timers_since: Option<Instant>,
    pub chains: Chains,
    pub precedence: Precedence,
    pub call_share: CallShare,
    pub mail: MailQueue,
    /// The end of the last long run of timers. A wait for those is no sign of overload.
    pub held_until: Instant,
    pub demand: Demand,
    pub rate: TurnRate,
    /// While the keys of an older disk format are being read: all up to this row have expired.
    pub legacy_keys_read: Option<Bytes>,
}

impl Object {
    /// The time that a turn would see.
    pub fn time(&self, wall: Timestamp) -> Timestamp {
        self.header.time.max(self.header.convergence.object_time(wall))
    }

    pub fn location(&self, shard: ShardId) -> Option<Location> {
        match self.life {
            Life::Unborn => None,
            Life::Here => Some(Location { shard, move_number: self.header.move_number, via: None }),
            Life::Left(location) => Some(location),
        }
    }

    /// False while its rows are not whole, or this node lacks the code for them, as it may during a
    /// deploy. Its work then waits: a failure would lose a message, or be kept under a key.
    pub fn can_run(&self) -> bool {
        !self.awaits_rows() && self.code.can_read(self.header.schema)
    }

    #[inline]
    pub fn awaits_rows(&self) -> bool {
        self.header.importing || self.is_converting()
    }

    pub fn has_current_schema(&self) -> bool {
        self.header.schema.is_some() && self.header.schema == self.code.schema()
    }

    /// Whether it is in the plain state in which a call changes nothing but what its handler says.
    pub fn takes_runs(&self) -> bool {
        self.life == Life::Here
            && self.has_current_schema()
            && !self.header.importing
            && self.closing.is_none()
            && !self.waiting.has_reads_out()
    }

    /// Other turns wait for it, unless it is a read of this flow that they may pass.
    pub fn on_call_begun(&mut self, passing_flow: Option<Flow>) {
        match passing_flow {
            Some(flow) => self.waiting.on_read_begun(flow),
            None => self.running = true,
        }
    }

    /// The first in its queue, but for deadlines that wait.
    pub fn next_task(&self) -> Option<TaskId> {
        match self.closing.as_ref().map(|it| it.phase) {
            Some(ClosingPhase::Waiting { next_task }) => next_task,
            _ => self.header.next_task,
        }
    }

    pub fn has_due_task(&self, wall: Timestamp) -> bool {
        self.can_run() && self.next_task().is_some_and(|task| task.due <= self.time(wall))
    }

    fn is_waiting_to_close(&self) -> bool {
        self.closing.as_ref().is_some_and(|it| it.is_waiting())
    }

    /// Whether the task is a timer whose turn has been put off, and is not to run again yet.
    pub fn is_waiting_deadline(&self, task: TaskId) -> bool {
        self.closing.as_ref().is_some_and(|it| it.is_waiting() && it.timers.contains(&task))
    }

    /// Whether it was closing, and has no deadline that is due any more.
    pub fn has_closed_or_reopened(&self, wall: Timestamp) -> bool {
        let is_due = |timer: &TaskId| timer.due <= self.time(wall);
        self.closing.as_ref().is_some_and(|it| !it.timers.first().is_some_and(is_due))
            && self.expires_at().is_none_or(|at| at > wall)
    }

    pub fn has_due_task_for_newer_build(&self, wall: Timestamp) -> bool {
        let is_due = |task: TaskId| task.due <= self.time(wall);
        !self.can_run() && !self.awaits_rows() && self.header.next_task.is_some_and(is_due)
    }

    pub fn alarm_has_rung(&self, wall: Timestamp) -> bool {
        self.can_run() && self.header.alarm.is_some_and(|alarm| alarm <= wall)
    }

    pub fn has_chores(&self, wall: Timestamp) -> bool {
        !self.is_waiting_to_close() && (self.alarm_has_rung(wall) || self.has_urgent_chores(wall))
    }

    /// Those that change what a call would see.
    pub fn has_urgent_chores(&self, wall: Timestamp) -> bool {
        let has_stopped = self.can_run() && self.header.restarted_time(wall).is_some();
        has_stopped || self.has_expired(wall)
    }

    fn has_expired(&self, wall: Timestamp) -> bool {
        let is_certain = matches!(self.rollout, Rollout::Complete { .. }) && self.can_run();
        (is_certain || self.alarm_has_rung(wall))
            && !self.is_waiting_to_close()
            && self.expires_at().is_some_and(|at| at <= wall)
    }

    /// Whether it expired before its first task was due, so that the task must not see its data.
    pub fn expired_before_first_task(&self, wall: Timestamp) -> bool {
        self.header.next_task.is_some_and(|task| self.expired_before(task, wall))
    }

    pub fn expired_before(&self, task: TaskId, wall: Timestamp) -> bool {
        let due = self.header.convergence.cluster_time(task.due);
        self.has_expired(wall) && self.expires_at() < Some(due)
    }

    /// Makes its expiry count from `time`.
    fn renew(&mut self, time: Timestamp) {
        self.header.time = self.header.time.max(time);
        self.last_write.renew(self.header.time);
    }

    /// A write gives the object this build's span, which needs no record once every node has it.
    pub fn on_write(&mut self, time: Timestamp) {
        self.renew(time);
        self.last_write.span = self.rollout.record(self.expire_after);
        self.last_write.refused_since = None;
    }

    /// For a migration or a schedule's timer. Its expiry stays as it was. In a class with no span its last
    /// write is not loaded, and a new one can only lengthen its life.
    pub fn on_upkeep(&mut self, time: Timestamp) {
        match self.expire_after {
            Some(_) => self.header.time = self.header.time.max(time),
            None => self.on_write(time),
        }
    }

    pub fn on_timer(&mut self, now: Instant) {
        if now - *self.timers_since.get_or_insert(now) >= LONG_RUN_OF_TIMERS {
            self.held_until = now;
        }
    }

    pub fn next_operation(&self) -> Option<&Operation> {
        self.waiting.front().map(|waiting| &waiting.delivery.request.operation)
    }

    /// Whether its next step stores rows from a backup or a migration, which is paced as background work.
    pub fn waits_for_import_budget(&self) -> bool {
        let is_page_next = || self.next_operation().is_some_and(|it| it.backup_rows().is_some());
        self.header.is_being_replaced()
            || self.has_conversion_steps()
            || self.waiting.len() == 1 && is_page_next()
    }

    /// `None` if it has no work.
    fn queue(&self, wall: Timestamp) -> Option<RunQueue> {
        match self.next_operation() {
            _ if self.waits_for_import_budget() => Some(RunQueue::Imports),
            Some(_) => Some(RunQueue::Foreground),
            None if self.has_due_task(wall) && self.awaited_task.is_some() => {
                Some(RunQueue::Foreground)
            }
            None if self.has_closed_or_reopened(wall) => Some(RunQueue::Foreground),
            None if self.is_resting => None,
            None => (self.has_due_task(wall) || self.has_chores(wall)).then_some(RunQueue::Alarms),
        }
    }

    /// Whether even an empty object holds something that only a delete removes.
    pub fn is_kept(&self) -> bool {
        self.header.placed || self.header.importing
    }

    /// Whether its last write must be kept on record.
    pub fn may_expire(&self) -> bool {
        let LastWrite { span, refused_since, .. } = self.last_write;
        self.header.schema.is_some()
            && (self.expire_after.or(span).is_some() || refused_since.is_some())
    }

    pub fn expires_at(&self) -> Option<Timestamp> {
        self.header.expires_at(self.last_write.counts_from(), self.span()?)
    }

    /// It may be that of an earlier build, depending on when the last write was.
    fn span(&self) -> Option<Duration> {
        let LastWrite { at, span: writers, .. } = self.last_write;
        let written = self.header.convergence.cluster_time(at);
        let writers = match (writers, self.code.release()) {
            (Some(span), Some(release)) => Some(span.max(release.classes.longest_span_since(
                self.key.class(),
                self.key.id(),
                written,
            ))),
            _ => writers,
        };
        self.rollout.span(self.expire_after, written, writers)
    }

    pub fn keys_expire_at(&self) -> Option<Timestamp> {
        self.header.keys.first_to_expire().map(|(_, at)| at)
    }

    pub fn retires_at(&self) -> Option<Timestamp> {
        let Header { schema, next_task, awaited, time, .. } = self.header;
        let is_spent =
            schema.is_none() && next_task.is_none() && awaited == 0 && self.header.keys.is_empty();
        let idle = self.reservation.map_or(RETIRE_AFTER, |_| RESERVATION_LIFETIME);
        (is_spent && !self.is_kept()).then(|| self.header.convergence.cluster_time(time + idle))
    }

    /// In the cluster's time.
    pub fn next_chore(&self, wall: Timestamp) -> Option<Timestamp> {
        if self.header.is_being_replaced() {
            return Some(wall); // So the next leader goes on with it unasked.
        }
        let expiry = self.expires_at().or_else(|| self.expiry_without_class());
        [self.keys_expire_at(), expiry, self.retires_at()].into_iter().flatten().min()
    }
}
