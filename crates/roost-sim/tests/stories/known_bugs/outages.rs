//! Faults that stop more than they must, or for longer.

use roost_core::cluster::Slot;
use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use super::setup::{
    cluster, crash_all_in, id_registered_in, nodes_in, register_in, takes_a_write_within,
};
use crate::foreign_times::metro_reboots_with_logs_that_are_hours_ahead;
use crate::timed_shop::{DAY_MS, Shop};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_failover_takes_under_five_seconds_though_each_sync_takes_over_one() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    sim.nodes().for_each(|id| sim.slow_disk(id, ms(1400)));
    assert!(takes_a_write_within(&mut sim, secs(5), gateway, &register));
    sim.crash(sim.node("nyc1"));
    let is_in_time = takes_a_write_within(&mut sim, secs(5), gateway, &register);
    assert!(takes_a_write_within(&mut sim, secs(30), gateway, &register), "it never recovers");
    assert!(is_in_time, "KNOWN BUG: an election and a write need three syncs in a row");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_one_of_two_metros_creates_any_plain_id_while_the_other_is_down() {
    let mut sim = cluster(&[5, 5], 1);
    let [near, far] = ["nyc", "lon"]
        .map(|metro| Object::new(Class::Register, &id_registered_in(&sim, "register", metro)));
    let gateway = sim.node("nyc1");
    crash_all_in(&mut sim, "lon");
    assert!(takes_a_write_within(&mut sim, secs(10), gateway, &near));
    let is_created = takes_a_write_within(&mut sim, secs(30), gateway, &far);
    assert!(is_created, "KNOWN BUG: only its registrar can give an id its first owner");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_that_has_lost_three_disks_is_founded_anew() {
    let mut sim = cluster(&[5], 1);
    register_in(&mut sim, "nyc1");
    let emptied = &nodes_in(&sim, "nyc")[..3];
    emptied.iter().for_each(|&id| sim.destroy(id));
    emptied.iter().for_each(|&id| sim.start(id));
    let (gateway, unused) = (sim.node("nyc4"), Object::new(Class::Register, "new@nyc1"));
    let serves = takes_a_write_within(&mut sim, secs(30), gateway, &unused);
    assert!(serves, "KNOWN BUG: even its unused ids are out of reach for good");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_write_with_no_key_outlasts_a_lost_try_and_an_accepted_jump() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("lon1"));
    assert!(takes_a_write_within(&mut sim, secs(5), gateway, &register));
    sim.nodes().for_each(|id| sim.step_clock(id, 3_600_000));
    sim.run_for(secs(30));
    sim.pause(sim.node("nyc1"));
    let write = sim.begin(gateway, Ask::new(&register, Call::Put { value: 3 }));
    sim.run_for(ms(100));
    sim.nodes().for_each(|id| sim.accept_time_at(id));
    sim.run_for(ms(100));
    sim.crash(sim.node("nyc1"));
    let answer = sim.wait_for(write).unwrap().answer;
    assert!(takes_a_write_within(&mut sim, secs(1), gateway, &register), "it never recovers");
    assert!(answer.is_ok(), "KNOWN BUG: a write with an open try cannot be stamped anew");
}

/// A cluster of three metros, and a plain id that nobody has used.
fn wide_cluster() -> (Sim, Object) {
    let mut sim = Sim::wide(Seed(7), &metros(&[5, 5, 5]), 1, 0);
    sim.wait_until_healthy();
    (sim, Object::new(Class::Register, "plain"))
}

/// New York's own ids must serve meanwhile.
fn new_york_creates(mut sim: Sim, plain: &Object) -> bool {
    let (gateway, own) = (sim.node("nyc1"), Object::new(Class::Register, "new@nyc1"));
    assert!(takes_a_write_within(&mut sim, secs(10), gateway, &own));
    takes_a_write_within(&mut sim, secs(20), gateway, plain)
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_metro_that_is_cut_off_from_the_two_others_creates_a_plain_id() {
    let (mut sim, plain) = wide_cluster();
    sim.isolate(&nodes_in(&sim, "nyc"));
    assert!(new_york_creates(sim, &plain), "KNOWN BUG: no wide shard has a quorum there");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_plain_ids_are_created_though_one_far_machine_misses_a_power_cut_everywhere() {
    let (mut sim, plain) = wide_cluster();
    let members = sim.map().usual_members(sim.map().registrar(Slot::of(&plain.key)));
    let missing = members.into_iter().find(|it| !nodes_in(&sim, "nyc").contains(it)).unwrap();
    sim.nodes().for_each(|id| sim.crash(id));
    sim.others(&[missing]).into_iter().for_each(|id| sim.start(id));
    sim.stand_by_with_time();
    sim.run_for(secs(5));
    sim.recover_without_audit();
    assert!(new_york_creates(sim, &plain), "KNOWN BUG: its wide shard waits for all five");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_node_joins_while_only_four_sites_run() {
    let mut sim = cluster(&[5], 1);
    sim.crash(sim.node("nyc5"));
    let new = sim.add_node(sim.site("nyc1"));
    let joins = (0..30).any(|_| {
        sim.run_for(secs(1));
        sim.try_enlist(new)
    });
    assert!(joins, "KNOWN BUG: its shards need founders in five sites");
}

/// Seed 40 of 258cc2fb.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_metro_whose_logs_are_ahead_takes_the_true_time_from_another_after_a_reboot() {
    let (mut sim, _) = metro_reboots_with_logs_that_are_hours_ahead();
    sim.run_for(secs(15));
    assert!(!sim.waits_for_time(), "KNOWN BUG: keepers that are behind its logs count as paused");
    sim.health().unwrap();
}

/// Seed 5003120 of a0b02448: the same within one shard.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_members_that_reboot_with_an_accepted_jump_serve_beside_two_that_missed_it() {
    let mut shop = Shop::open();
    let ordered = [NodeId(2), NodeId(3), NodeId(4)];
    shop.step_first_clocks(5, DAY_MS);
    shop.sim.run_for(secs(1));
    shop.sim.isolate(&ordered);
    ordered.into_iter().for_each(|id| shop.sim.accept_time_at(id));
    shop.sim.run_for(ms(100));
    ordered.into_iter().for_each(|id| shop.sim.crash(id));
    shop.step_first_clocks(5, 0);
    shop.sim.heal();
    shop.sim.run_for(secs(15));
    assert!(!shop.sim.waits_for_time(), "KNOWN BUG: the two that ran on count as paused");
    shop.assert_nothing_is_lost();
}
