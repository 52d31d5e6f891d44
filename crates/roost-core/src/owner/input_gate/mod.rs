//! Lets requests in: each joins its object's queue, follows the object, or waits for it to arrive.
//!
//! Every queue is bounded. Under pressure the longest queues lose their newest requests, so a hot
//! object's overload spares its neighbours.

mod fair_queue;

use std::collections::VecDeque;

pub(super) use self::fair_queue::{Excess, FairQueue};
use self::fair_queue::{LONGEST_WAIT, Waiting};
use super::directory::Found;
use super::object::Object;
use super::output_gate::Held;
use super::tenure::Owner;
use crate::request::{Delivery, Location, Operation, Problem, ReplyTo, Verdict};
use crate::time::Instant;

/// The most that may wait in one shard, by [`weight`]. One flow may have half, and one object
/// three quarters.
const SHARD_QUEUE_BYTES: usize = 16 << 20;

/// Queues shorter than this are not to blame for pressure.
const SHORT_QUEUE: usize = 16;

/// After this many shards the gateway is told, so that it can learn and decide.
const MAX_FORWARDS: u8 = 4;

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

    /// Behind so many requests of its object, and of its own flow.
    fn check_room(&self, of_object: usize, of_flow: usize) -> Result<(), Excess> {
        let (quarters, excess) = match (of_object, of_flow) {
            (..SHORT_QUEUE, _) => (4, Excess::OfAll),
            (_, ..SHORT_QUEUE) => (3, Excess::OfAll),
            _ => (2, Excess::OfFlow),
        };
        if self.bytes < SHARD_QUEUE_BYTES / 4 * quarters { Ok(()) } else { Err(excess) }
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
                self.shed_late_requests(&mut object, Some(&delivery));
                let (input, queue) = (&self.tenure.input, &mut object.waiting);
                match input.check_room(queue.len(), queue.len_ahead_of(&delivery)) {
                    Err(excess) => self.shed(delivery.reply_to, excess),
                    Ok(()) if self.is_slowed_by_move(&delivery.request) => {
                        self.shed(delivery.reply_to, Excess::OfAll);
                    }
                    Ok(()) => queue.push(self.tenure.input.enter(delivery, self.cx.now.instant)),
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

    pub fn shed_late_requests(&mut self, object: &mut Object, arrival: Option<&Delivery>) {
        let now = self.cx.now.instant;
        if let (Some(Operation::Import(..)), 1) = (object.next_operation(), object.waiting.len()) {
            object.held_until = now; // It waits for the budget of background work.
        }
        while let Some((late, excess)) = object.waiting.pop_late(now, object.held_until, arrival) {
            let delivery = self.tenure.input.leave(late);
            self.shed(delivery.reply_to, excess);
        }
    }

    /// The object's next request, and when it came.
    pub fn next_request(&mut self, object: &mut Object) -> Option<(Instant, Delivery)> {
        let waiting = object.waiting.pop()?;
        Some((waiting.since, self.tenure.input.leave(waiting)))
    }

    /// Finds a new way for each request of an instance that has ended.
    pub fn readmit(&mut self, object: Object) {
        for waiting in object.waiting.into_iter() {
            let delivery = self.tenure.input.leave(waiting);
            self.admit(delivery);
        }
    }

    fn hold_early(&mut self, delivery: Delivery) {
        let input = &mut self.tenure.input;
        if input.check_room(input.early.len(), input.early.len()).is_ok() {
            let waiting = input.enter(delivery, self.cx.now.instant);
            input.early.push_back(waiting);
        } else {
            self.shed(delivery.reply_to, Excess::OfAll);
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

    pub fn shed(&mut self, reply_to: ReplyTo, excess: Excess) {
        self.cx.counters.shed += 1;
        let verdict = match excess {
            Excess::OfAll => Verdict::Declined(Problem::Overloaded),
            Excess::OfFlow => Verdict::OverShare,
        };
        self.decline(reply_to, verdict);
    }

    /// Replies at once, so `verdict` must reveal nothing of the object's state.
    pub fn decline(&mut self, reply_to: ReplyTo, verdict: Verdict) {
        self.cx.post_verdict(reply_to, verdict);
    }
}
