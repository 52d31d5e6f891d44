//! What a shard's leader does with it: serves its objects, and moves them between shards.
//!
//! Everything lasting is a row of the shard, so followers need to understand none of this, and a
//! new leader starts by reading a few short ranges. Whatever else a leader holds is its
//! `LeaderState`, which is dropped whole when it steps down.
//!
//! Each folder owns its state, and may use only those listed before it:
//!
//! - [`placement`]: when an object should move, and where.
//! - `rows`: the stored formats.
//! - `messages`: what leaders send each other.
//! - `txn`: reads, and the only way to write.
//! - `gates`: where requests wait for a turn, and replies for a commit.
//! - `channel`: an ordered, exactly-once stream to each other shard.
//! - `object`: the instances in memory, their alarms, and saving.
//! - `dedup`: attempts and idempotency keys.
//! - `directory`: where each object is.
//! - `tasks`: timers, messages, effects and failed work.
//! - `migration`: moves.
//! - [`backup`]: exports and imports.
//!
//! The files beside this one route between those. A request passes `admission`, `requests`, `runs` and
//! `turns`, and another shard's message passes `inbox`.

mod admission;
mod background;
pub mod backup;
mod channel;
pub mod confined;
mod conversions;
mod dedup;
mod directory;
mod forgotten;
mod gates;
mod growth;
mod inbox;
mod inspect;
mod leader;
mod lifetime;
mod messages;
mod migration;
mod node_shared;
mod object;
mod overdue;
mod owner_turn;
pub mod placement;
mod promises;
mod requests;
mod restores;
mod rows;
mod runs;
mod stored_json;
mod tasks;
mod ticket;
mod time_checks;
mod turns;
mod txn;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_raft::{LedShards, ShardEvent};
use roost_storage::Storage;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;
use roost_types::{Context, TurnResult};

pub use self::admission::ArrivedCall;
use self::dedup::record_log_age;
pub use self::directory::{
    Standing, directory_entry, locate, locate_anywhere, predates_restore, residents_page,
};
pub use self::forgotten::{ChannelReport, ForgottenRecord};
use self::gates::disown;
pub use self::gates::{LargeBodies, is_large};
pub use self::inspect::{HotObject, Inspection};
use self::leader::{LeaderState, Owner};
pub use self::messages::{
    DirectoryMessage, EffectTicket, FailedOrder, LocationChange, OwnerMessage,
};
use self::migration::publish_confinement;
pub use self::node_shared::NodeShared;
pub use self::object::{
    Agreement, ConversionProgress, ConversionReport, Lifespans, RESERVATION_LIFETIME,
};
use self::object::{MAX_RUN_CALLS, RunQueue};
pub use self::overdue::{first_due, has_overdue_work};
pub use self::owner_turn::OwnerCall;
pub use self::rows::{DATA_PREFIX, Floor, HEADER_ROW, Header, Presence, TenantRows, VERSION_FLOOR};
pub use self::stored_json::stored_json;
use self::tasks::EffectPlaces;
pub use self::tasks::{
    EFFECT_BACKLOG, EFFECT_TIMEOUT, EFFECTS_AT_ONCE, EffectLoad, FailedCounts, FailedPage,
    FailedReport, MAX_REFUSED_SENDS, MAX_UNFINISHED_OUTPUTS, RunNews, objects_with_failed_work,
};
pub use self::ticket::OwnerTicket;
pub use self::txn::{EffectRun, OwnerOutputs, UnsyncedReplies};
use self::txn::{Txn, TxnState};

/// While requests never pause, one turn in this many is offered to background work first.
const BACKGROUND_FIRST_EVERY: u64 = 8;

/// A long run earns background work several offers, but none is saved up for long.
const MAX_OFFERS_OWED: u64 = MAX_RUN_CALLS as u64 + BACKGROUND_FIRST_EVERY;

/// Bounds the time that one flush spends on effects that wait.
const EFFECTS_PER_FLUSH: usize = 128;

