//! Plain ids and Roost's own objects outlast any one metro, and carry no wrong time between metros.

use std::time::Duration;

use roost_core::bugs::Bug;
use roost_core::cluster::{Slot, Topology};
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{Operation, Placement};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::foreign_times::reboot_into_a_jump;
use crate::raw::{answer, confine_to_nyc, inspect, read, write, write_request};

const WORLD_30: &str = include_str!("../../../../topologies/world-30.json");

fn wide(topology: &Topology) -> Sim {
    let mut sim = Sim::wide(Seed(7), topology, 1, 0);
    sim.wait_until_healthy();
    sim
}

fn register(id: impl ToString) -> ObjectKey {
    object_key("register", &id.to_string())
}

/// It is kept as the ledger is.
fn own_object(class: &str) -> ObjectKey {
    ObjectKey::new("_roost", class, "charter").unwrap()
}

fn put(sim: &mut Sim, gateway: NodeId, register: &ObjectKey) {
    write(sim, gateway, register, "put", json!({"value": 1}));
}

fn is_in_wide_shard(sim: &Sim, object: &ObjectKey) -> bool {
    sim.map().is_wide(sim.holding_lease(object).expect("it has an owner").0)
}

/// Each of the gateways creates an id, reads one that it has never used, and writes Roost's own object.
fn assert_all_served(sim: &mut Sim, gateways: &[NodeId], cold: &[ObjectKey]) {
    let mut calls = Vec::new();
    for (&gateway, cold) in gateways.iter().zip(cold) {
        let new = register(format!("new-{gateway}-{:?}", sim.now()));
        for object in [&new, cold, &own_object("register")] {
            let request = write_request(object, "put", json!({"value": 2}));
            calls.push((sim.begin_request(gateway, request), gateway, object.clone()));
        }
    }
    for (call, gateway, object) in calls {
        let answer = sim.wait_for(call).unwrap().answer;
        assert!(answer.is_ok(), "{object:?} by node {gateway}: {answer:?}");
    }
}

fn cold_objects(sim: &mut Sim, home: NodeId) -> Vec<ObjectKey> {
    let cold = Vec::from_iter((0..24).map(|number| register(format!("cold-{number}"))));
    cold.iter().chain([&own_object("register")]).for_each(|object| put(sim, home, object));
    cold
}

#[test]
fn the_others_go_on_within_five_seconds_of_losing_any_metro_of_thirty_sites() {
    let world = Topology::parse(WORLD_30).unwrap();
    for site in ["nyc1", "lon1", "gru1", "tyo1", "syd1"] {
        for is_cut_off in [false, true] {
            let mut sim = wide(&world);
            let lost = sim.metro_of(sim.node(site));
            let others = sim.others(&lost);
            let cold = cold_objects(&mut sim, others[23]);
            sim.run_for(secs(1));
            if is_cut_off {
                sim.isolate(&lost)
            } else {
                lost.iter().for_each(|&id| sim.crash(id))
            }
            sim.run_for(secs(5));
            assert_all_served(&mut sim, &others, &cold);
        }
    }
}

/// London is lost. A node of New York has left all but its wide shards when a stall causes elections.
fn assert_served_beside_a_leaver(then: impl FnOnce(&mut Sim, NodeId, &[NodeId])) {
    let mut topology = metros(&[6, 6, 1]);
    let metro_rtts_ms = [[1.0, 70.0, 90.0], [70.0, 1.0, 20.0], [90.0, 20.0, 1.0]];
    for (from, row) in topology.rtt_ms.iter_mut().enumerate() {
        for (to, rtt_ms) in row.iter_mut().enumerate().filter(|&(to, _)| to != from) {
            *rtt_ms = metro_rtts_ms[from / 6][to / 6];
        }
    }
    let (mut sim, leaver, third_metro) = (wide(&topology), NodeId(0), NodeId(12));
    let [new_york, london] = [0, 6].map(|node| sim.metro_of(NodeId(node)));
    let cold = cold_objects(&mut sim, new_york[2]);
    sim.run_for(secs(1));
    london.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(4));
    assert!(sim.members(&own_object("register")).contains(&leaver));
    sim.pause(third_metro);
    sim.retire(leaver);
    sim.run_for(secs(15));
    sim.resume(third_metro);
    then(&mut sim, leaver, &london);
    sim.run_for(secs(5));
    assert_all_served(&mut sim, &new_york[1..], &cold);
}

#[test]
fn a_wide_shard_serves_again_though_one_of_its_last_three_members_is_leaving() {
    assert_served_beside_a_leaver(|_, _, _| {});
}

