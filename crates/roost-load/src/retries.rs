//! Bounds the tries that are sent only because an earlier one is late.
//!
//! If the earlier try was lost, the next is answered, and that pays for more. If it is only waiting
//! in a queue, the next lengthens that queue, and the budget runs out.

use std::ops::Sub;
use std::time::Duration;

const MOST: f64 = 256.0;
const PER_SECOND: f64 = 50.0;
/// Over one, so that tries which were lost in any number are soon all repeated.
const PER_RETRY_ANSWERED: f64 = 4.0;

#[derive(Default)]
pub struct RetryBudget<T> {
    /// From 0 to [`MOST`].
    spent: f64,
    counted: T,
}

impl<T: Copy + Sub<Output = Duration>> RetryBudget<T> {
    /// Whether a late try may be repeated. If so, it is counted.
    pub fn admits(&mut self, now: T) -> bool {
        let idle = now - std::mem::replace(&mut self.counted, now);
        self.earn(idle.as_secs_f64() * PER_SECOND);
        let admits = self.spent + 1.0 <= MOST;
        self.spent += f64::from(admits);
        admits
    }

    /// The repeat was answered before the try that was late.
    pub fn on_retry_answered(&mut self) {
        self.earn(PER_RETRY_ANSWERED);
    }

    fn earn(&mut self, retries: f64) {
        self.spent = (self.spent - retries).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_that_help_pay_for_more_and_others_run_out() {
        let mut budget = RetryBudget::default();
        let admitted = |budget: &mut RetryBudget<Duration>, seconds| {
            (0..10_000).filter(|_| budget.admits(Duration::from_secs(seconds))).count()
        };
        assert_eq!([0, 0, 1].map(|second| admitted(&mut budget, second)), [256, 0, 50]);
        (0..50).for_each(|_| budget.on_retry_answered());
        assert_eq!(admitted(&mut budget, 1), 200);
    }
}
