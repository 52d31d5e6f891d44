//! A site's first request for an object overseas, whose registrar is further still.

use std::time::Duration;

use roost_core::cluster::Slot;
use roost_core::codec::decode;
use roost_core::ids::NodeId;
use roost_core::io::PeerMessage;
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
    assert_eq!(get(&mut sim, london[0], &registers[1]), holds(1));
    let deadline = sim.now() + secs(20);
    while hints(&sim, &london) < registers.len() {
        let packets = sim.tap(|sim| sim.run_for(ms(100)));
        let texts = packets.iter().map(|it| format!("{:?}", decode::<Vec<PeerMessage>>(&it.bytes)));
        let questions: usize = texts.map(|text| text.matches("only_held: true").count()).sum();
        assert!(questions <= 8 * london.len(), "{questions} pages were asked for in 100 ms");
        assert!(sim.now() < deadline);
    }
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
    // By then the pointer that it left has gone too.
    sim.run_for(secs(80));
    let author = sim.node("sin1");
    put(&mut sim, author, id, 1);
    sim.run_for(secs(2));
    sim.mend_links();
    sim.run_for(secs(2));
    assert_eq!(hints(&sim, &london), 1);
    let gateway = stranger(&sim, id);
    put(&mut sim, gateway, id, 2);
    assert_eq!(get(&mut sim, author, id), holds(2), "there are two instances");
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

#[test]
fn a_write_whose_holder_dies_just_after_passing_it_on_is_applied_once() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (register, home) = (&ids(&sim, "once", 1)[0], sim.node("nyc1"));
    write_all(&mut sim, "nyc1", std::slice::from_ref(register));
    sim.run_for(secs(5));
    let gateway = stranger(&sim, register);
    let relay = holder(&sim, gateway, register);
    let write = sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
    // It has not yet acknowledged the request.
    sim.run_for(ms(2));
    sim.kill(relay);
    assert!(sim.wait_for(write).unwrap().answer.is_ok());
    sim.run_for(secs(1));
    let read = sim.begin(home, Ask::new(register, Call::Get));
    assert_eq!(sim.wait_for(read).unwrap().answer.unwrap().version.0, 2, "it was applied twice");
    sim.finish();
}

#[test]
fn far_objects_are_found_though_their_registrar_and_some_of_their_holders_are_lost() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 9]), 1);
    let is_registered_in_lon1 = |id: &Object| sim.registrar(&id.key) == Some(sim.node("lon1"));
    let ids = (0..).map(|n| Object::new(Class::Register, &format!("price-{n}")));
    let registers: Vec<_> = ids.filter(is_registered_in_lon1).take(20).collect();
    write_all(&mut sim, "nyc1", &registers);
    // Three of the registrars' five members, so they can elect nobody.
    let (lost, gateway) = (["lon1", "lon2", "lon3"].map(|site| sim.node(site)), sim.node("lon9"));
    assert!(registers.iter().any(|it| lost.contains(&holder(&sim, gateway, it))));
    lost.into_iter().for_each(|node| sim.crash(node));
    sim.run_for(secs(2));
    registers.iter().for_each(|it| assert_eq!(get(&mut sim, gateway, it), holds(1)));
    sim.finish();
}

#[cfg(debug_assertions)]
mod planted {
    use roost_core::bugs::Bug;

    use super::*;
    use crate::bugs::assert_caught;

    #[test]
    fn a_hint_that_is_taken_for_authority() {
        let story = a_hint_that_leads_to_nothing_makes_no_second_instance;
        assert_caught(Bug::TrustedHint, "two instances", story);
    }

    #[test]
    fn a_write_that_is_taken_to_have_died_with_its_holder() {
        let story = a_write_whose_holder_dies_just_after_passing_it_on_is_applied_once;
        assert_caught(Bug::ForgottenRelay, "applied twice", story);
    }
}
