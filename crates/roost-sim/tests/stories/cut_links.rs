//! Calls, votes and copies go round cut links.

use std::iter::repeat;

use roost_core::cluster::Topology;
use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::known_bugs::setup::{cluster, nodes_in, register_in, status_at, takes_a_write_within};
use crate::put;

fn five_nodes(sim: &Sim) -> [NodeId; 5] {
    nodes_in(sim, "nyc").try_into().unwrap()
}

// The two survivors with the last write cannot reach each other, though both reach the third.
#[test]
fn a_shard_fails_over_beside_a_cut_link() {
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
    assert!(answers, "no leader is elected");
}

// One link is cut, and the three nodes that are not on it restart.
#[test]
fn shards_recover_beside_a_cut_link_once_all_members_are_up() {
    let mut sim = cluster(&[5], 1);
    let [a, b, others @ ..] = five_nodes(&sim);
    sim.partition(&[a], &[b]);
    sim.run_for(secs(3));
    assert_eq!(sim.health(), Ok(()));
    others.into_iter().for_each(|id| sim.restart(id));
    sim.run_for(secs(30));
    assert!(sim.health().is_ok(), "{:?}", sim.health());
}

// A member returns with an empty disk while its link to the leader is cut.
#[test]
fn a_member_is_filled_beside_a_cut_link() {
    let mut sim = cluster(&[5], 1);
    let [leader, emptied, ..] = five_nodes(&sim);
    register_in(&mut sim, "nyc1");
    sim.partition(&[leader], &[emptied]);
    sim.run_for(secs(3));
    assert_eq!(sim.health(), Ok(()));
    sim.destroy(emptied);
    sim.start(emptied);
    sim.run_for(secs(40));
    assert!(sim.health().is_ok(), "{:?}", sim.health());
}

// All links between two metros are cut, and a site elsewhere reaches both.
#[test]
fn calls_go_round_a_cut_between_two_metros() {
    let mut sim = cluster(&[5, 5, 1], 1);
    let (register, gateway) = (register_in(&mut sim, "lon1"), sim.node("nyc1"));
    put(&mut sim, gateway, &register, 2);
    sim.partition(&nodes_in(&sim, "nyc"), &nodes_in(&sim, "lon"));
    let goes_round = takes_a_write_within(&mut sim, secs(45), gateway, &register);
    let relay = sim.node("sin1");
    put(&mut sim, relay, &register, 3);
    assert!(goes_round, "no write finds the way through Singapore");
}

// The leader restarts beyond a cut link, while probes of eight draining peers use up the budget.
#[test]
fn a_gateway_with_many_draining_peers_reaches_a_leader_that_has_restarted() {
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
    assert!(answers, "it never finds the way round");
}

// Every site is an ocean from the next, so any way round is long.
#[test]
fn shards_recover_by_a_long_detour() {
    let mut sim = cluster(&[1, 1, 1, 1, 1], 1);
    let (a, b) = (sim.node("nyc1"), sim.node("lon1"));
    sim.partition(&[a], &[b]);
    sim.restart_all();
    assert!(sim.run_until(secs(15), |sim| sim.health().is_ok()), "{:?}", sim.health());
    sim.finish();
}

#[test]
fn shards_recover_and_fill_a_member_beside_a_link_that_is_cut_one_way() {
    for is_outbound in [true, false] {
        let mut sim = cluster(&[5], 1);
        let [leader, emptied, ..] = five_nodes(&sim);
        let register = register_in(&mut sim, "nyc1");
        let (from, to) = if is_outbound { (leader, emptied) } else { (emptied, leader) };
        sim.cut_one_way(&[from], &[to]);
        sim.destroy(emptied);
        sim.restart_all();
        assert!(sim.run_until(secs(5), |sim| sim.health().is_ok()), "{:?}", sim.health());
        put(&mut sim, emptied, &register, 2);
        sim.finish();
    }
}

// The only spare is cut from the leader, and has never heard from it.
#[test]
fn a_dead_member_is_replaced_across_a_cut_link() {
    let mut sim = cluster(&[6], 1);
    let register = register_in(&mut sim, "nyc1");
    let [leader, dead, spare] = ["nyc1", "nyc3", "nyc6"].map(|site| sim.node(site));
    sim.partition(&[leader], &[spare]);
    sim.restart(spare);
    sim.crash(dead);
    sim.run_for(secs(20));
    let members = sim.members(&register.key);
    assert!(members.contains(&spare) && !members.contains(&dead), "{members:?}");
    sim.finish();
}

