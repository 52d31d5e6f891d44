//! When a checkpoint is due.

use std::time::Duration;

use fastrand::Rng;
use roost_types::time::Instant;

/// About how long a change stays in memory on a quiet node. The space of a removed row comes back
/// only after a checkpoint, and is promised within a minute.
const CHECKPOINT_AGE: Duration = Duration::from_secs(30);

/// Replayed changes have waited already, for nobody knows how long, so they get this part of that.
const REPLAYED_SHARE: u32 = 8;

/// Leaders pause once this many checkpoints' worth of changes wait behind the one in flight.
const MAX_BACKLOG: usize = 4;

/// No node's own limit for that backlog reaches this many checkpoints of the usual size.
const OUTRUN_BY: usize = 2 * MAX_BACKLOG;

/// Measures what has built up since the last checkpoint began.
pub(super) struct Schedule {
    /// Both limits are drawn anew each time, so that nodes which share a disk or a shard, and so
    /// see the same writes, do not checkpoint together.
    limit_bytes: usize,
    limit_age: Duration,
    pub log_bytes: usize,
    pub memory_bytes: usize,
    due_at: Option<Instant>,
}

impl Schedule {
    pub fn new(checkpoint_bytes: usize, random: &mut Rng) -> Self {
        let scale = 0.6 + 0.8 * random.f64();
        Self {
            limit_bytes: (checkpoint_bytes as f64 * scale) as usize,
            limit_age: CHECKPOINT_AGE.mul_f64(scale),
            log_bytes: 0,
            memory_bytes: 0,
            due_at: None,
        }
    }

    pub fn on_replayed(&mut self, log_bytes: usize) {
        self.log_bytes = log_bytes;
        if log_bytes > 0 {
            self.limit_age /= REPLAYED_SHARE;
        }
    }

    /// Starts the clock if there is something to write.
    pub fn observe(&mut self, now: Instant) {
        if self.bytes() > 0 && self.due_at.is_none() {
            self.due_at = Some(now + self.limit_age);
        }
    }

    pub fn due_at(&self) -> Option<Instant> {
        if self.is_full() { Some(Instant::default()) } else { self.due_at }
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > self.limit_bytes
    }

    pub fn is_far_overdue(&self) -> bool {
        self.bytes() > MAX_BACKLOG * self.limit_bytes
    }

    pub fn is_outrun(&self, checkpoint_bytes: usize) -> bool {
        self.bytes() > OUTRUN_BY * checkpoint_bytes
    }

    pub fn bytes(&self) -> usize {
        self.log_bytes.max(self.memory_bytes)
    }
}
