//! Mail for an object whose import has yet to end, and whose rows are therefore not whole.
//!
//! It waits in the shard's own rows, so that it need not know how the import ends: by its last
//! page, a delete or a move. Looking whether it has writes nothing.

use std::time::Duration;

use bytes::Bytes;

use super::layout::{HELD_MAIL, Typed, decode, row};
use super::mail::Parcel;
use super::tenure::Owner;
use crate::background::{Job, OBJECT_COST};
use crate::ids::ObjectKey;
use crate::time::Instant;

const REVIEW_GAP: Duration = Duration::from_millis(250);

pub(super) struct MailReview {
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

impl Owner<'_> {
    /// Any order will do, since each sender has only one batch under way.
    pub fn hold_parcel(&mut self, parcel: &Parcel) {
        let name = self.cx.random.u128(..).to_be_bytes();
        self.put(&HELD_MAIL, row(&[parcel.to.as_bytes(), &[0], &name]), parcel);
        self.tenure.held_mail.at.get_or_insert(self.cx.now.instant + REVIEW_GAP);
    }

    pub fn review_held_mail(&mut self) {
        let now = self.cx.now.instant;
        while self.tenure.held_mail.at.is_some_and(|at| at <= now)
            && self.cx.pacer.allows(Job::Reviews, now)
            && !self.is_entry_full()
        {
            let after = self.tenure.held_mail.after.take();
            let next = self.log.space(&HELD_MAIL).under(b"", after.as_deref(), 1).pop();
            let Some((held, parcel)) = next else {
                self.tenure.held_mail.at = after.map(|_| now + REVIEW_GAP);
                return;
            };
            self.cx.pacer.charge(Job::Reviews, now, OBJECT_COST);
            let parcel: Parcel = decode(&parcel);
            if self.is_importing(&parcel.to) {
                self.tenure.held_mail.after = Some(row(&[parcel.to.as_bytes(), &[1]]));
            } else {
                self.remove(&HELD_MAIL, held.clone());
                self.on_parcel(parcel);
                self.tenure.held_mail.after = Some(held);
            }
        }
    }

    fn is_importing(&mut self, key: &ObjectKey) -> bool {
        let Some(object) = self.wake(key) else { return false };
        let is_importing = object.header.importing;
        self.put_back(object);
        is_importing
    }
}
