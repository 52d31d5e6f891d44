//! Fixed waits that a slow but working disk or link outlasts.

use roost_sim::{ms, secs};

use super::setup::{cluster, register_in, takes_a_write_within};

// One survivor's syncs take 500 ms, and the owner's site and one more machine die.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_fails_over_beside_a_slow_disk() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    sim.slow_disk(sim.node("nyc3"), ms(500));
    sim.run_for(secs(2));
    ["nyc1", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let answers = takes_a_write_within(&mut sim, secs(5), gateway, &register);
    assert!(answers, "KNOWN BUG: no election ends in 5 s");
}
