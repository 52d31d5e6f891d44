//! A leader's lease: how long it runs, which promises it asks for, and who needs a heartbeat.
//!
//! Heartbeats go to the two fastest followers, and to everyone at a broadcast or when the last one
//! did not renew the lease. Short promises need *renewals* in between. Entries renew promises too,
//! so a shard that is written all the time sends no more for having short ones. A leader that is in
//! any doubt asks for long ones, which take effect at once. Renewals also go to a follower that has
//! just had a lapse, to see whether it limps.

use std::time::Duration;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::time::Instant;
use roost_types::wire::raft::{Incarnations, PromiseLength, QUORUM};

use super::fanout::Recipients;
use super::followers::Followers;
use super::progress::FollowerProgress;
use super::send::DueTimers;
use crate::host::{Host, Peers};
use crate::log::Log;
use crate::member::Member;
use crate::timing::{BUSY, HEARTBEAT, HEARTBEATS_PER_BROADCAST, RENEWAL_GAP, RequestRate, SILENCE};

/// A promise is longer than the shortest by this many of the quorum's round trips. Delays vary with
/// their size, whether distance or load is the cause.
const ROUND_TRIPS_OF_MARGIN: u32 = 3;
/// And by this part of the time that the node has lately lost to hiccups, since more may follow.
const SHARE_OF_HICCUPS: u32 = 4;
/// And by this many of its longest rounds: one may delay a renewal, and the next its answer.
const LONG_ROUNDS_OF_MARGIN: u32 = 2;

#[derive(Default)]
pub struct Lease {
    /// No other leader can be elected before this moment.
    until: Instant,
    /// The leader steps down at this moment, unless it hears from a quorum.
    deadline: Instant,
    /// Whether the owner has been told that it leads.
    is_serving: bool,
    rate: RequestRate,
    /// What is asked for, if that is less than the longest.
    short: Option<PromiseLength>,
    /// Until then, a follower's only promise may be a short one.
    short_until: Instant,
    /// When the next renewals go out, if any may be needed.
    renew_at: Option<Instant>,
}

/// The heartbeats of one flush.
#[derive(Clone, Copy)]
pub struct Heartbeats {
    /// What every message of the flush asks for.
    pub promise: PromiseLength,
    recipients: Recipients,
    is_regular: bool,
    is_renewal: bool,
}

impl Heartbeats {
    pub fn include(self, cx: &Context, peers: &Peers, follower: &FollowerProgress) -> bool {
        let has_missed_broadcast =
            || follower.heard.quiet_for(cx.now.instant) > HEARTBEAT * HEARTBEATS_PER_BROADCAST;
        self.recipients.includes(follower.node)
            || (self.is_regular && (!follower.confirmed || has_missed_broadcast()))
            || (self.is_renewal && needs_renewal(cx, peers, follower))
    }
}

/// Whether a heartbeat to the follower should not wait for the renewal after this one.
fn needs_renewal(cx: &Context, peers: &Peers, follower: &FollowerProgress) -> bool {
    let now = cx.now.instant;
    let left = follower.lease_until(cx) - now;
    let is_running_out = left + RENEWAL_GAP / 2 < PromiseLength::SHORTEST.lease();
    let needs_watching =
        || now - follower.told_at > RENEWAL_GAP / 2 && peers.is_watched(cx, follower.node);
    (is_running_out || needs_watching()) && !follower.is_silent(now)
}

impl Lease {
    /// A new leader takes the shard to be as busy as the `last` promise says that it was. Otherwise
    /// its first messages would bind its followers for the longest.
    pub fn new(now: Instant, last: PromiseLength) -> Self {
        let lease = Self { deadline: now + SILENCE, ..Self::default() };
        if last == PromiseLength::LONGEST {
            return lease;
        }
        let renew_at = Some(now + RENEWAL_GAP);
        Self {
            rate: RequestRate::above(now, BUSY),
            short: Some(last),
            short_until: now,
            renew_at,
            ..lease
        }
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving
    }

    /// Whether the leader serves, and no other can have committed anything by `now`.
    pub fn is_held(&self, now: Instant) -> bool {
        self.is_serving && (now < self.until || Bug::UncheckedLease.is_planted())
    }

    pub fn held_until(&self) -> Instant {
        self.until
    }

    pub fn supported_until(&self) -> Instant {
        self.deadline
    }

    /// Whether enough members have answered lately for the leader to stay.
    pub fn is_supported(&self, now: Instant) -> bool {
        now < self.deadline
    }

