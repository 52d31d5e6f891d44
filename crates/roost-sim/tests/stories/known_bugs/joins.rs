//! A new node's shards need all their founders, so some nodes can neither join nor leave.

use roost_core::ids::NodeId;
use roost_sim::{Sim, ms, secs};

use super::setup::{cluster, is_healthy, register_in};
use crate::put;
use crate::raw::inspect;

fn is_ready_to_join(sim: &Sim, id: NodeId) -> bool {
    sim.core(id).is_some_and(|node| node.shards().anchored_serve(node.context()))
}

// Two neighbours get new disks, one at a time, before a node that never started is removed.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_cluster_is_healthy_after_removing_a_node_that_never_started() {
    let mut sim = cluster(&[5], 1);
    let no_show = sim.add_node(sim.site("nyc3"));
    sim.crash(no_show);
    sim.run_for(secs(5));
    for neighbour in ["nyc1", "nyc2"].map(|site| sim.node(site)) {
        sim.destroy(neighbour);
        sim.start(neighbour);
        sim.run_for(secs(5));
        assert!(is_healthy(&sim, neighbour));
    }
    // The steps of `roost remove`, which foresees the harm and so refuses to take them.
    sim.declare_lost(no_show);
    sim.retire(no_show);
    sim.run_for(secs(30));
    let sick: Vec<_> =
        sim.others(&[no_show]).into_iter().filter(|&it| !is_healthy(&sim, it)).collect();
    assert!(sick.is_empty(), "KNOWN BUG: {sick:?} fail their health check: {:?}", sim.health());
}

// Three neighbours get new disks, one at a time, and the added node crashes as it founds its shards.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_node_joins_though_it_crashes_while_founding_its_shards_on_emptied_neighbours() {
    let mut sim = cluster(&[5], 1);
    let added = sim.add_node(sim.site("nyc3"));
    sim.crash(added);
    sim.run_for(secs(5));
    let neighbours = ["nyc1", "nyc2", "nyc4"].map(|site| sim.node(site));
    for neighbour in neighbours {
        sim.destroy(neighbour);
        sim.start(neighbour);
        sim.run_for(secs(5));
    }
    sim.start(added);
    let shard = sim.map().shard_ids().last().unwrap();
    let has_begun = |sim: &Sim| {
        let mut statuses = sim.nodes().flat_map(|id| sim.statuses(id));
        statuses.any(|it| it.shard == shard && it.last.0 > 0)
    };
    assert!(sim.run_until(secs(10), has_begun));
    neighbours.into_iter().for_each(|id| sim.pause(id));
    sim.run_for(ms(200));
    sim.crash(added);
    neighbours.into_iter().for_each(|id| sim.resume(id));
    sim.start(added);
    let may_join = sim.run_until(secs(30), |sim| is_ready_to_join(sim, added));
    assert!(may_join, "KNOWN BUG: no empty log is left to show that the shard held nothing");
}

// Two of five sites are dead, and each gets a new node.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_replacements_join_while_two_of_five_sites_are_dead() {
    let mut sim = cluster(&[5], 1);
    let sites = ["nyc4", "nyc5"];
    sites.iter().for_each(|site| sim.crash(sim.node(site)));
    sim.run_for(secs(12));
    let added: Vec<_> = sites.iter().map(|site| sim.add_node(sim.site(site))).collect();
    let may_join = sim.run_until(secs(45), |sim| added.iter().all(|&id| is_ready_to_join(sim, id)));
    assert!(may_join, "KNOWN BUG: each waits for the other site's dead node");
}

// A site's only node dies, and is removed before its replacement has joined.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_pinned_object_returns_to_its_site_once_its_node_is_replaced() {
    let mut sim = cluster(&[6], 1);
    let (register, dead) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    sim.crash(dead);
    let replacement = sim.add_node(sim.site("nyc1"));
    sim.crash(replacement);
    sim.retire(dead);
    sim.run_for(secs(20));
    sim.revive(replacement);
    sim.enlist(replacement);
    sim.eventually(secs(30), |sim| sim.try_remove(dead).then_some(()).ok_or("it stays".into()));
    for value in 0..300 {
        put(&mut sim, replacement, &register, value);
        sim.run_for(ms(100));
    }
    let site = inspect(&mut sim, &register.key).site;
    assert!(site == "nyc1", "KNOWN BUG: it is pinned in {site}");
}
