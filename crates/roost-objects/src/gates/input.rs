//! Bounds the memory of a shard's waiting requests.
//!
//! Under pressure the longest queues lose their newest requests, so a hot object's overload spares
//! its neighbours. A request that is refused has changed nothing.

use std::collections::VecDeque;

use roost_raft::RollCall;
use roost_types::request::{Delivery, ReplyTo, Via};
use roost_types::time::Instant;
use roost_types::wire::broadcast::is_renewer;

use super::fair_queue::{Excess, FairQueue, LONGEST_WAIT, WaitingRequest};
use super::large_bodies::{LargeBodies, is_large};

/// The most that may wait in one shard: of small requests by [`weight`], and as much again of large
/// ones. One flow may have half, and one object three quarters.
const SHARD_QUEUE_BYTES: usize = 16 << 20;

/// Queues shorter than this are not to blame for pressure.
const SHORT_QUEUE: usize = 16;

/// A request that must be told to try again later, and whose fault that is.
pub type Refused = (ReplyTo, Excess);

#[derive(Default)]
pub struct InputGate {
    /// Requests that outran the channel record with their object, oldest first.
    early: VecDeque<WaitingRequest>,
    /// The weight of the small requests in `early` and in every object's queue.
    bytes: usize,
    large: LargeBodies<SHARD_QUEUE_BYTES>,
}

impl InputGate {
    /// Adds the request to its object's queue. `is_throttled` refuses it even if there is room.
    pub fn enqueue(
        &mut self,
        queue: &mut FairQueue,
        delivery: Box<Delivery>,
        is_throttled: bool,
        now: Instant,
    ) -> Result<(), Refused> {
        let excess = self.excess(&delivery, queue.len(), queue.len_ahead_of(&delivery));
        queue.push(self.enter(delivery, excess.or(is_throttled.then_some(Excess::OfAll)), now)?);
        Ok(())
    }

    /// The queue's next request, when it came, and whether the time has been checked for it.
    pub fn dequeue(&mut self, queue: &mut FairQueue) -> Option<(Instant, bool, Box<Delivery>)> {
        let waiting = queue.pop()?;
        Some((waiting.since, waiting.checked_at.is_some(), self.leave(waiting)))
    }

    /// Undoes [`Self::dequeue`].
    pub fn put_back(
        &mut self,
        queue: &mut FairQueue,
        delivery: Box<Delivery>,
        since: Instant,
        checked_at: Option<Instant>,
    ) {
        self.count(&delivery);
        queue.put_back(WaitingRequest { delivery, since, checked_at });
    }

    /// Takes back a request that has had its room: see [`FairQueue::defer`].
    pub fn defer(&mut self, queue: &mut FairQueue, call: RollCall, waiting: WaitingRequest) {
        self.count(&waiting.delivery);
        queue.defer(call, waiting);
    }

    /// Takes out a request that has waited too long: see [`FairQueue::pop_late`].
    pub fn pop_late(
        &mut self,
        queue: &mut FairQueue,
        times: (Instant, Instant),
        arrival: Option<&Delivery>,
        is_high: impl Fn(&Delivery) -> bool,
    ) -> Option<Refused> {
        let (late, excess) = queue.pop_late(times, arrival, is_high)?;
        Some((self.leave(late).reply_to, excess))
    }

    /// Keeps a request whose object is still in the channel to this shard, or is about to leave it.
    pub fn hold_early(&mut self, delivery: Box<Delivery>, now: Instant) -> Result<(), Refused> {
        let excess =
            self.excess(&delivery, self.early.len(), self.early.len()).and(Some(Excess::OfAll));
        let waiting = self.enter(delivery, excess, now)?;
        self.early.push_back(waiting);
        Ok(())
    }

    /// Takes out the early requests whose record has come. Each counts until it
    /// [leaves](Self::leave).
    pub fn take_early(&mut self, has_received: impl Fn(Via) -> bool) -> VecDeque<WaitingRequest> {
        let early = std::mem::take(&mut self.early).into_iter();
        let (ready, early) = early.partition(|it| it.delivery.via.is_none_or(&has_received));
        self.early = early;
        ready
    }

    /// Takes out an early request whose record has not come in time.
    pub fn pop_expired(&mut self, now: Instant) -> Option<ReplyTo> {
        let expired = self.early.pop_front_if(|waiting| now - waiting.since >= LONGEST_WAIT)?;
        Some(self.leave(expired).reply_to)
    }

    pub fn leave(&mut self, waiting: WaitingRequest) -> Box<Delivery> {
        match is_large(&waiting.delivery.request) {
            true => self.large.remove(&waiting.delivery.request),
            false => self.bytes -= weight(&waiting.delivery),
        }
        waiting.delivery
    }

    pub fn into_early(self) -> impl Iterator<Item = Delivery> {
        self.early.into_iter().map(|waiting| *waiting.delivery)
    }

