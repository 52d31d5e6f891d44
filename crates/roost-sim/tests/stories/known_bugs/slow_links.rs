//! Links that lose nothing, and still stop a shard.

use crate::slow_sites::fails_over_in_time_by_a_detour_of;

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_fails_over_in_time_by_a_detour_round_the_world() {
    let is_in_time = fails_over_in_time_by_a_detour_of(500.0, 7);
    assert!(is_in_time, "KNOWN BUG: shards wait 1.5 s before they take a long detour");
}
