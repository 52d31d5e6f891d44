//! Decides when a node runs an effect: a limited number at once, and the rest in the order that
//! they came due.
//!
//! A run is logged only once it has a place, so its time starts when it does, and a node finishes
//! as many effects under any backlog as it does with none. Nothing here is needed to take over: an
//! effect that waits keeps a task, by which whoever owns its object then finds it.
//!
//! An effect that declares limits waits in a *lane* of its own, so that it holds up no other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use roost_api::runtime::EffectLimits;
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::effect_limits::Limited;
use crate::rows::TaskId;

/// A run is awaited this long, or for its effect's own timeout if that is longer.
pub const EFFECT_TIMEOUT: Duration = Duration::from_secs(10);

pub const EFFECTS_AT_ONCE: usize = 1024;

/// One effect whose server hangs takes all of those places. So there is a *spare* place for every
/// this many, and an effect may pass the queue into one while few of its tenant and name run.
const PLACES_PER_SPARE: usize = 8;

/// With this many waiting, the node refuses requests that could lead to more. The last of them
/// begins within eight times the longest timeout, however slow the others are.
pub const EFFECT_BACKLOG: usize = 8 * EFFECTS_AT_ONCE;

/// Timers and messages are not refused, so they can add more. Past this many, an effect waits in
/// its object alone, and joins the queue when its task finds room.
const MAX_QUEUED: usize = 100_000;

/// A place is freed after its run's timeout even if no result comes. This much more is for the run's commit.
const PLACE_KEPT_LONGER: Duration = Duration::from_secs(2);

/// The task of a waiting effect comes due this much later for each that waits, so a backlog of any
/// size costs its node about 1,000 writes a second at most.
const RECHECK_PER_WAITING: Duration = Duration::from_millis(1);
const SOONEST_RECHECK: Duration = Duration::from_secs(5);

/// A backlog hovers about its limit, so a node counts as overloaded for this long after it was full.
const OVERLOAD_SHOWN_FOR: Duration = Duration::from_secs(5);

/// A shard looks again after this, if a place is free and is another's to take first.
const AFTER_YOU: Duration = Duration::from_millis(1);

/// The hash of an effect's tenant and name, or `None` for all that have no limits.
pub type EffectLane = Option<u64>;

/// The effect that has waited longest in one lane of one shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FirstWait {
    pub since: Instant,
    pub shard: ShardId,
    pub lane: EffectLane,
}

/// An object, and the id of one of its effects.
pub type EffectId = (ObjectKey, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EffectLoad {
    pub running: usize,
    pub waiting: usize,
    /// The node refuses requests that would add a message or an effect, or has just done so.
    pub is_overloaded: bool,
}

/// The effects that one node runs, for all the shards that it leads.
#[derive(Default)]
pub struct EffectPlaces {
    /// If the node can afford fewer than [`EFFECTS_AT_ONCE`]. The backlog shrinks with it.
    pub limit: Option<usize>,
    taken: Map<EffectId, Place>,
    counts: PlaceCounts,
    /// No place lapses before this.
    first_lapse: Option<Instant>,
    /// The sum over the node's [`EffectQueue`]s.
    waiting: usize,
    /// How many of those each tenant has, by its hash. None has zero.
    by_tenant: Map<u64, usize>,
    /// How many effects of each object run or wait, by its hash. None has zero.
    by_object: Map<u64, usize>,
    /// Of the shards that could start an effect now.
    first_waits: Vec<FirstWait>,
    /// By lane.
    limited: Map<u64, Limited>,
    /// How many [`PlaceClaim`]s there are.
    claimed: usize,
    last_full: Option<Instant>,
    /// When the last of the effects that a restore holds is next looked at.
    last_held_recheck: Instant,
}

fn tenant_of(object: &ObjectKey) -> u64 {
    xxh3_64(object.tenant().as_bytes())
}

fn name_within_tenant(object: &ObjectKey, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), tenant_of(object))
}

fn count_down(counts: &mut Map<u64, usize>, key: u64) {
    let count = counts.get_mut(&key).expect("it was counted as it came");
    *count -= 1;
    if *count == 0 {
        counts.remove(&key);
    }
}

/// Keeps a free place from other threads while a run is logged.
pub struct PlaceClaim<'a>(&'a Mutex<EffectPlaces>, EffectLane);

impl Drop for PlaceClaim<'_> {
    fn drop(&mut self) {
        let mut places = self.0.lock();
        places.claimed -= 1;
        places.change_lane(self.1, |it| it.claimed -= 1);
    }
}

struct Place {
    run: u32,
    /// The hash of its effect's tenant and name.
    name: u64,
    tenant: u64,
    lapses: Instant,
}

