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

pub const WHOLE_SHARD: usize = 2 * QUORUM - 1;

/// Where a clock stands, in milliseconds. A reading is as old as its message, so it is a range.
#[derive(Clone, Copy)]
pub struct Range {
    /// The best guess too, since most messages are quick.
    pub earliest: i64,
    pub latest: i64,
}

impl Range {
    const ANY: Self = Self { earliest: i64::MIN, latest: i64::MAX };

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
        self.latest + MAX_STEERING_MS < time
    }
}

/// The wall clocks that a node has lately read, its own included.
pub struct Walls {
    pub all: Vec<Range>,
    /// Of each shard of which a quorum was read.
    pub by_shard: Vec<Vec<Range>>,
}

impl Walls {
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
            Range::allowed_by(&self.all, majority(self.all.len()))
        }
    }

    /// Whether two clocks of a shard are surely later than this, so that more might prove it late.
    pub fn doubt(&self, time: i64) -> bool {
        self.has_two(|clock| clock.widened().earliest > time)
    }

    /// Whether two clocks of a shard agree with this.
    pub fn second(&self, time: i64) -> bool {
        self.has_two(|clock| clock.widened().contains(time))
    }

    fn has_two(&self, test: impl Fn(&Range) -> bool) -> bool {
        self.by_shard.iter().any(|shard| shard.iter().filter(|it| test(it)).count() >= 2)
    }

    /// The time that these logs prove. One or two may have missed a correction, so it takes a quorum
    /// of logs to outvote a quorum of clocks.
    pub fn floor(&self, mut logged: Vec<i64>) -> Option<i64> {
        logged.sort_unstable();
        let is_outvoted = |time| {
            let behind = |shard: &[Range]| shard.iter().filter(|it| it.is_far_behind(time)).count();
            self.by_shard.iter().any(|shard| behind(shard) >= QUORUM)
        };
        let mut latest_first = logged.into_iter().rev().enumerate();
        latest_first.find(|&(rank, time)| rank + 1 >= QUORUM || !is_outvoted(time)).map(|it| it.1)
    }

    /// The latest time that has surely come, for a cluster in which nobody has kept it. When in
    /// doubt it is too early, since what a later one expires cannot be brought back.
    pub fn surely_reached(&self, floor: i64, own: i64) -> i64 {
        let by_one_shard = |shard: &Vec<Range>| {
            let mut credible = shard.clone();
            credible.retain(|clock| !clock.is_far_behind(floor));
            credible.sort_unstable_by_key(|clock| -clock.earliest);
            // While only two are known to be wrong, a right one is among the rest.
            let has_right_one = shard.len() - credible.len() < QUORUM;
            let clock = *credible.iter().take(QUORUM).next_back().filter(|_| has_right_one)?;
            Some(if clock.widened().contains(own) { own } else { clock.earliest })
        };
        let reached = self.by_shard.iter().filter_map(by_one_shard).max().unwrap_or(floor);
        reached.min(self.bounds().widened().latest).max(floor)
    }
}

/// Leaves `time` as it is, unless most of the clocks, and `at_least` so many, are surely all ahead
/// of it or all behind it. Then it goes only as far as all of those are sure of.
pub fn overrule(time: i64, clocks: &[Range], at_least: usize) -> i64 {
    let time = Range::allowed_by(clocks, majority(clocks.len()).max(at_least)).nearest_to(time);
    // On as far as two are sure of, if most allow that. Otherwise the slowest reading of a majority
    // would decide how close the time comes.
    let closer = Range::allowed_by(clocks, 2).nearest_to(time);
    let allowing = clocks.iter().filter(|clock| clock.contains(closer)).count();
    if allowing >= majority(clocks.len()) { closer } else { time }
}

fn majority(count: usize) -> usize {
    count / 2 + 1
}
