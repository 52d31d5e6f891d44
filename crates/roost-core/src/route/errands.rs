//! A gateway's errands while they wait, and when each is next to be dealt with.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Map;
use roost_types::time::{Instant, earliest};

use super::backlog::{Backlog, Pace};
use super::errand::{Errand, Stage};

/// Timers are checked by a sweep, so that a request that needs none pays for none.
const SWEEP_GAP: Duration = Duration::from_millis(5);
/// A backlog that is answered slowly still leaves, evenly, within this. So a failover ends in 2 s.
const LONGEST_BACKLOG: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Errands {
    /// By the name of the first copy.
    waiting: Map<u64, Errand>,
    sweep_at: Option<Instant>,
    /// Whatever it counts as in flight is in `waiting`.
    backlog: Backlog,
}

impl Errands {
    pub fn get(&self, id: u64) -> Option<&Errand> {
        self.waiting.get(&id)
    }

    pub fn take(&mut self, id: u64) -> Option<Errand> {
        self.backlog.on_landed(id);
        self.waiting.remove(&id)
    }

    /// Keeps the errand at `stage` for `span`, or until its deadline.
    pub fn wait(
        &mut self,
        cx: &Context,
        id: u64,
        mut errand: Errand,
        stage: Stage,
        span: Duration,
    ) {
        (errand.stage, errand.due) = (stage, errand.deadline.min(cx.now.instant + span));
        self.sweep_at = earliest(self.sweep_at, errand.due);
        self.put_back(id, errand);
    }

    /// For an errand that was taken, and goes on waiting as it was.
    pub fn put_back(&mut self, id: u64, errand: Errand) {
        assert!(self.waiting.insert(id, errand).is_none(), "a client would get no response");
    }

    /// Moves the errands that are `wanted` to the backlog.
    pub fn line_up(&mut self, cx: &mut Context, wanted: impl Fn(&Context, &Errand) -> bool) {
        for (&id, errand) in &mut self.waiting {
            if wanted(cx, errand) {
                self.backlog.push(id, Pace::of_writes_to(cx, errand.shard));
                let due = cx.now.instant + LONGEST_BACKLOG.mul_f32(cx.random.f32());
                (errand.stage, errand.due) = (Stage::InBacklog, errand.deadline.min(due));
                self.sweep_at = earliest(self.sweep_at, errand.due);
            }
        }
    }

    /// The next errand that may leave the backlog. The caller then calls [`Self::on_released`].
    pub fn release(&mut self) -> Option<(u64, Errand, Pace)> {
        loop {
            let (id, pace) = self.backlog.pop()?;
            if self.is_at(id, Stage::InBacklog) {
                return Some((id, self.take(id)?, pace));
            }
        }
    }

    /// If a copy went out, it holds the backlog up until it has a verdict.
    pub fn on_released(&mut self, id: u64, pace: Pace) {
        if self.is_at(id, Stage::Awaiting) {
            self.backlog.on_sent(id, pace);
        }
    }

    /// The errands whose wait is over, oldest first.
    pub fn take_due(&mut self, now: Instant) -> Vec<(u64, Errand)> {
        if self.sweep_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let mut due: Vec<_> = self.waiting.extract_if(|_, errand| errand.due <= now).collect();
        due.sort_unstable_by_key(|&(id, _)| id);
        due.iter().for_each(|&(id, _)| self.backlog.on_landed(id));
        self.waiting.shrink_to(4 * (self.waiting.len() + due.len()) + 1024);
        let next_due = self.waiting.values().map(|errand| errand.due).min();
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
        for (&id, errand) in &self.waiting {
            assert!(errand.due <= errand.deadline, "a request waits beyond its deadline");
            assert!(errand.stage != Stage::InBacklog || self.backlog.is_queued(id));
        }
        self.waiting.values().map(Errand::bytes).sum()
    }

    fn is_at(&self, id: u64, stage: Stage) -> bool {
        self.get(id).is_some_and(|errand| errand.stage == stage)
    }
}