/// How many places each has taken. None has zero.
#[derive(Default)]
struct PlaceCounts {
    by_name: Map<u64, usize>,
    by_tenant: Map<u64, usize>,
}

impl PlaceCounts {
    fn add(&mut self, place: &Place) {
        *self.by_name.entry(place.name).or_default() += 1;
        *self.by_tenant.entry(place.tenant).or_default() += 1;
    }

    fn remove(&mut self, place: &Place) {
        count_down(&mut self.by_name, place.name);
        count_down(&mut self.by_tenant, place.tenant);
    }
}

impl EffectPlaces {
    /// For an effect that has just come due.
    pub fn claim_for_newcomer<'a>(
        places: &'a Mutex<Self>,
        now: Instant,
        (object, name): (&ObjectKey, &str),
        limits: EffectLimits,
    ) -> Option<PlaceClaim<'a>> {
        let mut locked = places.lock();
        let lane = locked.lane_of(now, object, name, limits);
        let is_first = lane.is_none_or(|it| locked.limited[&it].waiting == 0);
        let has_place = locked.is_open() || locked.has_spare_for(object, name);
        let may_run = is_first && has_place && locked.room_in(now, lane) > 0;
        may_run.then(|| locked.claim(places, lane))
    }

    /// For the oldest of `firsts` that may run now.
    pub fn claim_for_waiter<'a>(
        places: &'a Mutex<Self>,
        now: Instant,
        firsts: impl Iterator<Item = FirstWait>,
    ) -> Option<(FirstWait, PlaceClaim<'a>)> {
        let mut locked = places.lock();
        let first = firsts.filter(|&it| locked.has_place_for(now, it)).min()?;
        Some((first, locked.claim(places, first.lane)))
    }

    fn claim<'a>(&mut self, places: &'a Mutex<Self>, lane: EffectLane) -> PlaceClaim<'a> {
        self.claimed += 1;
        self.change_lane(lane, |it| it.claimed += 1);
        PlaceClaim(places, lane)
    }

    /// A deploy can change the limits, so those of the latest effect to come due hold.
    pub fn lane_of(
        &mut self,
        now: Instant,
        of: &ObjectKey,
        name: &str,
        limits: EffectLimits,
    ) -> EffectLane {
        let lane = name_within_tenant(of, name);
        if !self.limited.contains_key(&lane) {
            if limits == EffectLimits::default() {
                return None;
            }
            self.limited.retain(|_, it| !it.is_unused(now));
        }
        let limited = self.limited.entry(lane).or_default();
        (limited.limits, limited.tenant) = (limits, tenant_of(of));
        Some(lane)
    }

    fn change_lane(&mut self, lane: EffectLane, change: impl FnOnce(&mut Limited)) {
        lane.and_then(|it| self.limited.get_mut(&it)).map(change);
    }

    fn running(&self, name: u64) -> usize {
        self.counts.by_name.get(&name).copied().unwrap_or_default()
    }

    fn room_in(&self, now: Instant, lane: EffectLane) -> usize {
        let room = |name| Some(self.limited.get(&name)?.room(now, self.running(name)));
        lane.and_then(room).unwrap_or(usize::MAX)
    }

    fn free_places(&self) -> usize {
        self.at_once().saturating_sub(self.taken.len() + self.claimed)
    }

    /// Replaces all that was noted of the shard.
    pub fn note_first_waits(&mut self, shard: ShardId, firsts: impl Iterator<Item = FirstWait>) {
        self.first_waits.retain(|it| it.shard != shard);
        self.first_waits.extend(firsts);
    }

    /// Whether a place is left for it, once each shard that has waited longer has had one.
    fn has_place_for(&self, now: Instant, first: FirstWait) -> bool {
        let longer =
            || self.first_waits.iter().filter(|&&it| it < first && it.shard != first.shard);
        let has_spare =
            |name| self.limited.get(&name).is_some_and(|it| self.has_spare(it.tenant, name));
        longer().filter(|it| it.lane == first.lane).count() < self.room_in(now, first.lane)
            && (longer().filter(|it| self.room_in(now, it.lane) > 0).count() < self.free_places()
                || first.lane.is_some_and(has_spare))
    }

    pub fn is_awaited(&self) -> bool {
        self.waiting > 0
    }

    fn at_once(&self) -> usize {
        self.limit.unwrap_or(EFFECTS_AT_ONCE)
    }

    /// Whether an effect that has just come due may run without passing another.
    fn is_open(&self) -> bool {
        let in_own_lanes = || self.limited.values().map(|it| it.waiting).sum::<usize>();
        self.free_places() > 0 && (self.waiting == 0 || self.waiting == in_own_lanes())
    }

    /// Whether an effect that comes due would pass the queue.
    pub fn has_spare_for(&self, object: &ObjectKey, name: &str) -> bool {
        let name = name_within_tenant(object, name);
        self.limited.get(&name).is_none_or(|it| it.waiting == 0)
            && self.has_spare(tenant_of(object), name)
    }

    /// One name may take half of them. The last quarter is for tenants that run few effects.
    fn has_spare(&self, tenant: u64, name: u64) -> bool {
        let spares = self.at_once() / PLACES_PER_SPARE;
        let has_few = |count: Option<&usize>| count.map_or(0, |&it| it) < spares / 2;
        let kept = if has_few(self.counts.by_tenant.get(&tenant)) { 0 } else { spares / 4 };
        self.taken.len() + self.claimed < self.at_once() + spares - kept
            && has_few(self.counts.by_name.get(&name))
    }

    fn backlog(&self) -> usize {
        EFFECT_BACKLOG / EFFECTS_AT_ONCE * self.at_once()
    }

    fn is_backlog_full(&self) -> bool {
        self.waiting >= self.backlog()
    }

    /// Only a tenant that has an even share of it, or more, pays for a full backlog.
    pub fn is_backlog_full_for(&self, object: &ObjectKey) -> bool {
        let has_share = |count: &usize| count * self.by_tenant.len() >= self.backlog();
        self.is_backlog_full() && self.by_tenant.get(&tenant_of(object)).is_some_and(has_share)
    }

    /// By half, which requests alone never bring about, so they cannot hold timers up.
    pub fn is_in_overgrown_backlog(&self, object: &ObjectKey) -> bool {
        self.waiting >= self.backlog() * 3 / 2
            && self.is_backlog_full_for(object)
            && self.count_of(object) > 0
    }

    pub fn is_queue_full(&self) -> bool {
        self.waiting >= MAX_QUEUED
    }

    /// How many of the object's effects run or wait.
    pub fn count_of(&self, object: &ObjectKey) -> usize {
        self.by_object.get(&object.stable_hash()).copied().unwrap_or_default()
    }

    pub fn take(
        &mut self,
        now: Instant,
        timeout: Duration,
        effect: EffectId,
        name: &str,
        run: u32,
    ) {
        let (lapses, name) =
            (now + timeout + PLACE_KEPT_LONGER, name_within_tenant(&effect.0, name));
        self.change_lane(Some(name), |it| it.on_start(now));
        let place = Place { run, name, tenant: tenant_of(&effect.0), lapses };
        self.counts.add(&place);
        let object = effect.0.stable_hash();
        match self.taken.insert(effect, place) {
            Some(earlier) => self.counts.remove(&earlier),
            None => *self.by_object.entry(object).or_default() += 1,
        }
        self.first_lapse = Some(self.first_lapse.map_or(lapses, |first| first.min(lapses)));
    }

    /// How much longer that run may keep its place, if it has one.
    pub fn time_left(&self, now: Instant, effect: &EffectId, run: u32) -> Option<Duration> {
        let place = self.taken.get(effect).filter(|place| place.run == run && place.lapses > now);
        place.map(|place| place.lapses - now)
    }

    pub fn free(&mut self, effect: &EffectId, run: u32) {
        if self.taken.get(effect).is_some_and(|place| place.run == run)
            && let Some(place) = self.taken.remove(effect)
        {
            self.counts.remove(&place);
            count_down(&mut self.by_object, effect.0.stable_hash());
        }
    }

    /// Frees the places of runs that the driver has dropped.
    pub fn free_lapsed(&mut self, now: Instant) {
        if self.first_lapse.is_some_and(|at| at <= now) {
            for ((object, _), place) in self.taken.extract_if(|_, place| place.lapses <= now) {
                self.counts.remove(&place);
                count_down(&mut self.by_object, object.stable_hash());
            }
            self.first_lapse = self.taken.values().map(|place| place.lapses).min();
        }
    }

    /// When a waiting effect may have a place, even if no result comes.
    pub fn next_place_at(&self, now: Instant, first: FirstWait) -> Option<Instant> {
        if self.has_place_for(now, first) {
            return Some(now);
        }
        let name = first.lane.unwrap_or_default();
        let limited = first.lane.and_then(|it| self.limited.get(&it));
        match limited.filter(|it| it.free_places(self.running(name)) > 0) {
            Some(it) if !it.pause(now).is_zero() => Some(now + it.pause(now)),
            Some(it) if self.free_places() > 0 || self.has_spare(it.tenant, name) => {
                Some(now + AFTER_YOU)
            }
            _ => self.first_lapse,
        }
    }

    /// How long until the task of an effect that has to wait comes due again.
    pub fn recheck_after(&self) -> Duration {
        (RECHECK_PER_WAITING * self.waiting as u32).max(SOONEST_RECHECK)
    }

    /// The same for one that a restore holds. It joins no queue, where it would hold up other tenants.
    pub fn recheck_held_after(&mut self, now: Instant) -> Duration {
        self.last_held_recheck =
            (self.last_held_recheck + RECHECK_PER_WAITING).max(now + SOONEST_RECHECK);
        self.last_held_recheck - now
    }

    pub fn load(&self, now: Instant) -> EffectLoad {
        let was_full = self.last_full.is_some_and(|at| now - at < OVERLOAD_SHOWN_FOR);
        let is_overloaded = was_full || self.is_backlog_full();
        EffectLoad { running: self.taken.len(), waiting: self.waiting, is_overloaded }
    }

    pub fn validate<'q>(&self, queues: impl Iterator<Item = &'q EffectQueue>) {
        assert!(self.taken.len() <= EFFECTS_AT_ONCE + EFFECTS_AT_ONCE / PLACES_PER_SPARE);
        for counts in [&self.counts.by_name, &self.counts.by_tenant] {
            assert_eq!(counts.values().sum::<usize>(), self.taken.len());
        }
        assert_eq!(self.waiting, self.by_tenant.values().sum::<usize>());
        assert_eq!(self.waiting + self.taken.len(), self.by_object.values().sum::<usize>());
        assert_eq!(self.waiting, queues.map(|queue| queue.tasks.len()).sum::<usize>());
        assert!(self.limited.values().map(|it| it.waiting).sum::<usize>() <= self.waiting);
    }

    fn uncount(&mut self, now: Instant, lane: EffectLane, (object, _): &EffectId) {
        if self.is_backlog_full() {
            self.last_full = Some(now);
        }
        self.waiting -= 1;
        self.change_lane(lane, |it| it.waiting -= 1);
        count_down(&mut self.by_tenant, tenant_of(object));
        count_down(&mut self.by_object, object.stable_hash());
    }
}

