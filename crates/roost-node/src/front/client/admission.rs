//! Refuses calls while clients send more than the node has time for, and says when to come back.
//!
//! A call waits in two queues before the core sees it: its connection's [`intake`](super::intake),
//! where one client's flood stands, and the run queue, where a crowd's does. Each has a shedder.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use roost_core::time::Instant;
use roost_load::Shedder;

use crate::clock;
use crate::hub::client_threads::this_thread;

const SAMPLE_EVERY: Duration = Duration::from_millis(2);
/// One in this many of the calls that a shedder would refuse is served. A refusal costs about a
/// fifth of an answer, so a large enough flood would otherwise leave time for nothing but refusals.
const SERVES_ONE_IN: u32 = 8;
/// Refused calls are asked back at this share of the rate at which calls were served meanwhile.
/// Were they all to return after a second, the surge would last until the last had been served.
const RETURNING_SHARE: f64 = 0.25;
/// On the driver's own thread a call waits for a round each to be taken in, to commit and to be answered.
const ROUNDS_PER_CALL_BESIDE_DRIVER: u32 = 3;
const LONGEST_RETRY_AFTER_SECONDS: u8 = 60;
/// What the rate of served calls is taken over.
const RATE_SPAN: Duration = Duration::from_millis(250);

/// In seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetryAfter(pub u8);

#[derive(Default)]
pub struct Admission(Arc<Mutex<State>>);

impl Admission {
    /// Now and then gives `spawn` a sample to run beside clients' tasks, to wait as long as they do.
    pub fn admit(
        &self,
        now: Instant,
        is_late_in_intake: bool,
        spawn: impl FnOnce(BoxFuture<'static, ()>),
    ) -> Result<(), RetryAfter> {
        let mut state = self.0.lock();
        let (is_due, verdict) =
            (state.run_queue.begin_sample(now), state.admit(now, is_late_in_intake));
        drop(state);
        if is_due {
            let state = Arc::clone(&self.0);
            let rounds = if this_thread().is_some() { 1 } else { ROUNDS_PER_CALL_BESIDE_DRIVER };
            spawn(Box::pin(async move {
                for _ in 1..rounds {
                    tokio::task::yield_now().await;
                }
                state.lock().run_queue.end_sample(clock::instant());
            }));
        }
        verdict
    }

    /// For a call that was admitted, and that the core has shed.
    pub fn on_shed(&self, now: Instant) -> RetryAfter {
        self.0.lock().on_shed(now)
    }
}

#[derive(Default)]
struct State {
    run_queue: RunQueue,
    late_calls: u32,
    retries: RetrySchedule,
}

impl State {
    fn admit(&mut self, now: Instant, is_late_in_intake: bool) -> Result<(), RetryAfter> {
        let RunQueue { shedder, wait, .. } = &mut self.run_queue;
        if shedder.sheds(now, *wait) || is_late_in_intake {
            self.late_calls = (self.late_calls + 1) % SERVES_ONE_IN;
            if self.late_calls != 0 {
                return Err(self.retries.book(now));
            }
        }
        self.retries.on_served(now);
        Ok(())
    }

    /// While this thread keeps up, the trouble is one object's, and retries cost others little.
    fn on_shed(&mut self, now: Instant) -> RetryAfter {
        self.retries.served = self.retries.served.saturating_sub(1);
        if self.run_queue.shedder.is_late(now) { self.retries.book(now) } else { RetryAfter(1) }
    }
}

#[derive(Default)]
struct RunQueue {
    sample_began: Instant,
    is_sampling: bool,
    /// Of the last sample.
    wait: Duration,
    shedder: Shedder<Instant>,
}

impl RunQueue {
    fn begin_sample(&mut self, now: Instant) -> bool {
        let is_due = !self.is_sampling && now - self.sample_began >= SAMPLE_EVERY;
        if is_due {
            (self.sample_began, self.is_sampling) = (now, true);
        }
        is_due
    }

