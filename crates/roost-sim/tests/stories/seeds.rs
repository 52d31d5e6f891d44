//! Random stories. `roost-sim SEED` repeats one that fails.

use roost_sim::{Seed, run_hindered_outage, run_seed, run_seeds};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn three_hundred_random_stories_keep_every_promise() {
    assert_eq!(run_seeds(0..300, cores(), 1, run_seed).failures, []);
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in (0..8).map(Seed) {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}

#[test]
fn an_outage_beside_a_cut_link_or_slow_disks_fails_no_request() {
    assert_eq!(run_seeds(0..40, cores(), 1, run_hindered_outage).failures, []);
}
