//! A node that has booted takes no time that credible clocks contradict.
//!
//! Either side could be right. A time that is early rings timers, and one that is late cuts short
//! those that are set before it is made up. So the node waits until the clocks agree, or an operator
//! says that most wall clocks are right.

use super::{ClusterClock, LONGEST_UNMEASURED_OUTAGE};
use crate::time::clock_quorum::{QUORUM, Range, Walls};
use crate::time::clock_report::millis;

/// One wrong clock is common enough that it must not keep a cluster down.
const DISSENTERS: usize = 2;

impl ClusterClock {
    /// `floor` is the latest time that was kept or logged. `corrected` are the wall clocks less the
    /// errors that their logs noted.
    pub(super) fn is_contradicted(&self, time: i64, floor: i64, corrected: &Walls) -> bool {
        let walls = self.walls();
        let seems_late = walls.bounds().is_far_ahead_of(time);
        match self.times_in_reach().into_iter().filter(|it| it.is_near(time)).count() {
            0 => {
                let mut shards = walls.by_shard.iter().zip(&corrected.by_shard);
                seems_late
                    || self.current_times_in_reach().iter().any(|it| it.is_far_ahead_of(time))
                    || !shards.any(|(read, corrected)| agree_on(time, floor, read, corrected))
            }
            // Its machine may have been paused.
            1 => seems_late,
            _ => false,
        }
    }
}

/// A clock has no say if it is far behind `floor`, or further ahead than it could prove. One that was
/// fast may have been mended, so it dissents only if it does either way.
fn agree_on(time: i64, floor: i64, read: &[Range], corrected: &[Range]) -> bool {
    let horizon = floor + millis(LONGEST_UNMEASURED_OUTAGE);
    let refuted = read.iter().filter(|it| it.is_far_behind(floor)).count();
    let behind = read.iter().filter(|it| it.is_far_behind(time) && !it.is_far_behind(floor));
    let ahead = corrected.iter().filter(|it| it.is_far_ahead_of(time) && it.earliest <= horizon);
    refuted < QUORUM && behind.count().max(ahead.count()) < DISSENTERS
}
