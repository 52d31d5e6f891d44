//! Random stories. `roost-sim SEED` repeats one that fails.

use roost_sim::{Seed, run_seed, run_seeds};

#[test]
fn three_hundred_random_stories_keep_every_promise() {
    assert_eq!(run_seeds(0..300, 2, 1, run_seed).failures, []);
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in (0..8).map(Seed) {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}

/// Their checkpoints are so small that nearly every chunk of a copy puts its receiver behind.
#[test]
fn a_copy_goes_on_as_soon_as_its_receiver_has_room_again() {
    for seed in [92_000_194, 92_004_080, 92_005_458] {
        run_seed(Seed(seed));
    }
}

#[test]
fn slowed_writers_do_not_rush_into_one_entry_that_outgrows_the_backlog() {
    assert_eq!(run_seed(Seed(425)).get("floods"), 1);
}

#[test]
fn four_members_whose_clocks_are_evenly_split_after_a_power_cut_serve() {
    run_seed(Seed(3396));
}

#[test]
fn a_leader_serves_whose_peers_clocks_are_evenly_split_only_over_all_its_shards() {
    run_seed(Seed(770_016_366));
}
