//! The row that says whether an object is in a shard, and what the runtime knows of it.

use std::ops::Bound;
use std::time::Duration;

use bytes::{Buf, Bytes};
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_storage::{SpaceView, join, with_joined};
use roost_types::ids::{MoveNumber, SiteId, Version};
use roost_types::request::Location;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::TaskId;
use super::convergence::Convergence;
use super::generations::Generations;
use super::layout::{DATA_PREFIX, HEADER_ROW, RowsExt};
use crate::placement::Hysteresis;

/// What an object's space in one shard says of the object. At most one shard says `Here`.
pub enum Presence {
    Here(Header),
    Left(Location),
    Unknown,
}

/// The header's row, as it is stored.
#[derive(Serialize, Deserialize)]
pub enum HeaderRow<H = Header> {
    Here(H),
    Left(Location),
    Unknown,
    /// Here, with a time that is ahead of the cluster's.
    Ahead(H, Convergence),
}

impl Presence {
    pub fn of(space: &impl Rows) -> Self {
        match space.read(HEADER_ROW).unwrap_or(HeaderRow::Unknown) {
            HeaderRow::Here(header) => Self::Here(header),
            HeaderRow::Ahead(header, convergence) => Self::Here(Header { convergence, ..header }),
            HeaderRow::Left(location) => Self::Left(location),
            HeaderRow::Unknown => Self::Unknown,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub version: Version,
    pub move_number: MoveNumber,
    /// Of the tenant's rows. `None` while the object is empty: deleted, or never yet written.
    pub schema: Option<u32>,
    /// The only sites that may hold a copy, unless empty. Sorted.
    pub confined_to: Vec<SiteId>,
    pub(crate) pinned: bool,
    /// Someone chose the object's site, so its first write does not.
    pub(crate) placed: bool,
    /// Until then, requests from the site that set the object up for others do not draw it.
    pub(crate) set_up_from: Option<(SiteId, Timestamp)>,
    pub(crate) hysteresis: Hysteresis,
    /// The object's clock, as last stored. No turn sees an earlier time.
    pub(crate) time: Timestamp,
    /// How `time` runs on. It is stored beside the header, and begins anew after a move.
    #[serde(skip)]
    pub(crate) convergence: Convergence,
    /// The first task of the task queue.
    pub(crate) next_task: Option<TaskId>,
    /// The last number given to a task, an effect or a message.
    pub(crate) serial: u64,
    /// Messages that wait behind others.
    pub(crate) unsent: u32,
    /// Receivers that have yet to acknowledge messages, and callbacks that have yet to answer.
    pub(crate) awaited: u32,
    /// Every idempotency key of the object is in one of these.
    pub(crate) keys: Generations,
    /// The object's row among the shard's alarms. Never later than its next work. Unlike the
    /// times of tasks, it is in the cluster's time.
    pub(crate) alarm: Option<Timestamp>,
    /// An import has begun and not ended, so the rows are not whole.
    pub importing: bool,
}

impl Header {
    /// Whether its owner is moving rows from a backup into the place of its data. The import of a
    /// whole file fills only empty objects, and sets their schema last.
    pub(crate) fn is_being_replaced(&self) -> bool {
        self.importing && self.schema.is_some()
    }

    /// Unlike an object that is being replaced, it has only some of its tasks, and may yet lose those.
    pub(crate) fn is_partly_imported(&self) -> bool {
        self.importing && self.schema.is_none()
    }

    pub(crate) fn row(&self) -> HeaderRow<&Self> {
        if self.convergence == Convergence::default() {
            HeaderRow::Here(self)
        } else {
            HeaderRow::Ahead(self, self.convergence)
        }
    }

    /// The convergence that restarts the object's time, if that is stuck in the future.
    pub(crate) fn restarted_time(&self, now: Timestamp) -> Option<Convergence> {
        self.convergence.restarted(self.time, now)
    }

    /// In the cluster's time, if the object lasts for `idle` after a write at `written`.
    pub(crate) fn expires_at(&self, written: Timestamp, idle: Duration) -> Option<Timestamp> {
        self.schema.map(|_| self.convergence.cluster_time(written + idle))
    }

    /// A serial is above the version, and a later life of the id starts with a version above every
    /// serial of this one. So the number of a piece of failed work never comes to name another.
    pub(crate) fn next_serial(&mut self) -> u64 {
        self.serial = self.serial.max(self.version.0) + 1;
        self.serial
    }
}

/// The tenant's rows of an object's space, without their prefix.
#[derive(Clone)]
pub struct TenantRows<R = SpaceView>(pub R);

impl<R: Rows> Rows for TenantRows<R> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        with_joined(DATA_PREFIX, key, |row| self.0.get(row))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = within(DATA_PREFIX, range, |range| self.0.scan(range, direction, limit));
        unprefixed(DATA_PREFIX, rows)
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let Stride { rows, more_after } =
            within(DATA_PREFIX, range, |range| self.0.stride(range, limit));
        let more_after = more_after.map(|key| key.slice(DATA_PREFIX.len()..));
        Stride { rows: unprefixed(DATA_PREFIX, rows), more_after }
    }
}

/// Gives `read` a range of the tenant's keys as one of the object's rows.
pub(super) fn within<T>(
    prefix: &[u8],
    (start, end): KeyRange<'_>,
    read: impl FnOnce(KeyRange<'_>) -> T,
) -> T {
    let prefixed = |bound: Bound<&[u8]>, otherwise| match bound {
        Bound::Unbounded => otherwise,
        bound => bound.map(|key| join(&[prefix, key])),
    };
    let (last, first) = prefix.split_last().expect("a prefix is not empty");
    let start = prefixed(start, Bound::Included(prefix.into()));
    let end = prefixed(end, Bound::Excluded(join(&[first, &[last + 1]])));
    read((start.as_ref().map(|key| &key[..]), end.as_ref().map(|key| &key[..])))
}

pub(super) fn unprefixed(prefix: &[u8], mut rows: Vec<(Bytes, Bytes)>) -> Vec<(Bytes, Bytes)> {
    rows.iter_mut().for_each(|(key, _)| key.advance(prefix.len()));
    rows
}
