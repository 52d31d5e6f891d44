//! All of a gateway's pending requests, and their timeouts.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::time::{Instant, earliest};

use super::backlog::{Backlog, Pace};
use super::pending::{PendingRequest, Stage};

/// Timers are checked by a sweep, so that a request that needs none pays for none.
const SWEEP_GAP: Duration = Duration::from_millis(5);
/// A backlog that is answered slowly still leaves, evenly, within this. So a failover ends in 2 s.
const LONGEST_BACKLOG: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct RequestTable {
    /// By the name of the first try. Boxed, since a place in the table is cold in the processor's cache,
    /// and the block that was freed last is not.
    waiting: Map<u64, Box<PendingRequest>>,
    sweep_at: Option<Instant>,
    /// Whatever it counts as in flight is in `waiting`.
    backlog: Backlog,
}

impl RequestTable {
    pub fn get(&self, id: u64) -> Option<&PendingRequest> {
        self.waiting.get(&id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = &PendingRequest> {
        self.waiting.values().map(Box::as_ref)
    }

    pub fn take(&mut self, id: u64) -> Option<Box<PendingRequest>> {
        self.backlog.on_ended(id);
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

    /// Moves the requests that are `wanted` to the backlog.
    pub fn requeue(
        &mut self,
        cx: &mut Context,
        wanted: impl Fn(&Context, &PendingRequest) -> bool,
    ) {
        for (&id, pending) in &mut self.waiting {
            if wanted(cx, pending) {
                let due = join_backlog(cx, &mut self.backlog, id, pending);
                self.sweep_at = earliest(self.sweep_at, due);
            }
        }
    }

    /// Has the requests that are `wanted` tried again at once.
    pub fn hasten(&mut self, now: Instant, wanted: impl Fn(&PendingRequest) -> bool) {
        for pending in self.waiting.values_mut().filter(|it| wanted(it)) {
            (pending.stage, pending.due) = (Stage::BackingOff, pending.deadline.min(now));
            self.sweep_at = Some(now);
        }
    }

    /// Moves the request to the backlog if it is still parked, now that its object has been found.
    pub fn unpark(&mut self, cx: &mut Context, id: u64) {
        if let Some(pending) = self.waiting.get_mut(&id).filter(|it| it.stage == Stage::Parked) {
            pending.misled_by = None;
            let due = join_backlog(cx, &mut self.backlog, id, pending);
            self.sweep_at = earliest(self.sweep_at, due);
        }
    }

    /// The next request that may leave the backlog. The caller then calls [`Self::on_released`].
    pub fn release(&mut self) -> Option<(u64, Box<PendingRequest>, Pace)> {
        loop {
            let (id, pace) = self.backlog.pop()?;
            if self.is_at(id, Stage::InBacklog) {
                return Some((id, self.take(id)?, pace));
            }
        }
    }

    /// If a try went out, it holds the backlog up until it has a verdict.
    pub fn on_released(&mut self, id: u64, pace: Pace) {
        if self.is_at(id, Stage::Awaiting) {
            self.backlog.on_sent(id, pace);
        }
    }

    /// The requests whose wait is over, oldest first.
    pub fn take_due(&mut self, now: Instant) -> Vec<(u64, Box<PendingRequest>)> {
        if self.sweep_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let mut due: Vec<_> = self.waiting.extract_if(|_, pending| pending.due <= now).collect();
        due.sort_unstable_by_key(|&(id, _)| id);
        due.iter().for_each(|&(id, _)| self.backlog.on_ended(id));
        self.waiting.shrink_to(4 * (self.waiting.len() + due.len()) + 1024);
        let next_due = self.waiting.values().map(|pending| pending.due).min();
        self.sweep_at = next_due.map(|due| due.max(now + SWEEP_GAP));
        due
    }

    pub fn wake_at(&self) -> Option<Instant> {
        if self.backlog.is_ready() { Some(Instant::default()) } else { self.sweep_at }
    }

    /// Returns the memory that they pin.
    pub fn validate(&self) -> usize {
        self.backlog.validate(|id| self.waiting.contains_key(&id));
        assert!(self.waiting.is_empty() || self.sweep_at.is_some(), "nothing would time out");
        for (&id, pending) in &self.waiting {
            assert!(pending.due <= pending.deadline, "a request waits beyond its deadline");
            assert!(pending.stage != Stage::InBacklog || self.backlog.is_queued(id));
        }
        self.iter().map(PendingRequest::bytes).sum()
    }

    fn is_at(&self, id: u64, stage: Stage) -> bool {
        self.get(id).is_some_and(|pending| pending.stage == stage)
    }
}

/// Returns when it leaves at the latest.
fn join_backlog(
    cx: &mut Context,
    backlog: &mut Backlog,
    id: u64,
    pending: &mut PendingRequest,
) -> Instant {
    backlog.push(id, Pace::of_writes_to(cx, pending.shard));
    let due = cx.now.instant + LONGEST_BACKLOG.mul_f32(cx.random.f32());
    (pending.stage, pending.due) = (Stage::InBacklog, pending.deadline.min(due));
    pending.due
}
