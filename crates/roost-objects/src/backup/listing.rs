//! Lists objects by their registrars, whose entries stay put while objects move, or by their owners.

use std::ops::Bound;

use roost_storage::{ShardView, Space};
use roost_types::cluster::Slot;
use roost_types::ids::ObjectKey;
use serde::{Deserialize, Serialize};

use crate::messages::ChannelRecord;
use crate::rows::{BEFORE_SLOTS, NEWBORNS, OUTBOX, Presence, RowsExt, decode, slot_space};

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

/// What one shard shows of the objects whose keys have some prefix.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KeyPage {
    /// They are here, and have data.
    pub present: Vec<ObjectKey>,
    /// They have left lately or are about to, so their next shard may have been read too soon.
    pub moving: Vec<ObjectKey>,
    /// The last key that was looked at, unless there is no other.
    pub more_after: Option<ObjectKey>,
}

impl KeyPage {
    /// Looks at up to `limit` keys, in order.
    pub fn read(shard: &ShardView, prefix: &[u8], after: Option<&ObjectKey>, limit: usize) -> Self {
        let mut from = match after.filter(|after| **after.as_bytes() >= *prefix) {
            Some(after) => Bound::Excluded(Space::from(after)),
            None => Bound::Included(Space(prefix.to_vec().into())),
        };
        let mut page = Self::default();
        for _ in 0..limit {
            let next = shard.next_known_space(from.as_ref()).filter(|it| it.0.starts_with(prefix));
            page.more_after = next.and_then(|space| ObjectKey::try_from(space.0).ok());
            let Some(key) = page.more_after.clone() else { break };
            let space = Space::from(&key);
            match Presence::of(&shard.space(&space)) {
                Presence::Here(header) if header.schema.is_some() => page.present.push(key),
                Presence::Left(_) => page.moving.push(key),
                Presence::Here(_) | Presence::Unknown => {}
            }
            from = Bound::Excluded(space);
        }
        page
    }

    /// Those that wait to leave after their birth, or are on their way. A newborn leaves no pointer.
    pub fn of_departures(shard: &ShardView, prefix: &[u8]) -> Self {
        let waiting = shard.space(&NEWBORNS).under(prefix, None, usize::MAX).into_iter();
        let mut moving = Vec::from_iter(waiting.filter_map(|(row, _)| row.try_into().ok()));
        for (_, record) in shard.space(&OUTBOX).under(b"", None, usize::MAX) {
            if let ChannelRecord::Arrive(handoff) = decode(&record)
                && handoff.object.as_bytes().starts_with(prefix)
            {
                moving.push(handoff.object);
            }
        }
        Self { moving, ..Self::default() }
    }
}
