//! Checks every leader's time against the truth, by what `docs/operations/clocks.md` promises.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_core::cluster::NodeState;
use roost_core::ids::NodeId;
use roost_core::time::{ClusterClock, LONGEST_UNMEASURED_OUTAGE, MAX_STEERING};

use crate::Sim;
use crate::clock::MAX_DRIFT_PPM;
use crate::dice::{ms, secs};
use crate::late_starts::{LoggedClock, lateness_ms, millis};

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
    /// Since when the last process of each node has kept the time.
    keepers: BTreeMap<NodeId, Duration>,
    pub logs: BTreeMap<NodeId, LoggedClock>,
    /// When a node that looked for the time may last have been kept from hearing another.
    hindered_at: Option<Duration>,
    /// Outages up to this moment have been excused already, in case they were not counted.
    uncounted_until: Duration,
    /// Where leaders' times may be, since more clocks were wrong than is harmless.
    excused: Spread,
    /// The nodes that may have all of that: they have since found the time anew, or had an operator's
    /// order, or share a shard with one that has.
    exposed: BTreeSet<NodeId>,
    /// As `excused`, for the other nodes, which only steering can have moved.
    steered: Spread,
    was_outvoted: bool,
    /// Until some node has, the cluster is new, and holds nothing.
    has_led: bool,
    /// Where leaders' times have been.
    seen: Spread,
}

impl TimeErrors {
    pub fn on_step(&mut self, now: Duration, id: NodeId, before_ms: i64) {
        self.first_step.get_or_insert(now);
        self.former_offsets.extend((before_ms != 0).then_some((now, id, before_ms)));
    }

    pub fn on_start(&mut self, now: Duration, id: NodeId, clock: &ClusterClock) {
        self.keepers.remove(&id);
        self.keepers.extend(clock.keeps_time().then_some((id, now)));
        self.logs.entry(id).or_default();
    }

    pub fn may_be_wrong(&self) -> bool {
        self.excused != Spread::default()
    }