/// Any shard needs an operator once a third member has restarted beside two dead ones.
#[test]
fn it_recovers_if_that_member_restarts() {
    for end in [Sim::kill, Sim::crash] {
        assert_served_beside_a_leaver(|sim, leaver, london| {
            end(sim, leaver);
            sim.start(leaver);
            sim.run_for(secs(3));
            sim.recover_without(london);
            sim.run_for(secs(2));
            sim.go_without_lost_shards();
        });
    }
}

/// One caller in thirty is at the very node that leads its id's registrar.
#[test]
fn a_write_that_follows_an_ids_first_at_once_is_near() {
    let mut sim = wide(&Topology::parse(WORLD_30).unwrap());
    sim.run_for(secs(2));
    for (number, gateway) in Vec::from_iter(sim.nodes()).into_iter().cycle().take(150).enumerate() {
        let object = register(number);
        put(&mut sim, gateway, &object);
        let began = sim.now();
        put(&mut sim, gateway, &object);
        assert!(sim.now() - began < ms(10), "{:?} at node {gateway}", sim.now() - began);
    }
}

#[test]
fn members_are_replaced_in_other_metros_and_come_back() {
    let mut sim = wide(&metros(&[5, 5, 5, 5]));
    let (object, anyone) = (own_object("register"), sim.node("nyc1"));
    put(&mut sim, anyone, &object);
    let sorted_members = |sim: &Sim| std::collections::BTreeSet::from_iter(sim.members(&object));
    let (first, lost) = (sorted_members(&sim), sim.metro_of(sim.owner(&object).unwrap()));
    sim.isolate(&lost);
    sim.run_for(secs(30));
    let members = sorted_members(&sim);
    let beside = |&node| sim.metro_of(node).iter().filter(|it| members.contains(it)).count();
    assert_eq!(members.len(), 5);
    assert!(members.iter().all(|it| !lost.contains(it) && beside(it) <= 2), "{members:?}");
    sim.heal();
    assert!(sim.run_until(secs(90), |sim| sorted_members(sim) == first));
}

#[test]
fn every_other_object_leaves_even_for_the_anchors_own_site() {
    let mut sim = wide(&metros(&[5, 5, 5]));
    let anchor = |sim: &Sim, object| sim.map().shard(sim.map().registrar(Slot::of(object))).anchor;
    let [written, looked_at, pinned, confined] = ["a", "b", "c", "d"].map(register);
    let gateways = [&written, &looked_at].map(|object| anchor(&sim, object));
    put(&mut sim, gateways[0], &written);
    read(&mut sim, gateways[1], &looked_at, "get", json!({}));
    let pin = Operation::Place(Placement { pin: Some(true), ..Placement::default() });
    answer(&mut sim, gateways[0], plain_request(&pinned, pin)).result.unwrap();
    confine_to_nyc(&mut sim, &confined);
    sim.run_for(secs(1));
    assert!(![written, looked_at, pinned, confined].iter().any(|it| is_in_wide_shard(&sim, it)));
}

#[test]
fn an_upgraded_cluster_hands_every_slot_and_its_own_objects_to_wide_shards() {
    let mut sim = Sim::before_finish_upgrade(Seed(7), &metros(&[5, 5, 5]));
    let (home, own) = (sim.node("sin1"), own_object("register"));
    let cold = cold_objects(&mut sim, home);

    let began = sim.now();
    while !sim.try_widen() || sim.total(|it| it.slot_moves) < 2 * 1024 * 240 {
        assert!(sim.now() - began < secs(180), "{} slots", sim.total(|it| it.slot_moves) / 2);
        put(&mut sim, home, &own);
        let newborn = register(format!("meanwhile-{:?}", sim.now()));
        put(&mut sim, home, &newborn);
        sim.run_for(ms(300));
    }
    println!("it took {:?}", sim.now() - began);
    assert_eq!(read(&mut sim, NodeId(0), &cold[0], "get", json!({})), 1);
    let shard = inspect(&mut sim, &own).shard;
    assert!(sim.map().is_wide(shard));
    let lost = sim.metro_of(sim.node("lon1"));
    lost.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(5));
    let others = sim.others(&lost);
    assert_all_served(&mut sim, &others, &cold[1..]);
}

#[test]
fn wide_shards_double_as_the_cluster_does_and_the_new_ones_get_half_of_the_slots() {
    for found in [Sim::wide, Sim::threaded] {
        let mut sim = found(Seed(7), &metros(&[3, 2, 1]), 1, 0);
        sim.wait_until_healthy();
        let cold = cold_objects(&mut sim, NodeId(0));
        sim.widen();
        sim.run_for(secs(30));
        for count in [6, 12] {
            let moved = sim.total(|it| it.slot_moves);
            while sim.nodes().count() < 2 * count {
                sim.add_a_node_to_each_site();
            }
            sim.widen();
            assert_eq!(sim.map().wide_shards().len(), count);
            let groups = (0..1024).filter(|group| group % count >= count / 2).count() as u64;
            let have_moved = |sim: &Sim| sim.total(|it| it.slot_moves) == moved + 2 * groups * 240;
            sim.eventually(secs(60), |sim| {
                have_moved(sim).then_some(()).ok_or("slots stay".into())
            });
        }
        let gateways = Vec::from_iter(sim.nodes());
        for (&gateway, object) in gateways.iter().zip(&cold) {
            assert_eq!(read(&mut sim, gateway, object, "get", json!({})), 1);
        }
        assert_all_served(&mut sim, &gateways, &cold);
    }
}

