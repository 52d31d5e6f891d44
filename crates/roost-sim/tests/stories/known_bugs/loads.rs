//! Promises that a steady load breaks, with no fault.

use roost_sim::Seed;

use crate::full_networks::leases_lost_to_a_surge_on_a_narrow_network;

// About one seed in three loses a few.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_load_on_a_narrow_network_costs_no_shard_its_lease() {
    for seed in (7..40).map(Seed) {
        let lost = leases_lost_to_a_surge_on_a_narrow_network(seed);
        assert!(lost == 0, "KNOWN BUG: {lost} shards had no lease");
    }
}
