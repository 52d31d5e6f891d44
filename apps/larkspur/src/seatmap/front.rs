//! How far admission has come, kept so that a buyer's place depends only on rows near that buyer.
//!
//! Each join and each admission changes the queue's progress. If a place were read from that, every
//! watch of a place would run again at every write.

use roost_sdk::data;

use super::queue::Queue;

/// An admission runs again the watches of each block that it reaches.
pub(super) const BLOCK_BUYERS: u64 = 64;
/// A longer step is kept in the one row that every buyer reads.
const MOST_BLOCKS: u64 = 256;

/// Each number counts buyers from the front, and never falls.
#[data]
#[derive(Copy, Default)]
pub struct Front {
    /// Those whose turn has come.
    pub called: u64,
    /// Those of them who are shown as admitted.
    pub shown: u64,
}

impl Queue {
    pub(super) fn front(&self) -> Front {
        let called = self.progress.get().admitted;
        Front { called, shown: self.roll.get().map_or(called, |roll| roll.shown.min(called)) }
    }

    /// It may be behind the true front, but is past `position` whenever that is.
    pub(super) fn front_near(&self, position: u64) -> Front {
        let Some(least) = self.least_front.get() else { return self.front() };
        let near = self.fronts.get(&(position / BLOCK_BUYERS)).unwrap_or_default();
        Front { called: least.called.max(near.called), shown: least.shown.max(near.shown) }
    }

    /// For every turn that moves the front, which was at `before`.
    pub(super) fn mark_front(&mut self, before: Front) {
        let front = self.front();
        let steps = [before.called..front.called, before.shown..front.shown];
        let is_long = steps
            .iter()
            .any(|step| step.end.saturating_sub(step.start) > MOST_BLOCKS * BLOCK_BUYERS);
        match self.least_front.get() {
            Some(_) if !is_long => {
                for step in steps.into_iter().filter(|step| !step.is_empty()) {
                    for block in step.start / BLOCK_BUYERS..step.end.div_ceil(BLOCK_BUYERS) {
                        self.fronts.insert(&block, &front);
                    }
                }
            }
            _ => self.least_front.set(&Some(front)),
        }
    }
}
