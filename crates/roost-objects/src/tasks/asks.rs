//! An object's record of the asks that have yet to be answered, for which its deadlines wait.
//!
//! Each has a row, named by its receiver and by the lineage that its reply will have. A timer that is put
//! back asks again under its lineage, so the row counts such *twins*.
//!
//! Release 0.4.0 neither wrote nor removed such rows. So mail that it sent counts as an ask until it is
//! acknowledged, and a row that it may have left behind is *unsure*. That counts until its receiver says
//! that it owes nothing, and receivers tell of the asks that have no row (`old_asks`).

use bytes::Bytes;
use roost_api::failed::NEVER;
use roost_api::runtime::Rows;
use roost_storage::Patch;
use roost_types::bugs::Bug;
use roost_types::ids::ObjectKey;
use roost_types::time::Timestamp;
use roost_types::{codec, trace};

use super::Tasks;
use super::blocked::blocked_message_in;
use super::mail::awaited_row;
use super::queue::Task;
use super::unfinished::{Finding, Unfinished};
use crate::messages::{MailContents, MailItem};
use crate::object::Object;
use crate::rows::{
    ASKED, AWAITED, AnswerPromise, Lineage, LineageStep, PROMISE, PatchExt, RowsExt, TASK, UNSENT,
    all_under, decode, decode_with_tail, row,
};

/// An object that awaits more receivers than this waits until there are fewer.
const RECEIVERS_SEARCHED: usize = 256;

fn asked_prefix(receiver: &ObjectKey) -> Bytes {
    row(&[ASKED, receiver.as_bytes(), &[0]])
}

/// Its value is [`NEVER`], or else the ask is unsure. Its tail is how many more asks share it.
pub fn asked_row(receiver: &ObjectKey, reply: Lineage) -> Bytes {
    row(&[&asked_prefix(receiver), &reply.name()])
}

/// `None` if it is no such row.
pub fn receiver_of_ask(row: &[u8]) -> Option<ObjectKey> {
    let (rest, _reply) = row.strip_prefix(ASKED)?.split_last_chunk::<16>()?;
    Bytes::copy_from_slice(rest.strip_suffix(&[0])?).try_into().ok()
}

/// The asker, the receiver and the lineage of the reply, if one of the object's rows shows an open ask.
pub fn ask_in(
    object: &ObjectKey,
    row: &[u8],
    value: &Bytes,
) -> Option<(ObjectKey, ObjectKey, Lineage)> {
    if let Some(rest) = row.strip_prefix(UNSENT) {
        let other =
            Bytes::copy_from_slice(rest.split(|&byte| byte == 0).next()?).try_into().ok()?;
        return match codec::decode(value).ok()? {
            MailItem::Reply(_, reply) | MailItem::TracedReply(_, reply, _) => {
                Some((other, object.clone(), reply))
            }
            item => Some((object.clone(), other, item.lineage_of_reply_to_it()?)),
        };
    }
    let (asker, asked) = if row.starts_with(PROMISE) {
        let AnswerPromise::Reply { to, lineage, .. } = codec::decode(value).ok()? else {
            return None;
        };
        (to, lineage)
    } else {
        let (task, lineage) = match row.starts_with(TASK) {
            true => trace::decode_row(value).ok()?.0,
            false => blocked_message_in(row, value).map(|(_, task, it)| (task, Some(it)))?,
        };
        let Task::Message { from, message } = task else { return None };
        (from, message.reply.and(lineage)?)
    };
    Some((asker, object.clone(), asked.then(LineageStep::Reply)))
}

impl Tasks<'_, '_> {
    /// The value of an [`AWAITED`] row. Unless it is empty, every ask to that receiver has its row.
    pub(super) fn awaited_mark(&self) -> Bytes {
        if Bug::AsksOf0_4.is_planted() { Bytes::new() } else { Bytes::from_static(&[1]) }
    }

    /// Unless the item `is_new`, it may have been recorded already.
    pub(super) fn record_if_ask(
        &mut self,
        object: &Object,
        to: &ObjectKey,
        item: &MailItem,
        is_new: bool,
    ) {
        let Some(reply) = item.lineage_of_reply_to_it() else { return };
        let row = asked_row(to, reply);
        let twins =
            self.twins_of_ask(object, &row).map_or(0, |it| it.saturating_add(is_new.into()));
        // Release 0.5.0 wrote an unsure row for as long as it ran beside 0.4.0.
        let until = if Bug::KeptAsks.is_planted() { Timestamp::default() } else { NEVER };
        if !Bug::ForgottenAsks.is_planted() && !Bug::AsksOf0_4.is_planted() {
            self.txn.put(&object.space, row, &(until, twins));
        }
    }

