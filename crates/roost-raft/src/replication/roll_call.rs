//! Proving, with no clock, that a leader still led at some moment after a read arrived.
//!
//! A lease cannot do that on a machine whose clocks were stopped. A *roll call* can: a quorum
//! answers a message that was sent after the read arrived, so no other leader had been elected by
//! then. Messages bear the leader's monotonic time, which acks echo. It serves only to order them.
//!
//! All reads between two flushes share one roll call. It goes to the two fastest followers, and to
//! all if they are late. Entries count as one too, so a shard that is being written sends no more.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::Context;
use roost_types::time::Instant;

use super::fanout::Recipients;
use super::followers::Followers;
use super::progress::FollowerProgress;
use crate::host::Peers;
use crate::log::Log;

/// Any message that is sent after this moment, which is that of the last flush before the call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RollCall(pub Instant);

#[derive(Default)]
pub struct RollCalls {
    /// Each with when it was asked for, oldest first.
    unanswered: VecDeque<(RollCall, Instant)>,
    /// A quorum has answered a message that was sent at this moment.
    answered: Instant,
    wake_at: Option<Instant>,
}

/// Who is to be asked in one flush.
#[derive(Clone, Copy)]
pub struct Asking {
    call: RollCall,
    recipients: Recipients,
}

impl Asking {
    /// Regular heartbeats find out when a silent follower is back.
    pub fn includes(self, now: Instant, follower: &FollowerProgress) -> bool {
        self.recipients.includes(follower.node)
            && follower.asked_at <= self.call.0
            && !follower.is_silent(now)
    }
}

impl RollCalls {
    pub fn begin(&mut self, call: RollCall, now: Instant) {
        if self.unanswered.back().is_none_or(|&(last, _)| last < call) {
            self.unanswered.push_back((call, now));
            self.wake_at = Some(now);
        }
    }

    pub fn on_quorum(&mut self, sent_at: Instant) {
        self.answered = self.answered.max(sent_at);
        while self.unanswered.pop_front_if(|(call, _)| call.0 < sent_at).is_some() {}
    }

    /// Every roll call before this one has been answered.
    pub fn first_unanswered(&self) -> RollCall {
        RollCall(self.answered)
    }

    /// Also sets the time at which all are asked.
    pub fn plan(
        &mut self,
        cx: &Context,
        peers: &Peers,
        followers: &Followers,
        log: &Log,
    ) -> Option<Asking> {
        self.wake_at = None;
        let (&(_, since), &(call, _)) = self.unanswered.front().zip(self.unanswered.back())?;
        let now = cx.now.instant;
        if now <= call.0 {
            // The answer could not be told from one to the last flush's messages.
            self.wake_at = Some(call.0 + Duration::from_nanos(1));
            return None;
        }
        let recipients = followers.fastest(cx, peers, log).and_then(|pair @ [.., slower]| {
            // On a full network every answer is late, and asking more would only fill it further.
            if cx.must_spare_network() {
                return Some(Recipients::Two(pair));
            }
            self.wake_at = Some(since + peers.ack_timeout(cx, slower)).filter(|&late| now < late);
            self.wake_at.map(|_| Recipients::Two(pair))
        });
        Some(Asking { call, recipients: recipients.unwrap_or(Recipients::Everyone) })
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at.filter(|_| !self.unanswered.is_empty())
    }
}
