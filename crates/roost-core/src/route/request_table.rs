//! All of a gateway's pending requests, and their timeouts.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::time::{Instant, earliest};

use super::pending::{PendingRequest, Stage};

/// Timers are checked by a sweep, so that a request that needs none pays for none.
const SWEEP_GAP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct RequestTable {
    /// By the name of the first try. Boxed, since a place in the table is cold in the processor's cache,
    /// and the block that was freed last is not.
    waiting: Map<u64, Box<PendingRequest>>,
    sweep_at: Option<Instant>,
}

impl RequestTable {
    pub fn iter(&self) -> impl Iterator<Item = &PendingRequest> {
        self.waiting.values().map(Box::as_ref)
    }

    pub fn take(&mut self, id: u64) -> Option<Box<PendingRequest>> {
        self.waiting.remove(&id)
    }

    /// Keeps the request at `stage` for `span`, or until its deadline.
    pub fn wait(
        &mut self,
        cx: &Context,
        id: u64,
        mut pending: Box<PendingRequest>,
        stage: Stage,
        span: Duration,
    ) {
        (pending.stage, pending.due) = (stage, pending.deadline.min(cx.now.instant + span));
        self.sweep_at = earliest(self.sweep_at, pending.due);
        self.put_back(id, pending);
    }

    /// For a request that was taken, and goes on waiting as it was.
    pub fn put_back(&mut self, id: u64, pending: Box<PendingRequest>) {
        assert!(self.waiting.insert(id, pending).is_none(), "a client would get no response");
    }

    /// Resumes the requests that are `wanted`.
    pub fn resume(&mut self, now: Instant, wanted: impl Fn(&PendingRequest) -> bool) {
        for pending in self.waiting.values_mut().filter(|it| wanted(it)) {
            (pending.stage, pending.due) = (Stage::Resumed, pending.deadline.min(now));
            self.sweep_at = Some(now);
        }
    }

    /// Resumes the request if it is still parked, now that its object has been found.
    pub fn unpark(&mut self, now: Instant, id: u64) {
        if let Some(pending) = self.waiting.get_mut(&id).filter(|it| it.stage == Stage::Parked) {
            pending.misled_by = None;
            (pending.stage, pending.due) = (Stage::Resumed, pending.deadline.min(now));
            self.sweep_at = Some(now);
        }
    }

    /// The requests whose wait is over, oldest first.
    pub fn take_due(&mut self, now: Instant) -> Vec<(u64, Box<PendingRequest>)> {
        if self.sweep_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let mut due: Vec<_> = self.waiting.extract_if(|_, pending| pending.due <= now).collect();
        due.sort_unstable_by_key(|&(id, _)| id);
        self.waiting.shrink_to(4 * (self.waiting.len() + due.len()) + 1024);
        let next_due = self.waiting.values().map(|pending| pending.due).min();
        self.sweep_at = next_due.map(|due| due.max(now + SWEEP_GAP));
        due
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.sweep_at
    }

    /// `in_windows` are the ids that wait for a place. Returns the memory that all requests pin.
    pub fn validate(&self, in_windows: &[u64]) -> usize {
        assert!(self.waiting.is_empty() || self.sweep_at.is_some(), "nothing would time out");
        assert!(self.iter().all(|it| it.due <= it.deadline), "a request waits beyond its deadline");
        let held = self.iter().filter(|it| it.stage == Stage::Held).count();
        let in_windows = Vec::from_iter(in_windows.iter().filter_map(|id| self.waiting.get(id)));
        let are_held = in_windows.iter().all(|it| it.stage == Stage::Held);
        assert!(are_held && in_windows.len() == held, "a request would be sent twice or never");
        self.iter().map(PendingRequest::bytes).sum()
    }
}
