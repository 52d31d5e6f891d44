//! The work that no input asks for. Each part says which objects need it, a few at a time, and
//! they are woken here.

use bytes::Bytes;
use roost_storage::Patch;
use roost_types::time::Timestamp;

use super::channel::has_received;
use super::leader::Owner;
use super::migration::NewbornStep;
use super::object::object_of_alarm;
use super::rows::ALARMS;
use super::tasks::{EffectLane, OldAskSearch};

/// So many take about a slice of background work.
const NEWBORNS_AT_ONCE: usize = 64;

impl Owner<'_> {
    pub fn do_background_work(&mut self) {
        let stopped = self.state.alarms.survey.step(&mut self.txn);
        for key in stopped.into_iter().chain(self.state.lifespans.step(&mut self.txn)) {
            self.with_object(&key, |owner, object| owner.save(object, Patch::default()));
        }
        for key in self.state.old_timers.step(&mut self.txn) {
            self.with_object(&key, |owner, object| {
                owner.tasks().sweep_old_timers(object);
                owner.save(object, Patch::default())
            });
        }
        if !self.state.old_asks.is_done() {
            let mut search = std::mem::replace(&mut self.state.old_asks, OldAskSearch::Done);
            search.step(&mut self.tasks());
            self.state.old_asks = search;
        }
        self.begin_waiting_conversions();
        self.migrations().review_lingering();
        self.send_newborns();
        self.advance_transfers();
        let Self { txn, state, .. } = self;
        state.stray_slots.sweep(txn);
        while let Some(stray) = state.stray_slots.next_to_send(txn, &mut state.channels) {
            state.send_slot(txn, stray);
        }
        self.review_held_mail();
        while let Some((key, rest)) = self.tasks().next_resting() {
            self.with_object(&key, |owner, object| owner.tasks().review_rest(object, rest));
        }
        while let Some(key) = self.tasks().next_closing() {
            self.with_object(&key, |owner, object| owner.tasks().review_closing(object));
        }
        while let Some(key) = self.tasks().next_listing() {
            self.with_object(&key, |owner, object| owner.tasks().list_work_for_newer_build(object))
                .unwrap_or_else(|| self.tasks().end_listing(&key));
        }
        for key in self.tasks().next_failing_objects() {
            let saved = self.with_object(&key, |owner, object| {
                owner.tasks().begin_review(object);
                owner.save(object, Patch::default())
            });
            saved.expect("an object leaves the index with its shard");
        }
    }

    /// Wakes the alarm's object, which queues it. An alarm without one is for a forwarding pointer.
    pub fn ring(&mut self, at: Timestamp, row: Bytes) {
        let key = object_of_alarm(&row);
        let armed = self.with_object(&key, |owner, object| {
            owner.tasks().list_work_for_newer_build(object);
            object.header.alarm
        });
        if armed != Some(Some(at)) {
            self.txn.remove(&ALARMS, row);
        }
        if armed.is_none() {
            self.migrations().drop_pointer(&key);
        }
    }

    /// Gives a free place to the effect that has waited longest in the lane.
    pub fn run_next_effect(&mut self, lane: EffectLane) {
        if !self.txn.log().has_room() || self.txn.is_entry_full() {
            self.state.log_full = true;
            return;
        }
        let now = self.txn.cx.now.instant;
        let next = self.state.tasks.waiting_effects.pop(&mut self.node.effects.lock(), now, lane);
        if let Some(((key, id), task)) = next {
            self.with_object(&key, |owner, it| owner.tasks().run_waiting_effect(it, id, task));
        }
    }

    fn send_newborns(&mut self) {
        let mut steps = 0;
        let Some(shards) = self.migrations().begin_newborn_review() else { return };
        for shard in shards {
            while steps < NEWBORNS_AT_ONCE && !self.txn.is_entry_full() {
                let key = match self.migrations().next_newborn_step(shard) {
                    Some(NewbornStep::Stay(key)) => key,
                    Some(NewbornStep::Leave(key)) => {
                        let is_over = self.with_object(&key, |owner, object| {
                            owner.migrations().leave_for_birth_site(object, shard)
                        });
                        if is_over == Some(false) {
                            break;
                        }
                        key
                    }
                    None => break,
                };
                self.migrations().unqueue_newborn(&key);
                steps += 1;
            }
        }
        if self.migrations().end_newborn_review() || steps > 0 {
            let waiting = self.state.input.take_early(|via| has_received(&self.txn, via));
            self.readmit(waiting);
        }
    }

    fn advance_transfers(&mut self) {
        for key in Vec::from_iter(self.state.migrations.keys().cloned()) {
            if self.txn.is_entry_full() {
                break;
            }
            let Some(transfer) = self.migrations().advance_transfer(&key) else { continue };
            let orders =
                self.with_object(&key, |owner, it| owner.migrations().cut_over(it, transfer));
            for order in orders.expect("an object leaves only by its transfer") {
                self.admit(order);
            }
        }
        self.migrations().keep_bookmarked_log();
    }

    fn review_held_mail(&mut self) {
        while let Some((row, mail)) = self.tasks().next_held_mail() {
            let open = |owner: &mut Self, it: &mut _| _ = owner.tasks().open_held_mail(it);
            if self.with_object(&mail.to, open).is_some() {
                self.tasks().skip_held_mail(&mail.to);
            } else {
                self.tasks().release_held_mail(row);
                self.on_mail(mail);
            }
        }
    }
}
