//! Shares one rate between all the copies that a node sends.
//!
//! A stream books the time of its next page, behind those that have booked already. So streams
//! take turns, whichever part of the node they belong to and whichever is polled first.

use std::collections::VecDeque;
use std::time::Duration;

use super::Limits;
use crate::time::Instant;

/// A node that comes round late, as a busy one does, may make up this much.
const BURST: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Pacer {
    pub limits: Limits,
    /// When all that has been sent or booked will have had its time.
    free_at: Instant,
}

/// A stream's place in line, if it has one.
#[derive(Default)]
pub(super) struct Booking(Option<Instant>);

impl Booking {
    pub fn at(&self) -> Option<Instant> {
        self.0
    }
}

impl Pacer {
    /// Whether the stream's turn has come. If so, it must [`charge`](Self::charge) what it sends.
    pub(super) fn admits(&mut self, now: Instant, booking: &mut Booking) -> bool {
        if booking.0.is_none() {
            let at = self.free_at.max(now - BURST);
            (booking.0, self.free_at) = (Some(at), at + self.time_for(self.limits.page_bytes));
        }
        booking.0.take_if(|at| *at <= now).is_some()
    }

    /// A turn was booked as one page, and has cost this much.
    pub(super) fn charge(&mut self, bytes: usize) {
        self.free_at = self.free_at + self.time_for(bytes) - self.time_for(self.limits.page_bytes);
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.limits.bytes_per_second as f64)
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
    pub fn begin_turn(&mut self, now: Instant, pacer: &mut Pacer) -> Option<K> {
        self.waiting.pop_front_if(|_| pacer.admits(now, &mut self.booking))
    }

    /// `cost` is `None` if the stream had no page to send, and it then leaves the line.
    pub fn end_turn(&mut self, pacer: &mut Pacer, key: K, cost: Option<usize>) {
        pacer.charge(cost.unwrap_or(0));
        self.waiting.extend(cost.map(|_| key));
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.booking.at().unwrap_or_default())
    }
}
