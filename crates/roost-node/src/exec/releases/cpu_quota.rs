//! Holds a tenant's app to its share of a node's CPU time.
//!
//! Nobody knows what a run will cost, so it is charged afterwards, and the next ones wait until that has
//! been earned back. An app that has been idle may use a second's share at once.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use roost_core::time::Instant;
use roost_core::token_bucket::TokenBucket;
use roost_core::turn::Turn;

use crate::clock;

const BURST: Duration = Duration::from_secs(1);
/// So a quota that is raised holds nothing up for long.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct CpuQuota {
    /// Of one core. Zero is no limit, and then nothing else here is touched.
    percent: AtomicU32,
    budget: Mutex<TokenBucket>,
    put_off: Mutex<PutOff>,
    /// Effects pass one at a time, so that each is held to what those before it have used.
    effects: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct PutOff {
    /// At most one for each object or watch.
    turns: VecDeque<Turn>,
    has_thread: bool,
}

impl CpuQuota {
    pub fn set(&self, percent: Option<NonZeroU32>) {
        let percent = percent.map_or(0, NonZeroU32::get);
        if self.percent.swap(percent, Relaxed) != percent {
            *self.budget.lock() = TokenBucket::default();
        }
    }

    pub fn is_set(&self) -> bool {
        self.percent.load(Relaxed) > 0
    }

    pub fn is_used_up(&self) -> bool {
        self.is_set() && !self.wait_at(clock::instant()).is_zero()
    }

    pub fn charge(&self, cpu: Duration, now: Instant) {
        if let Some(earned_in) = (100 * cpu).checked_div(self.percent.load(Relaxed)) {
            self.budget.lock().charge(now, earned_in);
        }
    }

    pub async fn until_turn_of_effect(&self) {
        if self.is_set() {
            let _first_in_line = self.effects.lock().await;
            for step in self.steps_of_wait() {
                tokio::time::sleep(step).await;
            }
        }
    }

    /// `start_thread` must start one that calls [`Self::next_put_off`], and return whether it could.
    pub fn put_off(&self, turn: Turn, start_thread: impl FnOnce() -> bool) {
        let mut put_off = self.put_off.lock();
        put_off.turns.push_back(turn);
        put_off.has_thread = put_off.has_thread || start_thread();
    }

    /// Blocks until the next turn may run. The thread must end once there is none.
    pub fn next_put_off(&self) -> Option<Turn> {
        self.steps_of_wait().for_each(std::thread::sleep);
        let mut put_off = self.put_off.lock();
        put_off.has_thread = !put_off.turns.is_empty();
        put_off.turns.pop_front()
    }

    /// The wait is only for what has been used so far, or a flood of requests would starve all other work.
    fn steps_of_wait(&self) -> impl Iterator<Item = Duration> {
        let began = clock::instant();
        let ends = began + self.wait_at(began);
        std::iter::from_fn(move || {
            let now = clock::instant();
            Some((ends - now).min(self.wait_at(now)).min(LONGEST_SLEEP)).filter(|it| !it.is_zero())
        })
    }

    fn wait_at(&self, now: Instant) -> Duration {
        self.budget.lock().debt(now).saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_app_gets_its_share_and_one_burst() {
        let (quota, millisecond) = (CpuQuota::default(), Duration::from_millis(1));
        quota.set(NonZeroU32::new(10));
        let moments = (0..10_000).map(|nth| Instant(0) + nth * millisecond);
        let turns = moments.filter(|&now| quota.wait_at(now).is_zero());
        assert_eq!(turns.inspect(|&now| quota.charge(millisecond, now)).count(), 1100);
    }
}
