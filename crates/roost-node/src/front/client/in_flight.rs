//! A bound on how many calls or streams a node holds, which its threads count apart.
//!
//! Each thread tells the others only of every full lot that it holds. So the bound is exact for one
//! thread, and is passed by less than a lot for each other thread.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;

use crate::hub::client_threads::PerThread;

const LOT: usize = 64;

#[derive(Clone)]
pub struct InFlight {
    /// A node has a fixed few, which last as long as it does. So a [`Slot`] counts no reference.
    counts: &'static Counts,
    limit: usize,
}

#[derive(Default)]
struct Counts {
    by_thread: PerThread<AtomicUsize>,
    /// It can be below zero for a moment, if a slot is given back on another thread.
    full_lots: CachePadded<AtomicUsize>,
}

/// Given back when dropped, on any thread.
pub struct Slot {
    counts: &'static Counts,
    of_thread: &'static AtomicUsize,
}

impl InFlight {
    pub fn new(limit: usize) -> Self {
        Self { counts: Box::leak(Box::default()), limit }
    }

    pub fn take(&self) -> Option<Slot> {
        (self.used() < self.limit).then(|| self.overdraw())
    }

    /// For what can no longer be refused.
    pub fn overdraw(&self) -> Slot {
        let (counts, of_thread) = (self.counts, self.counts.by_thread.here());
        if (of_thread.fetch_add(1, Relaxed) + 1).is_multiple_of(LOT) {
            counts.full_lots.fetch_add(1, Relaxed);
        }
        Slot { counts, of_thread }
    }

    /// As far as this thread knows.
    pub fn used(&self) -> usize {
        let full_lots = self.counts.full_lots.load(Relaxed).cast_signed().max(0).cast_unsigned();
        full_lots * LOT + self.counts.by_thread.here().load(Relaxed) % LOT
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if self.of_thread.fetch_sub(1, Relaxed).is_multiple_of(LOT) {
            self.counts.full_lots.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;
    use crate::hub::client_threads::ClientThreads;

    const LIMIT: usize = 1000;

    fn take_all(calls: &InFlight) -> Vec<Slot> {
        std::iter::from_fn(|| calls.take()).collect()
    }

    #[tokio::test]
    async fn threads_share_the_limit_and_one_alone_can_have_all_of_it() {
        let (calls, threads) = (InFlight::new(LIMIT), ClientThreads::start(3).unwrap());
        let mut held = Vec::new();
        for thread in 0..3 {
            let (calls, (done, taken)) = (calls.clone(), oneshot::channel());
            threads.spawn_on(thread, async move { drop(done.send(take_all(&calls))) });
            held.extend(taken.await.unwrap());
        }
        assert!((LIMIT..LIMIT + 2 * LOT).contains(&held.len()), "{}", held.len());
        drop(held);
        assert_eq!(take_all(&calls).len(), LIMIT);
    }
}
