//! Holds one of a tenant's effects to the limits that it declares, on one node.

use std::time::Duration;

use roost_api::runtime::EffectLimits;
use roost_types::time::Instant;
use roost_types::token_bucket::TokenBucket;

/// A run may begin this much early, to make up for others that were woken late.
const CATCH_UP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Limited {
    pub limits: EffectLimits,
    /// The hash of its tenant.
    pub tenant: u64,
    /// In all of the node's shards.
    pub waiting: usize,
    /// Runs that are being logged.
    pub claimed: usize,
    starts: TokenBucket,
}

impl Limited {
    /// With [`CATCH_UP`] in it, so that no second has more than the limit.
    fn spacing(&self) -> Option<Duration> {
        let span = (Duration::from_secs(1) + CATCH_UP).as_nanos() as u64;
        Some(Duration::from_nanos(span.div_ceil(self.limits.per_second?.get().into())))
    }

    /// How many more could begin now.
    pub fn room(&self, now: Instant, running: usize) -> usize {
        let earned = |spacing: Duration| {
            let credit = (spacing + CATCH_UP).saturating_sub(self.starts.debt(now));
            (credit.as_nanos() / spacing.as_nanos()) as usize
        };
        let by_rate = self.spacing().map_or(usize::MAX, earned);
        by_rate.min(self.free_places(running)).saturating_sub(self.claimed)
    }

    pub fn free_places(&self, running: usize) -> usize {
        self.limits.at_once.map_or(usize::MAX, |it| (it.get() as usize).saturating_sub(running))
    }

    /// How long until its rate allows another.
    pub fn pause(&self, now: Instant) -> Duration {
        self.spacing().map_or(Duration::ZERO, |_| self.starts.debt(now).saturating_sub(CATCH_UP))
    }

    pub fn on_start(&mut self, now: Instant) {
        self.starts.charge(now, self.spacing().unwrap_or_default());
    }

    pub fn is_unused(&self, now: Instant) -> bool {
        self.waiting + self.claimed == 0 && self.starts.is_full(now)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;

    #[test]
    fn no_second_has_more_than_the_limit_and_late_wakes_cost_almost_none() {
        for most in [1, 7, 100, 5000] {
            let limits = EffectLimits { at_once: None, per_second: NonZeroU32::new(most) };
            let (mut limited, mut starts) = (Limited { limits, ..Limited::default() }, Vec::new());
            let mut now = Instant(0);
            while now < Instant(0) + Duration::from_secs(100) {
                while limited.room(now, 0) > 0 {
                    limited.on_start(now);
                    starts.push(now);
                }
                now = now + limited.pause(now) + Duration::from_millis(starts.len() as u64 % 5);
            }
            let most = most as usize;
            assert!(starts.windows(most + 1).all(|it| it[most] - it[0] >= Duration::from_secs(1)));
            assert!(starts.len() >= 98 * most, "{} at {most}", starts.len());
        }
    }
}
