//! Sees each client's request through: finds its object, retries, and responds once within 5 s.
//!
//! Requests for a shard that has lost its leader wait here, unsent, and leave together when the
//! post has found the next. So a failover costs each request a copy or two, however long it takes.

use std::time::Duration;

use super::envelope::Note;
use super::errand::{COPY_BITS, Errand, Lead, Next, Stage};
use super::locations::Locations;
use super::post::Post;
use super::replicas;
use super::throttle::Throttles;
use crate::cluster::Slot;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{NodeId, ShardId, SiteId};
use crate::io::{Address, ClientId, Letter, Output};
use crate::request::{AttemptId, Location, Problem, Reply, ReplyTo, Request, Response, Verdict};
use crate::shard::Shards;
use crate::time::{Instant, Timestamp, earliest};

/// Leaves room within the promised 5 s for a slow clock and a busy node.
const DEADLINE: Duration = Duration::from_millis(4400);
/// How long a first copy may take beyond the network. Links notice most losses sooner.
const PATIENCE: Duration = Duration::from_millis(500);
/// Enough to follow a stale hint, a move and a change of leader without a pause.
const PROMPT_RESENDS: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LAST_BACKOFF: Duration = Duration::from_millis(160);
/// Timers are checked by a sweep, so that a request that needs none pays for none.
const SWEEP_GAP: Duration = Duration::from_millis(5);
/// What neighbours get beyond their round trip, before a distant registrar is asked too.
const HEAD_START: Duration = Duration::from_millis(2);
/// About 60,000 small requests. Those for a shard with no leader may take half.
const MAX_BYTES: usize = 64 << 20;

pub(super) struct Gateway {
    pub locations: Locations,
    /// By the name of the first copy.
    errands: Map<u64, Errand>,
    bytes: usize,
    sweep_at: Option<Instant>,
    /// Both start at random, so that they do not repeat after a restart.
    last_errand: u64,
    last_nonce: u64,
    /// How far, in milliseconds, the clocks of shards that refused a stamp are ahead of this one.
    skews: Map<ShardId, i64>,
    throttles: Throttles,
    /// Whom to ask about a cold object, and the map version that this follows from.
    witnesses: (Vec<SiteId>, u64),
}

