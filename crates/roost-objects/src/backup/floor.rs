//! The version floor, which a restore raises in every shard so that no client sees a version fall.
//!
//! The file cannot say how far the old cluster went on, nor which other clusters were restored from
//! it since. The clock can: the floor is the time of the restore in microseconds, and no object
//! takes a write every microsecond. That stays below 2^53 until the year 2255. `roost import` holds
//! that time to the operator's clock, since a wrong one could put a later restore below an earlier.

use std::time::Duration;

use roost_types::ids::Version;
use roost_types::time::Timestamp;

/// No restore gives a higher version. That leaves room for 2^48 writes below 2^53, beyond which
/// JavaScript cannot count.
pub const MAX_RESTORED_VERSION: Version = Version((1 << 53) - (1 << 48));

/// Stands in for the time that has passed when a clock is known to be wrong.
const BLIND_STEP: u64 = 1 << 40;

/// A file or a floor that is no further ahead than this shows no wrong clock.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// If so, the clocks of one of the two clusters are wrong, and only an operator can say which.
pub fn is_from_the_future(exported: Timestamp, now: Timestamp) -> bool {
    exported.since(now) >= LONGEST_WAIT
}

/// How long a restore waits for the clock to pass all that it knows. Another import may have set the
/// floor this very millisecond, and a blind step is one that no later restore could know of.
pub fn wait_for_restore(known: Version, exported: Timestamp, now: Timestamp) -> Duration {
    let passed = Timestamp(exported.0.max(known.0 / 1000).saturating_add(1));
    Some(passed.since(now)).filter(|&wait| wait <= LONGEST_WAIT).unwrap_or_default()
}

/// The floor for a restore, `now`, of a file that was `exported` then. `known` is the higher of the
/// file's floor and the cluster's. `None` if that would pass `MAX_RESTORED_VERSION`.
pub fn floor_for_restore(known: Version, exported: Timestamp, now: Timestamp) -> Option<Version> {
    let [exported, now] = [exported, now].map(|time| time.0.saturating_mul(1000));
    let floor = match known.0.max(exported) {
        past if past < now => now,
        // Adding the time since the export still tells two restores of the file apart.
        past => past.saturating_add(BLIND_STEP).saturating_add(now.saturating_sub(exported)),
    };
    Some(Version(floor)).filter(|&floor| floor <= MAX_RESTORED_VERSION)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;
    const MONDAY: u64 = 1_800_000_000_000;

    fn floor(known: u64, exported: u64, now: u64) -> Option<u64> {
        floor_for_restore(Version(known), Timestamp(exported), Timestamp(now)).map(|it| it.0)
    }

    #[test]
    fn a_second_restore_of_a_file_passes_all_that_the_first_could_have_written() {
        for known in [0, (MONDAY + 1000 * HOUR) * 1000] {
            let first = floor(known, MONDAY, MONDAY + HOUR).unwrap();
            let second = floor(known, MONDAY, MONDAY + 2 * HOUR).unwrap();
            assert!(first > known && second >= first + 1000 * HOUR);
        }
    }

    #[test]
    fn the_floor_rises_though_the_clock_is_years_behind() {
        let first = floor(0, MONDAY, MONDAY + HOUR).unwrap();
        assert!(floor(first, MONDAY + 2 * HOUR, 0).unwrap() > first + BLIND_STEP);
    }

    #[test]
    fn two_imports_in_one_millisecond_take_no_blind_step() {
        let (exported, now) = (Timestamp(MONDAY), Timestamp(MONDAY + HOUR));
        let first = floor_for_restore(Version(0), exported, now).unwrap();
        let later = now + wait_for_restore(first, exported, now);
        assert_eq!(floor_for_restore(first, exported, later), Some(Version(first.0 + 1000)));
    }

    #[test]
    fn no_floor_is_too_high_for_javascript() {
        assert!(floor(0, MONDAY, MONDAY + 200 * 8766 * HOUR).is_some());
        assert_eq!(floor(0, MONDAY, MONDAY + 300 * 8766 * HOUR), None);
        assert_eq!(floor(u64::MAX, u64::MAX, MONDAY), None);
    }
}
