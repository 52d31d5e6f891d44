//! Copies rows that go on changing: a shard to a new member, an object to another shard, or an
//! object to a read replica.
//!
//! Every copy is one ordered stream of *pieces*. A piece has the changes since the piece before it
//! and, once those are all sent, the next [`Page`] of rows as they are then. So every row that the
//! receiver holds is as of its last piece, nothing piles up for the end, and the copy can go on
//! from wherever the receiver stands.
//!
//! - A [`Copier`] keeps a window of pieces in flight, and sends again only what is reported lost.
//! - The [`Scheduler`] spaces out all of a node's pages, since reading one holds its requests up.
//! - A [`Backpressure`] slows writers that would leave a stream no room for its pages.

mod backpressure;
mod pacer;
mod page;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::backpressure::Backpressure;
use self::pacer::Booking;
pub use self::pacer::RoundRobin;
pub use self::page::{Page, row_cost};
use crate::background::Scheduler;
pub use crate::background::{Limits, Scheduler as Pacer};
use crate::time::Instant;

const LONGEST_PROBE_WAIT: Duration = Duration::from_secs(2);

/// Counts the times that a stream has gone back. A piece carries it and a report of a gap echoes
/// it, so that the many reports of one gap send the stream back once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(u32);

/// What a piece weighs.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    /// These are not paced: they are bounded by the writes, and were read to be written.
    pub change_bytes: usize,
    pub page_cost: usize,
}

impl Weight {
    fn total(self) -> usize {
        self.change_bytes + self.page_cost
    }
}

/// The sending end of a stream of pieces.
pub struct Copier<P> {
    /// In order. Nothing is added once `unacked_bytes`, their weight, has reached the window.
    unacked: VecDeque<(P, Weight)>,
    unacked_bytes: usize,
    /// How many of `unacked` have been sent in this pass.
    sent: usize,
    pass: Pass,
    /// When to send the last piece again. That draws an ack or a report of a gap, where sending
    /// them all would bury a receiver that is merely slow.
    probe_at: Instant,
    probe_wait: Duration,
    first_probe_wait: Duration,
    progressed_at: Instant,
    booking: Booking,
}

impl<P: Clone> Copier<P> {
    /// An ack should come within `ack_wait`.
    pub fn new(now: Instant, ack_wait: Duration) -> Self {
        Self {
            unacked: VecDeque::new(),
            unacked_bytes: 0,
            sent: 0,
            pass: Pass::default(),
            probe_at: now,
            probe_wait: ack_wait,
            first_probe_wait: ack_wait,
            progressed_at: now,
            booking: Booking::default(),
        }
    }

    /// The piece to send now, if any. `read` makes a new one, and is `None` if there is none to
    /// make. Call this until it gives nothing, and again at [`Self::wake_at`] and after acks.
    pub fn poll(
        &mut self,
        now: Instant,
        scheduler: &mut Scheduler,
        read: Option<impl FnOnce(Limits) -> (P, Weight)>,
    ) -> Option<(Pass, P)> {
        let read = read.filter(|_| self.unacked_bytes < scheduler.limits.window_bytes);
        let has_unsent = self.sent < self.unacked.len();
        let must_probe = !self.is_idle() && self.probe_at <= now;
        if !has_unsent && !must_probe && read.is_none() {
            self.booking = Booking::default();
            return None;
        }
        if !self.booking.admits(now, scheduler) {
            return None;
        }
        if self.sent == 0 {
            self.probe_at = now + self.probe_wait;
        }
        if let Some(read) = read.filter(|_| !has_unsent) {
            let (piece, weight) = read(scheduler.limits);
            self.booking.charge(scheduler, weight.page_cost);
            self.unacked_bytes += weight.total();
            self.unacked.push_back((piece.clone(), weight));
            self.sent += 1;
            return Some((self.pass, piece));
        }
        if has_unsent {
            self.sent += 1;
        } else {
            self.probe_wait = (2 * self.probe_wait).min(LONGEST_PROBE_WAIT);
            self.probe_at = now + self.probe_wait;
        }
        let (piece, weight) = &self.unacked[self.sent - 1];
        self.booking.charge(scheduler, weight.total());
        Some((self.pass, piece.clone()))
    }

    /// Forgets the first pieces, as far as the receiver `has` them. Returns their weight.
    pub fn acknowledge(&mut self, now: Instant, mut has: impl FnMut(&P) -> bool) -> usize {
        let mut taken = 0;
        while let Some((_, weight)) = self.unacked.pop_front_if(|(piece, _)| has(piece)) {
            taken += weight.total();
            self.sent = self.sent.saturating_sub(1);
            self.probe_wait = self.first_probe_wait;
            (self.progressed_at, self.probe_at) = (now, now + self.probe_wait);
        }
        self.unacked_bytes -= taken;
        taken
    }

    /// The receiver has dropped a piece of the `missed` pass, and waits for [`Self::oldest`].
    /// Returns whether that is news.
    pub fn go_back(&mut self, missed: Pass) -> bool {
        let is_news = missed == self.pass;
        if is_news {
            (self.sent, self.pass) = (0, Pass(missed.0.wrapping_add(1)));
        }
        is_news
    }

    /// Forgets the pieces in flight, for a stream that is to go on from elsewhere.
    pub fn clear(&mut self) {
        self.go_back(self.pass);
        (self.unacked, self.unacked_bytes, self.booking) = Default::default();
    }

    pub fn oldest(&self) -> Option<&P> {
        self.unacked.front().map(|(piece, _)| piece)
    }

    /// Whether the receiver has every piece so far.
    pub fn is_idle(&self) -> bool {
        self.unacked.is_empty()
    }

    /// Since a piece was last acknowledged, or else since the stream began.
    pub fn stalled_for(&self, now: Instant) -> Duration {
        now - self.progressed_at
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.booking.at().or((!self.is_idle()).then_some(self.probe_at))
    }
}
