//! A turn on an object's owner: its cause, and all that its handlers can read.
//!
//! The handler shares it with whoever will end the turn. So beginning a turn copies no part of a
//! request, and passing it about moves a pointer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use roost_api::runtime::{
    Call, Caller, Claims, Direction, KeyRange, PausedMigration, Release, Rows, Stride,
};
use roost_storage::SpaceView;
use roost_types::codec;
use roost_types::ids::{ClusterId, Incarnation, ObjectKey, ShardId, Term, Version};
use roost_types::time::{Now, Timestamp};
use roost_types::trace::TraceId;
use xxhash_rust::xxh3::xxh3_64;

use super::object::InstanceId;
use super::requests::Serving;
use super::rows::{
    ConvertedRows, FileId, LOST_VISITS_ROW, RECEIPTS, RowsExt, SharedRunRows, TenantRows, lives,
};
use super::tasks::{DueTask, Task, call_of_timer};

/// It is cloned only to end it while a handler still has it.
#[derive(Clone)]
pub struct OwnerTurn {
    pub(crate) cause: TurnCause,
    pub time: Timestamp,
    pub schema: Option<u32>,
    /// What to run it with, unless its class is compiled in.
    pub release: Option<Release>,
    /// Until it ends. A write under a view would copy what it changes.
    pub(crate) view: Option<TenantRows>,
    pub(crate) notes: HandlerNotes,
    pub(crate) shard: ShardId,
    pub(crate) term: Term,
    pub(crate) instance: InstanceId,
    pub(crate) began: Now,
    pub(crate) cluster: ClusterId,
    /// No other cluster has it.
    pub(crate) node: Incarnation,
    pub(crate) recoveries: u64,
    /// The last receipt of an id that is unborn, and so has none among its rows.
    pub(crate) retired_receipt: Option<FileId>,
}

#[derive(Clone)]
pub enum TurnCause {
    /// At least one. Several are a [run](crate::runs).
    Requests(Vec<Serving>),
    Task(Box<TaskCall>),
    MigrationStep(Box<StepCall>),
}

#[derive(Clone)]
pub struct StepCall {
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
    pub paused: Arc<PausedMigration>,
}

#[derive(Clone)]
pub struct TaskCall {
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
    pub due: DueTask,
}

/// What changes while a turn's handlers run.
pub struct HandlerNotes {
    /// By the one that runs, or ran last.
    pub has_read_time: AtomicBool,
    pub is_unmigrated: AtomicBool,
    /// Only in a run.
    pub written: Option<SharedRunRows>,
}

impl HandlerNotes {
    pub fn for_calls(calls: usize) -> Self {
        let written = (calls > 1).then(|| SharedRunRows::for_calls(calls));
        Self {
            has_read_time: AtomicBool::new(false),
            is_unmigrated: AtomicBool::new(false),
            written,
        }
    }
}

impl Clone for HandlerNotes {
    /// No handler reads the clone.
    fn clone(&self) -> Self {
        let [has_read_time, is_unmigrated] =
            [&self.has_read_time, &self.is_unmigrated].map(|it| it.load(Relaxed).into());
        Self { has_read_time, is_unmigrated, written: None }
    }
}

/// One call of a turn.
#[derive(Clone)]
pub struct OwnerCall {
    pub turn: Arc<OwnerTurn>,
    /// Its place in the turn.
    pub(crate) nth: usize,
    /// Of the state that it runs on.
    pub version: Version,
}

impl OwnerCall {
    #[inline]
    pub fn object(&self) -> &ObjectKey {
        self.turn.object()
    }

    #[inline]
    pub fn call(&self) -> &Call {
        match &self.turn.cause {
            TurnCause::Requests(calls) => {
                let operation = &calls[self.nth].delivery.request.operation;
                operation.call().expect("only a call takes a turn")
            }
            TurnCause::Task(task) => &task.call,
            TurnCause::MigrationStep(step) => &step.call,
        }
    }

    #[inline]
    pub fn caller(&self) -> &Caller {
        match &self.turn.cause {
            TurnCause::Requests(calls) => calls[self.nth].caller(),
            TurnCause::Task(task) => &task.caller,
            TurnCause::MigrationStep(step) => &step.caller,
        }
    }

    #[inline]
    pub fn claims(&self) -> Option<&Claims> {
        match &self.turn.cause {
            TurnCause::Requests(calls) => calls[self.nth].delivery.request.claims.as_ref(),
            TurnCause::Task(_) | TurnCause::MigrationStep(_) => None,
        }
    }

