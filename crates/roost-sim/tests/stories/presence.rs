//! An object's count of visitors stays right through moves, crashes, deletes and restores.
//! The gateways' calls are made here by hand.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, Request, TimerChoice};
use roost_sdk::presence::{Lease, Step};
use roost_sdk::runtime::Call;
use roost_sim::{Backup, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, read};

fn chat() -> ObjectKey {
    object_key("chat", "c@nyc1")
}

fn lease(name: u64) -> Lease {
    Lease { name, lasts: secs(3600) }
}

fn request(step: &Step) -> Request {
    plain_request(&chat(), Operation::Write(step.call()))
}

fn enter(gateway: u64, visit: u64, user: u64) -> Request {
    let args = json!({"user": user.to_string()}).to_string().into();
    request(&Step::enter(lease(gateway), visit, &Call { method: "join".into(), args }))
}

/// Gives the version since which the lease stands.
fn step(sim: &mut Sim, request: Request) -> u64 {
    let gateway = sim.node("nyc5");
    serde_json::from_slice(&answer(sim, gateway, request).result.unwrap()).unwrap()
}

fn present(sim: &mut Sim) -> Value {
    let gateway = sim.node("nyc5");
    read(sim, gateway, &chat(), "present", json!({}))
}

fn exit(sim: &mut Sim, gateway: u64, visit: u64) {
    step(sim, request(&Step::Exit { lease: gateway, visit }));
}

fn delete(sim: &mut Sim) {
    answer(sim, sim.node("nyc5"), plain_request(&chat(), Operation::Delete)).result.unwrap();
}

fn put_back(sim: &mut Sim, backup: &Backup, timers: TimerChoice) {
    sim.put_back(backup, &chat(), Some(timers)).unwrap();
}

#[test]
fn each_visitor_counts_once_through_moves_and_crashes() {
    for seed in 0..4 {
        let (mut sim, mut random) = (Sim::new(Seed(seed)), Rng::with_seed(seed));
        let mut visits = BTreeMap::from([((0, 0), 0)]);
        step(&mut sim, enter(0, 0, 0));
        for _ in 0..40 {
            let (lease, visit) = (random.u64(..3), random.u64(..3));
            let request = match visits.remove(&(lease, visit)) {
                Some(_) => request(&Step::Exit { lease, visit }),
                None => {
                    enter(lease, visit, *visits.entry((lease, visit)).or_insert(random.u64(..4)))
                }
            };
            let client = sim.begin_request(sim.node("nyc5"), request);
            sim.run_for(ms(random.u64(..8)));
            let site = format!("nyc{}", random.u8(1..5));
            if random.bool() {
                sim.begin_move(sim.node("nyc5"), &chat(), sim.site(&site));
            } else {
                sim.restart(sim.node(&site));
            }
            sim.wait_for(client).unwrap().answer.unwrap().result.unwrap();
            assert_eq!(present(&mut sim), BTreeSet::from_iter(visits.values()).len());
            sim.run_for(secs(2));
        }
    }
}

#[test]
fn after_a_restore_only_those_stay_whom_a_gateway_enters_again() {
    let mut sim = Sim::new(Seed(7));
    let [since, ..] = [1, 2, 3].map(|user| step(&mut sim, enter(0, user, user)));
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5, 5]), secs(60));
    sim.import(&backup);
    assert!(step(&mut sim, request(&Step::Renew(lease(0)))) > since);
    [1, 4].into_iter().for_each(|user| _ = step(&mut sim, enter(0, user, user)));
    assert_eq!(present(&mut sim), 4);
    sim.run_for(secs(16));
    assert_eq!(present(&mut sim), 2);
}

#[test]
fn nobody_leaves_a_deleted_or_put_back_object_before_their_other_gateways_can_enter_them_again() {
    for timers in [None, Some(TimerChoice::Then), Some(TimerChoice::Now)] {
        let mut sim = Sim::new(Seed(7));
        step(&mut sim, enter(2, 0, 9));
        exit(&mut sim, 2, 0);
        let backup = sim.export();
        step(&mut sim, enter(0, 1, 1));
        match timers {
            Some(timers) => put_back(&mut sim, &backup, timers),
            None => delete(&mut sim),
        }
        sim.begin_move(sim.node("nyc5"), &chat(), sim.site("nyc3"));
        sim.run_for(secs(1));
        for user in [1, 2] {
            step(&mut sim, enter(1, user, user));
            exit(&mut sim, 1, user);
        }
        sim.run_for(secs(10));
        assert_eq!(present(&mut sim), 2);
        step(&mut sim, enter(0, 1, 1));
        sim.run_for(secs(6));
        assert_eq!(present(&mut sim), 1);
        exit(&mut sim, 0, 1);
        assert_eq!(present(&mut sim), 0);
    }
}

#[test]
fn nobody_waits_to_leave_an_object_whose_delete_is_long_past() {
    let mut sim = Sim::new(Seed(7));
    step(&mut sim, enter(0, 0, 0));
    delete(&mut sim);
    sim.run_for(secs(16));
    step(&mut sim, enter(0, 0, 0));
    exit(&mut sim, 0, 0);
    assert_eq!(present(&mut sim), 0);
}

#[test]
fn a_lease_that_is_overdue_in_the_backup_lasts_until_its_gateway_can_enter_again() {
    let mut sim = Sim::new(Seed(7));
    step(&mut sim, enter(0, 0, 0));
    step(&mut sim, request(&Step::Renew(Lease { name: 0, lasts: secs(15) })));
    let backup = sim.export();
    sim.run_for(secs(20));
    put_back(&mut sim, &backup, TimerChoice::Then);
    sim.run_for(secs(10));
    assert_eq!(present(&mut sim), 1);
    sim.run_for(secs(6));
    assert_eq!(present(&mut sim), 0);
}

#[test]
fn those_who_had_only_a_timer_left_leave_after_a_put_back_that_brings_no_timers() {
    const CROWD: u64 = 150;
    let mut sim = Sim::new(Seed(7));
    step(&mut sim, enter(0, 0, CROWD));
    let first = sim.export();
    put_back(&mut sim, &first, TimerChoice::Then);
    for user in 0..CROWD {
        step(&mut sim, enter(1, user, user));
        exit(&mut sim, 1, user);
    }
    let second = sim.export();
    sim.run_for(secs(20));
    assert_eq!(present(&mut sim), 0);

    put_back(&mut sim, &second, TimerChoice::Now);
    step(&mut sim, enter(2, 0, CROWD + 1));
    sim.run_for(secs(16));
    assert_eq!(present(&mut sim), 1);
}

#[test]
fn a_gateways_late_calls_bring_back_no_deleted_object_that_was_once_restored() {
    let mut sim = Sim::new(Seed(7));
    step(&mut sim, enter(0, 0, 0));
    let backup = sim.export();
    put_back(&mut sim, &backup, TimerChoice::Then);
    delete(&mut sim);
    step(&mut sim, request(&Step::Renew(lease(0))));
    exit(&mut sim, 0, 0);
    assert!(!inspect(&mut sim, &chat()).exists);

    let since = step(&mut sim, enter(0, 0, 0));
    assert_eq!(step(&mut sim, request(&Step::Renew(lease(0)))), since);
}
