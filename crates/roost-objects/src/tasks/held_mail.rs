//! Mail for an object whose import has yet to end, and whose rows are therefore not whole.
//!
//! It waits in the shard's own rows, so that it need not know how the import ends: by its last
//! page, a delete or a move. Checking whether it has ended writes nothing. Once it has, the mail joins
//! the object's queue before any of its work runs, at the time when it came.

use std::time::Duration;

use bytes::Bytes;
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::ObjectKey;
use roost_types::time::{Instant, Timestamp};

use super::Tasks;
use crate::messages::Mail;
use crate::object::{Life, Object};
use crate::rows::{HELD_MAIL, RowsExt, decode, number, row};

const REVIEW_GAP: Duration = Duration::from_millis(250);

const RANDOM_NAME_BYTES: usize = size_of::<u128>();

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
    pub fn hold_mail(&mut self, object: &Object, mail: &Mail) {
        let came = object.time(self.txn.cx.now.wall).0.to_be_bytes();
        let name = self.txn.cx.random.u128(..).to_be_bytes();
        self.txn.put(&HELD_MAIL, row(&[mail.to.as_bytes(), &[0], &came, &name]), mail);
        self.state.held_mail.at.get_or_insert(self.txn.cx.now.instant + REVIEW_GAP);
    }

    /// Gives the object as much of its held mail as the entry takes, if its import has ended. Says whether it had any.
    #[inline]
    pub fn open_held_mail(&mut self, object: &mut Object) -> bool {
        self.state.held_mail.at.is_some() && self.open_any_held_mail(object)
    }

    #[cold]
    fn open_any_held_mail(&mut self, object: &mut Object) -> bool {
        if object.life != Life::Here || object.header.is_partly_imported() {
            return false;
        }
        let (prefix, mut last) = (row(&[object.key.as_bytes(), &[0]]), None::<Bytes>);
        loop {
            let next = self.txn.space(&HELD_MAIL).under(&prefix, last.as_deref(), 1).pop();
            let Some((held, mail)) = next else { return last.is_some() };
            if self.txn.is_entry_full() {
                return true;
            }
            // Release 0.5.0 notes no time.
            let name = &held[prefix.len()..];
            let came = (name.len() > RANDOM_NAME_BYTES).then(|| Timestamp(number(name)));
            self.txn.remove(&HELD_MAIL, held.clone());
            self.open_mail(object, decode::<Mail>(&mail).contents, came);
            last = Some(held);
        }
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
