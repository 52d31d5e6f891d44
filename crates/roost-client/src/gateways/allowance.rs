//! Holds calls back while their gateway says that it is too busy.
//!
//! The client sends a little more than the gateway answers, and fails the rest itself. They are then
//! retried like any other refusal.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use roost_load::AdaptiveLimit;
use tokio::time::Instant;

use crate::{Error, Outcome, Problem};

/// The code with which a gateway refuses a call for its own overload, not an object's.
const BUSY: &str = "gateway_busy";

/// Holds `None` once it is waived.
pub(crate) struct Allowance(Mutex<Option<AdaptiveLimit<Instant>>>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Mutex::new(Some(AdaptiveLimit::default())))
    }
}

impl Allowance {
    /// From now on no call is held back.
    pub fn waive(&self) {
        *self.limit() = None;
    }

    pub fn take(&self) -> Result<(), Error> {
        let admits = self.limit().as_mut().is_none_or(|limit| limit.admits(Instant::now()));
        if admits { Ok(()) } else { Err(held_back().into()) }
    }

    /// Notes how a call that was sent has ended.
    pub fn settle(&self, error: Option<&Error>) {
        match &mut *self.limit() {
            Some(limit) if error.is_some_and(is_busy) => limit.on_refused(Instant::now()),
            Some(limit) => limit.on_accepted(),
            None => {}
        }
    }

    fn limit(&self) -> MutexGuard<'_, Option<AdaptiveLimit<Instant>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 calls, after this error and then 95 answers.
    fn sent_after(allowance: &Allowance, error: Problem) -> usize {
        allowance.settle(Some(&error.into()));
        (0..95).for_each(|_| allowance.settle(None));
        (0..1000).filter(|_| allowance.take().is_ok()).count()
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

    #[test]
    fn a_waived_allowance_holds_nothing_back() {
        let allowance = Allowance::default();
        allowance.waive();
        assert_eq!(sent_after(&allowance, held_back()), 1000);
    }
}