/// The effects of one shard that wait for a place. It may name some that have ended or left since.
#[derive(Default)]
pub struct EffectQueue {
    /// Oldest first, with when each joined. None is empty.
    lanes: BTreeMap<EffectLane, VecDeque<(Instant, EffectId)>>,
    /// The task that each of those had when it was last told to wait.
    tasks: Map<EffectId, TaskId>,
}

impl EffectQueue {
    /// An effect that is here already keeps its turn.
    pub fn push(
        &mut self,
        places: &mut EffectPlaces,
        now: Instant,
        lane: EffectLane,
        id: EffectId,
        task: TaskId,
    ) {
        if let Some(known) = self.tasks.get_mut(&id) {
            *known = task;
        } else if !places.is_queue_full() {
            places.waiting += 1;
            *places.by_tenant.entry(tenant_of(&id.0)).or_default() += 1;
            *places.by_object.entry(id.0.stable_hash()).or_default() += 1;
            places.change_lane(lane, |it| it.waiting += 1);
            self.lanes.entry(lane).or_default().push_back((now, id.clone()));
            self.tasks.insert(id, task);
        }
    }

    pub fn firsts(&self, shard: ShardId) -> impl Iterator<Item = FirstWait> {
        self.lanes.iter().map(move |(&lane, order)| FirstWait { since: order[0].0, shard, lane })
    }

