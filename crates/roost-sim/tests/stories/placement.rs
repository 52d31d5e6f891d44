//! Objects go where their users are, unless their tenant says otherwise.

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Operation, Outcome, Placement, Problem, Request};
use roost_sdk::runtime::Failure;
use roost_sim::{Class, Object, Seed, Sim, Traffic, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::cluster_with_register;
use crate::raw::{
    answer, confine_to_nyc, inspect, pinned, place, rows_anywhere, write, write_request,
};

/// Writes from `site` ten times a second, for `seconds`.
fn use_from(sim: &mut Sim, site: &str, register: &ObjectKey, seconds: u64) {
    let end = sim.now() + secs(seconds);
    while sim.now() < end {
        write(sim, sim.node(site), register, "put", json!({"value": 1}));
        sim.run_for(ms(100));
    }
}

fn register_in_new_york() -> (Sim, ObjectKey) {
    let (mut sim, register) = (Sim::new(Seed(7)), object_key("register", "price"));
    use_from(&mut sim, "nyc1", &register, 1);
    assert_eq!(inspect(&mut sim, &register).site, "nyc1");
    (sim, register)
}

#[test]
fn an_object_follows_its_user_and_says_why() {
    let (mut sim, register) = register_in_new_york();
    use_from(&mut sim, "lon2", &register, 2);
    let seen = inspect(&mut sim, &register);
    assert!(seen.site.starts_with("lon"), "{seen:?}");
    assert!(matches!(&seen.moves[..], [only] if only.reason.starts_with("demand")), "{seen:?}");
}

#[test]
fn the_user_whose_request_moved_an_object_finds_it_at_once() {
    let (mut sim, register) = register_in_new_york();
    let london = sim.node("lon2");
    while sim.owner(&register) == Some(sim.node("nyc1")) {
        write(&mut sim, london, &register, "put", json!({"value": 1}));
        sim.run_for(secs(1));
    }
    let began = sim.now();
    write(&mut sim, london, &register, "put", json!({"value": 2}));
    assert!(sim.now() - began < ms(10), "it went by way of New York");
}

#[test]
fn a_pin_outlasts_demand_and_a_failover_until_it_is_lifted() {
    let (mut sim, register) = register_in_new_york();
    let pin = Placement { site: Some(sim.site("nyc2")), pin: Some(true), confine: None };
    place(&mut sim, &register, pin).result.unwrap();
    sim.crash(sim.node("nyc2"));
    use_from(&mut sim, "lon2", &register, 12);
    sim.heal();
    use_from(&mut sim, "lon2", &register, 12);
    assert_eq!(sim.owner(&register), Some(sim.node("nyc2")));

    place(&mut sim, &register, pinned(false)).result.unwrap();
    use_from(&mut sim, "lon2", &register, 3);
    assert!(inspect(&mut sim, &register).site.starts_with("lon"));
}

#[test]
fn an_object_born_by_a_hint_ignores_the_office_that_sets_it_up_but_not_its_buyers() {
    let (mut sim, register) =
        (Sim::in_world(Seed(7), &metros(&[5, 5]), 1), object_key("register", "price"));
    let mut first = write_request(&register, "put", json!({"value": 0}));
    first.birth_site = Some(sim.site("lon1"));
    let office = sim.node("nyc1");
    answer(&mut sim, office, first);
    use_from(&mut sim, "nyc1", &register, 15);
    assert_eq!(inspect(&mut sim, &register).site, "lon1");
    use_from(&mut sim, "nyc3", &register, 3);
    assert!(inspect(&mut sim, &register).site.starts_with("nyc"));
}

#[test]
fn a_confined_object_has_no_copy_outside_its_sites_even_when_repair_would_want_one() {
    let (mut sim, register) = register_in_new_york();
    confine_to_nyc(&mut sim, &register);
    sim.destroy(sim.node("nyc5"));
    use_from(&mut sim, "lon2", &register, 90);
    let seen = inspect(&mut sim, &register);
    assert!(seen.copies.iter().all(|site| site.starts_with("nyc")), "{seen:?}");

    let abroad = Placement { site: Some(sim.site("lon1")), ..Placement::default() };
    let refusal = place(&mut sim, &register, abroad).result;
    assert!(matches!(refusal, Err(Failure::Refused { code, .. }) if code == "no_place"));
}

#[test]
fn confining_an_object_elsewhere_takes_it_there_and_leaves_nothing_behind() {
    let (mut sim, register) = (Sim::new(Seed(7)), object_key("register", "price"));
    use_from(&mut sim, "lon1", &register, 1);
    let rows = rows_anywhere(&sim, &register);
    confine_to_nyc(&mut sim, &register);
    assert!(inspect(&mut sim, &register).site.starts_with("nyc"));
    sim.run_for(secs(70));
    let journeys = 5;
    assert_eq!(rows_anywhere(&sim, &register), rows + journeys);
}

#[test]
fn a_hot_objects_neighbours_stay_in_their_lane_and_are_answered_at_once() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 2);
    let (home, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let keys = (0..).map(|number| object_key("register", &format!("{number}@nyc1")));
    let keys: Vec<_> =
        keys.filter(|key| sim.map().lane_node(site, key) == Some(home)).take(4).collect();
    for round in 0..300 {
        let began = sim.now();
        for _ in 0..220 {
            sim.begin_request(home, write_request(&keys[0], "put", json!({"value": 1})));
        }
        write(&mut sim, home, &keys[1 + round % 3], "put", json!({"value": round}));
        let took = sim.now() - began;
        assert!(round < 3 || took < ms(10), "round {round} took {took:?}");
        sim.run_for(ms(10).saturating_sub(took));
    }
    assert!(keys.iter().all(|key| sim.owner(key) == Some(home)));
}

