//! Decides when a node runs an effect: a limited number at once, and the rest in the order that
//! they came due.
//!
//! A run is logged only once it has a place, so its time starts when it does, and a node finishes
//! as many effects under any backlog as it does with none. Nothing here is needed to take over: an
//! effect that waits keeps a task, by which whoever owns its object then finds it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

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
    /// For each shard that could start an effect now, since when its first has waited.
    first_waits: BTreeMap<ShardId, Instant>,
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
pub struct PlaceClaim<'a>(&'a Mutex<EffectPlaces>);

impl Drop for PlaceClaim<'_> {
    fn drop(&mut self) {
        self.0.lock().claimed -= 1;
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
    pub fn claim(places: &Mutex<Self>, may: impl FnOnce(&Self) -> bool) -> Option<PlaceClaim<'_>> {
        let mut locked = places.lock();
        may(&locked).then(|| {
            locked.claimed += 1;
            PlaceClaim(places)
        })
    }

    fn free_places(&self) -> usize {
        self.at_once().saturating_sub(self.taken.len() + self.claimed)
    }

    /// With `None`, the shard has no effect that it could start.
    pub fn note_first_wait(&mut self, shard: ShardId, since: Option<Instant>) {
        match since {
            Some(since) => self.first_waits.insert(shard, since),
            None => self.first_waits.remove(&shard),
        };
    }

    /// Whether a place is left for the shard, once each that has waited longer has had one.
    pub fn has_place_for(&self, (since, shard): (Instant, ShardId)) -> bool {
        let longer = self.first_waits.iter().filter(|&(&other, &at)| (at, other) < (since, shard));
        longer.filter(|&(&other, _)| other != shard).count() < self.free_places()
    }

    pub fn is_awaited(&self) -> bool {
        self.waiting > 0
    }

    fn at_once(&self) -> usize {
        self.limit.unwrap_or(EFFECTS_AT_ONCE)
    }

    /// Whether an effect that has just come due may run without passing another.
    pub fn is_open(&self) -> bool {
        self.free_places() > 0 && self.waiting == 0
    }

    /// One name may take half of them. The last quarter is for tenants that run few effects.
    pub fn has_spare_for(&self, object: &ObjectKey, name: &str) -> bool {
        let spares = self.at_once() / PLACES_PER_SPARE;
        let has_few = |count: Option<&usize>| count.map_or(0, |&it| it) < spares / 2;
        let kept =
            if has_few(self.counts.by_tenant.get(&tenant_of(object))) { 0 } else { spares / 4 };
        self.taken.len() + self.claimed < self.at_once() + spares - kept
            && has_few(self.counts.by_name.get(&name_within_tenant(object, name)))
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

    pub fn take(&mut self, times_out: Instant, effect: EffectId, name: &str, run: u32) {
        let (lapses, name) = (times_out + PLACE_KEPT_LONGER, name_within_tenant(&effect.0, name));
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
    pub fn next_place_at(&self, now: Instant, first: (Instant, ShardId)) -> Option<Instant> {
        if self.has_place_for(first) { Some(now) } else { self.first_lapse }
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
        assert_eq!(self.waiting, queues.map(|queue| queue.order.len()).sum::<usize>());
    }

    fn uncount(&mut self, now: Instant, (object, _): &EffectId) {
        if self.is_backlog_full() {
            self.last_full = Some(now);
        }
        self.waiting -= 1;
        count_down(&mut self.by_tenant, tenant_of(object));
        count_down(&mut self.by_object, object.stable_hash());
    }
}

/// The effects of one shard that wait for a place. It may name some that have ended or left since.
#[derive(Default)]
pub struct EffectQueue {
    /// Oldest first, with when each joined.
    order: VecDeque<(Instant, EffectId)>,
    /// The task that each of those had when it was last told to wait.
    tasks: Map<EffectId, TaskId>,
}

impl EffectQueue {
    /// An effect that is here already keeps its turn.
    pub fn push(&mut self, places: &mut EffectPlaces, now: Instant, id: EffectId, task: TaskId) {
        if let Some(known) = self.tasks.get_mut(&id) {
            *known = task;
        } else if !places.is_queue_full() {
            places.waiting += 1;
            *places.by_tenant.entry(tenant_of(&id.0)).or_default() += 1;
            *places.by_object.entry(id.0.stable_hash()).or_default() += 1;
            self.order.push_back((now, id.clone()));
            self.tasks.insert(id, task);
        }
    }

    /// When the first joined.
    pub fn oldest(&self) -> Option<Instant> {
        self.order.front().map(|&(since, _)| since)
    }

    pub fn pop(&mut self, places: &mut EffectPlaces, now: Instant) -> Option<(EffectId, TaskId)> {
        let (_, id) = self.order.pop_front()?;
        places.uncount(now, &id);
        self.tasks.remove_entry(&id)
    }

    /// The shard has another leader now, which will find these by their tasks.
    pub fn abandon(&mut self, places: &mut EffectPlaces, now: Instant) {
        std::mem::take(self).order.iter().for_each(|(_, id)| places.uncount(now, id));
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
                places.take(Instant(0), (theirs.clone(), id), name, 1);
            }
        }
        assert!(places.taken.len() > EFFECTS_AT_ONCE);
        assert!(places.has_spare_for(&ours, "charge"));
    }
}
