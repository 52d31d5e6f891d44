//! The source's side of a move: copies an object while it goes on serving.
//!
//! Its changes go beside its pages, through the [`copier`](crate::copier). When the target has
//! committed every chunk and little has changed since, the rest leaves with the object itself.
//! If changes outrun the copy, a move that a person asked for slows the object's writers, and any
//! other is given up.

mod bookmark;
mod source;

use std::time::Duration;

use self::bookmark::{BOOKMARK_EVERY, Mark};
use self::source::{Phase, Source};
use super::attempts::Attempt;
use super::cargo::Cargo;
use super::inspect::MoveProgress;
use super::layout::{BOOKMARKS, TRANSFERS};
use super::letters::{Body, Record};
use super::moves::{Destination, Reason};
use super::object::Object;
use super::output_gate::Held;
use super::staging::{Invitation, Progress, TransferId};
use super::tenure::Owner;
use crate::copier::{Backpressure, Copier, Limits};
use crate::ids::{LogIndex, ObjectKey, ShardId};
use crate::request::{Delivery, Operation, Request};
use crate::storage::Patch;
use crate::time::Instant;

/// How long the target may take to store a first chunk.
const FIRST_STALL: Duration = Duration::from_secs(4);

/// A copy that has begun is worth keeping through a failover or two of its target.
const STALL: Duration = Duration::from_secs(15);

/// Why a move was given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Setback {
    #[error("the shard that was to take it stopped answering")]
    Stalled,
    #[error("the shard that was to take it refused it")]
    Refused,
    #[error("it changed faster than it could be copied")]
    Outrun,
    #[error("its shard changed its leader")]
    NewLeader,
    #[error("it was no longer wanted")]
    Cancelled,
}

#[derive(Clone)]
struct Chunk {
    number: u32,
    cargo: Cargo,
    /// Unless changes were left for the next chunk.
    mark: Option<Mark>,
}

pub(super) struct Transfer {
    pub destination: Destination,
    id: TransferId,
    /// Requests that wait for the object to be there.
    pub orders: Vec<Delivery>,
    source: Source,
    copier: Copier<Chunk>,
    chunks_read: u32,
    /// What the target has committed, and the last mark among that which is in no bookmark.
    copied_bytes: u64,
    stored_mark: Option<Mark>,
    /// The log after this entry is needed to go on from the last bookmark.
    bookmarked: Option<LogIndex>,
    bookmark_at: Instant,
    backpressure: Backpressure,
    /// How much of the source's changes `backpressure` has been told of.
    charged_bytes: usize,
    is_slowing: bool,
    wake_at: Instant,
}

impl Transfer {
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    pub fn note(&mut self, patch: &Patch) {
        self.source.note(patch);
    }

    pub fn note_attempt(&mut self, attempt: Attempt) {
        self.source.note_attempt(attempt);
    }

    pub fn progress(&self) -> MoveProgress {
        MoveProgress { copied_bytes: self.copied_bytes, slows_writes: self.is_slowing }
    }

    /// Until its first bookmark, a transfer keeps the log for the mark that will be in it.
    fn needs_log_after(&self) -> Option<LogIndex> {
        let mark = self.stored_mark.as_ref().or_else(|| self.copier.oldest()?.mark.as_ref());
        self.bookmarked
            .or(mark.filter(|_| self.destination.reason == Reason::Order).map(|it| it.written))
    }

    /// Until when writers must wait, if they must.
    fn review_backpressure(&mut self, now: Instant, limits: Limits) -> Option<Instant> {
        let changed_bytes = self.source.changed_bytes();
        let charged_bytes = std::mem::replace(&mut self.charged_bytes, changed_bytes);
        self.backpressure.on_written(now, limits, changed_bytes.saturating_sub(charged_bytes));
        self.backpressure.closed_until(now, limits)
    }

    fn setback(&self, now: Instant, limits: Limits) -> Option<Setback> {
        let patience = if self.copied_bytes == 0 { FIRST_STALL } else { STALL };
        // Timers and messages are never slowed, and nobody is for the sake of demand.
        let is_outrun = self.source.changed_bytes() > limits.backlog_bytes
            || (self.is_slowing && self.destination.reason != Reason::Order);
        let has_stalled = self.copier.stalled_for(now) > patience;
        has_stalled.then_some(Setback::Stalled).or(is_outrun.then_some(Setback::Outrun))
    }
}

