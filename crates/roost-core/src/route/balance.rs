//! Has a full node give whole shards to neighbours that have time, and take them back once it has.
//!
//! A member that is handed the lead has the rows already, so nothing is copied. Three things keep a
//! shard from going to and fro:
//!
//! - It goes only if its new leader will then have clearly less work than the old one has now. So the
//!   shard that fills a node by itself stays, and its neighbours go.
//! - One goes at a time, and the next waits until that has been measured.
//! - The node remembers how much work filled it, and tells its neighbours how much room it has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_objects::placement::Load;
use roost_raft::Shards;
use roost_types::cluster::NodeState;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;
use roost_types::wire::{Address, BalanceReport, Message, Strain};
use roost_types::{Context, Spreading};

use super::lateness::RoundLateness;
use crate::outbox::Outbox;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
const REPORT_LASTS: Duration = Duration::from_secs(2);
/// A write costs an owner about as much as this many reads.
const WORK_OF_A_WRITE: u32 = 3;
/// A node that needs this share of its threads' time takes no shard. Its own objects would pay for that.
/// Below it, a shard is behind for want of room in its log or on its own thread, and would be anywhere.
const BUSY: f32 = 0.7;
/// A write waits for several rounds, so with these it cannot end in 10 ms.
const LONG_ROUNDS: Duration = Duration::from_micros(1500);
/// A handover holds calls up, so it is not worth it for a burst or a pause.
const ACTS_WHEN_BEHIND_FOR: Duration = Duration::from_millis(600);
const ACTS_WHEN_SLOW_FOR: Duration = Duration::from_secs(2);
/// The most work that a taker may end with, as a share of the giver's.
const CLEARLY_LESS: f32 = 0.8;
/// A shard with a smaller share would relieve its node of too little.
const LEAST_SHARE: f32 = 0.03;
/// Shards return only up to this share of the work that filled the node.
const REFILLED_TO: f32 = 0.6;
/// That work may have been dearer than today's, or shared the node with something else.
const FILLING_WORK_KEPT: Duration = Duration::from_mins(5);
/// A node that is given less of its time has been paused, which says nothing of its speed.
const LEAST_GIVEN: f32 = 0.1;

#[derive(Default)]
pub(super) struct Balance {
    pub lateness: RoundLateness,
    /// What each shard has been brought since the last review.
    brought: Vec<(ShardId, u32)>,
    reviewed: Instant,
    was_behind: bool,
    /// When it last refused clients for want of time.
    door_full_at: Option<Instant>,
    /// As in its [`Load`], smoothed.
    needed: f32,
    withheld: f32,
    /// How long an input waits for a round, as a share of [`LONG_ROUNDS`], smoothed.
    wait: f32,
    /// For each shard that it leads, a second, smoothed.
    work: BTreeMap<ShardId, f32>,
    /// Those that it led at the last review. The work of any other has not been measured.
    led: Vec<ShardId>,
    /// Since when every review has found it so, or since it last gave a shard away.
    strained: Option<Instant>,
    /// The shard that it is trying to give away.
    offered: Option<ShardId>,
    /// Its work when it last gave one away, and when that was.
    filled_by: Option<(f32, Instant)>,
    neighbours: BTreeMap<NodeId, (BalanceReport, Instant)>,
}

impl Balance {
    pub fn on_delivery(&mut self, shard: ShardId, writes: bool) {
        let work = if writes { WORK_OF_A_WRITE } else { 1 };
        match self.brought.iter_mut().find(|it| it.0 == shard) {
            Some((_, brought)) => *brought = brought.saturating_add(work),
            None => self.brought.push((shard, work)),
        }
    }

    /// One of this node's shards has told a gateway so.
    pub fn on_behind(&mut self) {
        self.was_behind = true;
    }

    pub fn on_door_full(&mut self, now: Instant) {
        self.door_full_at = Some(now);
    }

    /// Of the neighbours that have lately said that they are.
    pub fn calm(&self) -> impl Iterator<Item = BalanceReport> {
        self.neighbours.values().map(|it| it.0).filter(|it| it.strain == Strain::Calm)
    }

    pub fn on_report(&mut self, cx: &Context, report: BalanceReport) {
        if cx.map.has_node(report.node) {
            self.neighbours.insert(report.node, (report, cx.now.instant));
        }
    }

    pub fn on_load(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, load: Load) {
        let now = cx.now.instant;
        self.smooth(load);
        self.lateness.on_stalls(load.stalls);
        if now - self.reviewed < REVIEW_EVERY {
            return;
        }
        self.review_lateness(cx, out);
        if self.offered.take_if(|&mut shard| !shards.leads(shard)).is_some() {
            cx.counters.shards_spread += 1;
            (self.filled_by, self.strained) = (Some((self.total(), now)), None);
        }
        self.measure(now, shards);
        self.filled_by.take_if(|(_, at)| now - *at >= FILLING_WORK_KEPT);
        self.neighbours.retain(|_, (_, at)| now - *at < REPORT_LASTS);
        let is_busy = |needed: f32| needed * self.slowdown() >= BUSY;
        let strain = match self.was_behind && is_busy(load.needed) {
            true => Strain::Behind,
            false if self.wait >= 1.0 => Strain::Slow,
            false if is_busy(self.needed) => Strain::Busy,
            false => Strain::Calm,
        };
        self.was_behind = false;
        self.strained = (strain >= Strain::Slow).then(|| self.strained.unwrap_or(now));
        let patience =
            if strain == Strain::Behind { ACTS_WHEN_BEHIND_FOR } else { ACTS_WHEN_SLOW_FOR };
        let must_act = self.strained.is_some_and(|since| now - since >= patience);
        let takers = if must_act { self.takers() } else { Vec::new() };
        self.offered = takers.first().map(|&(shard, _)| shard);
        let (barred, full, is_slow) = (self.barred(shards), self.full(), self.lateness.is_slow());
        self.led = shards.readable().filter(|&it| shards.leads(it)).collect();
        let heats = Arc::clone(&cx.spreading.heats);
        cx.spreading = Spreading { takers, barred, full, is_slow, heats };
        // Giving one shard away would cure neither a full door nor a limp, but neighbours must send it
        // no client, and say whether they can take its own.
        let is_door_full = self.door_full_at.is_some_and(|at| now - at < REPORT_LASTS);
        let asks = is_door_full || shards.limps() || self.lateness.is_in_question();
        self.report(cx, out, shards, if asks { strain.max(Strain::Slow) } else { strain });
    }

