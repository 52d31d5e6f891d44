//! Random stories. `roost-sim SEED` repeats one that fails.

use roost_sim::{
    Seed, run_doubling, run_hindered_outage, run_lost_metro, run_rewind, run_rewind_with_no_reboot,
    run_rush, run_seed, run_seeds, run_waiver, run_widening,
};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn three_hundred_random_stories_keep_every_promise() {
    assert_eq!(run_seeds(0..300, cores(), 1, run_seed).failures, []);
}

#[test]
fn random_rushes_close_windows_and_have_shards_handed_over() {
    let summary = run_seeds(1000..1016, cores(), 1, run_rush);
    assert_eq!(summary.failures, []);
    for sign in ["calls held at gateways", "calls shed", "rushes with a handover for load"] {
        assert!(summary.tally.get(sign) > 0, "no {sign}");
    }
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

/// Set `ROOST_LOST_METROS` for more seeds.
#[test]
fn the_others_create_ids_whichever_metro_is_lost() {
    let count = std::env::var("ROOST_LOST_METROS").map_or(30, |count| count.parse().unwrap());
    assert_eq!(run_seeds(0..count, cores(), 20, run_lost_metro).failures, []);
}

/// Set `ROOST_WAIVERS` for more seeds.
#[test]
fn nodes_that_are_left_out_of_a_recovery_rejoin_whenever_they_return() {
    let count = std::env::var("ROOST_WAIVERS").map_or(30, |count| count.parse().unwrap());
    let summary = run_seeds(0..count, cores(), 20, run_waiver);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("fault: left out of a recovery") >= count / 2);
}

/// Set `ROOST_WIDENINGS` for more seeds.
#[test]
fn a_cluster_gets_its_wide_shards_under_faults() {
    let count = std::env::var("ROOST_WIDENINGS").map_or(4, |count| count.parse().unwrap());
    let summary = run_seeds(0..count, cores(), 20, run_widening);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("slot moves") > 10_000);
}

/// Set `ROOST_DOUBLINGS` for more seeds.
#[test]
fn a_cluster_doubles_its_wide_shards_under_faults() {
    let count = std::env::var("ROOST_DOUBLINGS").map_or(2, |count| count.parse().unwrap());
    assert_eq!(run_seeds(0..count, cores(), 20, run_doubling).failures, []);
}

/// Set `ROOST_REWINDS` for more seeds.
#[test]
fn a_metro_that_returns_with_old_disks_stops_no_node_and_gives_no_id_two_owners() {
    let count = std::env::var("ROOST_REWINDS").map_or(12, |count| count.parse().unwrap());
    let summary = run_seeds(0..count, cores(), 20, run_rewind);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("shards that have gone back") > 0);
}

#[test]
fn nor_does_one_whose_machines_did_not_reboot() {
    let count = std::env::var("ROOST_REWINDS").map_or(6, |count| count.parse().unwrap());
    let summary = run_seeds(100..100 + count, cores(), 20, run_rewind_with_no_reboot);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("shards that have gone back") > 0);
}
