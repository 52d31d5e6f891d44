//! An object's count of visitors stays right through moves, crashes and a restore.
//! The gateways' calls are made here by hand.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, Request};
use roost_sdk::presence::{Lease, Step};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, read};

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
