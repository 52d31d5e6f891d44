//! Takes each client's request to its object, retries it, and responds once, within 5 s.
//!
//! Requests for a shard that has lost its leader wait here, unsent, until the dispatcher has found
//! the next. So a failover costs each request a try or two, however long it takes.

use std::time::Duration;

use roost_api::runtime::Caller;
use roost_load::RetryBudget;
use roost_objects::{LargeBodies, is_large};
use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{
    AttemptId, Delivery, Location, Operation, Problem, Rank, Reply, ReplyTo, Request, Response,
    SendTime, TRY_BITS, Verdict, is_long_pause,
};
use roost_types::time::{Era, Instant, Now, Timestamp, backoff};
use roost_types::wire::{Address, Message};

use super::client_order;
use super::dispatcher::Dispatcher;
use super::lanes::goes_by;
use super::locations::Locations;
use super::pending::{Next, PendingRequest, Stage};
use super::rechecks::Rechecks;
use super::request_table::RequestTable;
use super::windows::Windows;
use crate::io::ClientId;
use crate::outbox::Outbox;

/// Leaves room within the promised 5 s for a slow clock, and for a starved node, whose thread has been
/// seen to wait 0.7 s for a core.
const DEADLINE: Duration = Duration::from_secs(4);
/// The timeout of a first try, beyond its round trips. Links notice most losses sooner.
const TRY_TIMEOUT: Duration = Duration::from_millis(500);
/// A try that is this late makes the gateway ask who leads the shard. That is sooner than an
/// election ends, so the winner finds the question waiting.
const INQUIRE_AFTER: Duration = Duration::from_millis(150);
/// For a late try that may not be repeated yet.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Enough to follow a stale hint, a move and a change of leader without a pause.
const PROMPT_RESENDS: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LAST_BACKOFF: Duration = Duration::from_millis(160);
/// Nodes that keep the time differ only until a jump has reached them all. A skew that outlived that
/// would spoil the stamp of a later write, which cannot be replaced once a try is in doubt.
const SKEW_LIFE: Duration = Duration::from_secs(2);
/// About 60,000 small requests. Those for a shard with no leader may take half, and those that a window
/// holds three quarters. Beyond a quarter, those that are most likely waiting in vain end early.
const MAX_BYTES: usize = 64 << 20;
/// A second one makes up for a holder that has missed a move.
const HOLDERS_RECHECKED: usize = 2;
/// For large requests, beside that. As many bytes of them as of small ones may wait for a leader.
const MAX_LARGE_BYTES: usize = 2 * MAX_BYTES;

pub(super) struct Gateway {
    pub locations: Locations,
    pub windows: Windows,
    /// Snapshot reads that a failover held up, each with its client and its arrival. A session that
    /// had just written was ahead of every copy meanwhile, and the next owner could not run them all.
    pub reads_for_copies: Vec<((ClientId, Instant), Request)>,
    requests: RequestTable,
    rechecks: Rechecks,
    /// Of all the requests, and of the large ones among them.
    bytes: usize,
    large: LargeBodies<MAX_LARGE_BYTES>,
    /// Both start at random, so that they do not repeat after a restart.
    last_id: u64,
    last_nonce: u64,
    /// How far, in milliseconds, the clocks of shards that refused a stamp were ahead of this one, and
    /// when.
    skews: Map<ShardId, (i64, Instant)>,
    /// Only for the shards that have ever been late.
    retries: Map<ShardId, RetryBudget<Instant>>,
}

