//! Sees each client's request through: finds its object, retries, and responds once within 5 s.
//!
//! Requests for a shard that has lost its leader wait here, unsent, until the post has found the
//! next. So a failover costs each request a copy or two, however long it takes.

use std::time::Duration;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{
    AttemptId, Location, Problem, Reply, ReplyTo, Request, Response, Verdict,
};
use roost_types::time::{Era, Instant, Timestamp, backoff};
use roost_types::wire::{Address, Letter};

use super::errand::{COPY_BITS, Errand, Next, Stage};
use super::errands::Errands;
use super::lanes::goes_by;
use super::locations::Locations;
use super::post::Post;
use super::throttle::Throttles;
use crate::io::ClientId;
use crate::outbox::Outbox;

/// Leaves room within the promised 5 s for a slow clock and a busy node.
const DEADLINE: Duration = Duration::from_millis(4400);
/// How long a first copy may take beyond the network. Links notice most losses sooner.
const PATIENCE: Duration = Duration::from_millis(500);
/// After this much of it the shard may have lost its leader. The next is not yet elected by then.
const DOUBT: Duration = Duration::from_millis(150);
/// Enough to follow a stale hint, a move and a change of leader without a pause.
const PROMPT_RESENDS: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LAST_BACKOFF: Duration = Duration::from_millis(160);
/// From the backlog. Those that only go on to wait for a leader are not paced, but take time too.
const MAX_RELEASED_AT_ONCE: usize = 64;
/// About 60,000 small requests. Those for a shard with no leader may take half.
const MAX_BYTES: usize = 64 << 20;

pub(super) struct Gateway {
    pub locations: Locations,
    errands: Errands,
    bytes: usize,
    /// Both start at random, so that they do not repeat after a restart.
    last_errand: u64,
    last_nonce: u64,
    /// How far, in milliseconds, the clocks of shards that refused a stamp are ahead of this one.
    skews: Map<ShardId, i64>,
    throttles: Throttles,
}

