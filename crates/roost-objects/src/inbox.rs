//! Routes what other shards send to the part that acts on it.

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_types::bugs::Bug;
use roost_types::cluster::Slot;
use roost_types::codec;
use roost_types::ids::{ChannelSeq, ShardId};
use roost_types::request::Via;

use super::backup::Barred;
use super::channel::{has_received, passwords};
use super::directory::{list_resident, on_located, on_retire, on_slot, on_unused_slots};
use super::gates::HeldOutput;
use super::leader::{LeaderState, Lookup, Owner};
use super::messages::{
    ChannelRecord, EffectTicket, Handoff, Mail, MailContents, MoveReason, OwnerMessage,
    OwnerPayload,
};
use super::migration::BirthHints;
use super::object::{Life, Object};
use super::rows::{CHANNELS, REFUSED_ARRIVALS, row};
use crate::placement::Demand;

impl Owner<'_> {
    pub fn on_message(&mut self, OwnerMessage { from, epoch, body }: OwnerMessage) {
        if epoch > self.state.cuts.epoch() && !Bug::UnheededEpoch.is_planted() {
            self.state.cuts.enter_epoch(&mut self.txn, epoch);
        }
        let (txn, LeaderState { channels, output, cuts, .. }) = (&mut self.txn, &mut *self.state);
        let Ok((password, body)) = body.split_password() else { return };
        match body {
            OwnerPayload::Audit(_) | OwnerPayload::Audited(..) => {} // No release since 0.4.0 asks so.
            OwnerPayload::AuditForPassword(id) => {
                if channels.audit.on_question(txn, (from, id), cuts.epoch()) {
                    passwords::renew(txn, from);
                }
                let (index, counts) = channels.counts_for_audit(txn, from);
                let given = passwords::expected_from(txn, from);
                let standing = channels.audit.standing(txn);
                let answer = OwnerPayload::AuditedWithPassword(id, counts, given, standing);
                output.hold(
                    index,
                    HeldOutput::Message(from, passwords::attach(txn, from, answer).into()),
                );
            }
            OwnerPayload::AuditedWithPassword(id, counts, given, standing) => {
                channels.audit.on_answer(txn, (from, password), (id, counts, given, standing))
            }
            _ if channels.audit.bars(from) => {}
            OwnerPayload::Expected(given) => passwords::learn(txn, from, given),
            OwnerPayload::Bearing { .. } => {} // No shard wraps a payload twice.
            _ if body.needs_password() && password != passwords::expected_from(txn, from) => {
                let news = OwnerPayload::Expected(passwords::expected_from(txn, from));
                output.hold(txn.last_write(&CHANNELS), HeldOutput::Message(from, news.into()));
            }
            OwnerPayload::Records { first, records } => self.on_records(from, first, records),
            OwnerPayload::Received(seq) => channels.on_received(txn, from, seq),
            OwnerPayload::Chunk { object, transfer, number, pass, chunk } => {
                self.migrations().on_chunk(from, object, transfer, (number, pass), chunk)
            }
            OwnerPayload::Progress { object, transfer, progress } => {
                self.migrations().on_chunk_ack(from, &object, transfer, progress)
            }
            OwnerPayload::WhoHas { objects, mark } => self.tasks().on_who_has(from, &objects, mark),
            OwnerPayload::Has { objects, mark } => self.tasks().on_has(from, objects, mark),
            OwnerPayload::EffectOutput(ticket, output) => {
                if let Ok(ticket) = codec::decode(&ticket) {
                    self.on_effect_done(ticket, Ok(output));
                }
            }
            OwnerPayload::Swamped { object, pause } => {
                self.state.tasks.swamped.note(self.txn.cx.now.instant, object, pause)
            }
        }
    }

    fn on_records(&mut self, peer: ShardId, first: ChannelSeq, records: Vec<Bytes>) {
        if self.txn.log().is_handing_over() {
            return; // The peer sends them again, to whoever then leads.
        }
        let Some(mut inbound) = self.state.channels.on_records(&self.txn, peer, first, records)
        else {
            return;
        };
        let before = inbound.last;
        while let Some((via, record)) = self.state.channels.next_record(&mut self.txn, &mut inbound)
        {
            self.on_record(via, record);
            if self.state.channels.audit.bars(peer) {
                return; // This shard has gone back, and the peer must keep its records.
            }
        }
        let received = passwords::attach(&self.txn, peer, OwnerPayload::Received(inbound.last));
        let acknowledgement = HeldOutput::Message(peer, received.into());
        self.state.output.hold(self.txn.last_write(&CHANNELS), acknowledgement);
        if inbound.last > before {
            let ready = self.state.input.take_early(|via| has_received(&self.txn, via));
            self.readmit(ready);
        }
    }

    fn on_record(&mut self, via: Via, record: ChannelRecord) {
        let (txn, LeaderState { channels, attempts, .. }) = (&mut self.txn, &mut *self.state);
        match record {
            ChannelRecord::Invite(invitation) => {
                let is_in_memory = self.state.objects().get(&invitation.object).is_some();
                self.migrations().on_invitation(via, invitation, is_in_memory);
            }
            ChannelRecord::Abort { object, transfer } => {
                self.migrations().on_abort(&object, transfer)
            }
            ChannelRecord::Resume { object, transfer } => {
                self.migrations().on_resume(via, &object, transfer)
            }
            ChannelRecord::Copied(object, chunks) => {
                if self.migrations().has_forgotten(&object, chunks) {
                    self.state.channels.audit.on_forgotten_record(&mut self.txn, via.from);
                }
            }
            ChannelRecord::Arrive(handoff) => self.on_handoff(via, *handoff),
            ChannelRecord::Located { object, location } => {
                on_located(txn, channels, object, location)
            }
            ChannelRecord::PlainRetire { object, floor, horizon } => {
                on_retire(txn, channels, attempts, object, floor, horizon, Vec::new())
            }
            ChannelRecord::Retire { object, floor, horizon, receipts } => {
                on_retire(txn, channels, attempts, object, floor, horizon, receipts)
            }
            ChannelRecord::Slot(slot) => {
                on_slot(txn, attempts, slot);
                self.state.stray_slots.on_arrival();
            }
            ChannelRecord::UnusedSlots { group, spreads, floor, horizon } => {
                attempts.raise_horizon(horizon);
                on_unused_slots(txn, group, spreads, floor);
            }
            ChannelRecord::Mail(mail) => self.on_mail(mail),
            ChannelRecord::Demand { object, history } => {
                self.with_object(&object, |Owner { txn, .. }, object| {
                    object.demand = Demand::inherit(&txn.cx.map, history, txn.cx.now.wall);
                });
            }
            ChannelRecord::Deploy(deploy) => txn.raise_deploy(deploy),
            ChannelRecord::Probe => {}
        }
    }

    fn on_handoff(&mut self, Via { from, seq }: Via, handoff: Handoff) {
        let key = handoff.object.clone();
        let is_twin = self.with_object(&key, |_, _| ()).is_some();
        if is_twin || !self.migrations().has_rows_for(&handoff) {
            // Some shard has gone back, and has yet to reach the one that can show it.
            self.txn.cx.counters.arrivals_refused += 1;
            let place = row(&[&from.0.to_be_bytes(), &seq.0.to_be_bytes()]);
            self.txn.put(&REFUSED_ARRIVALS, place, &handoff);
            return tracing::error!(?key, %from, is_twin, "an object that arrived is set aside");
        }
        let is_newborn = handoff.reason == MoveReason::Birth
            && from == self.txn.cx.map.registrar(Slot::of(&key));
        let (header, patch) = self.migrations().on_arrival(from, handoff);
        let left_at = header.convergence.cluster_time(header.time);
        let object = self.instantiate(&key, header, Life::Here);
        self.with(object, |owner, object| {
            // A leap of the time is no delay.
            object.discount_transit(&owner.txn, left_at.max(owner.state.last_leap.time()));
            owner.tasks().adopt_failed_work(object);
            owner.tasks().sweep_old_timers(object);
            list_resident(&mut owner.txn, &owner.node.bulletins, object, !is_newborn);
            owner.save(object, patch);
            if object.header.awaited > 0 {
                owner.tasks().tell_askers_of(&object.key);
            }
        });
    }

    /// Gives the mail to its object, or passes it on towards it.
    pub fn on_mail(&mut self, mail: Mail) {
        match self.find(&mail.to) {
            Lookup::Here(object) => self.with(object, |owner, it| owner.deliver(it, mail)),
            Lookup::Elsewhere(_) | Lookup::Unknown => self.tasks().post(mail),
        }
    }

    fn deliver(&mut self, object: &mut Object, mail: Mail) {
        if object.header.is_partly_imported() {
            return self.tasks().hold_mail(object, &mail);
        }
        let first_sender = match &mail.contents {
            MailContents::Batch(sender, _) if object.life == Life::Unborn => Some(sender.shard),
            _ => None,
        };
        self.tasks().open_mail(object, mail.contents, None);
        if let Some(sender) = first_sender {
            let map = &self.txn.cx.map;
            let origin = map.has_shard(sender).then(|| map.shard_site(sender));
            let hints = BirthHints { origin, is_first: true, ..BirthHints::default() };
            self.migrations().go_to_birth_site(object, hints);
        }
    }

    /// The result goes as mail, which finds the object even if it has moved meanwhile.
    pub fn on_effect_done(&mut self, ticket: EffectTicket, result: Result<Bytes, Failure>) {
        if self.state.cuts.barrier.is_up() {
            return self.state.cuts.barrier.keep(Barred::EffectResult(ticket, result));
        }
        if self.txn.log().is_handing_over() || self.txn.is_entry_full() {
            return self.state.results_in_handover.push((ticket, result));
        }
        let to = ticket.object.clone();
        self.on_mail(Mail { to, contents: MailContents::EffectResult(ticket, result) });
    }
}