    /// `queues` are those of all the shard's objects.
    pub fn validate<'q>(&'q self, queues: impl Iterator<Item = &'q FairQueue>) {
        let queued = queues.inspect(|queue| queue.validate()).flat_map(FairQueue::iter);
        let mut expected = Self::default();
        queued.chain(&self.early).for_each(|it| expected.count(&it.delivery));
        let is_counted = self.bytes == expected.bytes && self.large == expected.large;
        assert!(is_counted, "a request was lost, or left without being counted");
    }

    /// Why there is no room behind so many requests of the same object, and of the same flow.
    fn excess(&self, delivery: &Delivery, of_object: usize, of_flow: usize) -> Option<Excess> {
        if is_large(&delivery.request) {
            return self.large.excess(&delivery.request);
        }
        let (quarters, excess) = match (of_object, of_flow) {
            (..SHORT_QUEUE, _) => (4, Excess::OfAll),
            _ if is_renewer(&delivery.request.caller) => (4, Excess::OfAll),
            (_, ..SHORT_QUEUE) => (3, Excess::OfAll),
            _ => (2, Excess::OfFlow),
        };
        (self.bytes >= SHARD_QUEUE_BYTES / 4 * quarters).then_some(excess)
    }

    fn enter(
        &mut self,
        delivery: Box<Delivery>,
        excess: Option<Excess>,
        since: Instant,
    ) -> Result<WaitingRequest, Refused> {
        if let Some(excess) = excess {
            return Err((delivery.reply_to, excess));
        }
        self.count(&delivery);
        Ok(WaitingRequest { delivery, since, checked_at: None })
    }

    fn count(&mut self, delivery: &Delivery) {
        match is_large(&delivery.request) {
            true => self.large.add(&delivery.request),
            false => self.bytes += weight(delivery),
        }
    }
}

/// Roughly the memory that a waiting request holds.
fn weight(delivery: &Delivery) -> usize {
    delivery.request.payload_bytes() + 512
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use roost_api::runtime::{Call, Caller};
    use roost_types::ids::{ChannelSeq, NodeId, ObjectKey, ShardId};
    use roost_types::request::{Operation, Request};

    use super::*;

    const START: Instant = Instant(0);

    /// A call that weighs 4 KiB, so 4,096 fill the gate.
    fn request(user: &str) -> Box<Delivery> {
        let call = Call { method: String::new(), args: vec![0; (4 << 10) - 512].into() };
        let object = ObjectKey::new("t", "hall", "h").unwrap();
        let request = Request::new(object, Operation::Write(call), Caller::User(user.to_owned()));
        Delivery::first(request, ReplyTo { gateway: NodeId(0), try_id: 0 }).into()
    }

    fn behind_record(seq: u64) -> Box<Delivery> {
        Delivery { via: Some(Via { from: ShardId(1), seq: ChannelSeq(seq) }), ..*request("ann") }
            .into()
    }

    /// Adds requests until one is refused. Returns how many got in, and who is blamed.
    fn fill(
        gate: &mut InputGate,
        queue: &mut FairQueue,
        user: fn(usize) -> String,
    ) -> (usize, Excess) {
        let refusal =
            |nth| Some((nth, gate.enqueue(queue, request(&user(nth)), false, START).err()?.1));
        (0..10_000).find_map(refusal).expect("the gate is bounded")
    }

    #[test]
    fn a_greedy_caller_leaves_room_for_others_and_a_hot_object_for_its_neighbours() {
        let (mut gate, mut hot, mut quiet) =
            (InputGate::default(), FairQueue::default(), FairQueue::default());
        assert_eq!(fill(&mut gate, &mut hot, |_| "greedy".into()), (2048, Excess::OfFlow));
        // The queue is split by caller once a request has waited a little.
        assert!(
            gate.pop_late(&mut hot, (START + Duration::from_millis(5), START), None, |_| false)
                .is_none()
        );
        assert_eq!(fill(&mut gate, &mut hot, |nth| format!("user{nth}")), (1024, Excess::OfAll));
        assert_eq!(fill(&mut gate, &mut quiet, |_| "ann".into()).0, SHORT_QUEUE);
        gate.validate([&hot, &quiet].into_iter());
    }

    #[test]
    fn requests_that_are_served_or_shed_give_their_room_back() {
        let (mut gate, mut queue) = (InputGate::default(), FairQueue::default());
        let full = fill(&mut gate, &mut queue, |_| "ann".into());
        assert!(gate.dequeue(&mut queue).is_some());
        while gate.pop_late(&mut queue, (START + LONGEST_WAIT, START), None, |_| false).is_some() {}
        assert_eq!(fill(&mut gate, &mut queue, |_| "ann".into()), full);
    }

    #[test]
    fn a_throttled_request_is_refused_and_takes_no_room() {
        let (mut gate, mut queue) = (InputGate::default(), FairQueue::default());
        let refused = gate.enqueue(&mut queue, request("ann"), true, START);
        assert_eq!((refused.unwrap_err().1, queue.len(), gate.bytes), (Excess::OfAll, 0, 0));
    }

    #[test]
    fn an_early_request_waits_for_its_own_record_and_no_longer_than_a_second() {
        let mut gate = InputGate::default();
        [2, 1].into_iter().for_each(|seq| gate.hold_early(behind_record(seq), START).unwrap());
        let ready = gate.take_early(|via| via.seq <= ChannelSeq(1));
        let ready = Vec::from_iter(ready.into_iter().map(|it| gate.leave(it).via.unwrap().seq));
        assert_eq!(ready, [ChannelSeq(1)]);
        assert!(gate.pop_expired(START + LONGEST_WAIT / 2).is_none());
        assert!(gate.pop_expired(START + LONGEST_WAIT).is_some());
        assert_eq!(gate.bytes, 0);
    }

    #[test]
    #[should_panic(expected = "a request was lost")]
    fn validation_notices_a_queue_that_was_dropped() {
        let mut gate = InputGate::default();
        gate.enqueue(&mut FairQueue::default(), request("ann"), false, START).unwrap();
        gate.validate(std::iter::empty());
    }
}
