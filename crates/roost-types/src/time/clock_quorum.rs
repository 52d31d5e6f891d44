//! What a set of clocks proves, if at most two of any one shard's are wrong.

use std::time::Duration;

/// Wall clocks this close agree. It is also the most by which a wrong one can move the time, either
/// way, so a timer can be moved by twice as much.
pub const TOLERANCE_MS: i64 = 125;

/// Wall clocks that are further from the time than this dispute it. It covers what NTP corrects
/// after a boot, and a day's drift of the monotonic clock.
pub const MAX_STEERING: Duration = Duration::from_secs(10);
pub const MAX_STEERING_MS: i64 = MAX_STEERING.as_millis() as i64;

/// One more than the number of wrong clocks that do no harm.
pub const QUORUM: usize = 3;

const WHOLE_SHARD: usize = 2 * QUORUM - 1;

/// Where a clock stands, in milliseconds. A reading is as old as its message, so it is a range.
#[derive(Clone, Copy)]
pub struct Range {
    /// The best guess too, since most messages are quick.
    pub earliest: i64,
    pub latest: i64,
}

impl Range {
    const ANY: Self = Self { earliest: i64::MIN, latest: i64::MAX };

    pub fn at(time: i64) -> Self {
        Self { earliest: time, latest: time }
    }

    /// The times that most of the clocks, and `at_least` so many, do not rule out.
    pub fn allowed_by_most(clocks: &[Self], at_least: usize) -> Self {
        Self::allowed_by(clocks, majority(clocks.len()).max(at_least))
    }

    /// The times that `needed` of the clocks are not surely ahead of, nor surely behind.
    pub fn allowed_by(clocks: &[Self], needed: usize) -> Self {
        if clocks.len() < needed {
            return Self::ANY;
        }
        let sorted = |bound: fn(&Self) -> i64| {
            let mut bounds: Vec<_> = clocks.iter().map(bound).collect();
            bounds.sort_unstable();
            bounds
        };
        Self {
            earliest: sorted(|clock| clock.earliest)[clocks.len() - needed],
            latest: sorted(|clock| clock.latest)[needed - 1],
        }
    }

    pub fn contains(self, time: i64) -> bool {
        (self.earliest..=self.latest).contains(&time)
    }

    pub fn widened(self) -> Self {
        Self {
            earliest: self.earliest.saturating_sub(TOLERANCE_MS),
            latest: self.latest.saturating_add(TOLERANCE_MS),
        }
    }

    /// If the bounds cross, the earlier one holds.
    pub fn nearest_to(self, time: i64) -> i64 {
        time.max(self.earliest).min(self.latest)
    }

    /// Whether it is further behind than an honest clock can be behind a time that was kept.
    pub fn is_far_behind(self, time: i64) -> bool {
        self.latest.saturating_add(MAX_STEERING_MS) < time
    }

    pub fn is_far_ahead_of(self, time: i64) -> bool {
        Self::at(time).is_far_behind(self.earliest)
    }

    pub fn is_near(self, time: i64) -> bool {
        !self.is_far_behind(time) && !self.is_far_ahead_of(time)
    }
}

/// The wall clocks that a node has lately read, its own included.
pub struct Walls {
    pub all: Vec<Range>,
    /// Of each shard of which a quorum was read.
    pub by_shard: Vec<Vec<Range>>,
}

impl Walls {
    /// Whether enough were read to prove anything.
    pub fn has_quorum(&self) -> bool {
        !self.by_shard.is_empty()
    }

    pub fn has_a_whole_shard(&self) -> bool {
        self.by_shard.iter().any(|shard| shard.len() >= WHOLE_SHARD)
    }

    /// Whether three clocks of a shard, and so a right one, show no later time than this.
    pub fn rule_out_later_than(&self, time: i64) -> bool {
        let is_not_later = |clock: &&Range| clock.widened().earliest <= time;
        self.by_shard.iter().any(|shard| shard.iter().filter(is_not_later).count() >= QUORUM)
    }

    /// Where the true time lies. Three of a shard that are all ahead of some time include a right
    /// one. Only if shards contradict each other are more wrong, and then most of all decide.
    pub fn bounds(&self) -> Range {
        let each = self.by_shard.iter().map(|shard| Range::allowed_by(shard, QUORUM));
        let common = each.fold(Range::ANY, |a, b| Range {
            earliest: a.earliest.max(b.earliest),
            latest: a.latest.min(b.latest),
        });
        let widened = common.widened();
        if widened.earliest <= widened.latest {
            common
        } else {
            Range::allowed_by_most(&self.all, 1)
        }
    }
}

fn majority(count: usize) -> usize {
    count / 2 + 1
}
