//! Catching a member up from a copy of the rows, when the log no longer reaches back to it.
//!
//! The leader reads from a view that later writes do not change, and all its copies share one byte
//! budget, so a repair never crowds out requests.

use std::collections::VecDeque;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Rows, Stride};

use super::host::Host;
use super::ledger::{Holding, Ledger, Record};
use super::log::Base;
use super::message::{Chunk, Has, Task};
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::replication::Courier;
use super::timing::{REPAIR_GRACE, SILENCE};
use crate::storage::{Patch, ShardView, Space, WriteSet};
use crate::time::Instant;

const BYTES_PER_SECOND: f64 = (32 << 20) as f64;

/// Small enough that reading or installing one holds no request up for long.
const CHUNK_BYTES: usize = 32 << 10;

/// What finding a space costs, counted as bytes, so that many tiny ones are paced too.
const SPACE_COST_BYTES: usize = 256;

const MAX_ROWS_PER_SCAN: usize = 32;

/// Enough to use the budget across an ocean.
const CHUNKS_IN_FLIGHT: usize = 64;

const RESEND_AFTER: Duration = Duration::from_millis(500);

/// Paces the copies that one node sends.
#[derive(Default)]
pub struct Budget {
    next_at: Instant,
}

impl Budget {
    fn spend(&mut self, now: Instant, bytes: usize) {
        self.next_at = now + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
    }
}

/// A copy on its way to one follower.
#[derive(Default)]
pub struct Transfer {
    /// `None` until the budget allows the first chunk.
    source: Option<Source>,
    /// Not yet acknowledged, in order.
    chunks: VecDeque<Chunk>,
    /// How many of `chunks` have been sent since sending last began again.
    sent: usize,
    resend_at: Instant,
    /// The follower was dropping chunks when it last spoke.
    was_full: bool,
}

struct Source {
    began: Instant,
    base: Base,
    view: ShardView,
    chunks_read: u32,
    /// Follows what fitted last, since a row that does not fit a chunk is read again for the next.
    rows_per_scan: usize,
    /// The space to read next, and the last of its rows that was read. `None` at the end.
    cursor: Option<(Space, Option<Bytes>)>,
}

impl Source {
    fn new(now: Instant, ledger: &Ledger, host: &Host) -> Self {
        let view = host.storage.shard_view(ledger.shard);
        let cursor = view.next_known_space(Bound::Unbounded).map(|space| (space, None));
        let base = ledger.committed_base();
        Self { began: now, base, view, chunks_read: 0, rows_per_scan: 1, cursor }
    }

    fn is_exhausted(&self) -> bool {
        self.chunks_read > 0 && self.cursor.is_none()
    }

    fn read_chunk(&mut self) -> Chunk {
        let mut patches = Vec::new();
        let mut bytes = 0;
        while bytes < CHUNK_BYTES
            && let Some((space, after)) = self.cursor.take()
        {
            let start = after.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
            let Stride { rows, mut more_after } =
                self.view.space(&space).stride((start, Bound::Unbounded), self.rows_per_scan);
            let has_stopped_early = rows.len() < self.rows_per_scan && more_after.is_some();
            let mut patch = Patch::default();
            for (key, value) in rows {
                if bytes >= CHUNK_BYTES {
                    more_after = patch.rows.keys().next_back().cloned();
                    break;
                }
                bytes += key.len() + value.len();
                patch.rows.insert(key, Some(value));
            }
            self.rows_per_scan = match bytes < CHUNK_BYTES {
                true => (2 * self.rows_per_scan).min(MAX_ROWS_PER_SCAN),
                false => patch.rows.len().max(1),
            };
            bytes += if has_stopped_early { CHUNK_BYTES } else { SPACE_COST_BYTES };
            self.cursor = match more_after {
                None => {
                    self.view.next_known_space(Bound::Excluded(&space)).map(|next| (next, None))
                }
                after => Some((space.clone(), after)),
            };
            patches.extend((!patch.rows.is_empty()).then_some((space, patch)));
        }
        self.chunks_read += 1;
        Chunk {
            copy: self.began,
            number: self.chunks_read - 1,
            is_last: self.cursor.is_none(),
            base: self.base.clone(),
            rows: WriteSet::of(patches.iter().map(|(space, patch)| (space, patch))),
        }
    }
}

