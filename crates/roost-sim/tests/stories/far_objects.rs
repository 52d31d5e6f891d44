//! A site's first request for an object overseas, whose registrar is further still.

use std::time::Duration;

use roost_core::cluster::Slot;
use roost_core::ids::NodeId;
use roost_core::owner::RESERVATION_LIFETIME;
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, metros, ms, secs};

use crate::regions::holder;
use crate::{get, holds, put, time_to_put};

/// The most that the way by a holder adds within a metro. The way by Singapore adds 55 ms or more.
const DETOUR: Duration = ms(5);

/// Registers in `nyc1` that hold 1, and have their registrars in Singapore.
fn far_registers(nodes_per_site: u16, count: usize) -> (Sim, Vec<Object>) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), nodes_per_site);
    let registers = ids(&sim, "price", count);
    write_all(&mut sim, "nyc1", &registers);
    (sim, registers)
}

fn ids(sim: &Sim, name: &str, count: usize) -> Vec<Object> {
    let registrar = |id: &Object| sim.map().shard_site(sim.map().registrar(Slot::of(&id.key)));
    let ids = (0..).map(|n| Object::new(Class::Register, &format!("{name}-{n}")));
    ids.filter(|id| registrar(id) >= sim.site("sin1")).take(count).collect()
}

fn write_all(sim: &mut Sim, site: &str, registers: &[Object]) {
    for register in registers {
        sim.begin(sim.node(site), Ask::new(register, Call::Put { value: 1 }));
        sim.run_for(ms(1) / 10);
    }
    sim.run_for(secs(2));
}

fn london(sim: &Sim) -> Vec<NodeId> {
    sim.nodes().filter(|&node| sim.map().site_of(node).name.starts_with("lon")).collect()
}

/// A node of London that is not the register's holder there.
fn stranger(sim: &Sim, register: &Object) -> NodeId {
    london(sim).into_iter().find(|&node| node != holder(sim, node, register)).unwrap()
}

fn hints(sim: &Sim, nodes: &[NodeId]) -> usize {
    nodes.iter().map(|&node| sim.core(node).unwrap().router().hints()).sum()
}

/// How much longer the gateway takes over its first write than over its second.
fn price_of_first(sim: &mut Sim, gateway: NodeId, register: &Object) -> Duration {
    let value = sim.now().as_micros() as u64;
    let first = time_to_put(sim, gateway, register, value);
    first.saturating_sub(time_to_put(sim, gateway, register, value + 1))
}

#[track_caller]
fn assert_known_in_london<'a>(sim: &mut Sim, registers: impl IntoIterator<Item = &'a Object>) {
    for (register, gateway) in registers.into_iter().zip(london(sim).into_iter().cycle()) {
        let price = price_of_first(sim, gateway, register);
        assert!(price < DETOUR, "{gateway} lost {price:?} over {:?}", register.key);
    }
}

#[test]
fn a_first_request_from_overseas_does_not_go_round_by_the_registrar() {
    for nodes_per_site in [1, 2] {
        let (mut sim, registers) = far_registers(nodes_per_site, 30);
        assert_known_in_london(&mut sim, &registers);
        sim.finish();
    }
}

#[test]
fn a_region_keeps_one_hint_of_an_object_and_none_of_one_at_its_registrar() {
    let (mut sim, registers) = far_registers(2, 100);
    let minted = (0..100).map(|n| Object::new(Class::Register, &format!("cart{n}@nyc1")));
    write_all(&mut sim, "nyc1", &minted.collect::<Vec<_>>());
    assert_eq!(hints(&sim, &london(&sim)), registers.len());
}

#[test]
fn a_region_that_lost_power_is_answered_at_once_and_fetches_its_hints_at_a_steady_pace() {
    let (mut sim, registers) = far_registers(1, 4000);
    let london = london(&sim);
    london.iter().for_each(|&node| sim.crash(node));
    london.iter().for_each(|&node| sim.restart(node));
    let (early, restarted) = (sim.begin(london[0], Ask::new(&registers[1], Call::Get)), sim.now());
    assert!(sim.wait_for(early).unwrap().answer.is_ok());
    assert!(sim.run_until(secs(20), |sim| hints(sim, &london) == registers.len()));
    // Each of them asks 40 far shards, at 80 pages a second.
    assert!(sim.now() - restarted > ms(500));
    assert_known_in_london(&mut sim, registers.iter().step_by(200));
}