    fn end_sample(&mut self, now: Instant) {
        (self.wait, self.is_sampling) = (now - self.sample_began, false);
    }
}

/// Gives each refused call a time of its own to return.
#[derive(Default)]
struct RetrySchedule {
    booked_until: Instant,
    /// Between two returns.
    gap: Duration,
    /// Since `counted`.
    served: u32,
    counted: Instant,
}

impl RetrySchedule {
    fn on_served(&mut self, now: Instant) {
        self.served += 1;
        if now - self.counted >= RATE_SPAN {
            self.gap =
                (now - self.counted).min(2 * RATE_SPAN).div_f64(RETURNING_SHARE) / self.served;
            (self.served, self.counted) = (0, now);
        }
    }

    fn book(&mut self, now: Instant) -> RetryAfter {
        const LONGEST: u8 = LONGEST_RETRY_AFTER_SECONDS;
        let seconds = (self.booked_until - now).as_secs();
        if seconds >= LONGEST.into() {
            return RetryAfter(fastrand::u8(LONGEST / 2..=LONGEST));
        }
        self.booked_until = self.booked_until.max(now) + self.gap;
        RetryAfter(seconds as u8 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant(0) + Duration::from_millis(millis)
    }

    /// Has served 1,000 calls a second for a second.
    fn busy_node() -> State {
        let mut state = State::default();
        (0..=1000).for_each(|millis| state.admit(at(millis), false).unwrap());
        state
    }

    fn refusals(state: &mut State, calls: usize, millis: u64, is_late: bool) -> Vec<RetryAfter> {
        (0..calls).filter_map(|_| state.admit(at(millis), is_late).err()).collect()
    }

    #[test]
    fn a_flooded_connection_gets_few_answers_and_its_neighbour_gets_all() {
        let mut state = busy_node();
        assert_eq!(refusals(&mut state, 800, 1000, true).len(), 700);
        assert_eq!(refusals(&mut state, 800, 1000, false), []);
    }

    #[test]
    fn a_standing_run_queue_refuses_calls_until_it_is_short_again() {
        let mut state = busy_node();
        let mut refused_after_sample = |began, ended| {
            assert!(state.run_queue.begin_sample(at(began)));
            state.run_queue.end_sample(at(ended));
            refusals(&mut state, 800, ended, false).len()
        };
        assert_eq!(refused_after_sample(1000, 4000), 0, "one long pause");
        assert_eq!(refused_after_sample(4000, 4600), 700);
        assert_eq!(refused_after_sample(4600, 4601), 0);
    }

    #[test]
    fn calls_that_the_core_sheds_return_by_the_schedule_once_the_thread_is_late() {
        let mut state = busy_node();
        let longest_wait = |state: &mut State| (0..1000).map(|_| state.on_shed(at(1000))).max();
        assert_eq!(longest_wait(&mut state), Some(RetryAfter(1)));
        state.run_queue.wait = Duration::from_millis(200);
        state.admit(at(1000), false).unwrap();
        assert_eq!(longest_wait(&mut state), Some(RetryAfter(4)));
    }

    #[test]
    fn beside_the_driver_a_sample_waits_for_as_many_rounds_as_a_call() {
        let mut sample = None;
        Admission::default().admit(at(10), false, |it| sample = Some(it)).unwrap();
        let mut round = || futures_util::FutureExt::now_or_never(sample.as_mut().unwrap());
        assert_eq!([round(), round(), round()], [None, None, Some(())]);
    }

    #[test]
    fn refused_calls_are_asked_back_no_faster_than_the_node_can_spare() {
        let waits = refusals(&mut busy_node(), 80_000, 1000, true);
        for second in 1..LONGEST_RETRY_AFTER_SECONDS / 2 {
            assert_eq!(waits.iter().filter(|&&wait| wait == RetryAfter(second)).count(), 250);
        }
        assert_eq!(waits.into_iter().max(), Some(RetryAfter(LONGEST_RETRY_AFTER_SECONDS)));
    }
}