impl Owner<'_> {
    /// Replaces any transfer of the object that is under way.
    pub fn begin_transfer(&mut self, object: &Object, destination: Destination) {
        self.abort_transfer(&object.key);
        let move_number = object.header.move_number;
        let invitation = Invitation {
            object: object.key.clone(),
            move_number,
            confined_to: destination.confined_to.clone(),
            reason: destination.reason,
        };
        let seq = self.send_record(destination.shard, &Record::Invite(invitation)).seq;
        let source = Source::new(Phase::Rows { start: bytes::Bytes::new() });
        let id = TransferId { move_number, invitation: seq };
        self.open_transfer(&object.key, id, destination, source);
    }

    fn open_transfer(
        &mut self,
        key: &ObjectKey,
        id: TransferId,
        destination: Destination,
        source: Source,
    ) -> &mut Transfer {
        self.put(&TRANSFERS, key.as_bytes().clone(), &(destination.shard, id));
        self.capacity.count_transfer();
        let now = self.cx.now.instant;
        let transfer = Transfer {
            copier: Copier::new(now, self.resend_timeout(destination.shard) * 2),
            destination,
            id,
            orders: Vec::new(),
            source,
            chunks_read: 0,
            copied_bytes: 0,
            stored_mark: None,
            bookmarked: None,
            bookmark_at: now + BOOKMARK_EVERY,
            backpressure: Backpressure::default(),
            charged_bytes: 0,
            is_slowing: false,
            wake_at: now,
        };
        self.tenure.transfers.entry(key.clone()).insert_entry(transfer).into_mut()
    }

    /// Whether the request must be declined, so that its object's move can catch up.
    pub fn is_slowed_by_move(&self, request: &Request) -> bool {
        let transfer = self.tenure.transfers.get(&request.object);
        transfer.is_some_and(|it| it.is_slowing) && matches!(request.operation, Operation::Write(_))
    }

    pub fn abort_transfer(&mut self, key: &ObjectKey) {
        self.give_up_transfer(key, Setback::Cancelled);
    }

    fn give_up_transfer(&mut self, key: &ObjectKey, setback: Setback) {
        if let Some(transfer) = self.tenure.transfers.remove(key) {
            self.log_abort(key.clone(), transfer.destination.shard, transfer.id, setback);
            self.fail_orders(transfer.orders);
        }
    }

    fn log_abort(
        &mut self,
        object: ObjectKey,
        target: ShardId,
        transfer: TransferId,
        why: Setback,
    ) {
        self.cx.counters.moves_aborted += 1;
        self.capacity.note_setback(&object, Some(why));
        self.close_transfer(&object);
        self.send_record(target, &Record::Abort { object, transfer });
    }

    fn close_transfer(&mut self, key: &ObjectKey) {
        self.remove(&TRANSFERS, key.as_bytes().clone());
        self.remove(&BOOKMARKS, key.as_bytes().clone());
    }

    pub fn on_progress(
        &mut self,
        from: ShardId,
        key: &ObjectKey,
        id: TransferId,
        progress: Progress,
    ) {
        let is_current =
            |transfer: &&mut Transfer| transfer.id == id && transfer.destination.shard == from;
        let Some(transfer) = self.tenure.transfers.get_mut(key).filter(is_current) else { return };
        let Progress::Stored { count, missed } = progress else {
            return self.give_up_transfer(key, Setback::Refused);
        };
        let now = self.cx.now.instant;
        let taken = transfer.copier.acknowledge(now, |chunk| {
            let is_stored = chunk.number < count;
            if is_stored && chunk.mark.is_some() {
                transfer.stored_mark.clone_from(&chunk.mark);
            }
            is_stored
        });
        transfer.copied_bytes += taken as u64;
        transfer.backpressure.on_taken(now, taken);
        if let Some(pass) = missed {
            transfer.copier.go_back(pass);
        }
    }

    pub fn advance_transfers(&mut self) {
        let (now, limits) = (self.cx.now.instant, self.cx.pacer.limits);
        for key in self.tenure.transfers.keys().cloned().collect::<Vec<_>>() {
            if self.is_entry_full() {
                break;
            }
            let Some(mut transfer) = self.tenure.transfers.remove(&key) else { continue };
            if !transfer.source.has_more()
                && transfer.copier.is_idle()
                && let Some(remainder) = transfer.source.take_remainder(limits)
            {
                self.cut_over(&key, transfer, remainder);
                continue;
            }
            let slowed_until = transfer.review_backpressure(now, limits);
            let was_slowing = std::mem::replace(&mut transfer.is_slowing, slowed_until.is_some());
            self.cx.counters.writers_slowed += u64::from(transfer.is_slowing && !was_slowing);
            self.send_chunks(&key, &mut transfer);
            self.write_bookmark(&key, &mut transfer);
            let check_at = now + self.resend_timeout(transfer.destination.shard);
            let timers = transfer.copier.wake_at().into_iter().chain(slowed_until);
            transfer.wake_at = timers.fold(check_at, Instant::min);
            let setback = transfer.setback(now, limits);
            self.tenure.transfers.insert(key.clone(), transfer);
            if let Some(setback) = setback {
                self.give_up_transfer(&key, setback);
            }
        }
        self.keep_bookmarked_log();
    }

    fn cut_over(&mut self, key: &ObjectKey, transfer: Transfer, remainder: Cargo) {
        let mut object = self.wake(key).expect("an object leaves only by its transfer");
        self.close_transfer(key);
        self.capacity.note_setback(key, None);
        self.depart(&mut object, transfer.destination, Some(transfer.id), remainder);
        self.put_back(object);
        transfer.orders.into_iter().for_each(|order| self.admit(order));
    }

    /// There is always a first chunk, even if empty, since its answer is the target's consent.
    fn send_chunks(&mut self, key: &ObjectKey, transfer: &mut Transfer) {
        let Transfer { source, copier, chunks_read, id, .. } = transfer;
        let (now, target, space) = (self.cx.now.instant, transfer.destination.shard, key.into());
        if !self.tenure.channels.is_acknowledged(target, id.invitation) {
            return;
        }
        loop {
            let read = source.has_more().then_some(|limits| {
                let (cargo, weight) =
                    source.read(key, self.log.space(&space), &self.tenure.attempts, limits);
                let mark = source.mark(self.log.committed());
                *chunks_read += 1;
                (Chunk { number: *chunks_read - 1, cargo, mark }, weight)
            });
            let Some((pass, Chunk { number, cargo, .. })) =
                copier.poll(now, &mut self.cx.pacer, read)
            else {
                break;
            };
            let object = key.clone();
            let letter = self.letter(Body::Chunk { object, transfer: *id, number, pass, cargo });
            self.tenure.output.hold(self.log.last_write(&space), Held::Letter(target, letter));
        }
        transfer.charged_bytes = transfer.source.changed_bytes();
    }
}
