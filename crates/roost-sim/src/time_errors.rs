//! Checks every leader's time against the truth, by what `docs/operations/clocks.md` promises.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::time::{ClusterClock, MAX_STEERING};

use crate::Sim;
use crate::clock::MAX_DRIFT_PPM;
use crate::dice::{ms, secs};

/// This many wrong clocks in each shard must not move any leader's time.
pub const HARMLESS: usize = 2;

/// Either way, so that no timer moves by more than 250 ms.
const TOLERANCE: Duration = ms(125);

/// No reading that took longer is used.
const MAX_ROUND_TRIP: Duration = ms(1500);

/// What a clock showed may count for this long after it was set.
pub const READING_LIFE: Duration = ms(3500);

/// A node that hears too few right clocks drifts, but no outage here lasts long enough for more.
const MAX_DRIFT: Duration = secs(1);

/// In milliseconds: the furthest behind the truth, and the furthest ahead.
#[derive(Clone, Copy, Default, PartialEq)]
struct Spread(i64, i64);

impl Spread {
    fn cover(&mut self, error_ms: i64) {
        *self = Self(self.0.min(error_ms), self.1.max(error_ms));
    }

    fn distance_to(self, error_ms: i64) -> Duration {
        ms(error_ms.abs_diff(error_ms.clamp(self.0, self.1)))
    }
}

#[derive(Default)]
pub struct TimeErrors {
    /// When a wall clock was first set.
    first_step: Option<Duration>,
    /// The wrong offsets that clocks have had, each with the time at which it ended.
    former_offsets: Vec<(Duration, NodeId, i64)>,
    pub drifting_since: Option<Duration>,
    /// That any packet has been on its way.
    pub longest_delay: Duration,
    /// The nodes whose last process has kept the time.
    keepers: BTreeSet<NodeId>,
    /// Outages up to this moment have been excused already, in case they were not counted.
    uncounted_until: Duration,
    /// Where leaders' times may be, after an operator's false word, a founding by wrong clocks, a pause of
    /// monotonic clocks, or steering.
    excused: Spread,
    /// The nodes that may have all of that: they have since found the time anew, or had an operator's
    /// order, or share a shard with one that has.
    exposed: BTreeSet<NodeId>,
    /// As `excused`, for the other nodes, which only steering can have moved.
    steered: Spread,
    was_outvoted: bool,
    /// Until one of its members has, a shard is new, and holds nothing.
    have_led: BTreeSet<NodeId>,
    /// Where leaders' times have been.
    seen: Spread,
}

impl TimeErrors {
    pub fn on_step(&mut self, now: Duration, id: NodeId, before_ms: i64) {
        self.first_step.get_or_insert(now);
        self.former_offsets.extend((before_ms != 0).then_some((now, id, before_ms)));
    }

    pub fn on_start(&mut self, id: NodeId, clock: &ClusterClock) {
        self.keepers.remove(&id);
        self.keepers.extend(clock.keeps_time().then_some(id));
    }

    pub fn may_be_wrong(&self) -> bool {
        self.excused != Spread::default()
    }

    /// The node has an order from an operator whose clock is that far out, as are three wall clocks.
    pub fn on_order(&mut self, id: NodeId, offset_ms: i64) {
        self.excused.cover(offset_ms);
        self.expose(id);
    }

    fn expose(&mut self, id: NodeId) {
        if self.may_be_wrong() {
            self.exposed.insert(id);
        }
    }

    pub fn end_excuses(&mut self) {
        (self.excused, self.exposed, self.steered, self.was_outvoted) = Default::default();
    }
}

impl Sim {
    /// Checks the time that the node has just gone by, if that may have been an object's.
    pub(crate) fn assert_time_of(&mut self, id: NodeId) {
        let Some(node) = self.core(id) else { return };
        let clock = &node.context().clock;
        let leads = node.shards().readable().any(|shard| node.shards().leads(shard));
        let error_ms = clock.now().wall.0.wrapping_sub(self.true_time().0).cast_signed();
        let has_just_begun = clock.keeps_time() && self.time_errors.keepers.insert(id);
        let is_founding = has_just_begun && self.is_new_to_time(id);
        self.time_errors.have_led.extend(leads.then_some(id));
        if self.time_errors.first_step.is_none() {
            return;
        }
        if is_founding && self.is_outvoted() {
            self.excuse_any_clocks_time();
        }
        if has_just_begun {
            self.excuse_a_start_beside_paused_keepers(id);
            self.time_errors.expose(id);
        }
        if ms(error_ms.unsigned_abs()) > TOLERANCE {
            self.excuse_steering_by_most_clocks();
            self.expose_fellows_of(id);
        }
        if leads {
            let TimeErrors { excused, exposed, steered, .. } = &self.time_errors;
            let allowed = if exposed.contains(&id) { excused } else { steered };
            let excess = allowed.distance_to(error_ms);
            assert!(excess <= self.leeway(), "node {id} leads with a time {error_ms} ms out");
            self.time_errors.seen.cover(error_ms);
        }
    }

    fn is_new_to_time(&self, id: NodeId) -> bool {
        !self.fellows_by_shard(id).concat().iter().any(|it| self.time_errors.have_led.contains(it))
    }

    /// How early a hold may have lapsed. Clocks tick in whole milliseconds.
    pub(crate) fn clock_error(&self) -> Duration {
        let Spread(behind, ahead) = self.time_errors.seen;
        ms(ahead.abs_diff(behind) + 1)
    }

