//! Detects congestion, and tells it from a brief stall and from a network that is just slower than
//! its map.

use std::time::Duration;

use roost_types::time::Instant;

use super::queue_delay::MAX_DELAY;
use super::rtt::Lateness;

/// A queue up to this long threatens no lease.
pub(super) const HARMLESS: Duration = Duration::from_millis(20);
/// After a hiccup all that was in flight is late, but the next round trips are not.
const STANDING: Duration = Duration::from_millis(50);
/// Nor are they later still. A queue that grows by half of the time that passes is taken for real this soon,
/// since it gets twice what the network can take, and could outlast a lease before it counted as standing.
const GROWING: Duration = Duration::from_millis(20);
/// A real queue empties now and then. A delay that never does is taken into the baseline, at this
/// rate.
const EXCUSED_PER_SECOND: Duration = Duration::from_millis(5);
const MAX_EXCUSED: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Congestion {
    /// It fades slowly, or all that was held back would leave at once and fill the queue again.
    queue: Lateness<500>,
    /// With the queue as it was then.
    late_since: Option<(Instant, Duration)>,
    excused: Duration,
    sampled_at: Instant,
}

impl Congestion {
    /// By how much the queue has lately been too long. Zero on a network that has room.
    pub fn excess(&self, now: Instant) -> Duration {
        self.queue.get(now).saturating_sub(HARMLESS)
    }

    pub fn on_backlog(&mut self, now: Instant, backlog: Duration) {
        let gap = now - std::mem::replace(&mut self.sampled_at, now);
        let more = EXCUSED_PER_SECOND.mul_f64(gap.as_secs_f64().min(1.0));
        self.excused = (self.excused + more).min(backlog).min(MAX_EXCUSED);
        let queue = backlog - self.excused;
        if queue <= HARMLESS {
            self.late_since = None;
            return;
        }
        let (since, first) = *self.late_since.get_or_insert((now, queue));
        let is_growing = now - since >= GROWING && queue >= first + (now - since) / 2;
        if is_growing || now - since >= STANDING || !self.excess(now).is_zero() {
            self.queue.raise(now, queue.min(HARMLESS + MAX_DELAY));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The excess in milliseconds after each spell, given as its length and its backlog.
    fn excesses<const N: usize>(spells: [(u64, u64); N]) -> [u128; N] {
        let (mut congestion, mut now) = (Congestion::default(), Instant(0));
        spells.map(|(millis, backlog)| {
            for _ in 0..millis {
                now = now + Duration::from_millis(1);
                congestion.on_backlog(now, Duration::from_millis(backlog));
            }
            congestion.excess(now).as_millis()
        })
    }

    #[test]
    fn a_hiccup_is_not_congestion() {
        assert_eq!(excesses([(10, 500), (1, 0), (45, 500)]), [0, 0, 0]);
    }

    #[test]
    fn a_standing_queue_is_and_then_fades() {
        assert_eq!(excesses([(60, 120), (500, 0), (800, 0)]), [99, 39, 0]);
    }

    #[test]
    fn a_queue_that_grows_is_seen_sooner() {
        assert_eq!(excesses([(15, 30), (15, 60)]), [0, 39]);
    }

    #[test]
    fn a_network_that_is_always_slower_than_its_map_is_excused() {
        assert_eq!(excesses([(20_000, 100), (60, 160)]), [0, 39]);
    }
}
