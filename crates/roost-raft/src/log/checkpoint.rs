//! From a node's shards to its disk and back.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_storage::{Damage, Replay, Storage};
use roost_types::codec;
use roost_types::ids::ShardId;
use roost_types::time::TimeNote;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::state::{Logged, PersistentState, SavedState};

/// Sums up every record before a checkpoint. The last time that was noted follows it, if any was.
#[derive(Default, Serialize, Deserialize)]
struct Preamble {
    known_shards: u32,
    states: Vec<(ShardId, SavedState)>,
}

/// The checkpoint of a node that has never run. It is all that tells such a disk from an empty one,
/// and lets the node found the shards that name it as a founder.
pub fn founding_preamble() -> Bytes {
    codec::encode(&Preamble::default())
}

/// Takes the states now, and returns what encodes them.
pub fn preamble<'a>(
    storage: &Storage,
    known_shards: u32,
    states: impl Iterator<Item = &'a PersistentState>,
    time: Option<TimeNote>,
) -> Box<dyn Fn() -> Bytes + Send + Sync> {
    let states = states.map(|state| (state.shard, state.save(storage))).collect();
    let preamble = Preamble { known_shards, states };
    Box::new(move || {
        time.map_or_else(|| codec::encode(&preamble), |time| codec::encode(&(&preamble, time)))
    })
}

#[derive(Default)]
pub struct Replayed {
    /// `None` on an empty disk.
    pub known_shards: Option<u32>,
    pub states: BTreeMap<ShardId, PersistentState>,
    pub time: Option<TimeNote>,
    pub emptied_stand_ins: usize,
}

pub fn restore(storage: &mut Storage, replay: Replay) -> Result<Replayed, Damage> {
    let mut restored = Replayed::default();
    if let Some(bytes) = replay.preamble {
        let Preamble { known_shards, states } = decode(&bytes)?;
        restored.known_shards = Some(known_shards);
        restored.time = codec::decode::<(Preamble, _)>(&bytes).ok().map(|(_, time)| time);
        for (shard, saved) in states {
            restored.states.insert(shard, PersistentState::restore(shard, saved));
        }
    }
    for bytes in replay.records {
        match decode(&bytes?)? {
            Logged::Shard(shard, record) => {
                let state =
                    restored.states.entry(shard).or_insert_with(|| PersistentState::blank(shard));
                state.replay(storage, record);
            }
            Logged::KnownShards(count) => restored.known_shards = Some(count),
            Logged::BareTime(time) => restored.time = Some(time.into()),
            Logged::Time(time) => restored.time = Some(time),
        }
    }
    for state in restored.states.values_mut() {
        restored.emptied_stand_ins += usize::from(state.empty_if_stand_in(storage));
    }
    Ok(restored)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    codec::decode(bytes).map_err(|error| Damage(format!("a shard's record is unreadable: {error}")))
}

#[cfg(test)]
mod tests {
    use roost_types::time::Timestamp;

    use super::*;

    #[test]
    fn a_bare_note_of_the_time_is_no_damage() {
        let record: Logged = decode(&codec::encode(&(2_u8, Timestamp(7)))).unwrap();
        assert!(matches!(record, Logged::BareTime(Timestamp(7))));
    }
}
