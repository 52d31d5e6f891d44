//! A slow disk that works delays an election, and does not prevent it.

use roost_sim::{Cue, Sim, ms, secs};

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
        sim.restart_all();
        sim.slow_disk(sim.node("nyc3"), sync);
        assert!(takes_a_write_within(&mut sim, secs(30), gateway, &register), "{sync:?}");
        sim.wait_until_healthy();
    }
}

// Every sync takes 500 ms, and one node dies.
#[test]
fn every_shard_fails_over_in_time_though_all_disks_are_slow() {
    let in_time = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|site| {
        let mut sim = cluster(&[5], 1);
        sim.nodes().for_each(|id| sim.slow_disk(id, ms(500)));
        sim.run_for(secs(2));
        sim.crash(sim.node(site));
        // A write then takes two more syncs.
        sim.run_until(secs(4), |sim: &Sim| sim.health().is_ok())
    });
    assert!(in_time == [true; 5], "{in_time:?}");
}

// The slow member is needed, whether it stands or only votes.
#[test]
fn every_shard_fails_over_beside_a_disk_that_all_but_hangs() {
    for slow in ["nyc2", "nyc3", "nyc4"] {
        let mut sim = cluster(&[5], 1);
        sim.slow_disk(sim.node(slow), ms(1400));
        sim.run_for(secs(2));
        let start = sim.now();
        ["nyc1", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
        sim.run_for(secs(1));
        assert!(sim.run_until(secs(60), |sim: &Sim| sim.health().is_ok()));
        assert!(sim.now() - start < secs(8), "{slow}: {:?}", sim.now() - start);
    }
}

// The others' votes come long before its own is on its disk.
#[test]
fn a_candidate_leads_only_once_it_has_synced_its_term() {
    let mut sim = cluster(&[5], 1);
    let (owner, slow) = (sim.node("nyc1"), sim.node("nyc2"));
    sim.run_for(secs(2));
    sim.slow_disk(slow, ms(150));
    let elections = Cue::Election.level(&sim, slow);
    sim.crash(owner);
    assert!(sim.run_until(secs(2), |sim| Cue::Candidacy.level(sim, slow) > 0));
    let is_elected = |sim: &Sim| Cue::Election.level(sim, slow) > elections;
    assert!(!sim.run_until(ms(149), is_elected));
    assert!(sim.run_until(ms(10), is_elected));
}