// It could go on leading by way of London, with two crossings of the ocean in each commit.
#[test]
fn a_node_that_is_cut_from_its_metro_stays_a_member_but_does_not_lead() {
    for is_one_way in [false, true] {
        let mut sim = cluster(&[5, 1], 1);
        let (register, [cut_off, near @ ..]) = (register_in(&mut sim, "nyc1"), five_nodes(&sim));
        sim.cut_one_way(&[cut_off], &near);
        if !is_one_way {
            sim.cut_one_way(&near, &[cut_off]);
        }
        sim.run_for(secs(3));
        let successor = sim.owner(&register.key).unwrap();
        let leads = |sim: &Sim| sim.owner(&register.key) == Some(cut_off);
        assert!(!sim.run_until(secs(20), leads));
        assert!(sim.members(&register.key).contains(&cut_off));
        sim.crash(successor);
        assert!(!sim.run_until(secs(5), leads));
        put(&mut sim, cut_off, &register, 2);
        sim.mend_links();
        assert!(sim.run_until(secs(5), leads));
        sim.finish();
    }
}

// Many links then look for the one relay at once, and spend their nodes' budgets for hedges.
#[test]
fn every_gateway_finds_every_site_of_a_metro_that_it_is_cut_from() {
    for seed in 0..8 {
        let mut sim = Sim::in_world(Seed(seed), &metros(&[5, 5, 1]), 1);
        let (nyc, lon) = (nodes_in(&sim, "nyc"), nodes_in(&sim, "lon"));
        let registers = [1, 2, 3, 4, 5].map(|site| register_in(&mut sim, &format!("lon{site}")));
        let mut value = 1;
        let mut failures = |sim: &mut Sim| {
            let pairs = nyc.iter().flat_map(|&id| registers.iter().map(move |it| (id, it)));
            let begin = |(gateway, register)| {
                value += 1;
                sim.begin(gateway, Ask::new(register, Call::Put { value }))
            };
            let calls: Vec<_> = pairs.map(begin).collect();
            calls.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_err()).count()
        };
        assert_eq!(failures(&mut sim), 0);
        sim.partition(&nyc, &lon);
        assert_eq!(failures(&mut sim), 0, "at once, with seed {seed}");
        assert_eq!(failures(&mut sim), 0, "seed {seed}");
    }
}

#[test]
fn a_gateway_reaches_an_owner_in_its_own_site_round_a_cut_and_directly_once_that_heals() {
    for cut in [Sim::partition, Sim::cut_one_way] {
        let mut sim = cluster(&[5], 2);
        let register = register_in(&mut sim, "nyc1");
        let owner = sim.owner(&register.key).unwrap();
        let mut site = sim.map().site_of(owner).nodes.iter().copied();
        let sibling = site.find(|&node| node != owner).unwrap();
        put(&mut sim, sibling, &register, 2);
        cut(&mut sim, &[sibling], &[owner]);
        (3..6).for_each(|value| put(&mut sim, sibling, &register, value));

        sim.mend_links();
        for value in 6..26 {
            put(&mut sim, sibling, &register, value);
            sim.run_for(ms(100));
        }
        let relayed = sim.total(|counters| counters.relayed);
        put(&mut sim, sibling, &register, 26);
        assert_eq!(sim.total(|counters| counters.relayed), relayed);
        sim.finish();
    }
}

#[test]
fn no_write_fails_when_two_metros_of_five_are_cut_apart() {
    let world = Topology::parse(include_str!("../../../../topologies/world-30.json")).unwrap();
    for (near, far) in [("nyc", "lon"), ("tyo", "syd"), ("gru", "nyc")] {
        let mut sim = Sim::in_world(Seed(7), &world, 1);
        let registers =
            Vec::from_iter((1..=6).map(|n| register_in(&mut sim, &format!("{far}{n}"))));
        let (near, far, mut calls) = (nodes_in(&sim, near), nodes_in(&sim, far), Vec::new());
        for round in 0..40 {
            if round == 10 {
                sim.partition(&near, &far);
            }
            for (&gateway, register) in near.iter().flat_map(|id| repeat(id).zip(&registers)) {
                let value = 2 + calls.len() as u64;
                calls.push(sim.begin(gateway, Ask::new(register, Call::Put { value })));
            }
            sim.run_for(ms(100));
        }
        let failures = calls.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_err());
        assert_eq!(failures.count(), 0);
    }
}
