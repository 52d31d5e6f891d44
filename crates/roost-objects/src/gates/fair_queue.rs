//! One object's waiting requests. They share its time equally by [`Flow`], and each flow is shed by
//! its own delay, so a greedy caller is the one who waits and the one who is refused.
//!
//! While nobody waits long it is a plain queue, which costs a request nothing. Otherwise it is
//! split into a queue for each flow, and these are served by deficit round robin, as in FQ-CoDel. A
//! flow's own requests always keep their order.
//!
//! Gateways' renewals of presence go first after each turn. They are few, and if a crowd could keep them
//! out, the object would take everybody who is present to have left.

use std::collections::VecDeque;
use std::time::Duration;

use roost_load::Shedder;
use roost_raft::RollCall;
use roost_types::collections::Map;
use roost_types::prefetch::prefetch_whole;
use roost_types::request::{Delivery, Flow};
use roost_types::time::Instant;
use roost_types::wire::broadcast::is_renewer;
use smallvec::SmallVec;

use super::deferred::Deferred;

/// Requests are served in the order in which they came until one has waited this long.
const SPLIT_AFTER: Duration = Duration::from_millis(5);
/// What a flow may use in each round.
const QUANTUM: Duration = Duration::from_micros(100);
/// What a request costs besides its handler.
const REQUEST_COST: Duration = Duration::from_micros(10);
/// Each keeps a version of the object's rows in memory.
const MAX_READS_OUT: usize = 4;

/// A request that has waited this long is refused whatever the load, which is kinder than a very
/// late answer.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// With the time behind the object's own timers, which may never end.
const LONGEST_WAIT_IN_ALL: Duration = Duration::from_secs(3);

pub struct WaitingRequest {
    /// Boxed, since it is moved about ten times before it is answered.
    pub delivery: Box<Delivery>,
    pub since: Instant,
    /// When it came back from a check of the time. The wait for that is no sign of overload.
    pub checked_at: Option<Instant>,
}

/// Whose load a request is refused for: everybody's, or its own flow's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excess {
    OfAll,
    OfFlow,
}

#[derive(Default)]
pub struct FairQueue {
    /// Empty while there is a `split`.
    plain: VecDeque<WaitingRequest>,
    split: Option<Box<Split>>,
    /// The flows that have a read running. Their next requests wait for it, and others pass.
    reading: SmallVec<[Flow; 2]>,
    /// Never empty.
    deferred: Option<Box<Deferred>>,
}

#[derive(Default)]
struct Split {
    flows: Map<Flow, FlowQueue>,
    /// Each of `flows` once. It is turned only when a request is wanted, since a read that has just
    /// begun has most likely ended by then, and its flow keeps its place.
    round: VecDeque<Flow>,
    /// Of all flows' requests.
    len: usize,
    /// The flows that are yet to be served. They have taken no time, so if they wait long it is
    /// because they are too many, and they share one shedder.
    newcomers: usize,
    newcomers_shedder: Shedder<Instant>,
    /// The flow of the renewals of presence, once one has come.
    renewals: Option<Flow>,
}

#[derive(Default)]
struct FlowQueue {
    /// Never empty while `is_new`.
    waiting: VecDeque<WaitingRequest>,
    is_new: bool,
    /// The time that it has used, less a quantum for each round.
    debt: Duration,
    shedder: Shedder<Instant>,
}

impl FairQueue {
    pub fn len(&self) -> usize {
        let deferred = self.deferred.as_ref().map_or(0, |it| it.len());
        deferred + self.split.as_ref().map_or(self.plain.len(), |split| split.len)
    }

