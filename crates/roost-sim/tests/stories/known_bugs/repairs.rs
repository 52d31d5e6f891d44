//! Shards that stop, or stay short of a copy, although enough of their members and spares run.

use roost_core::shard::ShardStatus;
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

// A member is dead, and the nearest spare runs for 5 s in every 8, which is less than a copy takes.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_dead_member_is_replaced_though_the_nearest_spare_keeps_crashing() {
    let mut shard = Shard::new(&[7], 1);
    let (dead, flapping) = (shard.members[4], shard.sim.node("nyc6"));
    shard.copy_pace = 4000;
    shard.sim.crash(dead);
    let is_whole = |it: &ShardStatus| it.voters.len() == 1 && !it.voters[0].contains(&dead);
    let is_replaced = (0..10).any(|_| {
        shard.sim.crash(flapping);
        shard.write_for(secs(3));
        shard.sim.start(flapping);
        shard.write_until(secs(5), is_whole)
    });
    assert!(is_replaced, "KNOWN BUG: after 80 s the shard still has four copies");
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
