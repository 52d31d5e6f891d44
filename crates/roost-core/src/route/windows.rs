//! Keeps a shard's queue short by keeping its excess at the gateways, where refusing is cheap.
//!
//! A calm shard takes all that comes. One that is behind says so, and this gateway then has a [`Window`]
//! of calls in flight to it. The rest are *held*, and go by rank. Within a rank objects take turns, and
//! so do each object's callers. They are shed as any queue is, so a burst or a pause only delays them.
//!
//! Calls that a failure held up are *resumed* through the same window, which starts small for them. Sent
//! all at once, they would stand in every queue of the node that took over, ahead of its own calls.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_load::{Shedder, Window};
use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::collections::Map;
use roost_types::ids::ShardId;
use roost_types::request::Operation;
use roost_types::time::Instant;

use super::held::HeldCalls;
use super::pending::PendingRequest;
use super::places::Places;
use super::recent_calls::RecentCalls;

/// A window is lifted by a verdict that comes this long after the shard last said that it was behind.
/// That is sooner than a shedder acts, so saying it once gets nothing refused.
const LIFTED_AFTER: Duration = Duration::from_millis(400);
/// Or by the time alone. A shard that is silent may be further behind than ever.
const LIFTED_IN_SILENCE_AFTER: Duration = Duration::from_secs(2);
/// Unless no more calls than this have been held since it spoke. They are no flood, and most likely wait
/// behind a slow or a lost one in a small window.
const FEW_HELD: u32 = 32;
const UNSEEN_WAIT_LASTS: Duration = Duration::from_millis(200);
/// Resumed calls are a burst that takes seconds to work off. For this long after, a
/// held call may wait longer.
const CATCHES_UP_FOR: Duration = Duration::from_secs(3);
const LONGEST_HOLD_IN_CATCH_UP: Duration = Duration::from_secs(1);
const SHED_EVERY: Duration = Duration::from_millis(10);
/// Resumed calls leave this many times as quickly as they gathered, if none meets a queue.
const RESUMED_SPEED_UP: f32 = 2.0;
/// And a gateway resumes at least this many in a second, for all shards together.
const LEAST_RESUMED_PER_SECOND: f32 = 16_000.0;
/// What a write takes beyond the network.
const WORK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Windows {
    places: Places,
    /// Empty while every shard is calm.
    limits: BTreeMap<ShardId, Limit>,
    /// When calls that a failure held up last began to leave for each shard.
    resumed_at: Map<ShardId, Instant>,
}

struct Limit {
    grant: Grant,
    /// When that began or was last confirmed.
    told: Instant,
    held_since_told: u32,
    /// What calls wait beyond the queue that their replies show, and when that was told.
    unseen: Option<(Duration, Instant)>,
    /// They go first and are never shed, since some may have been applied.
    resumed: VecDeque<u64>,
    /// When the first of them arrived, and the places at which they leave quickly enough.
    gathered: (Instant, u32),
    recent: RecentCalls,
    held: HeldCalls,
    holds_since: Instant,
    shedder: Shedder<Instant>,
    shed_at: Instant,
}

enum Grant {
    /// The shard has not said that it is behind. Resumed calls have at least so many places, and others
    /// need none.
    Starting(u32),
    Window(Window<Instant>),
    /// The limit goes once its calls have left.
    Lifted,
}

impl Windows {
    pub fn on_behind(&mut self, now: Instant, shard: ShardId, wait: Option<Duration>) {
        let in_flight = self.places.in_flight(shard);
        let limit = self.limits.entry(shard).or_insert_with(|| Limit::new(now));
        if !matches!(limit.grant, Grant::Window(_)) {
            limit.grant = Grant::Window(Window::new(now, in_flight));
        }
        (limit.told, limit.held_since_told) = (now, 0);
        limit.unseen = wait.map(|wait| (wait, now)).or(limit.unseen);
    }

    /// A window whose calls have been held for longer than a pause would explain outlasts its leader,
    /// since they would swamp the next one too. Returns whether it was lifted.
    pub fn on_leader_lost(&mut self, now: Instant, shard: ShardId) -> bool {
        match self.limits.get_mut(&shard) {
            Some(Limit { grant: Grant::Window(_), shedder, .. }) if shedder.is_late(now) => false,
            Some(limit) => {
                limit.grant = Grant::Lifted;
                true
            }
            None => true,
        }
    }

    /// The call is to wait for its shard to have a leader.
    pub fn on_leaderless(&mut self, now: Instant, pending: &mut PendingRequest) {
        if self.on_leader_lost(now, pending.shard) {
            self.leave(pending);
        } else if pending.in_flight.is_none_or(|(shard, _)| shard != pending.shard) {
            self.enter(now, pending);
        }
    }

