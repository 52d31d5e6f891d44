//! The source's side of a move: copies an object while it goes on serving.
//!
//! Its changes go beside its pages, through the [`Copier`]. When the target has
//! committed every chunk and little has changed since, the rest leaves with the object itself.
//! If changes outrun the copy, a move that a person asked for slows the object's writers, and any
//! other is given up.

use std::time::Duration;

use bytes::Bytes;
use roost_storage::copier::{Backpressure, Copier, Limits};
use roost_types::background::Job;
use roost_types::ids::{LogIndex, ObjectKey, ShardId};
use roost_types::request::Delivery;
use roost_types::time::Instant;

use super::bookmark::{BOOKMARK_EVERY, ResumePoint};
use super::reader::{ChunkReader, Phase};
use super::{Destination, Migrations};
use crate::channel::passwords;
use crate::gates::HeldOutput;
use crate::messages::{
    ChannelRecord, ChunkAck, Invitation, MigrationChunk, MoveReason, OwnerPayload, StoredChunks,
    TransferId,
};
use crate::object::Object;
use crate::rows::{BOOKMARKS, TRANSFERS};
use crate::txn::{ChangeBuffer, TxnState};

/// How long the target may take to store a first chunk.
const FIRST_STALL: Duration = Duration::from_secs(4);

/// A copy that has begun is worth keeping through a failover or two of its target.
const STALL: Duration = Duration::from_secs(15);

/// Of sending a row, and of staging and applying it at the target. Paced by their bytes alone, small
/// rows fill the threads at both ends. `journal/large-moves.md` has the figures.
const COPIED_ROW_COST: Duration = Duration::from_micros(3);

/// How often to look whether a read on another thread has ended.
const AWAIT_PAGES_EVERY: Duration = Duration::from_millis(1);

/// Why a move was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AbortReason {
    #[error("the shard that was to take it stopped answering")]
    Stalled,
    #[error("the shard that was to take it refused it")]
    Refused,
    #[error("it changed faster than it could be copied")]
    Outrun,
    #[error("the nodes were too busy to copy so much for so small a gain")]
    TooCostly,
    #[error("its shard changed its leader")]
    NewLeader,
    #[error("the time of its shard is behind the wall clocks, so its timers might ring early")]
    Late,
    #[error("the shard that was to take it has another time: see `roost accept-time`")]
    ForeignTime,
    #[error("it was no longer wanted")]
    Cancelled,
}

#[derive(Clone)]
struct NumberedChunk {
    number: u32,
    chunk: MigrationChunk,
    /// Unless changes were left for the next chunk.
    mark: Option<ResumePoint>,
}

pub struct Transfer {
    pub destination: Destination,
    id: TransferId,
    /// Requests that wait for the object to be there.
    pub orders: Vec<Delivery>,
    /// It could not leave in one record. Finding that out again would cost each request a page.
    pub(super) must_copy: bool,
    /// Its pages are charged to the node's [`Ration`](super::ration::Ration).
    pub(super) is_rationed: bool,
    reader: ChunkReader,
    copier: Copier<NumberedChunk>,
    chunks_read: u32,
    chunks_stored: u32,
    /// What the target has committed, and the last mark among that which is in no bookmark.
    pub copied_bytes: u64,
    pub(super) stored_mark: Option<ResumePoint>,
    /// The log after this entry is needed to go on from the last bookmark.
    pub(super) bookmarked: Option<LogIndex>,
    pub(super) bookmark_at: Instant,
    backpressure: Backpressure,
    /// How much of the captured changes `backpressure` has been told of.
    charged_bytes: usize,
    is_slowing: bool,
    /// When the target's time was last known, or else when the transfer began.
    awaits_time_since: Instant,
    wake_at: Instant,
}

impl Transfer {
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    pub fn is_slowing(&self) -> bool {
        self.is_slowing
    }

