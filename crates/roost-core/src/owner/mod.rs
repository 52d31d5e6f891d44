//! What a shard's leader does with it: objects, the directory, and moves between shards.
//!
//! Everything lasting is a row of the shard (see `layout`), so followers need to understand none
//! of this, and a new leader starts by reading a few short ranges. Whatever else a leader holds is
//! its `Tenure`, which is dropped whole when it loses its place.
//!
//! A request passes `input_gate`, `turns` and `output_gate`. Between shards there is one
//! primitive, the `channel`, which carries `moves`, the `directory`'s updates and `mail`.

mod agenda;
mod alarms;
mod attempts;
pub mod backup;
mod birth;
mod capacity;
mod cargo;
mod channel;
mod clock_survey;
mod confinement;
mod convergence;
mod directory;
mod effects;
mod failed;
mod fingerprint;
mod header;
mod held_mail;
mod input_gate;
mod inspect;
mod keys;
mod layout;
mod letters;
mod lifetime;
mod lineage;
mod mail;
mod moves;
mod object;
mod output_gate;
mod place;
mod precopy;
mod rate;
mod reservation;
mod residents;
mod run_queue;
mod siblings;
mod staging;
mod tenure;
mod turns;

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use roost_sdk::runtime::{Completion, Failure};

use capacity::Capacity;
pub use directory::{Floor, Standing, directory_entry, predates_restore};
pub use effects::{EFFECT_TIMEOUT, EffectTicket};
pub use failed::{FailedCounts, FailedOrder, FailedPage, FailedReport, objects_with_failed_work};
pub use header::{Header, Presence, TenantRows};
pub use inspect::{HotObject, Inspection};
pub use layout::{DATA_PREFIX, HEADER_ROW};
pub use letters::ShardLetter;
pub use reservation::RESERVATION_LIFETIME;
pub use residents::{Change, ResidentsLetter};
use run_queue::Queue;
use tenure::{Owner, Tenure};
pub(crate) use turns::OwnerTicket;

use crate::context::Context;
use crate::ids::ShardId;
use crate::io::{Address, Letter};
use crate::placement::{Load, LoadReport};
use crate::request::Delivery;
use crate::shard::{ShardEvent, Shards};
use crate::time::Instant;
use crate::turn::Turn;

/// While requests never pause, one turn in this many is offered to background work first.
const BACKGROUND_FIRST_EVERY: u64 = 8;

/// The shards that a node leads.
#[derive(Default)]
pub struct Owners {
    tenures: BTreeMap<ShardId, Tenure>,
    capacity: Capacity,
    /// For each queue, the shard that had its last turn. The next goes to the one after it.
    last_served: [ShardId; Queue::ALL.len()],
    /// How often a turn has been asked for.
    offers: u64,
}

impl Owners {
    pub fn on_shard_event(&mut self, cx: &mut Context, shards: &mut Shards, event: ShardEvent) {
        match event {
            ShardEvent::Leading { shard, term } => {
                self.tenures.insert(shard, Tenure::new(term, cx.now));
                if let Some(mut owner) = self.owner(cx, shards, shard) {
                    owner.begin_tenure();
                }
            }
            ShardEvent::SteppedDown { shard, committed } => {
                if let Some(tenure) = self.tenures.remove(&shard) {
                    tenure.end(cx, shard, committed, shards.leader_hint(shard));
                }
            }
        }
    }

    pub fn on_delivery(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        shard: ShardId,
        delivery: Delivery,
    ) {
        match self.owner(cx, shards, shard) {
            Some(mut owner) => owner.admit(delivery),
            None => output_gate::disown(cx, shard, shards.leader_hint(shard), delivery.reply_to),
        }
    }

    pub fn on_letter(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        shard: ShardId,
        letter: ShardLetter,
    ) {
        if let Some(mut owner) = self.owner(cx, shards, shard) {
            owner.on_letter(letter);
        }
    }

    /// A result that finds no leader here is dropped, and the next leader runs the effect again.
    pub fn on_effect_done(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        ticket: EffectTicket,
        result: Result<Bytes, Failure>,
    ) {
        if let Some(mut owner) = self.owner(cx, shards, ticket.shard) {
            owner.on_effect_done(ticket, result);
        }
    }

    pub fn on_backup_order(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        shard: ShardId,
        order: backup::Order,
    ) {
        if let Some(mut owner) = self.owner(cx, shards, shard) {
            owner.on_backup_order(order);
        }
    }

