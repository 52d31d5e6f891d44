//! Frees a shard whose leader, under a release with no limit on entries, logged one that no link
//! carries.
//!
//! No other member can have such an entry, nor any that follows it, so none of them is committed.
//! To drop them is as if a power cut had come before their sync.

use roost_storage::Storage;
use roost_types::codec::{self, MAX_FRAME_BYTES};
use roost_types::ids::LogIndex;

use super::{PersistentState, StateChange};

impl PersistentState {
    /// Called as the node starts, since a leader may not drop entries within its term.
    pub fn drop_unsendable_entries(&mut self, storage: &mut Storage) {
        let (log, commit) = (self.log(), self.commit());
        let size = |index| log.entry(LogIndex(index)).map_or(0, codec::encoded_len);
        let mut uncommitted = commit.0 + 1..=log.last_index().0;
        if let Some(first) = uncommitted.find(|&index| size(index) > MAX_FRAME_BYTES) {
            let (shard, bytes, after) = (self.shard, size(first), LogIndex(first - 1));
            tracing::warn!(%shard, bytes, "dropped an uncommitted entry that is too large to send");
            self.record(storage, StateChange::Entries { after, entries: Vec::new(), commit });
        }
    }
}
