//! Makes a change to an object last: every change ends with [`save`], and the first registers its
//! id.

use roost_storage::Patch;
use roost_types::cluster::Slot;
use roost_types::ids::LogIndex;

use super::alarms::Alarms;
use super::receipts::inherit_receipts;
use super::reservation::end_reservation;
use super::{Life, Object};
use crate::rows::{HEADER_ROW, PatchExt, slot_space};
use crate::txn::Txn;

/// What is left to save of a turn that changed its object.
#[derive(Default)]
pub struct Applied {
    pub patch: Patch,
    /// The object was empty before, so to its users it is born now.
    pub filled: bool,
}

/// Writes `patch` and the header.
pub fn save(txn: &mut Txn<'_>, alarms: &mut Alarms, object: &mut Object, patch: Patch) -> LogIndex {
    if object.life == Life::Unborn {
        register(txn, object);
    }
    assert!(object.life == Life::Here, "{:?} was written after it left", object.key);
    let mut patch = end_reservation(txn, object, patch);
    alarms.arm(txn, object);
    let may_expire = object.expire_after.or(object.last_write.span).is_some();
    if may_expire && object.header.schema.is_some() {
        patch = object.last_write.save(&object.header, patch);
    }
    txn.write(&object.space, patch.with(HEADER_ROW.into(), &object.header.row()))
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
