//! When a member that does not lead next stands for election. Safety does not depend on it.

use std::time::Duration;

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use crate::host::{Host, ReplicaOutput};
use crate::member::Member;
use crate::timing::{PRE_VOTE_AHEAD, RENEWAL_GAP, SILENCE, SLACK};

/// Between one shard's pre-votes, before jitter.
const LONGEST_PAUSE: Duration = SILENCE.checked_div(2).unwrap();

/// Added to the wait for a vote, since starting again costs a term. It covers a link that has
/// turned slow.
const VOTE_SLACK: Duration = Duration::from_millis(250);

/// More than a failover takes. Later attempts go together with those of the node's other shards.
const LONE_ATTEMPTS: u32 = 8;

/// A node that avoids leading, or would need long detours, first lets so many timeouts pass, in case
/// another can win.
const RELUCTANT_ATTEMPTS: u32 = 4;

/// So the wait can outlast two syncs that each take just under [`DISK_TIMEOUT`](crate::timing::DISK_TIMEOUT).
const MOST_DOUBLINGS: u64 = 4;

/// How long a candidate waits for votes, at least. A vote waits for two disks, so the time doubles
/// with each term that has elected nobody. Every leader logs an entry, so all members count alike.
pub fn vote_time(cx: &Context, member: &Member) -> Duration {
    let state = &member.state;
    let since = state.log().last().term.max(state.term().first_of_generation());
    let failed_terms = state.term().0.saturating_sub(since.0 + 1);
    member.exchange_time(cx) + VOTE_SLACK * (1 << failed_terms.min(MOST_DOUBLINGS))
}

#[derive(Default)]
pub struct ElectionTimer {
    at: Instant,
    /// Timeouts since it last knew a leader.
    attempts: u32,
    /// When the first of those in this term was.
    first_attempt_at: Option<Instant>,
    /// The leader has been given more time since it was last heard.
    is_extended: bool,
}

impl ElectionTimer {
    pub fn at(&self) -> Instant {
        self.at
    }

    pub fn set(&mut self, at: Instant) {
        self.at = at;
    }

    /// Fires after `from`, once those ahead in the succession have had their chance.
    pub fn await_turn(
        &mut self,
        cx: &Context,
        member: &Member,
        from: Instant,
        former_leader: Option<NodeId>,
    ) {
        let ahead = member.succession(cx).into_iter().take_while(|&node| node != cx.me);
        let rank = ahead.filter(|&node| Some(node) != former_leader).count() as u32;
        // Even the first waits a little, for the promises of those who heard the leader later.
        self.at = from + SLACK + member.exchange_time(cx) * rank;
    }

    /// It has heard a leader, and made it a promise that ends at `promised_until`.
    pub fn on_leader(&mut self, promised_until: Instant) {
        *self = Self { at: promised_until - PRE_VOTE_AHEAD, ..Self::default() };
    }

    pub fn on_elected(&mut self) {
        self.attempts = 0;
    }

    /// After a split vote quicker members need their time again, or it would split the next too.
    pub fn on_new_term(&mut self) {
        self.first_attempt_at = None;
    }

    /// Whether quicker members have had the time to elect one of them, and to say so.
    pub fn has_let_others_try(&self, now: Instant) -> bool {
        self.first_attempt_at.is_some_and(|at| now - at >= SILENCE)
    }

    /// Gives the leader more time, once, if the timer fires late: whatever held this node up may
    /// have held the leader up too. Returns whether it did.
    pub fn extend_if_late(&mut self, now: Instant) -> bool {
        let extends = now - self.at > PRE_VOTE_AHEAD && !self.is_extended;
        if extends {
            (self.is_extended, self.at) = (true, now + RENEWAL_GAP);
        }
        extends
    }

    /// Counts a timeout and sets the next. Returns whether the member should try to be elected.
    pub fn on_timeout(&mut self, cx: &mut Context, host: &mut Host<'_>, member: &Member) -> bool {
        if self.attempts == 0 || self.first_attempt_at.is_none() {
            self.first_attempt_at = Some(cx.now.instant);
        }
        self.attempts += 1;
        let is_prompt = |voter| !host.peers.votes_late(cx.now.instant, voter);
        let has_prompt_quorum = member.state.log().membership().has_quorum(is_prompt);
        self.at = if self.attempts > LONE_ATTEMPTS || !has_prompt_quorum {
            next_common_attempt(cx, host)
        } else {
            let pause = (member.exchange_time(cx) * (1 + self.attempts)).min(LONGEST_PAUSE);
            cx.now.instant + pause.mul_f32(1.0 + cx.random.f32())
        };
        let is_near = |voter| !cx.far_round.contains(&voter);
        let has_near_quorum = member.state.log().membership().has_quorum(is_near);
        (has_near_quorum && !host.avoids_leading()) || self.attempts >= RELUCTANT_ATTEMPTS
    }
}

/// When all the node's shards that are getting nowhere next ask for pre-votes.
fn next_common_attempt(cx: &mut Context, host: &mut Host<'_>) -> Instant {
    if cx.now.instant < host.view.pre_votes_at {
        return host.view.pre_votes_at;
    }
    let at = cx.now.instant + LONGEST_PAUSE.mul_f32(1.0 + cx.random.f32());
    host.outbox.push(ReplicaOutput::PreVotesAt(at));
    at
}
