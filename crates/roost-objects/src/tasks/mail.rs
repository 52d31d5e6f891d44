//! Messages between objects: each delivered once, and in order for each pair of objects.
//!
//! The channel makes each hop happen once. Order comes from having one batch under way for each
//! pair: the next leaves when the receiver has handled the last. That needs no counters, so it
//! survives the deletion of either end, and a slow or failing receiver holds its senders back.

use bytes::Bytes;
use roost_api::runtime::{Call, Failure, Message};
use roost_storage::Patch;
use roost_types::ids::ObjectKey;
use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::Task;
use crate::messages::{Mail, MailContents, MailItem, MailSender};
use crate::object::Object;
use crate::rows::{AWAITED, Lineage, LineageStep, PatchExt, RowsExt, UNSENT, decode, row};

pub(super) const BATCH_BYTES: usize = 64 << 10;

pub(super) fn awaited_row(receiver: &ObjectKey) -> Bytes {
    row(&[AWAITED, receiver.as_bytes()])
}

pub fn unsent_prefix(receiver: &ObjectKey) -> Bytes {
    row(&[UNSENT, receiver.as_bytes(), &[0]])
}

impl Tasks<'_, '_> {
    /// Whether messages to `receiver` are under way.
    pub(super) fn awaits(&self, object: &Object, receiver: &ObjectKey) -> bool {
        self.txn.read::<()>(&object.space, &awaited_row(receiver)).is_some()
    }

