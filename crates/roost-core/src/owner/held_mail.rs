//! Mail for an object whose import has yet to end, and whose rows are therefore not whole.
//!
//! It waits in the shard's own rows, so that it need not know how the import ends: by its last
//! page, a delete or a move. Looking whether it has writes nothing.

use std::time::Duration;

use super::layout::{HELD_MAIL, Typed, decode, row};
use super::mail::Parcel;
use super::tenure::Owner;
use crate::ids::ObjectKey;

const REVIEW_GAP: Duration = Duration::from_millis(250);

impl Owner<'_> {
    /// Any order will do, since each sender has only one batch under way.
    pub fn hold_parcel(&mut self, parcel: &Parcel) {
        let name = self.cx.random.u128(..).to_be_bytes();
        self.put(&HELD_MAIL, row(&[parcel.to.as_bytes(), &[0], &name]), parcel);
        self.tenure.review_mail_at.get_or_insert(self.cx.now.instant + REVIEW_GAP);
    }

    pub fn review_held_mail(&mut self) {
        let now = self.cx.now.instant;
        if self.tenure.review_mail_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let mut after = None;
        loop {
            let next = self.log.space(&HELD_MAIL).under(b"", after.as_deref(), 1).pop();
            let Some((held, parcel)) = next else { return };
            self.tenure.review_mail_at = Some(now + REVIEW_GAP);
            if self.is_entry_full() {
                return;
            }
            let parcel: Parcel = decode(&parcel);
            if self.is_importing(&parcel.to) {
                after = Some(row(&[parcel.to.as_bytes(), &[1]]));
            } else {
                self.remove(&HELD_MAIL, held.clone());
                self.on_parcel(parcel);
                after = Some(held);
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
