//! Time in which an object could take no write does not count towards its expiry. All other time does.

use std::time::Duration;

use roost_sim::{Sim, metros, ms, secs};
use serde_json::json;

use super::app::{Hall, LIFETIME};
use super::{GATEWAY, books, cluster_with_hall, deploy, hall};
use crate::raw::{inspect, write};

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