    /// Works the lease out from the followers' latest promises. Returns when the latest message
    /// that a quorum has answered was sent.
    pub fn renew(
        &mut self,
        cx: &Context,
        member: &Member,
        followers: &Followers,
        recovery: Option<&Incarnations>,
    ) -> Option<Instant> {
        let (now, membership) = (cx.now.instant, member.state.log().membership());
        let reached = |of_follower: &dyn Fn(&FollowerProgress) -> Option<Instant>, own| {
            membership.reached_by(QUORUM, |node| match followers.get(node) {
                Some(follower) => of_follower(follower).filter(|_| follower.confirmed),
                None => (node == cx.me && member.is_confirmed()).then_some(own),
            })
        };
        let leased = reached(&|it| Some(it.lease_until(cx)), now + PromiseLength::LONGEST.lease());
        self.until = leased.unwrap_or_default();

        let answered = reached(&|it| it.promised, now);
        let supported_at = match recovery {
            None => answered,
            // A recovery has no lease, and may have to wait for a copy. It lasts while all answer.
            Some(voters) => followers
                .iter()
                .filter(|it| voters.contains_key(&it.node))
                .filter_map(|it| it.heard.last())
                .min(),
        };
        supported_at.into_iter().for_each(|at| self.on_support(at));
        answered
    }

    /// Enough members still followed this leader `at` that moment.
    pub fn on_support(&mut self, at: Instant) {
        self.deadline = self.deadline.max(at + SILENCE);
    }

    /// Puts off stepping down. The lease itself is no longer for it.
    pub fn extend_support(&mut self, span: Duration) {
        self.deadline = self.deadline + span;
    }

    /// Returns true the first time that it is called while the lease runs.
    pub fn start_serving(&mut self, now: Instant) -> bool {
        now < self.until && !std::mem::replace(&mut self.is_serving, true)
    }

    pub fn forfeit(&mut self) {
        self.until = Instant::default();
    }

    pub fn on_request(&mut self, now: Instant) {
        self.rate.on_request(now, BUSY);
    }

    pub fn plan_heartbeats(
        &mut self,
        cx: &Context,
        host: &Host<'_>,
        followers: &Followers,
        log: &Log,
        due: DueTimers,
    ) -> Heartbeats {
        let is_renewal = self.renew_at.take_if(|at| *at <= cx.now.instant).is_some();
        if due.heartbeat || is_renewal {
            self.review_length(cx, host, followers, log);
        }
        let promise = self.short.unwrap_or(PromiseLength::LONGEST);
        let recipients = match due {
            DueTimers { broadcast: true, .. } => Recipients::Everyone,
            DueTimers { heartbeat: true, .. } => {
                let left = self.until - cx.now.instant;
                let was_renewed = left > promise.lease().saturating_sub(HEARTBEAT * 3 / 2);
                let fastest = followers.fastest(cx, host.peers, log).filter(|_| was_renewed);
                fastest.map_or(Recipients::Everyone, Recipients::Two)
            }
            _ => Recipients::Nobody,
        };
        Heartbeats { promise, recipients, is_regular: due.heartbeat, is_renewal }
    }

    /// Sets the length that messages ask for, and the time of the next renewal if one is needed.
    fn review_length(&mut self, cx: &Context, host: &Host<'_>, followers: &Followers, log: &Log) {
        let now = cx.now.instant;
        let length =
            host.view.forced_promise.or_else(|| self.short_promise(cx, host.peers, followers, log));
        let short = length.filter(|&length| length < PromiseLength::LONGEST);
        if short.or(self.short).is_some() {
            self.short_until = now + PromiseLength::LONGEST.duration();
        }
        self.short = short;
        if now < self.short_until || followers.iter().any(|it| host.peers.is_watched(cx, it.node)) {
            // The same moments for all shards, so that they share the packets.
            let gap = RENEWAL_GAP.as_nanos() as u64;
            self.renew_at = Some(Instant((now.0 / gap + 1) * gap));
        }
    }

    fn short_promise(
        &self,
        cx: &Context,
        peers: &Peers,
        followers: &Followers,
        log: &Log,
    ) -> Option<PromiseLength> {
        if !self.rate.exceeds(cx.now.instant, BUSY) || cx.is_overworked() {
            return None;
        }
        let Some(&(latency, _)) = followers.ranked(cx, peers, log).get(QUORUM - 2) else {
            return self.short.filter(|_| !self.is_serving);
        };
        let margin = latency * ROUND_TRIPS_OF_MARGIN
            + peers.commonly_lost() / SHARE_OF_HICCUPS
            + cx.overwork.longest(cx.now.instant) * LONG_ROUNDS_OF_MARGIN;
        Some(PromiseLength::of(PromiseLength::SHORTEST.duration() + margin))
    }

    pub fn wake_at(&self) -> Instant {
        self.renew_at.map_or(self.deadline, |at| at.min(self.deadline))
    }
}
