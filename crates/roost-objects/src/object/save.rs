//! Makes a change to an object last: every change ends with [`save`], and the first registers its
//! id.

use roost_api::runtime::RowChanges;
use roost_storage::{Patch, with_joined};
use roost_types::bugs::Bug;
use roost_types::cluster::Slot;
use roost_types::ids::LogIndex;

use super::alarms::Alarms;
use super::receipts::inherit_receipts;
use super::reservation::end_reservation;
use super::{Life, Object};
use crate::rows::{
    CallbackMark, DATA_PREFIX, HEADER_ROW, LAST_WRITE_ROW, PromiseId, RESERVATION_ROW, slot_space,
};
use crate::txn::{RowWriter, Txn};

/// What is left to save of a turn that changed its object.
#[derive(Default)]
pub struct Applied {
    pub patch: Patch,
    /// The tenant's rows, without their prefix.
    pub data: RowChanges,
    /// The object was empty before, so to its users it is born now.
    pub filled: bool,
    /// Names the callback that is to answer the turn's caller.
    pub promise: Option<PromiseId>,
    /// Of that callback, if the turn was a task's.
    pub answerer: Option<CallbackMark>,
}

impl Applied {
    pub fn write(&self, rows: &mut RowWriter<'_, '_>) {
        rows.patch(&self.patch);
        for (key, value) in self.data.iter() {
            with_joined(DATA_PREFIX, key, |row| rows.set_to(row, value));
        }
    }
}

/// Writes `patch` and the header.
pub fn save(txn: &mut Txn<'_>, alarms: &mut Alarms, object: &mut Object, patch: Patch) -> LogIndex {
    save_with(txn, alarms, object, |rows| rows.patch(&patch))
}

/// As [`save`], with no patch to build.
pub fn save_with(
    txn: &mut Txn<'_>,
    alarms: &mut Alarms,
    object: &mut Object,
    write: impl FnOnce(&mut RowWriter<'_, '_>),
) -> LogIndex {
    if object.life == Life::Unborn {
        register(txn, object);
    }
    assert!(object.life == Life::Here, "{:?} was written after it left", object.key);
    let was_reserved = end_reservation(txn, object);
    alarms.arm(txn, object);
    if let Some(closing) = &mut object.closing {
        closing.check_again();
    }
    let may_expire = object.may_expire();
    txn.write_with(&object.space, |rows| {
        write(rows);
        if was_reserved {
            rows.set(RESERVATION_ROW, None);
        }
        if may_expire && let Some(row) = object.last_write.row_to_save(&object.header) {
            rows.put(LAST_WRITE_ROW, row);
        }
        match &mut object.deferred_header {
            Some(is_unsaved) => *is_unsaved = true,
            None => rows.put(HEADER_ROW, &object.header.row()),
        }
    })
}

/// Ends the saving of a run. An object that has left meanwhile took its header along.
pub fn save_deferred_header(txn: &mut Txn<'_>, object: &mut Object) {
    let is_unsaved = object.deferred_header.take() == Some(true);
    if is_unsaved && object.life == Life::Here && !Bug::UnsavedHeader.is_planted() {
        txn.write_with(&object.space, |rows| rows.put(HEADER_ROW, &object.header.row()));
    }
}

/// Enters the id in its slot, which makes this instance its one owner.
fn register(txn: &mut Txn<'_>, object: &mut Object) {
    rise_to_floor(txn, object);
    inherit_receipts(txn, object);
    object.life = Life::Here;
    object.header.time = object.time(txn.cx.now.wall);
    txn.put(
        &slot_space(Slot::of(&object.key)),
        object.key.as_bytes().clone(),
        &object.location(txn.shard).expect("it is here"),
    );
}

/// Another id of the slot may have retired since an unborn instance was made.
pub fn rise_to_floor(txn: &Txn<'_>, object: &mut Object) {
    if object.life == Life::Unborn {
        let floor =
            txn.floor(Slot::of(&object.key)).expect("a slot stays while it has unborn instances");
        object.header.version = object.header.version.max(floor.version);
    }
}

/// Raises the version for a write. It also lifts an object that is older than the last restore
/// above the floor.
pub fn raise_version(txn: &Txn<'_>, object: &mut Object) {
    object.header.version = object.header.version.max(txn.version_floor()).next();
}
