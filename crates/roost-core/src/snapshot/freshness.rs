//! Proving that a state is recent, with no clock that two nodes share.
//!
//! A node stamps a question with its own monotonic clock. A leader that holds its lease when it
//! answers knows the newest committed state, so that state was the newest at some moment after the
//! stamp. A relay passes on only as much time as its own proof had left when the question came.

use std::time::Duration;

use super::letter::Stamp;
use crate::bugs::Bug;
use crate::context::Context;
use crate::time::Instant;

/// How long a proof lasts. On clocks that run 10% slow, that is still under two seconds.
pub const FRESH_FOR: Duration = Duration::from_millis(1750);

/// Two renewals, the leaf's and its relay's, and a round trip of the world leave time to lose one.
const RENEW_EVERY: Duration = Duration::from_millis(400);

impl Stamp {
    pub(super) fn now(cx: &Context) -> Self {
        Self { start: start(cx), at: cx.now.instant }
    }

    /// When a proof that echoes this stamp ends.
    pub(super) fn proves_until(self, cx: &Context, fresh_for: Duration) -> Instant {
        if self.start == start(cx) { self.at + fresh_for } else { Instant::default() }
    }
}

pub fn is_fresh(cx: &Context, until: Instant) -> bool {
    cx.now.instant < until || Bug::UncheckedFreshness.is_planted()
}

/// All of a node's renewals fall on a few beats, so that they share packets.
pub fn next_renewal(cx: &Context, is_urgent: bool) -> Instant {
    let beat = RENEW_EVERY.as_nanos() as u64 / 4;
    let beats = if is_urgent { 2 } else { 4 };
    // Nodes that started together must not all renew together.
    let phase = start(cx) % beat;
    Instant(((cx.now.instant.0 + phase) / beat + beats) * beat - phase)
}

fn start(cx: &Context) -> u64 {
    cx.incarnation.0 as u64
}
