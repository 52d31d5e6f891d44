//! A member votes at most once in a term, and never while a lease may rest on its promise not to.

use roost_types::ids::Term;
use roost_types::time::Instant;
use roost_types::wire::raft::PromiseLength;

use crate::member::Member;
use crate::timing::Promise;

pub struct Voter {
    /// This term's vote is spent, or may have been. Votes are not stored, so it is true at a start.
    has_voted: bool,
    promise: Promise,
    /// No leader of this term or an earlier one has a lease.
    released: Term,
}

impl Voter {
    /// For a node that `started` then.
    pub fn new(started: Instant) -> Self {
        Self { has_voted: true, promise: Promise::none_since(started), released: Term::default() }
    }

    pub fn on_new_term(&mut self) {
        self.has_voted = false;
    }

    /// Spends this term's vote. Returns false if it was spent already.
    pub fn vote(&mut self) -> bool {
        !std::mem::replace(&mut self.has_voted, true)
    }

    pub fn has_voted(&self) -> bool {
        self.has_voted
    }

    /// Gives the leader of `term` the promise that it asks for, and returns when that ends.
    pub fn promise(&mut self, term: Term, now: Instant, length: PromiseLength) -> Instant {
        assert!(term > self.released, "promised to a leader that has stepped down");
        self.has_voted = true;
        self.promise.renew(term, now, length);
        self.promise.until
    }

    /// The length that a leader last asked for.
    pub fn last_promise(&self) -> PromiseLength {
        self.promise.last_length
    }

    pub fn released(&self) -> Term {
        self.released
    }

    pub fn on_release(&mut self, term: Term) {
        self.released = self.released.max(term);
    }

    /// When its promise ends, and any that an earlier incarnation may have given.
    pub fn free_at(&self, member: &Member) -> Instant {
        let own = (self.released < self.promise.term).then_some(self.promise.until);
        let earlier = (!member.is_confirmed()).then_some(self.promise.inherited);
        own.max(earlier).unwrap_or_default()
    }

    pub fn validate(&self, term: Term) {
        assert!(self.promise.term <= term && self.released <= term, "it knows of a later term");
    }
}
