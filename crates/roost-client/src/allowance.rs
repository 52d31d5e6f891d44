//! Holds calls back while their gateway is too busy, since even refusing them would cost it time.
//!
//! A gateway says so when many clients crowd it. One client's flood waits in that client's socket,
//! unseen by the gateway, and shows as answers that are all late. After either sign the client
//! sends a little more than the gateway answers, and fails the rest itself. They are then retried
//! like any other refusal.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::{Error, Outcome, Problem};

/// The code with which a gateway refuses a call for its own overload, not an object's.
const BUSY: &str = "gateway_busy";
const CALLS_PER_ANSWER: f64 = 1.1;
/// Longer than the way from a gateway to any object. An answer that is delayed by more is late, and
/// earns less in proportion, which cuts a backlog of any length to this in one round trip.
const PROMPT: Duration = Duration::from_millis(400);
/// A backlog makes at least this many answers late in a row, for at least this long. A slow object
/// or a failover leaves others prompt, or is soon over.
const BACKLOG_ANSWERS: u32 = 200;
const BACKLOG_SPAN: Duration = Duration::from_millis(100);
/// Sent whatever the gateway does.
const CALLS_PER_SECOND: f64 = 100.0;
/// A gateway is well again once nothing has been refused for this long, by it or by the client.
const LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Allowance(Mutex<State>);

#[derive(Default)]
struct State {
    is_waived: bool,
    /// Of the results so far. Delays count from this, so a distant gateway is not taken for busy.
    fastest: Option<Duration>,
    /// When the present run of late answers began, and its length.
    late: Option<(Instant, u32)>,
    /// `None` while the gateway is well.
    credit: Option<Credit>,
}

struct Credit {
    calls: f64,
    counted: Instant,
    refused: Instant,
}

impl Allowance {
    /// From now on no call is held back.
    pub fn waive(&self) {
        self.state().is_waived = true;
    }

    pub fn take(&self, now: Instant) -> Result<(), Error> {
        let mut state = self.state();
        state.credit.take_if(|credit| now - credit.refused >= LASTS);
        let Some(credit) = &mut state.credit else { return Ok(()) };
        credit.calls += (now - credit.counted).as_secs_f64() * CALLS_PER_SECOND;
        credit.counted = now;
        if credit.calls < 1.0 {
            credit.refused = now;
            return Err(held_back().into());
        }
        credit.calls -= 1.0;
        Ok(())
    }

    /// Notes how a call that was sent has ended.
    pub fn settle(&self, sent: Instant, now: Instant, error: Option<&Error>) {
        let (mut state, took) = (self.state(), now - sent);
        if error.is_some_and(is_busy) {
            return state.hold_back(now);
        }
        if error.is_none() && state.fastest.is_none_or(|fastest| took < fastest) {
            state.fastest = Some(took);
        }
        let delay = took.saturating_sub(state.fastest.unwrap_or(took));
        let (since, answers) = state.late.unwrap_or((now, 0));
        state.late = (delay > PROMPT).then_some((since, answers.saturating_add(1)));
        if state.late.is_some() && answers >= BACKLOG_ANSWERS && now - since >= BACKLOG_SPAN {
            state.hold_back(now);
        }
        if let Some(credit) = &mut state.credit {
            credit.calls += CALLS_PER_ANSWER * PROMPT.div_duration_f64(PROMPT.max(delay));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn hold_back(&mut self, now: Instant) {
        if self.is_waived {
            return;
        }
        self.credit.get_or_insert(Credit { calls: 0.0, counted: now, refused: now }).refused = now;
    }
}

/// Whether the call was refused for the gateway's overload, by the gateway or by the client.
pub(crate) fn is_busy(error: &Error) -> bool {
    error.problem().is_some_and(|problem| problem.code == BUSY)
}

fn held_back() -> Problem {
    Problem {
        status: Problem::OVERLOADED,
        code: BUSY.to_owned(),
        detail: "the gateway is busy, so the call was not sent".to_owned(),
        retryable: true,
        outcome: Outcome::NotApplied,
        version: None,
        retry_after: Some(LASTS),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a refusal, and then 95 answers that each `took` so long.
    fn after_answers(now: Instant, took: Duration) -> Allowance {
        let allowance = Allowance::default();
        allowance.settle(now, now, None);
        allowance.settle(now, now, Some(&held_back().into()));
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

    #[test]
    fn a_waived_allowance_holds_nothing_back() {
        let (allowance, now) = (Allowance::default(), Instant::now());
        allowance.waive();
        allowance.settle(now, now, Some(&held_back().into()));
        assert_eq!(sent(&allowance, now), 1000);
    }

    /// After 500 answers a millisecond apart, of which the `prompt` ones took no time.
    fn is_held_back(prompt: impl Fn(u32) -> bool) -> bool {
        let (allowance, mut now) = (Allowance::default(), Instant::now());
        for nth in 0..500 {
            now += Duration::from_millis(1);
            allowance.settle(if prompt(nth) { now } else { now - PROMPT * 2 }, now, None);
        }
        sent(&allowance, now) < 1000
    }

    #[test]
    fn a_backlog_holds_calls_back_but_a_slow_object_or_a_distant_gateway_does_not() {
        assert!(is_held_back(|nth| nth == 0));
        assert!(!is_held_back(|nth| nth % 100 == 0));
        assert!(!is_held_back(|_| false));
    }
}
