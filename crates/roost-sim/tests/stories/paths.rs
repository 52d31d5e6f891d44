//! Calls and replication take the best path from the start, and leave one that turns bad.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sim::{Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::raw::pinned;
use crate::{put, time_to_put};

/// Two metros, in which these links of nyc1, where the register is pinned, take 21 ms.
fn cluster_with_poor_links(sites: &[usize], poor: &[usize]) -> (Sim, Object, NodeId) {
    let mut world = metros(sites);
    for &site in poor {
        (world.rtt_ms[0][site], world.rtt_ms[site][0]) = (21.0, 21.0);
    }
    let mut sim = Sim::in_world(Seed(7), &world, 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
    (sim, register, owner)
}

fn times(sim: &mut Sim, gateway: NodeId, register: &Object, count: u64) -> Vec<Duration> {
    (0..count).map(|value| time_to_put(sim, gateway, register, value)).collect()
}

#[test]
fn the_first_call_over_a_poor_link_goes_round_it() {
    let (mut sim, register, _) = cluster_with_poor_links(&[7, 5], &[6]);
    let gateway = sim.node("nyc7");
    let times = times(&mut sim, gateway, &register, 20);
    assert!(times.iter().all(|&time| time < ms(10)), "{times:?}");
    assert_eq!(sim.total(|counters| counters.hedges + counters.probes), 0);
    sim.finish();
}

#[test]
fn the_first_commit_in_a_metro_of_three_goes_round_its_poor_link() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[2]);
    let times = times(&mut sim, owner, &register, 20);
    assert!(times.iter().all(|&time| time < ms(6)), "{times:?}");
    sim.finish();
}

#[test]
fn the_loss_of_a_relay_costs_little_and_its_return_is_noticed() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[7, 5], &[6]);
    let gateway = sim.node("nyc7");
    let relay = sim.map().relay(sim.site_of(gateway), sim.site_of(owner)).unwrap();
    let relay = sim.map().site(relay).nodes[0];
    let relayed = |sim: &Sim| sim.core(relay).unwrap().context().counters.relayed;
    put(&mut sim, gateway, &register, 2);
    sim.crash(relay);
    let times = times(&mut sim, gateway, &register, 200);
    assert!(times[0] < ms(25) && times[2..].iter().all(|&time| time < ms(10)), "{times:?}");
    sim.start(relay);
    for value in 0..20 {
        sim.run_for(ms(200));
        put(&mut sim, gateway, &register, value);
    }
    let before = relayed(&sim);
    put(&mut sim, gateway, &register, 3);
    assert!(relayed(&sim) > before);
    sim.finish();
}

#[test]
fn an_idle_leader_keeps_its_lease_when_the_relay_of_its_heartbeats_is_lost() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[5, 5], &[2, 3, 4]);
    let relay = sim.node("nyc2");
    sim.run_for(secs(2));
    assert_eq!(sim.map().relay(sim.site_of(owner), sim.site("nyc4")), Some(sim.site_of(relay)));
    sim.crash(relay);
    assert!(!sim.run_until(secs(5), |sim| sim.owner(&register.key) != Some(owner)));
    sim.finish();
}

#[test]
fn an_entry_that_is_caught_by_a_link_turning_slow_goes_round() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[]);
    sim.slow_link(owner, sim.node("nyc3"), ms(200));
    let took = time_to_put(&mut sim, owner, &register, 2);
    assert!(took < ms(12), "{took:?}");
    sim.finish();
}

#[test]
fn a_link_that_is_always_slower_than_its_map_is_gone_round() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[7, 5], &[]);
    let gateway = sim.node("nyc7");
    sim.slow_link(gateway, owner, ms(9));
    times(&mut sim, gateway, &register, 10);
    for _ in 0..20 {
        sim.run_for(ms(700));
        let took = time_to_put(&mut sim, gateway, &register, 2);
        assert!(took < ms(9), "{took:?}");
    }
    sim.finish();
}

#[test]
fn a_site_behind_a_poor_link_is_a_member_if_its_best_path_is_short() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[6, 5], &[]);
    let (home, poor, far) = (sim.site_of(owner), sim.site("nyc3"), sim.site("nyc6"));
    sim.reroute(home, poor, ms(21));
    for site in 0..5 {
        sim.reroute(sim.site_of(NodeId(site)), far, ms(12));
    }
    sim.run_for(secs(15));
    assert!(sim.members(&register.key).contains(&sim.node("nyc3")));
    sim.finish();
}
