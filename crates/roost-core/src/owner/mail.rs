//! Messages between objects: each delivered once, and in order for each pair of objects.
//!
//! The channel makes each hop happen once. Order comes from having one batch under way for each
//! pair: the next leaves when the receiver has handled the last. That needs no counters, so it
//! survives the deletion of either end, and a slow or failing receiver holds its senders back.

use bytes::Bytes;
use roost_sdk::runtime::{Call, Failure, Message};
use serde::{Deserialize, Serialize};

use super::agenda::Task;
use super::birth::Touch;
use super::directory::Found;
use super::effects::EffectTicket;
use super::layout::{AWAITED, Edit, Typed, UNSENT, decode, row};
use super::letters::Record;
use super::lineage::{Lineage, Step};
use super::object::{Life, Object};
use super::tenure::Owner;
use crate::cluster::Slot;
use crate::collections::Map;
use crate::ids::{ObjectKey, ShardId};
use crate::storage::Patch;
use crate::trace::TraceId;

const BATCH_BYTES: usize = 64 << 10;

const WHEREABOUTS_KEPT: usize = 16_384;

/// What the channel carries from shard to shard until it finds its object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Parcel {
    pub to: ObjectKey,
    pub contents: Contents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Contents {
    Batch(Sender, Vec<Item>),
    /// The receiver has handled the last batch.
    Acknowledgement(Sender),
    /// As disk format 1 has it, which knows only one way for an effect to fail.
    PlainEffectResult(EffectTicket, Result<Bytes, String>),
    EffectResult(EffectTicket, Result<Bytes, Failure>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sender {
    pub object: ObjectKey,
    shard: ShardId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// As disk format 1 has them, without a lineage.
    PlainMessage(Message),
    PlainReply(Call),
    Message(Message, Lineage),
    Reply(Call, Lineage),
    TracedMessage(Message, Lineage, TraceId),
    TracedReply(Call, Lineage, TraceId),
}

impl Item {
    fn message(message: Message, lineage: Lineage) -> Self {
        match lineage.trace {
            None => Self::Message(message, lineage),
            Some(trace) => Self::TracedMessage(message, lineage, trace),
        }
    }

    fn reply(call: Call, lineage: Lineage) -> Self {
        match lineage.trace {
            None => Self::Reply(call, lineage),
            Some(trace) => Self::TracedReply(call, lineage, trace),
        }
    }
}

/// Where correspondents last wrote from, which saves mail the way by their registrars.
#[derive(Default)]
pub(super) struct Whereabouts(Map<ObjectKey, ShardId>);

impl Whereabouts {
    fn learn(&mut self, sender: &Sender) {
        if self.0.len() >= WHEREABOUTS_KEPT {
            self.0.clear();
        }
        self.0.insert(sender.object.clone(), sender.shard);
    }
}

fn awaited_row(receiver: &ObjectKey) -> Bytes {
    row(&[AWAITED, receiver.as_bytes()])
}

pub(super) fn unsent_prefix(receiver: &ObjectKey) -> Bytes {
    row(&[UNSENT, receiver.as_bytes(), &[0]])
}

impl Owner<'_> {
    /// Whether messages to `receiver` are under way.
    pub fn awaits(&self, object: &Object, receiver: &ObjectKey) -> bool {
        self.read::<()>(&object.space, &awaited_row(receiver)).is_some()
    }

    pub fn send_message(&mut self, object: &mut Object, lineage: Lineage, message: Message) {
        match ObjectKey::new(object.key.tenant(), &message.to.class, &message.to.id) {
            Ok(to) => self.send_item(object, &to, Item::message(message, lineage)),
            Err(invalid) => {
                let failure = Failure::BadArguments(invalid.to_string());
                let _span = lineage.trace.map(|it| it.span().entered());
                tracing::warn!(object = ?object.key, ?failure, "a message had no valid receiver");
                if let Some(callback) = message.reply {
                    let task = Task::callback(callback.call(Err(&failure)));
                    self.schedule_now(object, &task, Some(lineage.then(Step::Reply)));
                }
            }
        }
    }

    /// `lineage` is that of the message.
    pub fn send_reply(
        &mut self,
        object: &mut Object,
        to: &ObjectKey,
        call: Call,
        lineage: Lineage,
    ) {
        self.send_item(object, to, Item::reply(call, lineage.then(Step::Reply)));
    }

    fn send_item(&mut self, object: &mut Object, to: &ObjectKey, item: Item) {
        if self.awaits(object, to) {
            let row = row(&[&unsent_prefix(to), &object.header.next_serial().to_be_bytes()]);
            object.header.unsent += 1;
            self.write(object, Patch::default().with(row, &item));
        } else {
            object.header.awaited += 1;
            self.write(object, Patch::default().with(awaited_row(to), &()));
            self.dispatch(to, Contents::Batch(self.sender(object), vec![item]));
        }
    }

    pub fn acknowledge_mail(&mut self, object: &Object, to: &ObjectKey) {
        self.dispatch(to, Contents::Acknowledgement(self.sender(object)));
    }

    /// Nothing is under way to `to` any more.
    pub fn send_next_batch(&mut self, object: &mut Object, to: &ObjectKey) {
        if !self.awaits(object, to) {
            return; // Only an imported object can be acknowledged for what it never sent.
        }
        let rows = self.next_unsent(object, to);
        let mut patch = Patch::default();
        if rows.is_empty() {
            object.header.awaited -= 1;
            patch = patch.remove(awaited_row(to));
        } else {
            object.header.unsent -= rows.len() as u32;
            let items = rows.iter().map(|(_, item)| decode(item)).collect();
            self.dispatch(to, Contents::Batch(self.sender(object), items));
            patch.rows.extend(rows.into_iter().map(|(row, _)| (row, None)));
        }
        self.save(object, patch);
    }

    /// Empty only if nothing waits.
    fn next_unsent(&self, object: &Object, to: &ObjectKey) -> Vec<(Bytes, Bytes)> {
        let (space, prefix) = (self.log.space(&object.space), unsent_prefix(to));
        let mut page = space.page(&prefix, None, BATCH_BYTES);
        while let Some(after) = page.more_after.take().filter(|_| page.rows.is_empty()) {
            page = space.page(&prefix, Some(&after), BATCH_BYTES);
        }
        page.rows
    }

    fn sender(&self, object: &Object) -> Sender {
        Sender { object: object.key.clone(), shard: self.shard }
    }

    fn dispatch(&mut self, to: &ObjectKey, contents: Contents) {
        let known = self.tenure.whereabouts.0.get(to).copied();
        let shard = known.unwrap_or_else(|| self.cx.map.registrar(Slot::of(to)));
        self.send_record(shard, &Record::Parcel(Parcel { to: to.clone(), contents }));
    }

    pub fn deliver_locally(&mut self, to: ObjectKey, contents: Contents) {
        self.on_parcel(Parcel { to, contents });
    }

    pub fn on_parcel(&mut self, parcel: Parcel) {
        let next = match self.find(&parcel.to) {
            Found::Object(object) if object.header.importing => {
                self.put_back(object);
                return self.hold_parcel(&parcel);
            }
            Found::Object(mut object) => {
                self.open_parcel(&mut object, parcel.contents);
                return self.put_back(object);
            }
            Found::Elsewhere(location) => location.shard,
            Found::Unknown => self.cx.map.registrar(Slot::of(&parcel.to)),
        };
        self.send_record(next, &Record::Parcel(parcel));
    }

    fn open_parcel(&mut self, object: &mut Object, contents: Contents) {
        match contents {
            Contents::Batch(sender, items) => self.receive_batch(object, sender, items),
            Contents::Acknowledgement(sender) => {
                self.tenure.whereabouts.learn(&sender);
                self.send_next_batch(object, &sender.object);
            }
            Contents::PlainEffectResult(ticket, result) => {
                self.on_effect_result(object, ticket, result.map_err(Failure::effect_failed));
            }
            Contents::EffectResult(ticket, result) => self.on_effect_result(object, ticket, result),
        }
    }

    fn receive_batch(&mut self, object: &mut Object, sender: Sender, items: Vec<Item>) {
        self.tenure.whereabouts.learn(&sender);
        for item in items {
            let received = |message| Task::Message { from: sender.object.clone(), message };
            let (task, lineage) = match item {
                Item::PlainMessage(message) => (received(message), None),
                Item::PlainReply(call) => (Task::callback(call), None),
                Item::Message(message, lineage) => (received(message), Some(lineage)),
                Item::Reply(call, lineage) => (Task::callback(call), Some(lineage)),
                Item::TracedMessage(message, lineage, trace) => {
                    (received(message), Some(lineage.traced(Some(trace))))
                }
                Item::TracedReply(call, lineage, trace) => {
                    (Task::callback(call), Some(lineage.traced(Some(trace))))
                }
            };
            self.schedule_now(object, &task, lineage);
        }
        self.schedule_now(object, &Task::Acknowledge { to: sender.object }, None);
        let was_unborn = object.life == Life::Unborn;
        self.save(object, Patch::default());
        if was_unborn {
            let map = &self.cx.map;
            let origin = map.has_shard(sender.shard).then(|| map.shard_site(sender.shard));
            self.go_to_birth_site(object, Touch { origin, is_first: true, ..Touch::default() });
        }
    }
}
