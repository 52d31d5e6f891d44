//! Which client thread gets a new connection.
//!
//! Connections that open together are most often one server's pool, and share its load evenly. Older ones
//! may be idle. So those of the last moment are spread first, and the number of all decides only where they begin.

use std::time::Duration;

use parking_lot::Mutex;
use roost_core::time::Instant;

use crate::hub::budget::{Budget, Share};

const TOGETHER: Duration = Duration::from_millis(200);

pub struct Seating(Mutex<State>);

struct State {
    /// For each thread, its open connections, and those of them that came since `began`.
    threads: Box<[(Budget, Budget)]>,
    began: Instant,
    last_chosen: usize,
}

/// A connection counts as its thread's until this is dropped. So short connections cannot leave a few long
/// ones all on one thread.
pub type ThreadShare = [Share; 2];

impl Seating {
    pub fn new(threads: usize) -> Self {
        let threads = (0..threads).map(|_| (unbounded(), unbounded())).collect();
        Self(Mutex::new(State { threads, began: Instant::default(), last_chosen: 0 }))
    }

    /// Equal threads take turns, so a pool is even whatever opened just before it.
    pub fn choose(&self, now: Instant) -> (usize, ThreadShare) {
        let State { threads, began, last_chosen } = &mut *self.0.lock();
        if now - *began > TOGETHER {
            *began = now;
            threads.iter_mut().for_each(|(_, recent)| *recent = unbounded());
        }
        let in_turn = (1..=threads.len()).map(|step| (*last_chosen + step) % threads.len());
        let load = |&thread: &usize| match &threads[thread] {
            (all, recent) if recent.used() == 0 => (0, all.used()),
            (_, recent) => (recent.used(), 0),
        };
        *last_chosen = in_turn.min_by_key(load).unwrap_or(0);
        let (all, recent) = &threads[*last_chosen];
        (*last_chosen, [all.overdraw(1), recent.overdraw(1)])
    }
}

fn unbounded() -> Budget {
    Budget::new(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn threads_of(connections: [(usize, ThreadShare); 6]) -> [usize; 6] {
        let mut threads = connections.map(|(thread, _)| thread);
        threads.sort_unstable();
        threads
    }

    #[test]
    fn long_connections_spread_evenly_however_many_short_ones_come_between() {
        for (short_ones, gap) in (0..5).flat_map(|count| [(count, 0), (count, 1)]) {
            let seating = Seating::new(3);
            let open_one = |nth: u64| {
                (0..short_ones).for_each(|_| drop(seating.choose(at(nth * gap))));
                seating.choose(at(nth * gap))
            };
            assert_eq!(threads_of([0, 1, 2, 3, 4, 5].map(open_one)), [0, 0, 1, 1, 2, 2]);
        }
    }

    #[test]
    fn a_pool_spreads_evenly_wherever_older_connections_are() {
        for just_before in 0..3 {
            let seating = Seating::new(2);
            let mut older = Vec::from_iter((0..6).map(|_| seating.choose(at(1))));
            older.retain(|(thread, _)| *thread == 0);
            older.extend((0..just_before).map(|_| seating.choose(at(2))));
            assert_eq!(threads_of([(); 6].map(|()| seating.choose(at(2)))), [0, 0, 0, 1, 1, 1]);
        }
    }
}
