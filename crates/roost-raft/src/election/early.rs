//! Pre-votes while the promises run out, so that the vote can begin the moment that they have.
//!
//! Members that miss their leader all ask for pre-votes a little before their promises end. Each
//! keeps the requests that its promise makes it refuse, and forgets them if the leader speaks again.
//! When its promise ends it backs only the best candidate, itself included. So they settle on one
//! without taking turns, which would cost a wait for every dead member ahead in the succession.

use std::cmp::Reverse;

use roost_types::Context;
use roost_types::time::Instant;
use roost_types::wire::raft::{RequestVote, SenderInfo};

use crate::member::Member;

#[derive(Default)]
pub struct EarlyPreVotes {
    /// When the promise ends, if a pre-vote waits for that: this member's own, or one of `kept`.
    due: Option<Instant>,
    /// At most one from each candidate.
    kept: Vec<(SenderInfo, RequestVote)>,
}

impl EarlyPreVotes {
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// This member's own pre-votes are to be counted then.
    pub fn wait_until(&mut self, promise_end: Instant) {
        self.due = Some(promise_end);
    }

    pub fn keep(&mut self, candidate: SenderInfo, request: RequestVote, promise_end: Instant) {
        self.kept.retain(|(other, _)| other.node != candidate.node);
        self.kept.push((candidate, request));
        self.wait_until(promise_end);
    }

    pub fn forget(&mut self) {
        self.due = None;
        self.kept.clear();
    }

    /// Forgets all requests and returns the best, unless this member is a better candidate.
    pub fn take_best(
        &mut self,
        cx: &Context,
        member: &Member,
        is_candidate: bool,
    ) -> Option<(SenderInfo, RequestVote)> {
        let order = member.succession(cx);
        let place = |node| Reverse(order.iter().take_while(|&&it| it != node).count());
        let merit = |(from, request): &(SenderInfo, RequestVote)| {
            (request.confirmed, request.last, place(from.node))
        };
        let own =
            is_candidate.then(|| (member.is_confirmed(), member.state.log().last(), place(cx.me)));
        self.due = None;
        self.kept.drain(..).max_by_key(merit).filter(|best| Some(merit(best)) > own)
    }

    pub fn validate(&self) {
        assert!(
            self.kept.is_empty() || self.due.is_some(),
            "a kept request would never be answered"
        );
    }
}
