//! What a put-back does to the rows that are neither data nor timers.

use roost_core::request::{Operation, TimerChoice};
use roost_sim::{Sim, metros, ms, plain_request, secs};
use serde_json::json;

use super::app::Hall;
use super::{GATEWAY, MANY_SEATS, call, cluster_with_hall, delete, deploy, hall, notes};
use crate::raw::answer;

/// A timer has asked twice, under one lineage. The second ask's callback may run first.
fn cluster_with_twin_asks(is_second_stalled: bool) -> Sim {
    let mut sim = cluster_with_hall(1);
    call(&mut sim, "buy_in", json!({"ms": 2000, "first_ms": 8000}));
    call(&mut sim, "end_in", json!({"ms": 6000}));
    let backup = sim.export();
    if is_second_stalled {
        sim.nodes().for_each(|id| sim.block(id, "sold"));
    }
    sim.run_for(secs(3));
    sim.put_back(&backup, &hall(), Some(TimerChoice::Then)).unwrap();
    sim.run_for(ms(500));
    sim
}

#[test]
fn an_ask_that_is_made_again_gets_its_own_answer_and_the_deadline_waits_for_both() {
    let mut sim = cluster_with_twin_asks(false);
    sim.run_for(secs(40));
    assert_eq!(notes(&mut sim), ["bought", "bought", "end"]);
}

#[test]
fn so_it_is_in_a_cluster_that_is_restored_while_both_are_open() {
    let mut sim = cluster_with_twin_asks(true);
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), secs(0));
    deploy::<Hall>(&mut sim, 2);
    sim.import(&backup);
    sim.run_for(secs(60));
    assert_eq!(notes(&mut sim), ["bought", "bought", "end"]);
}

#[test]
fn a_deadline_waits_for_its_steps_and_for_no_other_timer() {
    for seats in [1, MANY_SEATS] {
        let mut sim = cluster_with_hall(seats);
        call(&mut sim, "end_in", json!({"ms": 8000}));
        call(&mut sim, "note_in", json!({"what": "no step", "ms": 9000}));
        call(&mut sim, "step_in", json!({"ms": 11_000}));
        sim.run_for(ms(100));
        let backup = sim.export();
        delete(&mut sim, &hall()).unwrap();
        sim.put_back(&backup, &hall(), Some(TimerChoice::Then)).unwrap();
        sim.run_for(secs(15));
        assert_eq!(notes(&mut sim), ["no step", "a step", "end"]);
    }
    let mut sim = cluster_with_hall(1);
    call(&mut sim, "end_in", json!({"ms": 8000}));
    call(&mut sim, "note_in", json!({"what": "no step", "ms": 9000}));
    let backup = sim.export();
    call(&mut sim, "step_in", json!({"ms": 11_000}));
    sim.run_for(ms(100));
    sim.put_back(&backup, &hall(), Some(TimerChoice::Then)).unwrap();
    sim.run_for(secs(15));
    assert_eq!(notes(&mut sim), ["end"]);
}

#[test]
fn timers_of_one_time_ring_in_the_order_in_which_they_were_set() {
    let mut sim = cluster_with_hall(1);
    call(&mut sim, "note_both_in", json!({"ms": 3000}));
    sim.run_for(ms(100));
    let backup = sim.export();
    sim.put_back(&backup, &hall(), Some(TimerChoice::Then)).unwrap();
    sim.run_for(secs(5));
    assert_eq!(notes(&mut sim), ["z", "a"]);
}

#[test]
fn a_repeat_of_the_commit_gets_the_version_that_the_commit_had() {
    let mut sim = cluster_with_hall(1);
    let mut steps = sim.export().replacement(&hall(), 1, None);
    let commit = plain_request(&hall(), Operation::Replace(steps.pop().unwrap().into()));
    steps.iter().for_each(|step| sim.replacement_step(&hall(), step).unwrap());
    let first = answer(&mut sim, GATEWAY, commit.clone());
    call(&mut sim, "open", json!({"seats": 2}));
    assert_eq!(answer(&mut sim, GATEWAY, commit.clone()), first);
    delete(&mut sim, &hall()).unwrap();
    sim.run_for(secs(90));
    assert_eq!(answer(&mut sim, GATEWAY, commit), first);
}
