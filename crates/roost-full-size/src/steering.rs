//! Chooses how slowly the clock runs: as fast as it can while threads get a real core in time.

use roost_dilation::{MICRO, MILLI, Nanos};

/// A full-size run would take over an hour beyond this.
pub const MOST_SLOWDOWN: f64 = 800.0;

/// How late threads may wake on average, in emulated time, while the figures count.
pub const PRECISE: Nanos = 20 * MICRO;
/// While the cluster works but is not measured. A thread that stalled would be taken for a slow handler.
pub const FAIR: Nanos = 200 * MICRO;
/// While it starts or idles, when only no leader must seem lost.
pub const ROUGH: Nanos = 2 * MILLI;

/// A wait that has begun ends by the old pace, so the pace quickens gently.
pub fn next_slowdown(slowdown: f64, late: Nanos, tolerance: Nanos) -> f64 {
    let step = (late as f64 / tolerance as f64).powf(0.08).clamp(0.95, 1.25);
    (slowdown * step).clamp(1.0, MOST_SLOWDOWN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_settles_where_threads_are_as_late_as_they_may_be_from_either_side() {
        // A queue for cores that are full at a slowdown of 80.
        let late = |slowdown: f64| match 1.0 - 80.0 / slowdown {
            spare @ 0.001.. => (200e3 / spare / slowdown) as Nanos,
            _ => 5 * MILLI,
        };
        for first in [10.0, 400.0] {
            let steps = std::iter::successors(Some(first), |&it| {
                Some(next_slowdown(it, late(it), PRECISE))
            });
            for slowdown in steps.skip(80).take(20) {
                assert!(late(slowdown).abs_diff(PRECISE) < 2_000, "{slowdown}");
            }
        }
    }

    #[test]
    fn it_never_outruns_real_time_nor_stops() {
        assert_eq!(next_slowdown(1.0, 0, PRECISE), 1.0);
        assert_eq!(next_slowdown(MOST_SLOWDOWN, MILLI, PRECISE), MOST_SLOWDOWN);
    }
}