/// A hall in a wide shard has a hold of ten minutes when its owner's metro comes back hours ahead.
/// Returns how far the other metros' time is then out, and the hall's chart.
fn after_the_leaders_metro_jumps() -> (Duration, serde_json::Value) {
    let (mut sim, hall) = (wide(&metros(&[5, 5, 5])), own_object("seatmap"));
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 2}));
    let ahead = sim.metro_of(sim.owner(&hall).unwrap());
    let others = sim.others(&ahead);
    let hold = json!({"buyer": "ann", "seats": [0], "ttl_ms": 600_000});
    write(&mut sim, others[0], &hall, "hold", hold);
    reboot_into_a_jump(&mut sim, &ahead);
    sim.run_for(secs(40));
    let time = |&id| sim.core(id).unwrap().context().now.wall.since(sim.true_time());
    let error = others.iter().map(time).max().unwrap();
    (error, read(&mut sim, others[0], &hall, "chart", json!({})))
}

#[test]
fn a_metro_whose_time_is_wrong_neither_passes_it_on_nor_leads() {
    let (error, chart) = after_the_leaders_metro_jumps();
    assert!(error < secs(1), "{error:?}");
    assert_eq!(chart, "h.");
}

/// A recovery needs all five members, so those that are ahead cannot simply be ignored.
#[test]
fn wide_shards_recover_from_a_power_cut_beside_a_metro_whose_time_is_wrong() {
    let (mut sim, hall) = (wide(&metros(&[5, 5, 5])), own_object("seatmap"));
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 2}));
    let ahead = sim.metro_of(sim.owner(&hall).unwrap());
    let others = sim.others(&ahead);
    let hold = json!({"buyer": "ann", "seats": [0], "ttl_ms": 600_000});
    write(&mut sim, others[0], &hall, "hold", hold);
    reboot_into_a_jump(&mut sim, &ahead);
    others.iter().for_each(|&id| sim.step_clock(id, 0));
    sim.nodes().for_each(|id| sim.kill(id));
    sim.nodes().for_each(|id| sim.start(id));
    sim.wait_until_healthy();
    assert_eq!(read(&mut sim, others[0], &hall, "chart", json!({})), "h.");
}

/// Slots and retiring objects carry their shard's horizon, below which no stamp is taken.
#[test]
fn what_a_metro_that_is_ahead_hands_to_wide_shards_stops_no_first_write() {
    let mut sim = Sim::cold(Seed(7), &metros(&[5, 5, 5]), 1);
    sim.wait_until_healthy();
    let ahead = sim.metro_of(sim.node("lon1"));
    let (others, cold) = (sim.others(&ahead), cold_objects(&mut sim, ahead[0]));
    reboot_into_a_jump(&mut sim, &ahead);
    sim.run_for(secs(20));
    for object in &cold {
        answer(&mut sim, ahead[0], plain_request(object, Operation::Delete)).result.unwrap();
    }
    let began = sim.now();
    // The deleted objects retire meanwhile.
    while !sim.try_widen() || sim.now() - began < secs(90) {
        assert!(sim.now() - began < secs(180), "it never gets its wide shards");
        let gateway = others[(sim.now().as_millis() as usize) % others.len()];
        let newborn = register(format!("meanwhile-{:?}", sim.now()));
        put(&mut sim, gateway, &newborn);
        sim.run_for(ms(300));
    }
    assert_eq!(sim.total(|it| it.slot_moves), 2 * 1024 * 240);
    cold.iter().for_each(|object| put(&mut sim, others[0], object));
    let error = |&id| sim.core(id).unwrap().context().now.wall.since(sim.true_time());
    assert!(others.iter().all(|it| error(it) < secs(1)));
}

#[test]
#[should_panic(expected = "leads with a time")]
fn it_would_if_wide_shards_were_like_any_other() {
    Bug::WideFellows.plant();
    after_the_leaders_metro_jumps();
}

#[test]
fn a_hold_would_lapse_if_a_wide_shard_were_led_from_the_metro_that_jumped() {
    Bug::ForeignWideLeader.plant();
    assert_eq!(after_the_leaders_metro_jumps().1, "..");
}
