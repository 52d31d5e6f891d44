//! Time in which an object could take no write does not count towards its expiry. All other time does.

use std::time::Duration;

use roost_core::owner::Presence;
use roost_sim::{Seed, Sim, metros, ms, secs};
use serde_json::json;

use super::app::{Hall, LIFETIME};
use super::{GATEWAY, books, call, cluster_with_hall, deploy, hall, is_write_applied};
use crate::raw::{inspect, read, write, write_request};

const AGE: Duration = secs(8);
const OUTAGE: Duration = secs(100);

fn with_aged_hall() -> Sim {
    let mut sim = cluster_with_hall(1);
    sim.run_for(AGE);
    sim
}

#[track_caller]
fn assert_expires_after(sim: &mut Sim, left: Duration) {
    sim.run_for(left - secs(3));
    assert!(inspect(sim, &hall()).exists, "the outage has counted");
    sim.run_for(secs(6));
    assert!(!inspect(sim, &hall()).exists, "more than the outage was left out");
}

fn is_open(sim: &mut Sim) -> bool {
    read(sim, GATEWAY, &hall(), "is_open", json!({})) == true
}

fn crash_for_a_while(sim: &mut Sim, count: usize) {
    // A node's note of the time is synced with its next write.
    write(sim, GATEWAY, &books(), "enter", json!({"line": ""}));
    sim.run_for(ms(100));
    let nodes = Vec::from_iter(sim.nodes().take(count));
    nodes.iter().for_each(|&id| sim.crash(id));
    sim.run_for(OUTAGE);
    nodes.iter().for_each(|&id| sim.restart(id));
    sim.wait_until_healthy();
}

#[test]
fn an_object_has_what_was_left_of_its_span_after_its_shard_has_stopped() {
    for crashed in [3, 5] {
        let mut sim = with_aged_hall();
        crash_for_a_while(&mut sim, crashed);
        assert_expires_after(&mut sim, LIFETIME - AGE);
    }
}

#[test]
fn so_it_has_if_the_members_were_paused_and_then_read_old_heartbeats() {
    for (followers, with_leader) in [(3, false), (4, false), (2, true), (4, true)] {
        let mut sim = with_aged_hall();
        let (_, leader) = sim.holding_lease(&hall()).unwrap();
        let mut paused = sim.others(&[leader])[..followers].to_vec();
        paused.iter().for_each(|&id| sim.pause(id));
        if with_leader {
            sim.run_for(ms(if followers == 4 { 100 } else { 600 }));
            sim.pause(leader);
            paused.push(leader);
        }
        sim.run_for(OUTAGE);
        paused.iter().for_each(|&id| sim.resume(id));
        sim.wait_until_healthy();
        assert_expires_after(&mut sim, LIFETIME - AGE);
    }
}

#[test]
fn each_outage_counts_once_under_later_leaders_and_in_other_shards() {
    let mut sim = with_aged_hall();
    for crashed in [5, 3] {
        crash_for_a_while(&mut sim, crashed);
    }
    for site in ["nyc2", "nyc1"] {
        let order = sim.begin_move(GATEWAY, &hall(), sim.site(site));
        sim.wait_for(order);
    }
    assert_expires_after(&mut sim, LIFETIME - AGE);
}

#[test]
fn an_object_that_has_slept_through_an_outage_gains_by_it_under_the_next_leader() {
    let mut sim = cluster_with_hall(1);
    let (shard, _) = sim.holding_lease(&hall()).unwrap();
    let nodes = Vec::from_iter(sim.nodes());
    nodes.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(10));
    nodes.iter().for_each(|&id| sim.restart(id));
    sim.wait_until_healthy();
    sim.run_for(secs(1));
    let (same_shard, leader) = sim.holding_lease(&hall()).unwrap();
    assert_eq!(same_shard, shard);
    sim.crash(leader);
    sim.restart(leader);
    assert_expires_after(&mut sim, LIFETIME + secs(1));
}

#[test]
fn an_object_has_what_was_left_of_its_span_after_its_tenant_is_resumed() {
    let mut sim = with_aged_hall();
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), OUTAGE);
    deploy::<Hall>(&mut sim, 2);
    sim.import_shut(&backup);
    sim.run_for(OUTAGE);
    sim.resume_tenant("default", json!({})).unwrap();
    assert_expires_after(&mut sim, LIFETIME - AGE);
}