    #[inline]
    pub fn trace(&self) -> Option<&TraceId> {
        match &self.turn.cause {
            TurnCause::Requests(calls) => calls[self.nth].delivery.request.trace.as_deref(),
            TurnCause::Task(task) => task.due.lineage.trace.as_ref(),
            TurnCause::MigrationStep(_) => None,
        }
    }

    /// A migration's step counts too, since nobody would send it again.
    pub fn is_for_task(&self) -> bool {
        !matches!(self.turn.cause, TurnCause::Requests(_))
    }

    /// Whether a client or a callback is to hear of its failure.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        match &self.turn.cause {
            TurnCause::Requests(_) => true,
            TurnCause::Task(task) => has_callback(&task.due.task),
            TurnCause::MigrationStep(_) => false,
        }
    }

    /// Moves on to a later call of the same turn.
    #[inline]
    pub fn follow(&mut self, later: &Self) {
        assert!(Arc::ptr_eq(&self.turn, &later.turn));
        (self.nth, self.version) = (later.nth, later.version);
    }
}

pub fn has_callback(task: &Task) -> bool {
    matches!(task, Task::Message { message, .. } if message.reply.is_some())
}

impl OwnerTurn {
    #[inline]
    fn object(&self) -> &ObjectKey {
        match &self.cause {
            TurnCause::Requests(calls) => &calls[0].delivery.request.object,
            TurnCause::Task(task) => &task.object,
            TurnCause::MigrationStep(step) => &step.object,
        }
    }

    fn tenant_rows(&self) -> &TenantRows {
        self.view.as_ref().expect("no handler has a turn that has ended")
    }

    fn all_rows(&self) -> &SpaceView {
        &self.tenant_rows().0
    }
}

/// Few turns ask where their rows come from, so that is found only then.
impl Rows for OwnerTurn {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        if self.paused_migration().is_some() {
            return ConvertedRows(self.tenant_rows()).get(key);
        }
        let written = self.notes.written.as_ref().and_then(|written| written.get(key));
        written.unwrap_or_else(|| self.tenant_rows().get(key))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        match &self.notes.written {
            Some(written) => written.rows.lock().scan(self.tenant_rows(), range, direction, limit),
            None if self.paused_migration().is_some() => {
                ConvertedRows(self.tenant_rows()).scan(range, direction, limit)
            }
            None => self.tenant_rows().scan(range, direction, limit),
        }
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        match self.notes.written.is_some() || self.paused_migration().is_some() {
            true => Stride::of(self.scan(range, Direction::Ascending, limit), limit),
            false => self.tenant_rows().stride(range, limit),
        }
    }

    fn note_time_read(&self) {
        self.notes.has_read_time.store(true, Relaxed);
    }

    fn note_unmigrated(&self) {
        self.notes.is_unmigrated.store(true, Relaxed);
    }

    #[inline]
    fn paused_migration(&self) -> Option<&PausedMigration> {
        if let TurnCause::MigrationStep(step) = &self.cause { Some(&step.paused) } else { None }
    }

    fn tenant(&self) -> &str {
        self.object().tenant()
    }

    fn nonce(&self) -> u64 {
        xxh3_64(&codec::encode(&(self.node, self.object())))
    }

    fn lives(&self) -> Vec<u64> {
        let name = |life: u64| xxh3_64(&codec::encode(&(life, self.object())));
        lives::of(self.all_rows(), self.cluster).into_iter().map(name).collect()
    }

    fn is_restored_since_0_4(&self) -> bool {
        lives::is_restored_since_0_4(&lives::of(self.all_rows(), self.cluster))
    }

    fn recoveries(&self) -> u64 {
        self.recoveries
    }

    fn is_put_back(&self) -> bool {
        lives::is_put_back(&lives::of(self.all_rows(), self.cluster))
    }

    fn restored_from(&self) -> Option<u64> {
        let own = || self.all_rows().read::<Vec<FileId>>(RECEIPTS)?.pop();
        self.retired_receipt.or_else(own).map(|file| file.0)
    }

    fn timer(&self, name: &str) -> Option<Call> {
        call_of_timer(self.all_rows(), name)
    }

    fn lacks_visits_until(&self) -> Timestamp {
        self.all_rows().read(LOST_VISITS_ROW).unwrap_or_default()
    }
}
