//! Lets one try of a transient call broadcast, and no more than one.
//!
//! Such a call stores nothing, so a topic remembers the recent ones in memory. A move or a failover
//! loses that memory. So a try is also silent if another may have run before the memory began.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::collections::Set;
use roost_types::ids::NodeId;
use roost_types::request::{Delivery, TRY_BITS};
use roost_types::time::{Era, Instant, Now};

/// A gateway sends all the tries of a call within this time.
const TRIED_FOR: Duration = Duration::from_secs(5);
/// By how much the times of a gateway and an owner may differ.
const SKEW: Duration = Duration::from_millis(500);
const REMEMBERED_FOR: Duration = Duration::from_secs(15);

/// A gateway, and what the ids of one call's tries have in common.
type CallName = (NodeId, u64);

/// Those that have broadcast to one topic.
pub struct TransientCalls {
    /// The topic has been here, with its object, ever since.
    since: Instant,
    names: Set<CallName>,
    /// The same, oldest first.
    order: VecDeque<(Instant, CallName)>,
}

impl TransientCalls {
    pub fn new(since: Instant) -> Self {
        Self { since, names: Set::default(), order: VecDeque::new() }
    }

    pub fn may_have_broadcast(&self, now: Now, delivery: &Delivery) -> bool {
        let Some((sent, attempt)) = delivery.stamped_at().zip(delivery.attempt) else {
            return delivery.has_open_try;
        };
        let age = now.wall.since(sent);
        let must_remember = match delivery.has_open_try {
            // No try was sent before the stamp, which for a keyed call is its client's.
            true => now.wall.since(Era::split(attempt.stamp).1).clamp(age, age + TRIED_FOR) + SKEW,
            // Only a try that is surely late can have been overtaken by the next.
            false => age.saturating_sub(SKEW),
        };
        must_remember > REMEMBERED_FOR.min(now.instant - self.since)
            || self.names.contains(&name_of(delivery))
    }

    pub fn remember(&mut self, now: Instant, delivery: &Delivery) {
        while let Some((_, old)) = self.order.pop_front_if(|(at, _)| now - *at > REMEMBERED_FOR) {
            self.names.remove(&old);
        }
        if self.names.insert(name_of(delivery)) {
            self.order.push_back((now, name_of(delivery)));
        }
    }
}

fn name_of(delivery: &Delivery) -> CallName {
    (delivery.reply_to.gateway, delivery.reply_to.try_id >> TRY_BITS)
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::{Caller, Timestamp};
    use roost_types::ids::ObjectKey;
    use roost_types::request::{AttemptId, Operation, ReplyTo, Request};

    use super::*;

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_a_first_try_that_was_sent_before_the_topic_began_is_silent() {
        let (object, sent) = (ObjectKey::new("t", "chat", "c").unwrap(), Timestamp(1_000_000));
        let request = Request::new(object, Operation::Delete, Caller::Itself);
        let late = Delivery {
            attempt: Some(AttemptId { stamp: sent, nonce: 1 }),
            ..Delivery::first(request, ReplyTo { gateway: NodeId(0), try_id: 0 })
        };
        let [topics_age, age] = [100, 400].map(Duration::from_millis);
        let now = Now { instant: Instant(0) + topics_age, wall: sent + age };
        assert!(
            TransientCalls::new(Instant(0)).may_have_broadcast(now, &late),
            "KNOWN BUG: its retry may have broadcast at the object's last owner"
        );
    }
}