#[test]
fn an_object_that_has_slept_through_an_outage_gains_by_it_after_a_restore() {
    let mut sim = cluster_with_hall(1);
    let nodes = Vec::from_iter(sim.nodes());
    nodes.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(10));
    nodes.iter().for_each(|&id| sim.restart(id));
    sim.wait_until_healthy();
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), OUTAGE);
    deploy::<Hall>(&mut sim, 2);
    sim.import_shut(&backup);
    sim.resume_tenant("default", json!({})).unwrap();
    assert_expires_after(&mut sim, LIFETIME);
}

#[test]
fn a_shut_tenants_object_is_kept_though_the_time_is_put_back() {
    let mut sim = with_aged_hall();
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), secs(1));
    deploy::<Hall>(&mut sim, 2);
    sim.set_time(600_000);
    sim.import_shut(&backup);
    sim.set_time(0);
    sim.run_for(OUTAGE);
    sim.resume_tenant("default", json!({})).unwrap();
    assert!(is_open(&mut sim), "it expired while its tenant was shut");
    sim.run_for(2 * LIFETIME);
    assert!(!is_open(&mut sim), "it no longer expires");
}

#[test]
fn an_object_has_what_was_left_of_its_span_after_it_was_stuck_between_two_shards() {
    let mut sim = Sim::new(Seed(7));
    deploy::<Hall>(&mut sim, 1);
    call(&mut sim, "open", json!({"seats": 1}));
    sim.run_for(AGE);
    let london = ["lon1", "lon2", "lon3", "lon4", "lon5"].map(|it| sim.node(it));
    let (shard, leader) = sim.holding_lease(&hall()).unwrap();
    sim.begin_move(sim.node("nyc1"), &hall(), sim.site("lon1"));
    // Before that has committed, since its record may be sent at once.
    assert!(sim.run_until(secs(2), |sim| {
        let rows = sim.core(leader).unwrap().shards().storage().latest(shard, &(&hall()).into());
        matches!(Presence::of(&rows), Presence::Left(_))
    }));
    sim.isolate(&london);
    sim.run_for(secs(2));
    assert_eq!(sim.holding_lease(&hall()), None, "it is to be stuck");
    sim.run_for(OUTAGE);
    sim.heal();
    assert!(sim.run_until(secs(10), |sim| sim.holding_lease(&hall()).is_some()));
    assert_expires_after(&mut sim, LIFETIME - AGE);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_object_is_kept_while_its_client_is_cut_off_from_its_healthy_shard() {
    let mut sim = with_aged_hall();
    let (_, leader) = sim.holding_lease(&hall()).unwrap();
    let gateway = sim.others(&[leader])[0];
    sim.isolate(&[gateway]);
    for _ in 0..LIFETIME.as_secs() {
        sim.begin_request(gateway, write_request(&hall(), "note", json!({"what": ""})));
        sim.run_for(secs(1));
    }
    sim.heal();
    sim.wait_until_healthy();
    assert!(is_open(&mut sim), "KNOWN BUG: it expired while its client was trying");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_no_part_of_an_outage_counts_though_the_next_leader_restarts_in_it() {
    let mut sim = with_aged_hall();
    let nodes = Vec::from_iter(sim.nodes());
    nodes.iter().for_each(|&id| sim.isolate(&[id]));
    sim.run_for(2 * OUTAGE);
    nodes.iter().for_each(|&id| sim.restart(id));
    sim.heal();
    sim.wait_until_healthy();
    assert!(is_open(&mut sim), "KNOWN BUG: the outage has counted up to the restart");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_object_is_kept_for_as_long_as_its_writes_are_blocked() {
    let mut sim = with_aged_hall();
    sim.nodes().for_each(|id| sim.block(id, "note"));
    assert!(!is_write_applied(&mut sim));
    sim.run_for(OUTAGE);
    sim.unblock_all();
    assert!(is_open(&mut sim), "KNOWN BUG: it expired while it could take no write");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_import_into_an_open_tenant_leaves_an_object_the_rest_of_its_span() {
    let mut sim = with_aged_hall();
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), OUTAGE);
    deploy::<Hall>(&mut sim, 2);
    sim.import_objects(&backup);
    assert!(is_open(&mut sim), "KNOWN BUG: it went as soon as it was imported");
}
