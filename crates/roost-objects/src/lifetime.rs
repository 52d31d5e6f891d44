//! The end of an object: deletion, expiry, and folding what is left into its slot's floor.
//!
//! A deleted object stays as an empty shell while it has idempotency keys, messages or effects to
//! see through, or while its id is reserved. Only then does it retire, and nothing is left.

use roost_api::runtime::Changes;
use roost_storage::Patch;
use roost_types::time::Timestamp;

use super::backup::{discard_import, discard_staged_rows};
use super::dedup::expire_keys;
use super::leader::Owner;
use super::migration::set_confinement;
use super::object::Object;
use super::rows::{DATA_PREFIX, DELAY_ROW, FAILED_EFFECTS_ROW, LIVES_ROW, PatchExt};
use super::turns::ChainStart;

impl Owner<'_> {
    pub fn do_chores(&mut self, object: &mut Object) {
        let wall = self.txn.cx.now.wall;
        let is_due = |at: Option<Timestamp>| at.is_some_and(|at| at <= wall);
        if is_due(object.retires_at()) {
            return self.migrations().retire(object);
        }
        if is_due(object.expires_at()) {
            if !self.tasks().may_erase(object, None) {
                return;
            }
            self.apply(
                object,
                &mut Changes { delete: true, ..Changes::default() },
                object.time(wall),
                ChainStart::New(None),
            );
        } else if is_due(object.keys_expire_at()) {
            expire_keys(&mut self.txn, &self.node.log_ages, object);
            self.state.attempts.on_keys_expired(&self.txn);
        }
        self.save(object, Patch::default());
    }

    /// Removes the tenant's rows, the timers, the pin and the confinement.
    pub fn erase(&mut self, object: &mut Object) {
        discard_import(&mut self.txn, object);
        discard_staged_rows(&mut self.tasks(), object);
        self.migrations().abort_transfer(&object.key);
        self.tasks().cancel_all_timers(object);
        let erased = Patch::clearing(DATA_PREFIX)
            .remove(FAILED_EFFECTS_ROW)
            .remove(LIVES_ROW)
            .remove(DELAY_ROW);
        object.delay = None;
        self.txn.write(&object.space, erased);
        self.migrations().linger(&object.key, &object.header.confined_to, None);
        set_confinement(&mut self.txn, object, Vec::new());
        let header = &mut object.header;
        (header.schema, header.pinned, header.placed, header.set_up_from) =
            (None, false, false, None);
    }
}
