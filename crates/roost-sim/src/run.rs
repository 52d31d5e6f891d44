//! Runs ranges of seeds on many threads.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread;

use crate::{Seed, Tally};

#[derive(Default)]
pub struct Summary {
    pub passed: u64,
    pub tally: Tally,
    /// By seed.
    pub failures: Vec<(Seed, String)>,
}

/// Runs `story` for each seed, and stops early once `max_failures` have failed.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    max_failures: usize,
    story: impl Fn(Seed) -> Tally + Sync,
) -> Summary {
    let (next, failed) = (AtomicU64::new(seeds.start), AtomicUsize::new(0));
    let work = || {
        let mut summary = Summary::default();
        while failed.load(Ordering::Relaxed) < max_failures {
            let seed = Seed(next.fetch_add(1, Ordering::Relaxed));
            if !seeds.contains(&seed.0) {
                break;
            }
            match panic::catch_unwind(AssertUnwindSafe(|| story(seed))) {
                Ok(tally) => {
                    summary.passed += 1;
                    summary.tally.merge(&tally);
                }
                Err(panic) => {
                    failed.fetch_add(1, Ordering::Relaxed);
                    let text = panic.downcast_ref::<String>().map(String::as_str);
                    let text = text.or(panic.downcast_ref::<&str>().copied());
                    summary.failures.push((seed, text.unwrap_or_default().to_owned()));
                }
            }
        }
        summary
    };
    let mut total = Summary::default();
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        for summary in workers.into_iter().map(|worker| worker.join().expect("panics are caught")) {
            total.passed += summary.passed;
            total.tally.merge(&summary.tally);
            total.failures.extend(summary.failures);
        }
    });
    total.failures.sort();
    total
}
