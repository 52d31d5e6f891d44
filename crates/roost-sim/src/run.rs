//! The random story that a seed tells, and ranges of seeds on many threads.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use crate::dice::{Dice, secs};
use crate::{Nemesis, Seed, Sim, Tally, Traffic, metros};

/// The sites in each metro, and the nodes in each site. Small worlds meet the most faults for the
/// time that they take.
const WORLDS: [(&[usize], u16); 8] = [
    (&[5], 1),
    (&[5], 1),
    (&[5], 1),
    (&[6], 1),
    (&[7], 1),
    (&[3, 2, 1], 1),
    (&[5, 5], 1),
    (&[5], 2),
];

/// Long enough for idempotency keys to expire, and for deleted objects to be forgotten.
const LULL: Duration = Duration::from_mins(35);

/// Runs random traffic under random faults, heals them, and checks every promise.
///
/// # Panics
///
/// If one is broken.
pub fn run_seed(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let (sites, nodes_per_site) = dice.pick(&WORLDS);
    let mut sim = Sim::cold(seed, &metros(sites), nodes_per_site);
    if dice.chance(0.9) {
        sim.wait_until_healthy();
    }
    let mut traffic = Traffic::random(&mut sim);
    let mut nemesis = Nemesis::random(&mut sim);
    let span = if dice.chance(0.03) { secs(40) } else { secs(dice.u64(2..9)) };
    nemesis.run_for(&mut sim, &mut traffic, span);
    if dice.chance(0.004) {
        traffic.stop_retrying();
        sim.heal();
        sim.run_for(LULL);
        Nemesis::random(&mut sim).run_for(&mut sim, &mut traffic, secs(4));
    }
    sim.finish()
}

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