#[test]
fn a_node_that_joins_a_site_gets_its_share_of_the_objects_in_use() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (first, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let keys: Vec<_> = (0..40).map(|n| object_key("register", &format!("{n}@nyc1"))).collect();
    let use_all = |sim: &mut Sim| {
        keys.iter().for_each(|key| _ = write(sim, first, key, "put", json!({"value": 1})))
    };
    use_all(&mut sim);
    let second = sim.add_node(site);
    sim.run_for(secs(5));
    sim.enlist(second);
    (0..60).for_each(|_| use_all(&mut sim));

    assert!(keys.iter().all(|key| sim.owner(key) == sim.map().lane_node(site, key)));
    assert!(keys.iter().any(|key| sim.owner(key) == Some(second)));
}

#[test]
fn a_key_that_placed_an_object_passes_for_no_other_order() {
    let (mut sim, register, gateway) = cluster_with_register();
    let key = Some(IdempotencyKey { text: "once".into(), sequence: 0 });
    let mut send = |operation| {
        let request = Request { key: key.clone(), ..plain_request(&register.key, operation) };
        sim.request(gateway, request).unwrap().answer.map(drop)
    };
    let pin = |pin| Operation::Place(pinned(pin));
    let reused = Err((Problem::KeyReused, Outcome::NotApplied));
    assert_eq!([send(pin(true)), send(pin(true))], [Ok(()), Ok(())]);
    assert_eq!([send(pin(false)), send(Operation::Delete)], [reused, reused]);
}

#[test]
fn moves_stop_under_steady_demand_whose_reports_arrive_late() {
    let mut sim = Sim::new(Seed(7));
    let register = Object::new(Class::Register, "price");
    for (near, far) in sim.nodes().take(5).flat_map(|near| (5..10).map(move |far| (near, far))) {
        sim.slow_link(near, NodeId(far), ms(600));
    }
    let mut traffic = Traffic::to(std::slice::from_ref(&register));
    traffic.run_for(&mut sim, secs(30));
    let settled = sim.total(|counters| counters.moves);
    traffic.run_for(&mut sim, secs(60));
    assert!(settled <= 1);
    assert_eq!(sim.total(|counters| counters.moves), settled);
    sim.finish();
}