    pub(crate) fn all_keep_true_time(&self) -> Result<(), String> {
        self.nodes().try_for_each(|id| {
            let Some(node) = self.core(id) else { return Ok(()) };
            let skew_ms = node.context().clock.skew_ms();
            let is_true = ms(skew_ms.unsigned_abs()) <= TOLERANCE
                || node.shards().readable().next().is_none();
            is_true.then_some(()).ok_or(format!("the time of node {id} is {} ms out", -skew_ms))
        })
    }

    /// Lets leaders go by any wall clock's time, as they may in a cluster that those have founded.
    fn excuse_any_clocks_time(&mut self) {
        for (_, offset_ms) in self.wrong_offsets() {
            self.time_errors.excused.cover(offset_ms);
        }
    }

    fn leeway(&self) -> Duration {
        let errors = &self.time_errors;
        let was_paused = self.tally.get("fault: pause") > 0;
        let round_trip = if was_paused { MAX_ROUND_TRIP } else { 2 * errors.longest_delay };
        let drifted = errors.drifting_since.map(|since| self.now - since).unwrap_or_default();
        let drift = drifted.mul_f64(f64::from(MAX_DRIFT_PPM) / 1e6);
        round_trip.clamp(TOLERANCE, MAX_ROUND_TRIP)
            + if errors.was_outvoted { drift } else { drift.min(MAX_DRIFT) }
    }

    /// Three wrong clocks of a shard may steer the time to theirs, but only if that is near.
    fn excuse_steering_by_most_clocks(&mut self) {
        let reach = MAX_STEERING + self.leeway();
        let (errors, wrong) = (&self.time_errors, self.wrong_offsets());
        let before = [errors.excused, errors.steered];
        let after = before.map(|spread| {
            let near = wrong.iter().map(|it| it.1).filter(|&it| spread.distance_to(it) <= reach);
            let mut wider = spread;
            near.for_each(|offset_ms| wider.cover(offset_ms));
            wider
        });
        if (after != before || !errors.was_outvoted) && self.is_outvoted() {
            self.time_errors.was_outvoted = true;
            [self.time_errors.excused, self.time_errors.steered] = after;
        }
    }

    fn expose_fellows_of(&mut self, id: NodeId) {
        let exposed = &self.time_errors.exposed;
        if exposed.contains(&id) && exposed.len() < self.machines.len() {
            let fellows = self.fellows_by_shard(id).concat();
            self.time_errors.exposed.extend(fellows);
        }
    }

    /// If every member that kept the time was paused, the outage may go uncounted. No log is from before
    /// the simulation began, so all such outages together are no longer than it.
    fn excuse_a_start_beside_paused_keepers(&mut self, id: NodeId) {
        let mut keepers = self.fellows_by_shard(id).concat();
        keepers.retain(|&it| it != id && self.keeps_time(it));
        let was_paused =
            |it: &NodeId| self.machines[it.0 as usize].boot.iter().all(|it| it.was_paused);
        if !keepers.is_empty() && keepers.iter().all(was_paused) {
            let errors = &mut self.time_errors;
            let outage = self.now - std::mem::replace(&mut errors.uncounted_until, self.now);
            errors.excused.0 -= outage.as_millis() as i64;
        }
    }

    /// Whether three clocks of one shard are wrong at once.
    fn is_outvoted(&self) -> bool {
        let wrong: BTreeSet<_> = self.wrong_offsets().into_iter().map(|(id, _)| id).collect();
        let is_outvoted =
            |voters: &[NodeId]| voters.iter().filter(|it| wrong.contains(it)).count() > HARMLESS;
        let mut shards = self.nodes().flat_map(|id| self.fellows_by_shard(id));
        wrong.len() > HARMLESS && shards.any(|voters| is_outvoted(&voters))
    }

    /// The voters of the node's shards, but for the wide ones, which have no say in its time.
    pub(crate) fn fellows_by_shard(&self, id: NodeId) -> Vec<Vec<NodeId>> {
        let shards = self.statuses(id).into_iter().filter(|it| !self.map().is_wide(it.shard));
        shards.flat_map(|it| it.voters).collect()
    }

    /// What the clocks show that are wrong, and what they showed in readings that may still count.
    pub(crate) fn wrong_offsets(&self) -> Vec<(NodeId, i64)> {
        let former = self.time_errors.former_offsets.iter().rev();
        let former = former.take_while(|(ended, ..)| self.now - *ended < READING_LIFE);
        let present =
            self.nodes().map(|id| (id, self.machines[id.0 as usize].clock.wall_offset_ms));
        present.filter(|it| it.1 != 0).chain(former.map(|&(_, id, offset)| (id, offset))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Seed, metros};

    /// The second order stands for a bug, since the simulator is not told of it.
    #[test]
    #[should_panic(expected = "node 0 leads with a time")]
    fn a_jump_that_one_metro_accepted_excuses_none_in_another() {
        let (mut sim, jump_ms) = (Sim::in_world(Seed(7), &metros(&[5, 5]), 1), 3_600_000);
        sim.run_for(secs(5));
        sim.nodes().for_each(|id| sim.step_clock(id, jump_ms));
        sim.run_for(secs(1));
        sim.nodes().skip(5).for_each(|id| sim.accept_time_at(id));
        sim.run_for(secs(1));
        sim.order_time(NodeId(0), jump_ms);
        sim.run_for(secs(1));
    }
}
