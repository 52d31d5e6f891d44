//! How late the manual lets the time be, once every machine in reach has rebooted.
//!
//! It goes by what the simulator saw of each node's clocks and disk, and not by what the node noted.

use std::time::Duration;

use roost_core::time::{MAX_STEERING, Timestamp};

use crate::dice::ms;

/// A log has the time to the second, and a slow write or a late reading may add to that.
const LOG_LAG: Duration = ms(3500);

/// The wall clocks give the latest time that so many have reached, or all if they are fewer.
const NEEDED_CLOCKS: usize = 3;

/// What one node's log must know of the time, and what it may say of its wall clock.
#[derive(Default)]
pub struct LoggedClock {
    /// When it last synced as a keeper, and its time then.
    synced: Option<(Duration, Timestamp)>,
    /// Each lead of over 10 s that its wall clock has had on its time, and when it last had it.
    leads_ms: Vec<(Duration, i64)>,
}

impl LoggedClock {
    pub fn on_step_of_keeper(&mut self, now: Duration, lead_ms: i64) {
        if lead_ms > millis(MAX_STEERING) {
            self.leads_ms.pop_if(|it| it.1 == lead_ms);
            self.leads_ms.push((now, lead_ms));
        }
    }

    pub fn on_sync(&mut self, now: Duration, time: Timestamp) {
        self.synced = Some((now, time));
    }

    /// An old disk may hold any of its notes, or none.
    pub fn on_spoiled_disk(&mut self) {
        self.synced = None;
    }

    /// How far the log's time can be behind the truth.
    pub fn outage_ms(&self, now: Duration, truth: Timestamp) -> Option<i64> {
        self.synced.map(|(at, time)| millis((now - at).max(truth.since(time)) + LOG_LAG))
    }

    /// How slow the clock counts as, if it is now out by `offset_ms`. One that was put right counts as
    /// slow by its former error. `None` if the logs show it to be wrong, so that it has no say.
    pub fn slowness_ms(&self, offset_ms: i64, outage_ms: i64) -> Option<i64> {
        let is_recent =
            |it: &&(Duration, i64)| self.synced.is_none_or(|(at, _)| it.0 + LOG_LAG >= at);
        let leads_ms = self.leads_ms.iter().filter(is_recent).map(|it| it.1).chain([0]);
        leads_ms.map(|it| it - offset_ms).filter(|it| *it <= outage_ms + millis(MAX_STEERING)).max()
    }
}

/// For a shard whose clocks that have a say are this slow.
pub fn lateness_ms(mut slowness_ms: Vec<i64>, outage_ms: i64) -> i64 {
    slowness_ms.sort_unstable();
    slowness_ms.truncate(NEEDED_CLOCKS);
    // Two clocks that are further ahead make the node wait.
    let limit_ms = slowness_ms.get(1).map_or(i64::MAX, |it| it + millis(MAX_STEERING));
    slowness_ms.last().map_or(0, |it| limit_ms.min(*it).clamp(0, outage_ms))
}

pub fn millis(span: Duration) -> i64 {
    span.as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::secs;

    /// It was so fast at that moment, and stopped after an hour.
    fn stopped(moment: Duration, lead_ms: i64) -> LoggedClock {
        let mut clock = LoggedClock::default();
        clock.on_step_of_keeper(moment, lead_ms);
        clock.on_sync(secs(3600), Timestamp(3_600_000));
        clock
    }

    #[test]
    fn the_outage_runs_from_the_last_sync() {
        let outage_ms = stopped(secs(0), 0).outage_ms(secs(3620), Timestamp(3_620_000));
        assert_eq!(outage_ms, Some(23_500));
    }

    #[test]
    fn only_a_large_error_that_was_mended_during_a_long_enough_outage_counts_as_slow() {
        assert_eq!(stopped(secs(3600), 20_000).slowness_ms(0, 22_000), Some(20_000));
        assert_eq!(stopped(secs(3600), 9000).slowness_ms(0, 22_000), Some(0));
        assert_eq!(stopped(secs(3500), 20_000).slowness_ms(0, 22_000), Some(0));
        assert_eq!(stopped(secs(3600), 60_000).slowness_ms(0, 22_000), Some(0));
        assert_eq!(stopped(secs(3600), 0).slowness_ms(-60_000, 22_000), None);
    }

    #[test]
    fn the_third_best_clock_decides_unless_it_is_far_behind_the_second() {
        assert_eq!(lateness_ms(vec![30_000, 0, 0], 40_000), 10_000);
        assert_eq!(lateness_ms(vec![30_000, 0, 0, 0], 40_000), 0);
        assert_eq!(lateness_ms(vec![30_000, 12_000, 20_000, 5000, 0], 40_000), 12_000);
        assert_eq!(lateness_ms(vec![45_000, 0], 40_000), 40_000);
    }
}
