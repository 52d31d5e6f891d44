//! Copies rows that go on changing: a shard to a new member, an object to another shard, or an
//! object to a read replica.
//!
//! Every copy is one ordered stream of *pieces*. A piece has the changes since the piece before it
//! and, once those are all sent, the next [`Page`] of rows as they are then. So every row that the
//! receiver holds is as of its last piece, nothing piles up for the end, and the copy can go on
//! from wherever the receiver stands.
//!
//! - A [`Copier`] keeps a window of pieces in flight, and sends again only what is reported lost.
//! - The [`Scheduler`] spaces out all of a node's pages, since they share its links and its time with requests.
//! - A [`Backpressure`] slows writers that would leave a stream no room for its pages.

mod backpressure;
mod booking;
mod read_ahead;
mod shard_pages;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use roost_types::background::Limits;
use roost_types::background::Scheduler;
use roost_types::collections::SendWindow;
pub use roost_types::rows::{Page, row_cost};
use roost_types::time::{Instant, RetryTimer};
pub use roost_types::wire::Pass;

pub use self::backpressure::Backpressure;
use self::booking::Booking;
pub use self::booking::RoundRobin;
pub use self::shard_pages::{ShardPage, ShardPages};

const LONGEST_PROBE_WAIT: Duration = Duration::from_secs(2);

/// Sending a message costs the node about as much as this, whoever read it. No speed lessens that part.
pub const MESSAGE_COST_BYTES: usize = 2 << 10;

/// What a piece weighs.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    /// These are not paced: they are bounded by the writes, and were read to be written.
    pub change_bytes: usize,
    pub page_cost: usize,
}

/// The sending end of a stream of pieces.
pub struct Copier<P> {
    /// Nothing is added once their weight has reached the limit. Each pass sends them all.
    unacked: SendWindow<P>,
    pass: Pass,
    /// When to send the last piece again. That draws an ack or a report of a gap, where sending
    /// them all would bury a receiver that is merely slow.
    probe: RetryTimer,
    progressed_at: Instant,
    booking: Booking,
    /// How many times the usual pace it may go at.
    speed: usize,
}

impl<P: Clone> Copier<P> {
    /// An ack should come within `ack_wait`.
    pub fn new(now: Instant, ack_wait: Duration) -> Self {
        Self {
            unacked: SendWindow::default(),
            pass: Pass::default(),
            probe: RetryTimer::new(now, ack_wait, LONGEST_PROBE_WAIT),
            progressed_at: now,
            booking: Booking::default(),
            speed: 1,
        }
    }

    /// For pages that take less of the node's time than most.
    #[must_use]
    pub fn at_speed(self, speed: usize) -> Self {
        Self { speed, ..self }
    }

    /// The piece to send now, if any. `read` makes a new one, and is `None` if there is none to
    /// make. Call this until it gives nothing, and again at [`Self::wake_at`] and after acks.
    pub fn poll(
        &mut self,
        now: Instant,
        scheduler: &mut Scheduler,
        read: Option<impl FnOnce(Limits) -> (P, Weight)>,
    ) -> Option<(Pass, P)> {
        let read = read.filter(|_| self.unacked.bytes() < scheduler.limits.window_bytes);
        let has_unsent = self.unacked.unsent().is_some();
        let must_probe = !self.is_idle() && self.probe.at() <= now;
        if !has_unsent && !must_probe && read.is_none() {
            self.booking = Booking::default();
            return None;
        }
        if !self.booking.admits(now, scheduler) {
            return None;
        }
        if self.unacked.sent_bytes().is_none() {
            self.probe.restart(now);
        }
        // Sending a piece again is paced by its whole weight, and a new one only by its page.
        let mut page_cost = None;
        if let Some(read) = read.filter(|_| !has_unsent) {
            let (piece, weight) = read(scheduler.limits);
            self.unacked.push(piece, weight.change_bytes + weight.page_cost);
            page_cost = Some(weight.page_cost);
        }
        let (piece, weight) = match self.unacked.send_if(|_| true) {
            Some(next) => next,
            None => {
                self.probe.back_off(now);
                self.unacked.items().back().expect("only a stream with a piece in flight probes")
            }
        };
        let cost = page_cost.unwrap_or(*weight);
        let in_full = cost.min(MESSAGE_COST_BYTES);
        self.booking.charge(scheduler, in_full + (cost - in_full) / self.speed);
        Some((self.pass, piece.clone()))
    }

    /// Forgets the first pieces, as far as the receiver `has` them. Returns their weight.
    pub fn acknowledge(&mut self, now: Instant, mut has: impl FnMut(&P) -> bool) -> usize {
        let before = self.unacked.bytes();
        while self.unacked.pop_if(&mut has).is_some() {
            self.probe.reset(now);
            self.progressed_at = now;
        }
        before - self.unacked.bytes()
    }

    /// The receiver has dropped a piece of the `missed` pass, and waits for [`Self::oldest`].
    /// Returns whether that is news.
    pub fn go_back(&mut self, missed: Pass) -> bool {
        let is_news = missed == self.pass;
        if is_news {
            self.unacked.rewind();
            self.pass = Pass(missed.0.wrapping_add(1));
        }
        is_news
    }

    /// Forgets the pieces in flight, for a stream that is to go on from elsewhere.
    pub fn clear(&mut self) {
        self.go_back(self.pass);
        (self.unacked, self.booking) = Default::default();
    }

    pub fn oldest(&self) -> Option<&P> {
        self.unacked.items().front().map(|(piece, _)| piece)
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.unacked.bytes()
    }

    /// Whether the receiver has every piece so far.
    pub fn is_idle(&self) -> bool {
        self.unacked.items().is_empty()
    }

    /// Since a piece was last acknowledged, or else since the stream began.
    pub fn stalled_for(&self, now: Instant) -> Duration {
        now - self.progressed_at
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.booking.at().or((!self.is_idle()).then_some(self.probe.at()))
    }
}
