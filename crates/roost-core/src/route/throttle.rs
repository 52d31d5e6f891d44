//! Sheds at the gateway what an object would decline anyway: with an adaptive limit for each object
//! that is overloaded, and for each flow that wants more than its share of one.

use std::time::Duration;

use roost_load::AdaptiveLimit;
use roost_types::collections::Map;
use roost_types::ids::ObjectKey;
use roost_types::request::{Flow, Request};
use roost_types::time::Instant;

const MAX_LIMITS: usize = 4096;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// The hash of an object, and one of its flows or all of them.
type LimitKey = (u64, Option<Flow>);

#[derive(Default)]
pub(super) struct Throttles {
    /// Empty unless something has lately been declined.
    limits: Map<LimitKey, AdaptiveLimit<Instant>>,
    swept: Instant,
}

impl Throttles {
    pub fn admit(&mut self, now: Instant, request: &Request) -> bool {
        self.sweep(now);
        self.scopes(request)
            .all(|it| self.limits.get_mut(&it).is_none_or(|limit| limit.admits(now)))
    }

    pub fn is_overloaded(&self, now: Instant, request: &Request) -> bool {
        self.scopes(request).any(|it| self.limits.get(&it).is_some_and(|it| it.is_in_force(now)))
    }

    pub fn on_accepted(&mut self, request: &Request) {
        for scope in self.scopes(request) {
            self.limits.entry(scope).and_modify(AdaptiveLimit::on_accepted);
        }
    }

    pub fn on_overloaded(&mut self, now: Instant, object: &ObjectKey) {
        self.on_refused(now, (object.stable_hash(), None));
    }

    pub fn on_over_share(&mut self, now: Instant, request: &Request) {
        self.on_refused(now, (request.object.stable_hash(), Some(request.flow())));
    }

    fn on_refused(&mut self, now: Instant, scope: LimitKey) {
        if self.limits.len() >= MAX_LIMITS {
            self.limits.clear();
        }
        self.limits.entry(scope).or_default().on_refused(now);
    }

    /// The flow comes first, so that what it is refused takes nothing from the others.
    fn scopes(&self, request: &Request) -> impl Iterator<Item = LimitKey> + use<> {
        let scopes = (!self.limits.is_empty()).then(|| {
            let object = request.object.stable_hash();
            [(object, Some(request.flow())), (object, None)]
        });
        scopes.into_iter().flatten()
    }

    fn sweep(&mut self, now: Instant) {
        if now - self.swept >= SWEEP_EVERY {
            self.swept = now;
            self.limits.retain(|_, limit| limit.is_in_force(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Caller;
    use roost_types::request::Operation;

    use super::*;

    fn request(id: &str, user: &str) -> Request {
        let object = ObjectKey::new("t", "queue", id).unwrap();
        Request::new(object, Operation::Delete, Caller::User(user.to_owned()))
    }

    fn admitted(throttles: &mut Throttles, now: Instant, request: &Request) -> usize {
        (0..1000).filter(|_| throttles.admit(now, request)).count()
    }

    #[test]
    fn an_overloaded_object_gets_little_more_than_it_accepts_and_its_neighbour_gets_all() {
        let (mut throttles, now, hot) = (Throttles::default(), Instant(0), request("hot", "ann"));
        throttles.on_overloaded(now, &hot.object);
        (0..101).for_each(|_| throttles.on_accepted(&hot));

        assert_eq!(admitted(&mut throttles, now, &request("hot", "bob")), 111);
        assert_eq!(admitted(&mut throttles, now, &request("cool", "ann")), 1000);
        assert_eq!(admitted(&mut throttles, now + SWEEP_EVERY, &hot), 1000);
        assert!(throttles.limits.is_empty());
    }

    #[test]
    fn a_caller_over_its_share_is_held_back_alone() {
        let (mut throttles, now) = (Throttles::default(), Instant(0));
        throttles.on_over_share(now, &request("hot", "ann"));
        let requests = [("hot", "ann"), ("hot", "bob"), ("cool", "ann")];
        let admitted = requests.map(|(id, user)| admitted(&mut throttles, now, &request(id, user)));
        assert_eq!(admitted, [0, 1000, 1000]);
    }
}
