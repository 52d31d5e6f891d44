//! A hint to a lost region keeps no gateway from an object that is not there.

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Reply, Sim, ms, secs};

use crate::known_bugs::setup::{
    cluster, crash_all_in, id_registered_in, nodes_in, pin, register_in,
};
use crate::{get, holds, put};

/// Singapore reads the register in London. It then moves to New York, and London is lost.
fn evacuate(sim: &mut Sim, register: &Object) -> Vec<NodeId> {
    let gateways = nodes_in(sim, "sin");
    pin(sim, &register.key, "lon1");
    gateways.iter().for_each(|&it| assert_eq!(get(sim, it, register), holds(1)));
    sim.run_for(secs(70));
    pin(sim, &register.key, "nyc1");
    sim.run_for(secs(10));
    crash_all_in(sim, "lon");
    sim.run_for(secs(12));
    gateways
}

#[test]
fn every_gateway_reaches_an_object_that_has_left_a_lost_region() {
    let mut sim = cluster(&[5, 5, 5], 1);
    let register = register_in(&mut sim, "nyc1");
    let gateways = evacuate(&mut sim, &register);
    let fails = |&gateway: &NodeId| (0..3).all(|_| get(&mut sim, gateway, &register).is_none());
    let failing: Vec<_> = gateways.into_iter().filter(fails).collect();
    assert!(failing.is_empty(), "{failing:?} still look for it in London");
}

#[test]
fn a_first_write_reaches_an_object_that_has_left_its_registrars_lost_region() {
    for is_plain in [true, false] {
        let mut sim = cluster(&[5, 5, 5], 2);
        let id = if is_plain { id_registered_in(&sim, "register", "lon") } else { "a@lon2".into() };
        let (register, home) = (Object::new(Class::Register, &id), sim.node("lon1"));
        put(&mut sim, home, &register, 1);
        for gateway in evacuate(&mut sim, &register).into_iter().chain(nodes_in(&sim, "nyc")) {
            put(&mut sim, gateway, &register, 1);
        }
    }
}

#[test]
fn snapshot_reads_and_watches_reach_an_object_that_has_left_a_lost_region() {
    let mut sim = cluster(&[5, 5, 5], 1);
    let (register, home) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    let gateways = evacuate(&mut sim, &register);
    let watches =
        Vec::from_iter(gateways[..3].iter().map(|&it| sim.watch(it, &register, Call::Get)));
    for value in 2..4 {
        put(&mut sim, home, &register, value);
        assert!(sim.run_until(secs(5), |sim| {
            watches.iter().all(|&it| sim.watched(it) == holds(value))
        }));
    }
    for &gateway in &gateways[3..] {
        assert_eq!(sim.ask(gateway, Ask::new(&register, Call::Get).snapshot()), holds(3));
    }
}

#[test]
fn an_id_whose_object_was_deleted_in_a_lost_region_can_be_used_again() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, gateways) = (register_in(&mut sim, "nyc1"), nodes_in(&sim, "nyc"));
    pin(&mut sim, &register.key, "lon1");
    gateways.iter().for_each(|&it| assert_eq!(get(&mut sim, it, &register), holds(1)));
    assert!(sim.call(sim.node("lon1"), &register, Call::Delete).is_some());
    sim.run_for(secs(20));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    gateways.iter().for_each(|&it| assert_eq!(get(&mut sim, it, &register), Some(Reply::Null)));
}

#[test]
fn a_gateway_whose_network_is_full_reaches_an_object_that_has_left_a_lost_region() {
    let mut sim = cluster(&[5, 5, 5], 1);
    let register = register_in(&mut sim, "nyc1");
    let gateway = evacuate(&mut sim, &register)[0];
    sim.cap_network(gateway, 100);
    let load_for_4_s = |sim: &mut Sim| {
        for number in 0..800 {
            let site = ["nyc", "sin"][number % 2];
            let other = Object::new(Class::Register, &format!("{number}@{site}{}", number % 5 + 1));
            sim.begin(gateway, Ask::new(&other, Call::Get));
            sim.run_for(ms(5));
        }
        assert!(sim.core(gateway).unwrap().context().must_spare_network());
    };
    load_for_4_s(&mut sim);
    let is_answered = (0..3).any(|_| {
        let read = sim.begin(gateway, Ask::new(&register, Call::Get));
        load_for_4_s(&mut sim);
        sim.wait_for(read).unwrap().answer.is_ok()
    });
    assert!(is_answered, "it still looks for it in London");
}
