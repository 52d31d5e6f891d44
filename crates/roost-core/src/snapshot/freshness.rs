//! Proving that a state is recent, with no clock that two nodes share.
//!
//! A node stamps a question with its own monotonic clock. A leader that holds its lease when it
//! answers knows the newest committed state, so that state was the newest at some moment after the
//! stamp. If a gateway may have seen a commit first, the proof is shorter by as long as that can
//! have been so.
//! A relay passes on only as much time as its own proof had left when the question came.

use std::time::Duration;

use super::letter::Stamp;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::ShardId;
use crate::shard::Shards;
use crate::time::Instant;

/// How long a proof lasts. On clocks that run 10% slow, that is still under two seconds.
pub const FRESH_FOR: Duration = Duration::from_millis(1750);

/// A proof must outlast three renewals, the leaf's, the relay's and the hub's, and their round trips.
const RENEW_EVERY: Duration = Duration::from_millis(400);

/// How many moments of each period a node renews at.
const PHASES: u64 = 5;

impl Stamp {
    pub(super) fn now(cx: &Context) -> Self {
        Self { start: start(cx), at: cx.now.instant }
    }

    /// When a proof that echoes this stamp ends.
    pub(super) fn proves_until(self, cx: &Context, fresh_for: Duration) -> Instant {
        if self.start == start(cx) { self.at + fresh_for } else { Instant::default() }
    }
}

/// Until when a leader's committed rows may be served. In the past on any other node.
pub fn own_proof(cx: &Context, shards: &Shards, shard: ShardId) -> Instant {
    let current_at = shards.current_at(shard, cx.now.instant);
    current_at.map_or(Instant::default(), |at| unless_paused(cx, at + FRESH_FOR))
}

pub fn is_fresh(cx: &Context, until: Instant) -> bool {
    cx.now.instant < unless_paused(cx, until) || Bug::UncheckedFreshness.is_planted()
}

/// When a proof ends. One that may be from before the clock stood still has ended already.
pub fn unless_paused(cx: &Context, until: Instant) -> Instant {
    let is_timed = cx.clock.paused_at().is_none_or(|paused| until > paused + FRESH_FOR);
    if is_timed { until } else { Instant::default() }
}

/// All that a node renews with one owner falls on one beat, and shares packets.
pub fn next_renewal(cx: &Context, shard: ShardId, is_urgent: bool) -> Instant {
    let beat = RENEW_EVERY.as_nanos() as u64 / if is_urgent { 2 } else { 1 };
    // Nodes that started together must not all renew together, nor one node with all owners.
    let owner = u64::from(cx.map.shard(shard).anchor.0);
    let phase = (start(cx) % beat + owner * beat / PHASES) % beat;
    Instant(((cx.now.instant.0 + phase) / beat + 1) * beat - phase)
}

fn start(cx: &Context) -> u64 {
    cx.incarnation.0 as u64
}
