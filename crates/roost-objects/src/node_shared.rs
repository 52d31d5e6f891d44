//! What all the leaders of one node share, on whichever threads they run.

use parking_lot::Mutex;
use roost_raft::Shards;
use roost_types::Context;
use roost_types::time::Instant;

use crate::dedup::LogAges;
use crate::directory::Bulletins;
use crate::messages::EffectTicket;
use crate::migration::MigrationBudget;
use crate::placement::{HotSpot, Load, LoadReport};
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
        self.budget.lock().runners += 1;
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
        spots.into_iter().for_each(|spot| _ = known.note(cx.now.instant, spot));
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
