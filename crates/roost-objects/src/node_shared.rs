//! What all the leaders of one node share, on whichever threads they run.

use parking_lot::Mutex;
use roost_raft::Shards;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;
use roost_types::{Context, Heats};

use crate::dedup::LogAges;
use crate::directory::Bulletins;
use crate::messages::EffectTicket;
use crate::migration::MigrationBudget;
use crate::placement::{HotSpot, Load, LoadReport, Worker};
use crate::tasks::{EffectLoad, EffectPlaces};
use crate::txn::OwnerOutputs;

/// Each lock is held for a moment, and never together with another.
#[derive(Default)]
pub struct NodeShared {
    pub(crate) budget: Mutex<MigrationBudget>,
    pub(crate) bulletins: Mutex<Bulletins>,
    pub(crate) log_ages: Mutex<LogAges>,
    pub(crate) effects: Mutex<EffectPlaces>,
}

impl NodeShared {
    pub fn count_runner(&self) {
        self.budget.lock().hot_spots.runners += 1;
    }

    pub fn limit_effects(&self, at_once: usize) {
        self.effects.lock().limit = Some(at_once);
    }

    /// Frees the place of an effect that has ended. Returns whether another waits for one.
    pub fn on_effect_done(&self, ticket: &EffectTicket) -> bool {
        let mut places = self.effects.lock();
        places.free(&(ticket.object.clone(), ticket.id), ticket.run);
        places.is_awaited()
    }

    pub fn effects(&self, now: Instant) -> EffectLoad {
        self.effects.lock().load(now)
    }

    pub fn on_load(&self, cx: &Context, out: &mut OwnerOutputs, load: Load) {
        let report = self.budget.lock().loads.on_measured(cx.now.instant, cx.me, load);
        let Some(report) = report else { return };
        let (map, here) = (&cx.map, cx.site());
        for &site in map.site(here).nearest.iter().take_while(|&&site| map.is_nearby(here, site)) {
            for &node in &map.site(site).nodes {
                out.tell_load(node, report);
            }
        }
    }

    pub fn on_hot_spots(&self, cx: &Context, spots: Vec<HotSpot>) {
        let known = &mut self.budget.lock().hot_spots;
        spots.into_iter().for_each(|spot| known.on_report(cx.now.instant, &cx.map, spot));
    }

    /// Tells placement who does each nearby shard's work, and the nodes nearby of this one's heat.
    /// Returns what leaders should know, if it was time for that.
    pub fn review_heat(
        &self,
        cx: &Context,
        shards: &Shards,
        leader_of: impl Fn(ShardId) -> NodeId,
        out: &mut OwnerOutputs,
    ) -> Option<Heats> {
        let (map, here, now) = (&cx.map, cx.site(), cx.now.instant);
        let mut budget = self.budget.try_lock()?;
        if !budget.hot_spots.is_review_due(now) {
            return None;
        }
        let is_wanted = !budget.hot_spots.is_empty() || budget.loads.is_any_busy(now);
        let sites = || map.neighbourhood(here);
        let nearby = sites().flat_map(|site| &map.site(site).shards).copied();
        let all = nearby.chain(shards.readable().filter(|&shard| shards.leads(shard)));
        let worker = |shard| Worker { node: leader_of(shard), runner: shards.runner_of(shard) };
        let spots =
            budget.hot_spots.review(all.take_while(|_| is_wanted).map(|it| (it, worker(it))));
        let heats = budget.hot_spots.heats(now, map, cx.me);
        drop(budget);
        if !spots.is_empty() {
            let nodes = sites().flat_map(|site| &map.site(site).nodes).filter(|&&it| it != cx.me);
            nodes.for_each(|&node| out.tell_hot_spots(node, spots.clone()));
        }
        Some(heats)
    }

    pub fn on_load_report(&self, cx: &Context, report: LoadReport) {
        self.budget.lock().loads.on_report(cx.now.instant, report);
    }

    /// Does whatever is due.
    pub fn flush(&self, cx: &Context, shards: &Shards, out: &mut OwnerOutputs) {
        self.log_ages.lock().tick(cx.now.instant, shards);
        self.bulletins.lock().flush(cx, out);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.bulletins.lock().wake_at()
    }
}