#[test]
fn news_that_a_region_missed_costs_it_one_slow_request() {
    let (mut sim, _) = far_registers(1, 1);
    let (london, missed) = (london(&sim), ids(&sim, "missed", 1));
    sim.run_for(secs(5));
    sim.isolate(&london);
    write_all(&mut sim, "nyc1", &missed);
    sim.mend_links();
    sim.run_for(secs(5));
    // The ocean takes 75 ms, and the commit 2.
    let straight = ms(77) + DETOUR;
    assert!(time_to_put(&mut sim, london[0], &missed[0], 2) > straight);
    sim.run_for(secs(2));
    assert!(time_to_put(&mut sim, london[1], &missed[0], 3) < straight);
    sim.finish();
}

#[test]
fn hints_follow_an_object_to_another_region_and_back_to_its_registrar() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5, 5]), 1);
    let (registers, operator) = (ids(&sim, "tour", 10), sim.node("gru1"));
    write_all(&mut sim, "gru1", &registers);
    for (number, register) in registers.iter().enumerate() {
        let registrar = sim.site_of(sim.registrar(&register.key).unwrap());
        let site = if number % 2 == 0 { sim.site("nyc1") } else { registrar };
        let order = sim.begin_move(operator, &register.key, site);
        assert!(sim.wait_for(order).unwrap().answer.is_ok());
    }
    sim.run_for(secs(2));
    assert_known_in_london(&mut sim, &registers);
    sim.finish();
}

#[test]
fn a_region_forgets_a_reservation_when_it_retires() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (london, visitor) = (london(&sim), sim.node("nyc1"));
    ids(&sim, "visit", 20)
        .iter()
        .for_each(|id| assert_eq!(get(&mut sim, visitor, id), Some(Reply::Null)));
    sim.run_for(secs(2));
    assert_eq!(hints(&sim, &london), 20);
    sim.run_for(RESERVATION_LIFETIME + secs(5));
    assert_eq!(hints(&sim, &london), 0);
}

#[test]
fn a_hint_that_leads_to_nothing_makes_no_second_instance() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (london, visitor, id) = (london(&sim), sim.node("nyc1"), &ids(&sim, "visit", 1)[0]);
    assert_eq!(get(&mut sim, visitor, id), Some(Reply::Null));
    sim.run_for(RESERVATION_LIFETIME - secs(5));
    // London hears neither that the reservation has retired, nor that the id is born elsewhere.
    sim.isolate(&london);
    sim.run_for(secs(15));
    let author = sim.node("sin1");
    put(&mut sim, author, id, 1);
    sim.run_for(secs(2));
    sim.mend_links();
    sim.run_for(secs(2));
    assert_eq!(hints(&sim, &london), 1);
    let gateway = stranger(&sim, id);
    assert_eq!(get(&mut sim, gateway, id), holds(1));
    put(&mut sim, gateway, id, 2);
    assert_eq!(get(&mut sim, author, id), holds(2));
    sim.finish();
}

#[test]
fn a_frozen_holder_delays_one_request_and_then_is_passed_by() {
    let (mut sim, registers) = far_registers(1, 60);
    let gateway = stranger(&sim, &registers[0]);
    let frozen = holder(&sim, gateway, &registers[0]);
    let held: Vec<_> = registers.iter().filter(|it| holder(&sim, gateway, it) == frozen).collect();
    sim.pause(frozen);
    assert!(time_to_put(&mut sim, gateway, held[0], 2) < secs(1));
    for register in &held[1..] {
        let took = time_to_put(&mut sim, gateway, register, 2);
        assert!(took < ms(170), "{took:?} is more than the way by the registrar");
    }
    sim.finish();
}
