//! Lets requests in: each joins its object's queue, follows the object, or waits for it to arrive.
//!
//! Every queue is bounded. Under pressure the longest queues lose their newest requests, so a hot
//! object's overload spares its neighbours.

use std::collections::VecDeque;
use std::time::Duration;

use super::directory::Found;
use super::object::Object;
use super::output_gate::Held;
use super::tenure::Owner;
use crate::request::{Delivery, Location, Problem, ReplyTo, Verdict};
use crate::time::Instant;

/// The most that may wait in one shard, by [`weight`]. One object may have half.
const SHARD_QUEUE_BYTES: usize = 16 << 20;

/// Queues shorter than this are not to blame for pressure.
const SHORT_QUEUE: usize = 16;

/// A request that has waited this long is declined, which is kinder than a very late answer.
const LONGEST_WAIT: Duration = Duration::from_millis(1000);

/// Behind a long queue, a wait of this much shows more demand than the object can ever catch up on.
const LONGEST_WAIT_IN_A_CROWD: Duration = Duration::from_millis(100);
const CROWD: usize = 256;

/// After this many shards the gateway is told, so that it can learn and decide.
const MAX_FORWARDS: u8 = 4;

pub(super) struct Waiting {
    pub delivery: Delivery,
    pub since: Instant,
}

impl Waiting {
    fn is_stale(&self, now: Instant, queue_length: usize) -> bool {
        now - self.since
            >= if queue_length > CROWD { LONGEST_WAIT_IN_A_CROWD } else { LONGEST_WAIT }
    }
}

#[derive(Default)]
pub(super) struct InputGate {
    /// Requests that outran the channel record with their object, oldest first.
    early: VecDeque<Waiting>,
    /// Of every waiting request, the early ones included.
    bytes: usize,
}

impl InputGate {
    pub fn into_early(self) -> impl Iterator<Item = Delivery> {
        self.early.into_iter().map(|waiting| waiting.delivery)
    }

    fn has_room_behind(&self, queue_length: usize) -> bool {
        let limit =
            if queue_length < SHORT_QUEUE { SHARD_QUEUE_BYTES } else { SHARD_QUEUE_BYTES / 2 };
        self.bytes < limit
    }

    fn enter(&mut self, delivery: Delivery, since: Instant) -> Waiting {
        self.bytes += weight(&delivery);
        Waiting { delivery, since }
    }

    fn leave(&mut self, waiting: Waiting) -> Delivery {
        self.bytes -= weight(&waiting.delivery);
        waiting.delivery
    }
}

/// Roughly the memory that a waiting request holds.
fn weight(delivery: &Delivery) -> usize {
    delivery.request.operation.payload_bytes() + 512
}

impl Owner<'_> {
    pub fn admit(&mut self, delivery: Delivery) {
        match self.find(&delivery.request.object) {
            Found::Object(mut object) => {
                // Behind a handler that hangs, nothing else would empty the queue.
                self.shed_stale_requests(&mut object);
                if self.tenure.input.has_room_behind(object.waiting.len())
                    && !self.is_slowed_by_move(&delivery.request)
                {
                    object
                        .waiting
                        .push_back(self.tenure.input.enter(delivery, self.cx.now.instant));
                } else {
                    self.shed(delivery.reply_to);
                }
                self.put_back(object);
            }
            _ if delivery.via.is_some_and(|via| !self.has_received(via)) => {
                self.hold_early(delivery)
            }
            Found::Elsewhere(location) => self.forward(delivery, location),
            Found::Unknown => self.decline(delivery.reply_to, Verdict::Elsewhere(None)),
        }
    }

    pub fn shed_stale_requests(&mut self, object: &mut Object) {
        let now = self.cx.now.instant;
        while object.waiting.front().is_some_and(|first| first.is_stale(now, object.waiting.len()))
            && let Some(waiting) = object.waiting.pop_front()
        {
            let delivery = self.tenure.input.leave(waiting);
            self.shed(delivery.reply_to);
        }
    }

    /// The object's next request, and when it came.
    pub fn next_request(&mut self, object: &mut Object) -> Option<(Instant, Delivery)> {
        let waiting = object.waiting.pop_front()?;
        Some((waiting.since, self.tenure.input.leave(waiting)))
    }

    /// Finds a new way for each request of an instance that has ended.
    pub fn readmit(&mut self, object: Object) {
        for waiting in object.waiting {
            let delivery = self.tenure.input.leave(waiting);
            self.admit(delivery);
        }
    }

    fn hold_early(&mut self, delivery: Delivery) {
        let input = &mut self.tenure.input;
        if input.has_room_behind(input.early.len()) {
            let waiting = input.enter(delivery, self.cx.now.instant);
            input.early.push_back(waiting);
        } else {
            self.shed(delivery.reply_to);
        }
    }

    /// Lets in the early requests whose record has now come.
    pub fn admit_early_requests(&mut self) {
        for waiting in std::mem::take(&mut self.tenure.input.early) {
            if waiting.delivery.via.is_some_and(|via| !self.has_received(via)) {
                self.tenure.input.early.push_back(waiting);
            } else {
                let delivery = self.tenure.input.leave(waiting);
                self.admit(delivery);
            }
        }
    }

    pub fn expire_early_requests(&mut self) {
        let now = self.cx.now.instant;
        let expired = |waiting: &mut Waiting| now - waiting.since >= LONGEST_WAIT;
        while let Some(waiting) = self.tenure.input.early.pop_front_if(expired) {
            let delivery = self.tenure.input.leave(waiting);
            self.decline(delivery.reply_to, Verdict::Elsewhere(None));
        }
    }

    fn forward(&mut self, mut delivery: Delivery, location: Location) {
        // Waiting for the commit keeps the request behind its object, and keeps a move that may
        // yet be lost out of gateways' caches.
        let index = self.last_write_about(&delivery.request.object);
        self.tenure.chases.on_miss(self.cx.now.instant, &delivery);
        let held = if delivery.forwards < MAX_FORWARDS {
            delivery.forwards += 1;
            delivery.via = location.via;
            delivery.site_commits |= self.origin(&delivery) == Some(self.site());
            Held::Forward(location.shard, Box::new(delivery))
        } else {
            Held::hint(delivery.reply_to, Verdict::Elsewhere(Some(location)))
        };
        self.tenure.output.hold(index, held);
    }

    pub fn shed(&mut self, reply_to: ReplyTo) {
        self.cx.counters.shed += 1;
        self.decline(reply_to, Verdict::Declined(Problem::Overloaded));
    }

    /// Replies at once, so `verdict` must reveal nothing of the object's state.
    pub fn decline(&mut self, reply_to: ReplyTo, verdict: Verdict) {
        self.cx.post_verdict(reply_to, verdict);
    }
}