    pub fn pop(
        &mut self,
        places: &mut EffectPlaces,
        now: Instant,
        lane: EffectLane,
    ) -> Option<(EffectId, TaskId)> {
        let order = self.lanes.get_mut(&lane)?;
        let (_, id) = order.pop_front()?;
        if order.is_empty() {
            self.lanes.remove(&lane);
        }
        places.uncount(now, lane, &id);
        self.tasks.remove_entry(&id)
    }

    /// The shard has another leader now, which will find these by their tasks.
    pub fn abandon(&mut self, places: &mut EffectPlaces, now: Instant) {
        for (lane, order) in std::mem::take(self).lanes {
            order.iter().for_each(|(_, id)| places.uncount(now, lane, id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tenants_hanging_effects_leave_spare_places_for_another() {
        let [ours, theirs] = ["acme", "bolt"].map(|it| ObjectKey::new(it, "order", "1").unwrap());
        let (mut places, mut id) = (EffectPlaces::default(), 0);
        for name in ["charge", "refund", "notify", "print"] {
            while places.is_open() || places.has_spare_for(&theirs, name) {
                id += 1;
                places.take(Instant(0), EFFECT_TIMEOUT, (theirs.clone(), id), name, 1);
            }
        }
        assert!(places.taken.len() > EFFECTS_AT_ONCE);
        assert!(places.has_spare_for(&ours, "charge"));
    }
}
