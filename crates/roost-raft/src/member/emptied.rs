//! Remembering that a member's disk was empty, until the member is confirmed again.
//!
//! A recovery counts such disks, and refuses at three. Whatever the member has been sent meanwhile
//! need not reach as far as what it once acknowledged, so no copy or tombstone may end that.

use roost_storage::{RecordSeq, Storage};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::wire::raft::{Holding, LogPosition};

use crate::log::{PersistentState, StateChange};

#[derive(Default)]
pub struct EmptiedMark {
    /// The mark is off the disk once this record is synced.
    cleared_by: Option<RecordSeq>,
}

impl EmptiedMark {
    pub fn is_set(&self, cx: &Context, state: &PersistentState) -> bool {
        has_no_log(cx, state) || (state.was_emptied() && !Bug::ForgottenEmptyDisk.is_planted())
    }

    /// Must come before the member takes anything from a leader.
    pub fn set_if_empty(
        &mut self,
        cx: &Context,
        storage: &mut Storage,
        state: &mut PersistentState,
    ) {
        if has_no_log(cx, state) && !state.was_emptied() {
            state.record(storage, StateChange::Emptied(true));
        }
    }

    /// The member has all that it ever acknowledged. Returns whether its disk says so too: if the
    /// mark outlived the confirmation, two more bad disks would stop the shard for good.
    pub fn clear(&mut self, storage: &mut Storage, state: &mut PersistentState) -> bool {
        if state.was_emptied() {
            self.cleared_by = Some(state.record(storage, StateChange::Emptied(false)));
        }
        self.cleared_by.take_if(|record| *record <= storage.synced());
        !self.is_clearing()
    }

    pub fn is_clearing(&self) -> bool {
        self.cleared_by.is_some()
    }
}

/// A tombstone is no better than an empty disk to a candidate that still counts it as a voter.
fn has_no_log(cx: &Context, state: &PersistentState) -> bool {
    // A disk that was emptied takes a shard for new if it hears of the shard only afterwards.
    let has_lost_first_entry =
        state.log().last() == LogPosition::default() && cx.map.shard(state.shard).was_enlisted;
    matches!(state.holding(), Holding::Blank | Holding::Tombstone) || has_lost_first_entry
}
