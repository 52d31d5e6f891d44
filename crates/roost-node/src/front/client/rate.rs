//! Rate limits: each key may make so many requests a second, and a second's worth at once.

use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use roost_core::time::Instant;
use roost_core::token_bucket::TokenBucket;

const BURST: Duration = Duration::from_secs(1);

pub struct Rates<K> {
    /// A bucket that is full can be dropped, since a missing one counts as full.
    buckets: HashMap<K, TokenBucket>,
    prune_at_len: usize,
}

impl<K> Default for Rates<K> {
    fn default() -> Self {
        Self { buckets: HashMap::default(), prune_at_len: 0 }
    }
}

impl<K: Clone + Eq + Hash> Rates<K> {
    pub fn admit(&mut self, key: &K, per_second: u32, now: Instant) -> bool {
        let Some(cost) = Duration::from_secs(1).checked_div(per_second) else { return false };
        if let Some(bucket) = self.buckets.get_mut(key) {
            return bucket.spend(now, cost, BURST);
        }
        if self.buckets.len() >= self.prune_at_len {
            self.buckets.retain(|_, bucket| !bucket.is_full(now));
            self.prune_at_len = 1024.max(2 * self.buckets.len());
        }
        self.buckets.entry(key.clone()).or_default().spend(now, cost, BURST)
    }

    /// Takes back one request that was admitted.
    pub fn refund(&mut self, key: &K, per_second: u32) {
        let cost = Duration::from_secs(1).checked_div(per_second);
        if let Some((bucket, cost)) = self.buckets.get_mut(key).zip(cost) {
            bucket.credit(cost);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_caller_gets_its_rate_and_costs_others_nothing() {
        let mut rates = Rates::default();
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        assert_eq!((0..1000).filter(|_| rates.admit(&"greedy", 10, at(0))).count(), 10);
        assert!(rates.admit(&"modest", 10, at(0)));
        assert_eq!((1..=3000).filter(|&ms| rates.admit(&"greedy", 10, at(ms))).count(), 30);
    }

    #[test]
    fn callers_who_have_gone_are_forgotten() {
        let mut rates = Rates::default();
        for caller in 0..100_000 {
            assert!(rates.admit(&caller, 100, Instant(0) + Duration::from_millis(caller)));
        }
        assert!(rates.buckets.len() <= 1024);
    }
}
