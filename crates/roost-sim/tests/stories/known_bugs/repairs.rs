//! Shards that stop, or stay short of a copy, although enough of their members and spares run.

use roost_sim::secs;

use super::setup::{cluster, register_in, takes_a_write_within};
use crate::repairs::Shard;

// A site is dead, and two more members crash together and return with their disks intact.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_two_crashes_beside_a_dead_site_need_no_operator() {
    let mut shard = Shard::new(&[5], 1);
    let [_, _, first, second, dead] = shard.members;
    shard.sim.crash(dead);
    shard.write_for(secs(2));
    [first, second].into_iter().for_each(|id| shard.sim.restart(id));
    assert!(shard.takes_a_write_within(secs(30)), "KNOWN BUG: it waits for the dead site");
}

// A site and a machine are dead, and one of the other three restarts cleanly.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_outlasts_a_clean_restart_beside_two_dead_members() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    ["nyc4", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let restarted = sim.node("nyc3");
    sim.stop_cleanly(&[restarted]);
    sim.start(restarted);
    let answers = takes_a_write_within(&mut sim, secs(10), gateway, &register);
    assert!(answers, "KNOWN BUG: no third member seconds the two that vouch");
}
