//! The end of an object: deletion, expiry, and folding what is left into its slot's floor.
//!
//! A deleted object stays as an empty shell while it has idempotency keys, messages or effects to
//! see through, or while its id is reserved. Only then does it retire, and nothing is left.

use std::time::Duration;

use roost_sdk::failed::Cause;
use roost_sdk::runtime::Changes;

use super::header::Header;
use super::layout::{DATA_PREFIX, Edit, FAILED_EFFECTS_ROW};
use super::object::Object;
use super::reservation::RESERVATION_LIFETIME;
use super::tenure::Owner;
use super::turns::Origin;
use crate::storage::Patch;
use crate::time::Timestamp;

/// Outlasts the shell's attempts, so that they need not go with it.
const RETIRE_AFTER: Duration = Duration::from_secs(15);

impl Object {
    /// Whether even an empty object holds something that only a delete removes.
    pub fn is_kept(&self) -> bool {
        self.header.placed || self.header.importing
    }

    fn expires_at(&self) -> Option<Timestamp> {
        let idle = self.expire_after.filter(|_| self.header.schema.is_some())?;
        Some(self.header.convergence.cluster_time(self.header.time + idle))
    }

    fn keys_expire_at(&self) -> Option<Timestamp> {
        self.header.keys.first_to_expire().map(|(_, at)| at)
    }

    fn retires_at(&self) -> Option<Timestamp> {
        let Header { schema, next_task, awaited, time, .. } = self.header;
        let is_spent =
            schema.is_none() && next_task.is_none() && awaited == 0 && self.header.keys.is_empty();
        let idle = self.reservation.map_or(RETIRE_AFTER, |_| RESERVATION_LIFETIME);
        (is_spent && !self.is_kept()).then(|| self.header.convergence.cluster_time(time + idle))
    }

    /// In the cluster's time.
    pub fn next_chore(&self) -> Option<Timestamp> {
        [self.keys_expire_at(), self.expires_at(), self.retires_at()].into_iter().flatten().min()
    }
}

impl Owner<'_> {
    pub fn do_chores(&mut self, object: &mut Object) {
        let wall = self.cx.now.wall;
        let is_due = |at: Option<Timestamp>| at.is_some_and(|at| at <= wall);
        if is_due(object.retires_at()) {
            return self.retire(object);
        }
        if is_due(object.expires_at()) && self.has_work_that_defers_expiry(object) {
            // The work might have put the expiry off, had it run in time.
            object.header.time = object.time(wall);
        } else if is_due(object.expires_at()) {
            self.apply(
                object,
                Changes { delete: true, ..Changes::default() },
                object.time(wall),
                Origin::New(None),
            );
        } else if is_due(object.keys_expire_at()) {
            self.expire_keys(object);
        }
        self.save(object, Patch::default());
    }

    /// Whatever a deploy may yet put right does. It is alerted on, and an operator can discard it.
    fn has_work_that_defers_expiry(&self, object: &Object) -> bool {
        let counts = self.failed_counts(&object.key);
        Cause::ALL.into_iter().any(|cause| cause.blames_the_build() && counts.of(cause) > 0)
            || self.has_failed_message(object)
    }

    /// Removes the tenant's rows, the timers and the wishes about placement.
    pub fn erase(&mut self, object: &mut Object) {
        self.discard_import(object);
        self.abort_transfer(&object.key);
        self.cancel_all_timers(object);
        self.write(object, Patch::clearing(DATA_PREFIX).remove(FAILED_EFFECTS_ROW));
        self.set_confinement(object, Vec::new());
        let header = &mut object.header;
        (header.schema, header.pinned, header.placed, header.set_up_from) =
            (None, false, false, None);
    }
}
