//! Pauses, outages and a wrong clock leave the nodes with one time, and no hold the shorter.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};

fn cluster(sizes: &[usize]) -> (Sim, ObjectKey, Vec<NodeId>) {
    let mut sim = Sim::in_world(Seed(7), &metros(sizes), 1);
    let hall = object_key("seatmap", "gig@nyc1");
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 1}));
    sim.run_for(secs(5));
    let members = sim.nodes().take(5).collect();
    (sim, hall, members)
}

fn hold(sim: &mut Sim, hall: &ObjectKey, ttl_ms: u64) {
    write(sim, NodeId(0), hall, "hold", json!({"buyer": "ann", "seats": [0], "ttl_ms": ttl_ms}));
}

fn is_held(sim: &mut Sim, hall: &ObjectKey) -> bool {
    read(sim, NodeId(2), hall, "chart", json!({})) == "h"
}

/// Stops the machines' monotonic clocks `during` a story. They stay paused.
fn pause(sim: &mut Sim, machines: &[NodeId], during: &dyn Fn(&mut Sim)) -> Duration {
    let [first, rest @ ..] = machines else {
        during(sim);
        return Duration::ZERO;
    };
    sim.pause_machine(*first, |sim| {
        pause(sim, rest, during);
    })
}

/// How far from the truth the furthest node is. A node's time is as old as its last step.
fn worst_error(sim: &Sim) -> Duration {
    let times = sim.nodes().filter_map(|id| Some(sim.core(id)?.context().now.wall));
    times.map(|time| ms(time.0.abs_diff(sim.true_time().0))).max().unwrap()
}

#[track_caller]
fn assert_true_time(sim: &Sim) {
    assert!(worst_error(sim) < ms(500), "a node's time is {:?} out", worst_error(sim));
}

/// Three members return after 40 s, one with the time at which it stopped. The rest come `later`,
/// and then that clock is put right.
fn boot_with_a_slow_clock(sim: &mut Sim, members: &[NodeId], later: Duration) {
    members.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(40));
    sim.step_clock(members[1], -40_000);
    members[..3].iter().for_each(|&id| sim.start(id));
    sim.run_for(later);
    members[3..].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(1));
    sim.step_clock(members[1], 0);
    sim.run_for(secs(10));
}

#[test]
fn members_whose_clocks_disagree_after_a_power_cut_wait_for_more() {
    for later in [secs(5), secs(40)] {
        let (mut sim, _, members) = cluster(&[5, 5]);
        boot_with_a_slow_clock(&mut sim, &members, later);
        assert_true_time(&sim);
    }
}

#[test]
fn a_hall_stays_in_a_metro_whose_time_is_late_until_that_is_mended() {
    let (mut sim, hall, members) = cluster(&[5, 5]);
    pause(&mut sim, &members, &|sim| sim.run_for(secs(40)));
    members.iter().for_each(|&id| sim.resume(id));
    sim.run_for(secs(10));
    assert!(worst_error(&sim) > secs(39));
    hold(&mut sim, &hall, 30_000);
    let london = sim.node("lon1");
    let site = sim.core(london).unwrap().context().map.node(london).site;
    let order = sim.begin_move(london, &hall, site);
    sim.wait_for(order);
    for _ in 0..20 {
        read(&mut sim, london, &hall, "chart", json!({}));
    }
    assert!(is_held(&mut sim, &hall));

    sim.accept_time();
    let order = sim.begin_move(london, &hall, site);
    sim.wait_for(order);
    assert_eq!(sim.owner(&hall), Some(london));
}

#[test]
fn members_that_were_paused_catch_up_with_any_that_was_not() {
    for (paused, span) in [(3, secs(30)), (4, secs(30)), (3, secs(8))] {
        let (mut sim, hall, members) = cluster(&[5]);
        pause(&mut sim, &members[..paused], &|sim| sim.run_for(span));
        members[..paused].iter().for_each(|&id| sim.resume(id));
        sim.run_for(secs(3));
        assert_true_time(&sim);
        hold(&mut sim, &hall, 7000);
        members[..2].iter().for_each(|&id| sim.crash(id));
        sim.run_for(secs(3));
        assert!(is_held(&mut sim, &hall));
    }
}

