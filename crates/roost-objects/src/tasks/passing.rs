//! Lets replies pass the messages that wait for a receiver which keeps a failed one.
//!
//! The receiver says so, and withholds its acknowledgement. The sender then goes through what waits,
//! and sends just the replies, a page at a time. No further batch leaves while a page is under way, so
//! replies keep their order, and no message passes one.

use bytes::Bytes;
use roost_api::runtime::Stride;
use roost_storage::Patch;
use roost_types::ids::ObjectKey;
use serde::{Deserialize, Serialize};

use super::Tasks;
use super::mail::{BATCH_BYTES, unsent_prefix};
use crate::messages::{MailContents, MailItem};
use crate::object::Object;
use crate::rows::{PASSING, PatchExt, RowsExt, decode, row};

#[derive(Default, Serialize, Deserialize)]
struct Passing {
    /// No reply waits up to this row.
    searched: Option<Bytes>,
    is_under_way: bool,
    /// The receiver has acknowledged its batch while a page was under way.
    is_acknowledged: bool,
}

fn passing_row(receiver: &ObjectKey) -> Bytes {
    row(&[PASSING, receiver.as_bytes()])
}

impl Tasks<'_, '_> {
    /// Tells `sender` that its batch waits behind a failed message. It may be told many times.
    pub(super) fn report_held_up(&mut self, object: &Object, sender: &ObjectKey) {
        self.dispatch(sender, MailContents::HeldUp(self.sender(object)));
    }

    pub(super) fn on_held_up(&mut self, object: &mut Object, to: &ObjectKey) {
        if self.awaits(object, to) && self.passing(object, to).is_none() {
            self.send_replies(object, to, Passing::default());
            self.save(object, Patch::default());
        }
    }

    /// A reply has joined what waits for `to`.
    pub(super) fn let_reply_pass(&mut self, object: &mut Object, to: &ObjectKey) {
        if let Some(passing) = self.passing(object, to).filter(|it| !it.is_under_way) {
            self.send_replies(object, to, passing);
        }
    }

    pub(super) fn on_replies_received(&mut self, object: &mut Object, to: &ObjectKey) {
        let Some(passing) = self.passing(object, to) else { return };
        if passing.is_acknowledged {
            self.txn.remove(&object.space, passing_row(to));
            self.send_next_batch(object, to);
        } else {
            self.send_replies(object, to, passing);
            self.save(object, Patch::default());
        }
    }

    /// `to` has handled the last batch.
    pub(super) fn on_acknowledged(&mut self, object: &mut Object, to: &ObjectKey) {
        self.doubt_acknowledged_asks(object, to);
        if let Some(passing) = self.passing(object, to) {
            if passing.is_under_way {
                let passing = Passing { is_acknowledged: true, ..passing };
                self.txn.put(&object.space, passing_row(to), &passing);
                return;
            }
            self.txn.remove(&object.space, passing_row(to));
        }
        self.send_next_batch(object, to);
    }

    fn passing(&self, object: &Object, to: &ObjectKey) -> Option<Passing> {
        self.txn.read(&object.space, &passing_row(to))
    }

    fn send_replies(&mut self, object: &mut Object, to: &ObjectKey, mut passing: Passing) {
        let (prefix, after) = (unsent_prefix(to), passing.searched.take());
        let Stride { rows, more_after } =
            self.txn.space(&object.space).page(&prefix, after.as_deref(), BATCH_BYTES);
        let has_more = more_after.is_some();
        passing.searched = more_after.or(rows.last().map(|(row, _)| row.clone())).or(after);
        let items = rows.into_iter().map(|(row, item)| (row, decode::<MailItem>(&item)));
        let (rows, replies): (Vec<_>, Vec<_>) = items.filter(|(_, it)| it.is_reply()).unzip();
        object.header.unsent -= rows.len() as u32;
        // Even an empty page is answered, which brings on the search of the next.
        passing.is_under_way = has_more || !replies.is_empty();
        if passing.is_under_way {
            self.dispatch(to, MailContents::Replies(self.sender(object), replies));
        }
        let patch = rows.into_iter().fold(Patch::default(), Patch::remove);
        self.txn.write(&object.space, patch.with(passing_row(to), &passing));
    }
}
