//! Which requests a shard refuses while its disks are nearly full.
//!
//! Timers, messages and the results of effects go on, so that what was begun ends. Once they have used up
//! the room that is kept for that, only those run that add nothing, and the rest are kept as failed work.
//!
//! Removals go on too. But one under a key leaves a record even if it finds nothing to remove, and
//! without that record a repeat could remove what was written since. So what removals add comes out
//! of a small allowance, which lets a clean-up run again and cannot fill a disk.

use roost_sdk::runtime::{Callback, Changes, Completion, Failure, Rows};
use roost_types::request::Request;
use roost_types::time::Instant;

use crate::leader::Owner;
use crate::object::Object;
use crate::rows::{DATA_PREFIX, MIN_LIFETIME, row};
use crate::tasks::Task;

/// A turn that removes rows may write this much beside, such as a list's new start.
const BOOKKEEPING_BYTES: usize = 256;

/// About what a key's record or a piece of work takes beside its texts.
const RECORD_BYTES: usize = 128;
/// What removals may add to a shard within the time that a key lasts.
const ALLOWANCE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct RemovalAllowance {
    spent: usize,
    renews_at: Instant,
}

impl RemovalAllowance {
    fn take(&mut self, now: Instant, bytes: usize) -> bool {
        if now >= self.renews_at {
            *self = Self { spent: 0, renews_at: now + MIN_LIFETIME };
        }
        let fits = self.spent + bytes <= ALLOWANCE_BYTES;
        if fits {
            self.spent += bytes;
        }
        fits
    }
}

impl Owner<'_> {
    /// Even a refusal adds data if it is kept under a key. A read may migrate its object, once.
    pub fn disks_admit(
        &mut self,
        object: &Object,
        request: &Request,
        changes: &Changes,
        answer_bytes: usize,
    ) -> bool {
        if !request.operation.writes() || self.may_grow(object) {
            return true;
        }
        let Changes { delete, rows, timers, messages, effects, .. } = changes;
        let written =
            rows.iter().filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()));
        let written: usize = written.sum();
        if timers.values().any(Option::is_some) || messages.len() + effects.len() > 0 {
            return false;
        }
        if !delete && rows.values().all(Option::is_some) {
            return written == 0 && request.key.is_none();
        }
        let kept_answer = request.key.as_ref().map_or(0, |_| answer_bytes);
        let added = match self.bytes_freed_by(object, changes) {
            0 => {
                let id_bytes = object.key.id().len();
                let record =
                    request.key.as_ref().map(|key| RECORD_BYTES + id_bytes + key.text.len());
                written + kept_answer + record.unwrap_or(0)
            }
            freed => kept_answer.saturating_sub(freed + BOOKKEEPING_BYTES),
        };
        written <= BOOKKEEPING_BYTES && self.state.removals.take(self.txn.cx.now.instant, added)
    }

    /// Fails the turn of a task that would add to disks which are all but full.
    pub fn check_disks(
        &self,
        object: &Object,
        task: &Task,
        turn: Completion,
    ) -> Result<Completion, Failure> {
        let is_out_of_room = !self.may_grow(object) && self.txn.log().is_out_of_room(self.txn.cx);
        match is_out_of_room && self.leaves_more_stored(object, task, &turn) {
            true => Err(Failure::TooLarge("its shard's disks are full".into())),
            false => Ok(turn),
        }
    }

    /// The task itself is among what its turn frees.
    fn leaves_more_stored(&self, object: &Object, task: &Task, turn: &Completion) -> bool {
        let Changes { rows, timers, messages, effects, .. } = &turn.changes;
        let (call, reply) = match task {
            Task::Own { call, .. } => (call, None),
            Task::Message { message, .. } => (&message.call, message.reply.as_ref()),
            _ => unreachable!("no other task runs a handler"),
        };
        let context = |it: &Option<Callback>| it.as_ref().map_or(0, |it| it.context.len());
        let new_work = (timers.values().flatten().map(|it| it.call.args.len()))
            .chain(messages.iter().map(|it| it.call.args.len() + context(&it.reply)))
            .chain(effects.iter().map(|it| it.args.len() + context(&it.then)))
            .chain(reply.map(|_| turn.result.len()));
        let mut added: usize = new_work.map(|bytes| RECORD_BYTES + bytes).sum();
        let (mut freed, stored) = (RECORD_BYTES + call.args.len(), self.txn.space(&object.space));
        for (key, value) in rows {
            added += value.as_ref().map_or(0, |it| key.len() + it.len());
            freed += stored.get(&row(&[DATA_PREFIX, key])).map_or(0, |it| key.len() + it.len());
        }
        added > freed
    }

    /// A deleted object counts as one record, so that its rows need not be read.
    fn bytes_freed_by(&self, object: &Object, changes: &Changes) -> usize {
        if object.header.schema.is_none() && !object.is_kept() {
            return 0;
        }
        if changes.delete {
            return RECORD_BYTES;
        }
        let stored = self.txn.space(&object.space);
        let removed = changes.rows.iter().filter(|(_, value)| value.is_none());
        removed
            .filter_map(|(key, _)| Some(key.len() + stored.get(&row(&[DATA_PREFIX, key]))?.len()))
            .sum()
    }

    /// Roost's own objects always may, or no node could be added.
    pub fn may_grow(&self, object: &Object) -> bool {
        object.key.tenant().starts_with('_') || self.txn.log().may_grow(self.txn.cx)
    }
}