#[test]
fn members_that_are_left_alone_do_not_follow_their_creeping_clocks() {
    for (left, step_ms) in [(1, 8), (1, -8), (2, 8)] {
        let (mut sim, _, members) = cluster(&[5]);
        members[left..].iter().for_each(|&id| sim.crash(id));
        for step in 0..1500 {
            members[..left].iter().for_each(|&id| sim.step_clock(id, step * step_ms));
            sim.run_for(ms(100));
        }
        members[left..].iter().for_each(|&id| sim.start(id));
        sim.run_for(secs(5));
        assert_true_time(&sim);
    }
}

/// The first `paused` members are paused as the others stop, and all return 40 s later.
fn restart_beside_paused_members(paused: usize) -> Sim {
    let (mut sim, _, members) = cluster(&[5]);
    let (paused, stopped) = members.split_at(paused);
    stopped.iter().for_each(|&id| sim.crash(id));
    pause(&mut sim, paused, &|sim| sim.run_for(secs(40)));
    paused.iter().for_each(|&id| sim.resume(id));
    stopped.iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    sim
}

/// No node can tell this from one member that stayed up while every wall clock jumped.
#[test]
fn members_that_boot_beside_one_that_was_paused_take_no_time_until_an_operator_acts() {
    let mut sim = restart_beside_paused_members(1);
    assert!(sim.nodes().all(|id| sim.core(id).unwrap().context().clock.dispute_ms().is_some()));
    assert!(!sim.nodes().any(|id| sim.core(id).unwrap().context().clock.is_confirmed()));
    sim.accept_time();
    sim.run_for(secs(1));
    assert_true_time(&sim);
}

#[test]
fn two_paused_peers_do_not_take_the_time_below_the_logs() {
    let (mut sim, hall, members) = cluster(&[5]);
    let paused_for = pause(&mut sim, &members[3..], &|sim| {
        sim.run_for(secs(30));
        hold(sim, &hall, 1000);
        members[..3].iter().for_each(|&id| sim.crash(id));
        sim.run_for(secs(2));
    });
    for &id in &members[3..] {
        sim.step_clock(id, -(paused_for.as_millis() as i64));
        sim.resume(id);
    }
    members[..2].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(10));
    // No clock ran through the last 2 s, and the logs have the time to the second.
    assert!(worst_error(&sim) < ms(3500), "a node's time is {:?} out", worst_error(&sim));
    sim.start(members[2]);
    sim.run_for(secs(25));
    assert_true_time(&sim);
}

/// No node can tell this from two members that stayed up while every wall clock jumped.
#[test]
fn assumed_the_time_is_late_until_it_is_accepted_if_every_member_that_kept_it_was_paused() {
    let mut sim = restart_beside_paused_members(2);
    assert!((secs(39)..secs(41)).contains(&worst_error(&sim)));
    sim.accept_true_time();
    sim.run_for(secs(1));
    assert_true_time(&sim);
}

#[test]
fn three_members_that_restart_with_fast_clocks_and_hear_no_other_do_not_set_the_time() {
    let (mut sim, hall, members) = cluster(&[5]);
    hold(&mut sim, &hall, 600_000);
    members.iter().for_each(|&id| sim.step_clock(id, 3_600_000));
    sim.run_for(secs(3));
    members[..3].iter().for_each(|&id| sim.crash(id));
    sim.partition(&members[..3], &members[3..]);
    members[..3].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    sim.heal();
    sim.run_for(secs(5));
    assert!(is_held(&mut sim, &hall), "a hold of ten minutes lapsed in seconds");
}