    pub(super) fn stored_chunks(&self) -> StoredChunks {
        StoredChunks { transfer: self.id, count: self.chunks_stored }
    }

    /// Until its first bookmark, a transfer keeps the log for the mark that will be in it.
    pub(super) fn needs_log_after(&self) -> Option<LogIndex> {
        let mark = self.stored_mark.as_ref().or_else(|| self.copier.oldest()?.mark.as_ref());
        self.bookmarked
            .or(mark.filter(|_| self.destination.reason == MoveReason::Order).map(|it| it.written))
    }

    /// Until when writers must wait, if they must.
    fn review_backpressure(
        &mut self,
        now: Instant,
        limits: Limits,
        changed_bytes: usize,
    ) -> Option<Instant> {
        let charged_bytes = std::mem::replace(&mut self.charged_bytes, changed_bytes);
        self.backpressure.on_written(now, limits, changed_bytes.saturating_sub(charged_bytes));
        self.backpressure.closed_until(now, limits)
    }

    fn abort_reason(&self, now: Instant, limits: Limits, changed: usize) -> Option<AbortReason> {
        let timeout = if self.copied_bytes == 0 { FIRST_STALL } else { STALL };
        // Only callers can be slowed, and only for a move that a person asked for.
        let is_outrun = changed > limits.backlog_bytes
            || (self.is_slowing && self.destination.reason != MoveReason::Order);
        let has_stalled = self.copier.stalled_for(now).max(now - self.awaits_time_since) > timeout;
        has_stalled.then_some(AbortReason::Stalled).or(is_outrun.then_some(AbortReason::Outrun))
    }
}

impl Migrations<'_, '_> {
    /// Replaces any transfer of the object that is under way.
    pub(super) fn begin_transfer(
        &mut self,
        object: &Object,
        destination: Destination,
    ) -> &mut Transfer {
        self.abort_transfer(&object.key);
        let move_number = object.header.move_number;
        let Destination { confined_to, reason, .. } = destination.clone();
        let object = object.key.clone();
        let invitation = ChannelRecord::Invite(Invitation {
            object: object.clone(),
            move_number,
            confined_to,
            reason,
        });
        let via = self.channels.send_record(self.txn, destination.shard, &invitation);
        let reader = ChunkReader::new(Phase::Rows { start: Bytes::new() });
        let id = TransferId { move_number, invitation: via.seq };
        self.open_transfer(&object, id, destination, reader)
    }

    pub(super) fn open_transfer(
        &mut self,
        key: &ObjectKey,
        id: TransferId,
        destination: Destination,
        reader: ChunkReader,
    ) -> &mut Transfer {
        self.txn.put(&TRANSFERS, key.as_bytes().clone(), &(destination.shard, id));
        self.txn.state.start_capture(key.into());
        self.budget.lock().count_transfer(self.txn.shard);
        let now = self.txn.cx.now.instant;
        let transfer = Transfer {
            copier: Copier::new(now, self.txn.resend_timeout(destination.shard) * 2),
            destination,
            id,
            orders: Vec::new(),
            must_copy: false,
            is_rationed: false,
            reader,
            chunks_read: 0,
            chunks_stored: 0,
            copied_bytes: 0,
            stored_mark: None,
            bookmarked: None,
            bookmark_at: now + BOOKMARK_EVERY,
            backpressure: Backpressure::default(),
            charged_bytes: 0,
            is_slowing: false,
            awaits_time_since: now,
            wake_at: now,
        };
        self.state.transfers.entry(key.clone()).insert_entry(transfer).into_mut()
    }

    pub fn abort_transfer(&mut self, key: &ObjectKey) {
        self.give_up_transfer(key, AbortReason::Cancelled);
    }

