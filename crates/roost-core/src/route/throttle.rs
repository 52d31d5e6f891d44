//! Sheds at the gateway what an overloaded object would decline anyway.
//!
//! Once an object has declined a request, the gateway sends it only a little more than it has
//! lately accepted. The surplus keeps its queue full and notices when it has room again.

use std::time::Duration;

use crate::collections::Map;
use crate::ids::ObjectKey;
use crate::ration::Ration;
use crate::time::Instant;

/// One request in this time is let through whatever the object does, and 1.2 for each it accepts.
const REQUEST_COST: Duration = Duration::from_millis(5);
const CREDIT_PER_ACCEPTED: Duration = Duration::from_millis(6);
const MAX_CREDIT: Duration = REQUEST_COST.saturating_mul(1024);
/// An object that has declined nothing for this long is well again.
const LASTS: Duration = Duration::from_secs(1);
const MAX_OBJECTS: usize = 4096;

#[derive(Default)]
pub(super) struct Throttles {
    objects: Map<u64, Throttle>,
}

struct Throttle {
    ration: Ration,
    until: Instant,
}

impl Throttles {
    pub fn admit(&mut self, now: Instant, object: &ObjectKey) -> bool {
        self.get(now, object).is_none_or(|it| it.ration.spend(now, REQUEST_COST, MAX_CREDIT))
    }

    pub fn is_overloaded(&mut self, now: Instant, object: &ObjectKey) -> bool {
        self.get(now, object).is_some()
    }

    pub fn on_accepted(&mut self, now: Instant, object: &ObjectKey) {
        if let Some(throttle) = self.get(now, object) {
            throttle.ration.credit(CREDIT_PER_ACCEPTED);
        }
    }

    pub fn on_declined(&mut self, now: Instant, object: &ObjectKey) {
        if self.objects.len() >= MAX_OBJECTS {
            self.objects.clear();
        }
        let new = Throttle { ration: Ration::empty(now, MAX_CREDIT), until: now };
        self.objects.entry(object.stable_hash()).or_insert(new).until = now + LASTS;
    }

    fn get(&mut self, now: Instant, object: &ObjectKey) -> Option<&mut Throttle> {
        if self.objects.is_empty() {
            return None;
        }
        let hash = object.stable_hash();
        if self.objects.get(&hash)?.until <= now {
            self.objects.remove(&hash);
        }
        self.objects.get_mut(&hash)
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
        assert_eq!(admitted(now, &hot), 121);
        assert_eq!(admitted(now, &neighbour), 1000);
        assert_eq!(admitted(now + LASTS, &hot), 1000);
    }
}
