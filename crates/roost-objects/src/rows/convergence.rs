//! Keeps an object's time running when it is ahead of the cluster's, and brings it back.
//!
//! An object's time never goes back. One that wrong clocks or a backup have put in the future would
//! stand still until the cluster caught up, and so would its timers. Instead it runs a tenth slow.

use std::time::Duration;

use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// An object that is ahead loses one part in this many.
const SLOWDOWN: u64 = 10;

/// Honest nodes' times differ by less, and so short a standstill does no harm.
const LONGEST_STANDSTILL: Duration = Duration::from_millis(500);

/// How an object's time is derived from the cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Convergence {
    /// The two are the same from then on.
    meets_at: Timestamp,
}

impl Convergence {
    /// A new convergence that runs on from `stored`, the time of the object's last write, if this
    /// one would leave the object's time stuck there.
    pub fn restarted(self, stored: Timestamp, now: Timestamp) -> Option<Self> {
        let lead = stored.0.saturating_sub(now.0);
        let restarted =
            Self { meets_at: Timestamp(now.0.saturating_add(lead.saturating_mul(SLOWDOWN))) };
        // At the very end of time there is no room to run in.
        let is_stopped = stored.since(self.object_time(now)) > LONGEST_STANDSTILL;
        (is_stopped && restarted != self).then_some(restarted)
    }

    /// What is left of this one once the cluster's time has leapt to `leap`. If the last write came
    /// before that, the object runs on from the write, as nothing says how much time has really passed.
    pub fn after_leap(self, stored: Timestamp, leap: Timestamp) -> Self {
        if self == Self::default() || self.cluster_time(stored) >= leap {
            return self;
        }
        Self::default().restarted(stored, leap).unwrap_or_default()
    }

    pub fn is_over(self, now: Timestamp) -> bool {
        self.meets_at <= now
    }

    pub fn object_time(self, now: Timestamp) -> Timestamp {
        Timestamp(now.0 + self.meets_at.0.saturating_sub(now.0) / SLOWDOWN)
    }

    /// The cluster's time when the object's first shows `time`.
    pub fn cluster_time(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_sub(self.meets_at.0.saturating_sub(time.0) / (SLOWDOWN - 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000);
    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn time_that_is_an_hour_ahead_runs_on_and_is_true_after_ten_hours() {
        let convergence = Convergence::default().restarted(NOW + HOUR, NOW).unwrap();
        assert_eq!(convergence.object_time(NOW), NOW + HOUR);
        assert_eq!(convergence.object_time(NOW + HOUR), NOW + HOUR + HOUR * 9 / 10);
        assert_eq!(convergence.restarted(NOW + HOUR, NOW), None);
        for hours in [10, 11] {
            assert_eq!(convergence.object_time(NOW + HOUR * hours), NOW + HOUR * hours);
        }
    }

    #[test]
    fn time_never_goes_back_and_an_alarm_is_neither_early_nor_late() {
        let convergence = Convergence::default().restarted(Timestamp(NOW.0 + 777), NOW).unwrap();
        for time in (NOW.0..NOW.0 + 9000).map(Timestamp) {
            let at = |now| convergence.object_time(Timestamp(now));
            assert!(at(time.0) <= at(time.0 + 1));
            let alarm = convergence.cluster_time(time).0;
            assert!(at(alarm) >= time && at(alarm - 2) < time, "{time:?}");
        }
    }

    #[test]
    fn a_leap_forward_uses_up_the_lead() {
        let stored = NOW + HOUR * 2;
        let convergence = Convergence::default().restarted(stored, NOW).unwrap();
        assert_eq!(convergence.after_leap(stored, NOW), convergence);
        for leap in [1, 2, 3].map(|hours| NOW + HOUR * hours) {
            let after = convergence.after_leap(stored, leap);
            assert_eq!(after.object_time(leap), stored.max(leap));
            assert_eq!(after.after_leap(stored, leap), after);
        }
    }

    #[test]
    fn a_time_too_far_ahead_to_meet_is_restarted_only_once() {
        let stored = Timestamp(u64::MAX);
        let convergence = Convergence::default().restarted(stored, NOW).unwrap();
        assert_eq!(convergence.restarted(stored, NOW + HOUR), None);
    }
}
