//! Load that a node cannot serve is refused in time, and harms nobody else.

use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::request::{Operation, Outcome, Problem, Request};
use roost_sdk::runtime::{Call, Caller};
use roost_sim::{Hazards, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{write, write_request};

fn one_metro() -> (Sim, NodeId) {
    let sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let node = sim.node("nyc1");
    (sim, node)
}

fn register(sim: &mut Sim, name: &str) -> ObjectKey {
    let register = object_key("register", &format!("{name}@nyc1"));
    write(sim, sim.node("nyc1"), &register, "put", json!({"value": 0}));
    register
}

fn call(method: &str, args: Value) -> Call {
    Call { method: method.to_owned(), args: args.to_string().into() }
}

fn snapshot_read(object: &ObjectKey, call: Call) -> Request {
    plain_request(object, Operation::SnapshotRead { call, min_version: Version::default() })
}

fn politely(request: Request) -> Request {
    Request { caller: Caller::Server("polite".to_owned()), ..request }
}

/// A node that has time for about 1,000 turns a second gets 10,000 distinct snapshot reads of a log.
fn flood_with_snapshot_reads(sim: &mut Sim, node: NodeId) -> ObjectKey {
    let log = object_key("log", "sales@nyc1");
    write(sim, node, &log, "append", json!({"value": 1}));
    sim.run_for(secs(1));
    // Each step then runs one turn, and takes up to 2 ms.
    sim.set_hazards(Hazards { held_batch: 1.0, ..Hazards::default() });
    for from in 0..10_000 {
        sim.begin_request(node, snapshot_read(&log, call("read", json!({"from": from}))));
    }
    log
}

#[test]
fn each_snapshot_read_is_answered_or_refused_within_five_seconds() {
    let (mut sim, node) = one_metro();
    flood_with_snapshot_reads(&mut sim, node);
    sim.run_for(secs(5));
    let waiting = sim.requests_in_flight();
    assert!(waiting == 0, "{waiting} reads have no answer after 5 s");
}

#[test]
fn a_flood_of_snapshot_reads_holds_up_no_other_object_or_caller() {
    let (mut sim, node) = one_metro();
    let other = register(&mut sim, "other");
    let log = flood_with_snapshot_reads(&mut sim, node);
    let more = snapshot_read(&log, call("read", json!({"from": 10_000})));
    let last = sim.begin_request(node, more.clone());
    sim.run_for(ms(100));
    for read in [snapshot_read(&other, call("get", json!({}))), politely(more)] {
        let began = sim.now();
        assert!(sim.request(node, read).unwrap().answer.is_ok());
        assert!(sim.now() - began < ms(50));
    }
    let refusal = sim.wait_for(last).unwrap().answer.unwrap_err();
    assert_eq!(refusal, (Problem::Overloaded, Outcome::NotApplied));
}

// One caller has 24 writes of 1.9 MB in flight to one object.
#[test]
fn one_callers_large_bodies_get_no_other_objects_calls_refused() {
    let (mut sim, node) = one_metro();
    let large = register(&mut sim, "large");
    let neighbour = (0..100).find_map(|nth| {
        let other = register(&mut sim, &nth.to_string());
        (sim.holding_lease(&other) == sim.holding_lease(&large)).then_some(other)
    });
    let neighbour = neighbour.expect("some object is in the same shard");
    sim.slow_down("put", ms(20));
    let value = "x".repeat(1_900_000);
    for _ in 0..24 {
        sim.begin_request(node, write_request(&large, "put", json!({"value": value})));
    }
    let mut read = plain_request(&neighbour, Operation::Read(call("get", json!({}))));
    read.caller = Caller::Server("polite".to_owned());
    let answer = sim.request(node, read).unwrap().answer;
    assert!(answer.is_ok(), "another caller's read of another object got {answer:?}");
}

#[test]
fn one_callers_large_bodies_for_many_objects_fill_no_shard_and_no_gateway() {
    let (mut sim, node) = one_metro();
    let objects = Vec::from_iter((0..40).map(|nth| register(&mut sim, &nth.to_string())));
    let (neighbour, objects) = objects.split_first().unwrap();
    let value = "x".repeat(1_900_000);
    // A queue forms, since each step runs one turn.
    sim.set_hazards(Hazards { held_batch: 1.0, ..Hazards::default() });
    let large = write_request(neighbour, "put", json!({"value": value}));
    for object in objects.iter().cycle().take(80) {
        sim.begin_request(node, Request { object: object.clone(), ..large.clone() });
    }
    let small = write_request(neighbour, "put", json!({"value": 1}));
    let calls = [small, politely(large)].map(|request| sim.begin_request(node, request));
    for call in calls {
        assert_eq!(sim.wait_for(call).unwrap().answer.err(), None);
    }
}

// The gateway gets no core for 0.7 s after a request arrives, and no owner answers it.
#[test]
fn a_starved_gateway_refuses_a_call_within_five_seconds() {
    let (mut sim, _) = one_metro();
    let price = register(&mut sim, "price");
    let gateway = sim.node("nyc5");
    sim.isolate(&[gateway]);
    sim.pause(gateway);
    let (call, deadline) = (write_request(&price, "put", json!({"value": 2})), sim.now() + secs(5));
    let call = sim.begin_request(gateway, call);
    sim.run_for(ms(700));
    sim.resume(gateway);
    sim.run_for(deadline - sim.now());
    assert!(sim.poll(call).is_some(), "the call has no answer after 5 s");
}
