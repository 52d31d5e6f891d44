//! Cut links that calls, votes or copies do not go round.

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Sim, ms, secs};

use super::setup::{cluster, is_healthy, nodes_in, register_in, status_at, takes_a_write_within};
use crate::put;

fn five_nodes(sim: &Sim) -> [NodeId; 5] {
    nodes_in(sim, "nyc").try_into().unwrap()
}

// The two survivors with the last write cannot reach each other, though both reach the third.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_fails_over_beside_a_cut_link() {
    let mut sim = cluster(&[5], 1);
    let (register, [owner, b, c, middle, other]) =
        (register_in(&mut sim, "nyc1"), five_nodes(&sim));
    sim.partition(&[b], &[c]);
    sim.run_for(secs(3));
    let shard = sim.holding_lease(&register.key).unwrap().0;
    let last = |sim: &Sim, id| status_at(sim, id, shard).unwrap().last;
    // The slowest followers get their entries in batches, so the write has yet to be sent to them.
    put(&mut sim, owner, &register, 2);
    put(&mut sim, owner, &register, 3);
    [owner, other].into_iter().for_each(|id| sim.crash(id));
    sim.run_for(ms(50));
    assert!(last(&sim, middle) < last(&sim, b).min(last(&sim, c)));
    let answers = takes_a_write_within(&mut sim, secs(5), middle, &register);
    assert!(answers, "KNOWN BUG: no leader is elected");
}

// One link is cut, and the three nodes that are not on it restart.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_shards_recover_beside_a_cut_link_once_all_members_are_up() {
    let mut sim = cluster(&[5], 1);
    let [a, b, others @ ..] = five_nodes(&sim);
    sim.partition(&[a], &[b]);
    sim.run_for(secs(3));
    assert_eq!(sim.health(), Ok(()));
    others.into_iter().for_each(|id| sim.restart(id));
    sim.run_for(secs(30));
    assert!(sim.health().is_ok(), "KNOWN BUG: {:?}", sim.health());
}

// A member returns with an empty disk while its link to the leader is cut.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_member_is_filled_beside_a_cut_link() {
    let mut sim = cluster(&[5], 1);
    let [leader, emptied, ..] = five_nodes(&sim);
    register_in(&mut sim, "nyc1");
    sim.partition(&[leader], &[emptied]);
    sim.run_for(secs(3));
    assert_eq!(sim.health(), Ok(()));
    sim.destroy(emptied);
    sim.start(emptied);
    sim.run_for(secs(40));
    assert!(sim.health().is_ok(), "KNOWN BUG: {:?}", sim.health());
}

// All links between two metros are cut, and a site elsewhere reaches both.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_calls_go_round_a_cut_between_two_metros() {
    let mut sim = cluster(&[5, 5, 1], 1);
    let (register, gateway) = (register_in(&mut sim, "lon1"), sim.node("nyc1"));
    put(&mut sim, gateway, &register, 2);
    sim.partition(&nodes_in(&sim, "nyc"), &nodes_in(&sim, "lon"));
    let goes_round = takes_a_write_within(&mut sim, secs(45), gateway, &register);
    let relay = sim.node("sin1");
    put(&mut sim, relay, &register, 3);
    assert!(goes_round, "KNOWN BUG: no write finds the way through Singapore");
}

// Nothing that a far site sends arrives, though it hears everybody.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_outbound_cut_shows_in_a_nodes_health_within_two_seconds() {
    let mut sim = cluster(&[5, 1], 2);
    let (far, near) = (nodes_in(&sim, "lon"), nodes_in(&sim, "nyc"));
    let mut longest = ms(0);
    // The cut falls at several points between two heartbeats.
    for phase in 0..6 {
        sim.run_for(secs(20) + ms(100 * phase));
        assert!(far.iter().all(|&id| is_healthy(&sim, id)));
        let cut_at = sim.now();
        sim.cut_one_way(&far, &near);
        assert!(sim.run_until(secs(9), |sim| far.iter().all(|&id| !is_healthy(sim, id))));
        longest = longest.max(sim.now() - cut_at);
        sim.mend_links();
    }
    assert!(longest <= secs(2), "KNOWN BUG: it showed after {longest:?}");
}

// The leader restarts beyond a cut link, while probes of eight draining peers use up the budget.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_gateway_with_many_draining_peers_reaches_a_leader_that_has_restarted() {
    let mut sim = cluster(&[5], 2);
    let nodes: Vec<_> = sim.nodes().collect();
    let (gateway, leader) = (nodes[0], nodes[9]);
    let registers = (0..40).map(|n| Object::new(Class::Register, &format!("{n}@nyc{}", 1 + n % 5)));
    let registers: Vec<_> = registers.collect();
    registers.iter().for_each(|it| put(&mut sim, gateway, it, 1));
    let register = registers.iter().find(|it| sim.owner(&it.key) == Some(leader)).unwrap();
    sim.partition(&[gateway], &[leader]);
    (0..20).for_each(|value| put(&mut sim, gateway, register, value));
    sim.crash(leader);
    sim.begin(gateway, Ask::new(register, Call::Get));
    nodes[..9].iter().for_each(|&id| sim.drain(id));
    sim.run_for(secs(1));
    sim.start(leader);
    sim.run_for(secs(3));
    assert_eq!(sim.owner(&register.key), Some(leader));
    let answers = takes_a_write_within(&mut sim, secs(10), gateway, register);
    assert!(answers, "KNOWN BUG: it never finds the way round");
}