    /// Ends any transfer of an object that is about to leave whole for `target`. Its arrival there
    /// drops what was copied.
    pub(super) fn supersede_transfer(&mut self, key: &ObjectKey, target: ShardId) {
        let is_same = |it: &Transfer| it.destination.shard == target && it.orders.is_empty();
        if self.state.transfer(key).is_some_and(is_same) {
            self.state.transfers.remove(key);
            self.close_transfer(key);
        } else {
            self.abort_transfer(key);
        }
    }

    fn give_up_transfer(&mut self, key: &ObjectKey, abort_reason: AbortReason) {
        if let Some(transfer) = self.state.transfers.remove(key) {
            self.log_abort(key.clone(), transfer.destination.shard, transfer.id, abort_reason);
            self.fail_orders(transfer.orders);
            self.txn.log().discard(transfer.reader);
        }
    }

    pub(super) fn log_abort(
        &mut self,
        object: ObjectKey,
        target: ShardId,
        transfer: TransferId,
        why: AbortReason,
    ) {
        self.txn.cx.counters.moves_aborted += 1;
        self.budget.lock().note_outcome(&object, Some(why));
        self.close_transfer(&object);
        self.channels.send_record(self.txn, target, &ChannelRecord::Abort { object, transfer });
    }

    fn close_transfer(&mut self, key: &ObjectKey) {
        self.txn.remove(&TRANSFERS, key.as_bytes().clone());
        self.txn.remove(&BOOKMARKS, key.as_bytes().clone());
        self.txn.state.end_capture(&key.into());
    }

    pub fn on_chunk_ack(
        &mut self,
        from: ShardId,
        key: &ObjectKey,
        id: TransferId,
        progress: ChunkAck,
    ) {
        let is_current =
            |transfer: &&mut Transfer| transfer.id == id && transfer.destination.shard == from;
        let Some(transfer) = self.state.transfers.get_mut(key).filter(is_current) else { return };
        let ChunkAck::Stored { count, missed } = progress else {
            return self.give_up_transfer(key, AbortReason::Refused);
        };
        let now = self.txn.cx.now.instant;
        let taken = transfer.copier.acknowledge(now, |chunk| {
            let is_stored = chunk.number < count;
            if is_stored && chunk.mark.is_some() {
                transfer.stored_mark.clone_from(&chunk.mark);
            }
            is_stored
        });
        transfer.chunks_stored = transfer.chunks_stored.max(count);
        transfer.copied_bytes += taken as u64;
        transfer.backpressure.on_taken(now, taken);
        if let Some(pass) = missed {
            transfer.copier.go_back(pass);
        }
    }

    /// Sends what is due. Returns the transfer, for [`Self::cut_over`], once little is left.
    pub fn advance_transfer(&mut self, key: &ObjectKey) -> Option<Transfer> {
        let (now, limits) = (self.txn.cx.now.instant, self.txn.cx.scheduler.limits);
        let shares_time = self.shares_time_with(self.state.transfer(key)?.destination.shard);
        if self.txn.cx.clock.is_late() {
            self.give_up_transfer(key, AbortReason::Late);
        } else if shares_time == Some(false) {
            self.give_up_transfer(key, AbortReason::ForeignTime);
        }
        let mut transfer = self.state.transfers.remove(key)?;
        if shares_time.is_some() {
            transfer.awaits_time_since = now;
        }
        let changed_bytes = changes(self.txn.state, key).bytes();
        if shares_time.is_some()
            && !transfer.reader.has_more()
            && transfer.copier.is_idle()
            && transfer.reader.end_round(changed_bytes, limits)
        {
            return Some(transfer);
        }
        let slowed_until = transfer.review_backpressure(now, limits, changed_bytes);
        let was_slowing = std::mem::replace(&mut transfer.is_slowing, slowed_until.is_some());
        self.txn.cx.counters.writers_slowed += u64::from(transfer.is_slowing && !was_slowing);
        let pages_at = self.send_chunks(key, &mut transfer);
        self.write_bookmark(key, &mut transfer);
        let check_at = now + self.txn.resend_timeout(transfer.destination.shard);
        let timers = transfer.copier.wake_at().into_iter().chain(slowed_until).chain(pages_at);
        transfer.wake_at = timers.fold(check_at, Instant::min);
        let abort_reason = transfer.abort_reason(now, limits, changes(self.txn.state, key).bytes());
        let is_too_costly = transfer.is_rationed
            && transfer.reader.has_more()
            && self.budget.lock().ration.is_overdrawn(now);
        self.state.transfers.insert(key.clone(), transfer);
        if let Some(why) = abort_reason.or(is_too_costly.then_some(AbortReason::TooCostly)) {
            self.give_up_transfer(key, why);
        }
        None
    }