    fn review_lateness(&mut self, cx: &Context, out: &mut Outbox) {
        let can_be_relieved = self.calm().next().is_some();
        let report = self.lateness.review(cx, cx.now.instant - self.reviewed, can_be_relieved);
        for node in nearby(cx).filter(|&it| self.lateness.should_tell(it)) {
            out.post(Address::Node(node), Message::Lateness(report));
        }
    }

    fn smooth(&mut self, load: Load) {
        // Bounded, so that one long round is soon forgotten.
        let wait = (load.busy * load.round.div_duration_f32(LONG_ROUNDS)).min(2.0);
        self.wait += (wait - self.wait) / 4.0;
        self.needed += (load.needed - self.needed) / 4.0;
        self.withheld += (load.withheld - self.withheld) / 4.0;
    }

    /// How many times as long its work takes for the time that its machine withholds.
    fn slowdown(&self) -> f32 {
        (1.0 - self.withheld).max(LEAST_GIVEN).recip()
    }

    fn measure(&mut self, now: Instant, shards: &Shards) {
        let span = (now - std::mem::replace(&mut self.reviewed, now)).as_secs_f32();
        for &(shard, brought) in &self.brought {
            self.work.entry(shard).or_insert(brought as f32 / span);
        }
        self.work.retain(|&shard, work| {
            let brought = self.brought.iter().find(|it| it.0 == shard).map_or(0, |it| it.1);
            *work = work.midpoint(brought as f32 / span);
            shards.leads(shard)
        });
        self.brought.clear();
    }

    fn total(&self) -> f32 {
        self.work.values().sum()
    }

    /// Of the shards that some neighbour could take, the one that evens the two out best.
    fn takers(&self) -> Vec<(ShardId, NodeId)> {
        let total = self.total();
        let fits = |report: BalanceReport, work: f32| {
            work > LEAST_SHARE * total
                && report.work as f32 + work <= CLEARLY_LESS * total
                && has_room(report, work)
        };
        let peaks = self.work.iter().flat_map(|(&shard, &work)| {
            let peak = move |it: BalanceReport| (it.work as f32 + work).max(total - work);
            self.calm().filter(move |&it| fits(it, work)).map(move |it| (peak(it), shard, work))
        });
        let Some((_, shard, work)) = peaks.min_by(|a, b| a.0.total_cmp(&b.0)) else {
            return Vec::new();
        };
        self.calm().filter(|&it| fits(it, work)).map(|it| (shard, it.node)).collect()
    }

    /// A shard that has just come, or may yet come, could be of any size.
    fn barred(&self, shards: &Shards) -> Vec<(ShardId, NodeId)> {
        let work_of = |shard| match self.led.contains(&shard) && shards.leads(shard) {
            true => self.work.get(&shard).copied(),
            false => Some(f32::INFINITY),
        };
        let reports = self.neighbours.values().map(|it| it.0).filter(|it| it.room.is_some());
        let barred = reports.flat_map(|report| {
            let is_too_large = move |&it: &_| work_of(it).is_some_and(|it| !has_room(report, it));
            shards.readable().filter(is_too_large).map(move |shard| (shard, report.node))
        });
        barred.collect()
    }

    fn full(&self) -> Vec<NodeId> {
        let reports = self.neighbours.values().map(|it| it.0);
        reports.filter(|it| it.strain >= Strain::Slow).map(|it| it.node).collect()
    }

    /// Nothing is said while nobody nearby is strained or has lately given a shard away.
    fn report(&self, cx: &Context, out: &mut Outbox, shards: &Shards, strain: Strain) {
        let (map, here, total) = (&cx.map, cx.site(), self.total());
        let anchored = map.site(here).shards.iter().filter(|&&it| map.shard(it).anchor == cx.me);
        let away = anchored.filter(|&&shard| !shards.leads(shard)).count();
        // Each of them may return at the same moment. So may one that had taken refuge here.
        let away = away.max(1);
        let room = self.filled_by.map(|(filling, at)| {
            let is_measured = cx.now.instant - at >= REPORT_LASTS && strain < Strain::Slow;
            if is_measured { ((REFILLED_TO * filling - total) / away as f32) as u32 } else { 0 }
        });
        let report = BalanceReport { node: cx.me, work: total as u32, strain, room };
        for node in nearby(cx) {
            let is_asking = |(it, _): &(BalanceReport, _)| it.strain >= Strain::Slow;
            if strain >= Strain::Slow
                || room.is_some()
                || self.neighbours.get(&node).is_some_and(is_asking)
            {
                out.post(Address::Node(node), Message::Balance(report));
            }
        }
    }
}

fn nearby(cx: &Context) -> impl Iterator<Item = NodeId> {
    let nodes = cx.map.neighbourhood(cx.site()).flat_map(|site| &cx.map.site(site).nodes).copied();
    nodes.filter(|&it| it != cx.me && cx.map.node(it).state != NodeState::Gone)
}

fn has_room(report: BalanceReport, work: f32) -> bool {
    report.room.is_none_or(|room| work < room as f32)
}
