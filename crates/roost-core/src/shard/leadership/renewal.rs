//! Which promises a leader asks for, and the heartbeats that short ones need.
//!
//! Entries renew promises too, so a shard that is written all the time sends no more for having
//! short ones. A leader that is in any doubt asks for long ones, which take effect at once. The same
//! heartbeats go to a follower that has just had a lapse, to see whether it limps.

use std::time::Duration;

use crate::context::Context;
use crate::shard::host::Host;
use crate::shard::leadership::Leadership;
use crate::shard::log::Log;
use crate::shard::membership::QUORUM;
use crate::shard::peers::Peers;
use crate::shard::progress::Progress;
use crate::shard::timing::{Demand, PromiseLength};
use crate::time::Instant;

/// How often the members of a shard with short promises hear from their leader, at least.
pub const RENEWAL_GAP: Duration = Duration::from_millis(50);

/// A promise is longer than the shortest by this many of the quorum's round trips. Delays vary with
/// their size, whether distance or load is the cause.
const ROUND_TRIPS_OF_MARGIN: u32 = 3;
/// And by this part of the time that the node has lately lost to hiccups, since more may follow.
const SHARE_OF_HICCUPS: u32 = 4;

#[derive(Default)]
pub struct Renewals {
    pub demand: Demand,
    /// What is asked for, if that is less than the longest.
    short: Option<PromiseLength>,
    /// Until then, a follower's only promise may be a short one.
    short_until: Instant,
    /// When the next heartbeats go to the followers that [need one](needs_renewal), if any may.
    pub due_at: Option<Instant>,
}

impl Renewals {
    /// A new leader takes the shard to be as busy as the last found it. Otherwise its first messages
    /// would bind its followers for the longest.
    pub fn after(now: Instant, last: PromiseLength) -> Self {
        if last == PromiseLength::LONGEST {
            return Self::default();
        }
        let due_at = Some(now + RENEWAL_GAP);
        Self { demand: Demand::busy(now), short: Some(last), short_until: now, due_at }
    }

    pub fn length(&self) -> PromiseLength {
        self.short.unwrap_or(PromiseLength::LONGEST)
    }
}

impl Leadership {
    /// Sets the length that messages ask for, and the time of the next renewal if one is needed.
    pub fn review_promises(&mut self, cx: &Context, host: &Host, log: &Log) {
        let now = cx.now.instant;
        let length = host.forced_promise.or_else(|| self.short_promise(cx, host, log));
        let short = length.filter(|&length| length < PromiseLength::LONGEST);
        if short.or(self.renewals.short).is_some() {
            self.renewals.short_until = now + PromiseLength::LONGEST.duration();
        }
        self.renewals.short = short;
        let is_watched = |follower: &Progress| host.peers.is_watched(cx, follower.node);
        if now < self.renewals.short_until || self.followers.iter().any(is_watched) {
            // The same moments for all shards, so that they share the packets.
            let gap = RENEWAL_GAP.as_nanos() as u64;
            self.renewals.due_at = Some(Instant((now.0 / gap + 1) * gap));
        }
    }

    fn short_promise(&self, cx: &Context, host: &Host, log: &Log) -> Option<PromiseLength> {
        if !self.renewals.demand.is_busy(cx.now.instant) || cx.must_spare_network() {
            return None;
        }
        let Some(&(latency, _)) = self.ranked(cx, &host.peers, log).get(QUORUM - 2) else {
            return self.renewals.short.filter(|_| !self.is_serving);
        };
        let margin =
            latency * ROUND_TRIPS_OF_MARGIN + host.peers.commonly_lost() / SHARE_OF_HICCUPS;
        Some(PromiseLength::of(PromiseLength::SHORTEST.duration() + margin))
    }
}

/// Whether a heartbeat to the follower should not wait for the renewal after this one.
pub fn needs_renewal(cx: &Context, peers: &Peers, follower: &Progress) -> bool {
    let now = cx.now.instant;
    let left = follower.lease_until(cx) - now;
    let is_running_out = left + RENEWAL_GAP / 2 < PromiseLength::SHORTEST.lease();
    let is_unwatched =
        || now - follower.told.1 > RENEWAL_GAP / 2 && peers.is_watched(cx, follower.node);
    (is_running_out || is_unwatched()) && !follower.is_silent(now)
}
