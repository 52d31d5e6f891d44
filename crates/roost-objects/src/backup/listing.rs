//! Lists objects by their registrars, whose entries stay put while objects move.

use std::ops::Bound;

use roost_storage::ShardView;
use roost_types::cluster::Slot;
use roost_types::ids::ObjectKey;

use crate::rows::{BEFORE_SLOTS, RowsExt, slot_space};

/// The objects that a shard is the registrar of, starting after `after`. An object that was
/// deleted lately may be among them; its export is empty.
pub fn registered(shard: &ShardView, after: Option<&ObjectKey>, limit: usize) -> Vec<ObjectKey> {
    let mut keys = Vec::new();
    let first_space = || shard.next_space(Bound::Excluded(&BEFORE_SLOTS));
    let mut space = after.map(|key| slot_space(Slot::of(key))).or_else(first_space);
    let mut after = after.map(|key| &key.as_bytes()[..]);
    while let Some(slot) = space.filter(|_| keys.len() < limit) {
        let entries = shard.space(&slot).under(&[ObjectKey::TAG], after.take(), limit - keys.len());
        keys.extend(entries.into_iter().filter_map(|(row, _)| ObjectKey::try_from(row).ok()));
        space = shard.next_space(Bound::Excluded(&slot));
    }
    keys
}
