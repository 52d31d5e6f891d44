//! One object's rows, away from its shard.
//!
//! A copy fills page by page while steps keep it current, so every row that it holds is as of its
//! version, and the object is never held still for it.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use super::freshness::is_fresh;
use super::letter::{Head, Position, Step, Update};
use crate::context::Context;
use crate::copier::Page;
use crate::storage::MemoryStore;
use crate::time::Instant;

/// Roughly what a row takes in memory, beyond its bytes.
const ROW_OVERHEAD_BYTES: usize = 120;

pub struct LocalCopy {
    pub head: Head,
    pub rows: Arc<MemoryStore>,
    /// Of the keys and values in `rows`.
    pub bytes: usize,
    /// Rows from this key on may be missing.
    unread: Option<Bytes>,
    pub fresh_until: Instant,
}

impl LocalCopy {
    pub fn empty(head: Head) -> Self {
        let (rows, bytes, fresh_until) = Default::default();
        Self { head, rows, bytes, unread: Some(Bytes::new()), fresh_until }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.rows.0.len() * ROW_OVERHEAD_BYTES
    }

    pub fn is_whole(&self) -> bool {
        self.unread.is_none()
    }

    pub fn may_answer(&self, cx: &Context) -> bool {
        self.is_whole() && is_fresh(cx, self.fresh_until)
    }

    pub fn position(&self) -> Position {
        Position { version: self.head.version, unread: self.unread.clone(), held_bytes: self.bytes }
    }

    /// Returns whether the step was the next one.
    pub fn take_step(&mut self, step: &Step) -> bool {
        if !(step.from..step.to).contains(&self.head.version) {
            return false;
        }
        for prefix in &step.changes.cleared {
            let rest =
                self.rows.0.range::<[u8], _>((Bound::Included(&prefix[..]), Bound::Unbounded));
            let doomed = rest.map(|(key, _)| key).take_while(|key| key.starts_with(prefix));
            doomed.cloned().collect::<Vec<_>>().iter().for_each(|key| self.set(key, None));
        }
        step.changes.rows.iter().for_each(|(key, value)| self.set(key, value.as_deref()));
        self.head.version = step.to;
        true
    }

    /// Takes the rest of an update, after its steps. Returns false if an earlier one went missing.
    pub fn catch_up(&mut self, cx: &Context, update: Update) -> bool {
        let Update { head, unread, page, stamp, fresh_for, .. } = update;
        if self.head.version < head.version {
            return false;
        }
        self.fresh_until = self.fresh_until.max(stamp.proves_until(cx, fresh_for));
        let is_current = self.head.version == head.version;
        if is_current {
            self.head = head;
        }
        let Some(own) = &self.unread else { return true };
        if unread.is_none_or(|expected| *own < expected) {
            return false;
        }
        page.filter(|_| is_current).inspect(|page| self.take_page(page));
        is_current
    }

    fn take_page(&mut self, page: &Page) {
        page.rows.iter().for_each(|(key, value)| self.set(key, Some(value)));
        self.unread = page.next.clone().and_then(|next| self.unread.take().max(Some(next)));
    }

    /// Copies the bytes, since a slice would keep its whole packet or log entry in memory.
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let rows = &mut Arc::make_mut(&mut self.rows).0;
        let size = |value: &[u8]| key.len() + value.len();
        let old = match value.map(Bytes::copy_from_slice) {
            Some(value) => rows.insert(Bytes::copy_from_slice(key), value),
            None => rows.remove(key),
        };
        self.bytes = self.bytes + value.map_or(0, size) - old.as_deref().map_or(0, size);
    }
}
