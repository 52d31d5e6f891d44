//! Proving, with no clock, that a leader still led at some moment after a read arrived.
//!
//! A lease cannot do that on a machine whose clocks were stopped. A *roll call* can: a quorum
//! answers a message that was sent after the read arrived, so no other leader had been elected by
//! then. Messages bear the leader's monotonic time, which acks echo. It serves only to order them.
//!
//! All reads between two flushes share one roll call. It goes to the two fastest followers, and to
//! all if they are late. Entries count as one too, so a shard that is being written sends no more.
//! If every read has a [shortcut](super::read_shortcut), it goes to those who report instead.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::NodeId;
use roost_types::time::Instant;
use smallvec::SmallVec;

use super::fanout::{Racers, Recipients};
use super::followers::{Followers, Pair};
use super::progress::FollowerProgress;
use crate::host::Peers;
use crate::log::Log;

/// Any message that is sent after this moment, which is that of the last flush before the call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RollCall(pub Instant);

#[derive(Default)]
pub struct RollCalls {
    /// Oldest first.
    unanswered: VecDeque<Unanswered>,
    /// A quorum has answered a message that was sent at this moment.
    answered: Instant,
    wake_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Unanswered {
    call: RollCall,
    since: Instant,
    /// Two who report to a gateway, unless somebody waits for the leader to hear.
    steered_to: Option<Pair>,
}

/// Who is to be asked in one flush.
pub struct Asking {
    call: RollCall,
    recipients: Recipients,
    /// Racers, and those who report to a gateway.
    others: SmallVec<[NodeId; MEMBERS]>,
}

impl Asking {
    pub fn is_for_everyone(&self) -> bool {
        matches!(self.recipients, Recipients::Everyone)
    }

    pub fn add(&mut self, follower: NodeId) {
        if !self.others.contains(&follower) {
            self.others.push(follower);
        }
    }

    /// Regular heartbeats find out when a silent follower is back.
    pub fn includes(&self, now: Instant, follower: &FollowerProgress) -> bool {
        (self.recipients.includes(follower.node) || self.others.contains(&follower.node))
            && follower.asked_at <= self.call.0
            && !follower.is_silent(now)
    }
}

impl RollCalls {
    /// `reporters` is `None` if the answer is needed here.
    pub fn begin(&mut self, call: RollCall, now: Instant, reporters: Option<Pair>) {
        match self.unanswered.back_mut().filter(|last| last.call >= call) {
            Some(last) => last.steered_to = last.steered_to.filter(|_| reporters.is_some()),
            None => {
                self.unanswered.push_back(Unanswered { call, since: now, steered_to: reporters })
            }
        }
        self.wake_at = Some(now);
    }

    pub fn on_quorum(&mut self, sent_at: Instant) {
        self.answered = self.answered.max(sent_at);
        while self.unanswered.pop_front_if(|it| it.call.0 < sent_at).is_some() {}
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
        racers: &Racers,
    ) -> Option<Asking> {
        self.wake_at = None;
        let (&oldest, &newest) = self.unanswered.front().zip(self.unanswered.back())?;
        let (now, call) = (cx.now.instant, newest.call);
        if now <= call.0 {
            // The answer could not be told from one to the last flush's messages.
            self.wake_at = Some(call.0 + Duration::from_nanos(1));
            return None;
        }
        let recipients = followers.fastest(cx, peers, log).and_then(|fastest| {
            let pair = Recipients::Two(newest.steered_to.unwrap_or(fastest));
            // On a full network every answer is late, and asking more would only fill it further.
            if cx.must_spare_network() {
                return Some(pair);
            }
            let timeouts = oldest.steered_to.unwrap_or(fastest).map(|it| peers.ack_timeout(cx, it));
            let late_at = oldest.since + timeouts.into_iter().max()?;
            self.wake_at = Some(late_at).filter(|&late_at| now < late_at);
            self.wake_at.map(|_| pair)
        });
        let recipients = recipients.unwrap_or(Recipients::Everyone);
        Some(Asking { call, recipients, others: racers.clone() })
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at.filter(|_| !self.unanswered.is_empty())
    }
}