    pub fn expose(&mut self, id: NodeId) {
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
        let has_just_begun = clock.keeps_time() && !self.time_errors.keepers.contains_key(&id);
        if clock.keeps_time() {
            let lead_ms = self.machines[id.0 as usize].clock.wall_offset_ms - error_ms;
            self.time_errors.logs.entry(id).or_default().on_step_of_keeper(self.now, lead_ms);
        } else if self.may_hide_a_keeper() {
            self.time_errors.hindered_at = Some(self.now);
        }
        self.time_errors.keepers.extend(has_just_begun.then_some((id, self.now)));
        let is_new = !self.time_errors.has_led;
        self.time_errors.has_led |= leads;
        if self.time_errors.first_step.is_none() {
            return;
        }
        if has_just_begun && is_new && self.is_outvoted() {
            self.excuse_any_clocks_time();
        }
        if has_just_begun {
            self.excuse_a_start_with_few_keepers(id);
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

    /// A node that has only just found the time may have yet to note it.
    pub(crate) fn note_sync_of(&mut self, id: NodeId) {
        let has_noted =
            self.time_errors.keepers.get(&id).is_some_and(|it| self.now - *it > secs(1));
        let clock = self.core(id).map(|it| &it.context().clock);
        if let Some(time) = clock.filter(|it| has_noted && it.keeps_time()).map(|it| it.now().wall)
        {
            self.time_errors.logs.entry(id).or_default().on_sync(self.now, time);
        }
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

    /// Lets leaders go by any wall clock's time, as they may once an operator has believed one.
    pub fn excuse_any_clocks_time(&mut self) {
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

    /// Three slow clocks may hold back all but two members that kept the time. If those were paused, the
    /// outage may go uncounted. Only if no keeper at all is in reach may it count for too much.
    fn excuse_a_start_with_few_keepers(&mut self, id: NodeId) {
        let keeps =
            |it| it != id && self.core(it).is_some_and(|it| it.context().clock.keeps_time());
        let has_run = |it: NodeId| {
            keeps(it) && self.machines[it.0 as usize].boot.as_ref().is_some_and(|it| !it.was_paused)
        };
        let shards = self.fellows_by_shard(id);
        let most = |counts: &dyn Fn(NodeId) -> bool| {
            shards.iter().map(|voters| voters.iter().filter(|&&it| counts(it)).count()).max()
        };
        let (keepers, running) = (most(&keeps).unwrap_or(0), most(&has_run).unwrap_or(0));
        let is_past = |moment: &Duration| self.now - *moment > READING_LIFE;
        let has_long_kept =
            |it| keeps(it) && self.time_errors.keepers.get(&it).is_some_and(is_past);
        let is_measured = keepers > 0
            || self.time_errors.hindered_at.as_ref().is_none_or(is_past)
                && self.nodes().any(|it| has_long_kept(it) && self.map().is_in_service(it));
        let is_cut_off =
            |it| self.nodes().all(|peer| peer == it || self.network.cuts.contains(&(it, peer)));
        let hears_no_keeper = self.nodes().filter(|&it| keeps(it)).all(is_cut_off);
        let is_outvoted = self.is_outvoted();
        if is_outvoted && !is_measured {
            self.excuse_fast_clocks_up_to_a_day();
        }
        if running == 0 && keepers > 0 {
            self.excuse_an_uncounted_outage();
        }
        if is_outvoted && keepers < 2 {
            self.excuse_clocks_that_no_log_shows_to_be_slow();
        }
        if !is_measured || hears_no_keeper {
            shards.iter().for_each(|voters| self.excuse_too_few_right_clocks(id, voters));
        }
    }

    /// Slow and mended clocks hold the time back only if fewer than three right ones are left, and
    /// by 10 s at most while two are.
    fn excuse_too_few_right_clocks(&mut self, id: NodeId, voters: &[NodeId]) {
        let Some(incarnation) = self.core(id).map(|it| it.context().incarnation) else { return };
        let is_awaited = |voter: &&NodeId| {
            let mut waivers = self.map().waivers().filter(|it| it.has_witness(id, incarnation));
            self.map().node(**voter).state != NodeState::Gone
                && !waivers.any(|it| it.without.contains(voter))
        };
        let awaited = Vec::from_iter(voters.iter().filter(is_awaited).copied());
        let log = |voter| &self.time_errors.logs[voter];
        let outages = awaited.iter().filter_map(|it| log(it).outage_ms(self.now, self.true_time()));
        let outage_ms = outages.min().unwrap_or(millis(self.now));
        let wrong = self.wrong_offsets();
        let slowness_ms = awaited.iter().filter_map(|voter| {
            let recent = wrong.iter().filter(|it| it.0 == *voter).map(|it| it.1);
            let offsets = recent.chain([self.machines[voter.0 as usize].clock.wall_offset_ms]);
            offsets.filter_map(|offset_ms| log(voter).slowness_ms(offset_ms, outage_ms)).max()
        });
        let late_ms = lateness_ms(slowness_ms.collect(), outage_ms);
        self.time_errors.excused.cover(-late_ms);
    }

    /// Each offset of over 10 s that a clock has had.
    pub(crate) fn far_jumps(&self) -> Vec<(NodeId, i64)> {
        let former = self.time_errors.former_offsets.iter().map(|&(_, id, offset)| (id, offset));
        let offsets = former.chain(self.wrong_offsets());
        offsets.filter(|it| ms(it.1.unsigned_abs()) > MAX_STEERING).collect()
    }

    fn may_hide_a_keeper(&self) -> bool {
        let mut processes = self.machines.iter().flat_map(|it| &it.process);
        self.network.is_troubled() || processes.any(|it| it.paused)
    }

    /// A clock that was fast as its node stopped counts for only what it has gained since.
    fn excuse_fast_clocks_up_to_a_day(&mut self) {
        let (wrong, errors) = (self.wrong_offsets(), &mut self.time_errors);
        let (ahead_ms, day_ms) = (errors.excused.1, LONGEST_UNMEASURED_OUTAGE.as_millis() as i64);
        for (id, offset_ms) in wrong {
            let former = errors.former_offsets.iter().filter(|it| it.1 == id && it.2 > 0);
            let errors_ms = former.map(|it| offset_ms.min(ahead_ms + offset_ms - it.2));
            for error_ms in errors_ms.chain([offset_ms]).filter(|it| *it <= ahead_ms + day_ms) {
                errors.excused.cover(error_ms.max(0));
            }
        }
    }

    /// No log is from before the simulation began, so all such outages together are no longer than it.
    fn excuse_an_uncounted_outage(&mut self) {
        let outage = self.now - std::mem::replace(&mut self.time_errors.uncounted_until, self.now);
        self.time_errors.excused.0 -= outage.as_millis() as i64;
    }

    fn excuse_clocks_that_no_log_shows_to_be_slow(&mut self) {
        // In the simulation's first moments there may be no log.
        let has_logs = self.time_errors.first_step > Some(READING_LIFE);
        for (_, offset_ms) in self.wrong_offsets() {
            if !has_logs || ms(offset_ms.unsigned_abs()) <= self.now + MAX_STEERING + MAX_ROUND_TRIP
            {
                self.time_errors.excused.cover(offset_ms.min(0));
            }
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
    fn fellows_by_shard(&self, id: NodeId) -> Vec<Vec<NodeId>> {
        let shards = self.statuses(id).into_iter().filter(|it| !self.map().is_wide(it.shard));
        shards.flat_map(|it| it.voters).collect()
    }

    /// What the clocks show that are wrong, and what they showed in readings that may still count.
    fn wrong_offsets(&self) -> Vec<(NodeId, i64)> {
        let former = self.time_errors.former_offsets.iter().rev();
        let former = former.take_while(|(ended, ..)| self.now - *ended < READING_LIFE);
        let present =
            self.nodes().map(|id| (id, self.machines[id.0 as usize].clock.wall_offset_ms));
        present.filter(|it| it.1 != 0).chain(former.map(|&(_, id, offset)| (id, offset))).collect()
    }
}

#[cfg(test)]
mod tests {
    use roost_core::io::Input;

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
        sim.deliver(NodeId(0), Input::AcceptTime(jump_ms).into());
        sim.run_for(secs(1));
    }
}
