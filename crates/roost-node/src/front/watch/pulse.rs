//! Shows that the driver and the watches' thread both run. No watch is current for long without that.
//!
//! A proof covers an object's rows. It does not show that the watches' thread has heard of a deploy,
//! and it may outlast by seconds a node that knows itself to be stuck. The pulse only shortens proofs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use roost_core::time::Instant;

/// The core wants a round of the driver more often than this.
pub const PULSE_EVERY: Duration = Duration::from_millis(500);
const PULSE_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pulse {
    driver_round: AtomicU64,
    passed_on: AtomicU64,
}

impl Pulse {
    pub fn on_driver_round(&self, now: Instant) {
        self.driver_round.store(now.0, Release);
    }

    /// The watches' thread reads this before it empties its mailbox.
    pub fn last_driver_round(&self) -> Instant {
        Instant(self.driver_round.load(Acquire))
    }

    /// The watches' thread has acted on all the mail that came by that round.
    pub fn pass_on(&self, round: Instant) {
        self.passed_on.fetch_max(round.0, Release);
    }

    pub(super) fn lasts_until(&self) -> Instant {
        Instant(self.passed_on.load(Acquire)) + PULSE_LASTS
    }
}
