//! The lower bounds that keep an id's version rising when it is deleted or restored.

use roost_storage::SpaceView;
use roost_types::cluster::{ClusterMap, Slot};
use roost_types::ids::{MoveNumber, ShardId, Version};
use roost_types::request::{Location, Via};
use serde::{Deserialize, Serialize};

use super::layout::{HEADER_ROW, RowsExt};

/// Bounds every retired object of a slot, so that an id's numbers keep rising when it is reborn.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Floor {
    pub version: Version,
    pub move_number: MoveNumber,
}

#[derive(Serialize, Deserialize)]
pub enum SlotState {
    Held(Floor),
    Left(ShardId, Via),
}

/// The slot's floor if `shard` holds it, and otherwise the way towards it.
pub fn floor_in(
    space: &SpaceView,
    slot: Slot,
    shard: ShardId,
    map: &ClusterMap,
) -> Result<Floor, Location> {
    let toward = |shard, via| Location { shard, move_number: MoveNumber(0), via };
    match (space.read(HEADER_ROW), map.founding_registrar(slot)) {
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