    /// How many wait in the queue that this request would join.
    pub fn len_ahead_of(&self, delivery: &Delivery) -> usize {
        let Some(split) = &self.split else { return self.plain.len() };
        split.flows.get(&delivery.request.flow()).map_or(0, |queue| queue.waiting.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &WaitingRequest> {
        let flows = self.split.iter().flat_map(|it| it.round.iter().map(|flow| &it.flows[flow]));
        let deferred = self.deferred.iter().flat_map(|it| it.iter());
        deferred.chain(&self.plain).chain(flows.flat_map(|queue| &queue.waiting))
    }

    pub fn into_iter(self) -> impl Iterator<Item = WaitingRequest> {
        let Split { mut flows, round, .. } = self.split.map(|split| *split).unwrap_or_default();
        let flows = round.into_iter().filter_map(move |flow| flows.remove(&flow));
        let deferred = self.deferred.into_iter().flat_map(|it| (*it).into_iter());
        deferred.chain(self.plain).chain(flows.flat_map(|queue| queue.waiting))
    }

    pub fn has_reads_out(&self) -> bool {
        !self.reading.is_empty()
    }

    pub fn has_deferred(&self) -> bool {
        self.deferred.is_some()
    }

    pub fn has_deferred_ahead_of(&self, delivery: &Delivery) -> bool {
        self.deferred.as_ref().is_some_and(|it| it.has(delivery.request.flow()))
    }

    /// Takes back a request that was popped, until `call` has been answered.
    pub fn defer(&mut self, call: RollCall, waiting: WaitingRequest) {
        self.deferred.get_or_insert_default().push(call, waiting);
    }

    /// Gives those whose roll calls have been answered their places back.
    pub fn release(&mut self, first_unanswered: RollCall, now: Instant) {
        let Some(mut deferred) = self.deferred.take() else { return };
        while let Some(waiting) = deferred.pop_answered(first_unanswered) {
            self.push(WaitingRequest { checked_at: Some(now), ..waiting });
        }
        self.deferred = Some(deferred).filter(|it| it.len() > 0);
    }

    pub fn shrink_to_fit(&mut self) {
        self.plain.shrink_to_fit();
    }

    pub fn push(&mut self, waiting: WaitingRequest) {
        match &mut self.split {
            Some(split) => split.push(waiting),
            None if self.plain.is_empty() => {
                waiting.delivery.request.prefetch_parts();
                self.plain.push_back(waiting);
            }
            None => join(&mut self.plain, waiting),
        }
    }

    /// A request that could be served, unless all wait for reads. Once [`Self::pop_late`] has given
    /// `None`, it is the next.
    pub fn front(&self) -> Option<&WaitingRequest> {
        match &self.split {
            _ if self.reading.len() >= MAX_READS_OUT => None,
            None => self.plain.front(),
            Some(split) => {
                let mut free = split.round.iter().filter(|flow| !self.reading.contains(flow));
                free.find_map(|flow| split.flows[flow].waiting.front())
            }
        }
    }

    pub fn pop(&mut self) -> Option<WaitingRequest> {
        self.front()?;
        let Some(split) = &mut self.split else { return pop_first(&mut self.plain) };
        split.turn_round(&self.reading);
        let flow = split.round[0];
        split.charge(flow, REQUEST_COST);
        let waiting = split.pop(flow);
        self.join_if_empty();
        waiting
    }

    /// Undoes [`Self::pop`], but for what the flow was charged.
    pub fn put_back(&mut self, waiting: WaitingRequest) {
        let Some(split) = &mut self.split else { return self.plain.push_front(waiting) };
        let flow = waiting.delivery.request.flow();
        let queue = split.flows.entry(flow).or_insert_with(|| {
            split.round.push_front(flow);
            FlowQueue::default()
        });
        queue.waiting.push_front(waiting);
        split.len += 1;
    }

    /// Takes a request that is to be refused: from the flow that `arrival` is about to join, or
    /// else from the front. Time before `held_until` was spent behind timers, and is no overload.
    /// A renewal, or one of a high priority, is refused only after the longest wait.
    pub fn pop_late(
        &mut self,
        (now, held_until): (Instant, Instant),
        arrival: Option<&Delivery>,
        is_high: impl Fn(&Delivery) -> bool,
    ) -> Option<(WaitingRequest, Excess)> {
        let first = self.plain.front();
        if first.is_some_and(|first| now - first.since >= SPLIT_AFTER || self.has_reads_out()) {
            let split = self.split.insert(Box::default());
            self.reading.iter().for_each(|&flow| split.charge(flow, QUANTUM));
            std::mem::take(&mut self.plain).into_iter().for_each(|waiting| split.push(waiting));
        }
        let split = self.split.as_mut()?;
        split.turn_round(&self.reading);
        let flows = [arrival.map(|it| it.request.flow()), split.round.front().copied()];
        let late = flows
            .into_iter()
            .flatten()
            .find_map(|it| split.pop_late(it, now, held_until, &is_high))?;
        self.join_if_empty();
        Some(late)
    }

    pub fn on_read_begun(&mut self, flow: Flow) {
        self.reading.push(flow);
    }

    /// The handler of a request that was popped has ended.
    pub fn on_turn_ended(&mut self, served: &Delivery, took: Duration) {
        if self.split.is_none() && !self.has_reads_out() {
            return;
        }
        let flow = served.request.flow();
        self.reading.retain(|reading| *reading != flow);
        if let Some(split) = &mut self.split {
            split.charge(flow, took);
            split.put_renewals_first();
            self.join_if_empty();
        }
    }

    pub fn validate(&self) {
        let Some(split) = &self.split else { return };
        assert!(self.plain.is_empty(), "a request is outside its flow's queue");
        assert_eq!((self.iter().count(), split.round.len()), (self.len(), split.flows.len()));
        assert_eq!(split.newcomers, split.flows.values().filter(|queue| queue.is_new).count());
    }

    fn join_if_empty(&mut self) {
        self.split.take_if(|split| split.len == 0 && self.reading.is_empty());
    }
}

/// One that has been checked had reached the front, so it goes before all that have not.
fn join(queue: &mut VecDeque<WaitingRequest>, waiting: WaitingRequest) {
    match waiting.checked_at {
        Some(_) => queue.insert(queue.partition_point(|it| it.checked_at.is_some()), waiting),
        None => queue.push_back(waiting),
    }
}

/// The next requests come from memory while this one is served.
#[inline]
fn pop_first(queue: &mut VecDeque<WaitingRequest>) -> Option<WaitingRequest> {
    queue.get(2).into_iter().for_each(|later| prefetch_whole(&*later.delivery));
    queue.get(1).into_iter().for_each(|next| next.delivery.request.prefetch_parts());
    queue.pop_front()
}

impl Split {
    fn push(&mut self, waiting: WaitingRequest) {
        let request = &waiting.delivery.request;
        let flow = request.flow();
        if is_renewer(&request.caller) && request.operation.writes() {
            self.renewals = Some(flow);
        }
        let queue = self.flows.entry(flow).or_insert_with(|| {
            self.round.push_back(flow);
            self.newcomers += 1;
            FlowQueue { is_new: true, ..FlowQueue::default() }
        });
        join(&mut queue.waiting, waiting);
        self.len += 1;
    }

    fn pop(&mut self, flow: Flow) -> Option<WaitingRequest> {
        let queue = self.flows.get_mut(&flow)?;
        let waiting = pop_first(&mut queue.waiting)?;
        self.len -= 1;
        if queue.waiting.is_empty() {
            queue.shedder.on_empty();
            self.charge(flow, Duration::ZERO);
        }
        Some(waiting)
    }

    /// Only after a turn, since at the front of a queue that stands they would hide an operator's order.
    fn put_renewals_first(&mut self) {
        let Some(flow) = self.renewals else { return };
        if let Some(queue) = self.flows.get_mut(&flow).filter(|it| !it.waiting.is_empty()) {
            queue.debt = Duration::ZERO;
            self.round.retain(|other| *other != flow);
            self.round.push_front(flow);
        }
    }

    /// The flow is no newcomer after this.
    fn charge(&mut self, flow: Flow, time: Duration) {
        if time >= QUANTUM && !self.flows.contains_key(&flow) {
            self.flows.insert(flow, FlowQueue::default());
            self.round.push_back(flow);
        }
        let Some(queue) = self.flows.get_mut(&flow) else { return };
        queue.debt += time;
        self.newcomers -= usize::from(std::mem::take(&mut queue.is_new));
        if self.newcomers == 0 {
            self.newcomers_shedder = Shedder::default();
        }
    }

    fn pop_late(
        &mut self,
        flow: Flow,
        now: Instant,
        held_until: Instant,
        is_high: impl Fn(&Delivery) -> bool,
    ) -> Option<(WaitingRequest, Excess)> {
        let queue = self.flows.get_mut(&flow)?;
        let since = queue.waiting.front()?.since;
        let delay = now - since.max(held_until);
        let (shedder, excess) = match queue.is_new {
            true => (&mut self.newcomers_shedder, Excess::OfAll),
            false => (&mut queue.shedder, Excess::OfFlow),
        };
        let is_high = |it: &Delivery| is_renewer(&it.request.caller) || is_high(it);
        if now - since >= LONGEST_WAIT_IN_ALL {
            // Nothing is being served, so only this lets an operator's order come to the front.
            queue.debt += QUANTUM;
        } else if (!shedder.sheds(now, delay) || is_high(&queue.waiting[0].delivery))
            && delay < LONGEST_WAIT
        {
            return None;
        }
        Some((self.pop(flow)?, excess))
    }

    /// Goes round until the first flow can be served, and drops those that have nothing left.
    fn turn_round(&mut self, reading: &[Flow]) {
        loop {
            let mut least_debt = None::<Duration>;
            for _ in 0..self.round.len() {
                let flow = self.round[0];
                let queue = self.flows.get_mut(&flow).expect("each flow of the round has a queue");
                let is_free = !reading.contains(&flow);
                if queue.debt < QUANTUM && is_free {
                    if !queue.waiting.is_empty() {
                        return;
                    }
                    assert!(!queue.is_new, "a newcomer has no request");
                    self.flows.remove(&flow);
                    self.round.pop_front();
                    continue;
                }
                queue.debt = queue.debt.saturating_sub(QUANTUM);
                if is_free && !queue.waiting.is_empty() {
                    least_debt = least_debt.into_iter().chain([queue.debt]).min();
                }
                self.round.rotate_left(1);
            }
            // Time that nobody else wants is not held back, so the rounds in between are skipped.
            let Some(skipped) = least_debt else { return };
            if skipped >= QUANTUM {
                self.flows.values_mut().for_each(|it| it.debt = it.debt.saturating_sub(skipped));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Caller;
    use roost_types::ids::{NodeId, ObjectKey};
    use roost_types::request::{Operation, ReplyTo, Request};
    use roost_types::wire::broadcast::renewer;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// An object that serves a queue, in a time of its own.
    #[derive(Default)]
    struct Server {
        queue: FairQueue,
        now: Instant,
        refused: Vec<(String, Excess)>,
    }

    fn user_of(waiting: &WaitingRequest) -> String {
        let (Caller::User(name) | Caller::Server(name)) = &waiting.delivery.request.caller else {
            unreachable!()
        };
        name.clone()
    }

    impl Server {
        fn ask(&mut self, user: &str) {
            self.ask_as(Caller::User(user.to_owned()));
        }

        fn ask_as(&mut self, caller: Caller) {
            let object = ObjectKey::new("t", "chat", "c").unwrap();
            let request = Request::new(object, Operation::Delete, caller);
            let delivery = Delivery::first(request, ReplyTo { gateway: NodeId(0), try_id: 0 });
            self.shed(Some(&delivery));
            self.queue.push(WaitingRequest {
                delivery: delivery.into(),
                since: self.now,
                checked_at: None,
            });
        }

        fn shed(&mut self, arrival: Option<&Delivery>) {
            let is_high = |it: &Delivery| it.request.caller == Caller::User("payer".to_owned());
            while let Some((late, excess)) =
                self.queue.pop_late((self.now, Instant(0)), arrival, is_high)
            {
                self.refused.push((user_of(&late), excess));
            }
        }

        fn next(&mut self) -> Option<WaitingRequest> {
            self.shed(None);
            self.queue.validate();
            self.queue.pop()
        }

        /// Whom it served, if anybody. `cost` is by the user's name.
        fn serve(&mut self, cost: impl Fn(&str) -> Duration) -> Option<String> {
            let next = self.next()?;
            let took = cost(&user_of(&next));
            self.now = self.now + took;
            self.queue.on_turn_ended(&next.delivery, took);
            Some(user_of(&next))
        }
    }

    #[test]
    fn a_short_queue_is_served_in_order() {
        let (mut server, users) = (Server::default(), ["ann", "ann", "bob", "ann"]);
        users.iter().for_each(|user| server.ask(user));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| server.serve(|_| MS))), users);
    }

    #[test]
    fn callers_who_want_more_than_there_is_get_equal_time_whatever_their_calls_cost() {
        let (mut server, mut used) = (Server::default(), [Duration::ZERO; 2]);
        let cost = |user: &str| if user == "dear" { 20 * MS } else { MS / 5 };
        while server.now < Instant(0) + 5000 * MS {
            ["dear", "cheap", "cheap"].iter().for_each(|user| server.ask(user));
            let user = server.serve(cost).unwrap();
            used[usize::from(user == "dear")] += cost(&user);
        }
        assert!(used[0].abs_diff(used[1]) < 250 * MS, "{used:?}");
    }

    #[test]
    fn only_the_greedy_caller_is_refused_though_each_of_its_turns_makes_others_late() {
        let mut server = Server::default();
        let cost = |user: &str| if user == "greedy" { 300 * MS } else { MS / 10 };
        for round in 0..30 {
            (0..15).for_each(|_| server.ask("greedy"));
            (0..20).for_each(|nth| server.ask(&format!("user{}", 20 * round + nth)));
            while server.serve(cost).is_some_and(|user| user != "greedy") {}
        }
        assert!(server.refused.len() > 300);
        assert!(server.refused.iter().all(|it| *it == ("greedy".to_owned(), Excess::OfFlow)));
    }

    #[test]
    fn a_crowd_that_is_too_large_is_shed_as_one() {
        let mut server = Server::default();
        for tick in 0..2000 {
            (0..3).for_each(|nth| server.ask(&format!("user{}", 3 * tick + nth)));
            server.serve(|_| MS / 20);
            server.now = server.now + MS;
        }
        assert!(server.queue.iter().all(|it| server.now - it.since < 110 * MS));
        assert!(server.refused.iter().all(|(_, excess)| *excess == Excess::OfAll));
    }

    #[test]
    fn a_call_of_a_high_priority_is_not_shed_with_the_crowd() {
        let (mut server, mut paid) = (Server::default(), 0);
        for tick in 0..3500 {
            (0..3).for_each(|nth| server.ask(&format!("user{}", 3 * tick + nth)));
            if tick % 300 == 0 && tick < 3000 {
                server.ask("payer");
            }
            paid += u32::from(server.serve(|_| MS / 20).is_some_and(|it| it == "payer"));
            server.now = server.now + MS;
        }
        assert!(paid == 10 && server.refused.len() > 5000, "{paid} were served");
    }

    #[test]
    fn every_gateways_renewal_passes_a_crowd() {
        let (mut server, mut renewed) = (Server::default(), 0);
        for tick in 0..400 {
            (0..20).for_each(|nth| server.ask(&format!("user{}", 20 * tick + nth)));
            if tick % 40 == 20 {
                (0..5).for_each(|_| server.ask_as(renewer()));
            }
            renewed += u32::from(server.serve(|_| 40 * MS).is_some_and(|it| it == "~renewer"));
        }
        assert!(renewed == 50 && server.refused.len() > 5000, "{renewed} were served");
    }

    #[test]
    fn others_pass_a_running_read_but_its_own_caller_does_not() {
        let mut server = Server::default();
        ["ann", "ann", "bob"].iter().for_each(|user| server.ask(user));
        let read = server.next().unwrap().delivery;
        server.queue.on_read_begun(read.request.flow());
        assert_eq!([(); 2].map(|()| server.serve(|_| MS)), [Some("bob".to_owned()), None]);
        server.queue.on_turn_ended(&read, 50 * MS);
        assert_eq!(server.serve(|_| MS).unwrap(), "ann");
        assert!(server.queue.split.is_none());
    }

    #[test]
    fn a_burst_that_was_deferred_gets_no_more_than_its_share() {
        let mut server = Server::default();
        (0..20).for_each(|_| server.ask("greedy"));
        while let Some(waiting) = server.next() {
            server.queue.defer(RollCall::default(), waiting);
        }
        server.queue.release(RollCall(Instant(1)), server.now);
        server.ask("ann");
        let first = Vec::from_iter((0..3).filter_map(|_| server.serve(|_| 14 * MS)));
        assert!(first.iter().any(|it| it == "ann"), "{first:?}");
    }
}
