//! Which requests a shard refuses while its disks are nearly full.
//!
//! Timers, messages and the results of effects go on, so that what was begun ends.
//!
//! So do removals. But one under a key leaves a record even if it finds nothing to remove, and
//! without that record a repeat could remove what was written since. So what removals add comes out
//! of a small allowance, which lets a clean-up run again and cannot fill a disk.

use roost_api::runtime::{Changes, Rows};
use roost_types::request::Request;
use roost_types::time::Instant;

use crate::leader::Owner;
use crate::object::Object;
use crate::rows::{DATA_PREFIX, MIN_LIFETIME, row};

/// A turn that removes rows may write this much beside, such as a list's new start.
const BOOKKEEPING_BYTES: usize = 256;

/// About what a key's record takes beside its text and its answer.
const RECORD_BYTES: usize = 128;
/// What removals may add to a shard within the time that a key lasts.
const ALLOWANCE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct RemovalAllowance {
    spent: usize,
    renews_at: Instant,
}

impl RemovalAllowance {
    fn take(&mut self, now: Instant, bytes: usize) -> bool {
        if now >= self.renews_at {
            *self = Self { spent: 0, renews_at: now + MIN_LIFETIME };
        }
        let fits = self.spent + bytes <= ALLOWANCE_BYTES;
        if fits {
            self.spent += bytes;
        }
        fits
    }
}

impl Owner<'_> {
    /// Even a refusal adds data if it is kept under a key. A read may migrate its object, once.
    pub fn disks_admit(
        &mut self,
        object: &Object,
        request: &Request,
        changes: &Changes,
        answer_bytes: usize,
    ) -> bool {
        if !request.operation.writes() || self.may_grow(object) {
            return true;
        }
        let Changes { delete, rows, timers, messages, effects, .. } = changes;
        let written = rows.iter().filter_map(|(key, value)| Some(key.len() + value?.len()));
        let written: usize = written.sum();
        if timers.values().any(Option::is_some) || messages.len() + effects.len() > 0 {
            return false;
        }
        if !delete && rows.iter().all(|(_, value)| value.is_some()) {
            return written == 0 && request.key.is_none();
        }
        let kept_answer = request.key.as_ref().map_or(0, |_| answer_bytes);
        let added = match self.bytes_freed_by(object, changes) {
            0 => {
                let id_bytes = object.key.id().len();
                let record =
                    request.key.as_ref().map(|key| RECORD_BYTES + id_bytes + key.text.len());
                written + kept_answer + record.unwrap_or(0)
            }
            freed => kept_answer.saturating_sub(freed + BOOKKEEPING_BYTES),
        };
        written <= BOOKKEEPING_BYTES && self.state.removals.take(self.txn.cx.now.instant, added)
    }

    /// A deleted object counts as one record, so that its rows need not be read.
    fn bytes_freed_by(&self, object: &Object, changes: &Changes) -> usize {
        if object.header.schema.is_none() && !object.is_kept() {
            return 0;
        }
        if changes.delete {
            return RECORD_BYTES;
        }
        let stored = self.txn.space(&object.space);
        let removed = changes.rows.iter().filter(|(_, value)| value.is_none());
        removed
            .filter_map(|(key, _)| Some(key.len() + stored.get(&row(&[DATA_PREFIX, key]))?.len()))
            .sum()
    }

    /// Roost's own objects always may, or no node could be added.
    pub fn may_grow(&self, object: &Object) -> bool {
        object.key.is_roosts_own() || self.txn.log().may_grow(self.txn.cx)
    }
}