impl Gateway {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            locations: Locations::default(),
            errands: Errands::default(),
            bytes: 0,
            last_errand: cx.random.u64(..) << COPY_BITS,
            last_nonce: cx.random.u64(..),
            skews: Map::default(),
            throttles: Throttles::default(),
        }
    }

    pub fn on_request(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        post: &mut Post,
        client: ClientId,
        request: Request,
    ) {
        let now = cx.now.instant;
        let errand = Errand::new(client, request, now + DEADLINE);
        self.bytes += errand.bytes();
        if self.bytes > MAX_BYTES || !self.throttles.admit(now, &errand.request) {
            cx.counters.shed += 1;
            return self.fail(out, errand, Problem::Overloaded);
        }
        self.last_errand = self.last_errand.wrapping_add(1 << COPY_BITS);
        self.send(cx, out, shards, post, self.last_errand, errand);
    }

    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        post: &mut Post,
        reply: Reply,
    ) {
        let id = reply.copy >> COPY_BITS << COPY_BITS;
        let Some(mut errand) = self.errands.take(id) else {
            return;
        };
        self.learn(cx, post, &mut errand, &reply.verdict);
        // A copy that was passed on may have met a lost shard which this gateway would not pick.
        let leaderless = match reply.verdict {
            Verdict::NotLeader { shard, leader: None } if shard != errand.shard => Some(shard),
            _ => None,
        };
        let leaderless = leaderless.filter(|&shard| post.is_lost(shard));
        match errand.on_verdict((reply.copy - id) as u32, reply.verdict) {
            Next::Answer(answer, location) => {
                let owner = location.and_then(|at| post.leading_site(cx, shards, at.shard));
                self.respond(
                    out,
                    errand,
                    Response { answer: Ok(answer), owner, timing: reply.timing },
                );
            }
            Next::Fail(problem) => self.fail(out, errand, problem),
            Next::Wait => self.errands.put_back(id, errand),
            Next::Resend => {
                errand.setbacks += 1;
                match (leaderless, errand.setbacks.checked_sub(PROMPT_RESENDS + 1)) {
                    (Some(shard), None) => {
                        errand.shard = shard;
                        self.park(cx, out, post, id, errand);
                    }
                    (None, None) => self.send(cx, out, shards, post, id, errand),
                    (_, Some(extra)) => {
                        let pause = backoff(FIRST_BACKOFF, extra, LAST_BACKOFF);
                        self.errands.wait(cx, id, errand, Stage::BackingOff, pause);
                    }
                }
            }
        }
    }

    /// Lines up what waited for the leader, and what its predecessor never answered.
    pub fn on_leader_found(&mut self, cx: &mut Context, shard: ShardId, is_new: bool) {
        self.errands.line_up(cx, |_, errand| match errand.stage {
            Stage::Parked => errand.shard == shard,
            Stage::Awaiting | Stage::BackingOff => is_new && errand.shard == shard,
            Stage::InBacklog => false,
        });
    }

    /// Lines up what may have been lost with `peer`.
    pub fn on_break(&mut self, cx: &mut Context, shards: &Shards, post: &Post, peer: NodeId) {
        self.errands.line_up(cx, |cx, errand| {
            let by_holder = errand.holder.map(|holder| goes_by(cx, holder, peer));
            errand.stage == Stage::Awaiting
                && by_holder.unwrap_or_else(|| post.relies_on(cx, shards, errand.shard, peer))
        });
    }

    pub fn tick(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, post: &mut Post) {
        self.locations.directory.tick(cx, out, shards, |cx, node| post.is_responsive(cx, node));
        for _ in 0..MAX_RELEASED_AT_ONCE {
            let Some((id, errand, pace)) = self.errands.release() else { break };
            self.send(cx, out, shards, post, id, errand);
            self.errands.on_released(id, pace);
        }
        let now = cx.now.instant;
        for (id, mut errand) in self.errands.take_due(now) {
            match errand.stage {
                _ if errand.deadline <= now => self.fail(out, errand, Problem::Unavailable),
                Stage::Parked if post.is_lost(errand.shard) => self.park(cx, out, post, id, errand),
                Stage::Awaiting if let Some(grace) = errand.grace.take() => {
                    post.inquire(cx, shards, errand.shard);
                    self.errands.wait(cx, id, errand, Stage::Awaiting, grace);
                }
                // The copy is most likely still in the object's queue, which a twin would lengthen.
                Stage::Awaiting if self.throttles.is_overloaded(now, &errand.request) => {
                    self.errands.wait(cx, id, errand, Stage::Awaiting, PATIENCE);
                }
                stage => {
                    errand.timeouts += u32::from(stage == Stage::Awaiting);
                    self.send(cx, out, shards, post, id, errand);
                }
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.errands.wake_at().into_iter().chain(self.locations.directory.wake_at()).min()
    }

    pub fn validate(&self) {
        assert_eq!(self.errands.validate(), self.bytes, "a request was dropped with no response");
        self.locations.directory.validate();
    }

    /// Takes whatever hints a verdict holds.
    fn learn(&mut self, cx: &mut Context, post: &mut Post, errand: &mut Errand, verdict: &Verdict) {
        let (now, object) = (cx.now.instant, &errand.request.object);
        match *verdict {
            Verdict::Answered { location, .. } => {
                self.locations.learn(cx, object, location);
                self.throttles.on_accepted(&errand.request);
            }
            Verdict::Elsewhere(location) => {
                // The way to a slot has no move number, and would lose to the hint that led astray.
                self.locations.learn(cx, object, None);
                self.locations.learn(cx, object, location);
                errand.misled_by = location.is_none().then_some(errand.shard);
            }
            Verdict::NotLeader { shard, leader: Some(leader) } => {
                post.learn_leader(cx, shard, leader);
            }
            Verdict::NotLeader { shard, leader: None } => post.search(cx, shard),
            Verdict::BadStamp { shard_time } => {
                let (era, time) = Era::split(shard_time);
                cx.clock.learn_era(era);
                self.skews.insert(errand.shard, time.0.wrapping_sub(cx.now.wall.0) as i64);
            }
            Verdict::Declined(Problem::Overloaded) => self.throttles.on_overloaded(now, object),
            Verdict::OverShare => self.throttles.on_over_share(now, &errand.request),
            Verdict::Declined(_) | Verdict::Unknown { .. } => {}
        }
    }

    /// Sends the next copy to where the object is likeliest to be.
    fn send(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        post: &mut Post,
        id: u64,
        mut errand: Errand,
    ) {
        let object = &errand.request.object;
        let registrar = || cx.map.registrar(Slot::of(object));
        let location = locate(&mut self.locations, cx, shards, post, &errand);
        let shard = location.map_or_else(registrar, |at| at.shard);
        errand.shard = shard;
        let may_try_holder =
            location.is_none() && errand.tried_holder.is_none_or(|it| !post.is_responsive(cx, it));
        errand.holder = may_try_holder.then(|| self.holder(cx, post, object, shard)).flatten();
        errand.tried_holder = errand.holder.or(errand.tried_holder);
        if errand.holder.is_none() && post.is_lost(shard) && !shards.leads(shard) {
            return self.park(cx, out, post, id, errand);
        }
        let first = ReplyTo { gateway: cx.me, copy: id };
        let Some(mut delivery) = errand.copy(first, self.stamp(cx, shard)) else {
            return self.fail(out, errand, Problem::Unavailable);
        };
        cx.counters.retries += u64::from(delivery.reply_to != first);
        delivery.via = location.and_then(|at| at.via);
        delivery.is_delayed = location.is_none() && post.is_delayed(cx, shard);
        let own_shards = &cx.map.site(cx.site()).shards;
        delivery.site_commits = cx.map.shard_site(shard) != cx.site()
            && own_shards.iter().any(|&own| shards.is_served(own, cx.now.instant));
        out.post(
            errand.holder.map_or(Address::Shard(shard), Address::Node),
            Letter::Delivery(delivery),
        );
        let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
        let patience = backoff(PATIENCE, errand.timeouts, 4 * PATIENCE) + 2 * round_trip;
        let doubt = DOUBT + round_trip;
        errand.grace = Some(patience - doubt);
        self.errands.wait(cx, id, errand, Stage::Awaiting, doubt);
    }

    /// The holder by which to send a request that would otherwise go to its registrar.
    fn holder(
        &mut self,
        cx: &Context,
        post: &mut Post,
        object: &ObjectKey,
        registrar: ShardId,
    ) -> Option<NodeId> {
        let directory = &mut self.locations.directory;
        if !post.is_lost(registrar) {
            let holder = directory.holder_before(cx, object, registrar);
            return holder.filter(|&holder| post.is_responsive(cx, holder));
        }
        // Any region's is quicker than an election. But an id that names the lost site is most
        // likely in that very shard, and all of them would try in vain.
        let holders = Slot::of(object).is_plain().then(|| directory.holders(cx, object))?;
        let holder = holders.into_iter().find(|&it| it == cx.me || post.is_responsive(cx, it));
        holder.filter(|&holder| holder != cx.me)
    }

    fn stamp(&mut self, cx: &Context, shard: ShardId) -> AttemptId {
        let skew = self.skews.get(&shard).copied().unwrap_or(0);
        self.last_nonce = self.last_nonce.wrapping_add(1);
        AttemptId {
            stamp: cx.clock.era().stamp(Timestamp(cx.now.wall.0.saturating_add_signed(skew))),
            nonce: self.last_nonce,
        }
    }

    fn park(&mut self, cx: &Context, out: &mut Outbox, post: &mut Post, id: u64, errand: Errand) {
        post.search(cx, errand.shard);
        if self.bytes > MAX_BYTES / 2 {
            return self.fail(out, errand, Problem::Unavailable);
        }
        self.errands.wait(cx, id, errand, Stage::Parked, PATIENCE);
    }

    fn fail(&mut self, out: &mut Outbox, errand: Errand, problem: Problem) {
        let response = Response::failed(errand.cause_of(problem), errand.outcome(problem));
        self.respond(out, errand, response);
    }

    fn respond(&mut self, out: &mut Outbox, errand: Errand, response: Response) {
        self.bytes -= errand.bytes();
        out.respond(errand.client, response);
    }
}

/// With `None`, the way is through the registrar.
fn locate(
    locations: &mut Locations,
    cx: &Context,
    shards: &Shards,
    post: &Post,
    errand: &Errand,
) -> Option<Location> {
    let object = &errand.request.object;
    // An id that names this site is most likely at its registrar, which is on the way if not.
    let is_local = |slot: Slot| {
        let registrar = cx.map.registrar(slot);
        !slot.is_plain() && cx.map.shard_site(registrar) == cx.site() && !post.is_lost(registrar)
    };
    let hint = match locations.cached(object) {
        None if !is_local(Slot::of(object)) => locations.find(cx, shards, object),
        cached => cached,
    };
    // A stale hint to a lost shard would cost an election and not a hop.
    let is_doubtful = |at: Location| post.is_lost(at.shard) || errand.misled_by == Some(at.shard);
    let location = match hint {
        Some(at) if is_doubtful(at) => locations.refresh(cx, shards, object).or(hint),
        hint => hint,
    };
    // A replica that lags could mislead for ever, so in the end only the registrar is asked.
    location
        .filter(|at| errand.misled_by.is_none_or(|shard| at.shard != shard && errand.setbacks < 2))
}