    pub fn on_load(&mut self, cx: &mut Context, load: Load) {
        let report = self.capacity.loads.on_measured(cx.now.instant, cx.me, load);
        let Some(report) = report else { return };
        let (map, here) = (cx.map.clone(), cx.site());
        for &site in map.site(here).nearest.iter().take_while(|&&site| map.is_nearby(here, site)) {
            for &node in &map.site(site).nodes {
                cx.post(Address::Node(node), Letter::Load(report));
            }
        }
    }

    pub fn on_load_report(&mut self, cx: &Context, report: LoadReport) {
        self.capacity.loads.on_report(cx.now.instant, report);
    }

    pub fn next_turn(&mut self, cx: &mut Context, shards: &mut Shards) -> Option<Turn> {
        self.offers += 1;
        let mut queues = Queue::ALL;
        if self.offers.is_multiple_of(BACKGROUND_FIRST_EVERY) {
            queues.reverse();
        }
        queues.into_iter().find_map(|queue| self.next_turn_from(queue, cx, shards))
    }

    fn next_turn_from(
        &mut self,
        queue: Queue,
        cx: &mut Context,
        shards: &mut Shards,
    ) -> Option<Turn> {
        for _ in 0..self.tenures.len() {
            if queue.job().is_some_and(|job| !cx.pacer.allows(job, cx.now.instant)) {
                break;
            }
            let last_served = &mut self.last_served[queue as usize];
            let after = self.tenures.range((Bound::Excluded(*last_served), Bound::Unbounded));
            let mut in_turn = after.chain(&self.tenures);
            let (&shard, _) = in_turn.find(|(_, tenure)| tenure.has_turns(queue, cx.now))?;
            *last_served = shard;
            if let Some(turn) =
                self.owner(cx, shards, shard).and_then(|mut owner| owner.next_turn(queue))
            {
                return Some(turn);
            }
        }
        None
    }

    pub(crate) fn finish_turn(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        ticket: OwnerTicket,
        result: Option<Result<Completion, Failure>>,
    ) {
        let shard = ticket.shard;
        match self.owner(cx, shards, shard) {
            Some(mut owner) => owner.finish_turn(ticket, result),
            None => {
                if let Some(delivery) = ticket.into_delivery() {
                    output_gate::disown(cx, shard, shards.leader_hint(shard), delivery.reply_to);
                }
            }
        }
    }

    /// Opens the output gates as far as is safe, and does whatever is due.
    pub fn flush(&mut self, cx: &mut Context, shards: &mut Shards) {
        self.capacity.log_ages.tick(cx.now.instant, shards);
        self.capacity.recount_transfers(&self.tenures);
        for (&shard, tenure) in &mut self.tenures {
            if shards.leader(shard).is_some_and(|log| tenure.needs_flush(cx, &log))
                && let Some(mut owner) = Owner::new(cx, shards, shard, tenure, &mut self.capacity)
            {
                owner.flush();
            }
        }
        self.capacity.bulletins.flush(cx);
    }

    /// Completes each entry that is about to be sealed. Nothing may run between this and that.
    pub fn seal(&mut self, cx: &mut Context, shards: &mut Shards) {
        for (&shard, tenure) in &mut self.tenures {
            if let Some(mut log) = shards.leader(shard) {
                tenure.attempts.seal(&mut log, cx.now, &mut cx.pacer);
            }
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let tenures = self.tenures.values().filter_map(|tenure| tenure.wake_at(cx));
        tenures.chain(self.capacity.bulletins.wake_at()).min()
    }

    /// The objects with the most turns in the last second, busiest first.
    pub fn hot_objects(&self, now: Instant, limit: usize) -> Vec<HotObject> {
        inspect::hottest(&self.tenures, now, limit)
    }

    pub fn failed_work(&self) -> FailedCounts {
        self.tenures.values().map(|tenure| tenure.failed.total()).sum()
    }

    /// How many objects are in memory.
    pub fn live_objects(&self) -> usize {
        self.tenures.values().map(|tenure| tenure.objects.len()).sum()
    }

    fn owner<'a>(
        &'a mut self,
        cx: &'a mut Context,
        shards: &'a mut Shards,
        shard: ShardId,
    ) -> Option<Owner<'a>> {
        Owner::new(cx, shards, shard, self.tenures.get_mut(&shard)?, &mut self.capacity)
    }
}
