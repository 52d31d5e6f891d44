//! Sheds at the gateway what an overloaded object would decline anyway.
//!
//! Once an object has declined a request, the gateway sends it only a little more than it has
//! lately accepted. The surplus keeps its queue full and notices when it has room again.

use std::time::Duration;

use crate::collections::Map;
use crate::ids::ObjectKey;
use crate::time::Instant;

/// Requests let through for each that the object accepts.
const CREDIT_PER_ACCEPTED: f64 = 1.2;
/// Let through whatever the object does.
const CREDIT_PER_SECOND: f64 = 200.0;
const MAX_CREDIT: f64 = 1024.0;
/// An object that has declined nothing for this long is well again.
const LASTS: Duration = Duration::from_secs(1);
const MAX_OBJECTS: usize = 4096;

#[derive(Default)]
pub(super) struct Throttles {
    objects: Map<u64, Throttle>,
}

struct Throttle {
    credit: f64,
    credited_at: Instant,
    until: Instant,
}

impl Throttles {
    pub fn admit(&mut self, now: Instant, object: &ObjectKey) -> bool {
        let Some(throttle) = self.get(now, object) else {
            return true;
        };
        throttle.add((now - throttle.credited_at).as_secs_f64() * CREDIT_PER_SECOND);
        throttle.credited_at = now;
        let has_credit = throttle.credit >= 1.0;
        if has_credit {
            throttle.credit -= 1.0;
        }
        has_credit
    }

    pub fn is_overloaded(&mut self, now: Instant, object: &ObjectKey) -> bool {
        self.get(now, object).is_some()
    }

    pub fn on_accepted(&mut self, now: Instant, object: &ObjectKey) {
        if let Some(throttle) = self.get(now, object) {
            throttle.add(CREDIT_PER_ACCEPTED);
        }
    }

    pub fn on_declined(&mut self, now: Instant, object: &ObjectKey) {
        if self.objects.len() >= MAX_OBJECTS {
            self.objects.clear();
        }
        let new = Throttle { credit: 0.0, credited_at: now, until: now };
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

impl Throttle {
    fn add(&mut self, credit: f64) {
        self.credit = (self.credit + credit).min(MAX_CREDIT);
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
