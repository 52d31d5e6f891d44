//! A node that has booted takes no time that credible clocks contradict.
//!
//! Either side could be right. A time that is early rings timers, and one that is late cuts short
//! those that are set before it is made up. So the node waits until the clocks agree, or an operator
//! says that most wall clocks are right.

use super::{ClusterClock, LONGEST_UNMEASURED_OUTAGE};
use crate::ids::NodeId;
use crate::time::clock_quorum::{QUORUM, Range};
use crate::time::clock_report::millis;

/// One wrong clock is common enough that it must not keep a cluster down.
const TOLERATED_DISSENTERS: usize = 1;

impl ClusterClock {
    /// `floor` is the latest time that was kept or logged.
    pub(super) fn is_contradicted(&self, time: i64, floor: i64) -> bool {
        let seems_late = self.walls().bounds().is_far_ahead_of(time);
        match self.times_in_reach().into_iter().filter(|it| it.is_near(time)).count() {
            0 => {
                seems_late
                    || self.current_times_in_reach().iter().any(|it| it.is_far_ahead_of(time))
                    || !self.shards.iter().any(|voters| self.shard_agrees(voters, time, floor))
                    || self.most_strangers_dissent(time, floor)
            }
            // Its machine may have been paused.
            1 => seems_late,
            _ => false,
        }
    }

    fn shard_agrees(&self, voters: &[NodeId], time: i64, floor: i64) -> bool {
        let Some(walls) = self.walls_of_all(voters) else { return false };
        let refuted = walls.iter().filter(|it| it.is_far_behind(floor)).count();
        let clock = |&it: &NodeId| self.wall_of(it).zip(self.corrected_wall_of(it, floor));
        let dissenters = count_dissenters(voters.iter().filter_map(clock), time, floor);
        // A lost member's clock might have joined a lone dissenter's.
        let tolerated = if walls.len() == voters.len() { TOLERATED_DISSENTERS } else { 0 };
        refuted < QUORUM && dissenters <= tolerated
    }

    fn most_strangers_dissent(&self, time: i64, floor: i64) -> bool {
        let walls = self.walls_of_strangers();
        let dissenters = count_dissenters(walls.iter().map(|&it| (it, it)), time, floor);
        dissenters > TOLERATED_DISSENTERS.max(walls.len() / 2)
    }
}

/// How many clocks are far from `time` on one side. Each is given as read, and less its logged error.
/// It may have been mended, so it dissents only if it does either way. It has no say if it is far
/// behind `floor`, or further ahead than it could prove.
fn count_dissenters(clocks: impl Iterator<Item = (Range, Range)>, time: i64, floor: i64) -> usize {
    let horizon = floor + millis(LONGEST_UNMEASURED_OUTAGE);
    let (mut behind, mut ahead) = (0, 0);
    for (read, corrected) in clocks {
        behind += usize::from(read.is_far_behind(time) && !read.is_far_behind(floor));
        ahead += usize::from(corrected.is_far_ahead_of(time) && corrected.earliest <= horizon);
    }
    behind.max(ahead)
}