    /// Sends the object with the last of its changes. Returns the requests that waited for this.
    pub fn cut_over(&mut self, object: &mut Object, transfer: Transfer) -> Vec<Delivery> {
        let remainder = changes(self.txn.state, &object.key).take_all();
        self.close_transfer(&object.key);
        self.budget.lock().note_outcome(&object.key, None);
        self.rely_on(&object.key, transfer.destination.shard, transfer.stored_chunks());
        let orders = self.orders_met_at(&transfer.destination, transfer.orders);
        self.depart(object, transfer.destination, Some(transfer.id), remainder);
        orders
    }

    pub(super) fn rely_on(&mut self, key: &ObjectKey, target: ShardId, chunks: StoredChunks) {
        self.channels.send_record(self.txn, target, &ChannelRecord::Copied(key.clone(), chunks));
    }

    /// There is always a first chunk, even if empty, since its answer is the target's consent.
    /// Returns when to look again for pages that are being read.
    fn send_chunks(&mut self, key: &ObjectKey, transfer: &mut Transfer) -> Option<Instant> {
        let Transfer { reader, copier, chunks_read, id, destination, is_rationed, .. } = transfer;
        let (now, target, space) = (self.txn.cx.now.instant, destination.shard, key.into());
        if !self.channels.is_acknowledged(target, id.invitation) {
            return None;
        }
        self.attempts.finish_reading(self.txn);
        let committed = self.txn.log().committed();
        let awaits_pages = loop {
            let awaits_pages = reader.awaits_pages();
            let (rows, changes) = (self.txn.space(&space), changes(self.txn.state, key));
            let read = (reader.has_more() && !awaits_pages).then_some(|limits| {
                let (chunk, weight) = reader.read(key, rows, changes, self.attempts, limits);
                let mark = changes.is_empty().then(|| reader.mark(committed));
                *chunks_read += 1;
                (NumberedChunk { number: *chunks_read - 1, chunk, mark }, weight)
            });
            let Some((pass, NumberedChunk { number, chunk, .. })) =
                copier.poll(now, &mut self.txn.cx.scheduler, read)
            else {
                break awaits_pages;
            };
            reader.take_task().into_iter().for_each(|task| self.txn.log().read_aside(task));
            let (scheduler, cost) =
                (&mut self.txn.cx.scheduler, COPIED_ROW_COST * reader.take_row_count());
            if !cost.is_zero() {
                scheduler.charge(Job::Copies, now, cost);
            }
            if *is_rationed {
                self.budget
                    .lock()
                    .ration
                    .charge(now, cost + scheduler.limits.time_for(chunk.bytes()));
            }
            let object = key.clone();
            let body = OwnerPayload::Chunk { object, transfer: *id, number, pass, chunk };
            let chunk =
                HeldOutput::Message(target, passwords::attach(self.txn, target, body).into());
            self.output.hold(self.txn.last_write(&space), chunk);
        };
        transfer.charged_bytes = changes(self.txn.state, key).bytes();
        awaits_pages.then_some(now + AWAIT_PAGES_EVERY)
    }
}

pub(super) fn changes<'s>(state: &'s mut TxnState, key: &ObjectKey) -> &'s mut ChangeBuffer {
    state.capture(&key.into()).expect("a transfer captures its object's changes")
}