    pub fn is_behind(&self, shard: ShardId) -> bool {
        self.limits.get(&shard).is_some_and(|it| matches!(it.grant, Grant::Window(_)))
    }

    /// Whether a new call may be sent.
    ///
    /// One that waited for a leader may have a place already. It keeps that, unless its shard is another now.
    pub fn admits(&mut self, now: Instant, pending: &mut PendingRequest) -> bool {
        let has_place = pending.in_flight.is_some_and(|(shard, _)| shard == pending.shard);
        if has_place || !needs_place(pending) {
            return true;
        }
        self.leave(pending);
        let Some(limit) = self.limits.get_mut(&pending.shard) else { return true };
        let Grant::Window(window) = &limit.grant else { return limit.held.is_empty() };
        limit.recent.count(now, pending.request.object.stable_hash());
        !limit.has_calls() && window.has_room(self.places.in_flight(pending.shard))
            || self.lets_pass(pending)
    }

    /// A call whose object has no held calls of its rank or above may pass a full window, so that a hot
    /// neighbour, which takes each place as it comes free, does not delay it or get it refused.
    pub fn lets_pass(&self, pending: &mut PendingRequest) -> bool {
        let Some(Limit { grant: Grant::Window(window), held, recent, .. }) =
            self.limits.get(&pending.shard)
        else {
            return false;
        };
        pending.is_passing = !held.has_any_ahead_of(&pending.request)
            && self.places.lets_pass(pending.shard, window.size(), recent, &pending.request);
        pending.is_passing
    }

    /// For a call that is not [admitted](Self::admits).
    pub fn hold(&mut self, now: Instant, id: u64, pending: &PendingRequest) {
        let limit = self.limits.get_mut(&pending.shard).expect("only a limit can be full");
        if limit.held.is_empty() {
            limit.holds_since = now;
            limit.shedder.on_empty();
        }
        limit.held_since_told += 1;
        limit.held.push(now, id, &pending.request);
    }

    /// For a call that a failure has held up since it `arrived`. The oldest comes first.
    pub fn resume(
        &mut self,
        cx: &Context,
        id: u64,
        arrived: Instant,
        pending: &mut PendingRequest,
    ) {
        self.leave(pending);
        let (now, shard) = (cx.now.instant, pending.shard);
        let limit = self.limits.entry(shard).or_insert_with(|| Limit::new(now));
        let since = if limit.resumed.is_empty() { arrived } else { limit.gathered.0 };
        limit.resumed.push_back(id);
        let write = write_time(cx, shard);
        let each_write =
            limit.resumed.len() as f32 * write.div_duration_f32(write.max(now - since));
        limit.gathered = (since, (RESUMED_SPEED_UP * each_write) as u32);
        if !matches!(limit.grant, Grant::Lifted) {
            return;
        }
        (limit.grant, limit.told) = (Grant::Starting(0), now);
        self.resumed_at.insert(shard, now);
        let is_starting = |limit: &Limit| matches!(limit.grant, Grant::Starting(_));
        let each = LEAST_RESUMED_PER_SECOND
            / self.limits.values().filter(|it| is_starting(it)).count() as f32;
        for (&shard, limit) in self.limits.iter_mut().filter(|(_, it)| is_starting(it)) {
            limit.grant =
                Grant::Starting((each * write_time(cx, shard).as_secs_f32()).ceil() as u32);
        }
    }

    /// Counts the call as in flight to its shard, until it [leaves](Self::leave).
    pub fn enter(&mut self, now: Instant, pending: &mut PendingRequest) {
        if !needs_place(pending) {
            return;
        }
        self.leave(pending);
        pending.in_flight = Some((pending.shard, now));
        self.places.take(pending.shard, &pending.request, pending.is_passing);
    }

    pub fn leave(&mut self, pending: &mut PendingRequest) {
        let Some((shard, _)) = pending.in_flight.take() else { return };
        self.places.give_back(shard, &pending.request, std::mem::take(&mut pending.is_passing));
    }

    /// If the verdict is an answer, `queued` is how long the call waited at its owner.
    pub fn on_verdict(&mut self, now: Instant, pending: &PendingRequest, queued: Option<Duration>) {
        let Some((shard, sent)) = pending.in_flight else { return };
        let Some(limit) = self.limits.get_mut(&shard) else { return };
        let Grant::Window(window) = &mut limit.grant else { return };
        if let Some(queued) = queued {
            let unseen = limit.unseen.filter(|&(_, at)| now - at < UNSEEN_WAIT_LASTS);
            window.on_answer(now - sent, queued + unseen.unwrap_or_default().0);
        }
        window.review(now, self.places.in_flight(shard));
        if now - limit.told >= LIFTED_AFTER {
            limit.grant = Grant::Lifted;
        }
    }

