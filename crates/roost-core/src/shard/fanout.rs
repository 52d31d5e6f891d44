//! Which followers a leader sends to at once. A commit and a lease each need only two of the four.
//!
//! A new entry goes to the two that have lately been fastest, and the others get it in a later
//! batch. An entry with a `shortcut` goes to the two that are best placed for its gateways.
//! If the commit is late, everyone gets everything, and the follower that was late is no
//! longer among the fastest. Heartbeats go to the same two, and to everyone at a roll call or when
//! the last one did not renew the lease.

use std::time::Duration;

use smallvec::SmallVec;

use super::leadership::Leadership;
use super::ledger::Ledger;
use super::log::Log;
use super::membership::QUORUM;
use super::peers::Peers;
use super::progress::Progress;
use super::timing::{BEAT, BEATS_PER_ROLL_CALL};
use crate::cluster::MEMBERS;
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

const NEEDED: usize = QUORUM - 1;
/// Followers that were slow may be quick again, and must not then wait for their leader's disk.
const LATEST_OWN_SYNC: Duration = Duration::from_millis(3);

/// Followers that make a quorum with their leader, the faster first.
pub type Pair = [NodeId; NEEDED];

/// An entry that is not yet committed.
#[derive(Clone, Copy)]
pub struct Flight {
    pub sent_at: Instant,
    /// Who got it first, unless everyone did.
    pub pair: Option<Pair>,
    /// The pair was chosen for gateways, and may not be the fastest.
    is_steered: bool,
}

impl Flight {
    fn steered_to(&self) -> Option<Pair> {
        self.pair.filter(|_| self.is_steered)
    }
}

#[derive(Clone, Copy)]
pub enum Audience {
    Nobody,
    Two(Pair),
    Everyone,
}

impl Audience {
    pub fn includes(self, follower: &Progress) -> bool {
        match self {
            Self::Nobody => false,
            Self::Two(nodes) => nodes.contains(&follower.node),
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
        let awaited = oldest.steered_to().unwrap_or(fastest);
        let hedge_at = oldest.sent_at + peers.patience(cx, awaited[NEEDED - 1]);
        if cx.now.instant >= hedge_at {
            cx.counters.late_commits += u64::from(was_on_time);
            return Audience::Everyone;
        }
        self.hedge_at = Some(hedge_at);
        Audience::Two(self.uncommitted.back().and_then(Flight::steered_to).unwrap_or(fastest))
    }

    /// Notes that an entry is about to be appended, and returns when the leader's own copy is
    /// needed: not before enough followers have answered. On a busy node it shares a sync with some
    /// other shard's entry before that.
    pub fn launch(&mut self, cx: &Context, peers: &Peers, log: &Log) -> Instant {
        let (now, steered) = (cx.now.instant, self.steer(cx, peers, log));
        let pair = steered.or_else(|| self.fastest(cx, peers, log));
        self.uncommitted.push_back(Flight { sent_at: now, pair, is_steered: steered.is_some() });
        let wait = pair.map_or(Duration::ZERO, |pair| peers.latency(cx, pair[NEEDED - 1]));
        now + wait.min(LATEST_OWN_SYNC)
    }

    /// Who gets a heartbeat that is not a roll call, besides any follower that [`is_overdue`].
    pub fn beat_audience(&self, cx: &Context, peers: &Peers, log: &Log) -> Audience {
        let lease = self.renewals.length().lease();
        let was_renewed = self.lease_until - cx.now.instant > lease.saturating_sub(BEAT * 3 / 2);
        let fastest = self.fastest(cx, peers, log).filter(|_| was_renewed);
        fastest.map_or(Audience::Everyone, Audience::Two)
    }

    /// `None` unless there are two that would be enough.
    pub fn fastest(&self, cx: &Context, peers: &Peers, log: &Log) -> Option<Pair> {
        let fastest = self.ranked(cx, peers, log).first_chunk::<NEEDED>()?.map(|(_, node)| node);
        let is_among = |node| node == cx.me || fastest.contains(&node);
        log.membership().has_quorum(is_among).then_some(fastest)
    }

    /// The followers that can be counted on, fastest first, each with its latency of late.
    pub fn ranked(
        &self,
        cx: &Context,
        peers: &Peers,
        log: &Log,
    ) -> SmallVec<[(Duration, NodeId); MEMBERS]> {
        let (now, voters) = (cx.now.instant, &log.membership().voters);
        let counts =
            |it: &&Progress| voters.contains(&it.node) && it.keeps_up(now, log) && !it.draining;
        let timed = |it: &Progress| (peers.latency(cx, it.node).max(it.waited(now)), it.node);
        let mut ranked: SmallVec<_> = self.followers.iter().filter(counts).map(timed).collect();
        ranked.sort_unstable();
        ranked
    }
}

/// Whether the follower is still to be confirmed, or has missed a roll call.
pub fn is_overdue(cx: &Context, follower: &Progress) -> bool {
    !follower.confirmed || cx.now.instant - follower.heard > BEAT * BEATS_PER_ROLL_CALL
}