/// The shards that one thread of a node leads.
#[derive(Default)]
pub struct Owners {
    leaders: BTreeMap<ShardId, (TxnState, LeaderState)>,
    shared: Arc<NodeShared>,
    /// On this build's spans, once every node has had them.
    lifespans: Option<Agreement>,
    pub outputs: OwnerOutputs,
    /// For each queue, the shard that had its last turn. The next goes to the one after it.
    last_served: [ShardId; RunQueue::ALL.len()],
    /// The offers of a turn, and the later calls of runs, that background work has yet to get its share for.
    offers: u64,
}

impl Owners {
    pub fn new(shared: Arc<NodeShared>) -> Self {
        Self { shared, ..Self::default() }
    }

    pub fn on_shard_event(&mut self, cx: &mut Context, shards: &mut LedShards, event: ShardEvent) {
        match event {
            ShardEvent::Leading { shard, term } => {
                if let Some(log) = shards.leader(shard).filter(|log| log.term() == term) {
                    let state = LeaderState::load(&log, cx);
                    self.leaders.insert(shard, (TxnState::load(&log), state));
                }
                if let Some(mut owner) = self.owner(cx, shards, shard) {
                    backup::inherit_stamp(&mut owner.txn);
                    owner.state.channels.audit.begin_if_due(&mut owner.txn);
                    owner.migrations().inherit_transfers();
                    owner.migrations().inherit_newborns();
                    publish_confinement(&mut owner.txn);
                    record_log_age(&mut owner.txn, &owner.node.log_ages);
                }
            }
            ShardEvent::SteppedDown { shard, committed, .. } => {
                if let Some((_, mut state)) = self.leaders.remove(&shard) {
                    let mut places = self.shared.effects.lock();
                    state.tasks.waiting_effects.abandon(&mut places, cx.now.instant);
                    places.note_first_waits(shard, std::iter::empty());
                    for ticket in state.output.effects_after(committed) {
                        places.free(&(ticket.object.clone(), ticket.id), ticket.run);
                    }
                    drop(places);
                    self.shared.budget.lock().recount_transfers(shard, 0);
                    for (ticket, result) in std::mem::take(&mut state.results_in_handover) {
                        self.outputs.pass_on_result(&ticket, result);
                    }
                    state.tasks.addressing.abandon(shards.storage());
                    let leader = shards.leader_hint(shard);
                    state.end(&mut self.outputs, cx.now.instant, shard, committed, leader);
                }
            }
        }
    }

    /// If the shard has stepped down meanwhile, the node is left to find its next leader.
    /// It may take the calls that come next, for as long as they are for the same object.
    pub fn on_delivery(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        shard: ShardId,
        call: ArrivedCall,
        next_for: impl FnMut(&ObjectKey) -> Option<ArrivedCall>,
    ) {
        match self.owner(cx, shards, shard) {
            Some(mut owner) => owner.on_delivery(call, next_for),
            None => self.outputs.forward(shard, *call.0),
        }
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        shard: ShardId,
        message: OwnerMessage,
    ) {
        match self.owner(cx, shards, shard) {
            Some(mut owner) => owner.on_message(message),
            None => self.outputs.tell_leader(shard, message),
        }
    }

    pub fn on_effect_done(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        ticket: EffectTicket,
        result: Result<Bytes, Failure>,
    ) {
        match self.owner(cx, shards, ticket.shard) {
            Some(mut owner) => owner.on_effect_done(ticket, result),
            None => self.outputs.pass_on_result(&ticket, result),
        }
    }

    pub fn on_backup_order(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        shard: ShardId,
        order: backup::Order,
    ) {
        if let Some(mut owner) = self.owner(cx, shards, shard) {
            owner.state.cuts.on_order(&mut owner.txn, order);
        }
    }

    pub fn audit_without(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        shard: ShardId,
        peers: &[ShardId],
    ) {
        if let Some(mut owner) = self.owner(cx, shards, shard) {
            owner.state.channels.audit.go_without(&mut owner.txn, peers);
        }
    }

    /// Every node runs a build with these spans, which are this build's.
    pub fn on_deployed(&mut self, agreement: Agreement) {
        self.lifespans = Some(agreement);
    }

    /// `None` unless it leads the shard.
    pub fn cut_status(&self, storage: &Storage, shard: ShardId) -> Option<backup::CutStatus> {
        let (_, state) = self.leaders.get(&shard)?;
        Some(backup::CutStatus::of(&storage.shard_view(shard), &state.cuts))
    }

