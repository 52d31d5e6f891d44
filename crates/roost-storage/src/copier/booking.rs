//! Shares the background budget for copies between all the streams that a node sends.
//!
//! A stream books the time of its next page, behind those that have booked already. So streams
//! take turns, whichever part of the node they belong to and whichever is polled first.

use std::collections::VecDeque;

use roost_types::background::{Job, Scheduler};
use roost_types::time::Instant;

/// A stream's place in line, if it has one.
#[derive(Default)]
pub(super) struct Booking {
    at: Option<Instant>,
    /// When its last turn began.
    admitted: Instant,
}

impl Booking {
    pub fn at(&self) -> Option<Instant> {
        self.at
    }

    /// Whether the stream's turn has come. If so, it must [`charge`](Self::charge) what it sends.
    pub fn admits(&mut self, now: Instant, scheduler: &mut Scheduler) -> bool {
        let page = scheduler.limits.time_for(scheduler.limits.page_bytes);
        self.at.get_or_insert_with(|| scheduler.book(Job::Copies, now, page));
        self.admitted = now;
        self.at.take_if(|at| *at <= now).is_some()
    }

    /// The turn was booked as one page, and has cost this much.
    pub fn charge(&self, scheduler: &mut Scheduler, bytes: usize) {
        let [booked, needed] =
            [scheduler.limits.page_bytes, bytes].map(|bytes| scheduler.limits.time_for(bytes));
        scheduler.settle(Job::Copies, self.admitted, booked, needed);
    }
}

/// Streams that nobody acknowledges. They share one place in line, and use it in turn.
pub struct RoundRobin<K> {
    waiting: VecDeque<K>,
    booking: Booking,
}

impl<K> Default for RoundRobin<K> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), booking: Booking::default() }
    }
}

impl<K: PartialEq + Clone> RoundRobin<K> {
    pub fn enlist(&mut self, key: &K) {
        if !self.waiting.contains(key) {
            self.waiting.push_back(key.clone());
        }
    }

    /// The stream that may send a page now. The caller then calls [`Self::end_turn`].
    pub fn begin_turn(&mut self, now: Instant, scheduler: &mut Scheduler) -> Option<K> {
        self.waiting.pop_front_if(|_| self.booking.admits(now, scheduler))
    }

    /// `cost` is `None` if the stream had no page to send, and it then leaves the line.
    pub fn end_turn(&mut self, scheduler: &mut Scheduler, key: K, cost: Option<usize>) {
        self.booking.charge(scheduler, cost.unwrap_or(0));
        self.waiting.extend(cost.map(|_| key));
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.booking.at().unwrap_or_default())
    }
}
