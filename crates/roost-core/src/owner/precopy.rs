//! The source's side of a move: copies an object in paced chunks while it goes on serving.
//!
//! First go all the rows, then, in rounds, whatever changed meanwhile. When the target has
//! committed every chunk and little has changed since, the rest leaves with the object itself.
//! A transfer lives in one tenure. The next leader finds its row and aborts it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::attempts::Attempt;
use super::cargo::Cargo;
use super::layout::{Edit, HEADER_ROW, TRANSFERS, Typed, decode, row_bytes};
use super::letters::{Body, Record};
use super::moves::Destination;
use super::object::Object;
use super::output_gate::Held;
use super::staging::{Invitation, Progress, TransferId};
use super::tenure::Owner;
use crate::ids::{NodeId, ObjectKey, ShardId};
use crate::request::{AttemptId, Delivery};
use crate::storage::Patch;
use crate::time::Instant;

/// Small enough that handling one delays nobody's commit by much.
const CHUNK_BYTES: usize = 64 << 10;

/// Chunks in flight: enough to fill the pace across an ocean.
const WINDOW: usize = 64;

/// What may be left for the cut-over after the first round. It doubles with each further one, so
/// that an object which changes quickly still gets away.
const FIRST_REMAINDER_BYTES: usize = 64 << 10;
const MAX_REMAINDER_BYTES: usize = 4 << 20;

/// A transfer whose changes pile up beyond this cannot catch up.
const MAX_CHANGED_BYTES: usize = 128 << 20;
const MAX_ROUNDS: u32 = 24;
const STALL: Duration = Duration::from_secs(4);

pub(super) struct Transfer {
    pub destination: Destination,
    id: TransferId,
    /// Requests that wait for the object to be there.
    pub orders: Vec<Delivery>,
    /// Those that the object has answered meanwhile, which are told where it goes.
    gateways: BTreeSet<NodeId>,
    phase: Phase,
    /// Since the last round began.
    changes: Cargo,
    changed_bytes: usize,
    rounds: u32,
    /// Sent and not yet stored. The first has the number `stored`.
    unstored: VecDeque<Cargo>,
    stored: u32,
    /// How many of `unstored` have been sent since the last timeout.
    sent: usize,
    progress_at: Instant,
    resend_at: Instant,
    wake_at: Instant,
}

/// What goes next. Rows and attempts are read as they are then; `changes` covers the rest.
enum Phase {
    Rows { after: Option<Bytes> },
    Attempts { after: Option<AttemptId> },
    Round(Cargo),
}

impl Transfer {
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    pub fn note(&mut self, patch: &Patch) {
        let changes = &mut self.changes.patch;
        for prefix in &patch.cleared {
            changes.rows.retain(|key, _| !key.starts_with(prefix));
            changes.cleared.push(prefix.clone());
        }
        for (key, value) in patch.rows.iter().filter(|(key, _)| *key != HEADER_ROW) {
            self.changed_bytes += row_bytes(key, value.as_ref());
            if let Some(old) = changes.rows.insert(key.clone(), value.clone()) {
                self.changed_bytes -= row_bytes(key, old.as_ref());
            }
        }
    }

    pub fn note_attempt(&mut self, attempt: Attempt) {
        self.changed_bytes += attempt.bytes();
        self.changes.attempts.push(attempt);
    }

    /// Whether the target has committed everything but `changes`.
    fn is_caught_up(&self) -> bool {
        let round_sent = matches!(&self.phase, Phase::Round(rest) if rest.is_empty());
        round_sent && self.unstored.is_empty()
    }

    fn may_cut_over(&self) -> bool {
        self.changed_bytes <= (FIRST_REMAINDER_BYTES << self.rounds.min(8)).min(MAX_REMAINDER_BYTES)
    }

    fn begin_round(&mut self) {
        self.phase = Phase::Round(std::mem::take(&mut self.changes));
        self.changed_bytes = 0;
        self.rounds += 1;
    }

    fn is_hopeless(&self, now: Instant) -> bool {
        now - self.progress_at > STALL
            || self.rounds > MAX_ROUNDS
            || self.changed_bytes > MAX_CHANGED_BYTES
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
        let id = TransferId { move_number, invitation: seq };
        self.put(&TRANSFERS, object.key.as_bytes().clone(), &(destination.shard, id));
        self.capacity.count_transfer();
        let now = self.cx.now.instant;
        let transfer = Transfer {
            destination,
            id,
            orders: Vec::new(),
            gateways: BTreeSet::new(),
            phase: Phase::Rows { after: None },
            changes: Cargo::default(),
            changed_bytes: 0,
            rounds: 0,
            unstored: VecDeque::new(),
            stored: 0,
            sent: 0,
            progress_at: now,
            resend_at: now,
            wake_at: now,
        };
        self.tenure.transfers.insert(object.key.clone(), transfer);
    }

    pub fn note_gateway(&mut self, key: &ObjectKey, gateway: NodeId) {
        if let Some(transfer) = self.tenure.transfers.get_mut(key) {
            transfer.gateways.insert(gateway);
        }
    }

    pub fn abort_transfer(&mut self, key: &ObjectKey) {
        if let Some(transfer) = self.tenure.transfers.remove(key) {
            self.log_abort(key.clone(), transfer.destination.shard, transfer.id);
            self.fail_orders(transfer.orders);
        }
    }

