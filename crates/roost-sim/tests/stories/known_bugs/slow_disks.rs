//! Elections beside slow disks end, but waste terms.

use roost_sim::{Sim, ms, secs};

use super::setup::cluster;

// Every sync takes 500 ms, and one node dies.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_every_shard_fails_over_in_time_though_all_disks_are_slow() {
    let in_time = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|site| {
        let mut sim = cluster(&[5], 1);
        sim.nodes().for_each(|id| sim.slow_disk(id, ms(500)));
        sim.run_for(secs(2));
        sim.crash(sim.node(site));
        // A write then takes two more syncs.
        sim.run_until(secs(4), |sim: &Sim| sim.health().is_ok())
    });
    assert!(in_time == [true; 5], "KNOWN BUG: {in_time:?}");
}
