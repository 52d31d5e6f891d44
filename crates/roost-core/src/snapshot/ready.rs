//! The snapshot reads that wait for a reader's thread. None waits long, and a caller or an object
//! with many is the one that waits.
//!
//! While nobody waits long it is a plain queue, which costs a read nothing.

use std::collections::VecDeque;
use std::time::Duration;

use roost_api::runtime::Caller;
use roost_types::collections::{FairLines, Line};
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::local::QueuedRead;

/// Reads are served in the order in which they came until one has waited this long.
const SHARED_AFTER: Duration = Duration::from_millis(5);
/// A search for late reads visits every line.
const SEARCH_EVERY: Duration = Duration::from_millis(50);

type ByObject<C> = FairLines<ObjectKey, VecDeque<QueuedRead<C>>>;

pub(super) struct ReadyReads<C> {
    /// Those that were ahead, which have had their turn once.
    released: VecDeque<QueuedRead<C>>,
    /// Older than all in `recent`. By tenant and caller, and then by object.
    shared: FairLines<(String, Caller), ByObject<C>>,
    recent: VecDeque<QueuedRead<C>>,
    searched: Instant,
}

impl<C> Default for ReadyReads<C> {
    fn default() -> Self {
        let (released, shared, recent, searched) = Default::default();
        Self { released, shared, recent, searched }
    }
}

impl<C> ReadyReads<C> {
    pub fn is_empty(&self) -> bool {
        self.released.is_empty() && self.shared.is_empty() && self.recent.is_empty()
    }

    pub fn push(&mut self, read: QueuedRead<C>) {
        self.recent.push_back(read);
    }

    pub fn release(&mut self, reads: &mut VecDeque<QueuedRead<C>>) {
        self.released.append(reads);
    }

    pub fn pop(&mut self, now: Instant) -> Option<QueuedRead<C>> {
        self.share_if_behind(now);
        self.released.pop().or_else(|| self.shared.pop()).or_else(|| self.recent.pop())
    }

    pub fn take_late(&mut self, now: Instant) -> Vec<QueuedRead<C>> {
        let mut late = Vec::new();
        if now - self.searched >= SEARCH_EVERY {
            self.searched = now;
            self.share_if_behind(now);
            self.released.take_late(&|read| now >= read.late_at, &mut late);
            self.shared.take_late(&|read| now >= read.late_at, &mut late);
        }
        late
    }

    fn share_if_behind(&mut self, now: Instant) {
        let is_late = self.recent.front().is_some_and(|read| now - read.queued >= SHARED_AFTER);
        if is_late || !self.shared.is_empty() {
            for read in self.recent.drain(..) {
                let tenant = read.question.object.tenant().to_owned();
                let of_caller = self.shared.join((tenant, read.question.caller.clone()));
                of_caller.join(read.question.object.clone()).push_back(read);
            }
        }
    }
}
