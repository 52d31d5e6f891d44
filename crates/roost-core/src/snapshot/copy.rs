//! One object's rows, away from its shard.
//!
//! A copy fills page by page while deltas keep it current, so every row that it holds is as of its
//! version, and the object is never held still for it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use roost_storage::SharedRows;
use roost_storage::copier::Page;
use roost_types::Context;
use roost_types::wire::snapshot::{Delta, Head, Position, RangeHash, Update};

use super::freshness::{is_fresh, proof_ends};
use super::outline;
use crate::proof::CopyProof;

/// Roughly what a row takes in memory, beyond its bytes.
const ROW_OVERHEAD_BYTES: usize = 120;
/// And what a copy does, with its subscription.
const COPY_OVERHEAD_BYTES: usize = 2500;

pub struct LocalCopy {
    pub head: Head,
    pub rows: Arc<SharedRows>,
    /// Of the keys and values in `rows`.
    pub bytes: usize,
    /// Rows from this key on may be missing, or of an earlier version.
    unread: Option<Bytes>,
    pub proof: CopyProof,
}

impl LocalCopy {
    pub fn empty(head: Head) -> Self {
        let (rows, bytes, proof) = Default::default();
        Self { head, rows, bytes, unread: Some(Bytes::new()), proof }
    }

    /// Starts to fill again at `head`. The rows stay, since pages may say that they are still right.
    pub fn restart(&mut self, head: Head) {
        (self.head, self.unread) = (head, Some(Bytes::new()));
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.rows.0.len() * ROW_OVERHEAD_BYTES + COPY_OVERHEAD_BYTES
    }

    pub fn validate(&self) {
        let sizes = self.rows.starting_at(b"").map(|(key, value)| key.len() + value.len());
        assert_eq!(self.bytes, sizes.sum::<usize>());
    }

    pub fn is_whole(&self) -> bool {
        self.unread.is_none()
    }

    pub fn may_answer(&self, cx: &Context) -> bool {
        self.is_whole() && is_fresh(cx, self.proof.until())
    }

    pub fn outline(&self, page_bytes: usize) -> VecDeque<RangeHash> {
        outline::of(&self.rows, self.bytes, page_bytes)
    }

    pub fn position(&self, outline: VecDeque<RangeHash>) -> Position {
        let (version, unread) = (self.head.version, self.unread.clone());
        Position { version, unread, held_bytes: self.bytes, outline }
    }

    /// Returns whether the delta was the next one.
    pub fn take_delta(&mut self, delta: &Delta) -> bool {
        if !(delta.from..delta.to).contains(&self.head.version) {
            return false;
        }
        for prefix in delta.changes.edits().cleared() {
            let rest = self.rows.starting_at(prefix);
            let doomed = rest.map(|(key, _)| key).take_while(|key| key.starts_with(prefix));
            doomed.map(Vec::from).collect::<Vec<_>>().iter().for_each(|key| self.set(key, None));
        }
        delta.changes.edits().rows().for_each(|(key, value)| self.set(key, value));
        self.head.version = delta.to;
        true
    }

    /// Takes the rest of an update, after its deltas. Returns false if an earlier one went missing.
    pub fn catch_up(&mut self, cx: &Context, update: Update) -> bool {
        let Update { head, unread, page, kept, proof, .. } = update;
        if self.head.version < head.version {
            return false;
        }
        self.proof.extend(proof_ends(cx, proof));
        let is_current = self.head.version == head.version;
        if is_current {
            self.head = head;
        }
        let Some(own) = &self.unread else { return true };
        let Some(start) = unread.filter(|start| start <= own) else { return false };
        is_current && page.is_none_or(|page| self.take_page(&start, &page, &kept))
    }

    /// Makes the page's span hold its rows, the kept chunks and nothing else. Returns false if a
    /// chunk is not as the sender thought.
    fn take_page(&mut self, start: &Bytes, page: &Page, kept: &[RangeHash]) -> bool {
        let is_right = |chunk: &RangeHash| {
            let rows = self.rows.starting_at(&chunk.start);
            outline::matches(chunk, rows.take_while(|(key, _)| chunk.contains(key)))
        };
        if !kept.iter().all(is_right) {
            return false;
        }
        let keys = self.rows.starting_at(start).map(|(key, _)| key);
        let span = keys.take_while(|&key| page.next.as_ref().is_none_or(|next| key < next));
        let doomed = span.filter(|key| !kept.iter().any(|chunk| chunk.contains(key)));
        doomed.map(Vec::from).collect::<Vec<_>>().iter().for_each(|key| self.set(key, None));
        page.rows.iter().for_each(|(key, value)| self.set(key, Some(value)));
        self.unread = page.next.clone().and_then(|next| self.unread.take().max(Some(next)));
        true
    }

    /// Copies the bytes, since a slice would keep its whole packet or log entry in memory.
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let rows = &mut Arc::make_mut(&mut self.rows).0;
        let size = |value: &[u8]| key.len() + value.len();
        let old = rows.get(key).and_then(|row| row.value());
        self.bytes = self.bytes + value.map_or(0, size) - old.map_or(0, size);
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(key),
        }
    }
}