    pub fn next_turn(&mut self, cx: &mut Context, shards: &mut LedShards) -> Option<OwnerTicket> {
        self.offers += 1;
        let mut queues = RunQueue::ALL;
        if self.offers >= BACKGROUND_FIRST_EVERY {
            self.offers -= BACKGROUND_FIRST_EVERY;
            queues.reverse();
        }
        queues.into_iter().find_map(|queue| self.next_turn_from(queue, cx, shards))
    }

    fn next_turn_from(
        &mut self,
        queue: RunQueue,
        cx: &mut Context,
        shards: &mut LedShards,
    ) -> Option<OwnerTicket> {
        for _ in 0..self.leaders.len() {
            if queue.job().is_some_and(|job| !cx.scheduler.allows(job, cx.now.instant)) {
                break;
            }
            let last_served = &mut self.last_served[queue as usize];
            let after = self.leaders.range((Bound::Excluded(*last_served), Bound::Unbounded));
            let mut in_turn = after.chain(&self.leaders);
            let (&shard, _) = in_turn.find(|(_, (_, state))| state.has_turns(queue, cx.now))?;
            *last_served = shard;
            let is_rival = |(id, it): (_, &LeaderState)| id != shard && it.has_turns(queue, cx.now);
            let is_alone = !self.states().any(is_rival);
            let Some(mut owner) = self.owner(cx, shards, shard) else { continue };
            // Otherwise turns could fill every entry before them.
            owner.admit_waiting_results();
            if let Some(turn) = owner.next_turn(queue, is_alone) {
                return Some(turn);
            }
        }
        None
    }

    pub fn finish_turn(
        &mut self,
        cx: &mut Context,
        shards: &mut LedShards,
        ticket: OwnerTicket,
        result: Box<TurnResult>,
    ) {
        let (shard, calls) = (ticket.current.turn.shard, ticket.ended_calls() as u64);
        cx.counters.turns += calls;
        self.offers = MAX_OFFERS_OWED.min(self.offers + calls.saturating_sub(1));
        let Some(turn) = ticket.close(result) else { return };
        match self.owner(cx, shards, shard) {
            Some(mut owner) => owner.finish_turn(turn),
            None => {
                for delivery in turn.into_deliveries() {
                    disown(&mut self.outputs, shard, shards.leader_hint(shard), delivery.reply_to);
                }
            }
        }
    }

    /// Opens the output gates as far as is safe, and does whatever is due.
    pub fn flush(&mut self, cx: &mut Context, shards: &mut LedShards) {
        let mut budget = self.shared.budget.lock();
        self.states().for_each(|(id, it)| budget.recount_transfers(id, it.migrations.keys().len()));
        drop(budget);
        self.run_waiting_effects(cx, shards);
        for (&shard, (txn, state)) in &mut self.leaders {
            if let Some(log) = shards.leader(shard)
                && log.term() == state.term
                && (state.needs_flush(cx, &log) || txn.deploys.revision < cx.classes.revision())
            {
                let txn = Txn::new(cx, &mut self.outputs, shard, txn, log);
                Owner::new(txn, state, &self.shared, self.lifespans.as_ref()).flush();
            }
        }
        self.note_first_waits(&mut self.shared.effects.lock());
    }

    fn run_waiting_effects(&mut self, cx: &mut Context, shards: &mut LedShards) {
        let Some(shared) = self.first_waits().next().map(|_| Arc::clone(&self.shared)) else {
            return self.shared.effects.lock().free_lapsed(cx.now.instant);
        };
        shared.effects.lock().free_lapsed(cx.now.instant);
        for _ in 0..EFFECTS_PER_FLUSH {
            self.note_first_waits(&mut shared.effects.lock());
            let (places, now) = (&shared.effects, cx.now.instant);
            let claim = EffectPlaces::claim_for_waiter(places, now, self.first_waits());
            let Some((first, _claim)) = claim else { break };
            let Some(mut owner) = self.owner(cx, shards, first.shard) else { break };
            owner.run_next_effect(first.lane);
        }
    }