impl Transfer {
    fn has_more(&self) -> bool {
        let can_read = !self.source.as_ref().is_some_and(Source::is_exhausted);
        self.sent < self.chunks.len() || (can_read && self.chunks.len() < CHUNKS_IN_FLIGHT)
    }

    pub fn wake_at(&self, budget: &Budget) -> Option<Instant> {
        self.has_more().then_some(budget.next_at)
    }

    fn next_chunk(&mut self, now: Instant, ledger: &Ledger, host: &Host) -> Chunk {
        if self.sent == 0 {
            self.resend_at = now + RESEND_AFTER;
        }
        if self.sent == self.chunks.len() {
            let source = self.source.get_or_insert_with(|| Source::new(now, ledger, host));
            self.chunks.push_back(source.read_chunk());
        }
        self.sent += 1;
        self.chunks[self.sent - 1].clone()
    }
}

impl Progress {
    pub fn needs_copy(&mut self, now: Instant) {
        self.transfer = Some(Transfer { resend_at: now, ..Transfer::default() });
    }

    /// Starts, advances or ends the follower's copy, by what it says that it has.
    pub fn follow_copy(&mut self, now: Instant, has: Has) {
        let Some(transfer) = &mut self.transfer else {
            if !matches!(has, Has::Log(_)) {
                self.needs_copy(now);
            }
            return;
        };
        let Some(source) = &transfer.source else { return };
        match has {
            Has::Log(index) if index >= source.base.position.index => {
                self.transfer = None;
                self.resume_after(now, index);
            }
            Has::Chunks { copy, count, is_full } if copy == source.began => {
                while transfer.chunks.pop_front_if(|chunk| chunk.number < count).is_some() {
                    transfer.sent = transfer.sent.saturating_sub(1);
                    transfer.resend_at = now + RESEND_AFTER;
                }
                // Waiting for the timeout would cost that long for each of its checkpoints.
                if std::mem::replace(&mut transfer.was_full, is_full) && !is_full {
                    transfer.sent = 0;
                }
            }
            // It has a tombstone that is newer than the copy.
            Has::Nothing if now - source.began >= SILENCE => self.needs_copy(now),
            _ => {}
        }
    }
}

impl Courier<'_> {
    pub fn send_chunk(&self, host: &mut Host, follower: &mut Progress) {
        if self.now - follower.heard >= REPAIR_GRACE {
            follower.transfer = None; // It holds a view of the rows, and the log since.
        }
        let is_silent = follower.is_silent(self.now);
        let Some(transfer) = &mut follower.transfer else { return };
        if self.now >= transfer.resend_at && !is_silent {
            transfer.sent = 0;
        }
        if transfer.has_more() && self.now >= host.copy_budget.next_at {
            let chunk = transfer.next_chunk(self.now, self.ledger, host);
            let bytes = chunk.rows.len().max(if chunk.is_last { 0 } else { CHUNK_BYTES });
            host.copy_budget.spend(self.now, bytes);
            self.send(host, follower, Task::Copy(chunk));
        }
    }
}

impl Replica {
    pub fn on_chunk(&mut self, host: &mut Host, chunk: Chunk) {
        self.owe_ack();
        let Role::Following(following) = &mut self.role else { return };
        let Chunk { copy, number, is_last, base, rows } = chunk;
        let index = base.position.index;
        if self.ledger.is_whole() && self.ledger.log().contains(base.position) {
            following.verified = following.verified.max(index);
            return;
        }
        let is_new = self.copy.is_none_or(|(current, _)| copy > current);
        let undoes_tombstone =
            self.ledger.holding() == Holding::Tombstone && index < self.ledger.commit();
        if is_new && number == 0 && !undoes_tombstone {
            // The base was committed without this member, so three others hold all that it drops.
            let reset = Record::Reset { base, holding: Holding::Partial };
            self.ledger.record(&mut host.storage, reset);
            (self.copy, following.verified) = (Some((copy, 0)), index);
        }
        let is_next =
            self.ledger.holding() == Holding::Partial && self.copy == Some((copy, number));
        // Copies can come faster than checkpoints take them. What is dropped here comes again.
        if is_next && !host.storage.is_behind() {
            self.copy = Some((copy, number + 1));
            self.ledger.record(&mut host.storage, Record::Chunk { rows, is_last });
        }
    }
}
