//! Proves that a disk is not old, after a restart with no reboot.
//!
//! A node leaves a mark of its last sync in the machine's memory, outside its folder, before the core
//! hears of that sync. So a disk that has the marked frame has all that the node ever acted on, and its
//! next incarnation keeps the [`Streak`]. Only the audit goes by that. The argument is in
//! journal/streaks.md.

use roost_types::bugs::Bug;
use roost_types::cluster::ClusterMap;
use roost_types::ids::{Incarnation, Streak};
use serde::{Deserialize, Serialize};

use super::wal::FrameId;
use super::{Append, Disk};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncMark {
    streak: Streak,
    frame: FrameId,
}

impl SyncMark {
    pub fn of(streak: Streak, synced: &Append) -> Self {
        Self { streak, frame: FrameId::of(synced) }
    }

    /// A mark that does not hold must be erased before the node runs, or it could hold again for a
    /// disk that is put back. Release 0.4.0 would not erase it.
    pub fn holds_for(&self, disk: &Disk, map: &ClusterMap) -> bool {
        !map.has_skipped_0_5()
            && (self.frame.is_in(&disk.segments) || Bug::UncheckedMark.is_planted())
    }

    /// For a node that starts with the mark that holds, if any does, and has `drawn` this at random.
    pub fn next_incarnation(held: Option<Self>, drawn: Incarnation) -> Incarnation {
        held.map_or(drawn, |mark| drawn.within(mark.streak))
    }
}
