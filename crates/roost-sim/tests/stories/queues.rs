//! Load that a node cannot serve is refused in time, and harms nobody else.

use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::request::{Operation, Outcome, Problem, Request};
use roost_sdk::runtime::{Call, Caller};
use roost_sim::{Hazards, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::write;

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
