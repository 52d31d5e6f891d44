//! Nearly full disks that leave a shard short of a member.

use roost_core::storage::Room;
use roost_sim::{Object, Sim, diarist_key, object_key, secs};
use serde_json::json;

use super::setup::{cluster, nodes_in, register_in, takes_a_write_within};
use crate::raw::write;

/// Adds 6 MB to the register's shard.
pub fn grow_the_shard_of(sim: &mut Sim, register: &Object) {
    let (gateway, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let shard = sim.map().home_shard(site, &register.key);
    let others = (0..).map(|number| object_key("register", &format!("{number}@nyc1")));
    for other in
        Vec::from_iter(others.filter(|it| sim.map().home_shard(site, it) == shard).take(60))
    {
        write(sim, gateway, &other, "put", json!({"value": "x".repeat(100_000)}));
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_full_node_that_is_far_behind_votes_after_a_restart() {
    let mut sim = cluster(&[5], 1);
    let register = register_in(&mut sim, "nyc1");
    let [owner, second, gateway, full] = ["nyc1", "nyc2", "nyc3", "nyc5"].map(|it| sim.node(it));
    sim.crash(full);
    grow_the_shard_of(&mut sim, &register);
    sim.start(full);
    sim.set_room(full, Room::Exhausted);
    sim.run_for(secs(5));
    sim.crash(owner);
    sim.crash(second);
    let serves = takes_a_write_within(&mut sim, secs(15), gateway, &register);
    assert!(serves, "KNOWN BUG: it has no room for the entries that would confirm it");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_messages_to_ever_new_objects_add_nothing_to_a_shard_that_has_no_room() {
    let mut sim = cluster(&[5, 5], 1);
    nodes_in(&sim, "nyc").into_iter().for_each(|id| sim.set_room(id, Room::Last));
    let (node, sender) = (sim.node("lon1"), diarist_key("bob@lon1"));
    for nth in 0..20 {
        let tick = json!({"times": 1, "gap_ms": 1, "to": format!("{nth}@nyc1")});
        write(&mut sim, node, &sender, "tick", tick);
        sim.run_for(secs(1));
    }
    let last = sim.diary(node, "19@nyc1").unwrap();
    assert!(last.is_empty(), "KNOWN BUG: no sender is slowed");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_timer_adds_nothing_to_a_shard_that_has_no_room() {
    let (mut sim, diarist) = (cluster(&[5], 1), "ann@nyc1");
    let (node, ticks) = (sim.node("nyc1"), json!({"times": 1000, "gap_ms": 100, "to": null}));
    write(&mut sim, node, &diarist_key(diarist), "tick", ticks);
    sim.nodes().for_each(|id| sim.set_room(id, Room::Last));
    let [before, after] = [(); 2].map(|()| {
        sim.run_for(secs(3));
        sim.diary(node, diarist).unwrap().len()
    });
    assert!(after == before, "KNOWN BUG: only calls are refused");
}
