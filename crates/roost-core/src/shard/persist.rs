//! From a node's ledgers to its disk and back.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ledger::{Ledger, Logged, SavedLedger};
use crate::codec;
use crate::ids::ShardId;
use crate::storage::{Damage, Replay, Storage};

/// Sums up every record before a checkpoint.
#[derive(Default, Serialize, Deserialize)]
struct Preamble {
    known_shards: u32,
    ledgers: Vec<(ShardId, SavedLedger)>,
}

/// The checkpoint of a node that has never run. It is all that tells such a disk from an empty one,
/// and lets the node found the shards that name it as a founder.
pub fn founding_preamble() -> Bytes {
    codec::encode(&Preamble::default())
}

pub fn preamble<'a>(known_shards: u32, ledgers: impl Iterator<Item = &'a Ledger>) -> Bytes {
    let ledgers = ledgers.map(|ledger| (ledger.shard, ledger.save())).collect();
    codec::encode(&Preamble { known_shards, ledgers })
}

#[derive(Default)]
pub struct Restored {
    /// `None` on an empty disk.
    pub known_shards: Option<u32>,
    pub ledgers: BTreeMap<ShardId, Ledger>,
}

pub fn restore(storage: &mut Storage, replay: Replay) -> Result<Restored, Damage> {
    let mut restored = Restored::default();
    if let Some(bytes) = replay.preamble {
        let Preamble { known_shards, ledgers } = decode(&bytes)?;
        restored.known_shards = Some(known_shards);
        for (shard, saved) in ledgers {
            restored.ledgers.insert(shard, Ledger::restore(shard, saved));
        }
    }
    for bytes in replay.records {
        match decode(&bytes)? {
            Logged::Shard(shard, record) => {
                let ledger = restored.ledgers.entry(shard).or_insert_with(|| Ledger::blank(shard));
                ledger.replay(storage, record);
            }
            Logged::KnownShards(count) => restored.known_shards = Some(count),
        }
    }
    Ok(restored)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    codec::decode(bytes).map_err(|error| Damage(format!("a shard's record is unreadable: {error}")))
}
