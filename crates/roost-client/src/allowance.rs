//! Holds calls back while their gateway is too busy, since even refusing them would cost it time.
//!
//! After a refusal the client sends a little more than the gateway answers, and fails the rest
//! itself in the gateway's words. They are then retried like any other refusal.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::{Error, Outcome, Problem};

/// The code with which a gateway refuses a call for its own overload, not an object's.
const BUSY: &str = "gateway_busy";
const CALLS_PER_ANSWER: f64 = 1.1;
/// An answer that took longer earns less in proportion, which cuts a backlog of any length to this
/// in one round trip.
const PROMPT: Duration = Duration::from_millis(200);
/// Sent whatever the gateway does.
const CALLS_PER_SECOND: f64 = 100.0;
/// A gateway that has refused nothing for this long is well again.
const LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Allowance(Mutex<Option<Credit>>);

struct Credit {
    calls: f64,
    counted: Instant,
    refused: Instant,
    refusal: Problem,
}

impl Allowance {
    pub fn take(&self, now: Instant) -> Result<(), Error> {
        let mut state = self.0.lock().expect("nothing panics under this lock");
        state.take_if(|credit| now - credit.refused >= LASTS);
        let Some(credit) = &mut *state else { return Ok(()) };
        credit.calls += (now - credit.counted).as_secs_f64() * CALLS_PER_SECOND;
        credit.counted = now;
        if credit.calls < 1.0 {
            return Err(Problem { outcome: Outcome::NotApplied, ..credit.refusal.clone() }.into());
        }
        credit.calls -= 1.0;
        Ok(())
    }

    /// Notes how a call that was sent has ended.
    pub fn settle(&self, sent: Instant, now: Instant, error: Option<&Error>) {
        let mut state = self.0.lock().expect("nothing panics under this lock");
        let refusal = error.and_then(Error::problem).filter(|problem| problem.code == BUSY);
        match (&mut *state, refusal.cloned()) {
            (Some(credit), Some(_)) => credit.refused = now,
            (Some(credit), None) => {
                credit.calls += CALLS_PER_ANSWER * PROMPT.div_duration_f64(PROMPT.max(now - sent));
            }
            (None, Some(refusal)) => {
                *state = Some(Credit { calls: 0.0, counted: now, refused: now, refusal });
            }
            (None, None) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a refusal, and then 95 answers that each `took` so long.
    fn after_answers(now: Instant, took: Duration) -> Allowance {
        let allowance = Allowance::default();
        let body = br#"{"code":"gateway_busy","detail":"","retryable":true,"outcome":"unknown"}"#;
        let refusal = Problem::from_response(http::StatusCode::TOO_MANY_REQUESTS, body);
        allowance.settle(now, now, Some(&refusal.into()));
        (0..95).for_each(|_| allowance.settle(now - took, now, None));
        allowance
    }

    fn sent(allowance: &Allowance, now: Instant) -> usize {
        (0..1000).filter(|_| allowance.take(now).is_ok()).count()
    }

    #[test]
    fn a_busy_gateway_gets_little_more_than_it_answers_until_it_is_well() {
        let now = Instant::now();
        let allowance = after_answers(now, Duration::ZERO);
        assert_eq!(sent(&allowance, now), 104);
        assert_eq!(sent(&allowance, now + LASTS), 1000);
    }

    #[test]
    fn the_later_its_answers_are_the_less_it_gets() {
        let now = Instant::now();
        assert_eq!([1, 2, 10].map(|n| sent(&after_answers(now, PROMPT * n), now)), [104, 52, 10]);
    }
}
