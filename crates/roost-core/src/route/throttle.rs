//! Sheds at the gateway what an overloaded object would decline anyway.

use roost_load::AdaptiveLimit;

use crate::collections::Map;
use crate::ids::ObjectKey;
use crate::time::Instant;

const MAX_LIMITS: usize = 4096;

/// By the hash of the object. Empty unless something has lately been declined.
#[derive(Default)]
pub(super) struct Throttles(Map<u64, AdaptiveLimit<Instant>>);

impl Throttles {
    pub fn admit(&mut self, now: Instant, object: &ObjectKey) -> bool {
        self.get(now, object).is_none_or(|limit| limit.admits(now))
    }

    pub fn is_overloaded(&mut self, now: Instant, object: &ObjectKey) -> bool {
        self.get(now, object).is_some()
    }

    pub fn on_accepted(&mut self, now: Instant, object: &ObjectKey) {
        self.get(now, object).into_iter().for_each(AdaptiveLimit::on_accepted);
    }

    pub fn on_declined(&mut self, now: Instant, object: &ObjectKey) {
        if self.0.len() >= MAX_LIMITS {
            self.0.clear();
        }
        self.0.entry(object.stable_hash()).or_default().on_refused(now);
    }

    fn get(&mut self, now: Instant, object: &ObjectKey) -> Option<&mut AdaptiveLimit<Instant>> {
        if self.0.is_empty() {
            return None;
        }
        let hash = object.stable_hash();
        if !self.0.get(&hash)?.is_in_force(now) {
            self.0.remove(&hash);
        }
        self.0.get_mut(&hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overloaded_object_gets_little_more_than_it_accepts_and_its_neighbour_gets_all() {
        let [hot, neighbour] = ["hot", "cool"].map(|id| ObjectKey::new("t", "queue", id).unwrap());
        let (mut throttles, now) = (Throttles::default(), Instant(0));
        throttles.on_declined(now, &hot);
        (0..101).for_each(|_| throttles.on_accepted(now, &hot));

        let mut admitted = |now, object| (0..1000).filter(|_| throttles.admit(now, object)).count();
        assert_eq!(admitted(now, &hot), 111);
        assert_eq!(admitted(now, &neighbour), 1000);
        assert_eq!(admitted(now + std::time::Duration::from_secs(1), &hot), 1000);
    }
}