    /// The places go to the effects that have waited longest, whichever threads lead their shards.
    fn note_first_waits(&self, places: &mut EffectPlaces) {
        self.states().for_each(|(shard, it)| places.note_first_waits(shard, it.first_waits(shard)));
    }

    fn first_waits(&self) -> impl Iterator<Item = tasks::FirstWait> {
        self.states().flat_map(|(shard, it)| it.first_waits(shard))
    }

    /// Completes each entry that is about to be sealed. Nothing may run between this and that.
    pub fn seal(&mut self, cx: &mut Context, shards: &mut LedShards) {
        for (&shard, (txn, state)) in &mut self.leaders {
            if let Some(log) = shards.leader(shard) {
                let txn = &mut Txn::new(cx, &mut self.outputs, shard, txn, log);
                state.attempts.seal(txn);
                backup::stamp_open_entry(txn);
            }
        }
    }

    /// Sends the provisional replies that rest on the entries which have just been sealed.
    pub fn on_sealed(&mut self, cx: &mut Context, shards: &mut LedShards) {
        for (&shard, (_, state)) in &mut self.leaders {
            if state.output.awaits_seal()
                && let Some(log) = shards.leader(shard).filter(|log| log.term() == state.term)
            {
                let offer = |index, gateway| log.offer(cx.me, index, gateway);
                let (out, now) = (&mut self.outputs, cx.now.instant);
                let sent = state.output.send_provisional(out, now, log.sealed(), offer);
                cx.counters.provisional_replies += sent;
            }
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let leaders = self.states().filter_map(|(_, state)| state.wake_at(cx));
        let place_at = |first| self.shared.effects.lock().next_place_at(cx.now.instant, first);
        leaders.chain(self.first_waits().filter_map(place_at)).min()
    }

    /// The objects with the most turns in the last second, busiest first.
    pub fn hot_objects(&self, now: Instant, limit: usize) -> Vec<HotObject> {
        inspect::hottest(self.states(), now, limit)
    }

    pub fn failed_work(&self) -> FailedCounts {
        self.states().map(|(_, state)| state.tasks.failed_work()).sum()
    }

    pub fn conversions(&self) -> Vec<ConversionReport> {
        self.states().flat_map(|(_, state)| state.conversions.reports()).collect()
    }

    /// Those that have told askers of every ask that release 0.4.0 left there.
    pub fn shards_with_no_old_asks(&self) -> Vec<ShardId> {
        self.states().filter(|(_, state)| state.old_asks.is_done()).map(|it| it.0).collect()
    }

    /// How many objects are in memory.
    pub fn live_objects(&self) -> usize {
        self.states().map(|(_, state)| state.objects().len()).sum()
    }

    /// Panics if an invariant of any part is broken. For the simulator, between batches.
    pub fn validate(&self, shards: &mut LedShards) {
        for (&shard, (txn, state)) in &self.leaders {
            txn.validate(state.migrations.keys());
            if let Some(log) = shards.leader(shard).filter(|log| log.term() == state.term) {
                state.validate(|space| log.space(space));
            }
        }
    }

    /// As [`Self::validate`], for what `all` the owners of a node share.
    pub fn validate_shared<'a>(shared: &NodeShared, all: impl Iterator<Item = &'a Self>) {
        shared.bulletins.lock().validate();
        shared.log_ages.lock().validate();
        let states = all.flat_map(Self::states);
        shared.effects.lock().validate(states.map(|(_, it)| &it.tasks.waiting_effects));
    }

    fn states(&self) -> impl Iterator<Item = (ShardId, &LeaderState)> {
        self.leaders.iter().map(|(&shard, (_, state))| (shard, state))
    }

    fn owner<'a>(
        &'a mut self,
        cx: &'a mut Context,
        shards: &'a mut LedShards,
        shard: ShardId,
    ) -> Option<Owner<'a>> {
        let (txn, state) = self.leaders.get_mut(&shard)?;
        let log = shards.leader(shard).filter(|log| log.term() == state.term)?;
        let txn = Txn::new(cx, &mut self.outputs, shard, txn, log);
        Some(Owner::new(txn, state, &self.shared, self.lifespans.as_ref()))
    }
}
