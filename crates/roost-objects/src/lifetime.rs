//! The end of an object: deletion, expiry, and folding what is left into its slot's floor.
//!
//! A deleted object stays as an empty shell while it has idempotency keys, messages or effects to
//! see through, or while its id is reserved. Only then does it retire, and nothing is left.

use roost_api::runtime::Changes;
use roost_storage::Patch;
use roost_types::request::{Operation, Problem};
use roost_types::time::Timestamp;

use super::backup::{discard_import, discard_staged_rows};
use super::dedup::expire_keys;
use super::leader::Owner;
use super::migration::set_confinement;
use super::object::Object;
use super::requests::Serving;
use super::rows::{OnDelete, RowKind};
use super::turns::ChainStart;

impl Owner<'_> {
    pub fn do_chores(&mut self, object: &mut Object) {
        let wall = self.txn.cx.now.wall;
        let is_due = |at: Option<Timestamp>| at.is_some_and(|at| at <= wall);
        if is_due(object.retires_at()) {
            return self.migrations().retire(object);
        }
        if is_due(object.expires_at()) && object.is_owed_a_span() {
            object.begin_owed_span(wall, self.state.conversions.would_fail(object));
        } else if is_due(object.expires_at()) {
            if !self.tasks().may_erase(object, None) {
                return;
            }
            self.expire(object, object.time(wall));
        } else if is_due(object.keys_expire_at()) {
            expire_keys(&mut self.txn, &self.node.log_ages, object);
            self.state.attempts.on_keys_expired(&self.txn);
        }
        self.save(object, Patch::default());
    }

    /// Its schedules go on. If it has any, it has nothing to lose before their next time.
    fn expire(&mut self, object: &mut Object, time: Timestamp) {
        let timers = self.tasks().schedule_timers(object);
        let next_time = timers.values().flatten().map(|it| it.at).min();
        let mut changes =
            Changes { delete: true, timers, is_of_schedule: true, ..Changes::default() };
        self.apply(object, &mut changes, time, ChainStart::New(None));
        object.last_write.at = object.last_write.at.max(next_time.unwrap_or_default());
    }

    /// The request cannot run now, and that is neither its caller's doing nor its handler's.
    #[cold]
    pub fn note_refusal(&mut self, object: &mut Object, serving: &Serving) {
        let is_write = matches!(serving.delivery.request.operation, Operation::Write(_));
        if is_write && object.on_write_refused(self.txn.cx.now.wall) {
            self.save(object, Patch::default());
        }
    }

    /// Why the delete must wait, if it would pass work that has had no chance to run.
    pub fn obstacle_to_delete(&mut self, object: &Object, delete: &Operation) -> Option<Problem> {
        let wall = self.txn.cx.now.wall;
        if object.has_due_task_for_newer_build(wall) {
            return Some(Problem::OldBuild);
        } else if matches!(delete, Operation::DeleteForImport) || object.header.schema.is_none() {
            return None; // Its data is to give way to a backup's, or it has none.
        }
        let is_due = object.header.next_task.is_some_and(|it| it.due <= object.time(wall));
        match object.is_converting() && is_due {
            true => Some(Problem::Unavailable),
            false => self.tasks().obstacle_to_untried_work(object),
        }
    }

    /// Removes the tenant's rows, the timers, the pin and the confinement.
    pub fn erase(&mut self, object: &mut Object) {
        discard_import(&mut self.txn, object);
        discard_staged_rows(&mut self.tasks(), object);
        self.migrations().abort_transfer(&object.key);
        self.tasks().note_lost_visits(object);
        self.tasks().cancel_all_timers(object);
        object.delay = None;
        self.txn.write(&object.space, RowKind::dropping(|it| it.delete == OnDelete::Dropped));
        self.migrations().linger(&object.key, &object.header.confined_to, None);
        set_confinement(&mut self.txn, object, Vec::new());
        let header = &mut object.header;
        (header.schema, header.pinned, header.placed, header.set_up_from) =
            (None, false, false, None);
    }
}