    pub fn send_message(&mut self, object: &mut Object, lineage: Lineage, message: Message) {
        match ObjectKey::new(object.key.tenant(), &message.to.class, &message.to.id) {
            Ok(to) => self.send_item(object, &to, MailItem::message(message, lineage)),
            // The SDK fails the turn of such a message, unless a callback will hear of it.
            Err(invalid) => {
                let failure = Failure::BadArguments(invalid.to_string());
                let _span = lineage.trace.map(|it| it.span().entered());
                tracing::warn!(object = ?object.key, ?failure, "a message had no valid receiver");
                if let Some(callback) = message.reply {
                    let task = Task::callback(callback.call(Err(&failure)));
                    self.schedule_now(object, &task, Some(lineage.then(LineageStep::Reply)));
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
        self.send_item(object, to, MailItem::reply(call, lineage.then(LineageStep::Reply)));
    }

    fn send_item(&mut self, object: &mut Object, to: &ObjectKey, item: MailItem) {
        self.record_if_ask(object, to, &item, true);
        if self.awaits(object, to) {
            let row = row(&[&unsent_prefix(to), &object.header.next_serial().to_be_bytes()]);
            object.header.unsent += 1;
            self.txn.write(&object.space, Patch::default().with(row, &item));
            if item.is_reply() {
                self.let_reply_pass(object, to);
            }
        } else {
            object.header.awaited += 1;
            let mark = self.awaited_mark();
            self.txn.write(&object.space, Patch::default().put(awaited_row(to), mark));
            self.dispatch(to, MailContents::Batch(self.sender(object), vec![item]));
        }
    }

    pub(super) fn acknowledge_mail(&mut self, object: &Object, to: &ObjectKey) {
        self.dispatch(to, MailContents::Acknowledgement(self.sender(object)));
    }

    /// Sends what waits for `to`, which has acknowledged the last batch.
    pub(super) fn send_next_batch(&mut self, object: &mut Object, to: &ObjectKey) {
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
            let items: Vec<_> = rows.iter().map(|(_, item)| decode(item)).collect();
            if self.may_have_unrecorded_asks(object, to) {
                items.iter().for_each(|item| self.record_if_ask(object, to, item, false));
            }
            self.dispatch(to, MailContents::Batch(self.sender(object), items));
            patch.rows.extend(rows.into_iter().map(|(row, _)| (row, None)));
        }
        self.save(object, patch);
    }

    /// Empty only if nothing waits.
    fn next_unsent(&self, object: &Object, to: &ObjectKey) -> Vec<(Bytes, Bytes)> {
        let (space, prefix) = (self.txn.space(&object.space), unsent_prefix(to));
        let mut page = space.page(&prefix, None, BATCH_BYTES);
        while let Some(after) = page.more_after.take().filter(|_| page.rows.is_empty()) {
            page = space.page(&prefix, Some(&after), BATCH_BYTES);
        }
        page.rows
    }

    pub fn sender(&self, object: &Object) -> MailSender {
        MailSender { object: object.key.clone(), shard: self.txn.shard }
    }

    pub(super) fn dispatch(&mut self, to: &ObjectKey, contents: MailContents) {
        self.post(Mail { to: to.clone(), contents });
    }

    /// It `came` just now, unless it has been held.
    pub fn open_mail(
        &mut self,
        object: &mut Object,
        contents: MailContents,
        came: Option<Timestamp>,
    ) {
        match contents {
            MailContents::Batch(sender, items) => {
                self.receive_items(object, &sender, items, came);
                self.schedule_now(object, &Task::Acknowledge { to: sender.object }, None);
                self.save(object, Patch::default());
            }
            MailContents::Acknowledgement(sender) => {
                self.state.addressing.learn(&sender.object, sender.shard);
                self.on_acknowledged(object, &sender.object);
            }
            MailContents::HeldUp(sender) => self.on_held_up(object, &sender.object),
            MailContents::Replies(sender, replies) => {
                self.receive_items(object, &sender, replies, came);
                self.dispatch(&sender.object, MailContents::RepliesReceived(self.sender(object)));
                self.save(object, Patch::default());
            }
            MailContents::RepliesReceived(sender) => {
                self.on_replies_received(object, &sender.object)
            }
            MailContents::Owed(sender, replies) => self.on_owed(object, &sender.object, &replies),
            MailContents::WhatIsOwed(sender) => self.on_asked_what_is_owed(object, &sender.object),
            MailContents::NothingOwed(sender) => self.on_nothing_owed(object, &sender.object),
            MailContents::PlainEffectResult(ticket, result) => {
                self.on_effect_result(object, ticket, result.map_err(Failure::effect_failed));
            }
            MailContents::EffectResult(ticket, result) => {
                self.on_effect_result(object, ticket, result)
            }
        }
    }

    fn receive_items(
        &mut self,
        object: &mut Object,
        sender: &MailSender,
        items: Vec<MailItem>,
        came: Option<Timestamp>,
    ) {
        self.state.addressing.learn(&sender.object, sender.shard);
        for item in items {
            let is_doubtful = self.take_doubt(object, &sender.object, &item);
            let received = |message| Task::Message { from: sender.object.clone(), message };
            let (task, lineage) = match item {
                MailItem::PlainMessage(message) => (received(message), None),
                MailItem::PlainReply(call) => (Task::callback(call), None),
                MailItem::Message(message, lineage) => (received(message), Some(lineage)),
                MailItem::Reply(call, lineage) => (Task::callback(call), Some(lineage)),
                MailItem::TracedMessage(message, lineage, trace) => {
                    (received(message), Some(lineage.traced(Some(trace))))
                }
                MailItem::TracedReply(call, lineage, trace) => {
                    (Task::callback(call), Some(lineage.traced(Some(trace))))
                }
            };
            if is_doubtful {
                self.keep_doubtful(object, &task, lineage);
            } else if let Some(came) = came {
                object.awaited_task = Some(self.schedule(object, came, &task, lineage));
            } else {
                self.schedule_now(object, &task, lineage);
            }
            if matches!(task, Task::Message { .. }) {
                object.mail.on_arrival();
            } else if let Some(reply) = lineage {
                self.on_answered(object, &sender.object, reply);
            }
        }
        self.slow_sender_if_swamped(object, sender.shard);
    }
}
