//! Promises that a steady load breaks, with no fault.

use roost_sim::{Seed, Sim, Strangers, first_sites, secs};

// Each node can send 200 packets a second, enough while idle, and gets 90 requests a second.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_load_on_a_narrow_network_costs_no_shard_its_lease() {
    let mut sim = Sim::in_world(Seed(7), &first_sites(20), 2);
    sim.run_for(secs(3));
    sim.nodes().for_each(|id| sim.cap_network(id, 200));
    let mut load = Strangers::default();
    load.run(&mut sim, 0, 2);
    assert!(load.seconds.iter().all(|second| second.shards_without_lease == 0));
    load.run(&mut sim, 90, 2);
    let worst = load.seconds.iter().map(|second| second.shards_without_lease).max().unwrap();
    assert!(worst == 0, "KNOWN BUG: {worst} shards had no lease");
}
