//! An object's record of the asks that have yet to be answered, for which its deadlines wait.
//!
//! Each has a row, named by its receiver and by the lineage that its reply will have. Release 0.4.0
//! neither writes nor removes such rows. So mail that it may have sent counts as an ask until it is
//! acknowledged, and a row that it may have left behind counts only for a time.

use std::time::Duration;

use bytes::Bytes;
use roost_api::failed::NEVER;
use roost_api::runtime::Rows;
use roost_storage::Patch;
use roost_types::bugs::Bug;
use roost_types::ids::ObjectKey;
use roost_types::time::Timestamp;

use super::Tasks;
use super::mail::awaited_row;
use super::unfinished::{Finding, Unfinished};
use crate::messages::MailItem;
use crate::object::Object;
use crate::rows::{ASKED, AWAITED, Lineage, PatchExt, RowsExt, decode, row};

/// How long an ask from before `finish-upgrade` is waited for.
const UNSURE_ASK_LIFETIME: Duration = Duration::from_hours(1);

/// An object that awaits more receivers than this waits until there are fewer.
const RECEIVERS_SEARCHED: usize = 256;

fn asked_prefix(receiver: &ObjectKey) -> Bytes {
    row(&[ASKED, receiver.as_bytes(), &[0]])
}

/// Its value is the time until which it counts.
pub fn asked_row(receiver: &ObjectKey, reply: Lineage) -> Bytes {
    row(&[&asked_prefix(receiver), &reply.name()])
}

/// `None` if it is no such row.
pub fn receiver_of_ask(row: &[u8]) -> Option<ObjectKey> {
    let (rest, _reply) = row.strip_prefix(ASKED)?.split_last_chunk::<16>()?;
    Bytes::copy_from_slice(rest.strip_suffix(&[0])?).try_into().ok()
}

impl Tasks<'_, '_> {
    /// The value of an [`AWAITED`] row. Unless it is empty, every ask to that receiver has its row.
    pub(super) fn awaited_mark(&self) -> Bytes {
        if self.txn.cx.map.wire_8_in_force() { Bytes::from_static(&[1]) } else { Bytes::new() }
    }

    pub(super) fn record_if_ask(&mut self, object: &Object, to: &ObjectKey, item: &MailItem) {
        let Some(reply) = item.lineage_of_reply_to_it() else { return };
        let until = match self.txn.cx.map.wire_8_in_force() {
            true => NEVER,
            false => object.time(self.txn.cx.now.wall) + UNSURE_ASK_LIFETIME,
        };
        if !Bug::ForgottenAsks.is_planted() {
            self.txn.put(&object.space, asked_row(to, reply), &until);
        }
    }

    /// The reply's callback is in the task queue from now on.
    pub(super) fn on_answered(&mut self, object: &Object, by: &ObjectKey, reply: Lineage) {
        if !Bug::KeptAsks.is_planted() {
            self.txn.remove(&object.space, asked_row(by, reply));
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
            if decode::<Timestamp>(&until) <= object.time(self.txn.cx.now.wall) {
                self.txn.remove(&object.space, row);
                return Finding::Unknown;
            }
            let receiver = receiver_of_ask(&row).expect("the row names an object");
            return Finding::Found(Unfinished::AnswerFrom(receiver));
        }
        let prefix = row(&[AWAITED, &[ObjectKey::TAG]]);
        let awaited = self.txn.space(&object.space).under(&prefix, None, RECEIVERS_SEARCHED);
        let is_cut_short = awaited.len() == RECEIVERS_SEARCHED;
        let mut unsure = awaited.into_iter().filter(|(_, mark)| mark.is_empty() || is_cut_short);
        match unsure.find_map(|(row, _)| row.slice(AWAITED.len()..).try_into().ok()) {
            Some(receiver) => Finding::Found(Unfinished::AnswerFrom(receiver)),
            None => Finding::Nothing,
        }
    }
}
