//! A slow disk that works delays an election, and does not prevent it.

use roost_sim::{ms, secs};

use crate::known_bugs::setup::{cluster, register_in, takes_a_write_within};

// One survivor's syncs take 500 ms, and the owner's site and one more machine die.
#[test]
fn a_shard_fails_over_beside_a_slow_disk() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    sim.slow_disk(sim.node("nyc3"), ms(500));
    sim.run_for(secs(2));
    ["nyc1", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let answers = takes_a_write_within(&mut sim, secs(5), gateway, &register);
    assert!(answers, "no election ends in 5 s");
}

#[test]
fn a_shard_fails_over_though_every_disk_is_slow() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    sim.nodes().for_each(|id| sim.slow_disk(id, ms(250)));
    sim.run_for(secs(2));
    sim.crash(sim.node("nyc1"));
    assert!(takes_a_write_within(&mut sim, secs(5), gateway, &register));
}

#[test]
fn shards_recover_from_a_power_cut_beside_a_slow_disk() {
    for sync in [ms(500), ms(1500)] {
        let mut sim = cluster(&[5], 1);
        let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
        sim.nodes().for_each(|id| sim.restart(id));
        sim.slow_disk(sim.node("nyc3"), sync);
        assert!(takes_a_write_within(&mut sim, secs(30), gateway, &register), "{sync:?}");
        sim.wait_until_healthy();
    }
}
