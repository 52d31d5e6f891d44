//! Proving that a state is recent, with no clock that two nodes share.
//!
//! A node stamps a question with its own monotonic clock. A leader that holds its lease when it
//! answers knows the newest committed state, so that state was the newest at some moment after the
//! stamp. If a gateway may have seen a commit first, the proof is shorter by as long as that can
//! have been so.
//! An answer may come long after the question, and then counts the time between, less what two
//! clocks may differ by. A holder passes on no more time than its own proof has.

use std::time::Duration;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::ShardId;
use roost_types::time::{Instant, Now};
use roost_types::wire::snapshot::{Proof, Stamp};

/// How long a proof lasts. On clocks that run 10% slow, that is still under two seconds.
pub const FRESH_FOR: Duration = Duration::from_millis(1750);

/// Of a follower's proof, and of a subscription to one object.
const RENEW_EVERY: Duration = Duration::from_millis(400);

/// A *beat* is a tick of a periodic timer. A node spreads its beats over this many phases, this far
/// apart. The phases are the same for every period, so timers whose periods are multiples of each
/// other fire together and share packets.
const PHASES: u64 = 5;
const PHASE: Duration = Duration::from_millis(140);

pub fn stamp_now(cx: &Context) -> Stamp {
    Stamp { start: start(cx), at: cx.now.instant }
}

/// A peer's stamp and when it arrived here, from which proofs for that peer are made.
#[derive(Clone, Copy)]
pub struct Echo {
    pub stamp: Stamp,
    pub heard_at: Instant,
}

impl Echo {
    /// For a state that this node may serve until `fresh_until`.
    pub fn proof(self, fresh_until: Instant) -> Proof {
        let span = fresh_until - self.heard_at;
        // The asker's clock may have counted a tenth less since the stamp.
        let fresh_for = span - span.saturating_sub(FRESH_FOR) / 10;
        Proof { stamp: self.stamp, fresh_for }
    }
}

/// When the proof ends, on the clock of the node whose stamp it echoes.
pub fn proof_ends(cx: &Context, proof: Proof) -> Instant {
    let Stamp { start: stamped_by, at } = proof.stamp;
    let is_timed = cx.clock.paused_at().is_none_or(|paused| at > paused);
    if stamped_by != start(cx) || !is_timed {
        return Instant::default();
    }
    (at + proof.fresh_for).min(cx.now.instant + FRESH_FOR)
}

/// Until when a leader's committed rows may be served. In the past on any other node.
pub fn own_proof(cx: &Context, shards: &Shards, shard: ShardId) -> Instant {
    let current_at = shards.current_at(shard, cx.now.instant);
    current_at.map_or(Instant::default(), |at| unless_paused(cx, at + FRESH_FOR))
}

/// The time by which a thread judges proofs.
#[derive(Clone, Copy)]
pub struct Moment {
    pub(super) now: Now,
    /// When the monotonic clock was last suspected of having stood still.
    pub(super) paused_at: Option<Instant>,
}

impl Moment {
    pub(super) fn of(cx: &Context) -> Self {
        Self { now: cx.now, paused_at: cx.clock.paused_at() }
    }

    /// Whether a proof with this end still holds.
    pub(super) fn is_before(self, until: Instant) -> bool {
        self.now.instant < self.end_of(until) || Bug::UncheckedFreshness.is_planted()
    }

    fn end_of(self, until: Instant) -> Instant {
        let is_timed = self.paused_at.is_none_or(|paused| until > paused + FRESH_FOR);
        if is_timed { until } else { Instant::default() }
    }
}

pub fn is_fresh(cx: &Context, until: Instant) -> bool {
    Moment::of(cx).is_before(until)
}

/// When a proof ends. One that may be from before the clock stood still has ended already.
pub fn unless_paused(cx: &Context, until: Instant) -> Instant {
    Moment::of(cx).end_of(until)
}

/// All that a node renews with one owner falls on one beat, and shares packets.
pub fn next_renewal(cx: &Context, shard: ShardId, is_urgent: bool) -> Instant {
    let period = RENEW_EVERY / if is_urgent { 2 } else { 1 };
    next_beat(cx, period, cx.map.shard(shard).anchor.0.into())
}

/// The next of this node's beats with that period. `peer` picks the phase, so that the
/// work for one peer shares a packet and the work for all does not come at once.
pub fn next_beat(cx: &Context, period: Duration, peer: u64) -> Instant {
    let beat = period.as_nanos() as u64;
    // Nodes that started together must not all act together.
    let phase = (start(cx) % beat + peer % PHASES * PHASE.as_nanos() as u64) % beat;
    Instant(((cx.now.instant.0 + phase) / beat + 1) * beat - phase)
}

fn start(cx: &Context) -> u64 {
    cx.incarnation.0 as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_proves_no_more_than_a_clock_that_is_a_tenth_slower_can_have_counted() {
        let echo = Echo { stamp: Stamp { start: 1, at: Instant(0) }, heard_at: Instant(5) };
        let proof_after = |wait| echo.proof(echo.heard_at + wait + FRESH_FOR).fresh_for;
        assert_eq!(proof_after(Duration::ZERO), FRESH_FOR);
        assert_eq!(proof_after(Duration::from_secs(3)), FRESH_FOR + Duration::from_millis(2700));
        assert_eq!(echo.proof(Instant::default()).fresh_for, Duration::ZERO);
    }
}