    pub fn abort_inherited_transfers(&mut self) {
        for (row, value) in self.log.space(&TRANSFERS).under(b"", None, usize::MAX) {
            let (target, id) = decode(&value);
            self.log_abort(
                row.try_into().expect("a transfer's row is its object's key"),
                target,
                id,
            );
        }
    }

    fn log_abort(&mut self, object: ObjectKey, target: ShardId, transfer: TransferId) {
        self.cx.counters.moves_aborted += 1;
        self.remove(&TRANSFERS, object.as_bytes().clone());
        self.send_record(target, &Record::Abort { object, transfer });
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
        let timeout = self.resend_timeout(from) * 2;
        let Some(transfer) = self.tenure.transfers.get_mut(key).filter(is_current) else { return };
        let Progress::Stored(stored) = progress else { return self.abort_transfer(key) };
        let now = self.cx.now.instant;
        while transfer.stored < stored && transfer.unstored.pop_front().is_some() {
            transfer.stored += 1;
            transfer.sent = transfer.sent.saturating_sub(1);
            (transfer.progress_at, transfer.resend_at) = (now, now + timeout);
        }
    }

    pub fn advance_transfers(&mut self) {
        let mut keys: Vec<_> = self.tenure.transfers.keys().cloned().collect();
        // They share the node's pace, so none may always come first.
        self.cx.random.shuffle(&mut keys);
        for key in keys {
            if self.is_entry_full() {
                break;
            }
            let Some(mut transfer) = self.tenure.transfers.remove(&key) else { continue };
            if transfer.is_caught_up() && transfer.may_cut_over() {
                self.cut_over(&key, transfer);
                continue;
            }
            if transfer.is_caught_up() {
                transfer.begin_round();
            }
            self.send_chunks(&key, &mut transfer);
            let is_hopeless = transfer.is_hopeless(self.cx.now.instant);
            self.tenure.transfers.insert(key.clone(), transfer);
            if is_hopeless {
                self.abort_transfer(&key);
            }
        }
    }

    fn cut_over(&mut self, key: &ObjectKey, transfer: Transfer) {
        let mut object = self.wake(key).expect("an object leaves only by its transfer");
        self.remove(&TRANSFERS, key.as_bytes().clone());
        let location =
            self.depart(&mut object, transfer.destination, Some(transfer.id), transfer.changes);
        let departure = self.log.last_write(&object.space);
        for gateway in transfer.gateways {
            self.tenure.output.hold(departure, Held::Located(gateway, key.clone(), location));
        }
        self.put_back(object);
        transfer.orders.into_iter().for_each(|order| self.admit(order));
    }

    fn send_chunks(&mut self, key: &ObjectKey, transfer: &mut Transfer) {
        let (now, target) = (self.cx.now.instant, transfer.destination.shard);
        transfer.wake_at = now + self.resend_timeout(target);
        if !self.tenure.channels.is_acknowledged(target, transfer.id.invitation) {
            return;
        }
        if transfer.resend_at <= now {
            transfer.sent = 0;
            transfer.resend_at = now + self.resend_timeout(target) * 2;
        }
        while transfer.sent < WINDOW {
            if let Some(at) = self.capacity.copying_resumes_at(now) {
                transfer.wake_at = at;
                return;
            }
            if transfer.sent == transfer.unstored.len() {
                let Some(cargo) = self.next_chunk(key, &mut transfer.phase) else { break };
                transfer.unstored.push_back(cargo);
            }
            let cargo = transfer.unstored[transfer.sent].clone();
            // A chunk that ended early among removed rows was as much work as a full one.
            let least = if matches!(transfer.phase, Phase::Rows { .. }) { CHUNK_BYTES } else { 0 };
            self.capacity.count_copied(now, cargo.bytes().max(least));
            let number = transfer.stored + transfer.sent as u32;
            transfer.sent += 1;
            let chunk = self.letter(Body::Chunk {
                object: key.clone(),
                transfer: transfer.id,
                number,
                cargo,
            });
            self.tenure.output.hold(self.log.last_write(&key.into()), Held::Letter(target, chunk));
        }
        if transfer.is_caught_up() {
            transfer.wake_at = now;
        }
    }

    /// There is always a first chunk, even if empty, since its answer is the target's consent.
    fn next_chunk(&self, key: &ObjectKey, phase: &mut Phase) -> Option<Cargo> {
        match phase {
            Phase::Rows { after } => {
                let page = self.log.space(&key.into()).page(b"", after.as_deref(), CHUNK_BYTES);
                *phase = match page.more_after {
                    None => Phase::Attempts { after: None },
                    after => Phase::Rows { after },
                };
                let mut chunk = Cargo { patch: Patch::of_rows(page.rows), attempts: Vec::new() };
                chunk.patch.rows.remove(HEADER_ROW);
                Some(chunk)
            }
            Phase::Attempts { after } => {
                let (mut attempts, mut bytes) = (self.tenure.attempts.of(key, *after), 0);
                let mut chunk = Cargo::default();
                while bytes < CHUNK_BYTES {
                    let Some(attempt) = attempts.next() else {
                        *phase = Phase::Round(Cargo::default());
                        break;
                    };
                    (bytes, *after) = (bytes + attempt.bytes(), Some(attempt.id));
                    chunk.attempts.push(attempt);
                }
                Some(chunk).filter(|chunk| !chunk.is_empty())
            }
            Phase::Round(rest) => {
                Some(rest.split_off(CHUNK_BYTES)).filter(|chunk| !chunk.is_empty())
            }
        }
    }
}
