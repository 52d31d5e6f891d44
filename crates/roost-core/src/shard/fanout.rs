//! Which followers a leader sends to at once. A commit and a lease each need only two of the four.
//!
//! A new entry goes to the two that have lately been fastest, and the others get it in a later
//! batch. If the commit is late, everyone gets everything, and the follower that was late is no
//! longer among the fastest. Heartbeats go to the same two, and to everyone at a roll call or when
//! the last one did not renew the lease.

use std::time::Duration;

use super::leadership::Leadership;
use super::ledger::Ledger;
use super::log::Log;
use super::membership::QUORUM;
use super::peers::Peers;
use super::progress::Progress;
use super::timing::{BEAT, BEATS_PER_ROLL_CALL, LEASE};
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

const NEEDED: usize = QUORUM - 1;
/// Followers that were slow may be quick again, and must not then wait for their leader's disk.
const LATEST_OWN_SYNC: Duration = Duration::from_millis(3);

#[derive(Clone, Copy)]
pub enum Audience {
    Nobody,
    Fastest([NodeId; NEEDED]),
    Everyone,
}

impl Audience {
    pub fn includes(self, follower: &Progress) -> bool {
        match self {
            Self::Nobody => false,
            Self::Fastest(nodes) => nodes.contains(&follower.node),
            Self::Everyone => true,
        }
    }
}

impl Leadership {
    /// Who gets new entries now. Also sets the time at which that becomes everyone.
    pub fn entry_audience(&mut self, cx: &mut Context, peers: &Peers, ledger: &Ledger) -> Audience {
        let was_on_time = self.hedge_at.take().is_some();
        if !ledger.is_settled() || self.handover.is_some() {
            return Audience::Everyone;
        }
        let Some(&oldest) = self.uncommitted.front() else { return Audience::Nobody };
        let Some(fastest) = self.fastest(cx, peers, ledger.log()) else {
            return Audience::Everyone;
        };
        let hedge_at = oldest + peers.patience(cx, fastest[NEEDED - 1]);
        if cx.now.instant >= hedge_at {
            cx.counters.late_commits += u64::from(was_on_time);
            return Audience::Everyone;
        }
        self.hedge_at = Some(hedge_at);
        Audience::Fastest(fastest)
    }

    /// When the leader's own copy of a new entry is needed: not before enough followers have
    /// answered. On a busy node it shares a sync with some other shard's entry before that.
    pub fn own_sync_wanted_at(&self, cx: &Context, peers: &Peers, log: &Log) -> Instant {
        let slower = self.fastest(cx, peers, log).map(|fastest| fastest[NEEDED - 1]);
        let wait = slower.map_or(Duration::ZERO, |node| peers.latency(cx, node));
        cx.now.instant + wait.min(LATEST_OWN_SYNC)
    }

    /// Who gets a heartbeat that is not a roll call, besides any follower that [`is_overdue`].
    pub fn beat_audience(&self, cx: &Context, peers: &Peers, log: &Log) -> Audience {
        let was_renewed = self.lease_until - cx.now.instant > LEASE - BEAT * 3 / 2;
        let fastest = self.fastest(cx, peers, log).filter(|_| was_renewed);
        fastest.map_or(Audience::Everyone, Audience::Fastest)
    }

    /// Fastest first. `None` unless there are two that would be enough.
    fn fastest(&self, cx: &Context, peers: &Peers, log: &Log) -> Option<[NodeId; NEEDED]> {
        let (now, membership) = (cx.now.instant, log.membership());
        let mut best = [(Duration::MAX, cx.me); NEEDED + 1];
        for follower in &self.followers {
            let counts = membership.voters.contains(&follower.node) && follower.is_fit(now, log);
            if counts && !follower.draining {
                let latency = peers.latency(cx, follower.node).max(follower.waited(now));
                best[NEEDED] = (latency, follower.node);
                best.sort_unstable();
            }
        }
        let fastest: [NodeId; NEEDED] = std::array::from_fn(|rank| best[rank].1);
        let is_enough = membership.has_quorum(|node| node == cx.me || fastest.contains(&node));
        is_enough.then_some(fastest)
    }
}

/// Whether the follower is still to be confirmed, or has missed a roll call.
pub fn is_overdue(cx: &Context, follower: &Progress) -> bool {
    !follower.confirmed || cx.now.instant - follower.heard > BEAT * BEATS_PER_ROLL_CALL
}
