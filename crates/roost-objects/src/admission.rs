//! Routes a request that reaches a shard: it joins its object's queue, follows the object to
//! another shard, or waits for the object to arrive.

use std::time::Duration;

use roost_api::runtime::Priority;
use roost_types::ids::{NodeId, ObjectKey};
use roost_types::request::{Delivery, Location, Operation, Problem, ReplyTo, Verdict};
use roost_types::time::Instant;

use super::backup::Barred;
use super::channel::has_received;
use super::gates::{Excess, HeldOutput, WaitingRequest};
use super::leader::{Lookup, Owner};
use super::object::Object;

/// After this many shards the gateway is told, so that it can learn and decide.
const MAX_FORWARDS: u8 = 4;

/// With when the node had it.
pub type ArrivedCall = (Box<Delivery>, Instant);

impl Owner<'_> {
    /// Admits a request that is new to this shard, unless it is a write that must wait for a cut. It may
    /// also take those that come next for the same object, which then need not be found again.
    pub fn on_delivery(
        &mut self,
        (delivery, arrived): ArrivedCall,
        next_for: impl FnMut(&ObjectKey) -> Option<ArrivedCall>,
    ) {
        if self.txn.log().withheld().is_some() {
            return self.decline(delivery.reply_to, Verdict::Declined(Problem::Unavailable));
        }
        let barrier = &mut self.state.cuts.barrier;
        if !barrier.is_up() {
            self.admit_since((delivery, arrived), next_for);
        } else if !delivery.request.operation.writes() {
            self.admit_since((delivery, arrived), |_| None);
        } else if barrier.is_full() {
            self.shed(delivery.reply_to, Excess::OfAll);
        } else {
            barrier.keep(Barred::Write(delivery));
        }
    }

    pub fn review_barrier(&mut self) {
        for barred in self.state.cuts.barrier.lower_if_due(self.txn.cx.now.instant) {
            match barred {
                Barred::Write(delivery) => self.admit(*delivery),
                Barred::EffectResult(ticket, result) => self.on_effect_done(ticket, result),
            }
        }
    }

    pub fn admit_waiting_results(&mut self) {
        for (ticket, result) in std::mem::take(&mut self.state.results_in_handover) {
            self.on_effect_done(ticket, result);
        }
    }

    pub fn admit(&mut self, delivery: Delivery) {
        self.admit_since((delivery.into(), self.txn.cx.now.instant), |_| None);
    }

    fn admit_since(
        &mut self,
        (delivery, arrived): ArrivedCall,
        mut next_for: impl FnMut(&ObjectKey) -> Option<ArrivedCall>,
    ) {
        let now = self.txn.cx.now.instant;
        if self.migrations().holds_requests(&delivery.request.object) {
            if let Err((reply_to, excess)) = self.state.input.hold_early(delivery, now) {
                self.shed(reply_to, excess);
            }
            return;
        }
        let admitted = match self.find(&delivery.request.object) {
            Lookup::Here(object) => {
                return self.with(object, |owner, object| {
                    owner.enqueue(object, (delivery, arrived));
                    while let Some(call) = next_for(&object.key) {
                        owner.enqueue(object, call);
                    }
                });
            }
            _ if delivery.via.is_some_and(|via| !has_received(&self.txn, via)) => {
                self.state.input.hold_early(delivery, now)
            }
            Lookup::Elsewhere(location) => return self.forward(delivery, location),
            Lookup::Unknown => return self.decline(delivery.reply_to, Verdict::Elsewhere(None)),
        };
        if let Err((reply_to, excess)) = admitted {
            self.shed(reply_to, excess);
        }
    }

    fn enqueue(&mut self, object: &mut Object, (delivery, arrived): ArrivedCall) {
        // Behind a handler that hangs, nothing else would empty the queue.
        self.shed_late_requests(object, Some(&delivery));
        if object.header.is_being_replaced()
            && matches!(delivery.request.operation, Operation::Write(_))
        {
            object.on_write_refused(self.txn.cx.now.wall); // The next step saves that.
        }
        let is_throttled = self.state.migrations.throttles(&delivery.request);
        let queued = self.state.input.enqueue(&mut object.waiting, delivery, is_throttled, arrived);
        if let Err((reply_to, excess)) = queued {
            self.shed(reply_to, excess);
        }
    }

    /// Routes again the requests whose object has come or gone while they waited.
    pub fn readmit(&mut self, requests: impl IntoIterator<Item = WaitingRequest>) {
        for waiting in requests {
            let delivery = self.state.input.leave(waiting);
            self.admit(*delivery);
        }
    }

    pub fn shed_late_requests(&mut self, object: &mut Object, arrival: Option<&Delivery>) {
        let now = self.txn.cx.now.instant;
        if object.waits_for_import_budget() {
            object.held_until = now;
        }
        loop {
            let classes = object.code.release().map_or(&*self.txn.cx.classes, |it| &*it.classes);
            let is_high = |delivery: &Delivery| {
                let class = classes.class(object.key.class());
                let method = class.zip(delivery.request.operation.call());
                let method = method.and_then(|(class, call)| class.method(&call.method));
                method.is_some_and(|it| it.priority == Priority::High)
            };
            let times = (now, object.held_until);
            let late = self.state.input.pop_late(&mut object.waiting, times, arrival, is_high);
            let Some((reply_to, excess)) = late else { return };
            self.shed(reply_to, excess);
        }
    }

    fn forward(&mut self, mut delivery: Box<Delivery>, location: Location) {
        // Waiting for the commit keeps the request behind its object, and keeps a move that may
        // yet be lost out of gateways' caches.
        let index = self.txn.last_write_about(&delivery.request.object);
        self.state.migrations.on_miss(self.txn.cx.now.instant, &delivery);
        let held = if delivery.forwards < MAX_FORWARDS {
            delivery.forwards += 1;
            delivery.via = location.via;
            HeldOutput::Forward(location.shard, delivery)
        } else {
            HeldOutput::hint(delivery.reply_to, Verdict::Elsewhere(Some(location)))
        };
        self.state.output.hold(index, held);
    }

    pub fn shed(&mut self, reply_to: ReplyTo, excess: Excess) {
        self.txn.cx.counters.shed += 1;
        self.tell_if_behind(reply_to.gateway, None);
        let verdict = match excess {
            Excess::OfAll => Verdict::Declined(Problem::Overloaded),
            Excess::OfFlow => Verdict::OverShare,
        };
        self.decline(reply_to, verdict);
    }

    /// `wait` is how long the gateway's call has waited, unless it is refused.
    pub fn tell_if_behind(&mut self, gateway: NodeId, wait: Option<Duration>) {
        let cx = &self.txn.cx;
        if self.state.overrun.should_tell(cx.now.instant, gateway, wait) {
            self.txn.outputs.tell_behind(gateway, self.txn.shard);
        }
    }

    /// Replies at once, so `verdict` must reveal nothing of the object's state.
    pub fn decline(&mut self, reply_to: ReplyTo, verdict: Verdict) {
        self.txn.outputs.post_verdict(reply_to, verdict);
    }
}
