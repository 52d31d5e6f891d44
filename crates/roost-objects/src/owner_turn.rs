//! A turn on an object's owner: its cause, and all that its handler can read.
//!
//! It is one allocation, which the handler shares with whoever will end the turn. So beginning a turn
//! copies no part of its request, and passing it about moves a pointer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use roost_api::runtime::{Call, Caller, Direction, KeyRange, Release, Rows, Stride};
use roost_storage::SpaceView;
use roost_types::background::Job;
use roost_types::codec;
use roost_types::ids::{ClusterId, Incarnation, ObjectKey, ShardId, Term, Version};
use roost_types::request::Delivery;
use roost_types::time::{Instant, Timestamp};
use roost_types::trace::TraceId;
use xxhash_rust::xxh3::xxh3_64;

use super::object::InstanceId;
use super::requests::Serving;
use super::rows::{FileId, RECEIPTS, RowsExt, TenantRows, lives};
use super::tasks::{DueTask, Task};

/// What is needed to finish a turn.
pub struct OwnerTicket {
    pub turn: Arc<OwnerTurn>,
    /// If it is background work.
    pub(crate) charged_to: Option<Job>,
}

/// It is cloned only to end it while its handler still runs.
#[derive(Clone)]
pub struct OwnerTurn {
    pub(crate) cause: TurnCause,
    pub time: Timestamp,
    pub version: Version,
    pub schema: Option<u32>,
    /// What to run it with, unless its class is compiled in.
    pub release: Option<Release>,
    /// Until it ends. A write under a view would copy what it changes.
    pub(crate) view: Option<TenantRows>,
    pub(crate) has_read_time: TimeRead,
    pub(crate) shard: ShardId,
    pub(crate) term: Term,
    pub(crate) instance: InstanceId,
    pub(crate) began: Instant,
    pub(crate) cluster: ClusterId,
    /// No other cluster has it.
    pub(crate) node: Incarnation,
    pub(crate) recoveries: u64,
    /// The last receipt of an id that is unborn, and so has none among its rows.
    pub(crate) retired_receipt: Option<FileId>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly every one is the large variant")]
pub enum TurnCause {
    Request(Serving),
    Task(Box<TaskCall>),
}

#[derive(Clone)]
pub struct TaskCall {
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
    pub due: DueTask,
}

/// Set by the handler.
#[derive(Default)]
pub struct TimeRead(pub AtomicBool);

impl Clone for TimeRead {
    fn clone(&self) -> Self {
        Self(self.0.load(Relaxed).into())
    }
}

impl TurnCause {
    pub fn passable_read(&self) -> Option<&Serving> {
        match self {
            Self::Request(serving) if serving.reads_version.is_some() => Some(serving),
            _ => None,
        }
    }
}

impl OwnerTicket {
    pub(crate) fn into_delivery(self) -> Option<Delivery> {
        match Arc::unwrap_or_clone(self.turn).cause {
            TurnCause::Request(serving) => Some(serving.delivery),
            TurnCause::Task(..) => None,
        }
    }
}

impl OwnerTurn {
    #[inline]
    pub fn object(&self) -> &ObjectKey {
        match &self.cause {
            TurnCause::Request(serving) => &serving.delivery.request.object,
            TurnCause::Task(task) => &task.object,
        }
    }

    #[inline]
    pub fn call(&self) -> &Call {
        match &self.cause {
            TurnCause::Request(serving) => {
                serving.delivery.request.operation.call().expect("only a call takes a turn")
            }
            TurnCause::Task(task) => &task.call,
        }
    }

    #[inline]
    pub fn caller(&self) -> &Caller {
        match &self.cause {
            TurnCause::Request(serving) => serving.caller(),
            TurnCause::Task(task) => &task.caller,
        }
    }

    #[inline]
    pub fn trace(&self) -> Option<&TraceId> {
        match &self.cause {
            TurnCause::Request(serving) => serving.delivery.request.trace.as_deref(),
            TurnCause::Task(task) => task.due.lineage.trace.as_ref(),
        }
    }

    pub fn is_for_task(&self) -> bool {
        matches!(self.cause, TurnCause::Task(_))
    }

    /// Whether a client or a callback is to hear of the turn's failure.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        match &self.cause {
            TurnCause::Request(_) => true,
            TurnCause::Task(task) => has_callback(&task.due.task),
        }
    }

    fn tenant_rows(&self) -> &TenantRows {
        self.view.as_ref().expect("no handler has a turn that has ended")
    }

    fn all_rows(&self) -> &SpaceView {
        &self.tenant_rows().0
    }
}

pub fn has_callback(task: &Task) -> bool {
    matches!(task, Task::Message { message, .. } if message.reply.is_some())
}

/// Few turns ask where their rows come from, so that is found only then.
impl Rows for OwnerTurn {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.tenant_rows().get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.tenant_rows().scan(range, direction, limit)
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        self.tenant_rows().stride(range, limit)
    }

    fn note_time_read(&self) {
        self.has_read_time.0.store(true, Relaxed);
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
}