impl Gateway {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            locations: Locations::default(),
            errands: Map::default(),
            bytes: 0,
            sweep_at: None,
            last_errand: cx.random.u64(..) << COPY_BITS,
            last_nonce: cx.random.u64(..),
            skews: Map::default(),
            throttles: Throttles::default(),
            witnesses: (Vec::new(), 0),
        }
    }

    pub fn on_request(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        post: &mut Post,
        client: ClientId,
        request: Request,
    ) {
        let now = cx.now.instant;
        let errand = Errand::new(client, request, now + DEADLINE);
        self.bytes += errand.bytes();
        if self.bytes > MAX_BYTES || !self.throttles.admit(now, &errand.request.object) {
            cx.counters.shed += 1;
            return self.fail(cx, errand, Problem::Overloaded);
        }
        self.last_errand = self.last_errand.wrapping_add(1 << COPY_BITS);
        self.send(cx, shards, post, self.last_errand, errand);
    }

    pub fn on_reply(&mut self, cx: &mut Context, shards: &Shards, post: &mut Post, reply: Reply) {
        let id = reply.copy >> COPY_BITS << COPY_BITS;
        let Some(mut errand) = self.errands.remove(&id) else {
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
                    cx,
                    errand,
                    Response { answer: Ok(answer), owner, timing: reply.timing },
                );
            }
            Next::Fail(problem) => self.fail(cx, errand, problem),
            Next::Wait => self.keep(id, errand),
            Next::Resend => {
                errand.setbacks += 1;
                match (leaderless, errand.setbacks.checked_sub(PROMPT_RESENDS + 1)) {
                    (Some(shard), None) => self.park(cx, post, id, errand, shard),
                    (None, None) => self.send(cx, shards, post, id, errand),
                    (_, Some(extra)) => {
                        let pause = (FIRST_BACKOFF * (1 << extra.min(8))).min(LAST_BACKOFF);
                        self.wait(cx, id, errand, Stage::BackingOff, pause);
                    }
                }
            }
        }
    }

    /// A neighbour has seen an object for which a distant registrar was asked.
    pub fn on_sighted(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        post: &mut Post,
        id: u64,
        location: Location,
    ) {
        if self.errands.get(&id).is_some_and(|errand| errand.lead == Lead::Cold)
            && cx.map.has_shard(location.shard)
            && let Some(mut errand) = self.errands.remove(&id)
        {
            self.locations.learn(cx, &errand.request.object, Some(location));
            errand.lead = Lead::Hints;
            self.send(cx, shards, post, id, errand);
        }
    }

    /// Sends what waited for the leader, and again what its predecessor never answered.
    pub fn on_leader_found(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        post: &mut Post,
        shard: ShardId,
        is_new: bool,
    ) {
        let released = self.take(|errand| match errand.stage {
            Stage::Parked(wanted) => wanted == shard,
            Stage::Awaiting | Stage::BackingOff => is_new && errand.shard == shard,
        });
        for (id, errand) in released {
            self.send(cx, shards, post, id, errand);
        }
    }

    /// Sends again what may have been lost with `peer`.
    pub fn on_silence(&mut self, cx: &mut Context, shards: &Shards, post: &mut Post, peer: NodeId) {
        let doubtful = self.take(|errand| {
            errand.stage == Stage::Awaiting && post.relies_on(cx, shards, errand.shard, peer)
        });
        for (id, errand) in doubtful {
            self.send(cx, shards, post, id, errand);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, shards: &Shards, post: &mut Post) {
        let now = cx.now.instant;
        if self.sweep_at.is_none_or(|at| now < at) {
            return;
        }
        for (id, mut errand) in self.take(|errand| errand.due <= now) {
            match errand.stage {
                _ if errand.deadline <= now => self.fail(cx, errand, Problem::Unavailable),
                Stage::Parked(shard) if post.is_lost(shard) => {
                    self.park(cx, post, id, errand, shard);
                }
                // The copy is most likely still in the object's queue, which a twin would lengthen.
                Stage::Awaiting if self.throttles.is_overloaded(now, &errand.request.object) => {
                    self.wait(cx, id, errand, Stage::Awaiting, PATIENCE);
                }
                stage => {
                    errand.timeouts += u32::from(stage == Stage::Awaiting);
                    self.send(cx, shards, post, id, errand);
                }
            }
        }
        self.errands.shrink_to(4 * self.errands.len() + 1024);
        let next_due = self.errands.values().map(|errand| errand.due).min();
        self.sweep_at = next_due.map(|due| due.max(now + SWEEP_GAP));
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.sweep_at
    }

    /// Takes whatever hints a verdict holds.
    fn learn(&mut self, cx: &Context, post: &mut Post, errand: &mut Errand, verdict: &Verdict) {
        let (now, object) = (cx.now.instant, &errand.request.object);
        match *verdict {
            Verdict::Answered { location, .. } => {
                self.locations.learn(cx, object, location);
                self.throttles.on_accepted(now, object);
            }
            Verdict::Elsewhere(location) => {
                self.locations.learn(cx, object, location);
                errand.lead = location.map_or(Lead::Misled(errand.shard), |_| Lead::Hints);
            }
            Verdict::NotLeader { shard, leader: Some(leader) } => {
                post.learn_leader(cx, shard, leader);
            }
            Verdict::NotLeader { shard, leader: None } => post.search(cx, shard),
            Verdict::BadStamp { shard_time } => {
                self.skews.insert(errand.shard, shard_time.0.wrapping_sub(cx.now.wall.0) as i64);
            }
            Verdict::Declined(Problem::Overloaded) => self.throttles.on_declined(now, object),
            Verdict::Declined(_) | Verdict::Unknown { .. } => {}
        }
    }

    /// Sends the next copy to where the object is likeliest to be.
    fn send(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        post: &mut Post,
        id: u64,
        mut errand: Errand,
    ) {
        let object = &errand.request.object;
        if post.is_searching() {
            self.locations.recheck(cx, shards, object);
        }
        // A replica that lags could mislead for ever, so in the end only the registrar is asked.
        let location = self.locations.find(cx, shards, object).filter(|at| match errand.lead {
            Lead::Misled(shard) => at.shard != shard && errand.setbacks < 2,
            Lead::Hints | Lead::Cold => true,
        });
        let shard = location.map_or_else(|| cx.map.registrar(Slot::of(object)), |at| at.shard);
        if location.is_none() && errand.lead != Lead::Cold && errand.setbacks < 2 {
            errand.lead = Lead::Cold;
            if let Some(round_trip) = self.ask_neighbours(cx, post, id, &errand, shard) {
                return self.wait(cx, id, errand, Stage::BackingOff, round_trip + HEAD_START);
            }
        }
        if post.is_lost(shard) && !shards.leads(shard) {
            return self.park(cx, post, id, errand, shard);
        }
        let first = ReplyTo { gateway: cx.me, copy: id };
        let Some(mut delivery) = errand.copy(first, self.stamp(cx, shard)) else {
            return self.fail(cx, errand, Problem::Unavailable);
        };
        cx.counters.retries += u64::from(delivery.reply_to != first);
        delivery.via = location.and_then(|at| at.via);
        cx.post(Address::Shard(shard), Letter::Delivery(delivery));
        errand.shard = shard;
        let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
        let patience = PATIENCE * (1 << errand.timeouts.min(2)) + 2 * round_trip;
        self.wait(cx, id, errand, Stage::Awaiting, patience);
    }

    /// Returns the round trip to the furthest, if any was worth asking.
    fn ask_neighbours(
        &mut self,
        cx: &Context,
        post: &mut Post,
        id: u64,
        errand: &Errand,
        registrar: ShardId,
    ) -> Option<Duration> {
        if replicas::is_nearby(&cx.map, cx.site(), cx.map.shard_site(registrar)) {
            return None;
        }
        if self.witnesses.1 != cx.map.version {
            self.witnesses = (replicas::witnesses(&cx.map, cx.site()), cx.map.version);
        }
        let object = &errand.request.object;
        let nodes = self.witnesses.0.iter().filter_map(|&site| cx.map.lane_node(site, object));
        let ask = |node| {
            post.send_note(cx, node, Note::WhereIs { object: object.clone(), errand: id });
            cx.map.rtt(cx.site(), cx.map.node(node).site)
        };
        nodes.filter(|&node| node != cx.me).map(ask).max()
    }

    fn stamp(&mut self, cx: &Context, shard: ShardId) -> AttemptId {
        let skew = self.skews.get(&shard).copied().unwrap_or(0);
        self.last_nonce = self.last_nonce.wrapping_add(1);
        AttemptId {
            stamp: Timestamp(cx.now.wall.0.saturating_add_signed(skew)),
            nonce: self.last_nonce,
        }
    }

    fn park(&mut self, cx: &mut Context, post: &mut Post, id: u64, errand: Errand, shard: ShardId) {
        post.search(cx, shard);
        if self.bytes > MAX_BYTES / 2 {
            return self.fail(cx, errand, Problem::Unavailable);
        }
        self.wait(cx, id, errand, Stage::Parked(shard), PATIENCE);
    }

    fn wait(&mut self, cx: &Context, id: u64, mut errand: Errand, stage: Stage, span: Duration) {
        (errand.stage, errand.due) = (stage, errand.deadline.min(cx.now.instant + span));
        self.sweep_at = earliest(self.sweep_at, errand.due);
        self.keep(id, errand);
    }

    fn keep(&mut self, id: u64, errand: Errand) {
        self.errands.insert(id, errand);
    }

    /// Removes the errands that are `wanted`, oldest first.
    fn take(&mut self, mut wanted: impl FnMut(&Errand) -> bool) -> Vec<(u64, Errand)> {
        let mut taken: Vec<_> = self.errands.extract_if(|_, errand| wanted(errand)).collect();
        taken.sort_unstable_by_key(|&(id, _)| id);
        taken
    }

    fn fail(&mut self, cx: &mut Context, errand: Errand, problem: Problem) {
        let response = Response::failed(problem, errand.outcome(problem));
        self.respond(cx, errand, response);
    }

    fn respond(&mut self, cx: &mut Context, errand: Errand, response: Response) {
        self.bytes -= errand.bytes();
        cx.outputs.push(Output::Respond(errand.client, response));
    }
}
