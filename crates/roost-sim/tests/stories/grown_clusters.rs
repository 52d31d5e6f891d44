//! A cluster that has grown needs other metros no more than one that was founded whole.

use roost_core::cluster::TopologySite;
use roost_sim::{Class, Object, Seed, Sim, metros, ms, object_key, secs};

use crate::known_bugs::setup::{crash_all_in, nodes_in, takes_a_write_within, three_metros};
use crate::lost_metros::Callers;
use crate::{get, holds, put};

/// Founded in New York alone.
pub fn grown_to_three_metros() -> Sim {
    let (mut sim, world) = (Sim::in_world(Seed(7), &metros(&[5]), 1), metros(&[5, 5, 5]));
    for (place, rtts_ms) in world.sites.iter().zip(&world.rtt_ms).skip(5) {
        let earlier = &rtts_ms[..sim.map().site_ids().count()];
        let rtt_micros = earlier.iter().map(|it| (it * 1000.0) as u32).collect();
        let site = sim.add_site_anywhere(place.clone(), rtt_micros);
        let node = sim.add_node(site);
        sim.enlist(node);
    }
    sim.run_for(secs(10));
    sim.widen();
    wait_for_slots(&mut sim);
    sim
}

fn wait_for_slots(sim: &mut Sim) {
    let mut moves = None;
    while moves != Some(sim.total(|it| it.slot_moves)) {
        moves = Some(sim.total(|it| it.slot_moves));
        sim.run_for(secs(15));
    }
}

fn london_creates_its_ids_without_new_york(mut sim: Sim) -> bool {
    let gateway = sim.node("lon1");
    let register = |id: &str| Object::new(Class::Register, id);
    put(&mut sim, gateway, &register("old@lon1"), 1);
    sim.run_for(secs(5));
    crash_all_in(&mut sim, "nyc");
    sim.run_for(secs(5));
    let mut serves = |id: &str| takes_a_write_within(&mut sim, secs(10), gateway, &register(id));
    assert!(serves("old@lon1"));
    assert!(serves("plain"));
    (0..20).all(|number| serves(&format!("new{number}@lon1")))
}

#[test]
fn an_added_site_creates_its_ids_while_the_founding_metro_is_down() {
    assert!(london_creates_its_ids_without_new_york(three_metros(1)));
    let creates = london_creates_its_ids_without_new_york(grown_to_three_metros());
    assert!(creates, "its slots stay with a founding site until they are used");
}

// The new node's shards have never heard of the slots, and would ask the founding registrar.
#[test]
fn so_does_one_that_has_gained_a_node_since() {
    let mut sim = grown_to_three_metros();
    let new = sim.add_node(sim.site("lon1"));
    sim.enlist(new);
    wait_for_slots(&mut sim);
    assert!(london_creates_its_ids_without_new_york(sim));
}

// Its slots begin in a wide shard.
#[test]
fn a_site_that_was_added_to_three_metros_creates_its_ids_while_its_metro_is_cut_off() {
    let mut sim = three_metros(1);
    let beside = sim.map().site(sim.site("lon1"));
    let place = TopologySite { name: "lon6".into(), ..beside.place() };
    let rtt_micros = beside.rtt_micros.iter().map(|it| it + 500).collect();
    let site = sim.add_site_anywhere(place, rtt_micros);
    let node = sim.add_node(site);
    sim.enlist(node);
    wait_for_slots(&mut sim);
    sim.isolate(&nodes_in(&sim, "lon"));
    sim.run_for(secs(5));
    for number in 0..20 {
        put(&mut sim, node, &Object::new(Class::Register, &format!("new{number}@lon6")), 1);
    }
}

fn london_finds_its_idle_objects_when_cut_off_after(change: fn(&mut Sim)) -> bool {
    let mut sim = three_metros(1);
    let home = sim.node("lon1");
    let idle =
        Vec::from_iter((0..100).map(|it| Object::new(Class::Register, &format!("idle{it}"))));
    idle.iter().for_each(|register| put(&mut sim, home, register, 1));
    sim.run_for(secs(5));
    change(&mut sim);
    sim.run_for(secs(10));
    // The nodes forget their hints, as they also do in a quarter of an hour.
    let london = nodes_in(&sim, "lon");
    sim.stop_cleanly(&london);
    london.iter().for_each(|&id| sim.start(id));
    sim.wait_until_healthy();
    sim.run_for(secs(10));
    sim.isolate(&london);
    sim.run_for(secs(10));
    assert!(idle.iter().all(|it| sim.owner(&it.key).is_some_and(|id| london.contains(&id))));
    idle.iter()
        .zip(london.into_iter().cycle())
        .all(|(register, gateway)| get(&mut sim, gateway, register) == holds(1))
}

#[test]
fn a_metro_that_is_cut_off_finds_its_idle_objects_though_it_has_gained_a_node() {
    assert!(london_finds_its_idle_objects_when_cut_off_after(|_| {}));
    let finds = london_finds_its_idle_objects_when_cut_off_after(|sim| {
        let new = sim.add_node(sim.site("lon1"));
        sim.enlist(new);
    });
    assert!(finds, "a search looks only in the shard that the slot picks today");
}

/// It has then gained a node in each metro, and replaced another.
fn much_changed() -> Sim {
    let mut sim = grown_to_three_metros();
    for metro in METROS {
        let home = sim.node(&format!("{metro}2"));
        for id in ids("old", metro) {
            put(&mut sim, home, &Object::new(Class::Register, &id), 1);
        }
        for number in [1, 2] {
            let new = sim.add_node(sim.site(&format!("{metro}{number}")));
            sim.enlist(new);
        }
        sim.retire(home);
        let is_removed = (0..60).any(|_| {
            sim.run_for(secs(1));
            sim.try_remove(home)
        });
        assert!(is_removed);
    }
    wait_for_slots(&mut sim);
    sim
}

const METROS: [&str; 3] = ["nyc", "lon", "sin"];

/// Some plain ones, and some that name each site of the metro.
fn ids(name: &str, metro: &str) -> Vec<String> {
    let pair = |it| [format!("{name}{it}-{metro}"), format!("{name}{it}@{metro}{}", it % 5 + 1)];
    (0..20).flat_map(pair).collect()
}

#[test]
fn a_cluster_that_has_changed_much_outlasts_a_metro_that_clients_go_on_calling() {
    for (lost, is_cut_off) in [("nyc", false), ("lon", true)] {
        let mut sim = much_changed();
        let running = |sim: &Sim, metro| {
            Vec::from_iter(
                nodes_in(sim, metro).into_iter().filter(|&it| sim.map().is_in_service(it)),
            )
        };
        let others = Vec::from_iter(METROS.into_iter().filter(|&it| it != lost));
        let gateways = others.iter().flat_map(|metro| running(&sim, metro)).collect();
        let mut callers = Callers::of_metro(lost, gateways, ms(50), 200, 5);
        match is_cut_off {
            true => sim.isolate(&nodes_in(&sim, lost)),
            false => running(&sim, lost).into_iter().for_each(|id| sim.crash(id)),
        }
        callers.run_for(&mut sim, secs(5));
        let all = others.iter().flat_map(|metro| [ids("old", metro), ids("new", metro)]).flatten();
        let objects = Vec::from_iter(all.map(|id| object_key("register", &id)));
        assert_eq!(callers.failures_of(&mut sim, &objects), 0, "{lost}, cut off: {is_cut_off}");
    }
}
