//! Lets a crowd of tasks onto one thread a few at a time, in the order that they came.
//!
//! The thread polls its sockets and runs all else that is ready between each few. So the crowd never
//! stands in the run queue, and gets the time that other work leaves.

use tokio::sync::Semaphore;
use tokio::task::yield_now;

pub struct Turnstile(Semaphore);

impl Turnstile {
    pub fn new(at_once: usize) -> Self {
        Self(Semaphore::new(at_once))
    }

    /// Called on the turnstile's thread.
    pub async fn pass(&self) {
        let _turn = self.0.acquire().await;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn a_crowd_passes_in_order_and_few_of_it_run_ahead_of_any_other_task() {
        let (turnstile, passed) = (Arc::new(Turnstile::new(1)), Arc::new(Mutex::new(Vec::new())));
        for number in 0..1000 {
            let (turnstile, passed) = (Arc::clone(&turnstile), Arc::clone(&passed));
            tokio::spawn(async move {
                turnstile.pass().await;
                passed.lock().push(number);
            });
        }
        let mut before = 0;
        while before < 1000 {
            tokio::spawn(yield_now()).await.unwrap();
            let now = passed.lock().len();
            assert!(now - before <= 3, "{} passed ahead of one task", now - before);
            before = now;
        }
        assert!(passed.lock().is_sorted());
    }
}
