//! Links that lose nothing, and still stop a shard.

use roost_sim::{ms, secs};

use crate::slow_sites::{
    fails_over_in_time_by_a_detour_of, recovers_from_a_power_cut_with_one_site_at,
};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_fails_over_in_time_by_a_detour_round_the_world() {
    let is_in_time = fails_over_in_time_by_a_detour_of(500.0, 7);
    assert!(is_in_time, "KNOWN BUG: shards wait 1.5 s before they take a long detour");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_shards_recover_beside_a_site_whose_round_trips_take_seconds() {
    let recovers = recovers_from_a_power_cut_with_one_site_at(ms(2500), secs(30));
    assert!(recovers, "KNOWN BUG: leaders are elected, but do not serve");
}
