//! Counts the calls that a gateway has lately had for each object of a shard that is behind.

use std::time::Duration;

use roost_types::collections::Map;
use roost_types::time::Instant;

const HALVED_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RecentCalls {
    /// By the hash of the object.
    counts: Map<u64, u32>,
    halved_at: Instant,
}

impl RecentCalls {
    pub fn count(&mut self, now: Instant, object: u64) {
        if now - self.halved_at >= HALVED_EVERY {
            self.halved_at = now;
            self.counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
        *self.counts.entry(object).or_default() += 1;
    }

    /// The object's calls as a share of the `other`'s, up to 1.
    pub fn share(&self, object: u64, other: u64) -> f32 {
        let count = |object| self.counts.get(&object).map_or(1.0, |&it| it as f32);
        (count(object) / count(other)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_whose_crowd_has_left_is_soon_as_quiet_as_any() {
        let mut recent = RecentCalls::default();
        (0..100).for_each(|_| recent.count(Instant::default(), 1));
        assert_eq!([recent.share(2, 1), recent.share(1, 2)], [0.01, 1.0]);
        (1..8).for_each(|second| recent.count(Instant::default() + HALVED_EVERY * second, 2));
        assert_eq!((recent.share(2, 1), recent.counts.len()), (1.0, 1));
    }
}
