//! Chooses how slowly the clock runs: as fast as it can while threads get a real core in time.

use roost_dilation::{MICRO, MILLI, Nanos, Totals};

/// A full-size run would take over an hour beyond this.
pub const MOST_SLOWDOWN: f64 = 800.0;

/// How late threads may wake on average, in emulated time, while the figures count.
pub const PRECISE: Nanos = 20 * MICRO;
/// While the cluster works but is not measured. A thread that stalled would be taken for a slow handler.
pub const FAIR: Nanos = 200 * MICRO;
/// While it starts or idles, when only no leader must seem lost.
pub const ROUGH: Nanos = 2 * MILLI;

/// The share of their working time that threads may lose for good, in long waits for a core.
pub const LOSS: f64 = 0.01;

/// How one phase is steered.
#[derive(Clone, Copy)]
pub struct Course {
    pub tolerance: Nanos,
    pub least_slowdown: f64,
    /// Beside other programs a few waits are long, though the mean is short. The clock slows for
    /// those only this far, since a busy machine could otherwise make a run endless.
    pub most_for_loss: f64,
}

impl Course {
    /// Takes what all threads did in the last step.
    pub fn next_slowdown(self, slowdown: f64, step: Totals) -> f64 {
        let loss = if slowdown < self.most_for_loss { step.lost_share() / LOSS } else { 0.0 };
        let strain = loss.max(step.lateness() as f64 / self.tolerance as f64);
        // A wait that has begun ends by the old pace, so the pace quickens gently.
        let factor = strain.powf(0.08).clamp(0.95, 1.25);
        (slowdown * factor).max(self.least_slowdown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COURSE: Course = Course { tolerance: PRECISE, least_slowdown: 1.0, most_for_loss: 50.0 };

    /// The slowdowns once it has had 80 steps to settle.
    fn settled(first: f64, step: impl Fn(f64) -> Totals) -> Vec<f64> {
        let next = |&slowdown: &f64| Some(COURSE.next_slowdown(slowdown, step(slowdown)));
        std::iter::successors(Some(first), next).skip(80).take(20).collect()
    }

    fn late_by(late: Nanos) -> Totals {
        Totals { late, timed_wakes: 1, ..Totals::default() }
    }

    #[test]
    fn it_settles_where_threads_are_as_late_as_they_may_be_from_either_side() {
        // A queue for cores that are full at a slowdown of 80.
        let late = |slowdown: f64| match 1.0 - 80.0 / slowdown {
            spare @ 0.001.. => (200e3 / spare / slowdown) as Nanos,
            _ => 5 * MILLI,
        };
        for first in [10.0, 400.0] {
            for slowdown in settled(first, |it| late_by(late(it))) {
                assert!(late(slowdown).abs_diff(PRECISE) < 2_000, "{slowdown}");
            }
        }
    }

    #[test]
    fn it_slows_for_lost_time_too_but_only_so_far() {
        let losing =
            |share: f64| Totals { charged: MILLI, lost: (share * 1e6) as Nanos, ..late_by(0) };
        assert!(settled(4.0, |it| losing(0.2 / it)).iter().all(|it| (19.0..21.0).contains(it)));
        assert!(settled(4.0, |_| losing(0.2)).iter().all(|it| (45.0..65.0).contains(it)));
    }

    #[test]
    fn it_never_outruns_its_course() {
        assert_eq!(settled(2.0, |_| late_by(0))[0], 1.0);
    }
}
