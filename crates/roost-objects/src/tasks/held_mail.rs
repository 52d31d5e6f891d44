//! Mail for an object whose import has yet to end, and whose rows are therefore not whole.
//!
//! It waits in the shard's own rows, so that it need not know how the import ends: by its last
//! page, a delete or a move. Checking whether it has ended writes nothing.

use std::time::Duration;

use bytes::Bytes;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::Tasks;
use crate::messages::Mail;
use crate::rows::{HELD_MAIL, RowsExt, decode, row};

const REVIEW_GAP: Duration = Duration::from_millis(250);

pub struct MailReview {
    /// `None` if no mail is held.
    at: Option<Instant>,
    /// How far the review that is under way has come.
    after: Option<Bytes>,
}

impl MailReview {
    pub fn due(at: Instant) -> Self {
        Self { at: Some(at), after: None }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.at
    }
}

impl Tasks<'_, '_> {
    /// Keeps the mail until the import ends. Its order does not matter, since each sender has only
    /// one batch under way.
    pub fn hold_mail(&mut self, mail: &Mail) {
        let name = self.txn.cx.random.u128(..).to_be_bytes();
        self.txn.put(&HELD_MAIL, row(&[mail.to.as_bytes(), &[0], &name]), mail);
        self.state.held_mail.at.get_or_insert(self.txn.cx.now.instant + REVIEW_GAP);
    }

    /// The next held mail to look at, with its row, while a review is under way.
    pub fn next_held_mail(&mut self) -> Option<(Bytes, Mail)> {
        let (review, txn) = (&mut self.state.held_mail, &mut *self.txn);
        let now = txn.cx.now.instant;
        if review.at? > now || !txn.cx.scheduler.allows(Job::Reviews, now) || txn.is_entry_full() {
            return None;
        }
        let after = review.after.take();
        let Some((held, mail)) =
            txn.space(&HELD_MAIL).under(&[ObjectKey::TAG], after.as_deref(), 1).pop()
        else {
            review.at = after.map(|_| now + REVIEW_GAP);
            return None;
        };
        txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST);
        Some((held, decode(&mail)))
    }

    /// Leaves all the object's mail for the next review.
    pub fn skip_held_mail(&mut self, to: &ObjectKey) {
        self.state.held_mail.after = Some(row(&[to.as_bytes(), &[1]]));
    }

    pub fn release_held_mail(&mut self, held: Bytes) {
        self.txn.remove(&HELD_MAIL, held.clone());
        self.state.held_mail.after = Some(held);
    }
}
