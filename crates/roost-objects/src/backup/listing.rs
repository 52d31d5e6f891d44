//! Lists objects by their registrars, whose entries stay put while objects move, or by their owners.

use std::ops::Bound;

use roost_storage::{ShardView, Space};
use roost_types::cluster::Slot;
use roost_types::ids::ObjectKey;

use crate::rows::{BEFORE_SLOTS, Presence, RowsExt, slot_space};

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

/// The objects that are in a shard now, starting after `after`.
pub fn resident(shard: &ShardView, after: Option<&ObjectKey>, limit: usize) -> Vec<ObjectKey> {
    let before_objects = || Space(vec![ObjectKey::TAG].into());
    let next = |space: &Space| shard.next_space(Bound::Excluded(space));
    let spaces = std::iter::successors(next(&after.map_or_else(before_objects, Space::from)), next);
    let keys = spaces.map_while(|space| ObjectKey::try_from(space.0).ok());
    let is_here =
        |key: &ObjectKey| matches!(Presence::of(&shard.space(&key.into())), Presence::Here(_));
    keys.filter(is_here).take(limit).collect()
}
