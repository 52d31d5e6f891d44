//! The promises that a lease rests on, and how long a leader asks them to be.
//!
//! A member that hears its leader promises neither to vote nor to stand for a while, so that while
//! is what a failover takes. A short promise must be renewed often, and costs an election if the
//! leader is held up. So each message says how long a promise it asks for: short while the shard is
//! busy and its quorum quick, and long otherwise.
//!
//! Any mix of lengths is safe, by three rules:
//!
//! - A member never shortens a [`Promise`] that it has given.
//! - A [grant](roost_types::wire::raft::LeaseGrant) counts from the sending of the message that asked for it, for less than its length.
//! - A member that has restarted acts as if it had just given the [longest](PromiseLength::LONGEST).

use roost_types::bugs::Bug;
use roost_types::ids::Term;
use roost_types::time::Instant;
use roost_types::wire::raft::PromiseLength;

/// A member's promise not to vote or stand before `until`, for the sake of the leader of `term`.
#[derive(Clone, Copy)]
pub struct Promise {
    pub term: Term,
    /// Never decreases within a term.
    pub until: Instant,
    /// What was last asked for.
    pub last_length: PromiseLength,
    /// No promise ends sooner, since an earlier incarnation's may last until then.
    pub inherited: Instant,
}

impl Promise {
    /// For a node that `started` then.
    pub fn none_since(started: Instant) -> Self {
        let inherited = started + PromiseLength::LONGEST.duration();
        Self {
            term: Term::default(),
            until: Instant::default(),
            last_length: PromiseLength::LONGEST,
            inherited,
        }
    }

    /// A later term's leader was elected by a quorum that was free to vote, so no lease rests on
    /// what was promised in an earlier one.
    pub fn renew(&mut self, term: Term, now: Instant, length: PromiseLength) {
        assert!(term >= self.term, "promised to term {term} after term {}", self.term);
        let is_kept = term == self.term && !Bug::ShortenedPromise.is_planted();
        let kept = if is_kept { self.until } else { now }.max(self.inherited);
        self.until = kept.max(now + length.duration());
        (self.term, self.last_length) = (term, length);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn a_promise_is_shortened_only_by_a_later_term() {
        let (mut promise, start) = (Promise::none_since(Instant(0)), Instant(0) + ms(5000));
        promise.renew(Term(1), start, PromiseLength::LONGEST);
        promise.renew(Term(1), start + ms(10), PromiseLength::SHORTEST);
        assert_eq!(promise.until, start + ms(900));
        promise.renew(Term(2), start + ms(20), PromiseLength::SHORTEST);
        assert_eq!(promise.until, start + ms(250));
    }

    #[test]
    fn a_short_promise_does_not_replace_what_a_restart_may_have_forgotten() {
        let mut promise = Promise::none_since(Instant(0));
        promise.renew(Term(1), Instant(0) + ms(10), PromiseLength::SHORTEST);
        assert_eq!(promise.until, Instant(0) + ms(900));
    }
}