    /// The reply's callback is in the task queue from now on.
    pub(super) fn on_answered(&mut self, object: &Object, by: &ObjectKey, reply: Lineage) {
        let row = asked_row(by, reply);
        match self.twins_of_ask(object, &row) {
            _ if Bug::KeptAsks.is_planted() => {}
            Some(twins @ 1..) => _ = self.txn.put(&object.space, row, &(NEVER, twins - 1)),
            _ => _ = self.txn.remove(&object.space, row),
        }
    }

    /// `None` unless the row is of a sure ask.
    fn twins_of_ask(&self, object: &Object, row: &[u8]) -> Option<u32> {
        let (until, twins): (Timestamp, _) =
            decode_with_tail(&self.txn.space(&object.space).get(row)?);
        (until == NEVER).then_some(twins)
    }

    /// A reply may have passed this news, so the asks are unsure.
    pub(super) fn on_owed(&mut self, object: &Object, by: &ObjectKey, replies: &[Lineage]) {
        for &reply in replies.iter().filter(|_| object.header.schema.is_some()) {
            let row = asked_row(by, reply);
            if self.txn.space(&object.space).get(&row).is_none() {
                self.txn.put(&object.space, row, &Timestamp::default());
            }
        }
    }

    /// The batch that `by` has just handled may have had asks with no rows.
    pub(super) fn doubt_acknowledged_asks(&mut self, object: &Object, by: &ObjectKey) {
        if self.may_have_unrecorded_asks(object, by) && !Bug::AsksOf0_4.is_planted() {
            self.on_owed(object, by, &[Lineage::from_name(&"any ask")]);
        }
    }

    /// The asker asks again whenever it changes, as it does with each reply, so only a no needs saying.
    pub(super) fn on_asked_what_is_owed(&mut self, object: &Object, asker: &ObjectKey) {
        let rows = self.txn.space(&object.space);
        let is_for_asker = |(row, value): (Bytes, Bytes)| {
            ask_in(&object.key, &row, &value).is_some_and(|it| it.0 == *asker)
        };
        if !self.awaits(object, asker) && !all_under(&rows, PROMISE).any(is_for_asker) {
            self.dispatch(asker, MailContents::NothingOwed(self.sender(object)));
        }
    }

    /// Any ask that has been sent since the question is sure.
    pub(super) fn on_nothing_owed(&mut self, object: &mut Object, by: &ObjectKey) {
        let (rows, prefix) = (self.txn.space(&object.space), asked_prefix(by));
        let unsure = all_under(&rows, &prefix).filter(|it| decode::<Timestamp>(&it.1) != NEVER);
        let patch = unsure.map(|it| it.0).fold(Patch::default(), Patch::remove);
        drop(rows);
        if !patch.rows.is_empty() {
            self.save(object, patch);
        }
    }

    /// Their replies are still delivered, if they come.
    pub(super) fn stop_waiting_for_answers(&mut self, object: &Object) {
        self.txn.write(&object.space, Patch::clearing(ASKED));
    }

    pub(super) fn may_have_unrecorded_asks(&self, object: &Object, to: &ObjectKey) -> bool {
        self.txn.space(&object.space).get(&awaited_row(to)).is_some_and(|mark| mark.is_empty())
    }

    pub(super) fn may_await_answer_from(&self, object: &Object, other: &ObjectKey) -> bool {
        !self.txn.space(&object.space).under(&asked_prefix(other), None, 1).is_empty()
            || self.may_have_unrecorded_asks(object, other)
    }

    pub(super) fn find_open_ask(&mut self, object: &Object) -> Finding {
        let first = self.txn.space(&object.space).under(ASKED, None, 1).pop();
        if let Some((row, until)) = first {
            let receiver = receiver_of_ask(&row).expect("the row names an object");
            // Only once it has handled them all does the receiver know of every ask.
            if decode::<Timestamp>(&until) != NEVER && !self.awaits(object, &receiver) {
                self.dispatch(&receiver, MailContents::WhatIsOwed(self.sender(object)));
            }
            return Finding::Found(Unfinished::AnswerFrom(receiver));
        }
        let prefix = row(&[AWAITED, &[ObjectKey::TAG]]);
        let awaited = self.txn.space(&object.space).under(&prefix, None, RECEIVERS_SEARCHED);
        let is_cut_short = awaited.len() == RECEIVERS_SEARCHED;
        let mut unsure = awaited.into_iter().filter(|(_, mark)| mark.is_empty() || is_cut_short);
        match unsure.find_map(|(row, _)| row.slice(AWAITED.len()..).try_into().ok()) {
            Some(receiver) => Finding::Found(Unfinished::AnswerFrom(receiver)),
            None if self.txn.cx.map.has_skipped_0_5() => Finding::Found(Unfinished::Upgrade),
            None => Finding::Nothing,
        }
    }
}
