//! Notices that a thread has more calls than it can take, and says whom to tell.
//!
//! A long wait alone does not show that. A call also waits for a slow handler, a timer or a move,
//! which cost other objects nothing. But then the thread runs out of work that it could do.

use std::collections::BTreeSet;
use std::ops::Sub;
use std::time::Duration;

/// A thread is behind once it has not run out of work for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(50);
/// A sender is told only if its own call has waited this long. It is half of what its window allows.
const LONG_WAIT: Duration = Duration::from_millis(25);
const REMIND_EVERY: Duration = Duration::from_millis(50);
/// More than it costs to route a call and its reply. A batch that is long with few calls has another
/// cause, which fewer calls would not cure.
const MOST_FOR_A_CALL: Duration = Duration::from_micros(30);
/// A call waits for the batch that takes it in, for that of its commit, and for that of its reply.
const BATCHES_PER_CALL: u32 = 3;

/// Senders are named by `S`.
pub struct Overrun<T, S> {
    /// Every batch since then has left work over.
    since: Option<T>,
    /// Those that have been told since `reminded`.
    told: BTreeSet<S>,
    reminded: T,
}

impl<T: Default, S> Default for Overrun<T, S> {
    fn default() -> Self {
        Self { since: None, told: BTreeSet::new(), reminded: T::default() }
    }
}

impl<T: Copy + Sub<Output = Duration>, S: Ord> Overrun<T, S> {
    pub fn on_batch(&mut self, now: T, leaves_work: bool) {
        self.since = leaves_work.then(|| self.since.unwrap_or(now));
    }

    /// For a thread that takes in all that has come, whose queue therefore shows only as ever longer
    /// batches. Returns what such batches make a call wait.
    pub fn on_whole_batch(&mut self, now: T, span: Duration, calls: u32) -> Duration {
        let wait = span.min(MOST_FOR_A_CALL * calls) * BATCHES_PER_CALL;
        self.on_batch(now, wait >= LONG_WAIT);
        wait
    }

    pub fn is_behind(&self, now: T) -> bool {
        self.since.is_some_and(|since| now - since >= BEHIND_AFTER)
    }

    /// Whether to tell the sender of a call that has waited so long. A refused call has no `wait`.
    pub fn should_tell(&mut self, now: T, sender: S, wait: Option<Duration>) -> bool {
        if !self.is_behind(now) || wait.is_some_and(|wait| wait < LONG_WAIT) {
            return false;
        }
        if now - self.reminded >= REMIND_EVERY {
            self.told.clear();
            self.reminded = now;
        }
        self.told.insert(sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn a_thread_that_runs_out_of_work_tells_nobody_however_long_calls_wait() {
        let mut overrun = Overrun::default();
        for millis in 0..1000 {
            overrun.on_batch(ms(millis), millis % 40 != 0);
            assert!(!overrun.should_tell(ms(millis), 1, Some(Duration::from_secs(1))));
        }
    }

    #[test]
    fn one_that_stays_behind_reminds_only_the_senders_whose_calls_wait() {
        let (mut overrun, mut told) = (Overrun::default(), [0, 0]);
        for millis in 0..1000 {
            overrun.on_batch(ms(millis), true);
            for (sender, wait) in [(0, Duration::ZERO), (1, LONG_WAIT)] {
                told[sender] += u32::from(overrun.should_tell(ms(millis), sender, Some(wait)));
            }
        }
        assert_eq!(told, [0, 19]);
    }

    /// What a sender is told over these batches, each given as its milliseconds and its calls.
    fn told(batches: &[(u64, u32)]) -> Vec<u128> {
        let (mut overrun, mut now, mut wait) = (Overrun::default(), ms(0), ms(0));
        let told = batches.iter().filter_map(|&(millis, calls)| {
            let told = overrun.should_tell(now, 1, Some(wait)).then_some(wait.as_millis());
            now += ms(millis);
            wait = overrun.on_whole_batch(now, ms(millis), calls);
            told
        });
        told.collect()
    }

    #[test]
    fn batches_that_stay_long_with_calls_are_told_of() {
        assert_eq!(told(&[(20, 2000); 10]), [60, 60]);
    }

    #[test]
    fn one_pause_is_not_nor_are_batches_that_other_work_makes_long() {
        assert_eq!(told(&[(300, 100), (40, 4000), (5, 500), (5, 500), (5, 500)]), []);
        assert_eq!(told(&[(100, 200); 10]), []);
    }
}
