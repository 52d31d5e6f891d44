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

use std::time::Duration;

use roost_types::bugs::Bug;
use roost_types::ids::Term;
use roost_types::time::Instant;
use roost_types::wire::raft::PromiseLength;

/// A shard is busy while its requests and entries are on average closer together than this. Its
/// renewals then come no more often than those do.
const BUSY_GAP: Duration = Duration::from_millis(50);
/// So many more requests than that make a shard busy, and twice as many are remembered.
const BUSY_BURST: u32 = 10;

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

/// Whether a shard has enough requests to be worth short promises.
#[derive(Clone, Copy, Default)]
pub struct RequestRate {
    /// Each request moves it on by [`BUSY_GAP`], so it gains on the clock while they come faster.
    paid_until: Instant,
}

impl RequestRate {
    pub fn busy(now: Instant) -> Self {
        Self { paid_until: now + BUSY_GAP * 2 * BUSY_BURST }
    }

    pub fn on_request(&mut self, now: Instant) {
        let limit = Self::busy(now).paid_until;
        self.paid_until = (self.paid_until.max(now) + BUSY_GAP).min(limit);
    }

    pub fn is_busy(self, now: Instant) -> bool {
        self.paid_until - now > BUSY_GAP * BUSY_BURST
    }
}

#[cfg(test)]
mod tests {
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

    #[test]
    fn a_shard_is_busy_from_twenty_requests_a_second_until_half_a_second_after_the_last() {
        let after_ten_seconds = |gap| {
            let mut rate = RequestRate::default();
            (0..=10_000).step_by(gap).for_each(|at| rate.on_request(Instant(0) + ms(at)));
            [10_000, 10_450, 10_500].map(|at| rate.is_busy(Instant(0) + ms(at)))
        };
        assert_eq!(after_ten_seconds(50), [false, false, false]);
        assert_eq!(after_ten_seconds(40), [true, true, false]);
    }
}