    /// A call that may be sent now, unless it has ended, and whether it then counts as passing.
    pub fn release(&mut self) -> Option<(u64, bool)> {
        self.limits.iter_mut().find_map(|(&shard, limit)| {
            let (resumed_go, held_go) = limit.room(&self.places, shard);
            let is_passing = matches!(limit.grant, Grant::Starting(_));
            let resumed = limit.resumed.pop_front_if(|_| resumed_go).map(|id| (id, is_passing));
            resumed.or_else(|| Some((held_go.then(|| limit.held.pop())??, false)))
        })
    }

    /// The held calls that are to be refused, unless they [can pass](Self::lets_pass) by now. If
    /// `is_short_of_memory`, a burst is not waited out.
    pub fn shed(&mut self, now: Instant, is_short_of_memory: bool) -> Vec<u64> {
        let mut late = Vec::new();
        self.limits.retain(|shard, limit| {
            let silence = match (&limit.grant, limit.held_since_told) {
                (Grant::Starting(_), _) | (_, 1..=FEW_HELD) => LIFTED_AFTER,
                _ => LIFTED_IN_SILENCE_AFTER,
            };
            if now - limit.told >= silence {
                limit.grant = Grant::Lifted;
            }
            if limit.has_calls() && now >= limit.shed_at {
                limit.shed_at = now + SHED_EVERY;
                let delay =
                    if limit.held.is_empty() { Duration::ZERO } else { now - limit.holds_since };
                if limit.shedder.sheds(now, delay) || is_short_of_memory {
                    let catches_up = !is_short_of_memory
                        && self.resumed_at.get(shard).is_some_and(|&at| now - at < CATCHES_UP_FOR);
                    let least = if catches_up { LONGEST_HOLD_IN_CATCH_UP } else { Duration::ZERO };
                    limit.held.take_late(now, least, &mut late);
                }
            }
            limit.has_calls() || matches!(limit.grant, Grant::Window(_))
        });
        late
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let holding = self.limits.iter().filter(|(_, limit)| limit.has_calls());
        let due = holding.map(|(&shard, limit)| {
            let (resumed_go, held_go) = limit.room(&self.places, shard);
            let is_ready =
                resumed_go && !limit.resumed.is_empty() || held_go && !limit.held.is_empty();
            if is_ready { Instant::default() } else { limit.shed_at }
        });
        due.min()
    }

    /// `requests` are all of the gateway's. Returns those that wait here, and some that have ended.
    pub fn validate<'a>(&self, requests: impl Iterator<Item = &'a PendingRequest>) -> Vec<u64> {
        let mut expected = self.places.emptied();
        for (pending, (shard, _)) in requests.filter_map(|it| Some((it, it.in_flight?))) {
            expected.take(shard, &pending.request, pending.is_passing);
        }
        assert!(expected == self.places, "a call that has ended holds a place in its window");
        let limits = self.limits.values();
        limits.flat_map(|it| it.resumed.iter().copied().chain(it.held.ids())).collect()
    }
}

impl Limit {
    fn new(now: Instant) -> Self {
        Self {
            grant: Grant::Lifted,
            told: now,
            held_since_told: 0,
            unseen: None,
            resumed: VecDeque::new(),
            gathered: (now, 0),
            recent: RecentCalls::default(),
            held: HeldCalls::default(),
            holds_since: now,
            shedder: Shedder::default(),
            shed_at: now,
        }
    }

    fn has_calls(&self) -> bool {
        !self.resumed.is_empty() || !self.held.is_empty()
    }

    /// Whether there is room for a resumed call, and for a held one.
    fn room(&self, places: &Places, shard: ShardId) -> (bool, bool) {
        let in_flight = places.in_flight(shard);
        match &self.grant {
            Grant::Starting(most) => (places.passing(shard) < self.gathered.1.max(*most), true),
            Grant::Window(window) => (window.has_room(in_flight), window.has_room(in_flight)),
            Grant::Lifted => (true, true),
        }
    }
}

/// A placement order waits for a move and not for its shard's thread, so it could hold a place for minutes.
fn needs_place(pending: &PendingRequest) -> bool {
    !matches!(pending.request.operation, Operation::Place(_))
}

/// With two members lost, a commit waits for the furthest.
fn write_time(cx: &Context, shard: ShardId) -> Duration {
    let (map, site) = (&cx.map, cx.map.shard_site(shard));
    let furthest = map.site(site).nearest.iter().take(MEMBERS - 1).next_back();
    let commit = furthest.map_or(Duration::ZERO, |&furthest| map.rtt(site, furthest));
    map.rtt(cx.site(), site) + commit + WORK
}
