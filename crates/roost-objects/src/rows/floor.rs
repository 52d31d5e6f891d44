//! The lower bounds that keep an id's version rising when it is deleted or restored.

use bytes::Bytes;
use roost_storage::{Space, SpaceView};
use roost_types::cluster::{ClusterMap, Slot};
use roost_types::ids::{MoveNumber, ShardId, Version};
use roost_types::request::{Location, Via};
use serde::{Deserialize, Serialize};

use super::layout::{HEADER_ROW, RowsExt, UNUSED_SLOTS};

/// Bounds every retired object of a slot, so that an id's numbers keep rising when it is reborn.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Floor {
    pub version: Version,
    pub move_number: MoveNumber,
}

impl Floor {
    pub(crate) fn above_both(self, other: Self) -> Self {
        let move_number = self.move_number.max(other.move_number);
        Self { version: self.version.max(other.version), move_number }
    }
}

#[derive(Serialize, Deserialize)]
pub enum SlotState {
    Held(Floor),
    Left(ShardId, Via),
}

/// Slots of one group that came or went together, before any had a row. They have this state
/// until they move again or get a header of their own,
/// so the many that nobody has used cost no row each.
#[derive(Serialize, Deserialize)]
pub struct UnusedSlots {
    pub spreads: Bytes,
    pub state: SlotState,
}

impl UnusedSlots {
    /// `space` is [`UNUSED_SLOTS`].
    pub fn of_group(space: &SpaceView, group: u64) -> Vec<Self> {
        space.read(&group.to_be_bytes()).unwrap_or_default()
    }
}

/// The slot's floor if `shard` holds it, and otherwise the way towards it. `space` is the slot's,
/// and `view` shows the shard's others.
pub fn floor_in(
    space: &SpaceView,
    view: impl Fn(&Space) -> SpaceView,
    slot: Slot,
    shard: ShardId,
    map: &ClusterMap,
) -> Result<Floor, Location> {
    let toward = |shard, via| Location { shard, move_number: MoveNumber(0), via };
    let state = space.read(HEADER_ROW).or_else(|| {
        let moved =
            UnusedSlots::of_group(&slot.is_plain().then(|| view(&UNUSED_SLOTS))?, slot.group);
        moved.into_iter().rfind(|it| it.spreads.contains(&slot.spread)).map(|it| it.state)
    });
    match (state, map.founding_registrar(slot)) {
        (Some(SlotState::Held(floor)), _) => Ok(floor),
        (Some(SlotState::Left(next, via)), _) => Err(toward(next, Some(via))),
        (None, founder) if founder == shard => Ok(Floor::default()),
        (None, founder) => Err(toward(founder, None)),
    }
}

/// The least version that the shard gives since the last restore. `space` is
/// [`VERSION_FLOOR`](super::VERSION_FLOOR).
pub fn version_floor(space: &SpaceView) -> Version {
    space.read(b"").unwrap_or_default()
}
