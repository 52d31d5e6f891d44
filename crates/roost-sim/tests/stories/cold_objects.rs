//! A site's first request for a nearby object, whose registrar is overseas.

use std::time::Duration;

use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::{get, holds, put, time_to_put};

/// A register in `nyc1`, of which `nyc6` to `nyc9` have no replica.
fn metro_with_register(nodes_per_site: u16) -> (Sim, Object) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9, 5]), nodes_per_site);
    let is_overseas = |node| sim.map().site_of(node).name.starts_with("lon");
    let register = (0..)
        .map(|n| Object::new(Class::Register, &format!("price-{n}")))
        .find(|register| sim.registrar(&register.key).is_some_and(is_overseas))
        .unwrap();
    let home = sim.node("nyc1");
    time_to_put(&mut sim, home, &register, 1);
    sim.run_for(secs(1));
    (sim, register)
}

/// How much longer the first write through each of the site's nodes takes than its second, at most.
fn price_of_asking(sim: &mut Sim, site: &str, register: &Object) -> Duration {
    let gateways = sim.map().site(sim.site(site)).nodes.clone();
    let price = |gateway| {
        let first = time_to_put(sim, gateway, register, 2);
        first.saturating_sub(time_to_put(sim, gateway, register, 3))
    };
    gateways.into_iter().map(price).max().unwrap()
}

fn use_next_door(sim: &mut Sim, register: &Object) {
    let neighbour = sim.node("nyc2");
    assert_eq!(get(sim, neighbour, register), holds(1));
    sim.run_for(ms(10));
}

/// The sites without a replica forget what they were told, and the object falls asleep.
fn forget(sim: &mut Sim) {
    for node in ["nyc7", "nyc8", "nyc9"].map(|site| sim.node(site)) {
        sim.kill(node);
        sim.restart(node);
    }
    sim.run_for(secs(70));
}

#[test]
fn an_object_is_known_to_every_node_near_it_once_one_other_site_has_used_it() {
    let (mut sim, register) = metro_with_register(3);
    use_next_door(&mut sim, &register);
    for site in ["nyc7", "nyc8", "nyc9"] {
        let price = price_of_asking(&mut sim, site, &register);
        assert!(price < ms(1), "{site} lost {price:?}");
    }
    sim.finish();
}

#[test]
fn a_forgotten_object_is_introduced_again_when_it_wakes() {
    let (mut sim, register) = metro_with_register(1);
    use_next_door(&mut sim, &register);
    forget(&mut sim);
    use_next_door(&mut sim, &register);
    let price = price_of_asking(&mut sim, "nyc9", &register);
    assert!(price < ms(1), "{price:?}");
    sim.finish();
}

#[test]
fn a_site_that_was_not_told_asks_its_neighbours_and_not_the_registrar() {
    let (mut sim, register) = metro_with_register(1);
    let price = price_of_asking(&mut sim, "nyc9", &register);
    assert!((ms(1)..ms(10)).contains(&price), "{price:?}");
    sim.finish();
}

#[test]
fn cold_requests_pass_a_frozen_sibling_and_registrar_long_before_those_count_as_dead() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let [gateway, sibling] = sim.map().site(sim.site("nyc3")).nodes[..] else { unreachable!() };
    let (home, frozen_site) = (sim.node("nyc1"), sim.site("nyc5"));
    let registers: Vec<_> =
        (0..600).map(|n| Object::new(Class::Register, &format!("price-{n}"))).collect();
    registers.iter().for_each(|register| put(&mut sim, home, register, 1));
    sim.run_for(secs(1));

    let frozen = [&sim.map().site(frozen_site).nodes[..], &[sibling]].concat();
    frozen.into_iter().for_each(|node| sim.pause(node));
    let mut reads = Vec::new();
    for register in &registers {
        reads.push(sim.begin(gateway, Ask::new(register, Call::Get)));
        sim.run_for(ms(1) / 3);
    }
    sim.run_for(ms(10));
    let late = reads[300..].iter().filter(|&&read| sim.poll(read).is_none()).count();
    assert_eq!(late, 0, "of those that were sent 100 to 200 ms after the freeze");
    sim.finish();
}
