//! How old a shard's entries are by monotonic clocks, so that no time of day can drop a key early.
//!
//! Every member notes now and then how far it has applied the log. What it had applied a key's
//! least lifetime ago is at least that old, whoever led then. So a new leader need not wait to be
//! sure.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_raft::Shards;
use roost_types::ids::{LogIndex, ShardId};
use roost_types::time::Instant;

use crate::rows::MIN_LIFETIME;

/// Within the margin of a key's expiry, so that an expired key is known to be old.
const NOTE_EVERY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct LogAges {
    /// Oldest first, with rising indexes. Only the first may be older than [`MIN_LIFETIME`].
    notes: BTreeMap<ShardId, VecDeque<(Instant, LogIndex)>>,
    /// Not worth waking for, since heartbeats come more often.
    note_at: Instant,
}

impl LogAges {
    pub fn tick(&mut self, now: Instant, shards: &Shards) {
        if now < self.note_at {
            return;
        }
        self.note_at = now + NOTE_EVERY;
        let mut earlier = std::mem::take(&mut self.notes);
        for shard in shards.readable() {
            let applied = shards.applied(shard).expect("it is readable");
            let mut notes = earlier.remove(&shard).unwrap_or_default();
            // A replica that was emptied may fill from a log that is shorter.
            notes.retain(|&(_, index)| index <= applied);
            if notes.back().is_none_or(|&(_, index)| index < applied) {
                notes.push_back((now, applied));
            }
            while notes.get(1).is_some_and(|&(at, _)| now - at >= MIN_LIFETIME) {
                notes.pop_front();
            }
            self.notes.insert(shard, notes);
        }
    }

    pub fn validate(&self) {
        assert!(
            self.notes.values().all(|it| it.iter().is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1))
        );
    }

    /// The last entry that is known to be [`MIN_LIFETIME`] old.
    pub fn old_through(&self, shard: ShardId, now: Instant) -> Option<LogIndex> {
        let old = self.notes.get(&shard)?.iter().take_while(|&&(at, _)| now - at >= MIN_LIFETIME);
        old.last().map(|&(_, index)| index)
    }

    /// How long until an entry after `index` is known to be that old.
    pub fn wait(&self, shard: ShardId, index: LogIndex, now: Instant) -> Duration {
        let later = self.notes.get(&shard).and_then(|notes| notes.iter().find(|it| it.1 > index));
        later.map_or(MIN_LIFETIME, |&(at, _)| MIN_LIFETIME.saturating_sub(now - at))
    }
}