impl Gateway {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            locations: Locations::default(),
            requests: RequestTable::default(),
            rechecks: Rechecks::default(),
            bytes: 0,
            large: LargeBodies::default(),
            last_id: cx.random.u64(..) << TRY_BITS,
            last_nonce: cx.random.u64(..),
            skews: Map::default(),
            retries: Map::default(),
            windows: Windows::default(),
            reads_for_copies: Vec::new(),
        }
    }

    pub fn on_request(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        dispatcher: &mut Dispatcher,
        (client, arrived): (ClientId, Instant),
        mut request: Request,
    ) {
        request.sent.get_or_insert(SendTime::After(cx.now));
        let pending = Box::new(PendingRequest::new(client, request, arrived + DEADLINE));
        self.bytes += pending.bytes();
        let is_full = if is_large(&pending.request) {
            let excess = self.large.excess(&pending.request);
            self.large.add(&pending.request);
            excess.is_some()
        } else {
            self.bytes_like(&pending) > MAX_BYTES
        };
        if is_full {
            return self.shed(cx, out, pending);
        }
        if pending.deadline <= cx.now.instant {
            return self.fail(out, pending, Problem::Unavailable);
        }
        self.last_id = self.last_id.wrapping_add(1 << TRY_BITS);
        self.send(cx, out, shards, dispatcher, self.last_id, pending);
    }

    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        dispatcher: &mut Dispatcher,
        reply: Reply,
    ) {
        let (verdict, read_by) = reply.verdict.split_process();
        let (verdict, wait) = verdict.split_wait();
        let mut reply = Reply { verdict, ..reply };
        let id = reply.try_id >> TRY_BITS << TRY_BITS;
        let Some(mut pending) = self.requests.take(id) else {
            if let Verdict::Answered { location, .. } = reply.verdict {
                self.on_rechecked(cx, id, location);
            }
            return;
        };
        let is_answer = matches!(reply.verdict, Verdict::Answered { .. });
        if let Some(wait) = wait {
            reply.timing.wait = wait;
            pending.postponed.get_or_insert((cx.now.instant, Duration::ZERO));
        }
        self.windows.on_verdict(cx.now.instant, &pending, is_answer.then_some(reply.timing.queue));
        if pending.timeouts > 0 && reply.try_id != id {
            self.retries.entry(pending.shard).and_modify(RetryBudget::on_retry_answered);
        }
        self.learn(cx, dispatcher, &mut pending, &reply.verdict);
        // A try that was passed on may have met a lost shard which this gateway would not pick.
        let leaderless = match reply.verdict {
            Verdict::NotLeader { shard, leader: None } if shard != pending.shard => Some(shard),
            _ => None,
        };
        let leaderless = leaderless.filter(|&shard| dispatcher.is_lost(shard));
        match pending.on_verdict((reply.try_id - id) as u32, reply.verdict) {
            Next::Answer(answer, location) => {
                let (answer, failed_after_changes) = answer.split_changes();
                let owner = location.and_then(|at| dispatcher.leading_site(cx, shards, at.shard));
                self.respond(
                    out,
                    pending,
                    Response {
                        answer: Ok(answer),
                        failed_after_changes,
                        owner,
                        read_by,
                        timing: reply.timing,
                    },
                );
            }
            Next::Fail(problem) => self.fail(out, pending, problem),
            Next::Wait => self.requests.put_back(id, pending),
            Next::Resend => {
                pending.setbacks += 1;
                match (leaderless, pending.setbacks.checked_sub(PROMPT_RESENDS + 1)) {
                    (Some(shard), None) => {
                        pending.shard = shard;
                        self.park(cx, out, dispatcher, id, pending);
                    }
                    (None, None) => self.send(cx, out, shards, dispatcher, id, pending),
                    (_, Some(extra)) => {
                        let pause = backoff(FIRST_BACKOFF, extra, LAST_BACKOFF);
                        self.requests.wait(cx, id, pending, Stage::BackingOff, pause);
                    }
                }
            }
        }
    }

    /// Queues for another try the requests that waited for this leader, and those that the last one
    /// never answered.
    pub fn on_leader_found(&mut self, cx: &Context, shard: ShardId, is_new: bool) {
        let has_waited = |pending: &PendingRequest| match pending.stage {
            Stage::Parked => pending.shard == shard,
            Stage::Awaiting | Stage::BackingOff => is_new && pending.shard == shard,
            Stage::Resumed | Stage::Held => false,
        };
        if is_new {
            self.windows.on_leader_lost(cx.now.instant, shard);
        }
        self.requests.resume(cx.now.instant, has_waited);
    }

    /// Queues for another try the requests that may have been lost with `peer`.
    pub fn on_break(
        &mut self,
        cx: &Context,
        shards: &Shards,
        dispatcher: &Dispatcher,
        peer: NodeId,
    ) {
        self.requests.resume(cx.now.instant, |pending| {
            let by_holder = pending.holder.map(|holder| goes_by(cx, holder, peer));
            pending.stage == Stage::Awaiting
                && by_holder
                    .unwrap_or_else(|| dispatcher.relies_on(cx, shards, pending.shard, peer))
        });
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        dispatcher: &mut Dispatcher,
    ) {
        self.locations
            .directory
            .tick(cx, out, shards, |cx, node| dispatcher.is_responsive(cx, node));
        let now = cx.now.instant;
        for (id, mut pending) in self.requests.take_due(now) {
            match pending.stage {
                _ if pending.deadline <= now => self.give_up(cx, out, pending),
                Stage::Parked if dispatcher.is_lost(pending.shard) => {
                    self.park_again(cx, out, dispatcher, id, pending);
                }
                Stage::Awaiting if let Some(grace) = pending.grace.take() => {
                    dispatcher.inquire(cx, shards, pending.shard);
                    self.requests.wait(cx, id, pending, Stage::Awaiting, grace);
                }
                Stage::Awaiting if !self.may_repeat(now, &pending) => {
                    self.requests.wait(cx, id, pending, Stage::Awaiting, ASK_AGAIN_AFTER);
                }
                stage => {
                    pending.timeouts += u32::from(stage == Stage::Awaiting);
                    self.send(cx, out, shards, dispatcher, id, pending);
                }
            }
        }
        for id in self.windows.shed(now, self.bytes - self.large.bytes() > MAX_BYTES / 2) {
            let Some(mut pending) = self.requests.take(id) else { continue };
            match now < pending.deadline && self.windows.lets_pass(&mut pending) {
                true => self.send(cx, out, shards, dispatcher, id, pending),
                false => self.shed(cx, out, pending),
            }
        }
        while let Some((id, is_passing)) = self.windows.release() {
            let Some(mut pending) = self.requests.take(id) else { continue };
            pending.is_passing = is_passing;
            if pending.deadline <= now {
                self.give_up(cx, out, pending);
            } else if pending.was_resumed && pending.is_for_a_copy() {
                self.forget(&mut pending);
                let arrival = (pending.client, pending.deadline - DEADLINE);
                self.reads_for_copies.push((arrival, pending.request));
            } else {
                self.send(cx, out, shards, dispatcher, id, pending);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let times =
            [self.requests.wake_at(), self.windows.wake_at(), self.locations.directory.wake_at()];
        times.into_iter().flatten().min()
    }

    pub fn validate(&self) {
        let bytes = self.requests.validate(&self.windows.validate(self.requests.iter()));
        assert_eq!(bytes, self.bytes, "a request was dropped with no response");
        self.rechecks.validate();
        self.locations.directory.validate();
    }

    /// Not if the late try is most likely still in a queue, which another would lengthen.
    fn may_repeat(&mut self, now: Instant, pending: &PendingRequest) -> bool {
        !self.windows.is_behind(pending.shard)
            && self.retries.entry(pending.shard).or_default().admits(now)
    }

    /// Takes whatever hints a verdict holds.
    fn learn(
        &mut self,
        cx: &mut Context,
        dispatcher: &mut Dispatcher,
        pending: &mut PendingRequest,
        verdict: &Verdict,
    ) {
        let (now, object) = (cx.now.instant, &pending.request.object);
        match *verdict {
            Verdict::Answered { location, .. }
            | Verdict::ReadBy { location, .. }
            | Verdict::AnsweredAfter { location, .. } => {
                self.locations.learn(cx, object, location);
            }
            Verdict::Elsewhere(location) => {
                // Forget the old hint first: a pointer to a slot has no move number, so it would
                // not replace it.
                self.locations.learn(cx, object, None);
                self.locations.learn(cx, object, location);
                pending.misled_by = location.is_none().then_some(pending.shard);
            }
            Verdict::NotLeader { shard, leader: Some(leader) } => {
                dispatcher.learn_leader(cx, shard, leader);
            }
            Verdict::NotLeader { shard, leader: None } => dispatcher.search(cx, shard),
            Verdict::BadStamp { shard_time } => {
                let (era, time) = Era::split(shard_time);
                cx.clock.learn_era(era);
                let skew = time.0.wrapping_sub(cx.now.wall.0) as i64;
                self.skews.insert(pending.shard, (skew, now));
            }
            Verdict::Declined(_)
            | Verdict::OverShare
            | Verdict::Unknown { .. }
            | Verdict::Postponed { .. } => {}
        }
    }

    /// Sends the next try to where the object is likeliest to be.
    fn send(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        dispatcher: &mut Dispatcher,
        id: u64,
        mut pending: Box<PendingRequest>,
    ) {
        if pending.is_untried()
            && let Some(wait) = client_order::rise_above(cx, &pending.request)
        {
            return self.requests.wait(cx, id, pending, Stage::BackingOff, wait);
        }
        let object = &pending.request.object;
        let registrar = || cx.map.registrar(Slot::of(object));
        let location = locate(&mut self.locations, cx, shards, dispatcher, &pending);
        let shard = location.map_or_else(registrar, |at| at.shard);
        pending.shard = shard;
        if pending.stage == Stage::Resumed {
            pending.was_resumed = true;
            self.windows.resume(cx, id, pending.deadline - DEADLINE, &mut pending);
            return self.requests.wait(cx, id, pending, Stage::Held, DEADLINE);
        }
        if pending.is_untried()
            && pending.stage != Stage::Held
            && !self.windows.admits(cx.now.instant, &mut pending)
        {
            return self.hold(cx, out, id, pending);
        }
        let object = &pending.request.object;
        let may_try_holder = location.is_none()
            && pending.tried_holder.is_none_or(|it| !dispatcher.is_responsive(cx, it));
        pending.holder =
            may_try_holder.then(|| self.holder(cx, dispatcher, object, shard)).flatten();
        pending.tried_holder = pending.holder.or(pending.tried_holder);
        if pending.holder.is_none() && dispatcher.is_lost(shard) && !shards.leads(shard) {
            return self.park(cx, out, dispatcher, id, pending);
        }
        let first = ReplyTo { gateway: cx.me, try_id: id };
        let fresh = self.stamp(cx, shard);
        if has_outlasted_a_pause(cx, &pending.request, fresh) {
            return self.fail(out, pending, Problem::Unavailable);
        }
        let Some(mut delivery) = pending.next_try(first, fresh) else {
            return self.fail(out, pending, Problem::Unavailable);
        };
        self.windows.enter(cx.now.instant, &mut pending);
        if let Some((since, waited)) = &mut pending.postponed {
            *waited = cx.now.instant - *since;
        }
        cx.counters.retries += u64::from(delivery.reply_to != first);
        delivery.via = location.and_then(|at| at.via);
        delivery.is_delayed = location.is_none() && dispatcher.is_delayed(cx, shard);
        out.post(
            pending.holder.map_or(Address::Shard(shard), Address::Node),
            Message::Delivery(delivery),
        );
        let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
        let timeout = backoff(TRY_TIMEOUT, pending.timeouts, 4 * TRY_TIMEOUT) + 2 * round_trip;
        let inquire_after = INQUIRE_AFTER + round_trip;
        pending.grace = Some(timeout - inquire_after);
        self.requests.wait(cx, id, pending, Stage::Awaiting, inquire_after);
    }

    /// The holder by which to send a request that would otherwise go to its registrar.
    fn holder(
        &mut self,
        cx: &Context,
        dispatcher: &mut Dispatcher,
        object: &ObjectKey,
        registrar: ShardId,
    ) -> Option<NodeId> {
        let directory = &mut self.locations.directory;
        if !dispatcher.is_lost(registrar) {
            let holder = directory.holder_before(cx, object, registrar);
            return holder.filter(|&holder| dispatcher.is_responsive(cx, holder));
        }
        // Any region's is quicker than an election. But an id that names the lost site is most
        // likely in that very shard, and all of them would try in vain.
        let holders = Slot::of(object).is_plain().then(|| directory.holders(cx, object))?;
        let holder =
            holders.into_iter().find(|&it| it == cx.me || dispatcher.is_responsive(cx, it));
        holder.filter(|&holder| holder != cx.me)
    }

    /// Asks for the object of a parked request by way of its registrar and its nearest holders.
    fn recheck(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        dispatcher: &mut Dispatcher,
        id: u64,
        pending: &mut PendingRequest,
    ) {
        let object = &pending.request.object;
        let is_owed = pending.rechecked_at.is_none() && dispatcher.is_long_lost(cx, pending.shard);
        if is_owed {
            pending.rechecked_at = Some(cx.now.instant);
        }
        // Shards that a full network has cost their leaders return only once it has drained. An owed
        // recheck still goes, in place of a request that would have been sent.
        if cx.must_spare_network() && !is_owed {
            return;
        }
        self.last_id = self.last_id.wrapping_add(1 << TRY_BITS);
        if !self.rechecks.join(cx.now.instant, object, id, self.last_id, is_owed) {
            return;
        }
        let registrar = cx.map.registrar(Slot::of(object));
        let registrar = (!dispatcher.is_lost(registrar)).then_some(Address::Shard(registrar));
        let holders = self.locations.directory.holders(cx, object).into_iter();
        let holders = holders.filter(|&it| it != cx.me && dispatcher.is_responsive(cx, it));
        let ways = registrar.into_iter().chain(holders.take(HOLDERS_RECHECKED).map(Address::Node));
        for (way, number) in ways.zip(0..) {
            let inspection = Request::new(object.clone(), Operation::Inspect, Caller::Itself);
            let reply_to = ReplyTo { gateway: cx.me, try_id: self.last_id + number };
            out.post(way, Message::Delivery(Delivery::first(inspection, reply_to)));
        }
    }

    /// An owner has answered, so the requests that waited for the recheck `id` may go to it.
    fn on_rechecked(&mut self, cx: &Context, id: u64, location: Option<Location>) {
        let Some((object, requests)) = self.rechecks.close(id) else { return };
        self.locations.correct(cx, &object, location);
        requests.into_iter().for_each(|id| self.requests.unpark(cx.now.instant, id));
    }

    fn stamp(&mut self, cx: &Context, shard: ShardId) -> AttemptId {
        let is_current = |at| cx.now.instant - at < SKEW_LIFE || cx.clock.is_unchecked();
        let skew = self.skews.get(&shard).filter(|it| is_current(it.1)).map_or(0, |it| it.0);
        self.last_nonce = self.last_nonce.wrapping_add(1);
        AttemptId {
            stamp: cx.clock.era().stamp(Timestamp(cx.now.wall.0.saturating_add_signed(skew))),
            nonce: self.last_nonce,
        }
    }

    fn hold(&mut self, cx: &mut Context, out: &mut Outbox, id: u64, pending: Box<PendingRequest>) {
        // The rest is for calls to other shards.
        let eighths = if pending.request.rank >= Rank::High { 7 } else { 6 };
        if self.bytes_like(&pending) > MAX_BYTES / 8 * eighths {
            return self.shed(cx, out, pending);
        }
        cx.counters.held += 1;
        self.windows.hold(cx.now.instant, id, &pending);
        self.requests.wait(cx, id, pending, Stage::Held, DEADLINE);
    }

    fn park(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        dispatcher: &mut Dispatcher,
        id: u64,
        mut pending: Box<PendingRequest>,
    ) {
        self.windows.on_leaderless(cx.now.instant, &mut pending);
        dispatcher.search(cx, pending.shard);
        if self.bytes_like(&pending) > MAX_BYTES / 2 {
            return self.fail(out, pending, Problem::Unavailable);
        }
        self.requests.wait(cx, id, pending, Stage::Parked, TRY_TIMEOUT);
    }

    /// For a parked request whose shard still has no leader.
    fn park_again(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        dispatcher: &mut Dispatcher,
        id: u64,
        mut pending: Box<PendingRequest>,
    ) {
        let is_hopeless = dispatcher.is_long_lost(cx, pending.shard)
            && pending.rechecked_at.is_some_and(|at| cx.now.instant - at > TRY_TIMEOUT * 3 / 2);
        if is_hopeless && self.bytes_like(&pending) > MAX_BYTES / 4 {
            return self.fail(out, pending, Problem::Unavailable);
        }
        self.recheck(cx, out, dispatcher, id, &mut pending);
        self.park(cx, out, dispatcher, id, pending);
    }

    /// Those of the large requests if this one is large, and otherwise the rest.
    fn bytes_like(&self, pending: &PendingRequest) -> usize {
        let large = self.large.bytes();
        if is_large(&pending.request) { large } else { self.bytes - large }
    }

    /// For a request whose deadline has passed.
    fn give_up(&mut self, cx: &mut Context, out: &mut Outbox, pending: Box<PendingRequest>) {
        let is_excess = pending.stage == Stage::Held && self.windows.is_behind(pending.shard);
        match is_excess && pending.is_untried() {
            true => self.shed(cx, out, pending),
            false => self.fail(out, pending, Problem::Unavailable),
        }
    }

    fn shed(&mut self, cx: &mut Context, out: &mut Outbox, pending: Box<PendingRequest>) {
        cx.counters.shed += 1;
        self.fail(out, pending, Problem::Overloaded);
    }

    fn fail(&mut self, out: &mut Outbox, pending: Box<PendingRequest>, problem: Problem) {
        let response = Response::failed(pending.cause_of(problem), pending.outcome(problem));
        self.respond(out, pending, response);
    }

    fn respond(
        &mut self,
        out: &mut Outbox,
        mut pending: Box<PendingRequest>,
        mut response: Response,
    ) {
        if let Some((_, waited)) = pending.postponed {
            response.timing.wait += waited;
        }
        self.forget(&mut pending);
        out.respond(pending.client, response);
    }

    /// Gives back the room that the request took.
    fn forget(&mut self, pending: &mut PendingRequest) {
        self.windows.leave(pending);
        self.bytes -= pending.bytes();
        if is_large(&pending.request) {
            self.large.remove(&pending.request);
        }
    }
}

/// Whether a stamp of this moment would pass an old write off as new. `fresh` has the shard's time,
/// which may be the first sign that this machine's clocks have stood still.
fn has_outlasted_a_pause(cx: &Context, request: &Request, fresh: AttemptId) -> bool {
    let now = Now { wall: Era::split(fresh.stamp).1, ..cx.now };
    let is_late = |since| is_long_pause(since, now, cx.clock.paused_at());
    request.operation.writes()
        && matches!(request.sent, Some(SendTime::After(since)) if is_late(since))
}

/// With `None`, the way is through the registrar.
fn locate(
    locations: &mut Locations,
    cx: &Context,
    shards: &Shards,
    dispatcher: &Dispatcher,
    pending: &PendingRequest,
) -> Option<Location> {
    let object = &pending.request.object;
    // An id that names this site is most likely at its registrar, which is on the way if not.
    let is_local = |slot: Slot| {
        let registrar = cx.map.registrar(slot);
        !slot.is_plain()
            && cx.map.shard_site(registrar) == cx.site()
            && !dispatcher.is_lost(registrar)
    };
    let hint = match locations.cached(object) {
        None if !is_local(Slot::of(object)) => locations.find(cx, shards, object),
        cached => cached,
    };
    // A stale hint to a lost shard would cost an election and not a hop.
    let is_doubtful =
        |at: Location| dispatcher.is_lost(at.shard) || pending.misled_by == Some(at.shard);
    let location = match hint {
        Some(at) if is_doubtful(at) => locations.search_replicas(cx, shards, object).or(hint),
        None if dispatcher.is_lost(cx.map.registrar(Slot::of(object))) => {
            locations.search_replicas(cx, shards, object)
        }
        hint => hint,
    };
    // A replica that lags could mislead for ever, so in the end only the registrar is asked.
    location.filter(|at| {
        pending.misled_by.is_none_or(|shard| at.shard != shard && pending.setbacks < 2)
    })
}
