//! Holds calls back while their gateway says that it is too busy.
//!
//! The client sends a little more than the gateway answers, and fails the rest itself. They are then
//! retried like any other refusal. Each method has a limit of its own, since the gateway may
//! serve those of a higher priority.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use roost_load::AdaptiveLimit;
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Error, Outcome, Problem};

/// The code with which a gateway refuses a call for its own overload, not an object's.
const BUSY: &str = "gateway_busy";

/// A class and one of its methods.
type Method<'a> = (&'a str, &'a str);

#[derive(Default)]
pub(crate) struct Allowance(Mutex<Limits>);

#[derive(Default)]
struct Limits {
    is_waived: bool,
    /// By the hash of each method that has lately been refused.
    by_method: HashMap<u64, AdaptiveLimit<Instant>>,
    /// What the last refusal named.
    elsewhere: Option<String>,
}

impl Allowance {
    /// From now on no call is held back.
    pub fn waive(&self) {
        *self.limits() = Limits { is_waived: true, ..Limits::default() };
    }

    pub fn take(&self, method: Method<'_>) -> Result<(), Error> {
        let mut limits = self.limits();
        if limits.by_method.is_empty() {
            return Ok(());
        }
        let now = Instant::now();
        limits.by_method.retain(|_, limit| limit.is_in_force(now));
        match limits.by_method.get_mut(&hash(method)).is_none_or(|limit| limit.admits(now)) {
            true => Ok(()),
            false => Err(Problem { elsewhere: limits.elsewhere.clone(), ..held_back() }.into()),
        }
    }

    /// Notes how a call that was sent has ended.
    pub fn settle(&self, method: Method<'_>, error: Option<&Error>) {
        let mut limits = self.limits();
        match error.filter(|it| is_busy(it) && !limits.is_waived).and_then(Error::problem) {
            Some(refusal) => {
                limits.by_method.entry(hash(method)).or_default().on_refused(Instant::now());
                limits.elsewhere.clone_from(&refusal.elsewhere);
            }
            None if limits.by_method.is_empty() => {}
            None => limits
                .by_method
                .get_mut(&hash(method))
                .into_iter()
                .for_each(AdaptiveLimit::on_accepted),
        }
    }

    fn limits(&self) -> MutexGuard<'_, Limits> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn hash((class, method): Method<'_>) -> u64 {
    xxh3_64_with_seed(method.as_bytes(), xxh3_64(class.as_bytes()))
}

/// Whether the call was refused for the gateway's overload, by the gateway or by the client.
pub(crate) fn is_busy(error: &Error) -> bool {
    error
        .problem()
        .is_some_and(|problem| problem.status == Problem::OVERLOADED && problem.code == BUSY)
}

fn held_back() -> Problem {
    Problem {
        status: Problem::OVERLOADED,
        code: BUSY.to_owned(),
        detail: "the gateway is busy, so the call was not sent".to_owned(),
        retryable: true,
        outcome: Outcome::NotApplied,
        version: None,
        retry_after: Some(Duration::from_secs(1)),
        elsewhere: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOIN: Method<'_> = ("queue", "join");

    /// Of 1,000 calls, after this error and then 95 answers.
    fn sent_after(allowance: &Allowance, error: Problem) -> usize {
        allowance.settle(JOIN, Some(&error.into()));
        (0..95).for_each(|_| allowance.settle(JOIN, None));
        (0..1000).filter(|_| allowance.take(JOIN).is_ok()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_holds_calls_back_but_a_busy_object_does_not() {
        let overloaded = Problem { code: "overloaded".to_owned(), ..held_back() };
        assert_eq!(sent_after(&Allowance::default(), overloaded), 1000);
        assert_eq!(sent_after(&Allowance::default(), held_back()), 104);
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_a_methods_own_refusal_of_that_name() {
        let refusal = Problem { status: 409, retryable: false, ..held_back() };
        assert_eq!(sent_after(&Allowance::default(), refusal), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn other_methods_are_not_held_back_and_calls_that_are_learn_of_the_neighbour() {
        let (allowance, elsewhere) = (Allowance::default(), Some("http://b".to_owned()));
        sent_after(&allowance, Problem { elsewhere: elsewhere.clone(), ..held_back() });
        assert!(allowance.take(("checkout", "start")).is_ok());
        assert_eq!(allowance.take(JOIN).unwrap_err().problem().unwrap().elsewhere, elsewhere);
    }

    #[test]
    fn a_waived_allowance_holds_nothing_back() {
        let allowance = Allowance::default();
        allowance.waive();
        assert_eq!(sent_after(&allowance, held_back()), 1000);
    }
}
